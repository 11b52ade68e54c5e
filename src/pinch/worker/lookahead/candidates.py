"""The ways in which a batch of values or names can explain the recent steps of a space."""

import itertools
import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from pinch.policy.inference.columns import Array, get_distinct, get_quantile
from pinch.worker.lookahead.cursor import MAX_HORIZON, MIN_HORIZON, Column, Cursor
from pinch.worker.lookahead.files import find_name_rule, list_cores
from pinch.worker.lookahead.mapping import AxisMap
from pinch.worker.lookahead.matching import MAX_SEED_COUNT, Pairs, Pattern, extend_match, get_starts
from pinch.worker.lookahead.sequences import UNBOUNDED, Batch, Sequence
from pinch.worker.lookahead.spaces import Space
from pinch.worker.lookahead.steps import RECENT_STEP_COUNT, Step, StepHistory

# The evidence that a new cursor needs. Raw memory offers many more chances of a coincidence than containers.
MIN_CONTAINER_BITS, MIN_RAW_BITS = 18, 26
# For a known map: the evidence in a sequence that is stored like the last one, and in a match at its start.
SAME_ENCODING_BITS, SAME_LENGTH_BITS, LOOP_START_BITS = 4, 4, 10
NEIGHBOR_COUNT = 2 * RECENT_STEP_COUNT
MAX_HIDDEN_COUNT = 8  # Of the first steps of a loop, by a cache.
NAME_COUNT, NAME_BITS = 3, 10
MAX_NAME_DISTANCE = 24  # In elements, between the names of consecutive steps.
MIN_MEMBER_COUNT = 14  # By then, a sequence that the steps follow in order has usually been found.


class Candidate(NamedTuple):
    bits: float
    column: Column
    pairs: Pairs
    step_bits: float
    is_ordered: bool = True

    @property
    def is_restart(self) -> bool:
        """Whether it has the known map, and one of its first values is that of a step."""
        skipped_count = self.pairs[0][0] - self.column.sequence.bounds.start
        return bool(self.column.axis_map.samples) and skipped_count < MAX_HIDDEN_COUNT

    @property
    def rank(self) -> tuple[bool, int, bool, bool, int]:
        """Slices of one array explain the same steps. A short one is a batch, and a long one the loop."""
        length = self.column.sequence.bounds.stop
        is_long = length >= MIN_HORIZON
        is_start = self.column.sequence.bounds.start == self.pairs[0][0]
        return self.is_ordered, round(self.bits), is_long, is_start, -length if is_long else length


def get_required_bits(sequence: Sequence) -> float:
    """A match far from the start of a container is as likely a coincidence as one in raw memory."""
    return min(MIN_CONTAINER_BITS + math.log2(1 + -sequence.bounds.start // NEIGHBOR_COUNT), MIN_RAW_BITS)


def get_typical_jump(starts: Array) -> float:
    return 1 + get_quantile(np.abs(np.diff(starts))) if len(starts) > 1 else 1


def score_sequence(sequence: Sequence, pattern: Pattern) -> tuple[float, Pairs]:
    indexes = sequence.clip_indexes(-NEIGHBOR_COUNT, 2 * NEIGHBOR_COUNT)
    return pattern.score_values(sequence.read_values(indexes), indexes.start)


def match_pattern(batch: Batch, space: Space, pattern: Pattern) -> Iterator[Candidate]:
    for index, is_reversed in pattern.find_seeds(batch.values, batch.ratios):
        sequence = batch.get_sequence(index, is_reversed).remove_indirection(len(pattern.starts))
        bits, pairs = score_sequence(sequence, pattern)
        if not pairs and sequence.bounds != UNBOUNDED:  # The loop may remove its values, as from a queue.
            sequence = batch.copy_sequence(index, is_reversed)
            bits, pairs = score_sequence(sequence, pattern)
        if bits >= get_required_bits(sequence) + pattern.penalty_bits:
            yield Candidate(bits, Column(sequence, AxisMap(space, pattern.axis)), pairs, pattern.step_bits)


def match_known_map(batch: Batch, history: StepHistory, miss: Step, previous: Cursor) -> Iterator[Candidate]:
    """A loop that restarts with other values has the same map, so one step can identify them."""
    old_sequence, axis_map, rule = previous.columns[0]
    newest_steps = reversed(history.list_steps(stream=miss.stream))
    steps = list(itertools.takewhile(lambda step: not step.is_explained, newest_steps))[::-1]
    if miss not in steps or not previous.is_ordered or (rule and axis_map.space is not history.space):
        return
    if rule:
        indexes = [index for index, text in enumerate(batch.texts) if rule.create_path(text) == miss.path]
    else:
        values = old_sequence.look_up_values(batch.values)
        indexes = np.flatnonzero(axis_map.match_starts(values, get_starts([miss], axis_map.axis))).tolist()
    sequences = list(map(batch.get_sequence, indexes[: 32 * MAX_SEED_COUNT]))
    sequences.sort(key=lambda other: (-other.bounds.start, len(other.bounds) != len(old_sequence.bounds)))
    for sequence in sequences[: 2 * MAX_SEED_COUNT]:
        sequence = sequence.rebase(0, old_sequence.stride < 0 and sequence.bounds == UNBOUNDED)
        if old_sequence.table and not rule:
            sequence = sequence._replace(table=old_sequence.table)
        column = Column(sequence, axis_map, rule)
        bits, pairs = score_restart(column, steps, steps.index(miss), previous)
        if bits >= min(get_required_bits(sequence), MIN_CONTAINER_BITS + SAME_LENGTH_BITS):
            yield Candidate(bits, column, pairs, previous.step_bits)


def score_restart(column: Column, steps: list[Step], row: int, previous: Cursor) -> tuple[float, Pairs]:
    """Element 0 of `column` may be the value of `steps[row]`."""
    old_sequence, (sequence, axis_map, _) = previous.columns[0].sequence, column
    indexes = sequence.clip_indexes(-NEIGHBOR_COUNT, NEIGHBOR_COUNT)
    values = column.read_values(indexes)
    hits = axis_map.match_starts(values, get_starts(steps, axis_map.axis)[:, None])
    if indexes.stop < 2 or not hits[row, -indexes.start]:
        return 0, []
    gains = np.full(hits.shape, previous.step_bits)
    bits, pairs = extend_match(
        steps, range(row, row + 1), hits, gains, indexes.start, np.zeros(len(values), bool)
    )
    starts = axis_map.predict_ranges(values)[0]
    first_index = min(index for index, _ in pairs)
    skipped_count = first_index - sequence.bounds.start
    if sequence.bounds == UNBOUNDED:  # What precedes a raw array is rarely in range.
        before, size = starts[: first_index - indexes.start][::-1], axis_map.space.sizes[axis_map.axis]
        skipped_count = int(np.logical_and.accumulate((before >= -axis_map.length) & (before < size)).sum())
    # A cache may hide a loop's first steps, but a match far from its start is usually a coincidence.
    is_alike = (sequence.encoding, len(sequence.bounds)) == (old_sequence.encoding, len(old_sequence.bounds))
    is_alike &= sequence.bounds != UNBOUNDED and previous.remaining_count <= NEIGHBOR_COUNT
    bits += (
        previous.step_bits
        + LOOP_START_BITS
        - (3 - 2 * is_alike) * math.log2(1 + min(skipped_count, NEIGHBOR_COUNT))
    )
    if (
        sequence.owner_address == old_sequence.owner_address != 0
        and previous.remaining_count > NEIGHBOR_COUNT
    ):
        bits -= SAME_ENCODING_BITS + SAME_LENGTH_BITS  # It is probably the sequence that is being followed.
    bits += SAME_ENCODING_BITS * (
        sequence.encoding == old_sequence.encoding and sequence.stride == old_sequence.stride
    )
    bits += SAME_LENGTH_BITS * (len(sequence.bounds) == len(old_sequence.bounds))
    # Each earlier step that it does not explain has been another chance of a coincidence.
    bits -= 2 * math.log2(1 + steps.index(pairs[0][1]))
    # The array from which the loop's values were selected contains them too, but is denser.
    old_steps = [sample.step for sample in axis_map.samples][-RECENT_STEP_COUNT:]
    old_jump = get_typical_jump(get_starts(old_steps, axis_map.axis))
    jump_ratio = get_typical_jump(starts[-indexes.start :][: RECENT_STEP_COUNT // 2]) / old_jump
    return (bits - 3 * max(abs(math.log2(jump_ratio)) - 1, 0) if jump_ratio > 0 else 0), pairs


def match_names(batch: Batch, history: StepHistory, steps: list[Step]) -> Iterator[Candidate]:
    """Find a list in which the last new names of `steps` span only names that have been read.

    Threads overtake each other, and a loop may read an earlier name again, so the order need not be exact.
    """
    space = history.space
    first_steps: dict[str, Step] = {}
    for step in steps:
        first_steps.setdefault(step.path, step)
    paths, steps = list(first_steps)[-NAME_COUNT:], list(first_steps.values())[-NAME_COUNT:]
    for cores in list_cores(paths) if len(paths) == NAME_COUNT else ():
        anchors = (index for index, text in enumerate(batch.texts) if cores[0] in text)
        for anchor in itertools.islice(anchors, NEIGHBOR_COUNT):
            window = batch.get_sequence(anchor).clip_indexes(
                -min(MAX_NAME_DISTANCE, anchor), min(MAX_NAME_DISTANCE, len(batch.texts) - anchor)
            )
            texts = {index: batch.texts[anchor + index] for index in sorted(window, key=abs)}
            indexes = [next((index for index in texts if core in texts[index]), 0) for core in cores]
            if not (rule := find_name_rule([texts[index] for index in indexes], paths, cores[0])):
                continue
            read_paths = {step.path for step in history.list_steps(4 * MAX_NAME_DISTANCE)}
            read_indexes = {index for index, text in texts.items() if rule.create_path(text) in read_paths}
            span = range(min(indexes), max(indexes) + 1)
            # Each other thread may hold one name. With more unread ones, the loop reads only a selection.
            if len(set(span) - read_indexes) >= len(history.list_streams()):
                continue
            balance = (span.stop in read_indexes) - (span.start - 1 in read_indexes)
            direction = -1 if (balance or -indexes[-1]) > 0 else 1
            column = Column(batch.get_sequence(anchor, direction < 0), AxisMap(space, 0), rule)
            pairs = [(direction * index, step) for index, step in zip(indexes, steps, strict=True)]
            bits = NAME_COUNT * NAME_BITS - math.log2(len(span) / NAME_COUNT)
            yield Candidate(bits, column, pairs, NAME_BITS)


def match_members(batch: Batch, space: Space, steps: list[Step]) -> Iterator[Candidate]:
    """A task scheduler reads a selection of chunks in its own order. Find an array that has all of them."""
    for axis in range(len(space.sizes)):
        axis_steps = {step.box[axis][0]: step for step in steps}
        if len(axis_steps) < MIN_MEMBER_COUNT:
            continue
        for scale in space.list_scales(axis):
            cells = np.floor(batch.values * scale)
            for sequence in batch.find_containers([cells == cell for cell in list(axis_steps)[-4:]]):
                indexes = sequence.bounds
                if len(indexes) > MAX_HORIZON:
                    continue
                members = np.floor(sequence.read_values(indexes) * scale)
                ranks = dict(zip(members.tolist(), indexes, strict=True))
                pairs = [(ranks[cell], step) for cell, step in axis_steps.items() if cell in ranks]
                step_bits = math.log2((np.ptp(members) + 1) / len(get_distinct(members)))
                if len(pairs) == len(axis_steps) and (bits := len(pairs) * step_bits) >= MIN_CONTAINER_BITS:
                    yield Candidate(bits, Column(sequence, AxisMap(space, axis)), pairs, step_bits, False)
