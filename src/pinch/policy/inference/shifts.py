"""Finds the shift along one axis under which the last chunks of a grid repeat earlier ones.

A box, a sweep, regular windows, and the same epochs of one channel after another are all such shifts. The
agent imports this module for chunks that are files, so it must not import NumPy.
"""

import itertools
import operator
from collections.abc import Iterator
from typing import NamedTuple

MAX_CANDIDATE_COUNT = 5  # For each axis.
MAX_SCORED_COUNT = 64
REORDER_COUNT_PER_STREAM = 2
MIN_CONFIDENT_COUNT = 8
CONFIDENT_COUNT_PER_SCORE = 3

Cell = tuple[int, ...]  # A chunk's coordinates in the chunk grid.


class Shift(NamedTuple):
    axis: int
    distance: int
    score: float  # About the number of cells that confirm it.
    template: list[Cell]  # The cells whose shifted counterparts are unread, in order of use.
    is_repeated: bool  # It is expected to apply to the shifted cells too.

    @property
    def confident_count(self) -> int:
        """The cells that are worth fetching before any is confirmed."""
        return max(int(CONFIDENT_COUNT_PER_SCORE * self.score), MIN_CONFIDENT_COUNT)

    def iterate_rounds(self) -> Iterator[list[Cell]]:
        """The caller stops at the first round that is outside the grid."""
        for index in itertools.count(1) if self.is_repeated else (1,):
            yield [shift_cell(cell, self.axis, index * self.distance) for cell in self.template]


def shift_cell(cell: Cell, axis: int, distance: int) -> Cell:
    return (*cell[:axis], cell[axis] + distance, *cell[axis + 1 :])


def find_shift(cells: list[Cell], stream_count: int) -> Shift | None:
    """Return the shift that best explains the last of `cells`, which are in order of use."""
    current, slack = cells[-1], REORDER_COUNT_PER_STREAM * (stream_count - 1)
    indexes = {cell: index for index, cell in enumerate(cells)}
    aligned = [cell for cell in reversed(cells) if sum(map(operator.ne, cell, current)) == 1]
    shifts = []
    for axis, value in enumerate(current):
        distances = list(dict.fromkeys(value - cell[axis] for cell in aligned if cell[axis] != value))
        if distances and (shift := fit_shift(cells, indexes, axis, distances, slack)).template:
            shifts.append(shift)
    return max(shifts, key=lambda shift: (shift.score, len(shift.template)), default=None)


def fit_shift(
    cells: list[Cell], indexes: dict[Cell, int], axis: int, distances: list[int], slack: int
) -> Shift:
    """`distances` lead along `axis` from earlier cells to the last one, most recent first."""
    score, start, distance = max(
        (*score_shift(cells, indexes, axis, distance, slack), distance)
        for distance in distances[:MAX_CANDIDATE_COUNT]
    )
    is_repeated = abs(distance) == 1 or 2 * distance in distances
    start = start if is_repeated or score < MIN_CONFIDENT_COUNT else max(start - slack, 0)
    template = [
        cell
        for index, cell in enumerate(cells[start:], start)
        if indexes[cell] == index
        and indexes.get(shift_cell(cell, axis, distance), -1) < max(index - slack, 0)
    ]
    if 2 * distance not in distances:
        # One jump says nothing about the cells of other coordinates, which may belong to unrelated boxes.
        recent = set(cells[-1 - slack - int(score) :])
        values = {cell[axis] - distance for cell in recent if shift_cell(cell, axis, -distance) in indexes}
        template = [cell for cell in template if cell[axis] in values or (is_repeated and cell in recent)]
    # A jump has few cells of evidence at first, but the template may itself repeat the pass before it.
    lag = distance - distances[1] if distances[1:] and distance == distances[0] else 0
    unshared_count = sum(shift_cell(cell, axis, lag) not in indexes for cell in template)
    if (lag and unshared_count <= len(template) // 8) or (score >= MIN_CONFIDENT_COUNT and not is_repeated):
        score = max(score, min(len(template), MAX_SCORED_COUNT))
    return Shift(axis, distance, score, template, is_repeated)


def score_shift(
    cells: list[Cell], indexes: dict[Cell, int], axis: int, distance: int, slack: int
) -> tuple[float, int]:
    """Return the score, and the index of the first cell whose counterpart may be unread."""
    start = low = high = indexes[shift_cell(cells[-1], axis, -distance)]
    best_score, match_count = 0.0, 0
    for count, cell in enumerate(cells[: -MAX_SCORED_COUNT - 1 : -1], 1):
        index = indexes.get(shift_cell(cell, axis, -distance), len(cells) + slack)
        if index > len(cells) - count + slack:
            if count - match_count > 2 + slack + match_count // 4:
                break
            continue
        match_count, low, high = match_count + 1, min(low, index), max(high, index)
        skipped_count = max(high - low + 1 - count - slack, 0)
        score = 2 * match_count - count - skipped_count / 2
        if score > best_score:
            best_score, start = score, low if count <= slack + 1 else start
    return best_score, start
