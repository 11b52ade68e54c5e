"""Stores the ended tasks of a committed study in compressed packs (journal/task-packs.md).

A task is in at most one pack, and its own record under `tasks/` overrides that. Moving a task changes nothing
that a client sees. Each move rewrites the study's pack marker, whose revision validates all of its packs.
"""

import functools
import itertools
import weakref
import zlib
from collections.abc import Collection, Iterator, Mapping
from typing import Literal, NamedTuple

import msgspec
from msgspec.structs import astuple, replace

from pinch.common.transport.tasks import CoalescedCall, capture_error, gather_all
from pinch.model.digest import ChunkReference
from pinch.model.manifest import PageReference
from pinch.model.studies import Outcome, TaskRecord, TaskResult, list_ancestor_names
from pinch.server.metadata.catalog import Catalog, DatasetRecord, DatasetSnapshot, decode_record
from pinch.server.metadata.store.interface import ABSENT, KeyValueStore, Record

# It sorts before all other keys, so a scan does not reach the packs with a page size for small records.
PACK_PREFIX = "_task-packs/"
MARKER_PREFIX = "task-pack-markers/"
MAX_PACK_TASK_COUNT = 256
MAX_CACHED_TASK_COUNT = 50_000
NO_ROOT = PageReference(ChunkReference(bytes(32), 1), 1)  # `gc` removes the manifest of a committed result.

Tasks = Mapping[str, TaskRecord]  # By name.


class _StoredPack(msgspec.Struct, frozen=True, array_like=True):
    format_version: Literal[1]
    columns: bytes  # Compressed. Each has one field of all tasks.


def encode_pack(tasks: Tasks) -> bytes:
    """This omits root and size, which only a pending result needs, and rounds renewed_at to milliseconds."""
    rows = []
    for name, record in sorted(tasks.items()):
        assert record.outcome is not None
        result = record.result or TaskResult(NO_ROOT, 0, 0, record.attempt_id, 0)
        delay_milliseconds = round(
            1000 * (record.renewed_at - record.started_at - record.outcome.wall_seconds)
        )
        attempt = record.attempt_number, record.user, record.machine, record.started_at, delay_milliseconds
        result_id = "" if result.attempt_id == record.attempt_id else result.attempt_id
        ids = bytes.fromhex(record.attempt_id), bytes.fromhex(result_id)
        rows.append((name, *ids, result.file_count, result.batch, *attempt, *astuple(record.outcome)))
    columns = msgspec.msgpack.encode(list(zip(*rows, strict=True)))
    return msgspec.msgpack.encode(_StoredPack(1, zlib.compress(columns)))


def decode_pack(stored: Record) -> dict[str, TaskRecord]:
    columns = msgspec.msgpack.decode(zlib.decompress(decode_record(stored, _StoredPack).columns))
    tasks = {}
    for name, attempt_id, result_id, file_count, batch, *fields in zip(*columns, strict=True):
        number, user, machine, started_at, delay_milliseconds, *outcome_fields = fields
        outcome = Outcome(*outcome_fields)
        ended_at = started_at + outcome.wall_seconds + delay_milliseconds / 1000
        result = TaskResult(NO_ROOT, 0, file_count, (result_id or attempt_id).hex(), batch) if batch else None
        tasks[name] = TaskRecord(
            1, number, attempt_id.hex(), user, machine, started_at, ended_at, outcome, result
        )
    return tasks


def _encode_packed_dataset(record: DatasetRecord) -> bytes:
    return msgspec.msgpack.encode(replace(record, study=replace(record.study, is_packed=True)))


def _plan_packs(
    dataset: DatasetRecord, packs: Mapping[str, Tasks], unpacked: Tasks
) -> Iterator[tuple[str, bytes, list[str]]]:
    """Yield each changed pack's key and value, and the names of the tasks that move there."""
    ended = {
        name: record
        for name, record in unpacked.items()
        if record.outcome and not record.get_pending_result(dataset.study)
    }
    new_names = iter(sorted(ended.keys() - {name for tasks in packs.values() for name in tasks}))
    keys = (f"{PACK_PREFIX}{dataset.dataset_id}/{index}" for index in itertools.count())
    for key in itertools.chain(packs, (key for key in keys if key not in packs)):
        tasks = packs.get(key, {})
        names = [
            *(tasks.keys() & ended.keys()),
            *itertools.islice(new_names, MAX_PACK_TASK_COUNT - len(tasks)),
        ]
        if names:
            yield key, encode_pack({**tasks, **{name: ended[name] for name in names}}), names
        elif key not in packs:
            return


def pack_backup_records(records: Mapping[str, bytes]) -> dict[str, bytes]:
    """Return `records` with all committed studies packed, so that a restore never writes them singly."""
    packed = dict(records)
    keys: dict[tuple[str, str], list[str]] = {}  # By prefix and dataset ID.
    for key in records:
        if key.startswith(("tasks/", PACK_PREFIX)):
            kind, dataset_id, _ = key.split("/", 2)
            keys.setdefault((f"{kind}/", dataset_id), []).append(key)
    for dataset_key in (key for key in records if key.startswith("datasets/")):
        dataset = decode_record(Record(dataset_key, records[dataset_key], ABSENT), DatasetRecord)
        if not dataset.study.needs_packing:
            continue
        stored_packs, stored_tasks = (
            [Record(key, records[key], ABSENT) for key in keys.get((prefix, dataset.dataset_id), [])]
            for prefix in (PACK_PREFIX, "tasks/")
        )
        packs = {item.key: decode_pack(item) for item in stored_packs}
        tasks = {item.key.split("/", 2)[2]: decode_record(item, TaskRecord) for item in stored_tasks}
        for key, value, names in _plan_packs(dataset, packs, tasks):
            packed |= {key: value, MARKER_PREFIX + dataset.dataset_id: b""}
            for name in names:
                del packed[f"tasks/{dataset.dataset_id}/{name}"]
        packed[dataset_key] = _encode_packed_dataset(dataset)
    return packed


class PackSnapshot(NamedTuple):
    condition: Mapping[str, int]  # The marker's revision, under which the rest is current.
    packs: Mapping[str, Tasks] = {}  # By key.
    pack_revisions: Mapping[str, int] = {}
    tasks: Mapping[str, TaskRecord] = {}
    descendants: Mapping[str, str] = {}  # One task's name for each directory above a task.


class TaskPacks:
    def __init__(self, store: KeyValueStore, catalog: Catalog) -> None:
        self._store = store
        self._catalog = catalog
        self._snapshots: dict[str, PackSnapshot] = {}  # By dataset ID, oldest first.
        self._updates: weakref.WeakValueDictionary[str, CoalescedCall[PackSnapshot]] = (
            weakref.WeakValueDictionary()
        )

    async def load_snapshot(self, dataset_id: str) -> PackSnapshot:
        if snapshot := self._find_snapshot(dataset_id, await self.read_condition(dataset_id)):
            return snapshot
        update = CoalescedCall(functools.partial(self._update_snapshot, dataset_id))
        return await self._updates.setdefault(dataset_id, update)()

    async def read_condition(self, dataset_id: str) -> dict[str, int]:
        marker = await self._store.get(key := MARKER_PREFIX + dataset_id)
        return {key: marker.revision if marker else ABSENT}

    def _find_snapshot(self, dataset_id: str, condition: dict[str, int]) -> PackSnapshot | None:
        if ABSENT in condition.values():
            return PackSnapshot(condition)
        snapshot = self._snapshots.get(dataset_id)
        return snapshot if snapshot and snapshot.condition == condition else None

    async def _update_snapshot(self, dataset_id: str) -> PackSnapshot:
        if snapshot := self._find_snapshot(dataset_id, condition := await self.read_condition(dataset_id)):
            return snapshot
        stored = await self._store.get_range(f"{PACK_PREFIX}{dataset_id}/")
        packs = {item.key: decode_pack(item) for item in stored}
        tasks = {name: record for pack in packs.values() for name, record in pack.items()}
        descendants = {ancestor: name for name in tasks for ancestor in list_ancestor_names(name)}
        snapshot = PackSnapshot(
            condition, packs, {item.key: item.revision for item in stored}, tasks, descendants
        )
        self._snapshots.pop(dataset_id, None)
        while sum(len(item.tasks) + 1 for item in self._snapshots.values()) > MAX_CACHED_TASK_COUNT:
            del self._snapshots[next(iter(self._snapshots))]
        self._snapshots[dataset_id] = snapshot
        return snapshot

    async def pack_studies(self) -> None:
        """On the leader, pack each study that has had a commit since its last packing."""
        errors = []
        for dataset in self._catalog.list_cached_datasets():
            if dataset.record.study.needs_packing and self._store.get_state().is_leader:
                errors.append(await capture_error(self.pack_study(dataset.name)))
        for error in filter(None, errors):
            raise error

    async def pack_study(self, name: str) -> None:
        """After a conflict, is_packed stays unset."""
        if not (await self._catalog.read_placement()).groups:  # A restore may be writing the records.
            return
        await self._catalog.check_rollback()
        dataset = await self._catalog.load_dataset(name)
        if not dataset.record.study.needs_packing:
            return
        dataset_id, prefix = dataset.record.dataset_id, dataset.get_task_key("")
        # In this order, a task that another replica packs meanwhile fails the comparison of its record.
        stored = {item.key.removeprefix(prefix): item for item in await self._store.get_range(prefix)}
        snapshot = await self.load_snapshot(dataset_id)
        unpacked = {task_name: decode_record(item, TaskRecord) for task_name, item in stored.items()}
        for key, value, names in _plan_packs(dataset.record, snapshot.packs, unpacked):
            revisions = {stored[item].key: stored[item].revision for item in names}
            expected_revisions = revisions | {key: snapshot.pack_revisions.get(key, ABSENT)}
            puts = {key: value, MARKER_PREFIX + dataset_id: b""}
            if not await self._store.commit(expected_revisions, puts, revisions):
                return
        value = _encode_packed_dataset(dataset.record)
        await self._store.commit({dataset.key: dataset.revision}, {dataset.key: value})

    async def unpack_tasks(self, dataset: DatasetSnapshot, task_names: Collection[str]) -> Mapping[str, int]:
        """Return the condition under which no pack has any of task_names."""
        dataset_id, selected = dataset.record.dataset_id, set(task_names)
        while selected.intersection((snapshot := await self.load_snapshot(dataset_id)).tasks):
            for key, tasks in snapshot.packs.items():
                if not (
                    moved := {dataset.get_task_key(name): tasks[name] for name in selected & tasks.keys()}
                ):
                    continue
                expected_revisions, puts = (
                    {key: snapshot.pack_revisions[key]},
                    {MARKER_PREFIX + dataset_id: b""},
                )
                for task_key, stored in zip(
                    moved, await gather_all(map(self._store.get, moved)), strict=True
                ):
                    expected_revisions[task_key] = stored.revision if stored else ABSENT
                    if stored is None:
                        puts[task_key] = msgspec.msgpack.encode(moved[task_key])
                if kept := {name: record for name, record in tasks.items() if name not in selected}:
                    puts[key] = encode_pack(kept)
                await self._store.commit(expected_revisions, puts, () if kept else [key])
        return snapshot.condition
