"""Predicts chunk files whose paths hold their coordinates, such as Zarr's 4.0.17 and c/4/0/17."""

import re
from collections import OrderedDict, deque
from collections.abc import Iterator

from pinch.model.access import Access, Extent
from pinch.model.digest import count_blocks
from pinch.policy.inference.shifts import MIN_CONFIDENT_COUNT, Cell, Shift, find_shift
from pinch.policy.predictors.base import Context, Priority, is_covered, wait_for_pages
from pinch.policy.predictors.listing import MAX_FILE_BYTES
from pinch.policy.predictors.lru import touch_entry
from pinch.policy.predictors.paths import DIGITS, MAX_NUMBER_DIGITS, get_kind
from pinch.policy.scheduler.plan import Plan, Prediction

HISTORY_LENGTH = 256
MAX_GRID_COUNT = 16
MAX_INITIAL_BLOCKS = 256
CHUNK_KEY = re.compile(rb"(?<![^/])(?:\d+/)*[^/]*$")  # A name, and the numbered directories above it.


def split_path(path: bytes) -> tuple[bytes, bytes]:
    """Return the array's directory, with its slash, and the chunk's key."""
    key = CHUNK_KEY.findall(path)[0]
    return path.removesuffix(key), key


def parse_cell(key: bytes) -> Cell:
    return tuple(int(number) for number in DIGITS.findall(key) if len(number) <= MAX_NUMBER_DIGITS)


def format_key(example: bytes, cell: Cell) -> bytes:
    """Return `example` with the coordinates of `cell`, keeping its zero padding."""
    parts = DIGITS.split(example)
    for index, number in zip(range(1, len(parts), 2), cell, strict=False):
        parts[index] = b"%0*d" % (len(parts[index]) if parts[index].startswith(b"0") else 1, number)
    return b"".join(parts)


class GridPredictor:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._histories: OrderedDict[tuple[bytes, bytes, int], deque[Cell]] = OrderedDict()
        self._plans: dict[int, Plan] = {}  # By axis.

    def observe(self, access: Access, matched_plans: list[Plan]) -> None:
        scheduler, file = self._context.scheduler, access.file
        if access.offset or file.entry.size > MAX_FILE_BYTES:
            return
        directory, key = split_path(file.path)
        if len(cell := parse_cell(key)) < 2:
            return
        grid = directory, get_kind(key), len(cell)
        history = touch_entry(self._histories, grid, lambda: deque(maxlen=HISTORY_LENGTH), MAX_GRID_COUNT)
        history.append(cell)
        if (
            not scheduler.was_read_absent
            or is_covered(matched_plans, Priority.STRIDE)
            or any(plan in self._plans.values() for plan in matched_plans)
            or not any(run.is_whole_file for run in self._context.runs.get_kind_runs(file))
            or (shift := find_shift(list(history), scheduler.stream_count)) is None
        ):
            return
        if shift.axis in self._plans:
            scheduler.cancel_plan(self._plans[shift.axis])
        blocks = min(shift.confident_count * count_blocks(file.entry.size), MAX_INITIAL_BLOCKS)
        self._plans[shift.axis] = self._context.start_plan(
            Prediction(
                "grid",
                Priority.STRIDE,
                self._iterate_files(directory, key, shift),
                blocks,
                ignores_source_accuracy=shift.score >= MIN_CONFIDENT_COUNT,
                min_window_blocks=blocks,
                waste_penalty=1,
            )
        )

    def _iterate_files(self, directory: bytes, example: bytes, shift: Shift) -> Iterator[Extent | None]:
        for cells in shift.iterate_rounds():
            has_file = False
            for cell in cells:
                path = directory + format_key(example, cell)
                if file := (yield from wait_for_pages(self._context.manifest.find_file, path)):
                    has_file = True
                    yield file, 0, min(file.entry.size, MAX_FILE_BYTES)
            if not has_file:
                return
