"""Lists the reads that a model predicts."""

import dataclasses
import itertools
import math
from collections.abc import Iterator
from typing import Any

import numpy as np

from pinch.policy.inference.columns import PAGE_ROWS, Array, Page
from pinch.policy.inference.model import Model, Selection
from pinch.policy.inference.protocol import MAX_FORECAST_EXTENTS
from pinch.policy.inference.shifts import Shift
from pinch.policy.inference.source import Extent
from pinch.policy.inference.targets import Cell, GridTarget, LinearTarget, Target
from pinch.policy.inference.visits import ALL_AXES

MAX_CELLS_PER_ROW = 512
UNCERTAIN_GROUP_ROWS = 6


@dataclasses.dataclass
class Projection:
    extents: list[Extent] = dataclasses.field(default_factory=list)
    row_ends: list[int] = dataclasses.field(default_factory=list)  # The extent count after each row.
    is_complete: bool = False  # The model predicts nothing further.
    is_interrupted: bool = False  # It ends because more pages of the index would have to be loaded.


def project_model(model: Model, target: Target, max_row_count: int, max_load_count: int) -> Projection:
    projection = Projection()
    cache = model.page.cache
    max_load_count += cache.load_count
    for values in iterate_values(model):
        expected_count = len(projection.row_ends) + len(values)
        boxes = get_boxes(model, values[: max_row_count - len(projection.row_ends)])
        remaining_count = MAX_FORECAST_EXTENTS - len(projection.extents)
        for extents in (
            map_ranges(boxes, target)
            if isinstance(target, LinearTarget)
            else map_boxes(boxes, model, target, remaining_count)
        ):
            for extent in extents:
                if extent[2] > 0 and projection.extents[-1:] != [extent]:
                    projection.extents.append(extent)
            projection.row_ends.append(len(projection.extents))
            if len(projection.extents) >= MAX_FORECAST_EXTENTS:
                del projection.extents[MAX_FORECAST_EXTENTS:]
                return projection
        if len(projection.row_ends) < expected_count:
            return projection
        if cache.load_count > max_load_count:
            projection.is_interrupted = True
            return projection
    projection.is_complete = True
    return projection


def project_shift(shift: Shift, target: GridTarget) -> Projection:
    """Each cell is one row of the projection."""
    size = target.grid_shape[shift.axis]
    rounds = ([cell for cell in cells if 0 <= cell[shift.axis] < size] for cells in shift.iterate_rounds())
    cells = itertools.chain.from_iterable(itertools.takewhile(bool, rounds))
    chosen_cells = list(itertools.islice(cells, MAX_FORECAST_EXTENTS // 2))
    projection = Projection()
    for extents in target.map_cells(chosen_cells) if chosen_cells else ():
        projection.extents += (extent for extent in extents if extent[2] > 0)
        projection.row_ends.append(len(projection.extents))
    projection.is_complete = len(chosen_cells) == len(projection.row_ends) < MAX_FORECAST_EXTENTS // 2
    return projection


def select_values(model: Model, selection: Selection, page: Page) -> Array:
    """Return, for each selected row, its index in the table, the relation's values, and its end value."""
    columns = (*model.relation.columns, model.window.end_column or model.relation.columns[0])

    def load() -> tuple[Array, int]:
        rows = selection.get_rows(page)
        values = np.empty((len(rows), 1 + len(columns)))
        values[:, 0] = rows + page.start
        for index, column in enumerate(columns, 1):
            values[:, index] = page.get_values(column)[rows] if len(rows) else 0
        return values, values.nbytes

    values: Array = page.cache.get_item((selection, columns, page.start), load)
    return values


def iterate_values(model: Model) -> Iterator[Array]:
    """Yield the rest of the model's group, a page at a time, and then the likely next groups."""
    page, rank, selection = model.page, model.next_rank, model.selection
    labels, is_certain = predict_labels(model)
    limit, first_row = model.row_limit, page.start
    while True:
        values = select_values(model, selection, page)
        if first_row > page.start:
            values = values[values[:, 0] >= first_row]
        yield values[rank : limit : selection.step, 1:]
        rank = max(rank - len(values), (rank - len(values)) % selection.step)
        limit = None if limit is None else limit - len(values)
        if page.stop < page.table_rows and (limit is None or limit > 0):
            page, first_row = page.move_to(page.stop // PAGE_ROWS * PAGE_ROWS), page.stop
        elif labels:
            page, first_row, rank, selection = page.move_to(0), 0, 0, selection._replace(label=labels.pop(0))
            limit = model.row_limit if is_certain else UNCERTAIN_GROUP_ROWS * selection.step
        else:
            return


def predict_labels(model: Model) -> tuple[list[Any], bool]:
    """Return the groups that probably follow, and whether the groups so far bear that order out."""
    column = None if model.is_interleaved else model.selection.group_column
    if column is None:
        return [], False

    def load_labels() -> tuple[list[Any], int]:
        groups = model.page.move_to(0).get_groups(column)
        return (groups.labels.tolist(), 4 * len(groups.labels)) if groups else ([], 0)

    labels = model.page.cache.get_item(("labels", column), load_labels)
    ranks = [labels.index(label) for label in model.labels[-3:] if label in labels]
    steps = [following - rank for rank, following in itertools.pairwise(ranks)]
    if (len(steps) == 2 and steps[0] == steps[1]) or ranks == [0, 1]:
        return labels[ranks[-1] :: steps[-1]][1:], True
    if steps[-1:] == [1] or (ranks == [0] and len(labels) > 2):
        return labels[ranks[-1] + 1 :][:1], False
    return [], False


def get_boxes(model: Model, values: Array) -> list[list[tuple[float, float]]]:
    """Return each row's (start, stop) on each of the relation's axes."""
    relation, window = model.relation, model.window
    ends = anchors = values[:, :-1] * relation.scale + relation.offset
    if window.end_column is not None:
        ends = values[:, -1:] * relation.scale + (anchors if window.is_duration else relation.offset)
    bounds = np.stack([anchors - window.before, ends + window.after], axis=2)
    if rounding := window.rounding:
        bounds = rounding.round_positions(bounds) + np.array([-rounding.margin_before, rounding.margin_after])
    bounds[~np.isfinite(bounds).all(axis=(1, 2))] = -1
    boxes: list[list[tuple[float, float]]] = bounds.tolist()
    return boxes


def map_ranges(boxes: list[list[tuple[float, float]]], target: LinearTarget) -> Iterator[list[Extent]]:
    for ((low, high),) in boxes:
        start, stop = max(round(low), 0), min(round(high), target.size)
        yield list(target.map_range(start, stop)) if start < stop else []


def map_boxes(
    boxes: list[list[tuple[float, float]]], model: Model, target: GridTarget, max_cell_count: int
) -> Iterator[list[Extent]]:
    cells: list[Cell] = []
    counts = []
    for box in boxes:
        row_cells = list(itertools.islice(iterate_cells(box, model, target), MAX_CELLS_PER_ROW))
        cells += row_cells
        counts.append(len(row_cells))
        if len(cells) >= max_cell_count:
            break
    mapped = target.map_cells(cells) if cells else iter(())
    for count in counts:
        row_extents = list(itertools.islice(mapped, count))
        if len(row_extents) < count:
            return
        yield list(itertools.chain.from_iterable(row_extents))


def iterate_cells(box: list[tuple[float, float]], model: Model, target: GridTarget) -> Iterator[Cell]:
    def get_range(axis: int, low: float, high: float) -> range:
        chunk = target.chunk_shape[axis]
        stop = min(math.ceil(max(high, low + 1) / chunk), target.grid_shape[axis])
        return range(max(int(low // chunk), 0), stop)[:MAX_CELLS_PER_ROW]

    axis = model.relation.axis
    if axis == ALL_AXES:
        ranges = [get_range(other, *bounds) for other, bounds in enumerate(box)]
        yield from itertools.product(*ranges, *map(range, target.grid_shape[len(box) :]))
        return
    sections = [cell for cell in model.cross_sections if all(map(int.__lt__, cell, target.grid_shape))]
    for index in get_range(axis, *box[0]):
        yield from ((*cell[:axis], index, *cell[axis + 1 :]) for cell in sections)
