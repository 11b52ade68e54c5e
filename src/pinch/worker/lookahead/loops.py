"""Matches steps with the elements that the analysis's `for` statements were processing when they missed.

The index of each step's element is then known, so elements may be skipped, and steps may join or be hidden.
"""

import math
from collections.abc import Callable, Iterator

import numpy as np

from pinch.policy.inference.columns import Array, get_quantile
from pinch.policy.inference.columns import Column as FileColumn
from pinch.worker.lookahead.candidates import NAME_BITS, NAME_COUNT, SAME_ENCODING_BITS, Candidate
from pinch.worker.lookahead.containers import MIN_LENGTH, iterate_containers
from pinch.worker.lookahead.cursor import MAX_SKIPPED_COUNT, Column, Cursor
from pinch.worker.lookahead.files import find_name_rule, list_cores
from pinch.worker.lookahead.mapping import AxisMap, fit_line, get_granule
from pinch.worker.lookahead.matching import RESIDUAL_MARGIN, Pairs, get_starts
from pinch.worker.lookahead.sequences import Content, Encoding, Sequence
from pinch.worker.lookahead.spaces import Space
from pinch.worker.lookahead.stacks import Loop
from pinch.worker.lookahead.steps import Step

MAX_PAIR_COUNT = 8
MAX_LANE_COUNT = MIN_LOOP_LENGTH = 4
MAX_OUTLIER_COUNT = 3
MAX_NAME_SEQUENCE_COUNT = 2
# If the loop skips more elements, the selection itself may be found before MAX_PAIR_COUNT steps.
MIN_READ_SHARE = 0.6
MAX_LOOP_COUNT, MAX_SEQUENCE_COUNT = 6, 12  # Of one step, and of one loop.
MIN_BITS, MIN_AXIS_BITS = 11.0, 2.0
LOOSE_PENALTY_BITS = 8
ROW_INDEX_BITS = 2
RESTART_BITS = 32

ListSequences = Callable[[Loop], list[Sequence]]


def create_range_sequence(loop: Loop) -> Sequence:
    def read_rows(start: int, stop: int) -> Array:
        return np.arange(start, stop) * loop.step + loop.stop % loop.step

    column = FileColumn("", "", loop.stop // loop.step, True, read_rows)
    return Sequence(loop.memory, 0, 1, Encoding("i8"), range(column.row_count), column=column)


def list_loop_sequences(
    known_sequences: list[Sequence], near_objects: list[int], loop: Loop
) -> list[Sequence]:
    """Return what the loop iterates over, and the sequences of its length that its index may select from."""
    if loop.step > 1:
        return [create_range_sequence(loop)] * (loop.stop >= loop.step)
    objects, length = [loop.owner_address] if loop.owner_address else near_objects, loop.stop
    own = (
        list(iterate_containers(loop.memory, objects, min_length=max(length, MIN_LOOP_LENGTH)))
        if objects
        else []
    )
    if loop.owner_address:
        length = len(own[0].bounds) if own else 0
    else:
        own = [other for other in own if len(other.bounds) == length]
    others = [
        other for other in known_sequences if len(other.bounds) == length and other.memory is loop.memory
    ]
    # Names take ten times as long to decode.
    names = [other for other in others if other.value_encoding.content is Content.NAME]
    others = [other for other in others if other not in own and other not in names[MAX_NAME_SEQUENCE_COUNT:]]
    return [*own, *others][:MAX_SEQUENCE_COUNT]


def iterate_alignments(loop: Loop, steps: list[Step], width: int) -> Iterator[Pairs]:
    """Yield the steps at whose misses the index was read, and the last steps with consecutive indexes.

    Each iteration has `width` consecutive elements of the sequence.
    """
    observed = [
        (step.loop_indexes[loop], rank) for rank, step in enumerate(steps) if loop in step.loop_indexes
    ]
    last_index, last_rank = observed[-1]
    if width > 1:
        for index in range(last_index * width, (last_index + 1) * width):
            yield [*zip(range(index, -1, -1), steps[last_rank::-1], strict=False)][:MAX_PAIR_COUNT][::-1]
        return
    pairs = [observed[-1]]
    for index, rank in reversed(observed[:-1]):
        # With more steps than iterations, the loop has restarted, or each iteration reads several ranges.
        step_count = pairs[-1][1] - rank
        if not step_count <= pairs[-1][0] - index <= MAX_SKIPPED_COUNT * step_count:
            break
        pairs.append((index, rank))
    alignments = [pairs[:MAX_PAIR_COUNT]]
    # The steps of an iteration may belong to several sequences, as for pairs or triplets.
    counts = [
        count for count in range(2, MAX_LANE_COUNT + 1) if (last_index - 1, last_rank - count) in observed
    ]
    if counts or observed[-2:-1] == [(last_index, last_rank - 1)]:
        alignments = []
    for count in counts or [1] * bool(alignments):
        alignments.append(
            [*zip(range(last_index, -1, -1), range(last_rank, -1, -count), strict=False)][:MAX_PAIR_COUNT]
        )
    for alignment in dict.fromkeys(map(tuple, alignments)):
        yield [(index, steps[rank]) for index, rank in reversed(alignment)]


def match_loops(
    space: Space, steps: list[Step], previous: Cursor | None, list_sequences: ListSequences
) -> Iterator[Candidate]:
    """`steps` are the last ones of one stream. `previous` has followed an earlier loop in such a space."""
    loops = next((step.loop_indexes for step in reversed(steps[-2:]) if step.loop_indexes), {})
    for loop in reversed(list(loops)[-MAX_LOOP_COUNT:]):  # An inner loop restarts most often.
        candidates: list[Candidate] = []
        groups: dict[int, list[Sequence]] = {}
        for sequence in (sequences := list_sequences(loop)):
            groups.setdefault(len(sequence.bounds) // len(sequences[0].bounds), []).append(sequence)
        for width in sorted(groups.keys() & range(1, MAX_LANE_COUNT + 1)):
            for pairs in iterate_alignments(loop, steps, width):
                candidates += match_alignment(groups[width], pairs, steps, previous, space)
        yield from candidates
        if any(candidate.is_restart for candidate in candidates):
            return


def match_alignment(
    sequences: list[Sequence], pairs: Pairs, steps: list[Step], previous: Cursor | None, space: Space
) -> Iterator[Candidate]:
    axis_candidates: dict[int, list[Candidate]] = {}
    for sequence in sequences:
        if pairs[-1][0] + 1 >= sequence.bounds.stop:
            continue
        if previous and (restart := match_restart(sequence, pairs, previous, space)):
            yield restart
        elif len(pairs) > 1 and sequence.value_encoding.content is not Content.NAME:
            for candidate in match_values(sequence, pairs, steps, space):
                axis_candidates.setdefault(candidate.column.axis_map.axis, []).append(candidate)
        elif len(pairs) > 1 and space.has_names:
            yield from match_texts(sequence, pairs, steps, space)
    # The evidence of several axes adds up. The others' sequences are found beside the best one's.
    best = [max(group, key=get_bits) for group in axis_candidates.values()]
    if best and (bits := sum(map(get_bits, best))) >= MIN_BITS + len(best) - 1:
        yield max(best, key=get_bits)._replace(bits=MIN_BITS + bits)


def get_bits(candidate: Candidate) -> float:
    return candidate.bits


def match_restart(sequence: Sequence, pairs: Pairs, previous: Cursor, space: Space) -> Candidate | None:
    old_sequence, axis_map, rule = previous.columns[0]
    is_copy = old_sequence.column and not (rule or sequence.value_encoding.content is Content.NAME)
    if not (is_copy or sequence.encoding[1:] == old_sequence.encoding[1:]) or (
        rule and axis_map.space is not space
    ):
        return None
    column = Column(sequence._replace(table=old_sequence.table), axis_map, rule)
    values = read_pair_values(column.read_values, pairs)
    is_match = axis_map.match_starts(values, get_starts([step for _, step in pairs], axis_map.axis))
    count = int(np.logical_and.accumulate(is_match[::-1]).sum())
    # One step in the middle of a sequence may be that of another that the loop reads beside it.
    is_start = previous.is_finished or pairs[-1][0] - sequence.bounds.start < MIN_LENGTH
    is_start |= bool(previous.list_preceding_pairs(column.sequence, pairs[-1:]))
    if not previous.is_ordered or count < 2 - is_start:
        return None
    bits = (
        RESTART_BITS
        + count * previous.step_bits
        + SAME_ENCODING_BITS * (sequence.stride == old_sequence.stride)
    )
    return Candidate(bits, column, pairs[-count:], previous.step_bits)


def read_pair_values(read_values: Callable[[range], Array], pairs: Pairs) -> Array:
    indexes = np.array([index for index, _ in pairs])
    values: Array = read_values(range(indexes[0], indexes[-1] + 1))[indexes - indexes[0]]
    return values


def match_values(sequence: Sequence, pairs: Pairs, steps: list[Step], space: Space) -> Iterator[Candidate]:
    indexes = np.array([index for index, _ in pairs]) - pairs[0][0]
    passed_values = sequence.read_values(range(pairs[0][0], pairs[-1][0] + 1))
    values = passed_values[indexes]
    for axis in range(len(space.sizes)):
        boxes = np.array([step.box[axis] for _, step in pairs], np.float64)
        best_bits, best_scale, best_ranks = MIN_AXIS_BITS if len(space.sizes) > 1 else MIN_BITS, 0.0, []
        for ranks in iterate_subsets(values, boxes[:, 0]):
            bits, scale = score_values(values[ranks], boxes[ranks], space, axis)
            if (bits := bits - math.log2(math.comb(len(pairs) - 1, len(ranks) - 1))) > best_bits:
                best_bits, best_scale, best_ranks = bits, scale, ranks
        if not best_ranks:
            continue
        slope = best_scale or fit_line(values[best_ranks], boxes[best_ranks, 0])[0]
        positions = boxes[-1, 0] + slope * (passed_values[indexes[best_ranks[0]] :] - values[-1])
        if len(pairs) == MAX_PAIR_COUNT or get_read_share(positions, steps, space, axis) > MIN_READ_SHARE:
            column = Column(sequence, AxisMap(space, axis, known_scale=best_scale))
            selected = [pairs[rank] for rank in best_ranks]
            yield Candidate(best_bits, column, selected, best_bits / max(len(selected) - 2, 1))


def iterate_subsets(values: Array, starts: Array) -> Iterator[list[int]]:
    """Yield the ranks of all steps, and then without the worst outliers. The last step is always kept.

    An index may have been read too late, and cached pages may hide the start of a step.
    """
    ranks = list(range(len(values)))
    slopes = (starts[:-1] - starts[-1]) / (values[:-1] - values[-1])
    if not (slope := get_quantile(np.nan_to_num(slopes))) > 0:
        slope = slopes[-1]
    errors = np.abs(starts[:-1] - starts[-1] - slope * (values[:-1] - values[-1]))
    for outlier in errors.argsort()[::-1][: MAX_OUTLIER_COUNT + 1].tolist() if slope > 0 else ():
        yield ranks
        ranks = [rank for rank in ranks if rank != outlier]


def get_read_share(positions: Array, steps: list[Step], space: Space, axis: int) -> float:
    starts, stops = np.array([step.box[axis] for step in steps]).T[..., None]
    margins = np.maximum((stops - starts) / 2, space.tolerance / 2)
    return float(((positions >= starts - margins) & (positions < stops)).any(axis=0).mean())


def score_values(values: Array, boxes: Array, space: Space, axis: int) -> tuple[float, float]:
    """Return the evidence that `values` select the ranges in `boxes`, and the scale if it is a known one."""
    starts, stops = boxes.T
    if not (np.ptp(values) > 0 and np.ptp(starts) > 0):
        return 0, 0
    tolerance = max(get_granule(boxes.ravel()) * space.is_bytes, space.tolerance)
    for scale in filter(None, space.list_scales(axis)):
        positions = values * scale
        if ((positions > starts - space.tolerance) & (positions < stops)).all():
            width = max(float(np.abs(positions - starts).max()), space.tolerance, scale)
            # The number of possible values is about the value itself, since small ones are common.
            if np.ptp(positions - starts) < tolerance:
                return float(np.log2(1 + starts / width).sum()) + ROW_INDEX_BITS * space.is_bytes, scale
    if len(values) < 3:
        return 0, 0
    slope, residuals = fit_line(values, starts)
    error, jump = float(np.ptp(residuals)), get_quantile(np.abs(np.diff(starts)))
    if not (slope > 0 and jump):
        return 0, 0
    penalty_bits = LOOSE_PENALTY_BITS * (error > RESIDUAL_MARGIN * tolerance)
    return (len(values) - 2) * math.log2(jump / max(error, (3 * tolerance + error) / 4)) - penalty_bits, 0


def match_texts(sequence: Sequence, pairs: Pairs, steps: list[Step], space: Space) -> Iterator[Candidate]:
    step_count = steps.index(pairs[-1][1]) - steps.index(pairs[0][1])
    if len(pairs) < MAX_PAIR_COUNT and step_count < MIN_READ_SHARE * (pairs[-1][0] - pairs[0][0]):
        return
    indexes = range(pairs[-NAME_COUNT:][0][0], pairs[-1][0] + 1)
    passed_texts = sequence.read_texts(indexes)
    for count in range(min(len(pairs), NAME_COUNT), 1, -1):
        paths = [step.path for _, step in pairs[-count:]]
        texts = [passed_texts[index - indexes.start] for index, _ in pairs[-count:]]
        # The whole text may be a part of the path.
        cores = [texts[0], *(parts[0] for parts in list_cores(paths, 1) if parts[0] in texts[0])]
        rules = (find_name_rule(texts, paths, core) for core in cores if core and core in paths[0])
        if len(set(paths)) == count and (rule := next(filter(None, rules), None)):
            column = Column(sequence, AxisMap(space, 0), rule)
            yield Candidate(MIN_BITS + count * NAME_BITS, column, pairs[-count:], NAME_BITS)
            return
