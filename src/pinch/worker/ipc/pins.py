"""The versions that a run has pinned, in the form in which they reach processes outside its agent's reach."""

import os
from collections.abc import Mapping
from typing import NamedTuple

from pinch.common.errors import UsageError
from pinch.model.names import parse_reference
from pinch.worker.ipc.messages import AGENT_ADDRESS_VARIABLE

VERSION_VARIABLE = "PINCH_VERSION"
# ADDRESS/REFERENCE:LABEL:DIGEST/... Batch systems split a variable at commas and spaces.
PINS_VARIABLE = "PINCH_PINS"
# The pins of a dask worker's tasks, with its $PINCH_VERSION as ADDRESS. LABEL is empty if they differ.
TASK_PINS_VARIABLE = "PINCH_DASK_TASK_PINS"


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


def read_inherited_pins(environment: Mapping[str, str] = os.environ) -> Pins:
    """Return the pins of the run that $PINCH_AGENT names, or without it $PINCH_VERSION."""
    address, pins = parse_pins(environment.get(PINS_VARIABLE, ""))
    label = environment.get(VERSION_VARIABLE, "")
    if environment.get(AGENT_ADDRESS_VARIABLE, address if label in pins else None) != address:
        pins = {}
    if label.partition("@")[2].isdigit() and label not in pins:
        pins |= create_pins(label, label)
    return pins


def read_task_pins() -> Pins:
    """Return no pins inside a `pinch run` that the task has started, since that sets $PINCH_VERSION."""
    worker_label, pins = parse_pins(os.environ.get(TASK_PINS_VARIABLE, ""))
    return pins if worker_label == os.environ.get(VERSION_VARIABLE, "") else {}


def apply_task_pins(reference: str, task_pins: Pins) -> str:
    """Return the label of `reference` for a program that any of the worker's tasks may have started."""
    if not task_pins:
        return reference
    name, version = parse_reference(reference)
    if name not in task_pins or version.isdigit():
        return reference
    if label := task_pins.get(create_pin_key(name, version), Pin("")).label:
        return label
    raise UsageError(
        f"a dask task has started this program from native code or from a thread, and the clients of the "
        f"worker's tasks have not all pinned one version of {reference}: write {name}@NUMBER, or call "
        "`subprocess` in the task's own thread"
    )
