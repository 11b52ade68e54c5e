"""Estimates how much is read around each anchor."""

import numpy as np

from pinch.policy.inference.columns import Array, Column, Page, get_quantile, mark_changes
from pinch.policy.inference.model import Relation, Rounding, Window
from pinch.policy.inference.targets import GridTarget
from pinch.policy.inference.visits import UNCOVERED, View

# Kernel readahead varies from fault to fault, and a missing block costs more than an unused one.
PAGED_QUANTILE = 0.9
MAX_WINDOW_CELLS = 8
MIN_ROUNDED_ROW_BYTES = 2048
MIN_ROUNDED_PAGED_ROW_BYTES = 192 << 10  # Smaller rows are lost in the readahead.


def get_end_positions(relation: Relation, window: Window, page: Page, rows: Array) -> Array:
    """Return the positions from which `window.after` counts."""
    values = page.get_values(window.end_column or relation.columns[0])[rows].astype(np.float64)
    if window.is_duration:
        values += page.get_values(relation.columns[0])[rows]
    positions: Array = values * relation.scale + relation.offset
    return positions


def group_by_run(
    relation: Relation, page: Page, rows: Array, view: View
) -> tuple[Array, Array, Array, Array]:
    """Return the first row, the last row, the start and the stop of each separate read of `rows`."""
    anchors = get_end_positions(relation, Window((), ()), page, rows)
    order = anchors.argsort(kind="stable")
    order = order[view.get_ages(anchors[order]) != UNCOVERED]
    rows, anchors = rows[order], anchors[order]
    ages = view.get_ages(anchors)
    starts, stops = view.get_runs(anchors) if view.cell_size else (view.starts[ages], view.stops[ages])
    is_first = mark_changes(starts)
    is_last = np.roll(is_first, -1)
    # The newest visit may be incomplete.
    is_complete = (stops[is_first] != view.get_runs(view.starts[:1])[1][0]) & (ages[is_last] > 0)
    stops = np.where(is_complete | ~is_complete.any(), stops[is_first], np.nan)
    return rows[is_first], rows[is_last], starts[is_first], stops


def find_rounding(view: View, starts: Array, stops: Array) -> Rounding | None:
    row_size, phase = view.row_size, 0
    if not row_size and not view.is_paged and len(starts) > 4:
        row_size, phase = view.estimate_spacing()
    if view.cell_size or row_size < (MIN_ROUNDED_PAGED_ROW_BYTES if view.is_paged else MIN_ROUNDED_ROW_BYTES):
        return None
    rounding = Rounding(row_size, phase)
    before, after = rounding.round_positions(starts) - starts, stops - rounding.round_positions(stops)
    if get_quantile(np.abs(before - get_quantile(before)), 0.75) > row_size / 8:
        return None
    return Rounding(row_size, phase, estimate_distance(before, view), estimate_distance(after, view))


def estimate_distance(distances: Array, view: View, rounding: Rounding | None = None) -> float:
    """Return a window's extent on one side, given how far each read went beyond its anchor."""
    if rounding is not None:
        # Rounding spreads the distances evenly over one row, so their extremes give the best estimate.
        median = get_quantile(distances)
        distances = distances[np.abs(distances - median) < 0.9 * rounding.row_size]
        return float(distances.min() + distances.max()) / 2
    if not view.cell_size:
        return get_quantile(distances, PAGED_QUANTILE if view.is_paged else 0.5)
    # Whole cells only give an upper bound, which closes in as more rows are seen.
    upper = get_quantile(distances, 0 if len(distances) < 12 else 0.05)
    return upper - max(upper - view.cell_size / 4, 0) % view.cell_size / (len(distances) + 1)


def estimate_window(relation: Relation, page: Page, rows: Array, view: View, table: list[Column]) -> Window:
    first_rows, last_rows, starts, stops = group_by_run(relation, page, rows, view)
    best = Window((), ())
    last_rows, stops = last_rows[np.isfinite(stops)], stops[np.isfinite(stops)]
    if rounding := find_rounding(view, starts, stops):
        starts, stops = rounding.round_positions(starts), rounding.round_positions(stops)
    before = estimate_distance(get_end_positions(relation, best, page, first_rows) - starts, view, rounding)

    def measure_spread(window: Window) -> float:
        distances = stops - get_end_positions(relation, window, page, last_rows)
        return float(np.nan_to_num(get_quantile(distances, 0.85) - get_quantile(distances, 0.15), nan=np.inf))

    if len(stops) >= 3 and measure_spread(best) > max(
        view.cell_size, view.visit_length / 8, rounding.row_size if rounding else 0
    ):
        alternatives = [
            Window((), (), column, flag) for column in table if column.is_numeric for flag in (False, True)
        ]
        alternative = min(alternatives, key=measure_spread, default=best)
        if measure_spread(alternative) < measure_spread(best) / 2:
            best = alternative
    after = estimate_distance(stops - get_end_positions(relation, best, page, last_rows), view, rounding)
    return best._replace(before=(before,), after=(after,), rounding=rounding)


def estimate_box(relation: Relation, page: Page, rows: Array, view: View, target: GridTarget) -> Window:
    """Bound the window on each axis by the nearest cell that was not read."""
    rank = len(relation.columns)
    points = np.stack([page.get_numbers(column)[rows] for column in relation.columns], axis=1)
    chunk_shape, grid_shape = np.array(target.chunk_shape[:rank]), np.array(target.grid_shape[:rank])
    strides = np.array([np.prod(target.grid_shape[axis + 1 :]) for axis in range(rank)])
    points = points[view.get_ages((points // chunk_shape * strides).sum(axis=1) + 0.5) != UNCOVERED]
    cells = points // chunk_shape
    steps = np.arange(1, MAX_WINDOW_CELLS + 1)
    sides: list[list[float]] = [[], []]
    for axis, chunk in enumerate(chunk_shape.tolist()):
        inner = points[:, axis] % chunk
        for side, sign, margins in zip(sides, (-1, 1), (inner, chunk - inner), strict=True):
            neighbors = cells[:, axis, None] + sign * steps
            positions = (cells * strides).sum(axis=1)[:, None] + sign * steps * strides[axis] + 0.5
            is_unread = (
                (view.get_ages(positions) == UNCOVERED) & (neighbors >= 0) & (neighbors < grid_shape[axis])
            )
            bounds = (margins[:, None] + (steps - 1) * chunk)[is_unread]
            upper = float(bounds.min()) if len(bounds) else 0
            # The estimate errs upwards, since a missing cell costs more than an unused one.
            side.append(max(upper - chunk / (16 * int(is_unread[:, 0].sum()) + 2), upper / 2))
    return Window(tuple(sides[0]), tuple(sides[1]))
