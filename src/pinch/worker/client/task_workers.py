"""A dask worker that no script has started cannot tell which version a name in a task stands for."""

import contextlib
import functools
import os
import re
import sys
import traceback

from pinch.common.errors import UnavailableError, UsageError
from pinch.model.names import parse_reference
from pinch.worker.client import own_record
from pinch.worker.client.callers import get_module_name
from pinch.worker.client.process_tree import find_main_pid, may_serve_clients, read_command
from pinch.worker.ipc.channel import Channel
from pinch.worker.ipc.messages import AGENT_ADDRESS_VARIABLE
from pinch.worker.ipc.pins import Pins, create_pin_key, read_inherited_pins

DASK_WORKER_PATTERN = re.compile(r"(^|[ /])(dask[ -](cuda[ -])?|distributed\.cli\.dask_)(worker|spec)( |$)")

# NAME/conflict in a pickle's pins is the other version of NAME that a run which forwarded it had pinned.
CONFLICT_KEY_SUFFIX = "/conflict"

# By NAME, of the unpickled objects that this process has submitted to a dask scheduler.
_submitted_pins: Pins = {}

# Starting an agent changes both.
_initial_address, _initial_pins = os.environ.get(AGENT_ADDRESS_VARIABLE, ""), read_inherited_pins()


@functools.cache
def is_independent_worker() -> bool:
    if not DASK_WORKER_PATTERN.search(" ".join(read_command(find_main_pid()))):
        return False
    with contextlib.suppress(UnavailableError):
        Channel(_initial_address).close_descriptors()
        return False
    return True


def forward_pins(pins: Pins, run_pins: Pins) -> Pins:
    """Return the conflict entries to add to the `pins` of an unpickled object that a run pickles again."""
    name_pins = {key: pin for key, pin in pins.items() if "@" not in key and "/" not in key}
    if "distributed.client" in sys.modules and any(
        get_module_name(frame) == "distributed.client" for frame, _ in traceback.walk_stack(sys._getframe())
    ):
        for name in name_pins.keys() - run_pins.keys():
            _submitted_pins.setdefault(name, name_pins[name])
    run_pins = run_pins | _submitted_pins
    return {
        name + CONFLICT_KEY_SUFFIX: run_pins[name]
        for name, pin in name_pins.items()
        if run_pins.get(name, pin).label != pin.label
    }


def check_submitted_version(label: str) -> None:
    """The run's agent does not see what a worker with another agent has read."""
    pin = _submitted_pins.get(label.partition("@")[0])
    if pin and pin.label != label:
        raise UsageError(
            f"this run has sent dask an unpickled object that can read {pin.label}, so it cannot open "
            f"{label}: if the object reads only other datasets, open {label} before submitting it"
        )


def check_conflicts(reference: str, pins: Pins) -> None:
    """Refuse a read for a run of another version. A pickle that was only saved again opens in a script."""
    name = reference.partition("@")[0]
    run_pin = pins.get(name + CONFLICT_KEY_SUFFIX)
    if run_pin and not own_record.is_kernel and any(map(may_serve_clients, {os.getpid(), find_main_pid()})):
        raise UsageError(
            f"this object reads {pins[name].label}, but the run that pickled it has pinned {run_pin.label}: "
            "open the data again in that run"
        )


def check_reference(reference: str, pins: Pins) -> None:
    """The worker's own pins are no answer: they may be those of an earlier client."""
    if "distributed.worker" in sys.modules and is_independent_worker():
        name, version = parse_reference(reference)
        if not version.isdigit() and create_pin_key(name, version) not in pins | _initial_pins:
            raise UsageError(
                f"this dask worker does not know which version of {reference} its client reads: write "
                f"{name}@NUMBER, as in `pinch.open({reference!r}).version`, or send the task a handle, "
                "a store or an fsspec file instead of text"
            )
