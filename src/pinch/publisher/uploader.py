"""Stores chunks on both of their owners, and follows the placement as nodes fail."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Collection, Mapping

from pinch.errors import PinchError, UnavailableError
from pinch.model.digest import ChunkReference
from pinch.model.messages import Chunk, PublishRegistration
from pinch.model.ownership import Placement
from pinch.storage.client import ChunkClient, fetch_placement, group_by_owner
from pinch.transport.client import MetadataClient
from pinch.transport.status import StaleEpochError
from pinch.transport.tasks import CoalescedCall, capture_error

PLACEMENT_CHECK_SECONDS = 2
RETRY_DELAY_SECONDS = 0.25

Confirmations = dict[tuple[str, int], set[ChunkReference]]
"""(node name, its value in `Group.owners`) -> chunks that the node holds for as long as that value stays."""

NodeOperation = Callable[[ChunkClient, list[ChunkReference], int], Awaitable[None]]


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

    async def upload_chunks(self, chunks: Mapping[ChunkReference, Chunk]) -> int:
        """Write the chunks that an owner lacks, and return their size."""
        uploaded: set[ChunkReference] = set()

        async def upload(node: ChunkClient, references: list[ChunkReference], epoch: int) -> None:
            missing = await node.confirm_chunks(self._dataset_id, references, epoch)
            await node.write_chunks(self._dataset_id, {item: chunks[item] for item in missing}, epoch)
            uploaded.update(missing)

        await self._apply_to_owners(chunks, upload, {})
        return sum(reference.size for reference in uploaded)

    async def confirm_chunks(
        self, references: Collection[ChunkReference], confirmations: Confirmations
    ) -> tuple[int, set[ChunkReference]]:
        """Return an epoch, and the chunks that are not durable on both of their owners in that epoch."""
        missing: set[ChunkReference] = set()

        async def confirm(node: ChunkClient, owned: list[ChunkReference], epoch: int) -> None:
            missing.update(await node.confirm_chunks(self._dataset_id, owned, epoch))

        try:
            return await self._apply_to_owners(references, confirm, confirmations), missing
        finally:
            for confirmed in confirmations.values():
                confirmed -= missing

    async def _apply_to_owners(
        self, references: Collection[ChunkReference], operation: NodeOperation, done: Confirmations
    ) -> int:
        """Return an epoch in which `done` covers both owners of every reference."""
        deadline = None
        while True:
            placement = self.placement
            tasks = {}
            for index, owned in group_by_owner(placement, references).items():
                name = placement.members[index].name
                keys = {item: (name, placement.get_group(item.digest).owners[index]) for item in owned}
                if pending := {item: key for item, key in keys.items() if item not in done.get(key, ())}:
                    request = self._apply_to_node(placement, index, operation, pending, done)
                    tasks[asyncio.create_task(capture_error(request))] = name
            errors = await self._wait_for_nodes(tasks)
            if not errors:
                return placement.epoch
            if error := next((error for error in errors if not isinstance(error, UnavailableError)), None):
                raise error
            if deadline is None or len(errors) < len(tasks):
                deadline = time.monotonic() + self._timeout_seconds
            if time.monotonic() > deadline:
                raise UnavailableError(
                    f"cannot store chunks on 2 nodes within {self._timeout_seconds:g} s: {errors[0]}"
                )
            if not all(isinstance(error, StaleEpochError) for error in errors):
                await asyncio.sleep(RETRY_DELAY_SECONDS)
            await capture_error(self.refresh_placement())

    async def _apply_to_node(
        self,
        placement: Placement,
        index: int,
        operation: NodeOperation,
        pending: dict[ChunkReference, tuple[str, int]],
        done: Confirmations,
    ) -> None:
        member = placement.members[index]
        if not member.is_live:
            raise UnavailableError(f"{member.name} is dead, and too few nodes are live to replace it")
        await operation(ChunkClient(self._http, member.address), list(pending), placement.epoch)
        for reference, key in pending.items():
            done.setdefault(key, set()).add(reference)

    async def _wait_for_nodes(self, tasks: dict[asyncio.Task[PinchError | None], str]) -> list[PinchError]:
        """Return the errors. A silent node is abandoned as soon as the cluster declares it dead."""
        errors: list[PinchError] = []
        try:
            while tasks and (await asyncio.wait(tasks, timeout=PLACEMENT_CHECK_SECONDS))[1]:
                await capture_error(self.refresh_placement())
                live_names = {member.name for member in self.placement.members if member.is_live}
                for task, name in tasks.items():
                    if name not in live_names and task.cancel():
                        errors.append(UnavailableError(f"{name} is dead"))
        finally:
            for task in tasks:
                task.cancel()
        return errors + [error for task in tasks if not task.cancelled() and (error := task.result())]

    async def _refresh_placement(self) -> None:
        placement = await fetch_placement(self._metadata)
        if placement.epoch > self.placement.epoch:
            self.placement = placement
