"""A hypothesis: which rows of an index the analysis follows, and where each row makes it read."""

from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np

from pinch.policy.inference.columns import Array, Column, Page


class Relation(NamedTuple):
    """A row's anchor, a position inside its read, is `scale * value + offset`.

    With several columns, the values are coordinates in a grid, and the anchor is the number of their cell.
    """

    columns: tuple[Column, ...]
    axis: int
    scale: float
    offset: float
    cost_bits: float = 0  # What guessing it has cost, as a description length.
    is_estimated: bool = False  # The scale comes from the reads, not from a layout.
    lead: float | None = None  # The distance from a read's start to its anchor, if known.


class Filter(NamedTuple):
    """Keeps the rows whose value is one of `labels` or, without labels, is in [low, high]."""

    column: Column
    labels: tuple[Any, ...] = ()
    low: float = -np.inf
    high: float = np.inf

    def match_values(self, values: Array) -> Array:
        if self.labels:
            return np.isin(values, self.labels)
        mask: Array = (values >= self.low) & (values <= self.high)
        return mask


class Selection(NamedTuple):
    group_column: Column | None = None
    label: Any = None
    filters: tuple[Filter, ...] = ()
    order_column: Column | None = None
    is_descending: bool = False
    step: int = 1

    def get_rows(self, page: Page) -> Array:
        """Return the rows in order of use, before `step` is applied."""
        rows: Array
        if self.group_column is None:
            rows = np.arange(page.row_count, dtype=np.int32)
        else:
            rows = np.flatnonzero(page.get_values(self.group_column) == self.label)
        for row_filter in self.filters:
            rows = rows[row_filter.match_values(page.get_values(row_filter.column)[rows])]
        if self.order_column is not None:
            keys = page.get_numbers(self.order_column)[rows]
            rows = rows[np.argsort(-keys if self.is_descending else keys, kind="stable")]
        return rows


class Rounding(NamedTuple):
    """Reads cover whole rows, and go a margin beyond them."""

    row_size: int
    phase: int
    margin_before: float = 0
    margin_after: float = 0

    def round_positions(self, positions: Array) -> Array:
        rounded: Array = np.round((positions - self.phase) / self.row_size) * self.row_size + self.phase
        return rounded


class Window(NamedTuple):
    """What is read around an anchor, with one distance for each column of the relation."""

    before: tuple[float, ...]
    after: tuple[float, ...]
    # If set, `after` counts from the position of this column's value, or of the anchor's value plus it.
    end_column: Column | None = None
    is_duration: bool = False
    rounding: Rounding | None = None
    visit_count: int = 0  # How many visits the estimate rests on.


@dataclass
class Model:
    relation: Relation
    selection: Selection
    window: Window
    page: Page
    next_rank: int  # The reader's next row, as an index into the selection's rows of `page`.
    evidence_bits: float
    stream: int = 0
    row_limit: int | None = None  # The analysis reads only this many rows of each group.
    is_interleaved: bool = False  # The analysis returns to groups that it has left.
    labels: list[Any] = field(default_factory=list)  # The groups so far, oldest first.
    samples: list[tuple[float, float]] = field(default_factory=list)  # (value, start of its read)
    cross_sections: list[tuple[int, ...]] = field(default_factory=list)  # Cells, on a grid's other axes.

    def get_columns(self) -> list[Column]:
        selection = self.selection
        optional = (selection.group_column, selection.order_column, self.window.end_column)
        filters = (row_filter.column for row_filter in selection.filters)
        return [*self.relation.columns, *filters, *filter(None, optional)]
