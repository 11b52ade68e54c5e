"""The registrations of running jobs, which keep their versions from being deleted."""

import time
from typing import NamedTuple

import msgspec

from pinch.common.errors import NotFoundError, PinchError
from pinch.common.transport.status import ForbiddenError
from pinch.common.transport.tasks import gather_all
from pinch.common.transport.tokens import CAPABILITY_LIFETIME_SECONDS
from pinch.model.protocol import AdmissionRequest
from pinch.server.metadata.batching import Batcher
from pinch.server.metadata.catalog import Catalog, DatasetSnapshot, RunRecord, VersionRecord, decode_record
from pinch.server.metadata.store.interface import ABSENT, KeyValueStore

MAX_BATCH_RUN_COUNT = 128
BATCH_INTERVAL_SECONDS = 0.1
# A suspended run cannot be told from a killed one, and can resume reading until its capability expires.
REGISTRATION_LIFETIME_SECONDS = CAPABILITY_LIFETIME_SECONDS
MIN_OBSERVATION_SECONDS = 86400  # On the monotonic clock, so that a wrong wall clock unregisters no live run.


class Registration(NamedTuple):
    dataset: DatasetSnapshot
    run_key: str
    record: RunRecord


class RunRegistry:
    def __init__(self, store: KeyValueStore, catalog: Catalog) -> None:
        self._store = store
        self._catalog = catalog
        self._datasets: dict[str, DatasetSnapshot] = {}  # May be stale. Each commit compares the revision.
        self._registrations = Batcher(self._commit_registrations, MAX_BATCH_RUN_COUNT, BATCH_INTERVAL_SECONDS)
        self._deletions = Batcher(self._commit_deletions, MAX_BATCH_RUN_COUNT, BATCH_INTERVAL_SECONDS)
        self._first_seen: dict[tuple[str, int], float] = {}

    async def admit_run(self, request: AdmissionRequest, subject: str) -> VersionRecord:
        """Resolve the version and register the run, in one round trip while the dataset is unchanged."""
        name = request.dataset_name
        dataset = self._datasets.get(name) or await self._catalog.load_dataset(name)
        is_current = name not in self._datasets
        while True:
            try:
                record = dataset.find_version(request.version)
            except NotFoundError:
                if is_current:
                    raise
            else:
                self._datasets[name] = dataset
                run_key = dataset.get_run_key(request.run_id)
                run = RunRecord(record.version.number, subject, time.time())
                if await self._registrations.submit_item(Registration(dataset, run_key, run)):
                    return record
                if existing := await self._store.get(run_key):
                    # A retry or a hedged request gets the registered version, even if there is a later one.
                    run = decode_record(existing, RunRecord)
                    if run.subject != subject:
                        raise ForbiddenError(f"the run {request.run_id} belongs to another user")
                    if run.version_number == record.version.number:
                        return record
                    return (await self._catalog.load_dataset(name)).find_version(str(run.version_number))
            dataset, is_current = await self._catalog.load_dataset(name), True

    async def renew_run(self, dataset_id: str, run_id: str) -> None:
        """Rewrite the run's record, since an unchanged revision marks an abandoned run."""
        record = await self._store.get(f"runs/{dataset_id}/{run_id}")
        if record is None:
            raise NotFoundError(f"the run {run_id} has ended, or its version was deleted")
        run = msgspec.structs.replace(decode_record(record, RunRecord), renewed_at=time.time())
        await self._store.commit({record.key: record.revision}, {record.key: msgspec.msgpack.encode(run)})

    async def end_run(self, dataset_id: str, run_id: str) -> None:
        await self._deletions.submit_item(f"runs/{dataset_id}/{run_id}")

    async def expire_runs(self) -> None:
        """Unregister runs not renewed within REGISTRATION_LIFETIME_SECONDS."""
        now = time.monotonic()
        runs = {(record.key, record.revision): record for record in await self._store.get_range("runs/")}
        self._first_seen = {run: self._first_seen.get(run, now) for run in runs}
        for (key, revision), seen_at in self._first_seen.items():
            if (
                now - seen_at > min(MIN_OBSERVATION_SECONDS, REGISTRATION_LIFETIME_SECONDS)
                and decode_record(runs[key, revision], RunRecord).get_silent_seconds()
                > REGISTRATION_LIFETIME_SECONDS
            ):
                await self._store.commit({key: revision}, deletes=[key])

    async def _commit_registrations(self, batch: list[Registration]) -> list[bool | PinchError]:
        """Return for each registration whether it was committed.

        After a conflict, one read removes the runs that are already registered. Under load, hedged requests
        make those common, and bisecting for each would cause more hedging. Other conflicts are bisected.
        """
        expected_revisions: dict[str, int] = {}
        puts = {}
        is_consistent = True
        for dataset, run_key, record in batch:
            revision = expected_revisions.setdefault(dataset.key, dataset.revision)
            is_consistent &= revision == dataset.revision and run_key not in puts
            expected_revisions[run_key] = ABSENT
            puts[run_key] = msgspec.msgpack.encode(record)
            puts[f"admissions/{dataset.record.dataset_id}"] = b""  # Lets a deletion detect this admission.
        if is_consistent and await self._store.commit(expected_revisions, puts):
            return [True] * len(batch)
        if len(batch) == 1:
            return [False]
        prefixes = {f"runs/{item.dataset.record.dataset_id}/" for item in batch}
        keys = {record.key for prefix in prefixes for record in await self._store.get_range(prefix)}
        remaining = [item for item in batch if item.run_key not in keys]
        if len(remaining) < len(batch):
            results = iter(await self._commit_registrations(remaining) if remaining else ())
            return [item.run_key not in keys and next(results) for item in batch]
        halves = batch[: len(batch) // 2], batch[len(batch) // 2 :]
        first, second = await gather_all(map(self._commit_registrations, halves))
        return first + second

    async def _commit_deletions(self, keys: list[str]) -> list[bool]:
        return [await self._store.commit(deletes=keys)] * len(keys)
