"""Predicts reads that repeat earlier ones under a constant shift of file, offset or chunk coordinates.

Strides, tiles, channels that are read in turn, and files in listing order are rounds of visits, each a
shifted copy of the last. The shift is constant in a scan. Otherwise a round's first visit reveals it.
"""

import itertools
import math
import mmap
from collections.abc import Hashable, Iterator
from typing import NamedTuple

from pinch.model.access import Extent
from pinch.model.digest import BLOCK_BYTES, count_blocks
from pinch.model.manifest import MAX_FILE_BYTES, File
from pinch.policy.inference.shifts import MIN_CONFIDENT_COUNT, Shift, find_shift
from pinch.policy.predictors.backoff import Backoff
from pinch.policy.predictors.base import MAX_INITIAL_BLOCKS, Observation, Priority, Proposals, wait_for_pages
from pinch.policy.predictors.history import MAX_WHOLE_FILE_BYTES, TOLERANCE_BYTES, History, Visit
from pinch.policy.predictors.paths import format_key, get_family, get_kind, parse_cell, split_path
from pinch.policy.predictors.steps import StepFitter, is_paged, predict_jittered_steps
from pinch.policy.scheduler.plan import CREDIT_PER_USED_BLOCK, Prediction

MAX_SEARCHED_VISIT_COUNT = 1024
QUICK_VISIT_COUNT = 48  # Most searches end here once EAGER_SEARCH_COUNT in a row have failed.
EAGER_SEARCH_COUNT = 32
MAX_SEARCH_INTERVAL = 16
MAX_UNORDERED_VISIT_COUNT = 256
UNCONFIRMED_VISIT_COUNT = 6
MAX_REORDERED_LAG = 4
FILE_SPACING = 4 * MAX_FILE_BYTES  # Between the positions of files with consecutive ordinals.


class Rounds(NamedTuple):
    template: list[Visit]  # The last round, oldest first. Its first visit corresponds to the current one.
    file_shift: int  # In ordinals.
    distance: float
    visit_count: int | None  # Of the predicted visits, or None if the shift repeats.
    match_count: int  # The visits that confirm the rounds.


def get_position(visit: Visit) -> int:
    return visit.file.ordinal * FILE_SPACING + visit.start


def count_matches(positions: list[int], lag: int, start: int = 0) -> int:
    """Count the `positions` from index `start` on that are equally far from those `lag` earlier."""
    if start + lag >= len(positions):
        return 0
    shift = positions[start] - positions[start + lag]
    for index in range(start + 1, len(positions) - lag):
        if not -TOLERANCE_BYTES <= positions[index] - positions[index + lag] - shift <= TOLERANCE_BYTES:
            return index - start
        if index > start + 1 and index % lag == start % lag:  # An inexact shift drifts.
            shift = positions[index] - positions[index + lag]
    return len(positions) - lag - start


def find_lag(positions: list[int]) -> tuple[int, int]:
    """Return the lag at which most of the newest `positions` repeat earlier ones, and their number."""
    if len(positions) < 3:
        return 0, 0
    low, high = (positions[0] - positions[1] + error for error in (-TOLERANCE_BYTES, TOLERANCE_BYTES))
    is_same_step = [low <= later - earlier <= high for later, earlier in itertools.pairwise(positions)] + [
        False
    ]
    streak = is_same_step.index(False)
    best_lag, best_count = (1, streak) if streak > 1 else (0, 0)
    # Between equally spaced rows, any lag repeats a few steps. Those steps must also begin together.
    for lag in itertools.compress(range(len(is_same_step) - streak), is_same_step):
        is_candidate = lag > max(streak, best_count - best_lag) and not is_same_step[lag + streak]
        if is_candidate and (count := count_matches(positions, lag)) > best_count:
            best_lag, best_count = lag, count
    return best_lag, best_count


def find_rounds(visits: list[Visit]) -> Rounds | None:
    """`visits` are newest first."""
    positions = list(map(get_position, visits))
    lag, count = find_lag(positions)
    if count < 3:
        # The newest visit may start a round, or repeat a whole scan of rounds elsewhere.
        earlier_lag, earlier_count = find_lag(positions[1:])
        if earlier_count >= max(earlier_lag, UNCONFIRMED_VISIT_COUNT) and count < 2:
            lag, count = earlier_lag, 1
    if not lag or (lag == 1 and count == 2):
        return None
    earlier_count = count_matches(positions, lag, count) if count <= lag else 0
    if earlier_count > lag and earlier_count % lag == 0:
        lag += earlier_count
        earlier_count = count_matches(positions, lag, count)
    if lag >= len(visits) or positions[0] == positions[lag]:
        return None
    current, counterpart = visits[0], visits[lag]
    if get_family(current.file.path) != get_family(counterpart.file.path):
        return None
    round_count = (count - 1) // lag + 1
    distance = (current.start - visits[round_count * lag].start) / round_count
    file_shift = current.file.ordinal - counterpart.file.ordinal
    # Substitution follows a loop over files whose offsets vary.
    min_count = 3 if counterpart.is_whole_file or lag == 1 else MIN_CONFIDENT_COUNT
    if file_shift and count < min_count and earlier_count < max(lag, min_count):
        return None
    # The intervals between trials are often similar by chance.
    is_exact = abs(distance - (current.start - counterpart.start)) * round_count <= mmap.PAGESIZE
    is_adjacent = not file_shift and abs(current.start - counterpart.end) <= TOLERANCE_BYTES
    is_repeated = is_adjacent or round_count > 3 or (round_count > 1 and is_exact)
    if not is_repeated:
        distance = current.start - counterpart.start
    visit_count = None if is_repeated else lag - (count - 1) % lag
    return Rounds(visits[lag:0:-1], file_shift, distance, visit_count, count + lag * (earlier_count >= lag))


def find_unordered_rounds(visits: list[Visit]) -> Rounds | None:
    """A thread pool reorders a regular sequence. Sorting restores it, but for the reads still to come."""
    if len(visits) < UNCONFIRMED_VISIT_COUNT:
        return None
    ordered = sorted(visits, key=get_position, reverse=get_position(visits[0]) > get_position(visits[-1]))
    for skipped_count in (0, 1, 2, 4, 8):
        rounds = find_rounds(ordered[skipped_count:])
        if rounds and not rounds.visit_count and rounds.match_count > max(skipped_count, 3, len(visits) // 3):
            # The skipped visits must be among the next that the rounds predict.
            span = abs(get_position(ordered[0]) - get_position(ordered[skipped_count]))
            shift = abs(rounds.file_shift * FILE_SPACING + rounds.distance)
            is_near = span <= shift * (2 * skipped_count // len(rounds.template) + 1)
            is_recent = ordered.index(visits[0]) <= skipped_count + len(rounds.template)
            return rounds if is_near and is_recent else None
    return None


class ShiftPredictor:
    priority = Priority.SHIFT

    def __init__(self, history: History) -> None:
        self._history = history
        self._step_fitter = StepFitter()
        self._thorough_searches = Backoff(EAGER_SEARCH_COUNT, MAX_SEARCH_INTERVAL)

    def propose_plans(self, read: Observation) -> Proposals:
        own_plans = [plan for plan in read.plans if plan.prediction.priority == Priority.SHIFT]
        # A young plan misses for lack of credit. An older one has drifted from the reader.
        is_following = any(
            plan.has_explained_read and (plan.head < plan.prediction.min_reorder_count or not read.is_absent)
            for plan in own_plans
        )
        if not (read.is_costly and read.may_search) or is_following:
            return
        is_thorough = self._thorough_searches.admit_attempt()
        if not (is_thorough or read.is_absent):  # A wider plan hides the misses.
            return
        for prediction in self._search_visits(read, bool(own_plans), is_thorough):
            if prediction.is_confident:
                self._thorough_searches.record_success()
            yield prediction

    def _search_visits(self, read: Observation, has_plan: bool, is_thorough: bool) -> Iterator[Prediction]:
        history, file = self._history, read.access.file
        if not has_plan and (prediction := self._predict_cells(file)):
            yield prediction
            if prediction.is_confident:
                return
        visits = list(
            itertools.islice(history.visits, MAX_SEARCHED_VISIT_COUNT if is_thorough else QUICK_VISIT_COUNT)
        )
        file_visits = [visit for visit in visits if visit.file.ordinal == file.ordinal]
        key = Priority.SHIFT, read.access.stream, get_kind(file.path)
        steps = self._step_fitter.predict_passes(file_visits)
        rounds = None if steps and is_paged(file_visits) else self._find_best_rounds(visits, file_visits)
        if rounds and (steps is None or len(rounds.template) > 1 or rounds.match_count < MIN_CONFIDENT_COUNT):
            yield self._predict_rounds(rounds, key)
        is_irregular = rounds is None or (rounds.visit_count and rounds.match_count < MIN_CONFIDENT_COUNT)
        if steps is None and is_irregular and history.run.access_count == 1:
            steps = predict_jittered_steps(file_visits, history.link.round_trip_blocks)
        if steps is not None:
            steps.key = *key, "step"
            yield steps

    def _find_best_rounds(self, visits: list[Visit], file_visits: list[Visit]) -> Rounds | None:
        """Search the reader's visits, those of its file and of its family, and those of all readers."""
        history, family = self._history, get_family(visits[0].file.path)
        family_visits = [visit for visit in visits if visit.family == family]
        # Between two frames, a library may read the next entry of a cached directory, at another stride.
        fetched_visits = [visit for visit in file_visits if visit.needs_fetch]
        views = {len(view): view for view in (visits, family_visits, file_visits, fetched_visits)}
        best = max(
            filter(None, map(find_rounds, views.values())),
            key=lambda rounds: rounds.match_count,
            default=None,
        )
        if best is None or best.match_count < MIN_CONFIDENT_COUNT:
            count = 4 * min(max(history.stream_count, 4), 12)
            recent = [
                visit for visit in itertools.islice(history.all_visits, count) if visit.family == family
            ]
            if visits[0] in recent:
                recent.remove(visits[0])
                unordered = find_unordered_rounds([visits[0], *recent])
                if unordered and (best is None or unordered.match_count > best.match_count):
                    return unordered
        return best

    def _predict_rounds(self, rounds: Rounds, key: Hashable) -> Prediction:
        lag = len(rounds.template)
        is_confident = rounds.match_count >= max(lag, MIN_CONFIDENT_COUNT)
        visits = itertools.islice(
            itertools.cycle(rounds.template), max(lag * is_confident, UNCONFIRMED_VISIT_COUNT)
        )
        blocks = min(sum(count_blocks(visit.end - visit.start) + 1 for visit in visits), MAX_INITIAL_BLOCKS)
        # In a scan, an inexact distance moves blocks between rounds. Otherwise a skipped entry is not read.
        first = rounds.template[0]
        is_adjacent = not rounds.file_shift and abs(rounds.distance) <= first.end - first.start + BLOCK_BYTES
        return Prediction(
            "shift.files" if rounds.file_shift else "shift.rounds" if rounds.visit_count else "shift.scan",
            Priority.SHIFT,
            self._iterate_rounds(rounds),
            blocks,
            key,
            is_confident=is_confident,
            is_open_ended=rounds.visit_count is None,
            min_reorder_count=2 * (lag if is_adjacent else min(lag, MAX_REORDERED_LAG)) + 1,
            min_window_blocks=blocks,
            waste_penalty=CREDIT_PER_USED_BLOCK if rounds.file_shift else 1,
        )

    def _iterate_rounds(self, rounds: Rounds) -> Iterator[Extent | None]:
        template, distance = rounds.template, rounds.distance
        # A page fault shows an offset only to the page, and compressed chunks vary a little in size.
        is_inexact = is_paged(template) if rounds.visit_count else distance % 1 > 0
        margin = 2 * mmap.PAGESIZE * is_inexact
        visits = ((index, visit) for index in itertools.count(1) for visit in template)
        foreign_count = 0  # Of consecutive files of other families, such as sidecars.
        for index, visit in itertools.islice(visits, rounds.visit_count):
            file: File | None = visit.file
            if rounds.file_shift:
                ordinal = visit.file.ordinal + index * rounds.file_shift
                file = yield from wait_for_pages(self._history.manifest.get_file, ordinal)
            start, length = visit.start + round(index * distance), visit.end - visit.start
            if file is None or foreign_count > MIN_CONFIDENT_COUNT:
                return
            foreign_count = 0 if get_family(file.path) == visit.family else foreign_count + 1
            if foreign_count:
                continue
            if not -length < start < file.entry.size:
                return
            if visit.is_whole_file:
                length = MAX_WHOLE_FILE_BYTES
            elif length < abs(distance) < length + BLOCK_BYTES:  # The gap may be the error of `distance`.
                length = math.ceil(abs(distance))
            yield file, start - margin, length + 2 * margin

    def _predict_cells(self, file: File) -> Prediction | None:
        """Predict chunk files whose paths hold their coordinates, such as Zarr's 4.0.17 and c/4/0/17."""
        directory, name = split_path(file.path)
        if file.entry.size > MAX_WHOLE_FILE_BYTES or len(parse_cell(name)) < 2:
            return None
        kind = get_kind(file.path)
        visits = [
            visit
            for visit in itertools.islice(self._history.all_visits, MAX_UNORDERED_VISIT_COUNT)
            if not visit.start and visit.file.path.startswith(directory) and get_kind(visit.file.path) == kind
        ]
        if not (any(visit.is_whole_file for visit in visits) and visits[0].file == file):
            return None
        cells = [parse_cell(visit.file.path.removeprefix(directory)) for visit in reversed(visits)]
        if (shift := find_shift(cells, self._history.stream_count)) is None:
            return None
        blocks = min(shift.confident_count * count_blocks(file.entry.size), MAX_INITIAL_BLOCKS * 2 // 3)
        return Prediction(
            "shift.cells",
            Priority.SHIFT,
            self._iterate_cells(directory, name, shift),
            blocks,
            key=(Priority.SHIFT, shift.axis),
            is_open_ended=True,
            is_confident=shift.score >= MIN_CONFIDENT_COUNT,
            min_window_blocks=blocks,
            waste_penalty=1,
        )

    def _iterate_cells(self, directory: bytes, example: bytes, shift: Shift) -> Iterator[Extent | None]:
        for cells in shift.iterate_rounds():
            has_file = False
            for cell in cells:
                path = directory + format_key(example, cell)
                if file := (yield from wait_for_pages(self._history.manifest.find_file, path)):
                    has_file = True
                    yield file, 0, MAX_WHOLE_FILE_BYTES
            if not has_file:
                return
