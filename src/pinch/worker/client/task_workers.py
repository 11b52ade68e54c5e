"""A dask worker that no script has started cannot tell which version a name in a task stands for."""

import contextlib
import functools
import os
import re
import sys

from pinch.common.errors import UnavailableError, UsageError
from pinch.model.names import parse_reference
from pinch.worker.client.process_tree import find_main_pid, read_command
from pinch.worker.ipc.channel import Channel
from pinch.worker.ipc.messages import AGENT_ADDRESS_VARIABLE
from pinch.worker.ipc.pins import Pins, create_pin_key, read_inherited_pins

DASK_WORKER_PATTERN = re.compile(r"(^|[ /])(dask[ -](cuda[ -])?|distributed\.cli\.dask_)(worker|spec)( |$)")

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
