"""Decides which version a task system's worker may read for a client that is another run."""

import functools
import os
import re
import sys

from pinch.common.errors import UsageError
from pinch.model.names import parse_reference
from pinch.worker.client import own_record
from pinch.worker.client.dask_pins import (
    ClientPins,
    get_current_task_pins,
    has_dask_worker,
    list_candidate_clients,
    record_resolved_references,
)
from pinch.worker.client.failures import MAIN_PID_VARIABLE
from pinch.worker.client.process_tree import (
    find_main_pid,
    get_tree_address,
    may_serve_clients,
    read_command,
)
from pinch.worker.client.submitted_jobs import can_join_agent
from pinch.worker.ipc.messages import AGENT_ADDRESS_VARIABLE
from pinch.worker.ipc.pins import (
    PINS_VARIABLE,
    Pin,
    Pins,
    create_pin_key,
    format_pins,
    parse_pins,
    read_inherited_pins,
)

DASK_WORKER_PATTERN = re.compile(r"(^|[ /])(dask[ -](cuda[ -])?|distributed\.cli\.dask_)(worker|spec)( |$)")

# NAME/conflict in a pickle's pins says that a run which pickled it again had not pinned that version of NAME.
# The entry has that run's own label for NAME, or "", and its address in place of a manifest digest.
CONFLICT_KEY_SUFFIX = "/conflict"

# PID/ADDRESS/PINS: the main process of a dask worker, and the result of its `get_initial_run`.
INITIAL_RUN_VARIABLE = "PINCH_DASK_INITIAL_RUN"

# Starting an agent changes both.
_initial_address, _initial_pins = os.environ.get(AGENT_ADDRESS_VARIABLE, ""), read_inherited_pins()


@functools.cache
def get_initial_run() -> tuple[str, Pins]:
    """Return the agent's address and the pins with which the dask worker has started.

    The processes of a task's pool inherit what the worker has opened since, for whichever client.
    """
    main_pid, _, initial_run = os.environ.get(INITIAL_RUN_VARIABLE, "").partition("/")
    if not has_dask_worker() and main_pid == str(find_main_pid()):
        return parse_pins(initial_run)
    return _initial_address, _initial_pins


def export_initial_run() -> None:
    """Call this before the run's variables change. setproctitle overwrites those in /proc/PID/environ."""
    if "distributed.worker" in sys.modules or own_record.is_multiprocessing_worker():
        os.environ[INITIAL_RUN_VARIABLE] = f"{find_main_pid()}/{format_pins(*get_initial_run())}"


def export_run(main_pid: int, pins: Pins) -> None:
    """Give a worker that started before its script's agent the variables that a later one inherits."""
    address = get_tree_address(main_pid)
    export_initial_run()
    os.environ[MAIN_PID_VARIABLE] = str(main_pid)
    os.environ[PINS_VARIABLE] = format_pins(address, read_inherited_pins() | pins)
    os.environ[AGENT_ADDRESS_VARIABLE] = address


@functools.cache
def is_independent_worker() -> bool:
    is_worker = DASK_WORKER_PATTERN.search(" ".join(read_command(find_main_pid())))
    return bool(is_worker) and not can_join_agent(get_initial_run()[0])


def get_run_address() -> str:
    """Return the address that the agent of this process has, or will have."""
    address = os.environ.get(AGENT_ADDRESS_VARIABLE)
    return address if address and can_join_agent(address) else get_tree_address(find_main_pid())


def is_own_run(address: str) -> bool:
    return address == get_run_address()


def create_conflict_pins(pins: Pins, run_pins: Pins) -> Pins:
    """Return a conflict entry for each dataset in `pins` whose version the run has not pinned."""
    run_labels = {name: run_pins.get(name, Pin("")).label for name in pins if not {"@", "/"} & set(name)}
    return {
        name + CONFLICT_KEY_SUFFIX: Pin(run_label, get_run_address())
        for name, run_label in run_labels.items()
        if run_label != pins[name].label
    }


def may_be_task_worker() -> bool:
    return not own_record.is_kernel and any(map(may_serve_clients, {os.getpid(), find_main_pid()}))


def remove_resolved_conflicts(pins: Pins, run_pins: Pins) -> Pins:
    """Drop the conflict entries of the versions that this run has pinned, unless it may serve another run."""
    resolved_keys = {name + CONFLICT_KEY_SUFFIX for name in pins if is_same_label(name, pins, run_pins)}
    if not resolved_keys & pins.keys() or may_be_task_worker():
        return pins
    return {key: pin for key, pin in pins.items() if key not in resolved_keys}


def is_same_label(name: str, pins: Pins, run_pins: Pins) -> bool:
    return name in run_pins and run_pins[name].label == pins[name].label


def check_conflicts(reference: str, pins: Pins) -> None:
    """Refuse a read that the sending run's agent cannot see. A saved pickle opens in a script."""
    name = reference.partition("@")[0]
    if (conflict := pins.get(name + CONFLICT_KEY_SUFFIX)) is None:
        return
    if (client := get_current_task_pins()) and client.pins.get(name, Pin("")).label == pins[name].label:
        return  # The entry is from an earlier run than the one that has submitted this task.
    run_label, run_address = conflict
    if not is_own_run(run_address) and may_be_task_worker():
        state = f"has pinned {run_label}" if run_label else "has not opened it"
        raise UsageError(
            f"this object reads {pins[name].label}, but the run that pickled it {state}: "
            "open the data again in that run"
        )


def add_client_pin(reference: str, pins: Pins) -> Pins:
    """Return `pins` with the version that `reference` has in the run that submitted the current dask task.

    The worker's own pins are no answer: they may be those of an earlier client.
    """
    if "distributed.worker" not in sys.modules and not (
        own_record.is_multiprocessing_worker() and is_independent_worker()
    ):
        return pins
    name, version = parse_reference(reference)
    key = create_pin_key(name, version)
    if key in pins or version.isdigit():
        label = pins[key].label if key in pins else f"{name}@{int(version)}"
        client = get_current_task_pins()
        if client and (client_pin := client.pins.get(name)) and client_pin.label != label:
            raise UsageError(
                f"this task reads {label}, but the run that submitted it has pinned {client_pin.label}: "
                "open the data again in that run"
            )
        return pins
    record_resolved_references([key])
    clients = list_candidate_clients()
    client_pins = {find_client_pin(reference, key, client) for client in clients}
    if len(client_pins) > 1 and all(is_own_run(client.address) for client in clients if client):
        client_pins.discard(None)  # The worker's run is the client's, so it would resolve to the same pin.
    if len({pin and pin.label for pin in client_pins}) > 1:
        raise create_unknown_version_error(reference)
    return pins | {key: pin} if (pin := client_pins.pop()) else pins


def find_client_pin(reference: str, key: str, client: ClientPins | None) -> Pin | None:
    """Return None if the worker's run resolves `reference`. `client` is None unless it has imported pinch."""
    if client and key in client.pins:
        return client.pins[key]
    if (client and not is_own_run(client.address)) or (
        is_independent_worker() and key not in get_initial_run()[1]
    ):
        raise create_unknown_version_error(reference)
    return None


def create_unknown_version_error(reference: str) -> UsageError:
    name = reference.partition("@")[0]
    return UsageError(
        f"this dask worker does not know which version of {reference} its client reads: write {name}@NUMBER, "
        f"call `pinch.open({reference!r})` in the client before it submits the task, or send the task a "
        "handle, a store or an fsspec file instead of text. `Client.run` and a task's process pool have no "
        "client, and a thread that a task starts needs all tasks and actors of the worker to agree"
    )
