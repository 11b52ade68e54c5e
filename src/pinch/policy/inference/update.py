"""Turns the best candidate into a model, with what its predecessor has learned."""

import numpy as np

from pinch.policy.inference.columns import Column
from pinch.policy.inference.model import Model
from pinch.policy.inference.relations import refine_relation
from pinch.policy.inference.search import CONCLUSIVE_BITS
from pinch.policy.inference.selections import Candidate
from pinch.policy.inference.targets import GridTarget
from pinch.policy.inference.visits import ALL_AXES, MAX_VISIT_COUNT, UNCOVERED, History
from pinch.policy.inference.windows import estimate_box, estimate_window, group_by_run

KEPT_FIRST_SAMPLES = 24
KEPT_LAST_SAMPLES = 40
MIN_WINDOW_VISITS = 6  # With fewer, the predecessor's window is the better estimate.
WINDOW_ROWS = 384
CROSS_SECTION_VISITS = 4
CONFIRMED_GROUP_BITS = 6


def create_model(
    candidate: Candidate, previous: Model | None, history: History, table: list[Column]
) -> Model:
    evidence, selection, alignment = candidate.evidence, candidate.selection, candidate.alignment
    relation, page, view, target = evidence.relation, evidence.page, evidence.view, history.target
    if previous and previous.relation[:3] != relation[:3]:
        previous = None
    selected_rows = selection.get_rows(page)
    rank = int(np.flatnonzero(selected_rows == alignment.rows[-1])[0])
    rows = alignment.rows
    if view.cell_size and candidate.bits >= CONCLUSIVE_BITS:
        rows = selected_rows[rank :: -selection.step][:WINDOW_ROWS]
        # Near the end of the history, a row's other cells may have been forgotten.
        is_forgotten = evidence.ages[rows] > 0.75 * MAX_VISIT_COUNT
        rows = rows[: max(int(is_forgotten.argmax()), len(alignment.rows)) if is_forgotten.any() else None][
            ::-1
        ]
    samples = previous.samples if previous else []
    if relation.axis != ALL_AXES:
        first_rows, _, starts, _ = group_by_run(relation, page, alignment.rows, view)
        values = page.get_values(relation.columns[0])[first_rows]
        samples = list((dict(samples) | dict(zip(map(float, values), starts.tolist(), strict=True))).items())
        del samples[KEPT_FIRST_SAMPLES:-KEPT_LAST_SAMPLES]
        refined = refine_relation(relation, samples, view, page)
        if np.mean(view.get_ages(values * float(refined.scale) + refined.offset) != UNCOVERED) > 0.75:
            relation = refined
    is_weak = alignment.explained_count < MIN_WINDOW_VISITS or candidate.bits < CONCLUSIVE_BITS
    if previous and is_weak and alignment.explained_count < previous.window.visit_count:
        window = previous.window
    elif relation.axis == ALL_AXES:
        assert isinstance(target, GridTarget)
        window = estimate_box(relation, page, rows[: max(len(rows) - 1, 1)], view, target)
    else:
        window = estimate_window(relation, page, rows, view, table)
    window = window._replace(visit_count=max(window.visit_count, alignment.explained_count))
    # Until reads that it was not fitted to confirm a relation, it still has to pay for being a guess.
    cost_bits = 0 if candidate.bits >= CONCLUSIVE_BITS else relation.cost_bits
    relation = relation._replace(lead=window.before[0], cost_bits=cost_bits)
    model = Model(relation, selection, window, page, rank + selection.step, candidate.bits, view.stream)
    model.samples = samples
    if view.cell_size and view.axis != ALL_AXES:
        indexes = {visit.cell[view.axis] for visit in view.visits[:CROSS_SECTION_VISITS]}
        cells = (visit.cell for visit in history.visits if visit.cell[view.axis] in indexes)
        model.cross_sections = sorted({(*cell[: view.axis], 0, *cell[view.axis + 1 :]) for cell in cells})
    if selection.group_column is not None:
        model.labels = [selection.label]
        if previous and previous.selection.group_column is selection.group_column:
            is_confirmed = previous.evidence_bits >= CONFIRMED_GROUP_BITS
            labels = previous.labels if is_confirmed else previous.labels[:-1]
            model.labels[:0] = [label for label in labels[-64:] if label != selection.label]
            is_within_limit = page.start == 0 and model.next_rank <= (previous.row_limit or 0)
            model.row_limit = previous.row_limit if is_within_limit else None
            is_switch = is_confirmed and previous.selection.label != selection.label
            model.is_interleaved = previous.is_interleaved or (is_switch and selection.label in labels[-2:])
            if model.is_interleaved:
                model.row_limit = None
            elif is_switch and previous.stream == model.stream:
                model.row_limit = find_row_limit(previous, candidate) or model.row_limit
    return model


def find_row_limit(previous: Model, candidate: Candidate) -> int | None:
    """Return how many rows of the previous group were read, if the analysis left it early."""
    evidence = candidate.evidence
    if previous.page.start or evidence.page.start:
        return None
    step = previous.selection.step
    rows = previous.selection.get_rows(evidence.page)[previous.next_rank :: step]
    is_read = evidence.ages[rows] != UNCOVERED
    # The reader stopped where the surplus of read rows over unread rows is largest.
    read_count = int(np.concatenate([[0], np.where(is_read, 1, -1).cumsum()]).argmax())
    return previous.next_rank + read_count * step if len(rows) - read_count > 8 else None
