"""An audit's requests to the storage nodes."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Callable, Collection, Coroutine, Mapping
from dataclasses import dataclass, field
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from pinch.common.errors import PinchError, UnavailableError
from pinch.common.transport.client import HttpClient, decode_message
from pinch.common.transport.tasks import capture_error, gather_all, run_for_each
from pinch.model.digest import DIGEST_PREFIX_BYTES, ChunkReference
from pinch.model.messages import MAX_REFERENCE_COUNT, Chunk, Inspection
from pinch.model.ownership import MIN_COPY_COUNT, Member, Placement
from pinch.model.topology import find_equivalent_holder
from pinch.server.metadata.dataset_audit import CopyCounts, DatasetIndex
from pinch.server.metadata.references import PageLoader, Prefixes, decode_prefixes
from pinch.server.storage.client import ChunkClient, group_by_owner, split_into_batches

FILES_PER_LISTING = 1 << 16
NODE_CONCURRENCY = 32
SILENCE_CHECK_SECONDS = 2
INSPECTION_TIMEOUT_SECONDS = 7 * 86400  # A node may hash its whole disk.
RESCUE_TIMEOUT_SECONDS = 600

T = TypeVar("T")


@dataclass
class Fingerprints:
    """Nodes are indexes into `placement.members`."""

    placement: Placement
    by_dataset: dict[str, dict[int, bytes]] = field(default_factory=dict)  # Dataset ID -> node -> value.
    is_complete: bool = True  # Every live holder has answered.


class AuditClient:
    def __init__(
        self, http: HttpClient, is_responsive: Callable[[str], bool], failed_names: Collection[str]
    ) -> None:
        """is_responsive tells whether the named node has answered its last probe.

        failed_names is a live view of the nodes that report a failed disk.
        """
        self._http = http
        self._is_responsive = is_responsive
        self._failed_names = failed_names

    async def fetch_fingerprints(
        self, placement: Placement, inspection: Inspection, dataset_id: str | None
    ) -> Fingerprints:
        """A dataset_id of None selects all datasets."""
        fingerprints = Fingerprints(placement)
        target = f"fingerprints?inspection={inspection.value}" + (
            f"&dataset={dataset_id}" if dataset_id else ""
        )

        async def fetch_from_node(index: int) -> None:
            member = placement.members[index]
            request = self._http.send_request(
                member.address, "GET", f"/v1/audit/{target}", timeout_seconds=INSPECTION_TIMEOUT_SECONDS
            )
            try:
                values = decode_message(await self._wait_for_node(member, request), dict[str, bytes])
            except PinchError:
                fingerprints.is_complete = False
            else:
                for key, value in values.items():
                    fingerprints.by_dataset.setdefault(key, {})[index] = value

        await run_for_each(fetch_from_node, list_live_holders(placement), NODE_CONCURRENCY)
        return fingerprints

    async def hash_files(self, dataset_id: str, placement: Placement, since: float) -> dict[str, float]:
        """Have every live holder hash its files of the dataset, unless it has done so after `since`.

        Return for the name of each node that has answered a time after which it did. Times are monotonic.
        """
        start_times: dict[str, float] = {}

        async def request_from_node(member: Member) -> None:
            sent_at = time.monotonic()
            request = self._http.send_request(
                member.address,
                "POST",
                f"/v1/audit/hashes/{dataset_id}",
                sent_at - since,
                timeout_seconds=INSPECTION_TIMEOUT_SECONDS,
            )
            with contextlib.suppress(PinchError):
                offset_seconds = decode_message(await self._wait_for_node(member, request), float)
                start_times[member.name] = sent_at + offset_seconds

        # All nodes hash at once, since the slowest one's time would otherwise be multiplied.
        await gather_all(
            request_from_node(placement.members[index]) for index in list_live_holders(placement)
        )
        return start_times

    async def count_copies(
        self, dataset_id: str, index: DatasetIndex, fingerprints: Fingerprints
    ) -> tuple[CopyCounts, bool]:
        """Count only the files on a group's holders, where readers look. Return also whether all answered."""
        placement = fingerprints.placement
        member_indexes = list(fingerprints.by_dataset.get(dataset_id, ()))
        group_count = len(placement.groups)
        held_groups: dict[int, list[int]] = {}
        for group_index, group in enumerate(placement.groups):
            for holder in group.holders:
                held_groups.setdefault(holder, []).append(group_index)
        counts = np.zeros(len(index.prefixes), np.uint8)
        first_holders = np.zeros(len(counts), np.int16)
        mean_file_count = MIN_COPY_COUNT * len(counts) // max(len(member_indexes), 1)
        step = max(256 * FILES_PER_LISTING // max(mean_file_count, FILES_PER_LISTING), 1)
        is_complete = True

        async def iterate_listings(member_index: int) -> AsyncIterator[Prefixes]:
            for start in range(0, 256, step):
                target = f"digests/{dataset_id}?start={start}&stop={start + step}"
                yield decode_prefixes(await self._call_node(placement.members[member_index], target, bytes))

        async def count_files(member_index: int) -> None:
            nonlocal is_complete
            holders = np.full(group_count, -1, np.int16)
            holders[held_groups[member_index]] = [
                find_equivalent_holder(placement.members, placement.groups[group_index], member_index)
                for group_index in held_groups[member_index]
            ]
            try:
                async for listed in iterate_listings(member_index):
                    file_holders = holders[get_group_indexes(listed, group_count)]
                    is_held = file_holders >= 0
                    index.add_copies(counts, first_holders, listed[is_held], file_holders[is_held])
            except PinchError:
                is_complete = False

        await run_for_each(count_files, member_indexes, NODE_CONCURRENCY)
        return counts, is_complete

    async def restore_pages(
        self, dataset_id: str, placement: Placement, pages: list[ChunkReference], load_pages: PageLoader
    ) -> None:
        """A new publish of the source does not restore these if its modification times differ."""
        for index, owned in group_by_owner(placement, pages).items():
            if self._is_responsive((member := placement.members[index]).name):
                with contextlib.suppress(PinchError, OSError):
                    for batch in split_into_batches(owned):
                        contents = await load_pages(batch)
                        chunks = {page: Chunk(page, memoryview(data)) for page, data in contents.items()}
                        node = ChunkClient(self._http, member.address)
                        await self._wait_for_node(
                            member, node.write_chunks(dataset_id, chunks, placement.epoch)
                        )

    async def request_repairs(self, repairs: Mapping[Member, list[bytes]]) -> None:
        """Have each node reconcile the groups of its digest prefixes."""
        await run_for_each(
            lambda member: capture_error(self._call_node(member, "repairs", object, repairs[member])),
            (member for member in repairs if member.is_live),
            NODE_CONCURRENCY,
        )

    async def request_rescues(self, dataset_id: str, placement: Placement, prefixes: Prefixes) -> None:
        """Have each node with a failed disk send those of these chunks that it can read to their owners."""

        async def request_from_node(member: Member) -> None:
            for start in range(0, len(prefixes), MAX_REFERENCE_COUNT):
                batch = prefixes[start : start + MAX_REFERENCE_COUNT].tolist()
                await self._http.send_request(
                    member.address,
                    "POST",
                    f"/v1/audit/rescues/{dataset_id}",
                    [prefix.to_bytes(DIGEST_PREFIX_BYTES) for prefix in batch],
                    timeout_seconds=RESCUE_TIMEOUT_SECONDS,
                )

        members = [member for member in placement.members if member.name in self._failed_names]
        await run_for_each(lambda member: capture_error(request_from_node(member)), members, NODE_CONCURRENCY)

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


def list_live_holders(placement: Placement) -> list[int]:
    """Return indexes into `placement.members`."""
    holders = {index for group in placement.groups for index in group.holders}
    return [index for index in holders if placement.members[index].is_live]


def get_group_indexes(prefixes: Prefixes, group_count: int) -> NDArray[np.intp]:
    """get_group_index for an array."""
    return ((prefixes >> np.uint64(32)) * np.uint64(group_count) >> np.uint64(32)).astype(np.intp)
