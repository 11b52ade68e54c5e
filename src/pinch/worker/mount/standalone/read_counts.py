"""Lets a mount's next agent continue the --max-fetch count, without counting a block twice."""

from itertools import islice

from pinch.model.access import get_block_keys
from pinch.model.digest import ChunkReference
from pinch.model.manifest import File
from pinch.policy.scheduler.limit import BlockSet
from pinch.worker.client.reader import AgentClient, VersionReader
from pinch.worker.ipc.messages import AddReadBlocks, Done

BATCH_SIZE = 512  # So that a message fits into one packet.


class CountingReader(VersionReader):
    """Remembers the blocks that it has read. A race of two threads may omit one, which then counts twice."""

    def __init__(self, client: AgentClient, reference: str) -> None:
        super().__init__(client, reference)
        self._read_blocks = BlockSet()
        self._last_keys = range(0)

    def get_fetch_count(self) -> tuple[int, int | None]:
        """Return the distinct bytes read and the limit."""
        read_bytes, max_fetch_bytes = self.client.arena.fetch_counters
        if not (read_bytes or max_fetch_bytes):  # It has published nothing yet.
            return self._read_blocks.size, None
        return max(read_bytes, self._read_blocks.size), max_fetch_bytes  # It may not have seen the last hits.

    def adopt_agent(self, other: VersionReader) -> None:
        channel = other.client.get_thread_state().channel
        masks, page_ids = self._read_blocks.encode_masks(), iter(self._read_blocks.list_page_ids())
        while any(batches := (list(islice(masks, BATCH_SIZE)), list(islice(page_ids, BATCH_SIZE)))):
            channel.call(AddReadBlocks(*batches), Done)
        super().adopt_agent(other)

    def read(self, file: File, offset: int, length: int, stream: int = 0) -> bytes:
        data = super().read(file, offset, length, stream)
        self._count_read(file, offset, len(data))
        return data

    def read_if_cached(self, file: File, offset: int, length: int, stream: int = 0) -> bytes | None:
        data = super().read_if_cached(file, offset, length, stream)
        self._count_read(file, offset, len(data or b""))
        return data

    def read_into_if_cached(
        self, file: File, offset: int, destination: memoryview, stream: int, peeked_bytes: int = 0
    ) -> int | None:
        length = super().read_into_if_cached(file, offset, destination, stream, peeked_bytes)
        self._count_read(file, offset, length or 0)
        return length

    def record_read(self, file: File, offset: int, length: int, stream: int) -> None:
        super().record_read(file, offset, length, stream)
        self._count_read(file, offset, length)

    def _fetch_page_data(self, chunk: ChunkReference) -> bytes:
        data = super()._fetch_page_data(chunk)
        self._read_blocks.add_page(chunk)
        return data

    def _count_read(self, file: File, offset: int, length: int) -> None:
        if length and not file.is_inline:
            keys = get_block_keys(file.ordinal, offset, length)
            if keys != self._last_keys:
                self._last_keys = keys
                self._read_blocks.add_blocks(keys, file.entry.size)
