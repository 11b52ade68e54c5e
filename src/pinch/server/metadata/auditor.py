"""Finds the chunks of versions and uncommitted results that have fewer than two files (journal/audit.md).

Nodes reconcile with each other, so only a comparison with the manifests finds a chunk that all have lost.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping
from dataclasses import dataclass, field
from functools import partial
from types import MappingProxyType
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from pinch.common.errors import PinchError, UnavailableError
from pinch.common.transport.status import ConflictError
from pinch.common.transport.tasks import (
    CoalescedCall,
    FailureLog,
    capture_error,
    repeat_forever,
    run_for_each,
)
from pinch.model.digest import DIGEST_PREFIX_BYTES
from pinch.model.messages import AuditReport, Incarnations, Inspection
from pinch.model.ownership import MIN_COPY_COUNT, Member, Placement
from pinch.model.protocol import Version
from pinch.server.metadata.audit_client import AuditClient, Fingerprints, get_group_indexes
from pinch.server.metadata.catalog import Catalog, DatasetSnapshot
from pinch.server.metadata.dataset_audit import CopyCounts, DamagedVersion, DatasetIndex
from pinch.server.metadata.manifests import ManifestStore
from pinch.server.metadata.pending_results import ResultSnapshot, list_pending_results
from pinch.server.metadata.references import Prefixes, get_prefixes
from pinch.server.storage.epoch import EpochFence

MIN_INTERVAL_SECONDS = 15
INTERVAL_SECONDS_PER_NODE = 0.05
LISTED_FILES_PER_SECOND = 100_000  # The mean over time, in the whole cluster.
INSPECTED_FILES_PER_SECOND = 10_000  # Likewise, for audits that nobody has requested.
MAX_BURST_SECONDS = 1
DATASET_CONCURRENCY = 4
MAX_ATTEMPT_COUNT = 3
REPAIR_DELAY_SECONDS = 10  # Most damage is under repair already.
REPAIR_INTERVAL_SECONDS = 60


class DatasetAudit(NamedTuple):
    started_at: float = -math.inf  # Monotonic.
    damage: Mapping[str, DamagedVersion] = MappingProxyType({})  # By label.
    is_complete: bool = False  # Every live holder has answered.
    hashed_since: float = -math.inf  # Monotonic. The nodes have hashed all of the dataset's files since then.
    damaged_groups: frozenset[int] = frozenset()  # Those of the chunks with fewer than two files.
    incarnations: Mapping[str, str] = MappingProxyType({})  # From before the versions were read.


@dataclass
class _RequestedAudit:
    """The last audit for publishers, and the one in progress."""

    result: DatasetAudit = field(default_factory=DatasetAudit)
    task: asyncio.Task[PinchError | None] | None = None


@dataclass
class _DatasetState:
    index: DatasetIndex
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    revision: int = 0  # Of the dataset's snapshot that `index` has.
    started_at: float = -math.inf  # The monotonic start of the latest audit that has used the state.
    inputs: object = None  # While they are unchanged, so is the result.
    damage: dict[str, DamagedVersion] = field(default_factory=dict)
    is_complete: bool = False
    lost_prefixes: Prefixes = field(default_factory=lambda: np.empty(0, np.uint64))
    single_copy_count: int = 0
    missing_third_copy_count: int = 0
    # Of the last complete audit: lost_prefixes and single_copy_count.
    certain_damage: tuple[Prefixes, int] = field(default_factory=lambda: (np.empty(0, np.uint64), 0))
    damaged_at: float = -math.inf  # Monotonic: when certain_damage last grew.
    repairs: dict[Member, list[bytes]] = field(default_factory=dict)  # A digest prefix for each group.
    repair_time: float = math.inf
    damaged_groups: frozenset[int] = frozenset()
    # By whether the nodes hash every file first. That takes hours, which must not delay the other appends.
    requests: dict[bool, _RequestedAudit] = field(default_factory=dict)


class Auditor:
    def __init__(
        self,
        catalog: Catalog,
        fence: EpochFence,
        manifests: ManifestStore,
        client: AuditClient,
        publisher_client: AuditClient,
        fetch_incarnations: Callable[[str, Iterable[Member]], Awaitable[Incarnations]],
    ) -> None:
        """Unlike `client`, publisher_client waits for a node that answers late."""
        self.report: AuditReport | None = None  # Of the last audit.
        self._catalog = catalog
        self._fence = fence
        self._manifests = manifests
        self._client = client
        self._publisher_client = publisher_client
        self._fetch_incarnations = fetch_incarnations
        self._states: dict[str, _DatasetState] = {}  # By dataset ID.
        self._result_states: dict[str, _DatasetState] = {}  # Likewise, for each ResultSnapshot.
        self._refresh_report = CoalescedCall(self._try_audit)
        self._failures = FailureLog("the audit")
        self._audited_at = 0.0  # Unix time.
        self._next_listing_time = -math.inf
        # Monotonic: the start of the last audit with an inspection, and the latest start that is asked for.
        self._inspected_at = self._requested_since = -math.inf
        # The earliest with the current members and groups. Garbage collection changes only the epoch.
        self._layout = Placement()
        self._rescue_task: asyncio.Task[None] | None = None

    async def run(self) -> None:
        async def audit_and_wait() -> None:
            await capture_error(self._refresh_report())
            await asyncio.sleep(len(self._fence.placement.members) * INTERVAL_SECONDS_PER_NODE)

        await repeat_forever(audit_and_wait, MIN_INTERVAL_SECONDS)

    async def update_report(self, since: float, timeout_seconds: float) -> bool:
        """Return False if an audit that began after the monotonic time `since` has yet to end."""
        self._requested_since = max(self._requested_since, since)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                if self._inspected_at < since or self.report is None:
                    await self._refresh_report()
                    return self._inspected_at >= since or self.report is None
        return self._inspected_at >= since

    async def update_dataset(
        self, dataset: DatasetSnapshot, since: float, timeout_seconds: float, hashed_since: float = -math.inf
    ) -> DatasetAudit:
        """Return an audit that began after `since` or, after timeout_seconds, an older result.

        The audit continues after a timeout. With a finite hashed_since, the nodes first hash all of the
        dataset's files, unless they have done so after that time.
        """
        state = self._get_state(dataset)
        request = state.requests.setdefault(hashed_since > -math.inf, _RequestedAudit())
        deadline = time.monotonic() + timeout_seconds
        while request.result.started_at < since or request.result.hashed_since < hashed_since:
            request.task = task = request.task or asyncio.create_task(
                capture_error(self._audit_for_publisher(dataset, request, hashed_since))
            )
            if not (await asyncio.wait([task], timeout=deadline - time.monotonic()))[0]:
                return DatasetAudit(damage=state.damage)
            if request.task is task:
                request.task = None
            if error := task.result():
                raise UnavailableError(f"cannot audit {dataset.name!r}: {error}")
        return request.result

    def get_damage_time(self, dataset_id: str) -> float:
        """Return the monotonic time at which an audit last found new damage in the dataset."""
        return self._states[dataset_id].damaged_at if dataset_id in self._states else -math.inf

    def _get_state(self, dataset: DatasetSnapshot) -> _DatasetState:
        states = self._result_states if isinstance(dataset, ResultSnapshot) else self._states
        if (dataset_id := dataset.record.dataset_id) not in states:
            states[dataset_id] = _DatasetState(DatasetIndex(partial(self._manifests.load_pages, dataset_id)))
        return states[dataset_id]

    async def _audit_for_publisher(
        self, dataset: DatasetSnapshot, request: _RequestedAudit, hashed_since: float
    ) -> None:
        dataset_id, hash_times = dataset.record.dataset_id, None
        if hashed_since > -math.inf:
            placement = await self._refresh_placement()
            hash_times = await self._publisher_client.hash_files(dataset_id, placement, hashed_since)
        started_at = time.monotonic()  # The hashing may have taken hours, which outdates `dataset`.
        incarnations = await self._fetch_incarnations(dataset_id, self._fence.placement.live_holders.values())
        names = incarnations.keys() if hash_times is None else incarnations.keys() & hash_times.keys()
        dataset = await self._catalog.load_dataset(dataset.name)
        results = await self._audit_datasets([dataset], Inspection.STATUS, started_at, names)
        if audit := results.get(dataset.name):
            if hash_times is not None:
                audit = audit._replace(hashed_since=min(hash_times.values(), default=math.inf))
            request.result = audit._replace(incarnations=incarnations)

    async def _try_audit(self) -> None:
        try:
            await self._audit_cluster()
        except Exception as error:
            self._failures.record_outcome(error)
            if isinstance(error, UnavailableError):
                raise
            self.report = None  # The status then shows the failure, and is not healthy.
        else:
            self._failures.record_outcome(None)

    async def _audit_cluster(self) -> None:
        started_at, started_at_unix = time.monotonic(), time.time()
        datasets = await self._catalog.list_datasets()
        for dataset in datasets:
            if not dataset.versions:
                self._states.pop(dataset.record.dataset_id, None)
        has_dataset = bool(datasets)  # Nodes inspect one without versions too: it may have a study's results.
        results = await list_pending_results(self._catalog, datasets)
        self._result_states = {item.record.dataset_id: self._get_state(item) for item in results}
        datasets = [dataset for dataset in datasets if dataset.versions] + results
        states = [self._get_state(dataset) for dataset in datasets]
        inspected_at = self._inspected_at
        if started_at > self._next_listing_time - MAX_BURST_SECONDS:
            self._next_listing_time = started_at
            file_count = MIN_COPY_COUNT * sum(len(state.index.prefixes) for state in states)
            due_time = inspected_at + file_count / INSPECTED_FILES_PER_SECOND
            inspects = inspected_at < self._requested_since or started_at > due_time
            if datasets or (has_dataset and inspects and (await self._refresh_placement()).groups):
                await self._audit_datasets(
                    datasets, Inspection.STATUS if inspects else Inspection.NONE, started_at
                )
            self._audited_at, inspected_at = started_at_unix, started_at if inspects else inspected_at
        damage = [(state.damage, len(state.lost_prefixes), state.single_copy_count) for state in states]
        if any(state.damage for state in states):
            # A version that was deleted and collected during the listing has not lost its chunks.
            datasets = await self._catalog.list_datasets()
            # Likewise a result that was replaced, discarded or committed.
            current = await list_pending_results(self._catalog, datasets)
            numbers = {number for item in current for number in item.versions}
            datasets += [
                item._replace(
                    versions={key: item.versions[key] for key in numbers.intersection(item.versions)}
                )
                for item in results
            ]
        labels = {record.version.label for dataset in datasets for record in dataset.versions.values()}
        damage = [item for item in damage if not labels.isdisjoint(item[0])]
        summaries = (row.summary for rows, _, _ in damage for label, row in rows.items() if label in labels)
        self._inspected_at = inspected_at
        self.report = AuditReport(
            self._audited_at,
            sum(lost_count for _, lost_count, _ in damage),
            sum(single_copy_count for _, _, single_copy_count in damage),
            sorted(summaries, key=lambda row: row.is_readable),
            sum(state.missing_third_copy_count for state in states),
        )
        if self._rescue_task is None or self._rescue_task.done():
            self._rescue_task = asyncio.create_task(self._request_rescues())

    async def _audit_datasets(
        self,
        datasets: list[DatasetSnapshot],
        inspection: Inspection,
        started_at: float,
        prepared_names: Collection[str] | None = None,
    ) -> dict[str, DatasetAudit]:
        """Return the results by name, except of a dataset for which a later snapshot has been audited.

        A publisher's audit has prepared_names, and is complete only if those are the live holders.
        """
        is_for_publisher = prepared_names is not None
        client = self._publisher_client if is_for_publisher else self._client
        results: dict[str, DatasetAudit] = {}

        async def audit_dataset(dataset: DatasetSnapshot) -> None:
            state = self._get_state(dataset)
            async with state.lock:
                if dataset.revision >= state.revision or started_at >= state.started_at:
                    state.started_at = max(state.started_at, started_at)
                    listed_count = await self._update_state(
                        client, state, dataset, fingerprints, layout_epoch
                    )
                    is_complete = state.is_complete and fingerprints.is_complete
                    if is_complete:  # The files of a silent node are not lost.
                        self._record_certain_damage(state)
                    if prepared_names is None:  # Publishers do not postpone the cluster's audit.
                        self._next_listing_time += listed_count / LISTED_FILES_PER_SECOND
                    else:
                        is_complete &= placement.live_holders.keys() == set(prepared_names)
                    results[dataset.name] = DatasetAudit(
                        started_at, state.damage, is_complete, damaged_groups=state.damaged_groups
                    )
            await self._request_repairs(state)

        placement = await self._refresh_placement()
        if not placement.groups:
            raise ConflictError("the catalog has versions but no placement: finish `pinch metadata restore`")
        for _ in range(MAX_ATTEMPT_COUNT):
            layout_epoch = self._layout.epoch
            dataset_id = datasets[0].record.dataset_id if is_for_publisher else None
            fingerprints = await client.fetch_fingerprints(placement, inspection, dataset_id)
            await run_for_each(audit_dataset, datasets, DATASET_CONCURRENCY)
            # After a change of the placement, the listed nodes may have handed their chunks off.
            datasets = [dataset for dataset in datasets if len(self._get_state(dataset).lost_prefixes)]
            if not datasets:
                break
            placement = await self._refresh_placement()
            if self._layout.epoch == layout_epoch:
                break
        return results

    def _record_certain_damage(self, state: _DatasetState) -> None:
        lost_prefixes, single_copy_count = state.certain_damage
        state.certain_damage = state.lost_prefixes, state.single_copy_count
        if state.single_copy_count > single_copy_count or (
            len(state.lost_prefixes) and not np.isin(state.lost_prefixes, lost_prefixes).all()
        ):
            state.damaged_at = time.monotonic()
            for request in state.requests.values():  # The publishers that poll then wait for a new audit.
                request.result = DatasetAudit()

    async def _refresh_placement(self) -> Placement:
        await self._fence.refresh_placement()
        placement = self._fence.placement
        if replace(placement, epoch=0) != replace(self._layout, epoch=0):
            self._layout = placement
        return placement

    async def _update_state(
        self,
        client: AuditClient,
        state: _DatasetState,
        dataset: DatasetSnapshot,
        fingerprints: Fingerprints,
        layout_epoch: int,
    ) -> int:
        """Return the number of files that were listed."""
        dataset_id, versions = dataset.record.dataset_id, [item.version for item in dataset.versions.values()]
        inputs = (versions, layout_epoch, fingerprints.by_dataset.get(dataset_id))
        if inputs == state.inputs:
            return 0
        state.revision, state.inputs = dataset.revision, None
        await state.index.update_versions(versions)
        counts, state.is_complete = await client.count_copies(dataset_id, state.index, fingerprints)
        await self._record_counts(state, dataset_id, versions, fingerprints.placement, counts)
        if state.is_complete and not any(row.summary.error for row in state.damage.values()):
            state.inputs = inputs
        return MIN_COPY_COUNT * len(counts)

    async def _record_counts(
        self,
        state: _DatasetState,
        dataset_id: str,
        versions: list[Version],
        placement: Placement,
        counts: CopyCounts,
    ) -> None:
        prefixes, pages = state.index.prefixes, list(state.index.pages)
        page_indexes = prefixes.searchsorted(get_prefixes(page.digest for page in pages))
        absent = np.flatnonzero(counts[page_indexes] == 0)
        counts[page_indexes[absent]] = 1  # This replica has a copy, which readers fall back on.
        load_pages = partial(self._manifests.load_pages, dataset_id)
        await self._client.restore_pages(
            dataset_id, placement, [pages[index] for index in absent], load_pages
        )
        state.damage = {
            row.summary.version: row for row in await state.index.describe_damage(versions, counts)
        }
        single_copies = prefixes[counts == 1]
        state.lost_prefixes, state.single_copy_count = prefixes[counts == 0], len(single_copies)
        repairable = prefixes[(counts > 0) & (counts < placement.copy_count)]
        state.missing_third_copy_count = len(repairable) - len(single_copies)
        group_indexes, first_indexes = await asyncio.to_thread(
            lambda: np.unique(get_group_indexes(repairable, len(placement.groups)), return_index=True)
        )
        damaged_groups = get_group_indexes(prefixes[counts < MIN_COPY_COUNT], len(placement.groups))
        state.damaged_groups = frozenset(np.flatnonzero(np.bincount(damaged_groups)).tolist())
        state.repairs = {}
        for group_index, prefix in zip(group_indexes, repairable[first_indexes].tolist(), strict=True):
            for holder in placement.groups[group_index].holders:
                state.repairs.setdefault(placement.members[holder], []).append(
                    prefix.to_bytes(DIGEST_PREFIX_BYTES)
                )

    async def _request_repairs(self, state: _DatasetState) -> None:
        """A node notices a file that was deleted from outside only when it is read, or after an hour."""
        now = time.monotonic()
        if not state.repairs:
            state.repair_time = math.inf
        elif state.repair_time == math.inf:
            state.repair_time = now + REPAIR_DELAY_SECONDS
        elif now >= state.repair_time:
            state.repair_time = now + REPAIR_INTERVAL_SECONDS
            await self._client.request_repairs(state.repairs)

    async def _request_rescues(self) -> None:
        for dataset_id, state in [*self._states.items(), *self._result_states.items()]:
            if len(state.lost_prefixes):
                await self._client.request_rescues(dataset_id, self._fence.placement, state.lost_prefixes)
