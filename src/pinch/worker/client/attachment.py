"""This process's connection to its agent, and the versions that it has opened."""

import contextlib
import copyreg
import os
import sys
import threading
from collections.abc import Callable, Iterable
from contextvars import ContextVar
from typing import Any

from pinch.common.errors import (
    AdmissionError,
    AuthorizationError,
    FormatError,
    PinchError,
    UnavailableError,
    UsageError,
)
from pinch.common.system.notices import print_notice
from pinch.common.system.os_errors import is_from_signal_handler
from pinch.common.system.procfs import iterate_ancestor_pids
from pinch.model.names import parse_reference
from pinch.worker.client import failures, own_record
from pinch.worker.client.dask_pins import has_dask_worker, is_dask_service
from pinch.worker.client.deferred_reader import DeferredReader
from pinch.worker.client.process_tree import find_main_pid, get_tree_address, has_had_agent
from pinch.worker.client.reader import AgentClient, VersionReader
from pinch.worker.client.received_pins import add_received_pin, find_received_pin
from pinch.worker.client.submitted_jobs import is_submitted_job
from pinch.worker.client.task_workers import (
    CONFLICT_KEY_SUFFIX,
    add_client_pin,
    check_conflicts,
    create_conflict_pins,
    export_initial_run,
    export_run,
    get_run_address,
    is_independent_worker,
    remove_resolved_conflicts,
)
from pinch.worker.ipc.channel import AgentLostError, Channel
from pinch.worker.ipc.messages import AGENT_ADDRESS_VARIABLE, LIST_PINS_PROTOCOL_VERSION, ListPins, PinList
from pinch.worker.ipc.pins import (
    PINS_VARIABLE,
    Pin,
    Pins,
    apply_task_pins,
    create_pin_key,
    create_pins,
    format_pins,
    read_inherited_pins,
    read_task_pins,
)

OPEN_RETRY_SECONDS = 3

AgentOptions = dict[str, int | float | str | None]


class Attachment:
    def __init__(self) -> None:
        self.client: AgentClient | None = None
        self.readers: dict[str, VersionReader] = {}
        self.forget_parent()

    def forget_parent(self) -> None:
        self.lock = threading.RLock()
        self.refused_options: dict[str, AgentOptions] = {}  # By reference.
        self.unavailable_labels: set[str] = set()  # `forward_pins` has failed to open these.


_attachment = Attachment()
_is_forwarding: ContextVar[bool] = ContextVar("pinch_is_forwarding", default=False)
os.register_at_fork(after_in_child=_attachment.forget_parent)


def get_reader(
    reference: str,
    budget_bytes: int | None = None,
    max_fetch: str | None = None,
    stall_timeout: float | None = None,
    pins: Pins | None = None,
) -> VersionReader:
    """The options apply if this call starts the agent. An agent that is already running keeps its own.

    `pins` are those of a pickle. The result agrees with them, or UsageError is raised.
    """
    check_conflicts(reference, pins or {})
    # A pool can outlast the task that has started it.
    if not pins and not own_record.is_multiprocessing_worker():
        reference = apply_task_pins(reference, read_task_pins())
    pins = add_client_pin(reference, pins or {})
    with _attachment.lock:
        reader = None if pins else _attachment.readers.get(reference)
        if reader is None:
            options = {"budget_bytes": budget_bytes, "max_fetch": max_fetch, "stall_timeout": stall_timeout}
            reader = resolve_reference(reference, options, pins)
    reader.client.check_run()
    return reader


def resolve_reference(reference: str, options: AgentOptions, pins: Pins) -> VersionReader:
    """A name or a tag that another agent has resolved for this run is opened by its number."""
    name, version = parse_reference(reference)
    key = create_pin_key(name, version)
    if _attachment.client is None:
        export_initial_run()
        inherit_submitter_pins()
    if name not in _attachment.readers and (inherited_pin := read_inherited_pins().get(name)):
        open_pin(inherited_pin, options)  # The agent then refuses other versions.
    if pin := pins.get(key):
        return open_pin(pin, options)
    if name in pins:
        open_pin(pins[name], options)
    if reference not in _attachment.readers:
        pin = read_inherited_pins().get(key)
        received_pin = None if pin or version else find_received_pin(name)
        if received_pin and get_run_pins().get(name, received_pin) == received_pin:
            pin = received_pin
        add_reader(reference, open_pin(pin, options) if pin else open_reader_with_retries(reference, options))
    return _attachment.readers[reference]


def open_pin(pin: Pin, options: AgentOptions) -> VersionReader:
    if pin.label not in _attachment.readers:
        add_reader(pin.label, open_reader_with_retries(pin.label, options))
    reader = _attachment.readers[pin.label]
    if pin.manifest_digest not in ("", reader.manifest_digest):
        raise UsageError(
            f"{pin.label} has the manifest digest {reader.manifest_digest} in this cluster, "
            f"but the handle or the run was opened on {pin.manifest_digest}"
        )
    return reader


def add_reader(reference: str, reader: VersionReader) -> None:
    reader = _attachment.readers.get(reader.label, reader)
    _attachment.readers |= dict.fromkeys((reference, *create_pins(reference, reader.label)), reader)
    os.environ[PINS_VARIABLE] = format_pins(reader.client.address, get_run_pins())  # For submitted jobs.


def get_run_pins() -> Pins:
    """Return what any process of the run has pinned."""
    if _attachment.client is None:
        return request_run_pins(get_run_address())
    return collect_pins(_attachment.client.get_thread_state().channel)


def request_run_pins(address: str) -> Pins:
    """Like `get_run_pins`, but an agent that is out of reach or has exited fails no run."""
    with contextlib.suppress(UnavailableError):
        channel = Channel(address)
        channel.close_descriptors()
        return collect_pins(channel)
    return collect_pins(None)


def collect_pins(channel: Channel | None) -> Pins:
    pins = read_inherited_pins()
    entries = [(key, item.label, item.manifest_digest) for key, item in _attachment.readers.copy().items()]
    if channel is not None and channel.greeting.protocol_version >= LIST_PINS_PROTOCOL_VERSION:
        entries += channel.call(ListPins(), PinList).entries
    for entry in entries:
        pins |= create_pins(*entry)
    return dict(sorted(pins.items()))  # dask hashes pickles.


def open_reader_with_retries(reference: str, options: AgentOptions) -> VersionReader:
    """Raise a failure that an exit status will report. Retry after any other."""
    main_pid = None
    while True:
        try:
            reader = open_reader(reference, options)
        except AuthorizationError as error:
            # A run with pins has used the token, which is now revoked or expired. A 403 is a subclass.
            is_invalid_token = type(error) is AuthorizationError and not _is_forwarding.get()
            if is_invalid_token and (failures.is_under_launcher() or get_run_pins()):
                failures.record_failure(UnavailableError(f"cannot open {reference}: {error}"))
            raise
        except (UnavailableError, FormatError, AdmissionError) as error:
            if _is_forwarding.get():  # `forward_pins` reads nothing, and handles the error.
                raise
            is_refusal = isinstance(error, AdmissionError)
            if is_refusal:
                _attachment.refused_options.setdefault(reference, options)
            if failures.record_failure(error, reference if is_refusal else ""):
                raise
            # A notebook's user can repeat the call with other options.
            if is_refusal and own_record.is_kernel and failures.is_service_process():
                print_notice(str(error))
                raise
            if main_pid is None:
                failures.print_waiting_notice(error, main_pid := find_main_pid())
            failures.pause_or_exit(error, main_pid, OPEN_RETRY_SECONDS)
        else:
            # Other options mean that the script has handled the refusal.
            if _attachment.refused_options.pop(reference, options) != options:
                failures.withdraw_failure(reference)
            return reader


def open_reader(reference: str, options: AgentOptions) -> VersionReader:
    if _attachment.client is None:
        callers_error = sys.exception()
        try:
            _attachment.client = connect_to_agent(reference, options)
        except (OSError, PinchError) as error:
            # The code that starts an agent converts each OSError, also that of a signal handler.
            cause = error if isinstance(error, OSError) else error.__context__
            if isinstance(cause, OSError) and cause is not callers_error and is_from_signal_handler(cause):
                raise cause from None
            if isinstance(error, PinchError):
                raise
            # Libraries take an OSError for an absent file.
            raise UnavailableError(f"cannot start or reach the agent: {error}") from error
    return VersionReader(
        _attachment.client, reference, ca_certificate=find_other_ca_certificate(_attachment.client)
    )


def find_other_ca_certificate(client: AgentClient) -> str | None:
    """The agent checks the cluster of a process whose PINCH_CONFIG differs from its own."""
    agent_config_path = client.get_thread_state().channel.greeting.config_path
    config_path = os.environb.get(b"PINCH_CONFIG")
    if agent_config_path is None or config_path is None:
        return None
    if config_path == agent_config_path and os.path.isabs(config_path):  # Working directories can differ.
        return None
    from pinch.common.config import load_client_config

    with contextlib.suppress(UsageError):  # A reader needs no configuration.
        return load_client_config().ca_certificate
    return None


def restore_reader(label: str, manifest_digest: str, conflicts: Pins | None = None) -> VersionReader:
    """Return the reader of a pickled handle, possibly on another machine."""
    # A pickle can outlast its run, so it pins no other dataset and no tag.
    pins = create_pins(label, label, manifest_digest)
    add_received_pin(Pin(label, manifest_digest))
    pins |= conflicts or {}
    return DeferredReader(label, manifest_digest, conflicts or {}, lambda: get_reader(label, pins=pins))


def forward_pins(pins: Pins, dataset_names: Iterable[str], open_version: Callable[[str], object]) -> Pins:
    """Return the `pins` of an unpickled object that is pickled again, with this run's conflict entries.

    A worker with another agent may read the new pickle, so the run first opens the versions of the object's
    `dataset_names`. Its agent then refuses other versions to all its processes.
    """
    if is_dask_service():  # The client's run has done so.
        return pins
    run_pins = get_run_pins()
    if new_names := sorted(pins.keys() & set(dataset_names) - run_pins.keys()):
        new_pins = {
            name: pins[name] for name in new_names if try_open_version(pins[name].label, open_version)
        }
        run_pins = new_pins | get_run_pins()
    return remove_resolved_conflicts(pins, run_pins) | create_conflict_pins(pins, run_pins)


def try_open_version(label: str, open_version: Callable[[str], object]) -> bool:
    """Return False if the cluster is unavailable or refuses the run. That fails no run, and is final."""
    if label not in _attachment.unavailable_labels:
        token = _is_forwarding.set(True)
        try:
            open_version(label)
        except (UnavailableError, FormatError, AdmissionError):
            _attachment.unavailable_labels.add(label)
        except PinchError:
            pass  # A read reports it.
        finally:
            _is_forwarding.reset(token)
    return label not in _attachment.unavailable_labels


def reduce_reader(reader: VersionReader) -> tuple[Any, ...]:
    if isinstance(reader, DeferredReader):
        pins = create_pins(reader.label, reader.label, reader.manifest_digest) | reader.conflicts
        name = reader.label.partition("@")[0]
        new_pins = forward_pins(pins, [name], lambda label: get_reader(label, pins=pins))
        if conflicts := {key: pin for key, pin in new_pins.items() if key.endswith(CONFLICT_KEY_SUFFIX)}:
            return restore_reader, (reader.label, reader.manifest_digest, conflicts)
    return restore_reader, (reader.label, reader.manifest_digest)


copyreg.pickle(VersionReader, reduce_reader)
copyreg.pickle(DeferredReader, reduce_reader)


def export_started_run() -> None:
    """A dask worker's tasks may belong to other runs, so dask_programs.py decides for it."""
    if not (has_dask_worker() or is_independent_worker()) and has_had_agent(main_pid := find_main_pid()):
        export_run(main_pid, {})  # A request for the pins could block the pool's queue.


def inherit_submitter_pins() -> None:
    """The submitter's agent has pins that the environment lacks, and the job's commands use those."""
    if (address := os.environ.get(AGENT_ADDRESS_VARIABLE)) and is_submitted_job(address):
        os.environ[PINS_VARIABLE] = format_pins(address, request_run_pins(address))


def leave_submitting_run() -> None:
    """Nothing waits for this process, so it reports its own failures. It keeps the inherited pins."""
    if failures.is_under_launcher():
        del os.environ[AGENT_ADDRESS_VARIABLE]
    os.environ.pop(failures.MAIN_PID_VARIABLE, None)


def is_own_script_agent(address: str) -> bool:
    """Whether this is the main process of the agent's script. Its Ctrl-C needs the hook of script_run.py."""
    pid = os.getpid()
    return os.environ.get(failures.MAIN_PID_VARIABLE) == str(pid) and address == get_tree_address(pid)


def connect_to_agent(reference: str, options: AgentOptions) -> AgentClient:
    if (address := os.environ.get(AGENT_ADDRESS_VARIABLE)) and is_submitted_job(address):
        leave_submitting_run()
    elif address and not is_own_script_agent(address):
        try:
            return failures.HandleClient(address)
        except AgentLostError:
            if failures.is_under_launcher():
                from pinch.worker.ipc.memory_access import is_infrastructure

                if any(map(is_infrastructure, iterate_ancestor_pids(os.getpid()))):
                    raise
                leave_submitting_run()
    # Under `pinch run`, this import would add a third to the time of the first `pinch.open`.
    from pinch.worker.client.script_run import attach_to_script_run

    pins = read_inherited_pins()
    client = attach_to_script_run(reference, options)
    os.environ[PINS_VARIABLE] = format_pins(client.address, pins)
    return client
