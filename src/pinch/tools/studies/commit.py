"""Makes one version of a study's pending results, through the publisher."""

import os
import sqlite3
import stat
import time
from functools import partial
from operator import itemgetter
from typing import NamedTuple

from msgspec.structs import replace

from pinch.common.errors import ChunkUnavailableError, NotFoundError, UsageError
from pinch.common.transport.client import MetadataClient, decode_message
from pinch.model.digest import ChunkReference
from pinch.model.manifest import ENTRY_PREFIX, Entry, ManifestBuilder, parse_entry_key
from pinch.model.messages import PublishRegistration
from pinch.model.names import format_list
from pinch.model.studies import Seal, Study, Task, list_ancestor_names
from pinch.tools.datasets.tree import KeyRanges, VersionTree
from pinch.tools.publisher.derivation import DerivedManifestWriter
from pinch.tools.publisher.manifest_merge import Edit, list_content_keys
from pinch.tools.publisher.manifest_writer import ManifestSummary
from pinch.tools.publisher.provenance import (
    ATTRIBUTION_PREFIX,
    DEPENDENCIES_PREFIX,
    DISPLACED_PREFIX,
    WRITER_PREFIX,
    WriterRun,
    decode_item,
    load_attributions,
    load_displaced_states,
    load_writers,
)
from pinch.tools.publisher.stored_files import FileFingerprint, StoredFile, iterate_subtrees, load_states
from pinch.tools.publisher.uploader import Uploader
from pinch.tools.saving.comparison import find_conflicts
from pinch.tools.saving.plan import TreeFinder
from pinch.tools.saving.replacement import complete_edits, write_manifest
from pinch.tools.studies.committed_results import compare_committed_results, load_origin
from pinch.tools.studies.dependencies import ABSENT_RESULT_REASON, TaskInputs, find_stale_tasks
from pinch.tools.studies.results import (
    diagnose_missing_chunk,
    fetch_study,
    open_pending_results,
    visit_pending_results,
)

ALL_KEYS = KeyRanges([(b"", b"\xff")])


class CommitOptions(NamedTuple):
    expected_count: int | None
    is_partial: bool
    allows_mixed_inputs: bool
    replaces: bool
    timeout_seconds: float


class CommitPlan:
    """The pending results of one sealed batch, as far as they do not depend on the latest version."""

    def __init__(self, study: Study, seal: Seal) -> None:
        self.study, self.seal = study, seal
        self.task_names = {task.name for task in study.tasks if task.pending_result}
        self.files: dict[bytes, StoredFile] = {}  # Including the tasks' directories, but not their parents.
        self.items: dict[bytes, Entry] = {}  # Inline data, segments and provenance, by manifest key.
        self.inputs: list[TaskInputs] = []
        self.locations: dict[ChunkReference, tuple[str, bytes, int]] = {}  # The task, path and chunk index.
        self.missing_chunks: set[ChunkReference] = set()  # An owner has no valid copy.

    async def add_result(self, task_name: str, tree: VersionTree) -> None:
        root = task_name.encode()
        items = {key: item async for key, item in tree.iterate_items(ALL_KEYS)}
        for key, item in items.items():
            if key.startswith(WRITER_PREFIX):
                dependencies = items.get(DEPENDENCIES_PREFIX + key.removeprefix(WRITER_PREFIX))
                encoded = decode_item(key, dependencies, bytes) if dependencies else None
                self.inputs.append(TaskInputs(decode_item(key, item, WriterRun), encoded))
            if not key.startswith(ENTRY_PREFIX):
                self.items[key] = item
            elif ((path := parse_entry_key(key)) + b"/").startswith(root + b"/"):
                content_items = [(name, items[name]) for name in list_content_keys(path, item)]
                self.files[path] = file = StoredFile(item, content_items)
                for index, chunk in enumerate(file.list_chunks()):
                    self.locations[chunk] = task_name, path, index


def _check_counts(study: Study, options: CommitOptions) -> None:
    pending_count = sum(task.pending_result is not None for task in study.tasks)
    unfinished = [f"{task.name} ({task.state})" for task in study.tasks if task.state != "succeeded"]
    if unfinished and not options.is_partial:
        raise UsageError(
            f"{len(unfinished)} task(s) of {study.name} have not succeeded: {format_list(unfinished)}. "
            "Wait for them, run them again, discard them, or pass --partial"
        )
    if not pending_count:
        number = study.state.committed_number
        since = f" since its last commit, {study.name}@{number}" if number else ""
        raise UsageError(f"no task of {study.name} has succeeded{since}")
    if pending_count != options.expected_count and not options.is_partial:
        raise UsageError(
            f"{pending_count} task(s) of {study.name} have succeeded since its last commit, but --expect is "
            f"{options.expected_count}. Pinch cannot see tasks that have not started: see `pinch study tasks`"
        )


def _exclude_later_result(task: Task, seal: Seal) -> Task:
    """A task that has succeeded after the seal was running at the time that the commit describes."""
    is_later = task.pending_result and task.pending_result.batch > seal.batch
    return Task(task.name, "running", task.record, None) if is_later else task


async def prepare_commit(name: str, options: CommitOptions, metadata: MetadataClient) -> CommitPlan:
    timeout_seconds = options.timeout_seconds
    send_request = partial(metadata.send_request, "POST", retry_seconds=timeout_seconds)
    seal = decode_message(await send_request(f"/v1/studies/{name}/seals"), Seal)
    study = await fetch_study(metadata, name, timeout_seconds)
    study = replace(study, tasks=[_exclude_later_result(task, seal) for task in study.tasks])
    _check_counts(study, options)
    plan = CommitPlan(study, seal)
    await visit_pending_results(metadata, study, timeout_seconds, plan.add_result)
    # No audit covers pending results, so the nodes hash them as they do a publisher's own chunks.
    registration = decode_message(await send_request(f"/v1/studies/{name}/uploads"), PublishRegistration)
    uploader = Uploader(metadata, registration, timeout_seconds)
    plan.missing_chunks = await uploader.find_missing_chunks(set(plan.locations))
    return plan


class StudyWriter(DerivedManifestWriter):
    def __init__(
        self, plan: CommitPlan, options: CommitOptions, database: sqlite3.Connection, metadata: MetadataClient
    ) -> None:
        super().__init__(database)
        self.notices: list[str] = []  # What a partial commit omits or leaves old.
        self._plan, self._options, self._metadata = plan, options, metadata
        self._result_trees = open_pending_results(metadata, plan.study, options.timeout_seconds)
        self._edits: dict[bytes, Entry | None] = {}
        self._items: list[Edit] = []
        self.pending_chunks += plan.missing_chunks
        for chunk in plan.locations:
            self.chunks.add_chunk(chunk.digest, chunk.size)

    def _add_entry(self, key: bytes, entry: Entry) -> None:
        """The source is empty."""

    async def select_edits(self, base: VersionTree | None, find_tree: TreeFinder) -> None:
        plan = self._plan
        roots = [name.encode() for name in plan.task_names]
        kept_inputs, absent_names = await compare_committed_results(plan.study, base, plan.task_names)
        self._check_tasks(absent_names, [item.writer.task_name for item in kept_inputs])
        await self._check_inputs([*kept_inputs, *plan.inputs])
        writers = await load_writers(base)
        replaced_writers = {key: item for key, item in writers.items() if item.task_name in plan.task_names}
        latest = await load_states(base, [path async for path in iterate_subtrees(base, roots)])
        self._edits = dict.fromkeys(latest) | {path: file.entry for path, file in plan.files.items()}
        result: dict[bytes, FileFingerprint] = {
            path: file.compute_state() for path, file in plan.files.items()
        }
        for root in roots:  # As with `pinch save --into`, the directory's own mode is no result.
            if root in latest and stat.S_ISDIR(latest[root].mode):
                result[root] = latest[root]
                self._edits[root] = replace(plan.files[root].entry, mode=latest[root].mode)
        origin = await load_origin(base, replaced_writers)
        if base and (paths := find_conflicts(origin, result, latest)) and not self._options.replaces:
            raise UsageError(
                f"conflict at {format_list([repr(os.fsdecode(path)) for path in paths])}: "
                f"{base.version.label} has a change there that no task has made. --replace discards it"
            )
        # A removed task above or below a new one must not reappear.
        parents = {parent for name in plan.task_names for parent in list_ancestor_names(name)}
        replaced_ids = replaced_writers.keys() | {
            key
            for key, writer in writers.items()
            if writer.task_name in parents
            or plan.task_names.intersection(list_ancestor_names(writer.task_name))
        }
        removed_keys = [ATTRIBUTION_PREFIX + path for path in await load_attributions(base, roots)]
        removed_keys += (DISPLACED_PREFIX + key for key in await load_displaced_states(base, replaced_ids))
        removed_keys += (
            prefix + key for key in replaced_ids for prefix in (WRITER_PREFIX, DEPENDENCIES_PREFIX)
        )
        self._items = sorted((dict.fromkeys(removed_keys) | plan.items).items(), key=itemgetter(0))

    def _check_tasks(self, absent_names: list[str], kept_names: list[str]) -> None:
        """Refuse nesting, and a base that lacks committed results. Set `notices`."""
        study, new_names = self._plan.study, self._plan.task_names
        all_names = {*new_names, *kept_names}
        for name in all_names:
            for ancestor in all_names.intersection(list_ancestor_names(name)):
                raise UsageError(
                    f"the directories of the tasks {ancestor!r} and {name!r} would nest: discard the new "
                    f"one, or remove the old one with `pinch publish --base {study.name} --remove`"
                )
        self.notices = []
        for task in study.tasks:
            reasons = [f"it is {task.state}".replace("is failed", "has failed")] * (task.state != "succeeded")
            if task.name in absent_names:
                reasons.append(ABSENT_RESULT_REASON)
            if reasons:
                action = "kept an earlier result of" if task.name in all_names else "omitted"
                self.notices.append(f"{action} {task.name}: {', and '.join(reasons)}")
        if absent_names and not self._options.is_partial:
            raise UsageError(
                f"the latest version of {study.name} lacks the committed results of "
                f"{format_list(absent_names)}, since their files were changed or a version was deleted: "
                "run those tasks again, discard them, or pass --partial"
            )

    async def _check_inputs(self, tasks: list[TaskInputs]) -> None:
        versions: dict[str, dict[str, int]] = {}  # The highest number, by dataset name and manifest digest.
        for label, digest in (item for task in tasks for item in task.writer.inputs.items()):
            name, _, number = label.partition("@")
            numbers = versions.setdefault(name, {})
            numbers[digest] = max(numbers.get(digest, 0), int(number))
        for name, numbers in versions.items():
            if len(numbers) == 1:
                continue
            labels = [f"{name}@{number}" for number in sorted(numbers.values())]
            remedy = f"`pinch study tasks {self._plan.study.name} --stale-on {labels[-1]}` lists"
            if not self._options.allows_mixed_inputs:
                raise UsageError(
                    f"the tasks have read {format_list(labels)}: run again those that {remedy}, and pass "
                    "--mixed-inputs"
                )
            reference = f"{name}@{max(numbers, key=numbers.__getitem__)}"
            try:
                _, reasons = await find_stale_tasks(
                    self._metadata, tasks, reference, self._options.timeout_seconds
                )
            except NotFoundError:
                raise UsageError(f"the newest input, {labels[-1]}, is deleted: run its tasks again") from None
            if reasons:
                stale = [f"{task_name} ({reason})" for task_name, reason in sorted(reasons.items())]
                raise UsageError(f"stale on {labels[-1]}: {format_list(stale)}. Run again all that {remedy}")

    async def derive_manifest(self, base: VersionTree | None) -> ManifestSummary:
        self.time_ns = time.time_ns()
        times = {
            path: item.mtime_ns for path, item in self._edits.items() if item and stat.S_ISDIR(item.mode)
        }
        edits = await complete_edits(base, self._edits, {}, times, self.time_ns)
        return await write_manifest(base, edits, self._items, ManifestBuilder(self._add_page))

    async def load_chunk(self, reference: ChunkReference) -> bytes:
        """A result's chunk is needed only if an owner lacks it, and then comes from another node."""
        if reference not in self._plan.locations:
            return await super().load_chunk(reference)
        task_name, path, index = self._plan.locations[reference]
        try:
            return bytes(await self._result_trees[task_name].fetcher.fetch_chunk(reference, path, index))
        except ChunkUnavailableError as error:
            raise await diagnose_missing_chunk(self._metadata, self._plan.study, task_name, error) from None

    def is_inherited(self, path: bytes) -> bool:
        return path not in self._edits
