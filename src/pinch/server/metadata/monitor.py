"""Failure detection. Every replica probes every storage node, and any of them may change the placement.

A wrong verdict costs repair traffic, never data, so the replicas need no leader.
"""

import asyncio
import logging
import math
import time
from collections import Counter
from collections.abc import Iterable

from msgspec.structs import replace

from pinch.common.errors import PinchError
from pinch.common.transport.client import HttpClient, decode_message
from pinch.common.transport.status import ConflictError
from pinch.common.transport.tasks import capture_error, gather_all, repeat_forever
from pinch.common.transport.timeouts import scale_timeout
from pinch.model.balancing import update_placement
from pinch.model.capacity import update_capacities
from pinch.model.messages import Heartbeat, Incarnations
from pinch.model.ownership import MIN_COPY_COUNT, Member, Placement
from pinch.model.topology import compute_partitions, count_partitions, find_silent_machine, update_machine_ids
from pinch.server.metadata.catalog import Catalog
from pinch.server.metadata.failure_detector import FailureDetector
from pinch.server.metadata.prober import Prober
from pinch.server.metadata.slow_nodes import SlowNodeDetector
from pinch.server.node.settings import NodeSettings
from pinch.server.storage.epoch import OUTDATED_DISKS_MESSAGE, EpochFence
from pinch.server.storage.speed_probe import SPEED_PROBE_PATH

MAX_PROBES_PER_SECOND = 500
SETTLING_INTERVAL_SECONDS = 10
MIN_PROBE_TIMEOUT_SECONDS = 2
MAX_PROBE_TIMEOUT_SECONDS = 5
MAX_SILENCE_SECONDS = 20  # Above the default failure timeout, so a node is either awaited or dead.
SILENCE_CHECK_SECONDS = 1
MAX_AVOIDED_FRACTION = 1 / 8  # A publisher whose own link is at fault would report every node.

logger = logging.getLogger(__name__)


def count_reconciled_owners(placement: Placement, group_index: int, heartbeats: dict[str, Heartbeat]) -> int:
    return sum(
        heartbeat.reconciled_groups.get(group_index) == owner_epoch
        for index, owner_epoch in placement.groups[group_index].owners.items()
        if (heartbeat := heartbeats.get(placement.members[index].name))
        and heartbeat.group_count == len(placement.groups)
    )


def _count_required_owners(placement: Placement, group_index: int) -> int:
    """If the nodes can hold only two of three copies, a drain ends unless it removes an independent copy."""
    group = placement.groups[group_index]
    owners = [placement.members[index] for index in group.owners]
    machine_ids = {owner.machine_id for owner in owners} - {""}
    has_only_drains = all(
        source.is_draining and source.machine_id in machine_ids
        for source in (placement.members[index] for index in group.sources)
    )
    return len(group.homes) if has_only_drains else placement.copy_count


def find_settled_groups(placement: Placement, heartbeats: dict[str, Heartbeat]) -> dict[int, tuple[int, ...]]:
    """Return the groups whose migration has ended, each with the sources that a survey keeps."""
    incarnations = {placement.member_indexes[name]: item.incarnation for name, item in heartbeats.items()}
    surveyed_groups = {
        index: survey.kept_sources
        for heartbeat in heartbeats.values()
        if heartbeat.epoch == placement.epoch
        for index, survey in heartbeat.surveys.items()
        if index in placement.migrating_groups and survey.incarnations.items() <= incarnations.items()
    }
    return surveyed_groups | {
        index: ()
        for index in placement.migrating_groups
        if count_reconciled_owners(placement, index, heartbeats) >= _count_required_owners(placement, index)
    }


def is_member_full(member: Member, heartbeat: Heartbeat | None) -> bool:
    disk_space = heartbeat.disk_space if heartbeat else "low"
    return disk_space == "full" or (disk_space == "low" and member.is_full)


def update_avoidance(members: list[Member], heartbeats: dict[str, Heartbeat]) -> list[Member]:
    def is_reported(member: Member) -> bool:
        """A replica that cannot reach the node must not undo the others' verdict."""
        heartbeat = heartbeats.get(member.name)
        return heartbeat.is_avoided if heartbeat else member.is_avoided and member.is_live

    reported = [member for member in members if is_reported(member)]
    reported.sort(key=lambda member: not member.is_avoided)
    max_count = min(math.ceil(MAX_AVOIDED_FRACTION * len(members)), max(len(members) - MIN_COPY_COUNT, 0))
    names = {member.name for member in reported[:max_count]}
    if len(reported) > max_count and count_partitions(members) > MIN_COPY_COUNT:
        # A link belongs to a machine, so the nodes of the partition with the most reports count as one.
        partitions = dict(zip((member.name for member in members), compute_partitions(members), strict=True))
        ((partition, _),) = Counter(partitions[member.name] for member in reported).most_common(1)
        names = {member.name for member in reported if partitions[member.name] == partition}
        names.update([member.name for member in reported if member.name not in names][: max_count - 1])
    return [replace(member, is_avoided=member.name in names) for member in members]


class Monitor:
    def __init__(
        self,
        catalog: Catalog,
        fence: EpochFence,
        http: HttpClient,
        peer_addresses: list[str],
        settings: NodeSettings,
    ) -> None:
        self.heartbeats: dict[str, Heartbeat] = {}  # Of the nodes that answered the last probe.
        self.slow_node_detector = SlowNodeDetector(
            lambda: [member for member in fence.placement.members if member.name in self.heartbeats],
            lambda member: http.send_request(member.address, "GET", SPEED_PROBE_PATH),
        )
        self._catalog = catalog
        catalog.rollback_checked.clear()
        self._fence = fence
        self._http = http
        self._peer_addresses = peer_addresses
        self._timeout_seconds = settings.tuning.failure_timeout_seconds
        self._probe_timeout_seconds = min(
            max(self._timeout_seconds / 4, MIN_PROBE_TIMEOUT_SECONDS), MAX_PROBE_TIMEOUT_SECONDS
        )
        self._prober = Prober(settings, self._probe_timeout_seconds)
        self.disk_failures = self._prober.disk_failures
        self.latest_heartbeats = self._prober.latest_heartbeats
        self._detector = FailureDetector(self._timeout_seconds)
        self._epoch = 0
        self._compared_names: set[str] = set()  # Their watermarks have shown no rollback before this start.
        self._next_settling_time = 0.0

    async def run(self) -> None:
        await repeat_forever(self._check_nodes, min(self._timeout_seconds / 10, 1))

    async def probe_nodes(self, placement: Placement) -> dict[str, Heartbeat]:
        """A node answers only once it has reached placement.epoch."""
        return await self._prober.probe_nodes(placement, self._catalog.get_watermark())

    def is_answering(self, name: str) -> bool:
        """Return whether a publisher should wait for the node: it is live and answers, in time or late."""
        silent_seconds = time.monotonic() - self._prober.answer_times.get(name, -math.inf)
        return name in self._fence.placement.live_holders and silent_seconds < scale_timeout(
            MAX_SILENCE_SECONDS
        )

    async def fetch_incarnations(
        self, dataset_id: str, members: Iterable[Member], follows_probes: bool = False
    ) -> Incarnations:
        """The result omits the nodes that fail, or for which is_answering becomes false."""
        target = f"/v1/audit/incarnations/{dataset_id}"
        pending = tasks = {
            member.name: asyncio.create_task(
                capture_error(self._prober.send_request(member, target, follows_probes))
            )
            for member in members
        }
        try:
            while pending and (await asyncio.wait(pending.values(), timeout=SILENCE_CHECK_SECONDS))[1]:
                pending = {
                    name: task for name, task in tasks.items() if not task.done() and self.is_answering(name)
                }
            results = {name: task.result() for name, task in tasks.items() if task.done()}
        finally:
            for task in tasks.values():
                task.cancel()
        return {name: decode_message(body, str) for name, body in results.items() if isinstance(body, bytes)}

    async def check_rollback(self, placement: Placement, heartbeats: dict[str, Heartbeat]) -> None:
        """Raise ConflictError, and freeze the epoch, while a node has seen a later catalog than this one.

        Each change would narrow that gap, which is the only evidence of the rollback.
        """
        if any(heartbeat.epoch > placement.epoch for heartbeat in heartbeats.values()):
            placement = await self._fence.refresh_placement()
        names = {name for name, heartbeat in heartbeats.items() if heartbeat.epoch > placement.epoch}
        names |= self._prober.refusing_names & placement.member_indexes.keys()
        if new_names := heartbeats.keys() - self._compared_names:
            watermark = self._catalog.get_watermark()
            if any(heartbeats[name].watermark > watermark for name in new_names):
                watermark = await self._catalog.read_watermark()
            names.update(name for name in new_names if heartbeats[name].watermark > watermark)
            self._compared_names |= new_names - names
        self._catalog.rollback_message = (
            f"{min(names)} has seen later changes than the metadata replicas have: {OUTDATED_DISKS_MESSAGE}"
            if names
            else ""
        )
        self._catalog.rollback_checked.set()
        if names:
            raise ConflictError(self._catalog.rollback_message)

    def list_responsive_names(self) -> list[str]:
        """Return the nodes that have answered within the failure timeout, in time or late."""
        since = time.monotonic() - self._timeout_seconds
        return [name for name, answered_at in self._prober.answer_times.items() if answered_at > since]

    async def _check_nodes(self) -> None:
        try:
            placement = await self._fence.refresh_placement()
        except PinchError:
            self.heartbeats = {}
            self._detector.clear_failures()  # Without a quorum, nodes cannot reach the current epoch.
            raise
        started_at = time.monotonic()
        if placement.epoch != self._epoch:
            self._epoch, self._next_settling_time = placement.epoch, started_at + SETTLING_INTERVAL_SECONDS
        self.heartbeats = await self.probe_nodes(placement)
        await self.check_rollback(placement, self.heartbeats)
        silent_names = {
            member.name for member in placement.members if member.is_live
        } - self.heartbeats.keys()
        dead_names = self._detector.record_round(
            silent_names,
            self._prober.answer_times,
            started_at,
            time.monotonic(),
            find_silent_machine(placement.members, silent_names),
        )
        if dead_names:
            dead_names = await self._confirm_silence(dead_names)
        dead_names |= self.disk_failures.keys()  # The node's own verdict needs no timeout.
        members = [
            replace(
                member,
                is_live=member.name in self.heartbeats or (member.is_live and member.name not in dead_names),
                is_full=is_member_full(member, self.heartbeats.get(member.name)),
            )
            for member in placement.members
        ]
        members = update_machine_ids(
            members, {name: item.machine_id for name, item in self.heartbeats.items() if item.machine_id}
        )
        late_heartbeats = {
            name: item for name, item in self.latest_heartbeats.items() if self.is_answering(name)
        }
        members = update_avoidance(
            update_capacities(members, self.heartbeats), late_heartbeats | self.heartbeats
        )
        settled_groups = find_settled_groups(placement, self.heartbeats)
        # An epoch change makes publishers and nodes retry, so a long migration settles in batches.
        is_settling_due = (
            started_at >= self._next_settling_time or settled_groups.keys() == placement.migrating_groups
        )
        if members != placement.members or (settled_groups and is_settling_due):
            await self._catalog.change_placement(
                lambda current: (
                    update_placement(current, members, settled_groups)
                    if current.epoch == placement.epoch
                    else None
                )
            )
            for member, previous in zip(members, placement.members, strict=True):
                if member.is_live != previous.is_live:
                    level, state = (logging.INFO, "live") if member.is_live else (logging.WARNING, "dead")
                    logger.log(level, "%s is %s", member.name, state, extra={"storage_node": member.name})
                if member.is_avoided > previous.is_avoided:
                    logger.warning("%s is avoided", member.name, extra={"storage_node": member.name})
                if member.is_full != previous.is_full:
                    level, state = (logging.WARNING, "full") if member.is_full else (logging.INFO, "not full")
                    logger.log(level, "%s is %s", member.name, state, extra={"storage_node": member.name})
        await asyncio.sleep(started_at + len(members) / MAX_PROBES_PER_SECOND - time.monotonic())

    async def _confirm_silence(self, names: set[str]) -> set[str]:
        """Return those of `names` that no peer reaches either."""
        results = await gather_all(
            capture_error(
                self._http.send_request(
                    address, "GET", "/v1/replica/nodes", timeout_seconds=self._probe_timeout_seconds
                )
            )
            for address in self._peer_addresses
        )
        # With a quorum, a peer is running. If none answers, this replica's own connections are at fault.
        if results and not any(isinstance(result, bytes) for result in results):
            return set()
        return names - {
            name for body in results if isinstance(body, bytes) for name in decode_message(body, list[str])
        }
