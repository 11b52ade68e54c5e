"""Proposes relations between an index column and the positions of reads."""

import functools
import math
from collections.abc import Iterator

import numpy as np

from pinch.policy.inference.columns import Array, Column, Page, get_quantile
from pinch.policy.inference.model import Relation
from pinch.policy.inference.targets import GridTarget, Target
from pinch.policy.inference.visits import ALL_AXES, UNCOVERED, View

LAYOUT_COST_BITS = 1
GUESS_COST_BITS = 4
MAX_EXACTNESS_BITS = 10
MAX_ROW_BYTES = 1 << 16  # For rows whose size is guessed from the size of the file.
MIN_FILL = 0.6  # The last event is assumed to lie beyond this fraction of the recording.
SHIFT_ROW_COUNT = 16
SEQUENCE_LENGTH = 5
MAX_SEQUENCE_COUNT = 8192
ROUND_RATES = sorted(
    {
        digits * 10**power / 100
        for digits in (100, 120, 125, 150, 200, 240, 250, 300, 400, 500, 600)
        for power in range(6)
    }
    | {float(1 << power) for power in range(5, 16)}
)


def get_anchors(relation: Relation, page: Page, target: Target) -> Array:
    if relation.axis != ALL_AXES:
        anchors = page.get_numbers(relation.columns[0])
        anchors *= relation.scale
        anchors += relation.offset
        return anchors
    assert isinstance(target, GridTarget)
    cells = np.zeros(page.row_count)
    for column, chunk, count in zip(relation.columns, target.chunk_shape, target.grid_shape, strict=False):
        cells = cells * count + page.get_numbers(column) // chunk
    anchors = (cells + 0.5) * math.prod(target.grid_shape[len(relation.columns) :])
    return anchors


def propose_coordinates(table: list[Column], page: Page, target: GridTarget) -> Iterator[Relation]:
    """Yield each run of adjacent columns, in either order, that could be coordinates on the first axes."""
    rank = max(axis for axis, count in enumerate(target.grid_shape) if count > 1) + 1
    columns = [column for column in table if column.is_numeric]
    maxima = {column: float(np.fmax.reduce(page.get_values(column))) for column in columns}
    for start in range(len(columns) - rank + 1):
        for run in (columns[start : start + rank], columns[start : start + rank][::-1]):
            if all(maxima[column] <= length for column, length in zip(run, target.shape, strict=False)):
                yield Relation(tuple(run), ALL_AXES, 1, 0, LAYOUT_COST_BITS + 1)


def propose_scales(column: Column, page: Page, view: View, target: Target) -> Iterator[Relation]:
    """Yield the relations that layouts suggest: a value counts rows, or seconds at a sampling rate."""
    values = page.get_values(column)
    largest = float(np.fmax(np.fmax.reduce(values), column.get_value(column.row_count - 1)))
    if not 0 < largest < math.inf:
        return
    is_integral = has_integers(values)
    seen = set()
    for row_size, origin, cost in guess_rows(view, view.size / largest if is_integral else 0):
        full_rate = view.size / row_size / largest
        rates = [(1.0, 0)] if is_integral or view.cell_size else []
        if column.path:
            rates += [(rate / unit, 0) for rate in target.rates for unit in (1, 1000)]
            rates += [(rate, GUESS_COST_BITS) for rate in ROUND_RATES if MIN_FILL < rate / full_rate < 1.02]
        for rate, rate_cost in rates:
            scale = rate * row_size
            if 0.01 < rate / full_rate < 1.5 and scale not in seen:
                seen.add(scale)
                yield Relation((column,), view.axis, scale, origin + row_size / 2, cost + rate_cost)
                # For a window of one row, it matters whether times are rounded or truncated.
                if not is_integral and view.visit_length < 2 * row_size:
                    yield Relation((column,), view.axis, scale, origin, cost + rate_cost)


def guess_rows(view: View, max_row_size: float) -> Iterator[tuple[int, int, int]]:
    """Yield (row size, position of row 0, cost in bits)."""
    if view.row_size:
        yield view.row_size, 0, LAYOUT_COST_BITS
    if view.cell_size or view.row_size > 8:
        return
    spacing, phase = view.estimate_spacing()
    if spacing > 8:
        yield spacing, phase, GUESS_COST_BITS
    divisors = find_divisors(view.size)
    for row_size in divisors[(divisors <= max_row_size) & (divisors > MIN_FILL * max_row_size)][-2:].tolist():
        yield row_size, 0, GUESS_COST_BITS


@functools.lru_cache(8)
def find_divisors(size: int) -> Array:
    candidates = np.arange(1, MAX_ROW_BYTES + 1)
    divisors: Array = candidates[size % candidates == 0]
    return divisors


def has_integers(values: Array) -> bool:
    return values.dtype.kind != "f" or not np.any(values[:256] % 1 > 0)


def propose_shift(relation: Relation, anchors: Array, view: View) -> Relation | None:
    """For windows that do not contain their event, return the relation with the offset that fits best."""
    count = view.scored_count
    if count < 4 or relation.axis == ALL_AXES:
        return None
    ordered = np.sort(anchors)
    centers = (view.starts[:count] + min(view.visit_length, view.cell_size or view.row_size or 2) / 2)[
        view.is_major
    ]
    nearest = max(int(ordered.searchsorted(centers[0])) - SHIFT_ROW_COUNT // 2, 0)
    shifts = np.concatenate(
        [centers[0] - ordered[nearest : nearest + SHIFT_ROW_COUNT], centers[-1] - ordered[:SHIFT_ROW_COUNT]]
    )
    tolerance = (
        view.visit_length / 2
        if view.cell_size or view.is_paged
        else relation.scale / 1e4 + 1.5 * (view.row_size or 1)
    )
    expected = centers - shifts[:, None]
    counts = (ordered.searchsorted(expected + tolerance) > ordered.searchsorted(expected - tolerance)).sum(
        axis=1
    )
    best = int(counts.argmax())
    if counts[best] < 0.8 * len(centers) or not math.isfinite(shifts[best]):
        return None
    offset = (
        relation.offset
        + float(shifts[best])
        + (0 if view.cell_size else min(tolerance, view.visit_length / 4))
    )
    return relation._replace(offset=offset, cost_bits=relation.cost_bits + GUESS_COST_BITS + view.gain_bits)


def propose_sequence(column: Column, page: Page, view: View, rows: Array | None) -> Relation | None:
    """Find consecutive `rows` whose values are spaced like the last visits, whatever the scale."""
    ages = [age for age in np.flatnonzero(view.is_major).tolist() if view.cell_size or view.is_own[age]]
    starts = list(
        dict.fromkeys(view.get_runs(view.starts[ages])[0].tolist() if view.cell_size else view.starts[ages])
    )
    positions = np.array(starts[:SEQUENCE_LENGTH][::-1])
    last = len(positions) - 1
    if last < 3 or page.row_count <= last:
        return None
    values = page.get_numbers(column) if rows is None else page.get_values(column)[rows].astype(np.float64)
    # These arrays are as long as the page, so they are computed in place.
    scales = values[last:] - values[:-last]
    np.divide(positions[last] - positions[0], scales, out=scales)
    first_errors = values[1 : 1 - last] - values[:-last]
    first_errors *= scales
    first_errors -= positions[1] - positions[0]
    tolerance = view.visit_length / (1 if view.cell_size else 2)
    indexes = np.flatnonzero((first_errors < tolerance) & (first_errors > -tolerance))[:MAX_SEQUENCE_COUNT]
    scales = scales[indexes]
    offsets = positions[0] - scales * values[indexes]
    errors = np.abs(
        values[indexes[:, None] + np.arange(last)] * scales[:, None] + offsets[:, None] - positions[:last]
    )
    is_plausible = (
        (scales > 0)
        & (scales * np.fmax.reduce(values) + offsets < 1.25 * view.size)
        & (scales * np.fmin.reduce(values) + offsets > -0.25 * view.size)
    )
    worst_errors = np.where(is_plausible, errors.max(axis=1), np.inf)
    if not len(indexes) or worst_errors.min() >= tolerance:
        return None
    best = int(worst_errors.argmin())
    scale = float(scales[best])
    exactness = (
        0 if view.cell_size else min(math.log2(tolerance / (worst_errors[best] + 1)), MAX_EXACTNESS_BITS)
    )
    cost = math.log2(page.row_count) + GUESS_COST_BITS + view.gain_bits + max(exactness, 0)
    return Relation((column,), view.axis, scale, float(offsets[best]) + view.visit_length / 2, cost, True)


def refine_relation(
    relation: Relation, samples: list[tuple[float, float]], view: View, page: Page
) -> Relation:
    """Estimate the scale again from (value, start of its read), if it was a guess or has drifted."""
    if len(samples) < 3:
        return relation
    values, starts = np.array(sorted(samples)).T
    half = len(values) // 2
    spans = values[-half:] - values[:half]
    if not spans.all():
        return relation
    scale = get_quantile((starts[-half:] - starts[:half]) / spans)
    residuals = starts - scale * values
    noise = max(2 * get_quantile(np.abs(residuals - get_quantile(residuals)), 0.75), view.cell_size, 1)
    uncertainty = noise / get_quantile(spans)
    if scale <= 0 or (
        not relation.is_estimated and (abs(scale - relation.scale) < 2 * uncertainty or half < 4)
    ):
        return relation
    if (
        has_integers(page.get_values(relation.columns[0]))
        and round(scale) > 0
        and abs(round(scale) - scale) < uncertainty
    ):
        scale = round(scale)
    pivot = get_quantile(np.array([value for value, _ in samples[-8:]]))
    refined = relation._replace(scale=scale, offset=relation.offset + (relation.scale - scale) * pivot)
    return refined._replace(is_estimated=True)


def count_explained_visits(ages: Array, view: View) -> int:
    recent = ages[(ages != UNCOVERED) & (ages < view.scored_count)]
    return int(np.count_nonzero(np.bincount(recent)))
