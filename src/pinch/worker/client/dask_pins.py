"""The pins of the run that has submitted a dask task. dask_graphs.py puts them in the task's annotations."""

import functools
import sys
import threading
from typing import Any, NamedTuple

from pinch.worker.ipc.pins import Pins, parse_pins

ANNOTATION_NAME = "pinch"


class ClientPins(NamedTuple):
    address: str  # Of the run's agent.
    pins: Pins


def get_annotation(task: Any) -> str | None:
    return (task.annotations or {}).get(ANNOTATION_NAME)


@functools.lru_cache(64)
def parse_annotation(annotation: str | None) -> ClientPins | None:
    return None if annotation is None else ClientPins(*parse_pins(annotation))


def list_instances(class_name: str) -> list[Any]:
    """Return this process's objects of a class of `distributed` that are not closed."""
    instances = getattr(getattr(sys.modules.get("distributed"), class_name, None), "_instances", ())
    references = list(getattr(instances, "data", ()))  # Another thread may add to the WeakSet.
    live_instances = filter(None, (reference() for reference in references))
    return [item for item in live_instances if getattr(item.status, "name", item.status) != "closed"]


def has_dask_worker() -> bool:
    return "distributed" in sys.modules and bool(list_instances("Worker"))


def is_dask_service() -> bool:
    """Whether this process only relays or executes the tasks of clients in other processes."""
    return bool(list_instances("Scheduler") or list_instances("Worker")) and not list_instances("Client")


def find_current_task() -> Any:
    thread_state: Any = getattr(sys.modules.get("distributed.utils"), "thread_state", None)
    if (key := getattr(thread_state, "key", None)) is None:
        return None
    return thread_state.execution_state["worker"].state.tasks.get(key)


def get_current_task_pins() -> ClientPins | None:
    return parse_annotation(get_annotation(task)) if (task := find_current_task()) else None


def list_running_task_pins() -> list[ClientPins | None]:
    """Return an entry for each run for whose task this thread may work, as Zarr's I/O threads do."""
    if task := find_current_task():
        return [parse_annotation(get_annotation(task))]
    workers = list_instances("Worker")
    if threading.current_thread() is threading.main_thread():  # It may be that of the workers' own script.
        workers = [worker for worker in workers if worker.thread_id == threading.get_ident()]
    annotations = {get_annotation(task) for worker in workers for task in worker.state.all_running_tasks}
    clients: dict[str, ClientPins] = {}
    for address, pins in filter(None, map(parse_annotation, annotations)):
        # A run's later tasks have more pins.
        clients.setdefault(address, ClientPins(address, {})).pins.update(pins)
    return [*clients.values(), *[None] * (None in annotations)]
