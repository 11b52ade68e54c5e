"""Annotates each dask graph with its run's pins, and makes the scheduler compare them.

A scheduler reuses the result of any client's task with the same key. A key that is derived from the text of a
URL is the same for every version.
"""

import functools
from collections.abc import Iterable
from typing import Any

from pinch.common.errors import UsageError
from pinch.worker.client.dask_pins import (
    ANNOTATION_NAME,
    ClientPins,
    context_task,
    find_current_task,
    get_annotation,
    get_resolved_references,
    list_candidate_clients,
    list_instances,
    list_mutable_references,
    parse_annotation,
)
from pinch.worker.client.dask_programs import task_environment, wrap_process_creation
from pinch.worker.ipc.pins import Pins, format_pins

IMPORT_ANNOTATION_NAME = "pinch-import"
# An exception while dask unpickles a message ends the worker. A task that needs pinch raises it again.
IMPORT_SOURCE = "try:\n    import pinch\nexcept Exception:\n    pass"


class PinchImport:
    """Unpickles as None. That imports pinch if the scheduler or worker has it, and so installs the hooks."""

    def __reduce__(self) -> tuple[Any, ...]:
        return exec, (IMPORT_SOURCE, {})


def wrap_dask_methods() -> None:
    """dask has no public hook between the serialization of a graph and the creation of its tasks."""
    import distributed

    client_type: Any = getattr(distributed, "Client", None)
    scheduler_type: Any = getattr(distributed, "Scheduler", None)
    if not hasattr(scheduler_type, "_create_taskstate_from_graph"):
        return  # Workers treat the tasks of such a release as those of a client without pinch.
    send_message, create_tasks = client_type._send_to_scheduler, scheduler_type._create_taskstate_from_graph
    from distributed.protocol.serialize import ToPickle

    worker_type: Any = distributed.Worker
    execute_task, create_task_message = worker_type.execute, scheduler_type._task_to_msg

    add_client = scheduler_type.add_client

    @functools.wraps(add_client)
    async def identify_and_add_client(
        scheduler: Any, comm: Any, client: str, *rest: Any, **options: Any
    ) -> Any:
        # The client waits for the reply. It may have exited by the time that its graph is processed.
        if is_client_in_other_process(scheduler, client):
            from pinch.worker.client.dask_peers import identify_client

            identify_client(client, comm)
        return await add_client(scheduler, comm, client, *rest, **options)

    @functools.wraps(create_task_message)
    def create_task_message_with_import(scheduler: Any, task: Any, *arguments: Any, **options: Any) -> Any:
        message = create_task_message(scheduler, task, *arguments, **options)
        if (client := parse_annotation(get_annotation(task))) and client.pins:
            worker_import = ToPickle(PinchImport())
            message["annotations"] = message["annotations"] | {IMPORT_ANNOTATION_NAME: worker_import}
        return message

    @functools.wraps(execute_task)
    async def execute_task_in_context(worker: Any, key: object, **arguments: Any) -> Any:
        task = worker.state.tasks.get(key)
        context_task.set(task)  # Each call has an asyncio task, and so a context.
        wrap_process_creation()
        with task_environment.add_task(worker, task):
            return await execute_task(worker, key, **arguments)

    @functools.wraps(send_message)
    def send_message_with_pins(client: Any, message: dict[str, Any]) -> Any:
        if message["op"] == "update-graph":
            # This precedes the callback that sends it. Here, each system call would wait for the GIL.
            client.loop.add_callback(add_annotations, message["annotations"].data, list_submitters(client))
        return send_message(client, message)

    @functools.wraps(create_tasks)
    def check_and_create_tasks(scheduler: Any, **arguments: Any) -> Any:
        annotations = arguments.get("global_annotations") or {}
        annotations.pop(IMPORT_ANNOTATION_NAME, None)
        annotation = annotations.get(ANNOTATION_NAME)
        if annotation is None and is_client_in_other_process(scheduler, arguments["client"]):
            annotation = infer_annotation(scheduler, arguments["client"])
            arguments["annotations_by_type"][ANNOTATION_NAME] = dict.fromkeys(arguments["dsk"], annotation)
        error = find_key_conflict(scheduler, collect_graph_keys(arguments), annotation)
        if error := error or find_unpinned_reuse(scheduler, arguments["dsk"], annotation):
            # If this raised, the scheduler would also send the error to the other clients of these keys.
            fields = distributed.core.error_message(error)
            report = {"op": "task-erred", "exception": fields["exception"], "traceback": fields["traceback"]}
            for key in arguments["keys"]:
                scheduler.client_send(arguments["client"], report | {"key": key})
            return {}
        return create_tasks(scheduler, **arguments)

    client_type._send_to_scheduler = send_message_with_pins
    scheduler_type._create_taskstate_from_graph = check_and_create_tasks
    scheduler_type._task_to_msg = create_task_message_with_import
    scheduler_type.add_client = identify_and_add_client
    worker_type.execute = execute_task_in_context
    for scheduler in list_instances("Scheduler"):
        scheduler.handlers["register-client"] = scheduler.add_client


def list_submitters(client: Any) -> list[ClientPins | None] | None:
    """Return the runs for which a worker may be submitting, or None if this process submits for its own."""
    return list_candidate_clients() if find_current_task() or client.id.startswith("Client-worker-") else None


def add_annotations(annotations: dict[str, object], submitters: list[ClientPins | None] | None) -> None:
    """A task or an actor that submits further tasks passes on the pins of its own client."""
    if submitters is None:
        annotation = create_annotation()
    elif len(submitters) == 1 and submitters[0]:
        annotation = format_pins(*submitters[0])
    else:
        return
    annotations |= {ANNOTATION_NAME: annotation, IMPORT_ANNOTATION_NAME: PinchImport()}


def create_annotation() -> str:
    # `import pinch` imports this module, while another thread may hold the import lock of those below.
    from pinch.worker.client.attachment import request_run_pins
    from pinch.worker.client.task_workers import get_run_address

    address = get_run_address()
    return format_pins(address, request_run_pins(address))


def infer_annotation(scheduler: Any, client_id: str) -> str:
    """The client has not imported pinch. If it is another run, it has no pins, so workers refuse names."""
    from pinch.worker.client.dask_peers import is_client_of_own_run

    if is_client_of_own_run(scheduler, client_id):
        return create_annotation()
    return format_pins(client_id.replace("/", "-"), {})


def is_client_in_other_process(scheduler: Any, client_id: str) -> bool:
    """Whether this process has started the cluster of `scheduler`, and the client is in another process."""
    return (
        any(cluster.scheduler is scheduler for cluster in list_instances("SpecCluster"))
        and not client_id.startswith("Client-worker-")
        and all(client.id != client_id for client in list_instances("Client"))
    )


def collect_graph_keys(arguments: dict[str, Any]) -> set[object]:
    """Return the keys of a graph's tasks and of their dependencies, which may have been refused earlier."""
    graph = arguments["dsk"]
    if "dependencies" in arguments:  # In older releases of dask, a task may be a tuple.
        return set(graph).union(*arguments["dependencies"].values())
    return set(graph).union(*(node.dependencies for node in graph.values()))


def find_key_conflict(scheduler: Any, keys: set[object], annotation: str | None) -> UsageError | None:
    """Return an error if one of `keys` is that of a task which may read another version."""
    if (client := parse_annotation(annotation)) is None:
        return None
    tasks = [task for key in keys if (task := scheduler.tasks.get(key)) and task.run_spec is not None]
    for other_annotation, is_finished in {(get_annotation(task), has_finished(task)) for task in tasks}:
        other_client = parse_annotation(other_annotation)
        if other_client and other_client.address == client.address:
            continue
        host_pins = request_host_pins(other_client, client)
        other_pins = (host_pins or {}) | (other_client.pins if other_client else {})
        for reference, pin in sorted(client.pins.items()):
            if reference in other_pins and other_pins[reference].label != pin.label:
                return create_conflict_error(other_pins[reference].label, pin.label)
            if host_pins is not None and not is_finished and reference not in (*other_pins, pin.label):
                return create_conflict_error(f"a run that has not yet resolved {reference}", pin.label)
    return None


def find_unpinned_reuse(scheduler: Any, keys: Iterable[object], annotation: str | None) -> UsageError | None:
    """Return an error if another run's task among `keys` resolves a name for which the client has no pin.

    `keys` excludes dependencies: a client that refers to another's future has chosen that result.
    """
    client = parse_annotation(annotation)
    for task in filter(None, map(scheduler.tasks.get, keys)):
        other_client = parse_annotation(get_annotation(task))
        if task.run_spec is None or (other_client and other_client.address) == (client and client.address):
            continue
        references = get_resolved_references(task)
        if other_client and not has_finished(task):
            references += list_mutable_references(other_client.pins)
        for reference in references:
            if client is None or reference not in client.pins:
                return UsageError(
                    f"this client has not resolved {reference}, and the dask scheduler would reuse the "
                    f"result of another run's task {task.key!r}, which may read another version: call "
                    f"`pinch.open({reference!r})` before submitting it"
                )
    return None


def has_finished(task: Any) -> bool:
    """The scheduler releases intermediate results. `nbytes` is -1 until a task has had a result."""
    return bool(task.state == "memory" or (task.state == "released" and task.nbytes >= 0))


def request_host_pins(task_client: ClientPins | None, new_client: ClientPins) -> Pins | None:
    """Return the pins of the script that has started this cluster, if it resolves names for `task_client`.

    Its workers do so when the task reads, so the annotation lacks these pins.
    """
    from pinch.worker.client.attachment import request_run_pins
    from pinch.worker.client.task_workers import get_run_address

    address = get_run_address()
    is_resolved_by_host = task_client.address == address if task_client else list_instances("SpecCluster")
    return request_run_pins(address) if is_resolved_by_host and new_client.address != address else None


def create_conflict_error(task_description: str, label: str) -> UsageError:
    return UsageError(
        f"this dask scheduler has tasks of {task_description}, whose results it would reuse for "
        f"{label}: release them and restart its workers, or use another scheduler"
    )
