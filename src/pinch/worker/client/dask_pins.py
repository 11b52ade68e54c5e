"""The pins of the run that has submitted a dask task. dask_graphs.py puts them in the task's annotations."""

import functools
import sys
import threading
from collections.abc import Iterable
from contextvars import ContextVar
from typing import Any, NamedTuple

from pinch.worker.ipc.pins import Pins, parse_pins

ANNOTATION_NAME = "pinch"
REFERENCE_KEY_PREFIX = "pinch://"  # In a task's metadata.
RUNNING_STATES = ("executing", "long-running", "cancelled", "resumed")

# Zarr's I/O threads copy their caller's context. It is unset in a task that started before `import pinch`.
context_task: ContextVar[Any] = ContextVar("pinch_dask_task")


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
    """Return None unless this code is known to work for a task."""
    thread_state: Any = getattr(sys.modules.get("distributed.utils"), "thread_state", None)
    if (key := getattr(thread_state, "key", None)) is not None:
        return thread_state.execution_state["worker"].state.tasks.get(key)
    task = context_task.get(None)
    # A thread or a coroutine can outlast the task whose context it has copied.
    return task if task and task.state in RUNNING_STATES else None


def get_current_task_pins() -> ClientPins | None:
    return parse_annotation(get_annotation(task)) if (task := find_current_task()) else None


def list_mutable_references(pins: Pins) -> list[str]:
    """Return the names and tags among the keys of `pins`."""
    return [reference for reference, pin in pins.items() if reference != pin.label]


def record_resolved_references(references: Iterable[str]) -> None:
    """Record that the current task's result depends on the versions of these names or tags.

    dask sends a task's metadata to the scheduler with its result.
    """
    entries = dict.fromkeys((REFERENCE_KEY_PREFIX + reference for reference in references), True)
    for task in filter(None, list_candidate_tasks()):
        task.metadata.update(entries)


def get_resolved_references(task: Any) -> list[str]:
    keys = (key for key in task.metadata or () if isinstance(key, str))
    return [key.removeprefix(REFERENCE_KEY_PREFIX) for key in keys if key.startswith(REFERENCE_KEY_PREFIX)]


def list_candidate_clients() -> list[ClientPins | None]:
    """Return an entry for each run for which this thread may work. None stands for an unknown client."""
    return list_clients(list_candidate_tasks())


def list_clients(tasks: Iterable[Any]) -> list[ClientPins | None]:
    annotations = {task and get_annotation(task) for task in tasks} or {None}
    clients: dict[str, ClientPins] = {}
    for address, pins in filter(None, map(parse_annotation, annotations)):
        # A run's later tasks have more pins.
        clients.setdefault(address, ClientPins(address, {})).pins.update(pins)
    return [*clients.values(), *[None] * (None in annotations)]


def list_candidate_tasks() -> list[Any]:
    """An actor counts as the task that has created it. None stands for `Client.run` or a plugin."""
    if task := find_current_task():
        return [task]
    if not has_dask_worker():
        return []
    worker_module = sys.modules["distributed.worker"]
    if getattr(thread_state := worker_module.thread_state, "actor", False):
        class_name = thread_state.key.rpartition(".")[0]
        actor_tasks = list_actor_tasks(thread_state.execution_state["worker"])
        return [task for task in actor_tasks if worker_module.key_split(task.key) == class_name]
    workers = list_instances("Worker")
    if any(worker.thread_id == threading.get_ident() for worker in workers):
        # On the event loop, dask sets this variable only for a task or an actor's method.
        if (worker := worker_module._worker_cvar.get(None)) is None:
            return []
        tasks = [task for task in worker.state.all_running_tasks if getattr(task.run_spec, "is_coro", True)]
        return tasks + list_actor_tasks(worker)
    if threading.current_thread() is threading.main_thread():  # That of the workers' own script.
        return []
    tasks = [
        task for worker in workers for task in (*worker.state.all_running_tasks, *list_actor_tasks(worker))
    ]
    return tasks + [None for worker in workers if is_running_user_function(worker)]


def list_actor_tasks(worker: Any) -> list[Any]:
    return [task for key in list(worker.state.actors) if (task := worker.state.tasks.get(key))]


def is_running_user_function(worker: Any) -> bool:
    """Whether the worker's event loop is executing a function of `Client.run` or a plugin's setup."""
    frame = sys._current_frames().get(worker.thread_id)
    while frame and not (
        frame.f_code.co_name in ("run", "plugin_add")
        and frame.f_globals.get("__name__") == "distributed.worker"
    ):
        frame = frame.f_back
    return frame is not None
