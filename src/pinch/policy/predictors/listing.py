"""Predicts whole files that are read at a constant step through the listing, in either direction.

Thread pools such as dask's visit the chunk files of an array like this, slightly out of order. A reader that
filters the listing gets every file, if the skipped ones cost less link time than its misses would.
"""

import itertools
from collections import OrderedDict, deque
from collections.abc import Callable, Hashable, Iterator

from pinch.model.access import Access, Extent
from pinch.model.digest import CHUNK_BYTES, count_blocks
from pinch.model.manifest import File
from pinch.policy.predictors.base import Context, Priority, is_covered, wait_for_pages
from pinch.policy.predictors.lru import touch_entry
from pinch.policy.predictors.paths import get_family, get_kind
from pinch.policy.scheduler.plan import Plan, Prediction

STEP_FILE_COUNT = 5
SUBSET_FILE_COUNT = 8
MIN_FILE_COUNT = 4
MAX_STEP = 64
MAX_GROUP_COUNT = 128
MAX_FOREIGN_COUNT = 8  # Consecutive files of other groups, such as sidecars, that a plan passes.
MAX_SUBSET_BLOCKS = 32  # Fetched for each file that is read.
MAX_FILE_BYTES = 4 * CHUNK_BYTES
INITIAL_FILE_COUNT = 3
GROUPINGS: tuple[Callable[[bytes], Hashable], ...] = (get_kind, get_family)


def find_step(ordinals: list[int]) -> int | None:
    """Return the signed step of ordinals that are evenly spaced once sorted, but for one that is late."""
    gaps = sorted(second - first for first, second in itertools.pairwise(sorted(ordinals)))
    step = gaps[0]
    if not 0 < step <= MAX_STEP or gaps[-2] != step or gaps[-1] not in (step, 2 * step):
        return None
    trend = sum(ordinals[-2:]) - sum(ordinals[:2])
    return None if not trend else step if trend > 0 else -step


def find_mean_gap(ordinals: list[int]) -> float | None:
    """Return the signed mean gap of a full history that moves in one direction, without its largest gap."""
    gaps = sorted((second - first for first, second in itertools.pairwise(ordinals)), key=abs)
    if len(ordinals) < SUBSET_FILE_COUNT or min(gaps) < 0 < max(gaps):
        return None
    return sum(gaps[:-1]) / len(gaps[:-1])


class ListingPredictor:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._ordinals: OrderedDict[Hashable, deque[int]] = OrderedDict()  # By kind, and by family.
        self._plans: deque[Plan] = deque()

    def observe(self, access: Access, matched_plans: list[Plan]) -> None:
        context, file = self._context, access.file
        if file.entry.size > MAX_FILE_BYTES:
            return
        histories = {get_group: self._record_file(get_group(file.path), access) for get_group in GROUPINGS}
        if (
            not context.scheduler.was_read_absent
            or file.ordinal not in histories[get_kind]
            or any(plan in self._plans for plan in matched_plans)
            or is_covered(matched_plans, Priority.STRIDE)
        ):
            return
        for get_group, history in histories.items():
            if len(history) < MIN_FILE_COUNT or not self._is_read_whole(history[-MIN_FILE_COUNT:-1]):
                continue
            ordinals = history[-STEP_FILE_COUNT:]
            if step := find_step(ordinals) or find_step(ordinals := ordinals[-MIN_FILE_COUNT:]):
                self._start_plan("listing", file, get_group, ordinals, step, 0)
                return
        for get_group, history in histories.items():
            gap = find_mean_gap(history)
            if gap and self._is_read_whole(history[:-1]):
                blocks = abs(gap) * count_blocks(file.entry.size)
                if abs(gap) == 1:  # The reader has jumped, as to the next directory.
                    self._start_plan("listing", file, get_group, [file.ordinal], int(gap), 0)
                    return
                if blocks <= min(context.scheduler.link.round_trip_blocks / 4, MAX_SUBSET_BLOCKS):
                    self._start_plan("subset", file, get_group, history, 1 if gap > 0 else -1, blocks)
                    return

    def _record_file(self, group: Hashable, access: Access) -> list[int]:
        history = touch_entry(self._ordinals, group, lambda: deque(maxlen=SUBSET_FILE_COUNT), MAX_GROUP_COUNT)
        if not access.offset and access.file.ordinal not in history:
            history.append(access.file.ordinal)
        return list(history)

    def _is_read_whole(self, ordinals: list[int]) -> bool:
        return any(map(self._context.runs.was_read_whole, ordinals))

    def _start_plan(
        self,
        source: str,
        file: File,
        get_group: Callable[[bytes], Hashable],
        ordinals: list[int],
        step: int,
        blocks_per_read: float,
    ) -> None:
        """`blocks_per_read` is 0 unless the reader is expected to skip files."""
        if len(self._plans) > 1:
            self._context.scheduler.cancel_plan(self._plans.popleft())
        start = file.ordinal if blocks_per_read else min(ordinals) if step > 0 else max(ordinals)
        extents = self._iterate_files(file, get_group, start, step, set(ordinals) - {file.ordinal})
        blocks = INITIAL_FILE_COUNT * max(
            count_blocks(min(file.entry.size, CHUNK_BYTES)), int(blocks_per_read)
        )
        prediction = Prediction(source, Priority.STRIDE, extents, blocks)
        if blocks_per_read:
            prediction.credit_per_access, prediction.waste_penalty = 2 * blocks_per_read, 1
        self._plans.append(self._context.start_plan(prediction))

    def _iterate_files(
        self,
        current: File,
        get_group: Callable[[bytes], Hashable],
        start: int,
        step: int,
        read_ordinals: set[int],
    ) -> Iterator[Extent | None]:
        group, foreign_count = get_group(current.path), 0
        for ordinal in itertools.count(start, step):
            if ordinal not in read_ordinals:
                file = yield from wait_for_pages(self._context.manifest.get_file, ordinal)
                if file is None or foreign_count > MAX_FOREIGN_COUNT:
                    return
                foreign_count = 0 if get_group(file.path) == group else foreign_count + 1
                if not foreign_count:
                    yield file, 0, min(file.entry.size, MAX_FILE_BYTES)
