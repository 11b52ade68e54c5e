"""Stores chunks on all of their owners, and follows the placement as nodes fail, fill or lag."""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Iterable, Mapping
from dataclasses import dataclass, field

from pinch.common.errors import PinchError, UnavailableError
from pinch.common.transport.client import MetadataClient
from pinch.common.transport.status import DiskFullError, StaleEpochError
from pinch.common.transport.tasks import CoalescedCall, capture_error
from pinch.common.transport.timeouts import scale_timeout
from pinch.model.digest import ChunkReference
from pinch.model.messages import Chunk, Incarnations, PublishRegistration
from pinch.model.ownership import MAX_GROUP_COUNT, Group, Member, Placement
from pinch.model.placement import get_group_index
from pinch.server.storage.client import ChunkClient, fetch_placement
from pinch.tools.publisher.stragglers import StragglerDetector

PLACEMENT_CHECK_SECONDS = 2
RETRY_DELAY_SECONDS = 0.25
MIN_STRAGGLER_DELAY_SECONDS = 2
MIN_AVOIDANCE_SECONDS = 20
NODE_CONCURRENCY = 256
REFERENCES_PER_OPERATION = 1024
MAX_RECENT_CHUNK_COUNT = 1 << 14

Confirmation = tuple[int, str, int]
"""(bucket, node name, the node's value in `Group.owners`). It holds for as long as that value stays."""

Buckets = Mapping[int, list[ChunkReference]]
"""Chunks by their group at MAX_GROUP_COUNT. A retry's cost then depends on buckets, not on chunks."""

NodeOperation = Callable[[ChunkClient, list[Confirmation], int], Awaitable[None]]


def create_buckets(references: Iterable[ChunkReference]) -> Buckets:
    buckets: dict[int, list[ChunkReference]] = {}
    for reference in references:
        buckets.setdefault(get_group_index(reference.digest, MAX_GROUP_COUNT), []).append(reference)
    return buckets


def get_bucket_group(placement: Placement, bucket: int) -> Group:
    return placement.groups[bucket * len(placement.groups) // MAX_GROUP_COUNT]


def _list_avoided_names(placement: Placement) -> set[str]:
    return {member.name for member in placement.members if member.is_avoided}


@dataclass
class _Progress:
    """Of one operation on the owners of some buckets."""

    started_at: float = 0
    durations: dict[str, float] = field(default_factory=dict)  # Of the nodes that have succeeded, by name.
    pending_names: set[str] = field(default_factory=set)


class Uploader:
    def __init__(
        self, metadata: MetadataClient, registration: PublishRegistration, timeout_seconds: float
    ) -> None:
        """An operation fails when it has been retried without progress for timeout_seconds."""
        self.placement = registration.placement
        self.refresh_placement = CoalescedCall(self._refresh_placement)
        self._metadata = metadata
        self._http = metadata.http.with_token(registration.capability)
        self._dataset_id = registration.dataset_id
        self._timeout_seconds = timeout_seconds
        self._recent_chunks: set[ChunkReference] = set()  # A chunk of zeros may recur a million times.
        self._stragglers = StragglerDetector(
            time.monotonic(), scale_timeout(MIN_STRAGGLER_DELAY_SECONDS), scale_timeout(timeout_seconds / 4)
        )
        self._incarnations: Incarnations = {}  # Of each node's oldest confirmation.
        self._reported_at: dict[str, float] = {}  # Monotonic, by node name.

    async def upload_chunks(self, chunks: Mapping[ChunkReference, Chunk]) -> int:
        """Write the chunks of which an owner has no valid copy, and return their size."""
        uploaded = await self._verify_replicas(set(chunks), chunks)
        self._remember_chunks(chunks)
        return sum(reference.size for reference in uploaded)

    async def find_missing_chunks(self, references: set[ChunkReference]) -> set[ChunkReference]:
        """Return the chunks of which an owner has no valid copy."""
        missing = await self._verify_replicas(references, None)
        self._remember_chunks(references - missing)
        return missing

    async def confirm_chunks(
        self, buckets: Buckets, confirmations: set[Confirmation], upload_epoch: int
    ) -> tuple[int, set[ChunkReference]]:
        """Return an epoch, and the chunks that are not durable on all of their owners in that epoch.

        The uploads began in upload_epoch. They verified the copies of the nodes that have been owners since.
        """
        missing: set[ChunkReference] = set()
        self._recent_chunks.clear()
        if not confirmations:
            self._incarnations.clear()

        async def confirm(node: ChunkClient, pending: list[Confirmation], epoch: int) -> None:
            for verifies in (False, True):
                references = [
                    reference
                    for bucket, _, owner_epoch in pending
                    if (owner_epoch > upload_epoch) == verifies
                    for reference in buckets[bucket]
                ]
                missing.update(await node.confirm_chunks(self._dataset_id, references, epoch, verifies))
            self._incarnations.setdefault(pending[0][1], node.incarnation)

        epoch = await self._apply_to_owners(buckets, confirm, confirmations)
        incomplete_buckets = create_buckets(missing)
        confirmations -= {
            confirmation for confirmation in confirmations if confirmation[0] in incomplete_buckets
        }
        return epoch, missing

    def select_incarnations(self, buckets: Buckets) -> Incarnations:
        """Return those on which the result of confirm_chunks depends."""
        owners = {index for bucket in buckets for index in get_bucket_group(self.placement, bucket).owners}
        names = {self.placement.members[index].name for index in owners}
        return {name: value for name, value in self._incarnations.items() if name in names}

    async def _verify_replicas(
        self, references: set[ChunkReference], chunks: Mapping[ChunkReference, Chunk] | None
    ) -> set[ChunkReference]:
        """Return the references of which an owner had no valid copy. With `chunks`, write those copies."""
        buckets = create_buckets(references - self._recent_chunks)
        all_missing: set[ChunkReference] = set()

        async def verify(node: ChunkClient, confirmations: list[Confirmation], epoch: int) -> None:
            owned = [item for bucket, _, _ in confirmations for item in buckets[bucket]]
            missing = await node.confirm_chunks(self._dataset_id, owned, epoch, verifies=True)
            if chunks is not None:
                await node.write_chunks(self._dataset_id, {item: chunks[item] for item in missing}, epoch)
            all_missing.update(missing)

        await self._apply_to_owners(buckets, verify, set())
        return all_missing

    def _remember_chunks(self, references: Iterable[ChunkReference]) -> None:
        if len(self._recent_chunks) > MAX_RECENT_CHUNK_COUNT:
            self._recent_chunks.clear()
        self._recent_chunks.update(references)

    async def _apply_to_owners(
        self, buckets: Buckets, operation: NodeOperation, done: set[Confirmation]
    ) -> int:
        """Return an epoch in which `done` covers all owners of every bucket."""
        progress = _Progress()
        reporter = asyncio.create_task(self._report_stragglers(progress))
        try:
            return await self._retry_on_owners(buckets, operation, done, progress)
        finally:
            reporter.cancel()

    async def _report_stragglers(self, progress: _Progress) -> None:
        """The next placement then has substitutes for them."""
        while True:
            await asyncio.sleep(RETRY_DELAY_SECONDS)
            now = time.monotonic()
            for name in self._stragglers.find_stragglers(
                progress.started_at, progress.durations, progress.pending_names, now
            ):
                if now - self._reported_at.get(name, -math.inf) > MIN_AVOIDANCE_SECONDS / 4:
                    self._reported_at[name] = now
                    seconds = max(MIN_AVOIDANCE_SECONDS, int(now - self._stragglers.started_at))
                    path = f"/v1/nodes/{name}/avoidance"
                    await capture_error(self._metadata.send_request("PUT", path, seconds, retry_seconds=10))

    async def _retry_on_owners(
        self, buckets: Buckets, operation: NodeOperation, done: set[Confirmation], progress: _Progress
    ) -> int:
        async def apply_to_node(member: Member, pending: list[Confirmation], epoch: int) -> None:
            if not member.is_live:
                raise UnavailableError(f"{member.name} is dead, and too few nodes are live to replace it")
            async with node_slots:
                while pending:
                    confirmations = []
                    reference_count = 0
                    while pending and reference_count < REFERENCES_PER_OPERATION:
                        confirmations.append(pending.pop())
                        reference_count += len(buckets[confirmations[-1][0]])
                    try:
                        await operation(ChunkClient(self._http, member.address), confirmations, epoch)
                    except DiskFullError as error:
                        if not member.is_full:  # The next placement replaces it, if any node can.
                            raise UnavailableError(str(error)) from None
                        raise DiskFullError(
                            f"cannot store chunks on 2 nodes in different failure domains: {error}"
                        ) from None
                    done.update(confirmations)
            progress.pending_names.discard(member.name)
            progress.durations[member.name] = seconds = time.monotonic() - progress.started_at
            self._stragglers.record_duration(member.name, seconds)

        node_slots = asyncio.Semaphore(NODE_CONCURRENCY)
        deadline = None
        while True:
            self._stragglers.record_placement(placement := self.placement)
            pending: dict[Member, list[Confirmation]] = {}
            for bucket in buckets:
                for index, owner_epoch in get_bucket_group(placement, bucket).owners.items():
                    member = placement.members[index]
                    if (confirmation := (bucket, member.name, owner_epoch)) not in done:
                        pending.setdefault(member, []).append(confirmation)
            names = {member.name for member in pending}
            if not names <= progress.pending_names:  # A new owner is not late for the earlier attempts.
                progress.started_at, progress.durations = time.monotonic(), {}
            progress.pending_names = names
            tasks = {
                asyncio.create_task(capture_error(apply_to_node(member, items, placement.epoch))): member.name
                for member, items in pending.items()
            }
            errors = await self._wait_for_nodes(tasks, placement)
            if not errors:
                return placement.epoch
            if error := next((error for error in errors if not isinstance(error, UnavailableError)), None):
                raise error
            if deadline is None or len(errors) < len(tasks):
                deadline = time.monotonic() + self._timeout_seconds
            if not all(isinstance(error, StaleEpochError) for error in errors):
                await asyncio.sleep(RETRY_DELAY_SECONDS)
            await capture_error(self.refresh_placement())
            # A new placement is always tried: this process may have been paused, or the node just replaced.
            if time.monotonic() > deadline and self.placement is placement:
                raise UnavailableError(
                    f"cannot store chunks on 2 nodes within {self._timeout_seconds:g} s: {errors[0]}"
                )

    async def _wait_for_nodes(
        self, tasks: dict[asyncio.Task[PinchError | None], str], placement: Placement
    ) -> list[PinchError]:
        """Return the errors. A node is abandoned once it is dead, or avoided since `placement`."""
        errors: list[PinchError] = []
        silence_count = done_count = 0
        try:
            while tasks and (await asyncio.wait(tasks, timeout=PLACEMENT_CHECK_SECONDS))[1]:
                is_answered = await self._try_refresh_placement()
                earlier_count, done_count = done_count, sum(task.done() for task in tasks)
                if is_answered or done_count > earlier_count:
                    silence_count = 0
                # Two attempts, since this process may have been paused during one.
                elif (silence_count := silence_count + 1) == 2:
                    raise UnavailableError(
                        f"no node of the cluster has answered for {self._timeout_seconds:g} s"
                    )
                live_names = {member.name for member in self.placement.members if member.is_live}
                avoided_names = _list_avoided_names(self.placement) - _list_avoided_names(placement)
                for task, name in tasks.items():
                    if name not in live_names and task.cancel():
                        errors.append(UnavailableError(f"{name} is dead"))
                    elif name in avoided_names and task.cancel():
                        errors.append(StaleEpochError(f"{name} is slow or unreachable"))
        finally:
            for task in tasks:
                task.cancel()
        return errors + [error for task in tasks if not task.cancelled() and (error := task.result())]

    async def _try_refresh_placement(self) -> bool:
        """Return False if the metadata replicas give no answer for half of the timeout."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._timeout_seconds / 2):
                while isinstance(await capture_error(self.refresh_placement()), UnavailableError):
                    await asyncio.sleep(RETRY_DELAY_SECONDS)
                return True
        return False

    async def _refresh_placement(self) -> None:
        placement = await fetch_placement(self._metadata)
        if placement.epoch > self.placement.epoch:
            self.placement = placement
