"""Predicts whole files that are read at a constant step through the listing, in either direction.

Thread pools such as dask's visit the chunk files of an array like this, slightly out of order.
"""

import itertools
from collections import OrderedDict, deque
from collections.abc import Iterator

from pinch.model.access import Access, Extent
from pinch.model.digest import CHUNK_BYTES, count_blocks
from pinch.model.manifest import File
from pinch.predictors.base import Context, Priority, is_covered, wait_for_pages
from pinch.predictors.lru import touch_entry
from pinch.predictors.paths import get_kind
from pinch.scheduler.plan import Plan, Prediction

HISTORY_LENGTH = 5
MIN_FILE_COUNT = 4
MAX_STEP = 64
MAX_KIND_COUNT = 64
MAX_FILE_BYTES = 4 * CHUNK_BYTES
INITIAL_FILE_COUNT = 3


def find_step(ordinals: list[int]) -> int | None:
    """Return the signed step of ordinals that are evenly spaced once sorted, but for one that is late."""
    gaps = sorted(second - first for first, second in itertools.pairwise(sorted(ordinals)))
    step = gaps[0]
    if not 0 < step <= MAX_STEP or gaps[-2] != step or gaps[-1] not in (step, 2 * step):
        return None
    trend = sum(ordinals[-2:]) - sum(ordinals[:2])
    return None if not trend else step if trend > 0 else -step


class ListingPredictor:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._ordinals: OrderedDict[bytes, deque[int]] = OrderedDict()
        self._plans: deque[Plan] = deque()

    def observe(self, access: Access, matched_plans: list[Plan]) -> None:
        context, file = self._context, access.file
        if access.offset or file.entry.size > MAX_FILE_BYTES:
            return
        history = touch_entry(
            self._ordinals, get_kind(file.path), lambda: deque(maxlen=HISTORY_LENGTH), MAX_KIND_COUNT
        )
        if file.ordinal not in history:
            history.append(file.ordinal)
        if any(plan in self._plans for plan in matched_plans) or is_covered(matched_plans, Priority.STRIDE):
            return
        if len(history) < MIN_FILE_COUNT or not context.scheduler.was_read_absent:
            return
        if not any(run.is_whole_file for run in context.runs.get_kind_runs(file)):
            return
        ordinals = list(history)
        step = find_step(ordinals) or find_step(ordinals := ordinals[-MIN_FILE_COUNT:])
        if step is None:
            return
        if len(self._plans) > 1:
            context.scheduler.cancel_plan(self._plans.popleft())
        extents = self._iterate_files(file, min(ordinals) if step > 0 else max(ordinals), step, set(ordinals))
        blocks = INITIAL_FILE_COUNT * count_blocks(min(file.entry.size, CHUNK_BYTES))
        self._plans.append(context.start_plan(Prediction("listing", Priority.STRIDE, extents, blocks)))

    def _iterate_files(
        self, current: File, start: int, step: int, read_ordinals: set[int]
    ) -> Iterator[Extent | None]:
        for ordinal in itertools.count(start, step):
            if ordinal not in read_ordinals:
                file = yield from wait_for_pages(self._context.manifest.get_file, ordinal)
                if file is None or get_kind(file.path) != get_kind(current.path):
                    return
                yield file, 0, min(file.entry.size, MAX_FILE_BYTES)
