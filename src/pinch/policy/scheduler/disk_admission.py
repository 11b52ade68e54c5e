"""Decides whether a block without a predicted use may replace another in a full disk tier.

If reads are spread evenly over more than the cache holds, a replacement costs a write and gains no hit.
That is the case while the blocks that were replaced are read about as often as those that stayed.
"""

from pinch.policy.scheduler.masks import BlockQueue

MIN_HIT_RATIO = 0.5  # The reads of a replaced block, relative to those of a stored one.
MIN_GHOST_HIT_COUNT = 8
SAMPLE_INTERVAL = 8  # One of this many extents is always admitted, so that the measurement continues.


class DiskAdmission:
    def __init__(self, slot_count: int) -> None:
        self.is_content_kept = False
        self._slot_count = slot_count
        self._ghosts = BlockQueue()  # The blocks that were replaced last.
        # Blocks read from disk, from the ghosts, and from anywhere but memory. All are halved together.
        self._hit_count = self._ghost_hit_count = self._read_count = 0
        self._attempt_count = 0

    def admit_extent(self) -> bool:
        self._attempt_count += 1
        return not self.is_content_kept or self._attempt_count % SAMPLE_INTERVAL == 0

    def record_replacement(self, chunk_id: int, mask: int) -> None:
        self._ghosts.add_blocks(chunk_id, mask)
        self._ghosts.truncate(self._slot_count // 2)

    def record_read(self, chunk_id: int, loaded: int, fetched: int) -> None:
        """The two masks have the blocks of a read that came from the disk tier and from the network."""
        self._hit_count += loaded.bit_count()
        self._ghost_hit_count += self._ghosts.remove_blocks(chunk_id, fetched).bit_count()
        self._read_count += (loaded | fetched).bit_count()
        if self._read_count >= self._slot_count // 2:
            min_count = MIN_HIT_RATIO * self._hit_count * self._ghosts.block_count / self._slot_count
            self.is_content_kept = self._ghost_hit_count >= max(min_count, MIN_GHOST_HIT_COUNT)
            self._hit_count //= 2
            self._ghost_hit_count //= 2
            self._read_count //= 2
