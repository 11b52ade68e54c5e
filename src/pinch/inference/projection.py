"""Lists the reads that a model predicts."""

import dataclasses
import itertools
import math
from collections.abc import Iterator
from typing import Any

import numpy as np

from pinch.inference.columns import Array, Page
from pinch.inference.model import Model
from pinch.inference.source import Extent
from pinch.inference.targets import Cell, GridTarget, LinearTarget, Target
from pinch.inference.visits import ALL_AXES
from pinch.inference.windows import get_end_positions

MAX_PAGE_COUNT = 6
MAX_CELLS_PER_ROW = 512
UNCERTAIN_GROUP_ROWS = 6


@dataclasses.dataclass
class Projection:
    extents: list[Extent] = dataclasses.field(default_factory=list)
    row_ends: list[int] = dataclasses.field(default_factory=list)  # The extent count after each row.
    is_complete: bool = False  # The model predicts nothing further.


def project_model(model: Model, target: Target, max_extent_count: int, max_row_count: int) -> Projection:
    projection = Projection()
    for batch in iterate_rows(model):
        if batch is None:
            return projection
        page, rows = batch
        taken_rows = rows[: max_row_count - len(projection.row_ends)]
        expected_count = len(projection.row_ends) + len(rows)
        boxes = get_boxes(model, page, taken_rows)
        remaining_count = max_extent_count - len(projection.extents)
        for extents in (
            map_ranges(boxes, target)
            if isinstance(target, LinearTarget)
            else map_boxes(boxes, model, target, remaining_count)
        ):
            for extent in extents:
                if extent[2] > 0 and projection.extents[-1:] != [extent]:
                    projection.extents.append(extent)
            projection.row_ends.append(len(projection.extents))
            if len(projection.extents) >= max_extent_count:
                del projection.extents[max_extent_count:]
                return projection
        if len(projection.row_ends) < expected_count:
            return projection
    projection.is_complete = True
    return projection


def iterate_rows(model: Model) -> Iterator[tuple[Page, Array] | None]:
    """Yield the rest of the model's group and then the likely next groups. None means that there is more."""
    page, rank, selection = model.page, model.next_rank, model.selection
    labels, is_certain = predict_labels(model)
    limit, page_count = model.row_limit, 1
    while True:
        rows = selection.get_rows(page)
        yield page, rows[rank : limit : selection.step]
        rank = max(rank - len(rows), (rank - len(rows)) % selection.step)
        limit = None if limit is None else limit - len(rows)
        if page.stop < page.table_rows and (limit is None or limit > 0):
            if (page_count := page_count + 1) > MAX_PAGE_COUNT:
                yield None
            page = page.move_to(page.stop)
        elif labels:
            page, rank, selection = page.move_to(0), 0, selection._replace(label=labels.pop(0))
            limit = model.row_limit if is_certain else UNCERTAIN_GROUP_ROWS * selection.step
        else:
            return


def predict_labels(model: Model) -> tuple[list[Any], bool]:
    """Return the groups that probably follow, and whether the groups so far bear that order out."""
    column = None if model.is_interleaved else model.selection.group_column
    groups = column and model.page.move_to(0).get_groups(column)
    labels = groups.labels.tolist() if groups else []
    ranks = [labels.index(label) for label in model.labels[-3:] if label in labels]
    steps = [following - rank for rank, following in itertools.pairwise(ranks)]
    if (len(steps) == 2 and steps[0] == steps[1]) or ranks == [0, 1]:
        return labels[ranks[-1] :: steps[-1]][1:], True
    if steps[-1:] == [1] or (ranks == [0] and len(labels) > 2):
        return labels[ranks[-1] + 1 :][:1], False
    return [], False


def get_boxes(model: Model, page: Page, rows: Array) -> list[list[tuple[float, float]]]:
    """Return each row's (start, stop) on each of the relation's axes."""
    relation, window = model.relation, model.window
    anchors = np.stack([page.get_values(column)[rows] for column in relation.columns], axis=1)
    ends = anchors = anchors.astype(np.float64) * relation.scale + relation.offset
    if window.end_column is not None:
        ends = get_end_positions(relation, window, page, rows)[:, None]
    bounds = np.stack([anchors - window.before, ends + window.after], axis=2)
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
