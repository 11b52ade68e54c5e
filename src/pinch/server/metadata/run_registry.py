"""The registrations of running jobs, which keep their versions from being deleted."""

import time
from collections.abc import Awaitable, Callable

import msgspec

from pinch.common.errors import NotFoundError, UnavailableError
from pinch.common.transport.status import ForbiddenError
from pinch.common.transport.tokens import CAPABILITY_LIFETIME_SECONDS, Claims
from pinch.model.protocol import ActiveRun, AdmissionRequest
from pinch.server.metadata.batching import Batcher
from pinch.server.metadata.catalog import (
    Catalog,
    DatasetSnapshot,
    RunRegistrationRecord,
    VersionRecord,
    decode_record,
)
from pinch.server.metadata.deduplication import RequestGuard
from pinch.server.metadata.store.interface import ABSENT, KeyValueStore, Transaction

MAX_BATCH_RUN_COUNT = 128
BATCH_INTERVAL_SECONDS = 0.1
# A suspended run cannot be told from a killed one, and can resume reading until its capability expires.
REGISTRATION_LIFETIME_SECONDS = CAPABILITY_LIFETIME_SECONDS
MIN_OBSERVATION_SECONDS = 86400  # On the monotonic clock, so that a wrong wall clock unregisters no live run.


class RunRegistry:
    def __init__(self, store: KeyValueStore, catalog: Catalog) -> None:
        self._store = store
        self._catalog = catalog
        self._datasets: dict[str, DatasetSnapshot] = {}  # May be stale. Each commit compares the revision.
        self._registrations = Batcher(self._commit_registrations, MAX_BATCH_RUN_COUNT, BATCH_INTERVAL_SECONDS)
        self._deletions = Batcher(store.commit_batch, MAX_BATCH_RUN_COUNT, BATCH_INTERVAL_SECONDS)
        self._first_seen: dict[tuple[str, int], float] = {}

    async def admit_run(
        self,
        request: AdmissionRequest,
        subject: str,
        guard: RequestGuard | None = None,
        check_version: Callable[[VersionRecord], Awaitable[object]] | None = None,
        claims: Claims | None = None,
    ) -> VersionRecord:
        """Resolve the version and register the run, in one round trip while the dataset is unchanged.

        Once the snapshot was read during this call, only the version must still exist. Comparing the
        dataset's revision again would starve the runs of a dataset that changes often.

        check_version raises if the version cannot be served. A run that it refuses is not registered.
        """
        guard = guard or RequestGuard(self._store)
        claims = msgspec.structs.replace(claims, dataset_names=None, grants=None) if claims else None
        name = request.dataset_name
        is_current = name not in self._datasets
        dataset = self._datasets.get(name) or await self._catalog.load_dataset(name)
        while True:
            try:
                record = dataset.find_version(request.version)
                if check_version:
                    await check_version(record)
            except (NotFoundError, UnavailableError):
                if is_current:
                    raise
            else:
                self._datasets[name] = dataset
                run_key, number = dataset.get_run_key(request.run_id), record.version.number
                expected_revisions = (
                    {dataset.get_version_key(number): dataset.version_revisions[number]}
                    if is_current or request.version == str(number)
                    else {dataset.key: dataset.revision}
                )
                value = msgspec.msgpack.encode(
                    RunRegistrationRecord(number, subject, time.time(), claims=claims)
                )
                transaction = Transaction({run_key: ABSENT, **expected_revisions}, {run_key: value})
                guard.check_client()
                item = (dataset.record.dataset_id, guard.add_outcome(transaction, number))
                if await guard.check_result(await self._registrations.submit_item(item)):
                    return record
                if existing := await self._store.get(run_key):
                    # A repeated admission gets the registered version, even if there is a later one.
                    run = decode_record(existing, RunRegistrationRecord)
                    if run.subject != subject:
                        raise ForbiddenError(f"the run {request.run_id} belongs to another user")
                    if run.claims not in (None, claims):
                        value = msgspec.msgpack.encode(msgspec.structs.replace(run, claims=None))
                        if not await self._store.commit({run_key: existing.revision}, {run_key: value}):
                            continue
                    if not guard.is_recorded:
                        await guard.commit(Transaction(), run.version_number)
                    return await self.find_admitted_version(name, run.version_number)
            dataset, is_current = await self._catalog.load_dataset(name), True

    async def find_admitted_version(self, name: str, number: int) -> VersionRecord:
        if (dataset := self._datasets.get(name)) is None or number not in dataset.versions:
            dataset = await self._catalog.load_dataset(name)
        return dataset.find_version(str(number))

    async def list_runs(self, is_visible: Callable[[str], bool]) -> list[ActiveRun]:
        """Return the registrations of the datasets whose names is_visible accepts."""
        await self._catalog.require_placement()
        names = {item.record.dataset_id: item.name for item in await self._catalog.list_datasets()}
        runs = []
        for record in await self._store.get_range("runs/"):
            _, dataset_id, run_id = record.key.split("/")
            if (name := names.get(dataset_id)) and is_visible(name):
                run = decode_record(record, RunRegistrationRecord)
                label = f"{name}@{run.version_number}"
                runs.append(ActiveRun(run_id, label, run.subject, run.started_at, run.get_silent_seconds()))
        return runs

    async def renew_run(self, dataset_id: str, run_id: str) -> None:
        """Rewrite the run's record, since an unchanged revision marks an abandoned run."""
        record = await self._store.get(f"runs/{dataset_id}/{run_id}")
        if record is None:
            raise NotFoundError(f"the run {run_id} has ended, or its version was deleted")
        run = msgspec.structs.replace(decode_record(record, RunRegistrationRecord), renewed_at=time.time())
        await self._store.commit({record.key: record.revision}, {record.key: msgspec.msgpack.encode(run)})

    async def end_run(self, dataset_id: str, run_id: str, guard: RequestGuard | None = None) -> None:
        """This applies even if the client has left, since a worker waits only briefly before it exits."""
        guard = guard or RequestGuard(self._store)
        transaction = guard.add_outcome(Transaction(deletes=[f"runs/{dataset_id}/{run_id}"]))
        while not await guard.check_result(await self._deletions.submit_item(transaction)):
            pass

    async def expire_runs(self) -> None:
        """Unregister runs not renewed within REGISTRATION_LIFETIME_SECONDS."""
        now = time.monotonic()
        runs = {(record.key, record.revision): record for record in await self._store.get_range("runs/")}
        self._first_seen = {run: self._first_seen.get(run, now) for run in runs}
        for (key, revision), seen_at in self._first_seen.items():
            if (
                now - seen_at > min(MIN_OBSERVATION_SECONDS, REGISTRATION_LIFETIME_SECONDS)
                and decode_record(runs[key, revision], RunRegistrationRecord).get_silent_seconds()
                > REGISTRATION_LIFETIME_SECONDS
            ):
                await self._store.commit({key: revision}, deletes=[key])

    async def _commit_registrations(self, batch: list[tuple[str, Transaction]]) -> list[bool]:
        """Return for each dataset ID and registration whether it is known to be committed.

        A batch costs one commit whatever its conflicts. If they delayed the next batch, its workers would
        hedge, and each hedged request is another conflict.
        """
        # These keys let a deletion detect the admissions.
        markers = Transaction(puts={f"admissions/{dataset_id}": b"" for dataset_id, _ in batch})
        return (await self._store.commit_batch([markers, *(transaction for _, transaction in batch)]))[1:]
