"""The increasing map from a loop's values to the ranges that it reads on one axis.

The map is affine, up to rounding to rows, pages or chunks. Where blocks are compressed it is not, and the
deviation is interpolated between the values that have been read.
"""

import math
from collections import Counter, deque
from typing import NamedTuple

import numpy as np

from pinch.policy.inference.columns import Array, get_quantile
from pinch.policy.inference.source import BLOCK_BYTES
from pinch.worker.lookahead.spaces import Space
from pinch.worker.lookahead.steps import Step

START, STOP = range(2)
MAX_SAMPLE_COUNT = 512
MIN_ESTIMATE_COUNT = 4
MIN_OBSERVED_COUNT = MIN_KNOWN_SCALE_COUNT = 6
MIN_INTERPOLATED_COUNT = 12
MAX_SLOPE_SAMPLE_COUNT = 32
MAX_LENGTH_SPREAD = 4  # In pages.
SETTLED_SAMPLE_COUNT = 16
ALIGNED_WINDOW_BYTES = BLOCK_BYTES // 2  # As in mount/filesystem/fault_windows.py.
OUTLIER_SHARE = 0.05
OUTLIER_ROUND_COUNT = 3
ERROR_MULTIPLE = 3  # Interpolation errs the most in the largest gaps between samples.
TAIL_RANKS = np.array([0, 1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 48, 64, 128])


class Sample(NamedTuple):
    value: float
    next_value: float  # Its range may have joined the step's.
    step: Step  # It may still grow.


class Edge(NamedTuple):
    """A range's start is `center + offset`, rounded down to `phase` modulo `granule`. A stop is negated."""

    offset: float
    granule: int
    phase: int

    def predict_edges(self, centers: Array) -> Array:
        edges: Array = (centers + self.offset - self.phase) // self.granule * self.granule + self.phase
        return edges


def get_granule(positions: Array) -> int:
    return max(int(np.gcd.reduce(positions.astype(np.int64) - int(positions[0]))), 1)


def fit_edge(centers: Array, edges: Array, granule: int, miss_cost: int) -> Edge:
    """Choose the offset that would have cost the least. A range that is cut short costs `miss_cost`."""
    residuals, phase = np.sort(edges - centers), int(get_quantile(edges % granule))
    if residuals[-1] - residuals[0] < granule / 4:  # The values are indexes of whole granules.
        return Edge(float(residuals[0] + residuals[-1] + granule) / 2, granule, phase)
    ranks = np.minimum(TAIL_RANKS, len(residuals) - 1)
    offsets = np.sort(np.concatenate([residuals[ranks] + 0.98 * granule, residuals[-1 - ranks]]))
    errors = (offsets[:, None] - residuals) // granule
    costs = np.where(errors > 0, miss_cost, -errors * granule).sum(axis=1)
    return Edge(float(offsets[costs.argmin()]), granule, phase)


def fit_line(values: Array, positions: Array) -> tuple[Array, Array]:
    """Return the least-squares scale and the residuals for each row of `values`."""
    deviations = values - values.mean(axis=-1, keepdims=True)
    scales = (deviations * (positions - positions.mean())).sum(axis=-1) / (deviations**2).sum(axis=-1)
    return scales, positions - positions.mean() - scales[..., None] * deviations


def align_windows(starts: Array, stops: Array) -> bool:
    """If the mount has served many of the steps by aligned windows, replace its other short ranges by those.

    It does so once the page faults have shown that the reader touches only a few pages in each step.
    """
    phases = (starts[stops - starts == ALIGNED_WINDOW_BYTES] % ALIGNED_WINDOW_BYTES).tolist()
    phase, count = max(Counter(phases).items(), key=lambda item: item[1], default=(0, 0))
    is_short = stops - starts <= ALIGNED_WINDOW_BYTES
    if count < max(MIN_OBSERVED_COUNT, len(phases) / 2, len(starts) / 8) or is_short.mean() < 1 / 2:
        return False
    starts -= (starts - phase) % ALIGNED_WINDOW_BYTES
    stops[is_short] = starts[is_short] + ALIGNED_WINDOW_BYTES
    return True


def get_median_slope(values: Array, positions: Array) -> float:
    """Unlike least squares, it ignores an outlier among a few samples."""
    values, positions = values[-MAX_SLOPE_SAMPLE_COUNT:], positions[-MAX_SLOPE_SAMPLE_COUNT:]
    distances = values[:, None] - values
    slopes = (positions[:, None] - positions)[distances > 0] / distances[distances > 0]
    return get_quantile(slopes) if len(slopes) else math.nan


class AxisMap:
    def __init__(self, space: Space, axis: int, side: int = START, known_scale: float = 0) -> None:
        """With `side` STOP, the values say where the steps end. `known_scale` replaces a poor estimate."""
        self._known_scale = known_scale
        self.side = side
        self.granule = 1
        self.space = space
        self.axis = axis
        self.samples: deque[Sample] = deque(maxlen=MAX_SAMPLE_COUNT)
        self.scale = 1.0
        self.error = 0.0  # The width of the band in which starts lie, beyond rounding.
        self.length = 0.0  # Of a typical step.
        self.is_blurred = False  # `error` exceeds the distance between steps, so readahead fetches no more.
        self.has_exact_scale = False
        self._unfitted_count = 0  # Of samples.
        self._scale_error = 0.0
        self._max_margin = 0.0  # By which an extrapolated range is widened, while the scale is an estimate.
        self._value_range = 0.0, 0.0
        self._knots: tuple[Array, Array] | None = None
        self._start = self._stop = Edge(0, 1, 0)

    @property
    def is_stale(self) -> bool:
        return 4 * self._unfitted_count >= len(self.samples)

    @property
    def is_settled(self) -> bool:
        """Whether a new fit is unlikely to change it."""
        return (
            not self.error
            and SETTLED_SAMPLE_COUNT * self._unfitted_count < len(self.samples) - SETTLED_SAMPLE_COUNT
        )

    def add_sample(self, sample: Sample) -> None:
        self.samples.append(sample)
        self._unfitted_count += 1

    def get_range(self, step: Step) -> tuple[int, int]:
        start, stop = step.box[self.axis]
        return (start, stop) if self.side == START else (stop - 1, stop)

    def match_starts(self, values: Array, starts: Array) -> Array:
        lows, highs = self.predict_ranges(values)
        is_match: Array = (lows - self.error <= starts) & (starts < highs + self.error)
        return is_match

    def fit_samples(self) -> None:
        self._unfitted_count = 0
        observed = [sample for sample in self.samples if not sample.step.is_inferred]
        if len(observed) >= MIN_OBSERVED_COUNT:  # A map that is fitted to its own forecasts keeps widening.
            self.samples = deque(observed, MAX_SAMPLE_COUNT)
        rows = [(value, next_value, *self.get_range(step)) for value, next_value, step in self.samples]
        rows = rows[:-1] if self.side == STOP and len(rows) > 2 else rows  # The last step may be incomplete.
        values, next_values, starts, stops = np.array(rows, np.float64).T
        is_aligned = self.space.is_bytes and self.side == START and align_windows(starts, stops)
        granule = get_granule(starts) if self.space.is_bytes else 1
        if is_aligned:
            granule = ALIGNED_WINDOW_BYTES
        if len(values) < MIN_ESTIMATE_COUNT:
            granule = math.gcd(granule, get_granule(np.append(starts, stops)))
        scale, residuals = fit_line(values, starts)
        if is_known := self._known_scale and (len(values) < MIN_KNOWN_SCALE_COUNT or self.side == STOP):
            scale, residuals = np.array(self._known_scale), starts - self._known_scale * values
        if np.ptp(residuals) < 1:  # Nothing is rounded, and a few starts may have a common divisor by chance.
            granule = math.gcd(granule, self.space.tolerance)
        self.granule = granule
        # Pages that the kernel has cached hide the start of a step, and earlier steps may join it.
        for round_index in range(OUTLIER_ROUND_COUNT):
            errors = (
                starts - (scale if round_index or is_known else get_median_slope(values, starts)) * values
            )
            errors = np.abs(errors - get_quantile(errors))
            if (is_inlier := errors <= max(4 * get_quantile(errors), granule)).all() or is_inlier.sum() < 2:
                break
            if is_known:
                residuals = residuals[is_inlier]
                break
            scale, residuals = fit_line(values[is_inlier], starts[is_inlier])
        if np.ptp(residuals) <= 2 * max(granule, self.space.tolerance):  # The others matched by chance.
            values, next_values, starts, stops = (
                column[is_inlier] for column in (values, next_values, starts, stops)
            )
        if not 0 < scale < math.inf:
            return
        self._value_range = float(values.min()), float(values.max())
        # Rounding hardly shows in the residuals of so few samples.
        width = self.space.tolerance if len(values) < MIN_ESTIMATE_COUNT else float(np.ptp(residuals))
        self._scale_error = 2 * width / float(np.ptp(values)) / math.sqrt(len(values))
        self._choose_scale(float(scale), is_integer=not (values % 1).any())
        if is_known:
            self.scale, self._scale_error = self._known_scale, 0
        self._knots = None
        centers = self._interpolate_centers(values, starts, max(granule, self.space.tolerance))
        self._start = fit_edge(centers, starts, granule, self.space.miss_cost)
        residuals = starts - centers
        self.error = max(
            get_quantile(residuals, 1 - OUTLIER_SHARE) - get_quantile(residuals, OUTLIER_SHARE) - granule, 0
        )
        self.is_blurred = self.error > get_quantile(np.abs(np.diff(starts))) + granule
        self.has_exact_scale = self.scale in self.space.list_scales(self.axis)
        distances = (next_values - values) * self.scale
        is_single = ~((distances > 0) & (distances < stops - starts))
        is_single[:-1] |= not is_single[:-1].any()
        is_single[-1] = False  # It may be incomplete.
        lengths = stops - self.scale * values
        low, high = (get_quantile(lengths[is_single], share) for share in (0.2, 0.8))
        spread = MAX_LENGTH_SPREAD * self.space.tolerance
        if (
            self.space.is_bytes
            and granule <= spread
            and len(values) >= MIN_INTERPOLATED_COUNT
            and high - low <= spread
        ):
            is_single &= (
                lengths <= high + self.space.tolerance
            )  # The steps have one length. The others include readahead.
        if is_aligned:
            is_single &= lengths <= get_quantile(lengths[is_single], OUTLIER_SHARE) + granule
        granule = granule if is_aligned else math.gcd(get_granule(stops[is_single]), granule)
        self._stop = fit_edge(-centers[is_single], -stops[is_single], granule, self.space.miss_cost)
        self.length = get_quantile((stops - starts)[is_single])
        self._max_margin = self.length / 4 if self.scale == scale and not is_known else 0

    def predict_ranges(self, values: Array) -> tuple[Array, Array]:
        centers = self.scale * values + (np.interp(values, *self._knots) if self._knots else 0)
        margins = np.minimum(
            (self.predict_slacks(values) - ERROR_MULTIPLE * self.error) / 2, self._max_margin
        )
        return self._start.predict_edges(centers - margins), -self._stop.predict_edges(-centers - margins)

    def predict_slacks(self, values: Array) -> Array:
        """Return how far each value's step may be from its predicted range, because it is extrapolated."""
        low, high = self._value_range
        slacks: Array = ERROR_MULTIPLE * self.error + self._scale_error * np.maximum(
            low - values, values - high
        ).clip(0)
        return slacks

    def _choose_scale(self, scale: float, is_integer: bool) -> None:
        """A row's length or a sampling rate is exact, and so stays right far from the samples."""
        guesses = self.space.list_scales(self.axis) + [round(scale)] * (
            is_integer and self._scale_error < 0.5
        )
        self.scale = min(guesses, key=lambda guess: abs(guess - scale))
        if not self.scale or abs(self.scale - scale) > max(self._scale_error, 1e-9 * scale):
            self.scale = scale

    def _interpolate_centers(self, values: Array, starts: Array, tolerance: int) -> Array:
        """Set the knots if they halve the error. Return each sample's center, as the others predict it."""
        centers, order = self.scale * values, values.argsort()
        knots, residuals = values[order], (starts - centers)[order]
        error = get_quantile(np.abs(residuals - get_quantile(residuals)), 0.75)
        if len(values) < MIN_INTERPOLATED_COUNT or error <= tolerance:
            return centers
        estimates = np.empty(len(values))
        for parity in (0, 1):
            estimates[parity::2] = np.interp(
                knots[parity::2], knots[1 - parity :: 2], residuals[1 - parity :: 2]
            )
        if 2 * get_quantile(np.abs(residuals - estimates), 0.75) < error:
            self._knots = knots, residuals
            centers[order] += estimates
        return centers
