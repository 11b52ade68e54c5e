"""The versions that a launcher has resolved, in environment variables, which submitted jobs inherit too."""

import os
from collections.abc import Iterable

from pinch.model.names import parse_reference

VERSION_VARIABLE = "PINCH_VERSION"
PINS_VARIABLE = "PINCH_PINS"  # REFERENCE:LABEL/... Batch systems split a variable at commas and spaces.

Pins = dict[str, str]  # NAME@NUMBER, by NAME and by NAME@VERSION.


def find_label(pins: Pins, reference: str) -> str | None:
    name, version = parse_reference(reference)
    return pins.get(f"{name}@{version}" if version else name)


def format_pins(inherited_pins: Pins, references: Iterable[str], labels: Iterable[str]) -> str:
    """Return $PINCH_PINS for a run that has resolved each of `references` to one of `labels`."""
    pins = dict(inherited_pins)
    for reference, label in zip(references, labels, strict=True):
        pins |= dict.fromkeys((label.partition("@")[0], reference, label), label)
    return "/".join(f"{reference}:{label}" for reference, label in pins.items())


def read_inherited_pins() -> Pins:
    """Return the pins of the run that $PINCH_VERSION names."""
    label = os.environ.get(VERSION_VARIABLE, "")
    entries = (entry.partition(":") for entry in os.environ.get(PINS_VARIABLE, "").split("/"))
    if label in (pins := {reference: value for reference, _, value in entries if value}):
        return pins
    name, _, version = label.partition("@")
    return {name: label, label: label} if version.isdigit() else {}
