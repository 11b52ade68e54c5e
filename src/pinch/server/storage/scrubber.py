"""Verifies every stored chunk at a limited rate. The store quarantines those that fail."""

import asyncio
import time

import msgspec

from pinch.common.system.files import write_private_file
from pinch.common.transport.tasks import RateLimiter
from pinch.model.digest import BLOCK_BYTES
from pinch.model.messages import InventoryRequest
from pinch.server.node.disk import is_disk_fault
from pinch.server.node.settings import Tuning
from pinch.server.storage.chunk_store import ChunkStore

POSITION_FILE_NAME = "scrub.json"


class ScrubPosition(msgspec.Struct):
    """Stored, so that a node that restarts often still finishes its passes."""

    started_at: float = 0  # Unix time.
    next_first_byte: int = 256
    format_version: int = 1


def load_scrub_position(store: ChunkStore) -> ScrubPosition:
    try:
        return msgspec.json.decode(
            (store.data_directory / POSITION_FILE_NAME).read_bytes(), type=ScrubPosition
        )
    except (OSError, ValueError):
        return ScrubPosition()


def _save_scrub_position(store: ChunkStore, position: ScrubPosition) -> None:
    try:
        with store.disk.open_data_directory() as directory:
            write_private_file(directory / POSITION_FILE_NAME, msgspec.json.encode(position))
    except OSError as error:
        if is_disk_fault(error):  # A full disk only makes a later process repeat some chunks.
            raise


async def run_scrub_pass(store: ChunkStore, tuning: Tuning, position: ScrubPosition | None = None) -> None:
    """Finish the interrupted pass, or wait until the next one is due and run it.

    `position` is updated in place, and defaults to the saved one.
    """
    await asyncio.to_thread(store.restore_quarantined_chunks)
    position = position or await asyncio.to_thread(load_scrub_position, store)
    if position.next_first_byte >= 256:
        interval = tuning.scrub_interval_seconds
        await asyncio.sleep(min(position.started_at + interval - time.time(), interval))
        position.started_at, position.next_first_byte = time.time(), 0
    limiter = RateLimiter(tuning.scrub_bytes_per_second)
    saved_at = time.monotonic()
    for first_byte in sorted(await asyncio.to_thread(store.list_first_bytes)):
        if first_byte < position.next_first_byte:
            continue
        chunks = await asyncio.to_thread(store.list_chunks, InventoryRequest(first_byte, 256))
        for dataset_id, references in chunks.items():
            for reference in references:
                await limiter.acquire_bytes(max(reference.size, BLOCK_BYTES))  # A small file costs a seek.
                await asyncio.to_thread(store.read_chunk, dataset_id, reference.digest, True)
        if time.monotonic() - saved_at > 10:
            saved_at = time.monotonic()
            position.next_first_byte = first_byte + 1
            await asyncio.to_thread(_save_scrub_position, store, position)
    position.next_first_byte = 256
    await asyncio.to_thread(_save_scrub_position, store, position)
