"""Reads a study's tasks, the manifests of their pending results, and the results in a version."""

import contextlib
from collections.abc import Awaitable, Callable

from pinch.common.errors import ChunkUnavailableError, NotFoundError, PinchError, UsageError
from pinch.common.transport.client import MetadataClient, decode_message
from pinch.common.transport.tasks import capture_error, run_for_each
from pinch.model.protocol import Admission, Version
from pinch.model.studies import Study
from pinch.tools.cluster.administration import fetch_versions
from pinch.tools.datasets.fetcher import ChunkFetcher, ReaderRegistration
from pinch.tools.datasets.tree import VersionTree
from pinch.tools.publisher.provenance import load_writers
from pinch.tools.studies.committed_results import compare_committed_results, load_task_inputs
from pinch.tools.studies.dependencies import TaskInputs

RESULT_CONCURRENCY = 64
DIAGNOSIS_TIMEOUT_SECONDS = 10


async def fetch_study(metadata: MetadataClient, name: str, timeout_seconds: float) -> Study:
    body = await metadata.send_request("GET", f"/v1/studies/{name}", retry_seconds=timeout_seconds)
    return decode_message(body, Study)


def create_fetcher(
    metadata: MetadataClient, study: Study, version: Version, timeout_seconds: float
) -> ChunkFetcher:
    """Return a fetcher for any chunk of the study's dataset. Errors name `version`."""
    admission = Admission(version, study.capability, study.cluster_map, b"", [])
    return ChunkFetcher(metadata, ReaderRegistration(admission, "", timeout_seconds))


def open_pending_results(
    metadata: MetadataClient, study: Study, timeout_seconds: float
) -> dict[str, VersionTree]:
    """Return each as a tree, by task name. Error messages give it the version number 0."""
    versions = {
        task.name: Version(study.name, study.dataset_id, 0, result.root, result.size, result.file_count, 0)
        for task in study.tasks
        if (result := task.pending_result)
    }
    if not versions:
        return {}
    fetcher = create_fetcher(metadata, study, next(iter(versions.values())), timeout_seconds)
    return {name: VersionTree(fetcher, version) for name, version in versions.items()}


async def diagnose_missing_chunk(
    metadata: MetadataClient, study: Study, task_name: str, error: ChunkUnavailableError
) -> PinchError:
    """The chunk is lost only if the task's result is still pending. Otherwise `gc` may have removed it."""
    current = await capture_error(fetch_study(metadata, study.name, DIAGNOSIS_TIMEOUT_SECONDS))
    if isinstance(current, Study):
        old, new = ({task.name: task.pending_result for task in item.tasks} for item in (study, current))
        if old[task_name] != new.get(task_name):
            return UsageError(
                f"a new attempt, a discard or a commit has changed the task {task_name!r} of {study.name} "
                "meanwhile: run the command again"
            )
    return ChunkUnavailableError(
        f"cannot read the result of the task {task_name!r}: {error}. "
        "If no node will return it, run that task again, or discard it"
    )


async def visit_pending_results(
    metadata: MetadataClient,
    study: Study,
    timeout_seconds: float,
    visit_result: Callable[[str, VersionTree], Awaitable[None]],
) -> None:
    """Call visit_result with each task's name and tree. An error for a missing chunk names the task."""
    trees = open_pending_results(metadata, study, timeout_seconds)

    async def visit_task(task_name: str) -> None:
        try:
            await visit_result(task_name, trees.pop(task_name))
        except ChunkUnavailableError as error:
            raise await diagnose_missing_chunk(metadata, study, task_name, error) from None

    await run_for_each(visit_task, list(trees), RESULT_CONCURRENCY)


async def load_latest_inputs(
    metadata: MetadataClient, study: Study, timeout_seconds: float
) -> tuple[list[TaskInputs], list[str]]:
    """Return each task's pending result, or else that in the latest version, and the absent results."""
    latest_tree = None
    with contextlib.suppress(NotFoundError):
        latest = max(await fetch_versions(metadata, study.name), key=lambda version: version.number)
        latest_tree = VersionTree(create_fetcher(metadata, study, latest, timeout_seconds))
    pending_names = {task.name for task in study.tasks if task.pending_result}
    inputs, absent_names = await compare_committed_results(study, latest_tree, pending_names)

    async def load_result(task_name: str, tree: VersionTree) -> None:
        inputs.extend(await load_task_inputs(tree, await load_writers(tree)))

    await visit_pending_results(metadata, study, timeout_seconds, load_result)
    return inputs, absent_names
