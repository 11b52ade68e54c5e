"""Scores a sequence of rows against the recent visits, in bits saved over guessing from their density.

A visit that a row explains gains the entropy of its position, and more if it starts exactly where expected.
Rows that were passed without being read cost the bits that name them.
"""

from typing import NamedTuple

import numpy as np

from pinch.policy.inference.columns import Array, Page
from pinch.policy.inference.model import Relation
from pinch.policy.inference.relations import MAX_EXACTNESS_BITS, has_integers
from pinch.policy.inference.visits import ALL_AXES, CACHED, PAGE_BYTES, UNCOVERED, View

LOOKBACK_ROWS = 96
MAX_END_COUNT = 1024
MAX_MATRIX_SIZE = 256 * LOOKBACK_ROWS
MIN_REORDER_ROWS = 8
REPEAT_COST_BITS = 0.2  # For a row that is covered, but explains no further visit.


class Evidence:
    """What the visits say about each row of a page, under one relation."""

    def __init__(self, view: View, focus: Array, page: Page, relation: Relation, anchors: Array) -> None:
        self.view = view
        self.page = page
        self.relation = relation
        self.anchors = anchors
        self.ages = view.get_ages(anchors)
        is_focus = np.zeros(CACHED + 2, bool)
        is_focus[focus] = True
        self.is_end = is_focus[self.ages]
        self.gain_bits: Array | float = view.gain_bits
        if view.axis == ALL_AXES:
            # Points cluster, and a cell that many rows name is matched by any stretch of them.
            row_counts = np.bincount(self.ages + 1, minlength=CACHED)[1 : view.scored_count + 1]
            self.gain_bits = (np.log2(page.row_count / row_counts.clip(1)) - 1).clip(0)
        self.value_spacing = relation.scale if has_integers(page.get_values(relation.columns[0])) else 1


class Alignment(NamedTuple):
    bits: float
    rows: Array  # The rows that the reader has passed, ending with its latest.
    explained_count: int
    skipped_count: int
    own_count: int  # The explained visits of the view's stream.

    @property
    def precision(self) -> float:
        return 1 - self.skipped_count / len(self.rows)


def align_rows(
    evidence: Evidence, rows: Array, group_starts: Array | None = None, min_end: int = 0
) -> Alignment | None:
    """Return the stretch of `rows` that best explains the last visits. It stays within one group."""
    view = evidence.view
    ends = min_end + np.flatnonzero(evidence.is_end[rows[min_end:]])
    ends = ends[: MAX_END_COUNT // 4 if group_starts is None else MAX_END_COUNT]
    if not len(ends):
        return None
    firsts = 0 * ends if group_starts is None else group_starts[group_starts.searchsorted(ends, "right") - 1]
    depth = min(LOOKBACK_ROWS, MAX_MATRIX_SIZE // len(ends), int((ends - firsts).max()) + 1)
    # One line for each possible end, looking back from it.
    indexes = ends[:, None] - np.arange(depth)
    passed_rows = rows[np.maximum(indexes, 0)]
    count = view.scored_count
    ages = np.where(indexes >= firsts[:, None], evidence.ages[passed_rows], count)
    scored_ages = np.where((ages == UNCOVERED) | (ages > count), count, ages)
    lines = np.arange(len(ends))[:, None]
    distances = np.full((len(ends), count + 1), -1)
    distances[lines, scored_ages[:, ::-1]] = np.arange(depth)[::-1]
    distances = distances[:, :count]
    # An older visit's row must not come much later than a newer visit's.
    older_distances = np.minimum.accumulate(np.where(distances < 0, depth, distances)[:, ::-1], axis=1)[
        :, ::-1
    ]
    distances[distances > older_distances + MIN_REORDER_ROWS + 2 * view.stream_count] = -1
    is_explained = distances >= 0
    # From here on, column k describes the hypothesis that the sequence accounts for ages 0 to k.
    reaches = np.maximum.accumulate(distances.clip(0), axis=1)
    is_skipped = ages == UNCOVERED
    if view.axis == ALL_AXES:
        # Soon every cell has been read once. A row that was just passed has a cell that was just read.
        is_skipped |= ages > np.minimum(MIN_REORDER_ROWS * np.arange(2, depth + 2), count + MIN_REORDER_ROWS)
    skipped = is_skipped.cumsum(axis=1)[lines, reaches]
    explained = is_explained.cumsum(axis=1)
    gains = (evidence.gain_bits + measure_exactness(evidence, passed_rows, scored_ages)) * (
        is_explained & view.is_major
    )
    bits = np.where(is_explained, gains, -view.gain_bits * view.is_required).cumsum(axis=1)
    bits -= count_choice_bits(explained, skipped) + REPEAT_COST_BITS * (reaches + 1 - explained - skipped)
    # Any row fits one visit, so that visit is evidence only if its row is among the first of a group.
    rows_before = (ends - firsts)[:, None] - reaches if evidence.page.start == 0 else LOOKBACK_ROWS
    bits -= np.minimum(2 * np.log2(1 + rows_before), np.maximum.accumulate(gains, axis=1) + 1)
    bits[~is_explained] = -np.inf
    line, age = np.unravel_index(bits.argmax(), bits.shape)
    return Alignment(
        float(bits[line, age]),
        passed_rows[line, : reaches[line, age] + 1][::-1],
        int(explained[line, age]),
        int(skipped[line, age]),
        int(np.count_nonzero((is_explained[line] & view.is_own)[: age + 1])),
    )


def measure_exactness(evidence: Evidence, passed_rows: Array, ages: Array) -> Array | float:
    """Return the bits gained because visits start at the same distance before their first anchors."""
    view = evidence.view
    if view.cell_size:
        return 0
    lines = np.arange(len(ages))[:, None]
    first_rows = np.zeros((len(ages), view.scored_count + 1), np.int32)
    first_rows[lines, ages] = passed_rows
    leads = evidence.anchors[first_rows[:, :-1]] - view.starts[: view.scored_count]
    known_lead = evidence.relation.lead
    errors = np.abs(leads - (leads[lines, ages[:, :1]] if known_lead is None else known_lead))
    resolution = PAGE_BYTES if view.is_paged else 1
    bits: Array = np.log2(view.visit_length / (4 * np.nan_to_num(errors) + resolution)).clip(
        0, MAX_EXACTNESS_BITS
    )
    if known_lead is None:
        bits[lines, ages[:, :1]] = 0
    # Rows as long as a visit, at exact multiples, start exactly whichever rows are chosen.
    return np.minimum(bits, max(np.log2(view.visit_length / max(view.row_size, evidence.value_spacing)), 0))


def count_choice_bits(taken: Array, skipped: Array) -> Array:
    total = np.maximum(taken + skipped, 1)
    bits: Array = (
        taken * np.log2(total / np.maximum(taken, 1))
        + skipped * np.log2(total / np.maximum(skipped, 1))
        + (skipped > 0)
    )
    return bits
