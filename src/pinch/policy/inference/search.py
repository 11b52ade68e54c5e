"""Searches columns, relations and selections for the model that best explains a target's recent visits."""

import itertools
from bisect import bisect_right
from collections.abc import Iterator

import numpy as np

from pinch.policy.inference.catalog import Catalog
from pinch.policy.inference.columns import PAGE_ROWS, Array, Column, Page, PageCache
from pinch.policy.inference.model import Model, Relation, Selection
from pinch.policy.inference.relations import (
    count_explained_visits,
    get_anchors,
    has_integers,
    propose_coordinates,
    propose_scales,
    propose_sequence,
    propose_shift,
)
from pinch.policy.inference.scoring import Evidence
from pinch.policy.inference.selections import (
    REORDER_ROWS,
    Candidate,
    choose_best,
    score_groups,
    score_selection,
    search_selections,
)
from pinch.policy.inference.targets import COLUMNS_SUFFIX, GridTarget
from pinch.policy.inference.visits import ALL_AXES, History, View

MIN_EVIDENCE_BITS = 3
CONCLUSIVE_BITS = 24
MIN_PRECISION = 0.6
CONCLUSIVE_PRECISION = 0.9
MIN_EXPLAINED_FRACTION = 0.3
MAX_UNSELECTED_ROWS_PER_VISIT = 16
MIN_VALUE_COUNT = 16  # A column with fewer distinct values holds labels, not positions.
PREVIOUS_ROW_COST_BITS = 8
FENCE_ROWS = PAGE_ROWS // 2


def is_acceptable(candidate: Candidate | None) -> bool:
    if (
        candidate is None
        or candidate.bits < MIN_EVIDENCE_BITS
        or candidate.alignment.precision < MIN_PRECISION
    ):
        return False
    # Row numbers that nothing selects from are a plain stride.
    return (
        bool(candidate.evidence.relation.columns[0].path)
        or candidate.selection._replace(step=1) != Selection()
    )


def is_group_start(candidate: Candidate | None) -> bool:
    """Whether the last visit is at a group's first row. Others may fit too, but a wrong guess is cheap."""
    return bool(
        candidate
        and candidate.selection.group_column
        and len(candidate.alignment.rows) == 1
        and candidate.alignment.bits >= MIN_EVIDENCE_BITS
    )


def is_conclusive(candidate: Candidate | None) -> bool:
    return bool(
        candidate
        and candidate.bits >= CONCLUSIVE_BITS
        and candidate.alignment.precision >= CONCLUSIVE_PRECISION
    )


class Search:
    def __init__(self, catalog: Catalog, cache: PageCache, history: History, has_misprediction: bool) -> None:
        self._catalog = catalog
        self._cache = cache
        self._history = history
        self._target = history.target
        self._has_misprediction = has_misprediction
        self._views: dict[int, tuple[View, Array]] = {}
        self._tables = catalog.get_tables(
            lambda column: (
                column.path == self._target.path
                and column.name.startswith(f"{self._target.name.removesuffix(COLUMNS_SUFFIX)}:")
            )
        )

    def get_table(self, row_count: int) -> list[Column]:
        table = next((table for table in self._tables if table[0].row_count == row_count), [])
        return [*table, self._catalog.get_row_numbers(row_count)]

    def follow_model(self, model: Model) -> Candidate | None:
        """Keep the model's relation. Try its selection, then another group, then any selection."""
        relation, selection = model.relation, model.selection
        view = self._get_view(relation.axis)[0]
        value = (view.position - relation.offset) / relation.scale
        pages = self._choose_pages(relation.columns[0], value, model.page.start)
        candidates: list[Candidate | None] = []
        for page in pages:
            evidence = self._create_evidence(relation, page)
            min_rank = max(model.next_rank - REORDER_ROWS, 0) if page.start == model.page.start else 0
            same = score_selection(evidence, selection, 0, min_rank)
            candidates.append(same)
            if selection.group_column is not None and self._has_misprediction:
                candidates.append(score_groups(evidence, selection.group_column, selection))
            if (
                self._has_misprediction
                or not is_conclusive(same)
                or (same and same.alignment.skipped_count > 1)
            ):
                candidates.append(search_selections(evidence, self.get_table(page.table_rows)))
            if is_conclusive(choose_best(candidates)):
                break
        return choose_best(candidates)

    def search_models(self) -> Candidate | None:
        """Try the relations that layouts suggest, and then those that need none."""
        best = None
        for propose in (self._propose_from_layout, self._propose_from_reads):
            for axis, columns in itertools.product(self._history.get_axes(), self._tables):
                view = self._get_view(axis)[0]
                if not view.gain_bits:
                    continue
                table = self.get_table(columns[0].row_count)
                for relation, page in propose(table, view):
                    # In a dense index, the previous row fits the first few visits nearly as well.
                    if relation.columns[0] not in table:
                        relation = relation._replace(cost_bits=relation.cost_bits + PREVIOUS_ROW_COST_BITS)
                    evidence = self._create_evidence(relation, page)
                    if count_explained_visits(evidence.ages, view) >= max(
                        2, MIN_EXPLAINED_FRACTION * min(view.is_major.sum(), 12)
                    ):
                        candidate = search_selections(evidence, table)
                        best = choose_best([best, candidate if is_acceptable(candidate) else None])
                if is_conclusive(best):
                    return best
        return best

    def _get_view(self, axis: int) -> tuple[View, Array]:
        if axis not in self._views:
            view = self._history.create_view(axis)
            self._views[axis] = view, view.get_focus(self._has_misprediction)
        return self._views[axis]

    def _create_evidence(self, relation: Relation, page: Page) -> Evidence:
        view, focus = self._get_view(relation.axis)
        evidence = Evidence(view, focus, page, relation, get_anchors(relation, page, self._target))
        if view.is_paged:
            self._history.mark_cached(evidence.ages, evidence.anchors)
        return evidence

    def _choose_pages(self, column: Column, value: float, default_start: int = 0) -> list[Page]:
        """Return the page that ends soon after `value` if the column is sorted, and the likely others."""
        fences = range(FENCE_ROWS, column.row_count, FENCE_ROWS) if column.row_count > PAGE_ROWS else range(0)
        start = max(bisect_right(fences, value, key=column.get_value) - 1, 0) * FENCE_ROWS
        return [Page(self._cache, column.row_count, row) for row in dict.fromkeys((start, default_start, 0))]

    def _iterate_values(
        self, table: list[Column], view: View, has_layout: bool
    ) -> Iterator[tuple[Column, Page]]:
        first_page = Page(self._cache, table[0].row_count, 0)
        rows_per_visit = table[0].row_count * view.visit_length / view.size
        # With nothing to select by, such an index touches everything.
        if len(table) == 2 and rows_per_visit > MAX_UNSELECTED_ROWS_PER_VISIT:
            return
        for column in table:
            groups = first_page.get_groups(column)
            if not column.is_numeric or (groups and (not has_layout or len(groups.labels) < MIN_VALUE_COUNT)):
                continue
            values = first_page.get_values(column)
            variants = [column]
            if column.path and has_integers(values) and values[0] > 0 and np.all(values[1:] >= values[:-1]):
                variants += [self._catalog.get_previous_values(column)] * (column.row_count <= PAGE_ROWS)
            estimate = view.position / view.size * column.get_value(column.row_count - 1)
            yield from itertools.product(variants, self._choose_pages(column, estimate))

    def _propose_from_layout(self, table: list[Column], view: View) -> Iterator[tuple[Relation, Page]]:
        if view.axis == ALL_AXES:
            assert isinstance(self._target, GridTarget)
            page = Page(self._cache, table[0].row_count, 0)
            yield from ((relation, page) for relation in propose_coordinates(table[:-1], page, self._target))
            return
        for column, page in self._iterate_values(table, view, has_layout=bool(view.row_size)):
            yield from ((relation, page) for relation in propose_scales(column, page, view, self._target))

    def _propose_from_reads(self, table: list[Column], view: View) -> Iterator[tuple[Relation, Page]]:
        if view.axis == ALL_AXES:
            return
        for column, page in self._iterate_values(table, view, has_layout=False):
            relations = [
                propose_shift(relation, get_anchors(relation, page, self._target), view)
                for relation in propose_scales(column, page, view, self._target)
            ]
            relations.append(propose_sequence(column, page, view, None))
            for groups in filter(None, map(page.get_groups, table)):
                relations.append(propose_sequence(column, page, view, groups.rows))
            yield from ((relation, page) for relation in relations if relation)
