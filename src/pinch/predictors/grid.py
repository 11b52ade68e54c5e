"""Predicts a box of a chunk grid whose coordinates are in the file names, such as Zarr 2's 4.0.17.

The reader repeats one slab of the box along an axis. Neither listing order nor directories show that.
"""

import itertools
from collections import OrderedDict, deque
from collections.abc import Iterator

from pinch.model.access import Access, Extent
from pinch.model.digest import count_blocks
from pinch.model.manifest import File, join_path
from pinch.predictors.base import Context, Priority, is_covered, wait_for_pages
from pinch.predictors.listing import MAX_FILE_BYTES
from pinch.predictors.lru import touch_entry
from pinch.predictors.paths import DIGITS, MAX_NUMBER_DIGITS, get_kind
from pinch.scheduler.plan import Plan, Prediction

HISTORY_LENGTH = 256
MAX_GRID_COUNT = 16
MAX_INTERLEAVED_COUNT = 4  # Per stream: the reads of other slabs between two reads of one slab.
INITIAL_FILE_COUNT = 8
MAX_INITIAL_BLOCKS = 128

Point = tuple[int, ...]


def parse_point(path: bytes) -> Point:
    numbers = DIGITS.findall(path.rpartition(b"/")[2])
    return tuple(int(number) for number in numbers if len(number) <= MAX_NUMBER_DIGITS)


def format_path(example: bytes, point: Point) -> bytes:
    """Return `example` with the coordinates of `point`, keeping its zero padding."""
    directory, _, name = example.rpartition(b"/")
    parts = DIGITS.split(name)
    for index, number in zip(range(1, len(parts), 2), point, strict=False):
        parts[index] = b"%0*d" % (len(parts[index]) if parts[index].startswith(b"0") else 1, number)
    return join_path(directory, b"".join(parts))


def shift_point(point: Point, axis: int, distance: int) -> Point:
    return (*point[:axis], point[axis] + distance, *point[axis + 1 :])


def find_slab(points: list[Point], axis: int, step: int, max_gap: int) -> list[Point]:
    """Return, in order of use, the last visit of the slab that precedes the last point's along `axis`."""
    neighbor = shift_point(points[-1], axis, -step)
    slab: list[Point] = []
    gap = 0
    for point in reversed(points):
        if point[: axis + 1] == neighbor[: axis + 1]:
            slab.append(point)
            gap = 0
        elif point[: axis + 1] != points[-1][: axis + 1] and (gap := gap + 1) > max_gap:
            break
    return slab[::-1] if neighbor in slab else []


class GridPredictor:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._histories: OrderedDict[tuple[bytes, bytes], deque[Point]] = OrderedDict()
        self._plans: dict[tuple[int, int], Plan] = {}  # By axis and step.

    def observe(self, access: Access, matched_plans: list[Plan]) -> None:
        scheduler, file = self._context.scheduler, access.file
        if access.offset or file.entry.size > MAX_FILE_BYTES or len(point := parse_point(file.path)) < 2:
            return
        key = file.path.rpartition(b"/")[0], get_kind(file.path)
        history = touch_entry(self._histories, key, lambda: deque(maxlen=HISTORY_LENGTH), MAX_GRID_COUNT)
        history.append(point)
        if not scheduler.was_read_absent or is_covered(matched_plans, Priority.STRIDE):
            return
        if not any(run.is_whole_file for run in self._context.runs.get_kind_runs(file)):
            return
        points = list(history)
        max_gap = MAX_INTERLEAVED_COUNT * (scheduler.stream_count - 1)
        for axis, step in itertools.product(range(len(point)), (1, -1)):
            if self._plans.get((axis, step)) in matched_plans:
                return
            if slab := find_slab(points, axis, step, max_gap):
                self._start_plan(file, axis, step, slab, set(points[-len(slab) - max_gap - 1 :]))
                return

    def _start_plan(
        self, file: File, axis: int, step: int, slab: list[Point], read_points: set[Point]
    ) -> None:
        if (axis, step) in self._plans:
            self._context.scheduler.cancel_plan(self._plans[axis, step])
        file_count = max(len(slab), INITIAL_FILE_COUNT)
        blocks = min(file_count * count_blocks(file.entry.size), MAX_INITIAL_BLOCKS)
        extents = self._iterate_slabs(file.path, axis, step, slab, read_points)
        self._plans[axis, step] = self._context.start_plan(
            Prediction("grid", Priority.STRIDE, extents, blocks, min_window_blocks=blocks, waste_penalty=1)
        )

    def _iterate_slabs(
        self, example: bytes, axis: int, step: int, slab: list[Point], read_points: set[Point]
    ) -> Iterator[Extent | None]:
        for distance in itertools.count(step, step):
            has_file = False
            for point in (shift_point(point, axis, distance) for point in slab):
                file = yield from wait_for_pages(
                    self._context.manifest.find_file, format_path(example, point)
                )
                has_file |= file is not None
                if file is not None and point not in read_points:
                    yield file, 0, min(file.entry.size, MAX_FILE_BYTES)
            if not has_file:
                return
