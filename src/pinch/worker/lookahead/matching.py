"""Finds the values that an increasing affine map takes to the starts of consecutive steps.

Such a map keeps the ratio of two consecutive differences, so a few comparisons reject almost every position
in memory. A survivor is scored in bits: how unlikely its agreement with all recent steps is by chance.
"""

import itertools
import math
from collections.abc import Iterator

import numpy as np

from pinch.policy.inference.columns import Array, get_quantile
from pinch.worker.lookahead.mapping import fit_line, get_granule
from pinch.worker.lookahead.spaces import Space
from pinch.worker.lookahead.steps import Step

MIN_PATTERN_BITS = 15
MIN_PATTERN_LENGTH, MAX_PATTERN_LENGTH = 4, 24
LOOSE_BITS = 3  # For each step, where compression or read-ahead moves the starts by more than their rounding.
LOOSE_PENALTY_BITS = 8  # Any sequence with similar ups and downs agrees with a loose pattern.
OLDER_PENALTY_BITS = 6  # Each further pattern is another chance of a coincidence.
RATIO_TEST_COUNT = 4
MAX_SURVIVOR_COUNT = 1 << 12
MAX_SEED_COUNT = 4
MAX_OLDER_PATTERN_COUNT = 6
MIN_IRREGULAR_STEP_COUNT = 12  # By then, a sequence whose values each have a step has usually been found.
RESIDUAL_MARGIN = 1.3  # Least squares do not minimize the range of the residuals.
UNMATCHED_STEP_BITS = 2

Pairs = list[tuple[int, Step]]  # Each step that a sequence explains, with the index of its value.


def estimate_spread(starts: Array) -> float:
    """Return the width of the interval in which a step's start is uncertain, given the previous start."""
    jumps = np.diff(starts)
    return 3 * get_quantile(np.abs(jumps - get_quantile(jumps)))


def estimate_jump_bits(starts: Array, spread: float, tolerance: float) -> Array:
    """A distance between steps that recurs, such as that to the adjacent chunk, is little evidence."""
    jumps = np.diff(starts)
    shares = ((np.abs(jumps[:, None] - jumps) < tolerance / 2).sum(axis=1) - 1) / len(jumps)
    bits: Array = -np.log2(np.maximum(shares, 1 / (1 + spread / tolerance)))
    return bits


def sum_pattern_bits(jump_bits: Array, indexes: range) -> float:
    """One distance only determines the map's scale."""
    bits = jump_bits[indexes.start : indexes.stop - 1].tolist()
    return float(sum(bits) - max(bits))


def get_starts(steps: list[Step], axis: int) -> Array:
    return np.array([step.box[axis][0] for step in steps], np.float64)


class Pattern:
    """The steps at `indexes` of `steps`, which are the recent ones of a thread, a process or all readers."""

    def __init__(
        self, steps: list[Step], indexes: range, axis: int, tolerance: float, jump_bits: Array
    ) -> None:
        """`jump_bits` is the information in the distance from each step to the next."""
        self.steps = steps
        self.indexes = indexes
        self.axis = axis
        self.tolerance = tolerance
        self.penalty_bits = 0
        self.step_bits = float(jump_bits.mean())
        self.starts = get_starts(steps[indexes.start : indexes.stop], axis)
        self._jump_bits = jump_bits
        self._tests = [list_ratio_tests(starts, tolerance) for starts in (self.starts, self.starts[::-1])]

    def find_seeds(self, values: Array, ratios: Array) -> Iterator[tuple[int, bool]]:
        """Yield the index of the first step's value, and whether the later values precede it."""
        length = len(self.starts)
        count = len(values) - length + 1
        for is_reversed, tests in zip((False, True), self._tests, strict=True):
            if count <= 0 or not tests:
                continue
            offset, low, high = tests[0]
            survivors = np.flatnonzero((ratios[offset:][:count] >= low) & (ratios[offset:][:count] <= high))
            for offset, low, high in tests[1:] if len(survivors) else ():
                selected = ratios[survivors + offset]
                survivors = survivors[(selected >= low) & (selected <= high)]
            if len(survivors := survivors[:MAX_SURVIVOR_COUNT]):
                offsets = np.arange(length)[:: -1 if is_reversed else 1]
                scales, residuals = fit_line(values[survivors[:, None] + offsets], self.starts)
                errors = np.where(scales > 0, np.ptp(residuals, axis=1), np.inf)
                for rank in errors.argsort(kind="stable")[:MAX_SEED_COUNT].tolist():
                    if errors[rank] <= RESIDUAL_MARGIN * self.tolerance:
                        yield int(survivors[rank] + offsets[0]), is_reversed

    def score_values(self, values: Array, first_index: int) -> tuple[float, Pairs]:
        """`values[0]` has index `first_index` in a sequence whose element 0 belongs to the first step."""
        seed = values[-first_index:][: len(self.starts)]
        if len(seed) < len(self.starts) or first_index > 0:
            return 0, []
        scale, residuals = fit_line(seed, self.starts)
        if not np.ptp(residuals) <= RESIDUAL_MARGIN * self.tolerance:  # Memory has changed.
            return 0, []
        predictions = self.starts.mean() + scale * (values - seed.mean())
        slacks = self.tolerance * (0.75 + np.abs(values - seed.mean()) / np.ptp(seed))
        hits = np.abs(predictions - get_starts(self.steps, self.axis)[:, None]) <= slacks
        # A step before the pattern is reached from its successor, and a later one from its predecessor.
        step_bits = np.insert(self._jump_bits, self.indexes.start, 0)
        gains = step_bits[:, None] - np.log2(2 * slacks / self.tolerance)
        starts, stops = np.array([step.box[self.axis] for step in self.steps]).T[..., None]
        is_covered = ((predictions > starts + slacks) & (predictions < stops)).any(axis=0)
        bits, pairs = extend_match(
            self.steps, self.indexes, hits, gains, first_index, is_covered & ~hits.any(axis=0)
        )
        return bits + sum_pattern_bits(self._jump_bits, self.indexes), pairs


def extend_match(
    steps: list[Step], rows: range, hits: Array, gains: Array, first_index: int, is_covered: Array
) -> tuple[float, Pairs]:
    """Align the steps around those at `rows`, whose values have the indexes from 0 on.

    `hits` and `gains` have a row for each step and a column for each value. Values may be skipped or slightly
    reordered, since caches hide reads and threads overtake each other. Earlier steps may be of another loop.
    A value that `is_covered` lies within the step of another, so it has no step of its own.
    """
    pairs = list(enumerate(steps[rows.start : rows.stop]))
    total_bits, ranks = 0.0, np.cumsum(~is_covered)
    for direction, column, others in (
        (1, len(rows) - 1 - first_index, range(rows.stop, len(steps))),
        (-1, -first_index, range(rows.start - 1, -1, -1)),
    ):
        bits = best_bits = 0.0
        pending: Pairs = []
        for row in others:
            columns = np.flatnonzero(hits[row])
            distances = np.abs(ranks[columns] - ranks[column] - direction)
            scores = gains[row, columns] - 2 * np.log2(1 + distances) - (distances > 0)
            if len(columns) and (scores.max() > 0 or not distances.min()):
                bits, column = bits + max(float(scores.max()), 0), int(columns[scores.argmax()])
                pending.append((column + first_index, steps[row]))
            else:
                bits -= UNMATCHED_STEP_BITS
            if bits >= best_bits:
                pairs, pending, best_bits = pairs + pending, [], bits
        total_bits += bits if direction > 0 else best_bits
    return total_bits, sorted(pairs, key=lambda pair: pair[1].number)


def list_ratio_tests(starts: Array, tolerance: float) -> list[tuple[int, float, float]]:
    """Return (offset, low, high) for the ratios of differences that `starts` constrain the most."""
    tests = []
    for offset, (first, second) in enumerate(itertools.pairwise(np.diff(starts).tolist())):
        if abs(first) > tolerance:
            errors = (-tolerance, tolerance)
            corners = [(second + error) / (first + other) for error in errors for other in errors]
            tests.append((offset, min(corners), max(corners)))
    return sorted(tests, key=lambda test: math.atan(test[2]) - math.atan(test[1]))[:RATIO_TEST_COUNT]


def find_selective_window(jump_bits: Array, stop: int) -> range | None:
    """Return the fewest steps before the one at `stop` whose distances are evidence enough."""
    lengths = range(MIN_PATTERN_LENGTH, min(stop, MAX_PATTERN_LENGTH) + 1)
    windows = (range(stop - length, stop) for length in lengths)
    return next(
        (window for window in windows if sum_pattern_bits(jump_bits, window) >= MIN_PATTERN_BITS), None
    )


def list_tight_windows(steps: list[Step], jump_bits: Array, is_ascending: bool) -> list[range]:
    """Few windows have consecutive values if the loop skips some, or if ascending neighbors join."""
    if not (newest := find_selective_window(jump_bits, len(steps))):
        return []
    is_irregular = is_ascending or len(steps) >= MIN_IRREGULAR_STEP_COUNT
    stops = range(len(steps) - 1, 0, -1) if is_irregular else [len(steps) - max(len(newest) // 2, 3)]
    windows = list(filter(None, (find_selective_window(jump_bits, stop) for stop in stops)))
    if is_ascending:
        windows.sort(key=lambda window: sum(steps[index].length for index in window[:-1]))
    return [newest, *windows[:MAX_OLDER_PATTERN_COUNT]]


def create_patterns(space: Space, steps: list[Step], axis: int) -> list[Pattern]:
    """Return the shortest selective patterns: tight ones, and a loose one of the newest steps."""
    starts = get_starts(steps, axis)
    if len(set(starts.tolist())) < MIN_PATTERN_LENGTH or not (
        spread := estimate_spread(starts[-MAX_PATTERN_LENGTH:])
    ):
        return []
    granule = get_granule(starts[-2 * MIN_PATTERN_LENGTH :]) if space.is_bytes else 1
    tolerance = float(max(granule, space.tolerance))
    jump_bits = estimate_jump_bits(starts, spread, tolerance)
    windows = list_tight_windows(steps, jump_bits, get_quantile(np.diff(starts), 0.2) > 0)
    patterns = [Pattern(steps, window, axis, tolerance, jump_bits) for window in windows]
    for pattern in patterns[2:]:
        pattern.penalty_bits = OLDER_PENALTY_BITS
    if (loose_tolerance := spread / 2**LOOSE_BITS) > 2 * tolerance:
        jump_bits = estimate_jump_bits(starts, spread, loose_tolerance)
        if window := find_selective_window(jump_bits, len(steps)):
            patterns.append(Pattern(steps, window, axis, loose_tolerance, jump_bits))
            patterns[-1].penalty_bits = LOOSE_PENALTY_BITS
    return patterns
