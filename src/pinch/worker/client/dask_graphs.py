"""Annotates each dask graph with its run's pins, and makes the scheduler compare them.

A scheduler reuses the result of any client's task with the same key. A key that is derived from the text of a
URL is the same for every version.
"""

import functools
import pydoc
from collections.abc import Iterable
from typing import Any

from pinch.common.errors import UsageError
from pinch.worker.client.dask_pins import ANNOTATION_NAME, find_current_task, get_annotation, parse_annotation
from pinch.worker.ipc.pins import format_pins

IMPORT_ANNOTATION_NAME = "pinch-import"


class SchedulerImport:
    """Unpickles as None. That imports pinch if the scheduler has it, and so installs the check of keys."""

    def __reduce__(self) -> tuple[Any, ...]:
        return pydoc.locate, ("pinch.no_such_attribute",)


def wrap_dask_methods() -> None:
    """dask has no public hook between the serialization of a graph and the creation of its tasks."""
    import distributed

    client_type: Any = getattr(distributed, "Client", None)
    scheduler_type: Any = getattr(distributed, "Scheduler", None)
    if not hasattr(scheduler_type, "_create_taskstate_from_graph"):
        return  # Workers treat the tasks of such a release as those of a client without pinch.
    send_message, create_tasks = client_type._send_to_scheduler, scheduler_type._create_taskstate_from_graph

    @functools.wraps(send_message)
    def send_message_with_pins(client: Any, message: dict[str, Any]) -> Any:
        if message["op"] == "update-graph":
            # This precedes the callback that sends it. Here, each system call would wait for the GIL.
            client.loop.add_callback(add_annotations, message["annotations"].data, find_current_task())
        return send_message(client, message)

    @functools.wraps(create_tasks)
    def check_and_create_tasks(scheduler: Any, **arguments: Any) -> Any:
        annotations = arguments.get("global_annotations") or {}
        annotations.pop(IMPORT_ANNOTATION_NAME, None)
        if error := find_key_conflict(scheduler, arguments["dsk"], annotations.get(ANNOTATION_NAME)):
            # If this raised, the scheduler would also send the error to the other clients of these keys.
            fields = distributed.core.error_message(error)
            report = {"op": "task-erred", "exception": fields["exception"], "traceback": fields["traceback"]}
            for key in arguments["keys"]:
                scheduler.client_send(arguments["client"], report | {"key": key})
            return {}
        return create_tasks(scheduler, **arguments)

    client_type._send_to_scheduler = send_message_with_pins
    scheduler_type._create_taskstate_from_graph = check_and_create_tasks


def add_annotations(annotations: dict[str, object], submitting_task: Any) -> None:
    """A task that submits further tasks passes on the pins of its own client."""
    if annotation := get_annotation(submitting_task) if submitting_task else create_annotation():
        annotations |= {ANNOTATION_NAME: annotation, IMPORT_ANNOTATION_NAME: SchedulerImport()}


def create_annotation() -> str:
    # `import pinch` imports this module, while another thread may hold the import lock of those below.
    from pinch.worker.client.attachment import request_run_pins
    from pinch.worker.client.task_workers import get_run_address

    address = get_run_address()
    return format_pins(address, request_run_pins(address))


def find_key_conflict(scheduler: Any, keys: Iterable[object], annotation: str | None) -> UsageError | None:
    """Return an error if one of `keys` is that of a task which a run of another version has submitted."""
    if (client := parse_annotation(annotation)) is None:
        return None
    annotations = {get_annotation(scheduler.tasks[key]) for key in keys if key in scheduler.tasks}
    for other_client in filter(None, map(parse_annotation, annotations)):
        for reference in sorted(client.pins.keys() & other_client.pins.keys()):
            label, other_label = client.pins[reference].label, other_client.pins[reference].label
            if label != other_label:
                return UsageError(
                    f"this dask scheduler has tasks of {other_label}, whose results it would reuse for "
                    f"{label}: release them and restart its workers, or use another scheduler"
                )
    return None
