"""Finds the chunks of published versions that have fewer than two files (journal/audit.md).

Nodes reconcile with each other, so only a comparison with the manifests finds a chunk that all have lost.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from functools import partial
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from pinch.common.errors import NotFoundError, PinchError, UnavailableError
from pinch.common.transport.client import HttpClient, decode_message
from pinch.common.transport.tasks import CoalescedCall, capture_error, repeat_forever, run_for_each
from pinch.model.digest import DIGEST_PREFIX_BYTES, ChunkReference
from pinch.model.messages import AuditReport, Chunk, VersionDamage
from pinch.model.ownership import REPLICA_COUNT, Member, Placement
from pinch.model.protocol import Version
from pinch.server.metadata.catalog import Catalog, DatasetSnapshot
from pinch.server.metadata.dataset_audit import CopyCounts, DatasetIndex
from pinch.server.metadata.manifests import ManifestStore
from pinch.server.metadata.references import Prefixes, decode_prefixes, get_prefixes
from pinch.server.storage.client import ChunkClient, group_by_owner, split_into_batches
from pinch.server.storage.epoch import EpochFence

MIN_INTERVAL_SECONDS = 15
INTERVAL_SECONDS_PER_NODE = 0.05
LISTED_FILES_PER_SECOND = 100_000  # The mean over time, in the whole cluster.
MAX_BURST_SECONDS = 1
FILES_PER_LISTING = 1 << 16
NODE_CONCURRENCY = 32
SILENCE_CHECK_SECONDS = 2
REPAIR_DELAY_SECONDS = 10  # Most damage is under repair already.
REPAIR_INTERVAL_SECONDS = 60

T = TypeVar("T")


@dataclass
class _DatasetState:
    index: DatasetIndex
    inputs: object = None  # While they are unchanged, so is the result.
    damage: list[VersionDamage] = field(default_factory=list)
    audited_number: int = 0  # The latest version that `damage` covers.
    lost_count: int = 0
    single_copy_count: int = 0
    repairs: dict[Member, list[bytes]] = field(default_factory=dict)  # A digest prefix for each group.
    repair_time: float = math.inf


class Auditor:
    def __init__(
        self,
        catalog: Catalog,
        fence: EpochFence,
        manifests: ManifestStore,
        http: HttpClient,
        is_responsive: Callable[[str], bool],
    ) -> None:
        """is_responsive tells whether the named node has answered its last probe."""
        self.report: AuditReport | None = None  # Of the last audit.
        self._catalog = catalog
        self._fence = fence
        self._manifests = manifests
        self._http = http
        self._is_responsive = is_responsive
        self._states: dict[str, _DatasetState] = {}  # By dataset ID.
        self._refresh_report = CoalescedCall(self._audit_cluster)
        self._audited_at = 0.0  # Unix time.
        self._next_listing_time = -math.inf

    async def run(self) -> None:
        async def audit_and_wait() -> None:
            await self._refresh_report()
            await asyncio.sleep(len(self._fence.placement.members) * INTERVAL_SECONDS_PER_NODE)

        await repeat_forever(audit_and_wait, MIN_INTERVAL_SECONDS)

    async def fetch_report(self, timeout_seconds: float) -> AuditReport | None:
        """Return the result of a new audit or, after timeout_seconds, of the last."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await self._refresh_report()
        return self.report

    def find_damage(self, version: Version, dataset: DatasetSnapshot) -> VersionDamage | None:
        """Return the last audit's result for `version` or, if it is newer, for its nearest audited base."""
        if (state := self._states.get(version.dataset_id)) is None:
            return None
        while version.number > state.audited_number and (
            base := dataset.versions.get(version.base_number or 0)
        ):
            version = base.version
        return next((row for row in state.damage if row.version == version.label), None)

    async def _audit_cluster(self) -> None:
        datasets = {
            dataset.record.dataset_id: [record.version for record in dataset.versions.values()]
            for dataset in await self._catalog.list_datasets()
            if dataset.versions
        }
        self._states = {
            dataset_id: self._states.get(dataset_id)
            or _DatasetState(DatasetIndex(partial(self._manifests.load_pages, dataset_id)))
            for dataset_id in datasets
        }
        if time.monotonic() > self._next_listing_time - MAX_BURST_SECONDS:
            started_at = time.time()
            if datasets:
                await self._audit_datasets(datasets)
            self._audited_at = started_at
        labels = {version.label for versions in datasets.values() for version in versions}
        states = [item for item in self._states.values() if any(row.version in labels for row in item.damage)]
        damage = [row for state in states for row in state.damage if row.version in labels]
        self.report = AuditReport(
            self._audited_at,
            sum(state.lost_count for state in states),
            sum(state.single_copy_count for state in states),
            sorted(damage, key=lambda row: row.is_readable),
        )

    async def _audit_datasets(self, datasets: dict[str, list[Version]]) -> None:
        placement = await self._fence.refresh_placement()
        fingerprints: dict[int, dict[str, bytes]] = {}  # By member index.
        unlisted_indexes = set()

        async def fetch_fingerprints(index: int) -> None:
            member = placement.members[index]
            try:
                fingerprints[index] = await self._call_node(member, "fingerprints", dict[str, bytes])
            except NotFoundError:  # Release 0.1.0, during a rolling upgrade.
                unlisted_indexes.add(index)
            except PinchError:
                pass

        holders = {index for group in placement.groups for index in group.holders}
        await run_for_each(
            fetch_fingerprints,
            (index for index in holders if placement.members[index].is_live),
            NODE_CONCURRENCY,
        )
        listed_count = 0
        for dataset_id, versions in datasets.items():
            state = self._states[dataset_id]
            sources = {index: item[dataset_id] for index, item in fingerprints.items() if dataset_id in item}
            inputs = (versions, placement.epoch, sources, unlisted_indexes)
            if inputs != state.inputs:
                await state.index.update_versions(versions)
                counts, is_complete = await self._count_copies(
                    dataset_id, placement, [*sources], unlisted_indexes
                )
                await self._record_counts(dataset_id, versions, placement, counts)
                is_final = is_complete and not any(row.error for row in state.damage)
                state.inputs = inputs if is_final else None
                listed_count += REPLICA_COUNT * len(counts)
            await self._request_repairs(state)
        self._next_listing_time = time.monotonic() + listed_count / LISTED_FILES_PER_SECOND

    async def _count_copies(
        self, dataset_id: str, placement: Placement, member_indexes: list[int], unlisted_indexes: set[int]
    ) -> tuple[CopyCounts, bool]:
        """Count only the files on a group's holders, where readers look. Return also whether all answered."""
        index = self._states[dataset_id].index
        group_count = len(placement.groups)
        held_groups: dict[int, list[int]] = {}
        for group_index, group in enumerate(placement.groups):
            for holder in group.holders:
                held_groups.setdefault(holder, []).append(group_index)
        counts = np.zeros(len(index.prefixes), np.uint8)
        if unlisted_indexes:
            assumed_counts = [len(unlisted_indexes & group.owners.keys()) for group in placement.groups]
            counts = np.array(assumed_counts, np.uint8)[_get_group_indexes(index.prefixes, group_count)]
        mean_file_count = REPLICA_COUNT * len(counts) // max(len(member_indexes), 1)
        step = max(256 * FILES_PER_LISTING // max(mean_file_count, FILES_PER_LISTING), 1)
        is_complete = True

        async def count_files(member_index: int) -> None:
            nonlocal is_complete
            is_held = np.zeros(group_count, bool)
            is_held[held_groups[member_index]] = True
            try:
                for start in range(0, 256, step):
                    target = f"digests/{dataset_id}?start={start}&stop={start + step}"
                    listed = decode_prefixes(
                        await self._call_node(placement.members[member_index], target, bytes)
                    )
                    index.add_copies(counts, listed[is_held[_get_group_indexes(listed, group_count)]])
            except PinchError:
                is_complete = False

        await run_for_each(count_files, member_indexes, NODE_CONCURRENCY)
        return counts, is_complete

    async def _record_counts(
        self, dataset_id: str, versions: list[Version], placement: Placement, counts: CopyCounts
    ) -> None:
        state = self._states[dataset_id]
        prefixes, pages = state.index.prefixes, list(state.index.pages)
        page_indexes = prefixes.searchsorted(get_prefixes(page.digest for page in pages))
        absent = np.flatnonzero(counts[page_indexes] == 0)
        counts[page_indexes[absent]] = 1  # This replica has a copy, which readers fall back on.
        await self._restore_pages(dataset_id, placement, [pages[index] for index in absent])
        state.damage = await state.index.describe_damage(versions, counts)
        state.audited_number = max(version.number for version in versions)
        single_copies = prefixes[counts == 1]
        state.lost_count, state.single_copy_count = int((counts == 0).sum()), len(single_copies)
        group_indexes, first_indexes = await asyncio.to_thread(
            lambda: np.unique(_get_group_indexes(single_copies, len(placement.groups)), return_index=True)
        )
        state.repairs = {}
        for group_index, prefix in zip(group_indexes, single_copies[first_indexes].tolist(), strict=True):
            group = placement.groups[group_index]
            for owner in () if group.sources else group.owners:
                state.repairs.setdefault(placement.members[owner], []).append(
                    prefix.to_bytes(DIGEST_PREFIX_BYTES)
                )

    async def _restore_pages(
        self, dataset_id: str, placement: Placement, pages: list[ChunkReference]
    ) -> None:
        """A new publish of the source does not restore these if its modification times differ."""
        for index, owned in group_by_owner(placement, pages).items():
            if self._is_responsive((member := placement.members[index]).name):
                with contextlib.suppress(PinchError, OSError):
                    for batch in split_into_batches(owned):
                        contents = await self._manifests.load_pages(dataset_id, batch)
                        chunks = {page: Chunk(page, memoryview(data)) for page, data in contents.items()}
                        node = ChunkClient(self._http, member.address)
                        await self._wait_for_node(
                            member, node.write_chunks(dataset_id, chunks, placement.epoch)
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
            await run_for_each(
                lambda member: capture_error(
                    self._call_node(member, "repairs", object, state.repairs[member])
                ),
                (member for member in state.repairs if member.is_live),
                NODE_CONCURRENCY,
            )

    async def _call_node(self, member: Member, target: str, reply_type: type[T], message: object = None) -> T:
        method = "GET" if message is None else "POST"
        request = self._http.send_request(member.address, method, f"/v1/audit/{target}", message)
        return decode_message(await self._wait_for_node(member, request), reply_type)

    async def _wait_for_node(self, member: Member, request: Coroutine[None, None, T]) -> T:
        """A listing may take long on a cold disk, so wait while the node answers its probes."""
        task = asyncio.create_task(request)
        try:
            while not (await asyncio.wait([task], timeout=SILENCE_CHECK_SECONDS))[0]:
                if not self._is_responsive(member.name):
                    raise UnavailableError(f"{member.name} does not answer")
            return task.result()
        finally:
            task.cancel()


def _get_group_indexes(prefixes: Prefixes, group_count: int) -> NDArray[np.intp]:
    """get_group_index for an array."""
    return ((prefixes >> np.uint64(32)) * np.uint64(group_count) >> np.uint64(32)).astype(np.intp)
