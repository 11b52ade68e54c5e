"""How many blocks may wait for the scratch disk. A rented one can be several times slower than the link."""

MIN_BACKLOG_BLOCKS, MAX_BACKLOG_BLOCKS = 32, 256  # A fast disk reads further extents while the agent hashes.
GROWTH_PER_BLOCK = 1 / 16


class DiskSpeed:
    def __init__(self) -> None:
        self._backlog_blocks: float = 2 * MAX_BACKLOG_BLOCKS  # A single slow job does not make the disk slow.

    @property
    def max_backlog_blocks(self) -> int:
        return min(int(self._backlog_blocks), MAX_BACKLOG_BLOCKS)

    @property
    def is_slow(self) -> bool:
        """Whether a full backlog would take longer than a fetch."""
        return self._backlog_blocks < MAX_BACKLOG_BLOCKS

    def record_job(self, block_count: int, seconds: float, max_seconds: float) -> None:
        if seconds > max_seconds:
            factor = (max_seconds / seconds) ** min(block_count / self.max_backlog_blocks, 1)
            self._backlog_blocks = max(self._backlog_blocks * factor, MIN_BACKLOG_BLOCKS)
        else:
            grown_blocks = self._backlog_blocks + GROWTH_PER_BLOCK * block_count
            self._backlog_blocks = min(grown_blocks, 2 * MAX_BACKLOG_BLOCKS)
