"""The tasks of studies, one record each. Tasks compare the dataset's record, but never rewrite it."""

import math
from collections.abc import Awaitable, Callable, Collection
from functools import partial
from typing import Literal

import msgspec
from msgspec.structs import replace

from pinch.common.errors import NotFoundError, UnavailableError, UsageError
from pinch.model.messages import AttemptEnd
from pinch.model.ownership import Placement
from pinch.model.studies import (
    Attempt,
    AttemptRequest,
    Seal,
    StudyState,
    Task,
    TaskRecord,
    TaskResult,
    TaskState,
    list_ancestor_names,
    validate_task_name,
)
from pinch.server.metadata.batching import Batcher, commit_serially
from pinch.server.metadata.catalog import Catalog, DatasetSnapshot, decode_record
from pinch.server.metadata.deduplication import RequestGuard
from pinch.server.metadata.restores import (
    EPOCHS_PER_GENERATION,
    VERSIONS_PER_GENERATION,
    get_first_version_number,
    read_deletion_hold,
)
from pinch.server.metadata.run_registry import BATCH_INTERVAL_SECONDS, MAX_BATCH_RUN_COUNT
from pinch.server.metadata.store.interface import ABSENT, KeyValueStore, Transaction
from pinch.server.metadata.task_packs import NO_ROOT, PackSnapshot, TaskPacks

encode_record = msgspec.msgpack.encode
FORMAT_VERSION: Literal[1] = 1
RENEWALS_PER_TIMEOUT = 4


def _is_restorable(
    attempt: Attempt, attempt_id: str, record: TaskRecord | None, study: StudyState, epoch: int
) -> bool:
    """Return whether `attempt` began before a restore, and has been neither superseded nor discarded."""
    generation, current_generation = attempt.number // VERSIONS_PER_GENERATION, epoch // EPOCHS_PER_GENERATION
    if generation >= current_generation:
        return False
    if record is None:  # The restore has set the count, unless it has lost the whole study.
        return study.change_count in (0, current_generation * EPOCHS_PER_GENERATION)
    if record.attempt_id == attempt_id:
        return record.outcome is None
    # A discard restarts the numbers, but not the times.
    return (record.attempt_number // VERSIONS_PER_GENERATION, record.started_at) < (
        generation,
        attempt.started_at,
    )


class StudyRegistry:
    def __init__(
        self, store: KeyValueStore, catalog: Catalog, get_time: Callable[[], float], timeout_seconds: float
    ) -> None:
        """An attempt that has not been renewed for timeout_seconds is shown as lost, but may still end."""
        self.timeout_seconds = timeout_seconds
        self.packs = TaskPacks(store, catalog)
        self._store = store
        self._catalog = catalog
        self._get_time = get_time
        self._transactions = Batcher(
            partial(commit_serially, store), MAX_BATCH_RUN_COUNT, BATCH_INTERVAL_SECONDS
        )

    async def _commit_in_batch(
        self,
        guard: RequestGuard,
        transaction: Transaction,
        result: object = None,
        markers: Collection[str] = (),
    ) -> bool:
        await self._catalog.check_rollback()
        guard.check_client()
        item = guard.add_outcome(transaction, result), markers
        return await guard.check_result(await self._transactions.submit_item(item))

    async def load_study(self, name: str) -> DatasetSnapshot:
        if (dataset := await self._catalog.load_dataset(name)).revision == ABSENT:
            raise NotFoundError(f"the study {name!r} does not exist: no task of it has started")
        return dataset

    async def list_tasks(self, name: str) -> tuple[DatasetSnapshot, list[Task]]:
        while True:
            dataset = await self.load_study(name)
            dataset_id, study = dataset.record.dataset_id, dataset.record.study
            packed = await self.packs.load_snapshot(dataset_id)
            records = {**packed.tasks, **await self._catalog.load_tasks(dataset)}
            has_later_commit = any(
                (result := record.get_pending_result(study)) and result.root == NO_ROOT
                for record in records.values()
            )
            if not has_later_commit and packed.condition == await self.packs.read_condition(dataset_id):
                return dataset, [
                    Task(task_name, self._get_state(record), record, record.get_pending_result(study))
                    for task_name, record in sorted(records.items())
                ]

    def _get_state(self, record: TaskRecord) -> TaskState:
        if record.outcome:
            return "failed" if record.outcome.exit_status else "succeeded"
        return "lost" if self._get_time() - record.renewed_at > self.timeout_seconds else "running"

    async def begin_attempt(
        self,
        name: str,
        attempt_id: str,
        request: AttemptRequest,
        user: str,
        guard: RequestGuard,
        lost_attempt: Attempt | None = None,
    ) -> Attempt:
        """Supersede the task's earlier attempt. With lost_attempt, the new one keeps its number and time."""
        task_name = validate_task_name(request.task_name)
        while True:
            dataset = await self._catalog.load_dataset(name)
            epoch, now = (await self._catalog.read_placement()).epoch, self._get_time()
            key, number, started_at = dataset.get_task_key(task_name), get_first_version_number(epoch), now
            puts: dict[str, bytes] = {}
            markers: list[str] = []
            if stored := await self._store.get(key):
                earlier: TaskRecord | None = decode_record(stored, TaskRecord)
                expected_revisions = {key: stored.revision}
            else:
                packed = await self.packs.load_snapshot(dataset.record.dataset_id)
                expected_revisions = {key: ABSENT, **packed.condition}
                if (earlier := packed.tasks.get(task_name)) is None:
                    conditions, markers = await self._exclude_nesting(dataset, packed, task_name)
                    expected_revisions |= conditions
            if earlier:
                if request.refusal and earlier.outcome is None:
                    raise UsageError(f"the task {task_name!r} of {name} has an unfinished attempt")
                number = max(earlier.attempt_number + 1, number)
                started_at = max(math.nextafter(earlier.started_at, math.inf), now)
            if lost_attempt:
                if not _is_restorable(lost_attempt, attempt_id, earlier, dataset.record.study, epoch):
                    raise NotFoundError(f"no restore has lost this attempt of the task {task_name!r}")
                number, started_at = lost_attempt.number, lost_attempt.started_at
                expected_revisions[dataset.key] = dataset.revision
            if dataset.revision == ABSENT:
                expected_revisions[dataset.key], puts[dataset.key] = ABSENT, encode_record(dataset.record)
                puts, markers = puts | dict.fromkeys(markers, b""), []  # Another ID may win.
            outcome, result = request.refusal, earlier.result if earlier else None
            puts[key] = encode_record(
                TaskRecord(
                    FORMAT_VERSION,
                    number,
                    attempt_id,
                    user,
                    request.machine,
                    started_at,
                    now,
                    outcome,
                    result,
                )
            )
            attempt = Attempt(number, user, self.timeout_seconds / RENEWALS_PER_TIMEOUT, started_at)
            if await self._commit_in_batch(guard, Transaction(expected_revisions, puts), attempt, markers):
                return attempt

    async def _exclude_nesting(
        self, dataset: DatasetSnapshot, packed: PackSnapshot, task_name: str
    ) -> tuple[dict[str, int], list[str]]:
        """Return the conditions and markers with which a new task is neither above nor below another.

        It rewrites a marker for each lower depth and compares that of its own, so equal depths never compete.
        """
        key, ancestors = dataset.get_task_key(task_name), list_ancestor_names(task_name)
        *lower_keys, own_key = (
            f"task-depths/{dataset.record.dataset_id}/{depth}" for depth in range(len(ancestors) + 1)
        )
        marker = await self._store.get(own_key)
        others = await self._store.get_range(f"{key}/") if marker else []
        ancestor_keys = list(map(dataset.get_task_key, ancestors))
        others += filter(None, [await self._store.get(item) for item in ancestor_keys])
        other_names = [item.key.removeprefix(dataset.get_task_key("")) for item in others]
        other_names += filter(None, [packed.descendants.get(task_name), *(packed.tasks.keys() & ancestors)])
        if other_names:
            raise UsageError(
                f"the directories of the tasks {task_name!r} and {other_names[0]!r} of {dataset.name} "
                "would nest: choose another name, or discard that task"
            )
        expected_revisions = dict.fromkeys([key, *ancestor_keys], ABSENT)
        expected_revisions[own_key] = marker.revision if marker else ABSENT
        return expected_revisions, lower_keys

    async def _load_attempt(
        self, dataset: DatasetSnapshot, task_name: str, attempt_id: str
    ) -> tuple[TaskRecord, str, int]:
        """Return the record, its key and its revision, or raise NotFoundError unless the attempt runs."""
        stored = await self._store.get(dataset.get_task_key(validate_task_name(task_name)))
        record = (
            decode_record(stored, TaskRecord)
            if stored
            else (await self.packs.load_snapshot(dataset.record.dataset_id)).tasks.get(task_name)
        )
        if record is None:
            raise NotFoundError(f"the task {task_name!r} of {dataset.name} has been discarded")
        if record.attempt_id != attempt_id:
            raise NotFoundError(
                f"attempt {record.attempt_number} of the task {task_name!r} of {dataset.name}, on "
                f"{record.machine}, has superseded this one"
            )
        if record.outcome or stored is None:
            raise NotFoundError(f"this attempt of the task {task_name!r} of {dataset.name} has ended")
        return record, stored.key, stored.revision

    async def renew_attempt(self, name: str, task_name: str, attempt_id: str) -> None:
        record, key, revision = await self._load_attempt(await self.load_study(name), task_name, attempt_id)
        value = encode_record(replace(record, renewed_at=self._get_time()))
        await self._transactions.submit_item((Transaction({key: revision}, {key: value}), ()))

    async def prepare_upload(self, name: str) -> tuple[DatasetSnapshot, Placement]:
        """Move to an epoch in which no earlier collection can delete. A later one is not excluded."""
        dataset = await self.load_study(name)

        def raise_epoch(placement: Placement) -> Placement | None:
            if not placement.groups:
                raise UsageError("storing results needs storage nodes in at least 2 failure domains")
            is_current = placement.epoch > dataset.record.collection_epoch
            return None if is_current else replace(placement, epoch=placement.epoch + 1)

        return dataset, await self._catalog.change_placement(raise_epoch)

    async def end_attempt(
        self,
        name: str,
        attempt_id: str,
        end: AttemptEnd,
        replicate_manifest: Callable[[str], Awaitable[None]] | None,
        guard: RequestGuard,
    ) -> None:
        """A result has the conditions of a version's commit. Without one, the earlier result stays."""
        if (end.outcome.exit_status == 0) != (end.commit is not None):
            raise UsageError("an attempt must have a result if and only if its exit_status is 0")
        while True:
            dataset = await self.load_study(name)
            record, key, revision = await self._load_attempt(dataset, end.task_name, attempt_id)
            if end.dataset_id not in ("", dataset.record.dataset_id):
                raise NotFoundError(f"a restore has replaced the study {name!r} during the upload")
            expected_revisions, result = {key: revision}, record.result
            if commit := end.commit:
                assert replicate_manifest is not None
                expected_revisions |= await self._catalog.check_confirmation(dataset, commit)
                await replicate_manifest(dataset.record.dataset_id)
                batch = dataset.record.study.open_batch
                result = TaskResult(commit.root, commit.size, commit.file_count, attempt_id, batch)
            record = replace(record, renewed_at=self._get_time(), outcome=end.outcome, result=result)
            if await self._commit_in_batch(
                guard, Transaction(expected_revisions, {key: encode_record(record)})
            ):
                return

    async def _check_restore_hold(self) -> None:
        hold = await read_deletion_hold(self._store)
        hold_seconds = self.timeout_seconds / (RENEWALS_PER_TIMEOUT - 1)
        if hold and 0 <= self._get_time() - hold.restored_at < hold_seconds:
            raise UnavailableError(f"running tasks register again within {hold_seconds:.0f} s of a restore")

    async def seal_batch(self, name: str) -> Seal:
        """A repeated request only seals a further batch."""
        await self._check_restore_hold()
        while True:
            dataset = await self.load_study(name)
            study = dataset.record.study
            record = replace(dataset.record, study=replace(study, open_batch=study.open_batch + 1))
            if await self._store.commit(
                {dataset.key: dataset.revision}, {dataset.key: encode_record(record)}
            ):
                return Seal(study.open_batch, study.change_count)

    async def discard_tasks(self, name: str, task_names: list[str], guard: RequestGuard) -> None:
        """Delete the records, and with them the pending results. A commit in progress is then refused."""
        await self._check_restore_hold()
        if not task_names:  # The client only waits for that hold.
            await guard.commit(Transaction({}, {}))
            return
        while True:
            dataset = await self.load_study(name)
            study = dataset.record.study
            record = replace(dataset.record, study=replace(study, change_count=study.change_count + 1))
            keys = [dataset.get_task_key(validate_task_name(item)) for item in task_names]
            puts = {dataset.key: encode_record(record)}
            condition = await self.packs.unpack_tasks(dataset, task_names)
            if await guard.commit(Transaction({dataset.key: dataset.revision, **condition}, puts, keys)):
                return
