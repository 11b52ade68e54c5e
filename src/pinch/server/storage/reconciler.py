"""Keeps a storage node's groups complete. journal/repair.md has the safety argument."""

import asyncio
import contextlib
import os
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from pinch.common.errors import NotFoundError, PinchError, UnavailableError
from pinch.common.transport.client import HttpClient
from pinch.common.transport.server import convert_disk_error
from pinch.common.transport.status import StaleEpochError
from pinch.common.transport.tasks import (
    FailureLog,
    capture_error,
    gather_all,
    list_task_failures,
    run_for_each,
)
from pinch.model.chunk_request import RangeRequest
from pinch.model.messages import Heartbeat, Inventory, InventoryRequest, Survey, sum_repairs
from pinch.model.migration import MigrationPlan, needs_survey
from pinch.model.ownership import MIN_COPY_COUNT, Member, Placement
from pinch.model.placement import get_group_index
from pinch.model.topology import compute_partitions
from pinch.server.node.disk import is_disk_full
from pinch.server.node.settings import NodeSettings
from pinch.server.storage.chunk_store import ChunkStore
from pinch.server.storage.client import ChunkClient
from pinch.server.storage.epoch import EpochFence
from pinch.server.storage.handoff import Handoff
from pinch.server.storage.peer_router import PeerRouter, RoutedChunkClient
from pinch.server.storage.repair_traffic import CopyTraffic, RepairThrottle
from pinch.server.storage.replication import pull_missing_chunks, select_exposed_chunks
from pinch.server.storage.space import get_disk_space
from pinch.server.storage.survey import SurveySchedule, is_group_unchanged, pull_planned_chunks

GROUP_CONCURRENCY = 4
RETRY_SECONDS, MAX_RETRY_SECONDS = 0.5, 300


def is_union_complete(is_intact: bool, inventories: list[Inventory], silent_holder_count: int) -> bool:
    """Decide whether this node's chunks and `inventories` include every committed chunk that survives.

    Each committed chunk was acknowledged by at least two of the group's holders.
    """
    damaged_count = (not is_intact) + sum(not inventory.is_intact for inventory in inventories)
    return (
        silent_holder_count == 0
        or silent_holder_count + damaged_count <= 1
        or any(inventory.is_reconciled for inventory in inventories)
    )


def is_rebalancing(placement: Placement, group_index: int, member_index: int) -> bool:
    """Return whether this holder is a source or a new owner in a move between nodes that are all live.

    The group has all its copies without that owner's, so its pull can wait.
    """
    group = placement.groups[group_index]
    if not group.sources or not all(placement.members[holder].is_live for holder in group.holders):
        return False
    if (owner_epoch := group.owners.get(member_index)) is None or group.is_deferred:
        return True
    return (
        len(group.sources) + sum(epoch < owner_epoch for epoch in group.owners.values())
        >= placement.copy_count
    )


def count_earlier_holders(placement: Placement, group_index: int, member_index: int) -> int:
    """Count the other live holders that had the group before its move. The fewer, the more exposed it is."""
    group = placement.groups[group_index]
    return sum(
        holder != member_index
        and placement.members[holder].is_live
        and not 0 < group.move_epoch <= group.owners.get(holder, 0)
        for holder in group.holders
    )


@dataclass
class _Queue:
    """Repairs, rebalancing and deletions have separate passes, since one of rebalancing can take days."""

    is_rebalancing: bool
    failures: FailureLog
    traffic: CopyTraffic
    has_work: asyncio.Event = field(default_factory=asyncio.Event)
    current_pass: asyncio.Task[None] | None = None
    error: str = ""


class Reconciler:
    """Its state is never stored, because a disk cannot reveal that it was rolled back."""

    def __init__(
        self,
        settings: NodeSettings,
        store: ChunkStore,
        fence: EpochFence,
        http: HttpClient,
        replica_addresses: Sequence[str] = (),
        get_request_count: Callable[[], int] = lambda: 0,
    ) -> None:
        self._reconciled_groups: dict[int, int] = {}
        self._damaged_groups: set[int] = set()
        throttle = RepairThrottle(get_request_count, settings.tuning.repair_bytes_per_second)
        repairs = _Queue(False, FailureLog("reconciliation"), CopyTraffic(throttle))
        self._handoffs = _Queue(True, FailureLog("handoff"), CopyTraffic(throttle, repairs.traffic))
        self._queues = (
            repairs,
            _Queue(True, FailureLog("rebalancing"), CopyTraffic(throttle, repairs.traffic)),
            self._handoffs,
        )
        self._settings = settings
        self._store = store
        self._fence = fence
        self._http = http
        self._router = PeerRouter(http, replica_addresses)
        self._held_groups: set[int] = set()
        self._owned_groups: dict[int, int] = {}  # Group index -> this node's value in `Group.owners`.
        self._pending_groups: set[int] = set()
        self._rebalancing_groups: set[int] = set()
        self._deferred_groups: set[int] = set()  # Those of _rebalancing_groups whose pull does not run.
        self._suspect_groups: set[int] = set()  # Held ones in which a reader or an audit has missed a chunk.
        self._damage_count = 0
        self._start_id = os.urandom(8).hex()
        self._schedule = SurveySchedule(self._repeat_survey)
        self._has_surplus = False
        loop = asyncio.get_running_loop()
        fence.on_change = self._apply_placement
        store.on_quarantine = lambda digest: loop.call_soon_threadsafe(self._record_damage, digest)
        store.on_missing = lambda digest: loop.call_soon_threadsafe(
            self._schedule_group, get_group_index(digest, len(fence.placement.groups))
        )

    def describe_group(self, selection: InventoryRequest) -> Inventory:
        if selection.group_count != len(self._fence.placement.groups):
            return Inventory({})
        index = selection.group_index
        is_reconciled, is_intact = index in self._reconciled_groups, index not in self._damaged_groups
        return Inventory({}, is_reconciled, is_intact, incarnation=self._get_incarnation())

    def _get_incarnation(self) -> str:
        return f"{self._start_id}-{self._damage_count}"

    def create_heartbeat(self) -> Heartbeat:
        placement, usage = self._fence.placement, self._store.disk.usage
        quarantined_groups = [
            get_group_index(digest, len(placement.groups))
            for digest in self._store.list_quarantined_digests()
        ]
        return Heartbeat(
            self._settings.name,
            len(placement.groups),
            self._reconciled_groups,
            sorted(self._damaged_groups),
            usage.free,
            sum(index in self._held_groups for index in quarantined_groups),
            next((queue.error for queue in self._queues if queue.error), ""),
            task_failures=list_task_failures(),
            disk_space=get_disk_space(self._store.disk),
            disk_bytes=usage.used + usage.free,
            capacity_bytes=self._settings.tuning.capacity_bytes,
            repair=sum_repairs([queue.traffic.create_status() for queue in self._queues]),
            incarnation=self._get_incarnation(),
            surveys=self._schedule.surveys,
        )

    def create_missing_error(self, request: RangeRequest) -> PinchError:
        placement = self._fence.placement
        if request.epoch < placement.epoch:
            return StaleEpochError(f"epoch {request.epoch} is stale; the node is at epoch {placement.epoch}")
        index = get_group_index(bytes.fromhex(request.digest_hex), len(placement.groups))
        if request.epoch > placement.epoch or index not in self._reconciled_groups:
            return UnavailableError("the node lacks the chunk and has not reconciled its group")
        self._schedule_group(index)  # The file may have been deleted from outside.
        return NotFoundError("the node does not have the chunk")

    async def run(self) -> None:
        await gather_all([self._schedule_full_passes(), *map(self._run_queue, self._queues)])

    async def _schedule_full_passes(self) -> None:
        while True:
            await asyncio.sleep(self._settings.tuning.reconcile_interval_seconds)
            self._pending_groups.update(self._owned_groups)
            self._suspect_groups |= self._deferred_groups & self._owned_groups.keys()
            self._has_surplus = bool(self._fence.placement.groups)
            self._wake_queues()

    async def _run_queue(self, queue: _Queue) -> None:
        while True:
            await queue.has_work.wait()
            queue.has_work.clear()
            started_at = time.monotonic()
            queue.current_pass = task = asyncio.create_task(self._run_pass(queue))
            try:
                await asyncio.wait([task])
            finally:
                task.cancel()
            if not task.cancelled():
                if isinstance(error := task.exception(), Exception):
                    queue.failures.record_outcome(error)
                pass_seconds = time.monotonic() - started_at
                await asyncio.sleep(RETRY_SECONDS)
                if queue is self._handoffs and queue.error:  # A retry has the holders hash each kept chunk.
                    with contextlib.suppress(TimeoutError):
                        await asyncio.wait_for(
                            queue.has_work.wait(), min(4 * pass_seconds, MAX_RETRY_SECONDS)
                        )
            # The other queue may finish a failed group, and only a further pass clears the error.
            if self._select_groups(queue) or queue.error or (queue is self._handoffs and self._has_surplus):
                queue.has_work.set()

    def _apply_placement(self, previous: Placement) -> None:
        placement = self._fence.placement
        member_index = placement.member_indexes.get(self._settings.name, -1)
        held_groups = {index for index, group in enumerate(placement.groups) if member_index in group.holders}
        self._owned_groups = {
            index: placement.groups[index].owners[member_index]
            for index in held_groups
            if member_index in placement.groups[index].owners
        }
        if not previous.groups:
            self._damaged_groups = set(held_groups)
            self._has_surplus = bool(placement.groups)
        elif (factor := len(placement.groups) // len(previous.groups)) > 1:  # Groups were split.
            self._damaged_groups = {index for index in held_groups if index // factor in self._damaged_groups}
            self._reconciled_groups = {
                index: epoch
                for index in held_groups
                if (epoch := self._reconciled_groups.get(index // factor))
            }
            self._damage_count += 1  # Discards the results of passes that use the old indexes.
            self._has_surplus = True
        self._has_surplus |= not self._held_groups <= held_groups
        self._held_groups = held_groups
        self._damaged_groups &= held_groups
        self._rebalancing_groups = {
            index for index in held_groups if is_rebalancing(placement, index, member_index)
        }
        self._deferred_groups = {
            index for index in self._rebalancing_groups if placement.groups[index].is_deferred
        }
        self._suspect_groups &= self._rebalancing_groups
        self._reconciled_groups = dict(self._reconciled_groups.items() & self._owned_groups.items())
        if previous.groups:
            self._record_removals(previous)
        self._pending_groups &= self._owned_groups.keys()
        self._pending_groups |= self._schedule.apply_placement(previous, placement, self._owned_groups)
        unreconciled_groups = self._owned_groups.keys() - self._reconciled_groups.keys()
        self._pending_groups |= unreconciled_groups.difference(self._schedule.get_scheduled_groups())
        # The pass may be waiting for a node that is now dead. Its copies are on disk, so little is lost.
        if placement.members != previous.members:
            self._router.clear_failures()
            for queue in self._queues:
                if queue.current_pass is not None:
                    queue.current_pass.cancel()
        self._wake_queues()

    def _wake_queues(self) -> None:
        for queue in self._queues:
            queue.has_work.set()

    def _record_removals(self, previous: Placement) -> None:
        """A removed holder takes its acknowledged copies along, so its successor counts as damaged."""
        placement = self._fence.placement
        removed = {
            index for name, index in previous.member_indexes.items() if name not in placement.member_indexes
        }
        # A removal takes up to 2 epochs. In those that this node has missed, any group may have had the node.
        has_gap = placement.epoch > previous.epoch + 2
        for index in self._owned_groups.keys() - self._reconciled_groups.keys() if removed else ():
            group = previous.groups[index * len(previous.groups) // len(placement.groups)]
            if has_gap or not removed.isdisjoint(group.holders):
                self._damaged_groups.add(index)

    def _record_damage(self, digest: bytes) -> None:
        index = get_group_index(digest, len(self._fence.placement.groups))
        if index in self._held_groups:
            self._damaged_groups.add(index)
            self._reconciled_groups.pop(index, None)
            self._damage_count += 1
            self._schedule_group(index)

    def _schedule_group(self, index: int) -> None:
        if index in self._owned_groups:
            self._pending_groups.add(index)
        if index in self._rebalancing_groups:
            self._suspect_groups.add(index)
        self._wake_queues()

    def _repeat_survey(self, index: int) -> None:
        self._pending_groups.add(index)
        self._wake_queues()

    def _select_groups(self, queue: _Queue) -> set[int]:
        if queue is self._handoffs:
            return set()
        if queue.is_rebalancing:
            return (self._pending_groups & self._rebalancing_groups) - self._deferred_groups
        return (self._pending_groups - self._rebalancing_groups) | (
            (self._damaged_groups | self._suspect_groups) & self._rebalancing_groups
        )

    async def _run_pass(self, queue: _Queue) -> None:
        errors: list[PinchError] = []

        async def try_group(index: int) -> None:
            queue.traffic.started_group_count += 1
            try:
                if not queue.is_rebalancing and index in self._rebalancing_groups:
                    await self._copy_exposed_chunks(index, queue.traffic)
                else:
                    await self._reconcile_group(index, queue.traffic)
            except PinchError as error:
                errors.append(error)
            except OSError as error:
                errors.append(convert_disk_error(self._settings.name, error))

        placement = self._fence.placement
        member_index = placement.member_indexes.get(self._settings.name, -1)
        indexes = sorted(
            self._select_groups(queue),
            key=lambda index: (count_earlier_holders(placement, index, member_index), index),
        )
        queue.traffic.start_pass(len(indexes))
        await run_for_each(try_group, indexes, GROUP_CONCURRENCY)
        if queue is self._handoffs and self._has_surplus:
            epoch = self._fence.placement.epoch
            try:
                handoff = Handoff(self._store, self._fence, self._http, queue.traffic)
                await handoff.delete_surplus_chunks(self._held_groups)
                self._has_surplus = self._fence.placement.epoch != epoch
            except PinchError as error:
                errors.append(error)
            except OSError as error:
                errors.append(convert_disk_error(self._settings.name, error))
        failure = next((error for error in errors if not isinstance(error, StaleEpochError)), None)
        queue.failures.record_outcome(failure)
        queue.error = str(failure or "")

    async def _copy_exposed_chunks(self, index: int, traffic: CopyTraffic) -> None:
        """Pull what lacks a copy without this node's. What it had lost is then on at least two holders."""
        placement, damage_count = self._fence.placement, self._damage_count
        members = [placement.members[holder] for holder in placement.groups[index].holders]
        own_member = placement.members[placement.member_indexes[self._settings.name]]
        peers: dict[ChunkClient, Member] = {
            RoutedChunkClient(self._http, self._router, member): member
            for member in members
            if member.name != self._settings.name
        }
        selection = InventoryRequest(index, len(placement.groups))
        inventories = await gather_all(peer.list_chunks(selection, placement.epoch) for peer in peers)
        copy_count = MIN_COPY_COUNT if own_member.is_full else placement.copy_count
        exposed_chunks = await asyncio.to_thread(
            select_exposed_chunks, dict(zip(peers, inventories, strict=True)), peers, own_member, copy_count
        )
        try:
            await pull_missing_chunks(self._store, exposed_chunks, traffic)
        except OSError as error:
            if is_disk_full(error):  # Once a peer has made the second copy, this node needs none.
                first_digest = (-(-(index << 32) // len(placement.groups))).to_bytes(4)
                nodes = (ChunkClient(self._http, member.address) for member in peers.values())
                await gather_all(capture_error(node.request_repair(first_digest)) for node in nodes)
            raise
        current = self._fence.placement
        # A removal or a split would change the group, and a quarantine the count.
        if self._damage_count == damage_count and (current.members, current.groups[index]) == (
            placement.members,
            placement.groups[index],
        ):
            self._damaged_groups.discard(index)
            self._suspect_groups.discard(index)

    async def _reconcile_group(self, index: int, traffic: CopyTraffic) -> None:
        placement = self._fence.placement
        if (owner_epoch := self._owned_groups.get(index)) is None:
            return
        if needs_survey(placement.groups[index], placement.members):
            await self._survey_group(index, traffic)
            return
        damage_count = self._damage_count
        peers = list(self._connect_live_peers(index).values())
        selection = InventoryRequest(index, len(placement.groups))
        # After a restart, a file may have been truncated without a change of its ctime, as by fsck.
        selection = replace(selection, compares_sizes=index not in self._reconciled_groups)
        digests = await asyncio.to_thread(self._store.compute_group_digests, selection)
        selection = replace(selection, known_digests=digests)
        results = await gather_all(
            capture_error(peer.list_chunks(selection, placement.epoch)) for peer in peers
        )
        inventories = {
            peer: result for peer, result in zip(peers, results, strict=True) if isinstance(result, Inventory)
        }
        await pull_missing_chunks(self._store, inventories, traffic)
        if self._owned_groups.get(index) != owner_epoch or self._damage_count != damage_count:
            return
        self._require_complete_union(placement, index, results)
        self._reconciled_groups[index] = owner_epoch
        self._damaged_groups.discard(index)
        self._pending_groups.discard(index)

    async def _survey_group(self, index: int, traffic: CopyTraffic) -> None:
        """Pull this owner's part of the group's MigrationPlan, and report which sources must stay."""
        placement, damage_count = self._fence.placement, self._damage_count
        group, own_index = placement.groups[index], placement.member_indexes[self._settings.name]
        peers, selection = self._connect_live_peers(index), InventoryRequest(index, len(placement.groups))
        results = await gather_all(peer.list_chunks(selection, placement.epoch) for peer in peers.values())
        own_state = self.describe_group(selection)
        own_inventory = replace(own_state, chunks=await asyncio.to_thread(self._store.list_chunks, selection))
        inventories = dict(zip(peers, results, strict=True)) | {own_index: own_inventory}
        partitions = compute_partitions(placement.members)
        plan = MigrationPlan(group, placement.members, partitions, placement.copy_count)
        holder_sets = await pull_planned_chunks(self._store, plan, own_index, peers, inventories, traffic)
        current = self._fence.placement
        if self._damage_count != damage_count or not is_group_unchanged(placement, current, index):
            return
        self._require_complete_union(placement, index, results)
        kept_sources = plan.select_kept_sources(holder_sets)
        if has_all_chunks := all(own_index in holder_set for holder_set in holder_sets):
            self._reconciled_groups[index] = group.owners[own_index]
        if has_all_chunks or kept_sources is not None:  # What this node lacks is on two other holders.
            self._damaged_groups.discard(index)
        incarnations = {holder: inventory.incarnation for holder, inventory in inventories.items()}
        self._schedule.record_survey(
            index, None if kept_sources is None else Survey(kept_sources, incarnations)
        )
        self._pending_groups.discard(index)

    def _connect_live_peers(self, index: int) -> dict[int, ChunkClient]:
        """Return the group's other holders, by member index."""
        placement = self._fence.placement
        members = {holder: placement.members[holder] for holder in placement.groups[index].holders}
        return {
            holder: RoutedChunkClient(self._http, self._router, member)
            for holder, member in members.items()
            if member.is_live and member.name != self._settings.name
        }

    def _require_complete_union(
        self, placement: Placement, index: int, results: Sequence[Inventory | PinchError]
    ) -> None:
        """`results` are the live peers' responses."""
        members = [placement.members[holder] for holder in placement.groups[index].holders]
        members = [member for member in members if member.name != self._settings.name]
        inventories = [result for result in results if isinstance(result, Inventory)]
        if index not in self._reconciled_groups and not is_union_complete(
            index not in self._damaged_groups, inventories, len(members) - len(inventories)
        ):
            dead_names = ", ".join(member.name for member in members if not member.is_live)
            raise next(
                (result for result in results if isinstance(result, PinchError)),
                UnavailableError(f"waiting for {dead_names}, which may hold the only copy of a chunk"),
            )
