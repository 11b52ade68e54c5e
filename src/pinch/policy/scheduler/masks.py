"""Sets of one chunk's blocks as integers, so that an operation on a whole extent costs as much as on a block.

A chunk ID is a block key without its last CHUNK_SHIFT bits. Bit i of a mask is the chunk's block i.
"""

from collections import OrderedDict

from pinch.model.digest import BLOCKS_PER_CHUNK

BLOCK_MASK = BLOCKS_PER_CHUNK - 1
CHUNK_SHIFT = BLOCK_MASK.bit_length()
ALL_BLOCKS = (1 << BLOCKS_PER_CHUNK) - 1
FRAME_BLOCKS = 16  # Long extents start and end at multiples of it, so that their slots stay adjacent.

Blocks = tuple[int, int]  # chunk ID, mask


def split_keys(keys: range) -> list[Blocks]:
    """Return the part of `keys` in each chunk."""
    start, stop, parts = keys.start, keys.stop, []
    while (end := (start | BLOCK_MASK) + 1) < stop:
        parts.append((start >> CHUNK_SHIFT, (1 << end - start) - 1 << (start & BLOCK_MASK)))
        start = end
    if start < stop:
        parts.append((start >> CHUNK_SHIFT, (1 << stop - start) - 1 << (start & BLOCK_MASK)))
    return parts


def get_blocks(keys: range) -> Blocks:
    """`keys` are within one chunk."""
    return keys.start >> CHUNK_SHIFT, (1 << len(keys)) - 1 << (keys.start & BLOCK_MASK)


def get_keys(chunk_id: int, run: int) -> range:
    """`run` is a mask of adjacent blocks."""
    stop = (chunk_id << CHUNK_SHIFT) + run.bit_length()
    return range(stop - run.bit_count(), stop)


def get_first_index(mask: int) -> int:
    return (mask & -mask).bit_length() - 1


def get_first_run(mask: int) -> int:
    return mask & ~(mask + (mask & -mask))


def list_runs(mask: int) -> list[int]:
    runs = []
    while rest := mask & mask + (mask & -mask):
        runs.append(mask ^ rest)
        mask = rest
    if mask:
        runs.append(mask)
    return runs


def take_blocks(mask: int, count: int) -> int:
    """Return the first `count` blocks of `mask`, or all if it has fewer."""
    if mask.bit_count() <= count:
        return mask
    taken = 0
    while count > 0:
        run = get_first_run(mask ^ taken)
        taken |= run & ((run & -run) << count) - 1
        count -= run.bit_count()
    return taken


def get_frame_mask(mask: int) -> int:
    """Return the blocks up to the end of the frame that has the last block of `mask`."""
    return (1 << -(-mask.bit_length() // FRAME_BLOCKS) * FRAME_BLOCKS) - 1


class BlockQueue:
    """A set of blocks that loses those of the least recently added chunk first."""

    def __init__(self) -> None:
        self.block_count = 0
        self._masks: OrderedDict[int, int] = OrderedDict()

    def get_mask(self, chunk_id: int) -> int:
        return self._masks.get(chunk_id, 0)

    def add_blocks(self, chunk_id: int, mask: int) -> None:
        previous = self._masks.pop(chunk_id, 0)
        self._masks[chunk_id] = previous | mask
        self.block_count += (mask & ~previous).bit_count()

    def remove_blocks(self, chunk_id: int, mask: int) -> int:
        """Return those that were present."""
        previous = self._masks.get(chunk_id, 0)
        if mask := mask & previous:
            self.block_count -= mask.bit_count()
            if mask == previous:
                del self._masks[chunk_id]
            else:
                self._masks[chunk_id] = previous ^ mask
        return mask

    def pop_blocks(self, max_count: int) -> Blocks:
        chunk_id, mask = next(iter(self._masks.items()))
        return chunk_id, self.remove_blocks(chunk_id, take_blocks(mask, max_count))

    def truncate(self, max_count: int) -> None:
        while self.block_count > max_count:
            self.pop_blocks(self.block_count - max_count)
