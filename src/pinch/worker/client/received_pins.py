"""The versions of the handles that a run has unpickled. Each is the default for its dataset's bare name.

Unpickling must not start an agent, so they are in the record of the run's main process.
"""

from pinch.common.system.procfs import iterate_ancestor_pids
from pinch.worker.client.process_tree import find_main_pid
from pinch.worker.client.script_record import PinReceived, find_record
from pinch.worker.client.task_workers import get_run_address, is_own_run
from pinch.worker.ipc.pins import Pin, Pins

_own_pins: Pins = {}  # By NAME. The main process has no record unless it has imported pinch.


def add_received_pin(pin: Pin) -> None:
    name = pin.label.partition("@")[0]
    if _own_pins.get(name) != pin:
        _own_pins[name] = pin
        if record := find_record(find_main_pid()):
            record.append_entry(PinReceived(get_run_address(), *pin))


def find_received_pin(name: str) -> Pin | None:
    """Return the last pin of `name` that this process, or else an ancestor in its run, has received."""
    if name in _own_pins:
        return _own_pins[name]
    main_pid = find_main_pid()
    for record in filter(None, map(find_record, [main_pid, *iterate_ancestor_pids(main_pid)])):
        for entry in reversed(record.read_entries()):
            if not (isinstance(entry, PinReceived) and entry.label.startswith(f"{name}@")):
                continue
            if is_own_run(entry.address):
                return Pin(entry.label, entry.manifest_digest)
    return None
