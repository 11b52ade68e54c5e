"""Compares a version's files with the results that tasks have committed, whichever command has made it."""

import stat
from collections.abc import Collection, Mapping
from itertools import islice
from typing import NamedTuple

from pinch.model.studies import Study
from pinch.tools.datasets.tree import VersionTree
from pinch.tools.publisher.provenance import (
    WRITER_ID_BYTES,
    WriterRun,
    load_attributions,
    load_dependencies,
    load_displaced_states,
    load_writers,
)
from pinch.tools.publisher.stored_files import FileFingerprint, load_states
from pinch.tools.saving.comparison import Tree
from pinch.tools.saving.run_view import list_roots
from pinch.tools.studies.dependencies import TaskInputs

TASK_BATCH_SIZE = 100  # Only these tasks' files are in memory.


class CommittedResults(NamedTuple):
    inputs: list[TaskInputs]  # Of each attempt of which the version has any file.
    absent_names: list[str]  # The version lacks any part of these tasks' latest result.


async def _load_recorded_results(
    tree: VersionTree | None, writers: Mapping[bytes, WriterRun]
) -> dict[bytes, Tree]:
    """Return, by writer ID, each task's directory as it was committed. `tree` may have other files there."""
    results: dict[bytes, dict[bytes, FileFingerprint]] = {writer_id: {} for writer_id in writers}
    for key, state in (await load_displaced_states(tree, writers)).items():
        results[key[:WRITER_ID_BYTES]][key[WRITER_ID_BYTES:]] = state
    roots = list_roots(writer.task_name.encode() for writer in writers.values())
    for path, attribution in (await load_attributions(tree, roots)).items():
        if attribution.writer_id in results:
            results[attribution.writer_id][path] = attribution.state
    return dict(results)


async def load_origin(tree: VersionTree | None, writers: Mapping[bytes, WriterRun]) -> Tree:
    """Return the directories of these tasks as they were committed, for a three-way comparison.

    A task has several writers if a save has restored files of an earlier attempt. Where their results differ,
    the state equals that of no file.
    """
    results_by_task: dict[str, list[Tree]] = {}
    for writer_id, result in (await _load_recorded_results(tree, writers)).items():
        results_by_task.setdefault(writers[writer_id].task_name, []).append(result)
    return {
        path: state if all(other.get(path) == state for other in results) else FileFingerprint(0, None)
        for results in results_by_task.values()
        for result in results
        for path, state in result.items()
    }


async def load_task_inputs(tree: VersionTree | None, writers: Mapping[bytes, WriterRun]) -> list[TaskInputs]:
    dependencies = await load_dependencies(tree, writers)
    return [TaskInputs(writer, dependencies.get(writer_id)) for writer_id, writer in writers.items()]


async def compare_committed_results(
    study: Study, tree: VersionTree | None, excluded_names: Collection[str]
) -> CommittedResults:
    """A file that was added beside a result does not change it, and neither does a directory's mode."""
    remaining_writers: dict[bytes, WriterRun] = {}
    file_counts: dict[str, int] = {}  # By attempt ID, if the version has every recorded path.
    all_writers = (await load_writers(tree)).items()
    items = [item for item in all_writers if item[1].task_name and item[1].task_name not in excluded_names]
    sorted_items = iter(sorted(items, key=lambda item: item[1].task_name))
    while writers := dict(islice(sorted_items, TASK_BATCH_SIZE)):
        results = await _load_recorded_results(tree, writers)
        states = await load_states(tree, {path for result in results.values() for path in result})
        for writer_id, result in results.items():
            kept_paths = {path for path, state in result.items() if _is_kept(state, states.get(path))}
            file_paths = {path for path, state in result.items() if not stat.S_ISDIR(state.mode)}
            if kept_paths.intersection(file_paths or result):
                remaining_writers[writer_id] = writers[writer_id]
            if result and len(kept_paths) == len(result):
                file_counts[writers[writer_id].attempt_id] = len(file_paths)
    # The count shows a path whose record is missing: a save of release 0.3.0 has displaced none.
    absent_names = [
        task.name
        for task in study.tasks
        if (task_result := task.record.result)
        and task_result.batch <= study.state.committed_batch
        and file_counts.get(task_result.attempt_id) != task_result.file_count
    ]
    return CommittedResults(await load_task_inputs(tree, remaining_writers), absent_names)


def _is_kept(recorded: FileFingerprint, actual: FileFingerprint | None) -> bool:
    return recorded == actual or bool(actual and stat.S_ISDIR(recorded.mode) and stat.S_ISDIR(actual.mode))
