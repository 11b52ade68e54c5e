"""The members of a container file, such as a ZIP or tar archive, from the reader's own index of them.

A library that reads members by name holds records of a name and an offset, so no format is decoded.
"""

import posixpath
from collections.abc import Iterator

import numpy as np

from pinch.policy.inference.columns import Array
from pinch.policy.inference.source import Extent, Read
from pinch.policy.inference.targets import Cell, GridTarget, Location
from pinch.worker.lookahead.containers import iterate_container_runs, iterate_own_columns
from pinch.worker.lookahead.sequences import Batch, Content, Sequence, create_batches
from pinch.worker.lookahead.steps import Step

MIN_MEMBER_COUNT, MAX_MEMBER_COUNT = 32, 1 << 17
MIN_STEP_COUNT = 3
MIN_INDEX_BITS = 20
MAX_HEADER_BYTES = 4096  # Between a member's offset and the first read of it. A buffer overruns by as much.


class MemberIndex:
    def __init__(self, path: str, offsets: Array, names: list[str]) -> None:
        """`offsets` ends with the file's size."""
        self._offsets = offsets
        self._last_stop = 0
        base_names = tuple(map(posixpath.basename, names))  # A loop may hold a name without its directory.
        self._target = GridTarget(
            path,
            "members",
            (len(names),),
            (1,),
            self._map_cells,
            names=base_names if len(set(base_names) - {""}) == sum(map(bool, base_names)) else tuple(names),
        )

    def locate_read(self, read: Read) -> list[Location]:
        """Only the first read of a member identifies it."""
        is_continuation, self._last_stop = read.offset == self._last_stop, read.offset + read.length
        rank = int(find_nearest_ranks(self._offsets, np.array(read.offset)))
        if is_continuation or abs(self._offsets[rank] - read.offset) > MAX_HEADER_BYTES:
            return []
        cells: list[Cell] = [(rank,)]
        return [(self._target, cells)]

    def _map_cells(self, cells: list[Cell]) -> Iterator[list[Extent]]:
        for (rank,) in cells:
            start, stop = map(int, self._offsets[rank : rank + 2])
            yield [(self._target.path, start, stop - start + MAX_HEADER_BYTES)]


def find_nearest_ranks(offsets: Array, positions: Array) -> Array:
    ranks = offsets.searchsorted(positions).clip(1, len(offsets) - 2)
    nearest: Array = ranks - (positions - offsets[ranks - 1] < offsets[ranks] - positions)
    return nearest


def find_member_index(batch: Batch, steps: list[Step], file_size: int) -> MemberIndex | None:
    """Return an index of which each of `steps`, which are complete, reads most of one member."""
    if len(steps) < MIN_STEP_COUNT:
        return None
    starts, stops = np.array([step.box[0] for step in steps]).T
    best: tuple[float, Sequence, Array] | None = None
    for sequence in batch.find_ascending_lists():
        if not MIN_MEMBER_COUNT <= len(sequence.bounds) <= MAX_MEMBER_COUNT:
            continue
        if not file_size / 2 < sequence.read_values(sequence.bounds[-1:])[0] < file_size:
            continue
        offsets = np.concatenate([*(part.values for part in read_column(sequence)), [file_size]])
        ranks = find_nearest_ranks(offsets, starts)
        errors, sizes = np.abs(offsets[ranks] - starts), offsets[ranks + 1] - offsets[ranks]
        if errors.max() <= MAX_HEADER_BYTES and (2 * (stops - starts) >= sizes).all():
            bits = float(np.log2(sizes / (2 * errors + 1)).sum())
            best = (bits, sequence, offsets) if bits >= (best[0] if best else MIN_INDEX_BITS) else best
    for column in iterate_own_columns(best[1]) if best else ():
        if best and column.encoding.content is Content.NAME:
            names = [text for part in read_column(column) for text in part.texts]
            if len(names) == len(best[2]) - 1 < 2 * len(set(names)):
                return MemberIndex(steps[-1].path, best[2], names)
    return None


def read_column(sequence: Sequence) -> Iterator[Batch]:
    return create_batches(iterate_container_runs(sequence, sequence.bounds))
