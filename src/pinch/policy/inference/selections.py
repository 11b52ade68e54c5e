"""Finds which rows the analysis selects, and in what order, under one relation."""

import math
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np

from pinch.policy.inference.columns import Array, Column, get_distinct, get_quantile, mark_changes
from pinch.policy.inference.model import Filter, Selection
from pinch.policy.inference.scoring import Alignment, Evidence, align_rows
from pinch.policy.inference.visits import CACHED, UNCOVERED

MAX_REFINEMENT_COUNT = 2
MIN_LABEL_PRECISION = 0.7
MIN_REMOVED_FRACTION = 0.25  # Of the skipped rows, for a filter to be worth scoring.
REORDER_ROWS = 16
MIN_OWN_VISIT_COUNT = 3
THRESHOLD_COST_BITS = 4
STEP_COST_BITS = 3
ORDER_COST_BITS = 2


class Candidate(NamedTuple):
    evidence: Evidence
    selection: Selection
    alignment: Alignment
    selection_bits: float

    @property
    def bits(self) -> float:
        return self.alignment.bits - self.selection_bits - self.evidence.relation.cost_bits


def score_selection(
    evidence: Evidence, selection: Selection, cost_bits: float, min_rank: int = 0
) -> Candidate | None:
    rows = selection.get_rows(evidence.page)
    group_starts = None
    if selection.step > 1:
        phases = np.arange(len(rows)) % selection.step
        order = phases.argsort(kind="stable")
        rows, group_starts = rows[order], np.flatnonzero(mark_changes(phases[order]))
    alignment = align_rows(evidence, rows, group_starts, min_rank if selection.step == 1 else 0)
    return alignment and Candidate(evidence, selection, alignment, cost_bits)


def score_groups(evidence: Evidence, column: Column, template: Selection) -> Candidate | None:
    """Score all labels of `column` at once, and return the best with the other parts of `template`."""
    groups = evidence.page.get_groups(column)
    alignment = groups and align_rows(evidence, groups.rows, groups.starts)
    if not groups or not alignment:
        return None
    label = evidence.page.get_values(column)[alignment.rows[-1]].item()
    selection = template._replace(group_column=column, label=label)
    cost_bits = math.log2(len(groups.labels))
    if template.filters or template.order_column or template.step > 1:
        return score_selection(evidence, selection, cost_bits)
    return Candidate(evidence, selection, alignment, cost_bits)


def choose_best(candidates: Iterator[Candidate | None] | list[Candidate | None]) -> Candidate | None:
    return max(filter(None, candidates), key=lambda candidate: candidate.bits, default=None)


def search_selections(evidence: Evidence, table: list[Column]) -> Candidate | None:
    """Start from all rows and from the best group, and refine each while that explains the visits better."""
    groups = choose_best(score_groups(evidence, column, Selection()) for column in table)
    results: list[Candidate | None] = []
    # Streams that each follow one group drift apart, so the union of their groups only looks better.
    is_group_per_stream = groups and follows_own_group(groups)
    for candidate in filter(
        None, (None if is_group_per_stream else score_selection(evidence, Selection(), 0), groups)
    ):
        for _ in range(MAX_REFINEMENT_COUNT):
            refined = choose_best(
                score_selection(evidence, selection, candidate.selection_bits + cost_bits)
                for selection, cost_bits in propose_refinements(candidate, table)
            )
            if refined is None or refined.bits <= candidate.bits:
                break
            candidate = refined
        results.append(candidate)
    return choose_best(results)


def follows_own_group(candidate: Candidate) -> bool:
    view, alignment = candidate.evidence.view, candidate.alignment
    own_count = max(0.75 * np.count_nonzero(view.is_own & view.is_major), MIN_OWN_VISIT_COUNT)
    return (
        view.stream_count > 1
        and alignment.own_count >= own_count
        and alignment.precision > MIN_LABEL_PRECISION
    )


def propose_refinements(candidate: Candidate, table: list[Column]) -> Iterator[tuple[Selection, float]]:
    """Yield selections with one more condition, and the cost of that condition in bits."""
    evidence, selection = candidate.evidence, candidate.selection
    if selection.step > 1:
        return
    rows = selection.get_rows(evidence.page)
    ages = evidence.ages[rows]
    column_bits = math.log2(len(table))
    if selection.order_column is None:
        for column, is_descending in find_orders(evidence, rows, ages, table):
            yield (
                selection._replace(order_column=column, is_descending=is_descending),
                column_bits + ORDER_COST_BITS,
            )
    read_ranks, skipped_ranks = split_sweep(
        ages, int(np.flatnonzero(rows == candidate.alignment.rows[-1])[0])
    )
    if len(read_ranks) < 2 or not len(skipped_ranks):
        return
    if (step := find_step(read_ranks, ages[read_ranks])) > 1:
        yield selection._replace(step=step), STEP_COST_BITS + math.log2(step)
    for column in table:
        values = evidence.page.get_values(column)
        read_values, skipped_values = values[rows[read_ranks]], values[rows[skipped_ranks]]
        filters: list[tuple[Filter, float]] = []
        # A bound on the position itself would only say where the reader has started.
        if column.is_numeric and column.path and column not in evidence.relation.columns:
            filters += propose_thresholds(column, read_values, skipped_values)
        if groups := evidence.page.get_groups(column):
            labels = choose_labels(read_values, ages[read_ranks], skipped_values)
            label_count = len(groups.labels)
            filters += [
                (Filter(column, labels), min(label_count, len(labels) * math.log2(label_count)))
            ] * bool(labels)
        for row_filter, cost_bits in filters:
            if row_filter.match_values(skipped_values).mean() <= 1 - MIN_REMOVED_FRACTION:
                yield selection._replace(filters=(*selection.filters, row_filter)), column_bits + cost_bits


def split_sweep(ages: Array, end: int) -> tuple[Array, Array]:
    """Return the ranks that were read, and those that were skipped, in the pass that has reached `end`."""
    covered = np.flatnonzero((ages != UNCOVERED) & (ages != CACHED))
    first_ranks = np.full(ages.max() + 1, -1)
    first_ranks[ages[covered[::-1]]] = covered[::-1]
    # An earlier pass ended beyond the reader's position.
    is_earlier_pass = first_ranks > end + REORDER_ROWS
    is_earlier_pass[: ages[end] + 1] = False
    age_count = int(is_earlier_pass.argmax()) if is_earlier_pass.any() else len(first_ranks)
    read_ranks = covered[(ages[covered] < age_count) & (covered <= end)]
    start = int(read_ranks[0])
    if start < 4 * (end - start) / len(read_ranks):
        start = 0
    return read_ranks, start + np.flatnonzero(ages[start:end] == UNCOVERED)


def choose_labels(read_values: Array, read_ages: Array, skipped_values: Array) -> tuple[Any, ...]:
    """Cover the visits with few labels whose rows were rarely skipped."""
    labels = get_distinct(read_values)
    codes = labels.searchsorted(read_values)
    skipped = np.sort(skipped_values)
    skipped_counts = skipped.searchsorted(labels, "right") - skipped.searchsorted(labels)
    read_counts = np.bincount(codes, minlength=len(labels))
    is_open = (read_counts >= MIN_LABEL_PRECISION * (read_counts + skipped_counts))[codes]
    chosen: list[Any] = []
    while is_open.any() and len(chosen) < 64:
        code = np.bincount(codes[is_open]).argmax()
        chosen.append(labels[code].item())
        is_explained = np.zeros(read_ages.max() + 1, bool)
        is_explained[read_ages[codes == code]] = True
        is_open &= ~is_explained[read_ages]
    return tuple(sorted(chosen))


def propose_thresholds(
    column: Column, read_values: Array, skipped_values: Array
) -> Iterator[tuple[Filter, float]]:
    """Put a bound halfway between values that were read and the nearest that was skipped."""
    for sign in (1, -1):
        read, skipped = sign * read_values.astype(np.float64), sign * skipped_values.astype(np.float64)
        # The second cut is for visits that also cover rows which were not selected.
        for cut in {float(read.min()), float(read[read > skipped.max()].min(initial=np.inf))}:
            if np.any(skipped < cut) and np.mean(read >= cut) > 0.4:
                bound = (cut + float(skipped[skipped < cut].max())) / 2
                yield (
                    Filter(column, low=bound) if sign > 0 else Filter(column, high=-bound),
                    THRESHOLD_COST_BITS,
                )


def find_step(read_ranks: Array, read_ages: Array) -> int:
    ranks = read_ranks[mark_changes(read_ages)][-16:]
    if len(ranks) < 3:
        return 1
    differences = np.diff(ranks)
    step = int(get_quantile(differences))
    return step if np.mean(np.abs(differences - step) <= step // 4) > 0.7 else 1


def find_orders(
    evidence: Evidence, rows: Array, ages: Array, table: list[Column]
) -> Iterator[tuple[Column, bool]]:
    """Yield (column, is descending) for columns that are sorted along visits which are not in row order."""
    count = min(evidence.view.scored_count, 12)
    is_recent = (ages != UNCOVERED) & (ages < count)
    recent_rows, recent_ages = rows[is_recent], ages[is_recent]
    is_unique = np.bincount(recent_ages, minlength=count)[recent_ages] == 1
    sequence = recent_rows[is_unique][np.argsort(-recent_ages[is_unique])]
    if (
        len(sequence) < 4
        or np.mean(np.diff(sequence) > 0) > 0.8
        or evidence.page.row_count < evidence.page.table_rows
    ):
        return
    for column in table:
        if column.is_numeric and evidence.page.get_groups(column) is None:
            differences = np.diff(evidence.page.get_numbers(column)[sequence])
            if differences.any() and ((differences >= 0).all() or (differences <= 0).all()):
                yield column, bool(differences.sum() < 0)
