"""Improves a cursor with further sequences: one for each other axis, for the stops, or a table of offsets."""

import itertools
from collections.abc import Iterator

import numpy as np

from pinch.policy.inference.columns import Array, get_quantile
from pinch.worker.lookahead.containers import MAX_COLUMN_COUNT, iterate_containers, iterate_own_columns
from pinch.worker.lookahead.cursor import Column, Cursor
from pinch.worker.lookahead.file_keys import FileKeys, find_file_keys
from pinch.worker.lookahead.loops import score_values
from pinch.worker.lookahead.mapping import START, STOP, AxisMap, Sample, fit_line, get_granule
from pinch.worker.lookahead.matching import RESIDUAL_MARGIN
from pinch.worker.lookahead.memory import WORD_BYTES
from pinch.worker.lookahead.segments import get_segment
from pinch.worker.lookahead.sequences import UNBOUNDED, Content, Sequence
from pinch.worker.lookahead.steps import Step

MIN_TEST_COUNT = 4
MIN_TABLE_TEST_COUNT = 6
MIN_SIBLING_BITS = 4
MAX_LENGTH_FACTOR = 4
MIN_LENGTH_RATIO = 1.5  # Between long and short steps, for their stops to need a column.


def explains_edges(values: Array, steps: list[Step], axis_map: AxisMap) -> bool:
    """Whether an affine map takes `values` to the steps' edges, up to their rounding."""
    edges = np.array([axis_map.get_range(step)[0] for step in steps], np.float64)
    if axis_map.samples:
        return bool(axis_map.match_starts(values, edges).mean() > 0.8)
    granule = max(get_granule(edges) * axis_map.space.is_bytes, axis_map.space.tolerance)
    scale, residuals = fit_line(values, edges)
    error = 2 * get_quantile(np.abs(residuals), 0.85)
    return bool(
        len(steps) >= MIN_TEST_COUNT and scale > 0 and error <= RESIDUAL_MARGIN * granule < np.ptp(edges)
    )


def list_missing_maps(cursor: Cursor) -> list[AxisMap]:
    """Return a map for each edge that varies between the steps, and that no column explains."""
    space, primary = cursor.history.space, cursor.columns[0].axis_map
    steps = [step for _, step in cursor.pairs[:-1]]
    edges = [
        (axis, START) for axis in range(len(space.sizes)) if len({step.box[axis][0] for step in steps}) > 1
    ]
    lengths = sorted(step.box[primary.axis][1] - step.box[primary.axis][0] for step in steps)
    if lengths and lengths[-1] > MIN_LENGTH_RATIO * lengths[len(lengths) // 4] + 2 * primary.granule:
        edges.append((primary.axis, STOP))
    maps = {edge: AxisMap(space, *edge) for edge in edges}
    maps |= {(column.axis_map.axis, column.axis_map.side): column.axis_map for column in cursor.model_columns}
    known_edges = {(column.axis_map.axis, column.axis_map.side) for column in cursor.columns}
    return [axis_map for edge, axis_map in maps.items() if edge not in known_edges]


def needs_table(cursor: Cursor) -> bool:
    sequence, axis_map, _ = cursor.columns[0]
    # Over a few steps, the offsets of ragged rows are nearly affine, but the scale is no row's length.
    has_rows = axis_map.space.is_bytes and axis_map.space.list_scales(axis_map.axis)[0] > 0
    has_indexes = not any(sample.value % 1 for sample in axis_map.samples)
    is_suspect = has_rows and has_indexes and sequence.table is None and not axis_map.has_exact_scale
    is_inexact = is_suspect or axis_map.error > axis_map.space.tolerance / 2
    return is_inexact and sequence.encoding.content is not Content.NAME


def needs_refinement(cursor: Cursor) -> bool:
    return cursor.is_ordered and (
        needs_table(cursor) or cursor.needs_file_keys or bool(list_missing_maps(cursor))
    )


def add_siblings(cursor: Cursor, previous_keys: FileKeys | None = None) -> None:
    """`previous_keys` are those of the loop that `cursor` restarts."""
    sequence = cursor.columns[0].sequence
    has_fields = sequence.table or sequence.encoding.field or abs(sequence.stride) > WORD_BYTES
    # The fields of one record are cheap to test, even before the steps show that a column is missing.
    is_due = (has_fields and not cursor.columns[0].rule) or cursor.model_columns or list_missing_maps(cursor)
    siblings = list(iterate_siblings(sequence)) if is_due else []
    for add_sibling, sibling in itertools.product((add_column, add_stops), siblings):
        add_sibling(cursor, sibling)
    if cursor.needs_file_keys:
        cursor.file_keys = find_file_keys(sequence, iterate_siblings(sequence), cursor.pairs, previous_keys)


def add_column(cursor: Cursor, sequence: Sequence) -> None:
    """Add `sequence`, which has the cursor's indexes, for each edge that it explains."""
    if sequence.value_encoding.content is Content.NAME or not (maps := list_missing_maps(cursor)):
        return
    pairs = cursor.pairs[:-1] or cursor.pairs
    indexes = np.array([index for index, _ in pairs])
    values = sequence.read_values(range(indexes.min(), indexes.max() + 1))[indexes - indexes.min()]
    for axis_map in maps:
        steps, axis = [step for _, step in pairs], axis_map.axis
        if explains_edges(values, steps, axis_map):
            cursor.add_column(Column(sequence, axis_map))
        elif axis_map.side == START and not axis_map.samples:
            boxes = np.array([step.box[axis] for step in steps], np.float64)
            bits, scale = score_values(values, boxes, axis_map.space, axis)
            if scale and bits >= MIN_SIBLING_BITS:
                cursor.add_column(Column(sequence, AxisMap(axis_map.space, axis, known_scale=scale)))


def add_stops(cursor: Cursor, sequence: Sequence) -> None:
    """Add `sequence` if it holds the stops of a column's ranges, in the unit of their starts."""
    index, edges = (
        cursor.pairs[0][0],
        {(other.axis_map.axis, other.axis_map.side) for other in cursor.columns},
    )
    indexes = sequence.clip_indexes(index, cursor.pairs[-1][0] + 2 * MIN_TEST_COUNT)[:-1]
    if sequence.value_encoding.content is Content.NAME or indexes.start != index:
        return
    for column in cursor.columns.copy():
        start_map, axis = column.axis_map, column.axis_map.axis
        if (axis, STOP) in edges or column.rule:
            continue
        lengths = (sequence.read_values(indexes) - column.read_values(indexes)) * start_map.scale
        granule = max(start_map.granule, start_map.space.tolerance)
        if not (len(lengths) and (lengths > 0).all() and np.ptp(lengths) > granule):
            continue
        # The last step may be incomplete, and a mapping's readahead lengthens the others.
        ratios = [
            (step.box[axis][1] - step.box[axis][0]) / (lengths[other - index] + granule)
            for other, step in cursor.pairs[:-1]
            if other in indexes
        ]
        models = [other.axis_map for other in cursor.model_columns]
        model = next((other for other in models if (other.axis, other.side) == (axis, STOP)), None)
        if model and not ratios and start_map.length > get_quantile(lengths) / MAX_LENGTH_FACTOR:
            return cursor.add_column(Column(sequence, model))
        if ratios and 1 / MIN_LENGTH_RATIO < get_quantile(np.array(ratios)) < MIN_LENGTH_RATIO:
            stop_map = AxisMap(start_map.space, axis, STOP, start_map.scale)
            return cursor.add_column(Column(sequence, model or stop_map))


def add_container(cursor: Cursor, container: Sequence) -> bool:
    """Return whether it has become the cursor's table."""
    sequence = cursor.columns[0].sequence
    if aligned := align_sequence(container, sequence):
        add_column(cursor, aligned)
        add_stops(cursor, aligned)
        if cursor.needs_file_keys:
            cursor.file_keys = find_file_keys(sequence, [aligned], cursor.pairs, None)
    return container.encoding.content is not Content.NAME and add_table(cursor, container)


def add_table(cursor: Cursor, table: Sequence) -> bool:
    """If the cursor's values are indexes of exact positions in `table`, look them up there."""
    column = cursor.columns[0]
    if not needs_table(cursor) or len(cursor.pairs) < MIN_TABLE_TEST_COUNT:
        return False
    keys = cursor.read_keys(cursor.pairs)
    if (keys % 1).any() or not 0 <= keys.min() <= keys.max() <= table.bounds.stop:
        return False
    for shifted in (table, table.rebase(-1)):  # It may hold each element's end, or the keys may start at 1.
        sequence = column.sequence._replace(table=shifted)
        values, steps = sequence.look_up_values(keys), [step for _, step in cursor.pairs]
        axis_map = AxisMap(cursor.history.space, column.axis_map.axis)
        if not explains_edges(values, steps, axis_map):
            continue
        axis_map.samples.extend(map(Sample, values.tolist(), itertools.repeat(np.nan), steps))
        axis_map.fit_samples()
        if (axis_map.has_exact_scale and not axis_map.error) or 4 * axis_map.error < column.axis_map.error:
            cursor.replace_columns(Column(sequence, axis_map))
            add_siblings(cursor)
            return True
    return False


def iterate_siblings(sequence: Sequence) -> Iterator[Sequence]:
    """Yield the other columns of the matrix, the records or the table that `sequence` may be a column of."""
    if sequence.table is not None:
        yield sequence._replace(table=sequence.table.rebase(1))
        yield from (sequence._replace(table=table) for table in iterate_siblings(sequence.table))
    elif sequence.bounds == UNBOUNDED:
        item_bytes = np.dtype(sequence.encoding.dtype).itemsize
        offsets = range(item_bytes - abs(sequence.stride), abs(sequence.stride), item_bytes)
        yield from (sequence._replace(address=sequence.address + offset) for offset in offsets if offset)
    elif sequence.owner_address:
        others = iterate_own_columns(sequence)
        if not sequence.encoding.field:  # Parallel arrays are usually created together.
            length, segment = len(sequence.bounds), get_segment(sequence.owner_address)
            neighbors = (
                other
                for other in iterate_containers(sequence.memory, segment, min_length=length)
                if other.owner_address != sequence.owner_address and len(other.bounds) == length
            )
            others = itertools.chain(others, itertools.islice(neighbors, MAX_COLUMN_COUNT))
        yield from filter(None, (align_sequence(other, sequence) for other in others))


def align_sequence(container: Sequence, sequence: Sequence) -> Sequence | None:
    """Return `container` with the indexes of `sequence`, if both have the same length."""
    return container.rebase(-sequence.bounds.start) if len(container.bounds) == len(sequence.bounds) else None
