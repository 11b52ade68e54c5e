"""The blocks that this worker has offered to its peers. They stay in their cache slots, unpinned."""

import asyncio
from collections import deque

from pinch.common.errors import NotFoundError
from pinch.model.chunk_request import RangeRequest
from pinch.model.digest import BLOCK_BYTES, hash_block
from pinch.worker.fetch.response import get_digests
from pinch.worker.fetch.transfer import Transfer

MAX_TRANSFER_COUNT = 1024


class SharedBlocks:
    def __init__(self) -> None:
        self._transfers: dict[tuple[str, str], deque[tuple[int, Transfer]]] = {}  # With their block masks.
        self._keys: deque[tuple[str, str]] = deque()  # One for each transfer, oldest first.
        self._progress = asyncio.Event()

    def add_transfer(self, transfer: Transfer, request: RangeRequest) -> None:
        key = request.dataset_id, request.digest_hex
        self._transfers.setdefault(key, deque()).appendleft((request.block_mask, transfer))
        self._keys.append(key)
        if len(self._keys) > MAX_TRANSFER_COUNT:
            oldest_key = self._keys.popleft()
            self._transfers[oldest_key].pop()
            if not self._transfers[oldest_key]:
                del self._transfers[oldest_key]

    def notify_waiters(self) -> None:
        """A transfer has ended."""
        self._progress.set()
        self._progress.clear()

    async def wait_for_blocks(self, request: RangeRequest) -> dict[int, Transfer]:
        """Return the transfer of each block, once none is still being fetched."""
        candidates = self._transfers.get((request.dataset_id, request.digest_hex), ())
        transfers = {}
        for index in range(request.first_block, request.first_block + request.block_count):
            transfer = next((transfer for mask, transfer in candidates if mask >> index & 1), None)
            if transfer is None:
                raise NotFoundError(f"this worker has not fetched block {index}")
            transfers[index] = transfer
        for index, transfer in transfers.items():
            while index in transfer.missing_indexes:
                await self._progress.wait()
        return transfers


def copy_blocks(transfers: dict[int, Transfer]) -> list[bytes]:
    """Return the block table and the blocks."""
    parts = []
    for index, transfer in transfers.items():
        indexes = range(index, index + 1)
        source = transfer.read_spilled_block(index) or transfer.receiver.get_views(indexes)[0]
        block = bytes(source[: transfer.chunk.size - index * BLOCK_BYTES])
        # The slot may hold another block by now, even one of another dataset.
        if hash_block(block) != get_digests(transfer.block_table, indexes):
            raise NotFoundError(f"this worker has evicted block {index}")
        parts.append(block)
    return [transfer.block_table, *parts]
