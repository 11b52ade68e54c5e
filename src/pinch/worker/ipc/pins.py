"""The versions that a run has pinned, in the form in which they reach processes outside its agent's reach."""

import os
from typing import NamedTuple

from pinch.model.names import parse_reference

VERSION_VARIABLE = "PINCH_VERSION"
# ADDRESS/REFERENCE:LABEL:DIGEST/... Batch systems split a variable at commas and spaces.
PINS_VARIABLE = "PINCH_PINS"


class Pin(NamedTuple):
    label: str
    manifest_digest: str = ""  # Empty if only the label is known.


Pins = dict[str, Pin]  # By NAME and by NAME@VERSION.


def create_pin_key(name: str, version: str) -> str:
    return f"{name}@{version}" if version else name


def create_pins(reference: str, label: str, manifest_digest: str = "") -> Pins:
    """Return the entries for a `reference` that has been resolved to `label`."""
    name, version = parse_reference(reference)
    return dict.fromkeys((name, create_pin_key(name, version), label), Pin(label, manifest_digest))


def format_pins(agent_address: str, pins: Pins) -> str:
    return "/".join([agent_address, *(":".join((key, *pin)) for key, pin in pins.items())])


def parse_pins(text: str) -> tuple[str, Pins]:
    """The inverse of `format_pins`."""
    address, *entries = text.split("/")
    return address, {key: Pin(*fields) for key, *fields in (entry.split(":") for entry in entries)}


def read_inherited_pins() -> Pins:
    """Return the pins of the run that $PINCH_VERSION names."""
    label = os.environ.get(VERSION_VARIABLE, "")
    if label in (pins := parse_pins(os.environ.get(PINS_VARIABLE, ""))[1]):
        return pins
    return create_pins(label, label) if label.partition("@")[2].isdigit() else {}
