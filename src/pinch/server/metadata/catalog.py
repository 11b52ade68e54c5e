"""Datasets, versions, runs and the placement, as records in the key-value store.

Every change is one transaction that compares the revisions it read. Any change to a dataset's versions
also rewrites its `datasets/` record, whose revision therefore validates a whole DatasetSnapshot.

A method's `guard` belongs to the client's request. A request that changes nothing still rewrites its record,
so that an earlier request's delayed transaction fails.
"""

import asyncio
import contextlib
import functools
import re
import time
import uuid
import weakref
from collections.abc import Awaitable, Callable, Collection, Coroutine, Mapping
from typing import Any, Concatenate, Literal, NamedTuple, ParamSpec, TypeVar

import msgspec
from msgspec.structs import replace

from pinch.common.errors import FormatError, NotFoundError, UnavailableError, UsageError
from pinch.common.transport.client import decode_message
from pinch.common.transport.status import ConflictError, StaleEpochError
from pinch.common.transport.tasks import CoalescedCall, run_for_each
from pinch.common.transport.timeouts import scale_timeout
from pinch.common.transport.tokens import Claims
from pinch.model import messages
from pinch.model.messages import CommitRequest, CommitResult, TagRequest
from pinch.model.names import DIGEST_PREFIX_PATTERN, is_immutable_version
from pinch.model.ownership import Placement
from pinch.model.protocol import RENEWAL_INTERVAL_SECONDS, Version
from pinch.model.studies import Seal, StudyState, TaskRecord
from pinch.server.metadata.deduplication import REQUEST_PREFIX, RequestGuard, RequestOutcome, encode_outcome
from pinch.server.metadata.restores import (
    NO_PLACEMENT_MESSAGE,
    check_collection_hold,
    check_deletion_hold,
    compute_watermark,
    get_first_version_number,
)
from pinch.server.metadata.store.interface import (
    ABSENT,
    MAX_TRANSACTION_KEYS,
    KeyValueStore,
    Record,
    Transaction,
)

PLACEMENT_KEY = "placement"
MAX_PUBLISH_COUNT = 1024
MAX_TAG_COUNT = 1024
MAX_RECENT_DELETION_COUNT = 64
SNAPSHOT_CONCURRENCY = 16
ROLLBACK_CHECK_TIMEOUT_SECONDS = 10

P = ParamSpec("P")
T = TypeVar("T")


class PublishRecord(msgspec.Struct, frozen=True):
    first_number: int
    subject: str
    started_at: float  # Unix time, for people only.
    base_number: int | None = None  # Of a version that it needs. With 0, it needs any one.


class DatasetRecord(msgspec.Struct, frozen=True):
    dataset_id: str
    next_number: int = 1
    collection_epoch: int = 0  # The epoch in which garbage collection last began.
    publishes: dict[str, PublishRecord] = {}
    # Those that their commit or a forced collection unregistered. A retry has to recognize its own version.
    evicted_publishes: dict[str, PublishRecord] = {}
    tags: dict[str, int] = {}  # Tag -> version number.
    format_version: Literal[1] = 1
    study: StudyState = StudyState()
    # With these, a replica updates its snapshot without reading all versions. A restore draws a new count.
    deletion_count: int = 0
    recent_deletions: tuple[int, ...] = ()  # Version numbers, oldest first.


class VersionRecord(msgspec.Struct, frozen=True):
    version: Version
    epoch: int  # No earlier placement locates all of the version's chunks.
    format_version: Literal[1] = 1


class RunRegistrationRecord(msgspec.Struct, frozen=True):
    version_number: int
    subject: str
    started_at: float  # Unix time.
    format_version: Literal[1] = 1
    renewed_at: float = 0  # Unix time.
    claims: Claims | None = None  # Of the token that has admitted the run, if it is known and the only one.

    def get_silent_seconds(self) -> float:
        return time.time() - max(self.started_at, self.renewed_at)


def _evict_publishes(record: DatasetRecord, publish_ids: Collection[str]) -> DatasetRecord:
    selected = {key: item for key, item in record.publishes.items() if key in publish_ids}
    return replace(
        record,
        publishes={key: item for key, item in record.publishes.items() if key not in selected},
        evicted_publishes=dict(list((record.evicted_publishes | selected).items())[-MAX_PUBLISH_COUNT:]),
    )


def _commit_batch(name: str, study: StudyState, seal: Seal, number: int) -> StudyState:
    if seal.change_count != study.change_count:
        raise UsageError(f"another commit or a discard has changed the study {name!r}: run the command again")
    return StudyState(study.open_batch, seal.batch, number, study.change_count + 1)


class PublishGrant(msgspec.Struct, frozen=True):
    """The part of a PublishRegistration that answers a duplicate request."""

    dataset_id: str
    collection_epoch: int
    first_number: int

    @classmethod
    def from_record(cls, record: DatasetRecord, publish_id: str) -> "PublishGrant":
        return cls(record.dataset_id, record.collection_epoch, record.publishes[publish_id].first_number)


class DatasetSnapshot(NamedTuple):
    name: str
    revision: int
    record: DatasetRecord
    versions: dict[int, VersionRecord]  # In ascending order.
    version_revisions: Mapping[int, int] = {}  # Of the records in `versions`.

    @property
    def key(self) -> str:
        return f"datasets/{self.name}"

    def get_version_key(self, number: int) -> str:
        return f"versions/{self.record.dataset_id}/{number:012}"

    def get_run_key(self, run_id: str) -> str:
        return f"runs/{self.record.dataset_id}/{run_id}"

    def get_task_key(self, task_name: str) -> str:
        return f"tasks/{self.record.dataset_id}/{task_name}"

    def find_version(self, version: str) -> VersionRecord:
        if not self.versions:
            raise NotFoundError(f"the dataset {self.name!r} does not exist or has no versions")
        if not version:
            return next(reversed(self.versions.values()))
        if not is_immutable_version(version) and self.record.tags.get(version) in self.versions:
            return self.versions[self.record.tags[version]]
        if version.isascii() and version.isdigit() and len(version) < 19 and int(version) in self.versions:
            return self.versions[int(version)]
        if re.fullmatch(DIGEST_PREFIX_PATTERN, version):
            matches = [
                item for item in self.versions.values() if item.version.manifest_digest.startswith(version)
            ]
            if len({item.version.root for item in matches}) > 1:
                raise UsageError(f"several manifest digests of {self.name!r} start with {version}")
            if matches:  # Versions with one digest have equal content.
                return matches[0]
        raise NotFoundError(
            f"the version {self.name}@{version[:128]} does not exist; "
            f"the latest is {self.name}@{max(self.versions)}"
        )


def decode_record(record: Record, record_type: type[T]) -> T:
    try:
        return msgspec.msgpack.decode(record.value, type=record_type)
    except msgspec.DecodeError as error:
        raise FormatError(f"the record {record.key!r} has an unsupported format: {error}") from None


def _serialize_by_dataset(
    method: Callable[Concatenate["Catalog", str, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate["Catalog", str, P], Coroutine[Any, Any, T]]:
    """Let one request of this replica at a time compete for a dataset's record.

    Transactions are safe without this, but n competing ones cost n^2 retries.
    """

    @functools.wraps(method)
    async def call_locked(catalog: "Catalog", name: str, /, *args: P.args, **kwargs: P.kwargs) -> T:
        async with catalog._locks.setdefault(name, asyncio.Lock()):
            return await method(catalog, name, *args, **kwargs)

    return call_locked


class Catalog:
    def __init__(self, store: KeyValueStore, get_cluster_time: Callable[[], float] = time.time) -> None:
        self._store = store
        self._get_cluster_time = get_cluster_time
        self._snapshots: dict[str, DatasetSnapshot] = {}
        self._locks: weakref.WeakValueDictionary[str, asyncio.Lock] = weakref.WeakValueDictionary()
        self._updates: weakref.WeakValueDictionary[str, CoalescedCall[DatasetSnapshot]] = (
            weakref.WeakValueDictionary()
        )
        self._placement = (ABSENT, Placement())
        self.rollback_message = ""  # While it is set, this replica refuses whatever raises the epoch.
        self.rollback_checked = asyncio.Event()  # A Monitor clears it until its first probe has ended.
        self.rollback_checked.set()

    async def read_placement(self) -> Placement:
        return (await self._load_placement())[1]

    async def change_placement(
        self, change: Callable[[Placement], Placement | None], guard: RequestGuard | None = None
    ) -> Placement:
        """Commit change(current placement), unless it returns None. Return the resulting placement."""
        while True:
            revision, placement = await self._load_placement()
            await self.check_rollback()
            if (changed := change(placement)) is None and guard is None:
                return placement
            puts = {PLACEMENT_KEY: changed or placement} if changed or revision != ABSENT else {}
            if await self._commit(guard, {PLACEMENT_KEY: revision}, puts):
                return changed or placement

    async def check_rollback(self) -> None:
        """Call this after a read of the store, whose error names a missing quorum."""
        try:
            async with asyncio.timeout(scale_timeout(ROLLBACK_CHECK_TIMEOUT_SECONDS)):
                await self.rollback_checked.wait()
        except TimeoutError:
            raise UnavailableError("the metadata replica has not probed the storage nodes yet") from None
        if self.rollback_message:
            raise ConflictError(self.rollback_message)

    def get_watermark(self) -> int:
        """Return a lower bound of read_watermark."""
        numbers = (snapshot.record.next_number for snapshot in self._snapshots.values())
        return compute_watermark(self._placement[1].epoch, numbers) if self._placement[0] != ABSENT else 0

    async def read_watermark(self) -> int:
        placement, records = await self.read_placement(), await self._store.get_range("datasets/")
        numbers = (decode_record(record, DatasetRecord).next_number for record in records)
        return compute_watermark(placement.epoch, numbers)

    async def has_placement(self) -> bool:
        return self._placement[0] != ABSENT or (await self._load_placement())[0] != ABSENT

    async def require_placement(self) -> None:
        """A restore writes the placement last. Until then, any dataset may be missing or outdated."""
        if not await self.has_placement():
            raise UnavailableError(NO_PLACEMENT_MESSAGE)

    async def list_datasets(self) -> list[DatasetSnapshot]:
        records = {
            item.key.removeprefix("datasets/"): item for item in await self._store.get_range("datasets/")
        }
        snapshots: dict[str, DatasetSnapshot] = {}

        async def add_snapshot(name: str) -> None:
            snapshots[name] = await self._create_snapshot(name, records[name])

        await run_for_each(add_snapshot, records, SNAPSHOT_CONCURRENCY)
        return [snapshots[name] for name in records]

    def list_cached_datasets(self) -> list[DatasetSnapshot]:
        """Each is as of this replica's last read of it."""
        return list(self._snapshots.values())

    async def load_dataset(self, name: str) -> DatasetSnapshot:
        """An unknown dataset has the revision ABSENT and a new ID."""
        await self.require_placement()
        return await self._read_dataset(name)

    @_serialize_by_dataset
    async def register_publish(
        self,
        name: str,
        publish_id: str,
        subject: str,
        guard: RequestGuard | None = None,
        base: str | None = None,
    ) -> tuple[DatasetRecord, Placement]:
        """Exclude garbage collection, and move to an epoch in which no earlier collection can delete.

        It also excludes the deletion of the version `base` or, if that is empty, of the only version.
        """
        while True:
            dataset = await self._read_dataset(name)
            placement_revision, placement = await self._load_placement()
            await self.check_rollback()
            if placement_revision == ABSENT:
                raise UnavailableError(NO_PLACEMENT_MESSAGE)
            if not placement.groups:
                raise ConflictError("publishing needs storage nodes in at least 2 failure domains")
            publishes = dict(dataset.record.publishes)
            evicted = dict(dataset.record.evicted_publishes)
            new_publish = PublishRecord(dataset.record.next_number, subject, time.time())
            publishes.setdefault(publish_id, evicted.pop(publish_id, new_publish))
            base_number = None if base is None else 0
            with contextlib.suppress(NotFoundError):  # The publisher reports that.
                base_number = dataset.find_version(base).version.number if base else base_number
            publishes[publish_id] = replace(publishes[publish_id], base_number=base_number)
            if len(publishes) > MAX_PUBLISH_COUNT:
                del publishes[next(iter(publishes))]
            record = replace(dataset.record, publishes=publishes, evicted_publishes=evicted)
            expected_revisions = {dataset.key: dataset.revision}
            puts: dict[str, object] = {dataset.key: record}
            if placement.epoch <= record.collection_epoch:
                expected_revisions[PLACEMENT_KEY] = placement_revision
                puts[PLACEMENT_KEY] = placement = replace(placement, epoch=placement.epoch + 1)
            grant = PublishGrant.from_record(record, publish_id)
            if await self._commit(guard, expected_revisions, puts, result=grant):
                return record, placement

    @_serialize_by_dataset
    async def complete_publish(self, name: str, publish_id: str, guard: RequestGuard | None = None) -> None:
        """Stop excluding garbage collection, as a commit does, for a publish that needs no new version."""
        while True:
            dataset = await self.load_dataset(name)
            record = _evict_publishes(dataset.record, [publish_id])
            puts = {} if dataset.revision == ABSENT else {dataset.key: record}
            if await self._commit(guard, {dataset.key: dataset.revision}, puts):
                return

    @_serialize_by_dataset
    async def end_publish(self, name: str, publish_id: str, guard: RequestGuard | None = None) -> None:
        while True:
            dataset = await self.load_dataset(name)
            publishes, evicted = dict(dataset.record.publishes), dict(dataset.record.evicted_publishes)
            publishes.pop(publish_id, None)
            evicted.pop(publish_id, None)
            record = replace(dataset.record, publishes=publishes, evicted_publishes=evicted)
            puts = {} if dataset.revision == ABSENT else {dataset.key: record}
            if await self._commit(guard, {dataset.key: dataset.revision}, puts):
                return

    @_serialize_by_dataset
    async def commit_version(
        self,
        name: str,
        request: CommitRequest,
        replicate_manifest: Callable[[str], Awaitable[None]],
        guard: RequestGuard | None = None,
    ) -> CommitResult:
        """replicate_manifest receives the dataset ID, and makes the manifest durable on a majority."""
        while True:
            dataset = await self.load_dataset(name)
            if dataset.revision == ABSENT:
                raise NotFoundError(f"no publish of {name!r} was registered")
            first_number = min(request.first_number, max(dataset.versions, default=0))
            nonce_key = f"{REQUEST_PREFIX}{dataset.record.dataset_id}/{request.nonce}"
            equal_versions = [
                item.version
                for number, item in dataset.versions.items()
                if number >= first_number and item.version.root == request.root
            ]
            if not equal_versions and request.nonce and (earlier := await self._store.get(nonce_key)):
                # One publisher creates at most one version, even if that has been deleted since.
                equal_versions = [decode_message(decode_record(earlier, RequestOutcome).body, Version)]
            if equal_versions:
                result = CommitResult(equal_versions[-1], is_new=False)
                await self._commit(guard, {}, {}, result=result)
                return result
            if request.latest_number not in (None, max(dataset.versions, default=0)):
                raise ConflictError(f"the latest version of {name!r} is no longer {request.latest_number}")
            if (base := request.base) and base not in (item.version for item in dataset.versions.values()):
                raise ConflictError(f"the base version {base.label} was deleted")
            expected_revisions = await self.check_confirmation(dataset, request)
            await replicate_manifest(dataset.record.dataset_id)
            number = max(dataset.record.next_number, get_first_version_number(request.epoch))
            version = Version(
                name,
                dataset.record.dataset_id,
                number,
                request.root,
                request.size,
                request.file_count,
                time.time(),
                base.number if base else None,
                request.provenance,
                request.author,
                request.message,
            )
            # The publisher may be killed or cut off before it ends its registration.
            record = _evict_publishes(dataset.record, [request.publish_id])
            if request.seal:
                record = replace(record, study=_commit_batch(name, record.study, request.seal, number))
            puts: dict[str, object] = {
                dataset.key: replace(record, next_number=number + 1),
                dataset.get_version_key(number): VersionRecord(version, request.epoch),
            }
            if request.nonce:
                puts[nonce_key] = msgspec.Raw(encode_outcome(version))
            result = CommitResult(version, is_new=True)
            if await self._commit(guard, expected_revisions, puts, result=result):
                return result

    async def check_confirmation(self, dataset: DatasetSnapshot, request: CommitRequest) -> dict[str, int]:
        """Return the revisions under which the chunks that `request` has confirmed are still on 2 nodes."""
        if not request.collection_epoch == dataset.record.collection_epoch < request.epoch:
            raise ConflictError(f"garbage collection of {dataset.name!r} began after this publish registered")
        placement_revision, placement = await self._load_placement()
        if placement.epoch != request.epoch:
            raise StaleEpochError(f"epoch {request.epoch} is stale; the latest is {placement.epoch}")
        return {dataset.key: dataset.revision, PLACEMENT_KEY: placement_revision}

    @_serialize_by_dataset
    async def set_tag(
        self, name: str, tag: str, request: TagRequest, guard: RequestGuard | None = None
    ) -> Version:
        while True:
            dataset = await self.load_dataset(name)
            version = dataset.find_version(request.version).version
            tags = dataset.record.tags | {tag: version.number}
            if (
                number := dataset.record.tags.get(tag, version.number)
            ) != version.number and not request.force:
                raise ConflictError(f"the tag {name}@{tag} names {name}@{number}: pass --force to move it")
            if len(tags) > MAX_TAG_COUNT:
                raise ConflictError(
                    f"a dataset may have at most {MAX_TAG_COUNT} tags: delete one of {name!r}"
                )
            if await self._commit_tags(guard, dataset, tags, version):
                return version

    @_serialize_by_dataset
    async def delete_tag(self, name: str, tag: str, guard: RequestGuard | None = None) -> None:
        """Deleting a tag that does not exist succeeds, so that a retry does."""
        while True:
            dataset = await self.load_dataset(name)
            dataset.find_version("")
            tags = dict(dataset.record.tags)
            tags.pop(tag, None)
            if await self._commit_tags(guard, dataset, tags):
                return

    async def _commit_tags(
        self,
        guard: RequestGuard | None,
        dataset: DatasetSnapshot,
        tags: dict[str, int],
        result: Version | None = None,
    ) -> bool:
        record = replace(dataset.record, tags=tags)
        return await self._commit(
            guard, {dataset.key: dataset.revision}, {dataset.key: record}, result=result
        )

    async def delete_version(
        self,
        name: str,
        number: int,
        force: bool,
        guard: RequestGuard | None = None,
        is_token_valid: Callable[[Claims], bool] = lambda claims: True,
    ) -> None:
        """Deleting a version that is already deleted succeeds, so that a retry does.

        A run whose token is revoked or expired can neither read nor end its registration, so it is ignored.
        """
        while True:
            dataset = await self.load_dataset(name)
            if number not in dataset.versions and 0 < number < dataset.record.next_number:
                await self._commit(guard, {}, {})
                return
            dataset.find_version(str(number))
            if tags := [tag for tag, target in dataset.record.tags.items() if target == number]:
                raise ConflictError(
                    f"{name}@{number} is tagged {', '.join(tags[:10])}: "
                    f"first run `pinch tag --delete {name}@{tags[0]}`"
                )
            admission_key = f"admissions/{dataset.record.dataset_id}"
            admission = await self._store.get(admission_key)
            runs = {
                record.key: run
                for record in await self._store.get_range(f"runs/{dataset.record.dataset_id}/")
                if (run := decode_record(record, RunRegistrationRecord)).version_number == number
            }
            readers = [run for run in runs.values() if run.claims is None or is_token_valid(run.claims)]
            if readers and not force:
                raise ConflictError(
                    f"{name}@{number} has {len(readers)} registered run(s), of "
                    f"{_list_subjects(readers)}{_describe_silent_runs(readers)}: "
                    "wait for them, or pass --force, after which they may fail"
                )
            expected_revisions = {dataset.key: dataset.revision}
            if not force:
                _check_publishes(dataset, number)
                await check_deletion_hold(self._store, name, number, self._get_cluster_time())
                expected_revisions[admission_key] = admission.revision if admission else ABSENT
            changed = replace(
                dataset.record,
                deletion_count=dataset.record.deletion_count + 1,
                recent_deletions=(*dataset.record.recent_deletions, number)[-MAX_RECENT_DELETION_COUNT:],
            )
            if await self._commit(
                guard, expected_revisions, {dataset.key: changed}, [dataset.get_version_key(number)]
            ):
                keys = list(runs)
                for start in range(0, len(keys), MAX_TRANSACTION_KEYS):
                    await self._store.commit(deletes=keys[start : start + MAX_TRANSACTION_KEYS])
                return

    async def begin_collection(
        self, name: str, ignore_publishes: bool, guard: RequestGuard | None = None
    ) -> messages.Collection:
        await check_collection_hold(self._store)
        while True:
            dataset = await self.load_dataset(name)
            if dataset.revision == ABSENT:
                raise NotFoundError(f"the dataset {name!r} does not exist")
            if (publishes := dataset.record.publishes) and not ignore_publishes:
                raise ConflictError(
                    f"{name!r} has {len(publishes)} unfinished publish(es), "
                    f"of {_list_subjects(publishes.values())}: "
                    "wait for them, or pass --force, after which they upload their chunks again"
                )
            placement_revision, placement = await self._load_placement()
            record = replace(_evict_publishes(dataset.record, publishes), collection_epoch=placement.epoch)
            if await self._commit(
                guard,
                {dataset.key: dataset.revision, PLACEMENT_KEY: placement_revision},
                {dataset.key: record},
                result=placement.epoch,
            ):
                return await self._describe_collection(dataset, placement)

    async def resume_collection(self, name: str, epoch: int) -> messages.Collection:
        """Describe the collection that began in `epoch`. Every later publish has changed the epoch."""
        dataset = await self.load_dataset(name)
        if (placement := await self.read_placement()).epoch != epoch:
            raise StaleEpochError(f"epoch {epoch} is stale; the latest is {placement.epoch}")
        return await self._describe_collection(dataset, placement)

    async def _describe_collection(
        self, dataset: DatasetSnapshot, placement: Placement
    ) -> messages.Collection:
        """Call this after the collection has begun: a result that is recorded later has a later epoch."""
        tasks = (await self.load_tasks(dataset)).values()
        roots = [result.root for task in tasks if (result := task.get_pending_result(dataset.record.study))]
        versions = [item.version for item in dataset.versions.values()]
        return messages.Collection(dataset.record.dataset_id, versions, placement, roots)

    async def load_tasks(self, dataset: DatasetSnapshot) -> dict[str, TaskRecord]:
        """This omits the packed tasks, which have no pending result."""
        records = await self._store.get_range(prefix := dataset.get_task_key(""))
        return {record.key.removeprefix(prefix): decode_record(record, TaskRecord) for record in records}

    async def load_all_tasks(self) -> dict[str, dict[str, TaskRecord]]:
        """Return the result of load_tasks for each dataset ID that has any."""
        tasks: dict[str, dict[str, TaskRecord]] = {}
        for record in await self._store.get_range("tasks/"):
            _, dataset_id, name = record.key.split("/", 2)
            tasks.setdefault(dataset_id, {})[name] = decode_record(record, TaskRecord)
        return tasks

    async def _load_placement(self) -> tuple[int, Placement]:
        record = await self._store.get(PLACEMENT_KEY)
        if record is None:
            return ABSENT, Placement()
        if self._placement[0] == ABSENT:
            self._snapshots.clear()  # They may be of an interrupted restore.
        if record.revision != self._placement[0]:
            self._placement = (record.revision, decode_record(record, Placement))
        return self._placement

    async def _read_dataset(self, name: str) -> DatasetSnapshot:
        return await self._create_snapshot(name, await self._store.get(f"datasets/{name}"))

    async def _create_snapshot(self, name: str, record: Record | None) -> DatasetSnapshot:
        if record is None:
            return DatasetSnapshot(name, ABSENT, DatasetRecord(uuid.uuid4().hex), {})
        if (snapshot := self._snapshots.get(name)) and snapshot.revision == record.revision:
            return snapshot
        update = CoalescedCall(functools.partial(self._update_snapshot, name))
        return await self._updates.setdefault(name, update)()

    async def _update_snapshot(self, name: str) -> DatasetSnapshot:
        """Read only the new versions, unless the deletions since the last snapshot are unknown."""
        if (record := await self._store.get(f"datasets/{name}")) is None:
            return await self._create_snapshot(name, None)
        dataset, first_number = decode_record(record, DatasetRecord), 1
        versions: dict[int, VersionRecord] = {}
        revisions: dict[int, int] = {}
        if (known := self._snapshots.get(name)) and known.record.dataset_id == dataset.dataset_id:
            if known.revision == record.revision:
                return known
            deletion_count = dataset.deletion_count - known.record.deletion_count
            if known.revision < record.revision and 0 <= deletion_count <= len(dataset.recent_deletions):
                versions, revisions = dict(known.versions), dict(known.version_revisions)
                first_number = known.record.next_number
                for number in dataset.recent_deletions:
                    versions.pop(number, None)
                    revisions.pop(number, None)
        snapshot = DatasetSnapshot(name, record.revision, dataset, versions, revisions)
        if first_number < dataset.next_number:
            prefix = f"versions/{dataset.dataset_id}/"
            for item in await self._store.get_range(prefix, snapshot.get_version_key(first_number)):
                version = decode_record(item, VersionRecord)
                if (number := version.version.number) < dataset.next_number:
                    versions[number], revisions[number] = version, item.revision
        self._snapshots[name] = snapshot
        return snapshot

    async def _commit(
        self,
        guard: RequestGuard | None,
        expected_revisions: Mapping[str, int],
        puts: Mapping[str, object],
        deletes: Collection[str] = (),
        result: object = None,
    ) -> bool:
        values = {key: msgspec.msgpack.encode(value) for key, value in puts.items()}
        guard = guard or RequestGuard(self._store)
        return await guard.commit(Transaction(expected_revisions, values, deletes), result)


def _check_publishes(dataset: DatasetSnapshot, number: int) -> None:
    """Raise ConflictError if a registered publish needs the version `number`."""
    numbers = (number, 0) if len(dataset.versions) == 1 else (number,)
    if publishes := [item for item in dataset.record.publishes.values() if item.base_number in numbers]:
        raise ConflictError(
            f"{dataset.name}@{number} is the base of {len(publishes)} unfinished publish(es), of "
            f"{_list_subjects(publishes)}: wait for them, or pass --force, after which they fail"
        )


def _describe_silent_runs(runs: Collection[RunRegistrationRecord]) -> str:
    durations = [
        seconds for run in runs if (seconds := run.get_silent_seconds()) > 2 * RENEWAL_INTERVAL_SECONDS
    ]
    if not durations:
        return ""
    hours = min(durations) / 3600
    return f"; {len(durations)} are suspended or were killed (silent for at least {hours:.1f} h)"


def _list_subjects(records: Collection[RunRegistrationRecord] | Collection[PublishRecord]) -> str:
    return ", ".join(sorted({record.subject or "an unnamed user" for record in records})[:10])
