"""The coordinates in which a loop's values may be positions: bytes, chunk cells, and files."""

import itertools
import math
import mmap
from collections import OrderedDict
from collections.abc import Callable, Hashable, Iterator, Sequence

from pinch.policy.inference.source import BLOCK_BYTES, Extent
from pinch.policy.inference.targets import GridTarget, LinearTarget
from pinch.policy.predictors.lru import touch_entry

Box = tuple[tuple[int, int], ...]  # (start, stop) on each axis.

MAX_CELL_COUNT = 1024  # Of one step.
MAX_MEMBER_COUNT = 256


class Space:
    is_bytes = False
    tolerance = 1  # How far rounding may move the start of a read.
    miss_cost = 8  # The width of a margin that costs as much as a miss.
    has_names = False  # The `path` of a step is the name of its position.
    merges_threads = False  # A library may read the parts of one step from several threads.

    def __init__(self, key: Hashable, kind: Hashable, sizes: tuple[int, ...]) -> None:
        self.key = key
        self.kind = kind  # Spaces of one kind, such as each subject's recording, are probably read alike.
        self.sizes = sizes

    def list_scales(self, axis: int) -> list[float]:
        """Return the likely distances on `axis` between values that differ by 1."""
        return [1]

    def map_boxes(self, boxes: list[Box]) -> Iterator[list[Extent]]:
        """Yield the extents of each box. It may stop early, to bound the time that it waits for metadata."""
        raise NotImplementedError

    def find_positions(self, names: list[str]) -> list[float]:
        """In a space that `has_names`, return the position of each name, or NaN if it has none."""
        raise NotImplementedError


class ByteSpace(Space):
    is_bytes = True
    tolerance = mmap.PAGESIZE
    miss_cost = 64 * BLOCK_BYTES

    def __init__(self, target: LinearTarget) -> None:
        super().__init__(
            (target.path, target.name), target.name or target.path.rpartition(".")[2], (target.size,)
        )
        self._target = target

    def list_scales(self, axis: int) -> list[float]:
        return [self._target.row_bytes * rate for rate in (1, *self._target.rates)]

    def map_boxes(self, boxes: list[Box]) -> Iterator[list[Extent]]:
        return (list(self._target.map_range(*box[0])) for box in boxes)


class CellSpace(Space):
    def __init__(self, target: GridTarget) -> None:
        super().__init__((target.path, target.name), (target.name, target.chunk_shape), target.grid_shape)
        self.merges_threads = not target.name  # Zarr, as opposed to a dataset of an HDF5 file.
        self.has_names = bool(target.names)
        self._target = target
        self._positions = {name: position for position, name in enumerate(target.names)}

    def find_positions(self, names: list[str]) -> list[float]:
        return [self._positions.get(name, math.nan) for name in names]

    def list_scales(self, axis: int) -> list[float]:
        return [rate / self._target.chunk_shape[axis] for rate in (1, *self._target.rates)]

    def map_boxes(self, boxes: list[Box]) -> Iterator[list[Extent]]:
        groups = [list_cells(box) for box in boxes]
        extents = self._target.map_cells(list(itertools.chain.from_iterable(groups)))
        for cells in groups:
            parts = list(itertools.islice(extents, len(cells)))
            if parts:
                yield list(itertools.chain.from_iterable(parts))
            if len(parts) < len(cells):
                return


class JoinedSpace(Space):
    """Positions within any of several arrays of one kind. Another field of a record selects the array."""

    def __init__(self, model: Space, find_files: Callable[[list[str]], Sequence[object]]) -> None:
        """`find_files` returns None for each path that the version lacks."""
        self._find_files = find_files
        super().__init__(get_joined_key(model.kind), get_joined_key(model.kind), model.sizes)
        self.is_bytes, self.merges_threads = model.is_bytes, model.merges_threads
        self.tolerance, self.miss_cost = model.tolerance, model.miss_cost
        self._members: OrderedDict[str, Space] = OrderedDict()  # By path.

    def add_member(self, path: str, member: Space) -> None:
        self._members.pop(path, None)
        touch_entry(self._members, path, lambda: member, MAX_MEMBER_COUNT)
        self.sizes = tuple(map(max, self.sizes, member.sizes))

    def list_scales(self, axis: int) -> list[float]:
        return next(reversed(self._members.values())).list_scales(axis)

    def map_member_boxes(self, paths: list[str | None], boxes: list[Box]) -> Iterator[list[Extent]]:
        """A plain file that has not been read is taken to have the header and the layout of the last one."""
        model_path, model = next(reversed(self._members.items()))
        is_plain = model.is_bytes and model.key == (model_path, "")
        new_paths = [path for path in dict.fromkeys(paths) if path and path not in self._members and is_plain]
        files = dict(zip(new_paths, self._find_files(new_paths), strict=True)) if new_paths else {}
        for path, box in zip(paths, boxes, strict=True):
            if path and files.get(path):
                _, origin, _ = next(model.map_boxes([((0, 1),)]))[0]
                yield [(path, 0, origin + 1), (path, origin + box[0][0], get_volume(box))]
            elif path and (member := self._members.get(path)):
                sides = tuple(
                    (start, min(stop, size)) for (start, stop), size in zip(box, member.sizes, strict=True)
                )
                yield (
                    next(member.map_boxes([sides]), []) if all(start < stop for start, stop in sides) else []
                )
            else:
                yield []


def get_joined_key(kind: Hashable) -> Hashable:
    return "joined", kind


def list_cells(box: Box) -> list[tuple[int, ...]]:
    return list(itertools.islice(itertools.product(*itertools.starmap(range, box)), MAX_CELL_COUNT))


def get_volume(box: Box) -> int:
    return math.prod(stop - start for start, stop in box)
