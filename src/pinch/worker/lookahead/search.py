"""Passes over the memory of a reader and its ancestors, as generators of batches.

Each yields None between steps of about a millisecond, so that its caller can follow new reads.
"""

import itertools
import math
from bisect import bisect_left, bisect_right
from collections import OrderedDict
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

import numpy as np

from pinch.policy.inference.columns import Column
from pinch.worker.lookahead.containers import (
    MIN_LENGTH,
    MIN_TUPLE_LENGTH,
    Objects,
    iterate_container_runs,
    iterate_containers,
)
from pinch.worker.lookahead.memory import ProcessMemory
from pinch.worker.lookahead.objects import OB_TYPE, Kind, get_object_type
from pinch.worker.lookahead.raw_arrays import iterate_packed_names, iterate_raw_runs
from pinch.worker.lookahead.search_budget import PassKind
from pinch.worker.lookahead.segments import SEGMENT_BYTES, get_segment, list_object_groups, list_segments
from pinch.worker.lookahead.selections import list_selections
from pinch.worker.lookahead.sequences import UNBOUNDED, Batch, Content, Run, Sequence, create_batches
from pinch.worker.lookahead.stacks import find_main_stack, iterate_reachable_groups

HEAD_LENGTH = 4096  # A loop is probably this close to its start when it is first sought.
INDIRECT_HEAD_LENGTH = 512
MAX_TAIL_LENGTH = 1 << 22
MAX_CONTAINER_COUNT = 2048
MAX_RETAINED_LENGTH = 1 << 16
MAX_PAIR_COUNT = 96
MIN_TABLE_LENGTH = 16
MAX_RECENT_COUNT = 4
NEAR_GROUP_COUNT = MIN_FILE_PASS_COUNT = 2
MAX_FILE_COLUMN_COUNT = 32
NARROW_STEPS, WIDE_STEPS = range(2, 5), range(5, 17)  # Only a matrix without a header needs them.

Pass = Iterator[Batch | None]


class Result(NamedTuple):
    sequence: Sequence
    type_address: int  # Of its container, or 0.


class Search:
    def __init__(
        self, list_suffixes: Callable[[], set[str]], list_file_columns: Callable[[], Iterable[Column]]
    ) -> None:
        """`list_file_columns` returns the columns of the files that the analysis has read, newest first."""
        self._list_file_columns = list_file_columns
        # The starts of the containers of the last two passes. A later step may identify one of them.
        self.retained_batches = [Batch(), Batch()]
        self.reachable_sequences: list[Sequence] = []  # Of the reader, in the last pass from its stacks.
        self._pass_count = 0  # Over containers, since the last result.
        self._list_suffixes = list_suffixes  # Of the names that are sought, if any are.
        # The last sequence found in each segment. Allocators reuse addresses, so the next is often there too.
        self._recent: OrderedDict[tuple[int, int], Result] = OrderedDict()

    def add_result(self, sequence: Sequence) -> None:
        key = sequence.memory.pid, (sequence.owner_address or sequence.address) // SEGMENT_BYTES
        self._pass_count = 0
        self._recent.pop(key, None)
        self._recent[key] = Result(sequence, sequence.memory.load_word(sequence.owner_address + OB_TYPE))
        if len(self._recent) > MAX_RECENT_COUNT:
            self._recent.popitem(last=False)

    def iterate_restart_batches(self, memory: ProcessMemory, near_objects: list[int]) -> Iterator[Batch]:
        """Yield the sequences that are stored like the last ones. Forked workers have the same layout."""
        groups: set[object] = set()
        for result in reversed(self._recent.values()):
            sequence = result.sequence
            segment = get_segment(sequence.owner_address or sequence.address)
            is_reachable = bool(sequence.owner_address and find_main_stack(memory))
            if (group := (sequence.encoding if is_reachable else segment)) in groups:
                continue
            groups.add(group)
            if sequence.column and not sequence.owner_address:
                sequences = self._list_selections(memory) + self.list_file_sequences(memory)
                yield from create_head_batches(sequences, INDIRECT_HEAD_LENGTH)
                continue
            if is_reachable and near_objects:
                yield from create_batches(iterate_similar_runs(memory, near_objects, *result))
            for objects in (
                itertools.islice(iterate_reachable_groups(memory), NEAR_GROUP_COUNT)
                if is_reachable
                else [segment]
            ):
                yield from create_batches(iterate_similar_runs(memory, objects, *result))

    def list_file_sequences(self, memory: ProcessMemory) -> list[Sequence]:
        """A loop may read its values from a file as it goes, or through a mapping."""
        sequences = (Sequence.from_column(memory, column) for column in self._list_file_columns())
        return list(itertools.islice(filter(self._is_needed, sequences), MAX_FILE_COLUMN_COUNT))

    def _list_selections(self, memory: ProcessMemory) -> list[Sequence]:
        selections = list_selections(list(self._list_file_columns()))
        return list(filter(self._is_needed, (Sequence.from_array(memory, values) for values in selections)))

    def _search_containers(self, memories: list[ProcessMemory], uses_stacks: bool) -> Pass:
        """The starts of containers, directly and as indexes of each other, and of the columns of files."""
        # Where the stacks are known, a scan is the exception, and mostly finds the libraries' containers.
        is_retained = uses_stacks or not any(map(find_main_stack, memories[-1:]))
        if is_retained and self.retained_batches[0]:
            self.retained_batches = [Batch(), self.retained_batches[0]]
        read_heads = self._retain_heads if is_retained else create_head_batches
        # Reading them may wait for fetches, and a loop that restarts needs them only if it did before.
        last = next((result.sequence for result in reversed(self._recent.values())), None)
        self._pass_count += 1
        has_files = not last or bool(last.column or last.table) or self._pass_count > MIN_FILE_PASS_COUNT
        for memory in memories[-1:] * (is_retained and has_files):
            yield from read_heads(self._list_selections(memory), INDIRECT_HEAD_LENGTH)
        for memory in memories:
            containers: list[Sequence] = []
            groups = (
                iterate_reachable_groups(memory) if uses_stacks else (yield from list_segments(memory)).likely
            )
            for group in groups:
                found = list(
                    filter(self._is_needed, iterate_containers(memory, group, has_dictionaries=uses_stacks))
                )
                containers += [sequence for sequence in found if len(sequence.bounds) >= MIN_TABLE_LENGTH]
                del containers[MAX_CONTAINER_COUNT:]
                yield from read_heads(found, HEAD_LENGTH)
                yield None
            columns = self.list_file_sequences(memory) if memory is memories[-1] and has_files else []
            pairs = pair_containers(containers, columns)
            if uses_stacks:
                self.reachable_sequences = [*containers, *pairs, *columns]
            yield from read_heads(pairs + columns, INDIRECT_HEAD_LENGTH)
        if is_retained:
            self.retained_batches[1] = Batch()

    def start_pass(self, kind: PassKind, memories: list[ProcessMemory]) -> Pass:
        if kind is PassKind.RAW:
            return self._search_likely_segments(memories)
        if kind is PassKind.OTHER:
            return self._search_other_sequences(memories)
        return self._search_containers(memories, kind is PassKind.REACHABLE)

    def _search_likely_segments(self, memories: list[ProcessMemory]) -> Pass:
        for memory in memories:
            segments = (yield from list_segments(memory)).likely
            for segment in segments if (suffixes := self._list_suffixes()) else ():
                yield from create_head_batches(
                    [*iterate_packed_names(memory, segment, suffixes)], HEAD_LENGTH
                )
                yield None
            yield from search_raw_arrays(memory, segments, [1])

    def _search_other_sequences(self, memories: list[ProcessMemory]) -> Pass:
        """Dictionaries, the rest of long containers, columns of raw matrices, and large raw arrays."""
        segment_lists = []
        for memory in memories:
            segment_lists.append(segments := (yield from list_segments(memory)))
            for segment in segments.likely:
                containers = iterate_containers(
                    memory, segment, min_length=MIN_TUPLE_LENGTH, has_dictionaries=True
                )
                yield from create_batches(iterate_tails(filter(self._is_needed, containers)))
                yield None
            yield from search_raw_arrays(memory, segments.likely, NARROW_STEPS)
        for memory, segments in zip(memories, segment_lists, strict=True):
            yield from search_raw_arrays(memory, segments.unlikely, [1])
            yield from search_raw_arrays(memory, segments.likely, WIDE_STEPS)

    def _retain_heads(self, sequences: list[Sequence], length: int) -> Iterator[Batch]:
        for batch in create_head_batches(sequences, length):
            if not batch.texts and len(self.retained_batches[0]) + len(batch) <= MAX_RETAINED_LENGTH:
                self.retained_batches[0].append_batch(batch)
            yield batch

    def _is_needed(self, sequence: Sequence) -> bool:
        return sequence.encoding.content is not Content.NAME or bool(self._list_suffixes())


def iterate_heads(sequences: Iterable[Sequence], length: int) -> Iterator[Run]:
    for sequence in sequences:
        yield from iterate_container_runs(sequence, range(length))


def create_head_batches(sequences: list[Sequence], length: int) -> Iterator[Batch]:
    return create_batches(iterate_heads(sequences, length))


def iterate_tails(sequences: Iterable[Sequence]) -> Iterator[Run]:
    """Yield what the pass over containers omits."""
    for sequence in sequences:
        owner_type = get_object_type(sequence.memory, sequence.owner_address)
        start = 0 if owner_type and owner_type.kind is Kind.DICT else HEAD_LENGTH
        yield from iterate_container_runs(sequence, range(start, MAX_TAIL_LENGTH))


def iterate_similar_runs(
    memory: ProcessMemory, segment: Objects, model: Sequence, type_address: int
) -> Iterator[Run]:
    """Yield the starts of the sequences that are stored like `model`."""
    dtype, content, _ = model.encoding
    if model.bounds == UNBOUNDED and isinstance(segment, range):
        return iterate_raw_runs(memory, segment, [abs(model.stride) // np.dtype(dtype).itemsize], [dtype])
    iterate_columns = (lambda pointers: iter(())) if content is Content.VALUE else None
    min_length = max(min(len(model.bounds) // 4, MIN_LENGTH), 2)
    containers = iterate_containers(memory, segment, iterate_columns, min_length, only_type=type_address)
    table = model.table if model.value_encoding.content is Content.NAME else None
    similar = (other._replace(table=table) for other in containers if other.encoding == model.encoding)
    return iterate_heads(similar, INDIRECT_HEAD_LENGTH)


def search_raw_arrays(memory: ProcessMemory, segments: list[range], steps: Iterable[int]) -> Pass:
    for segment in segments:
        yield from create_batches(iterate_raw_runs(memory, segment, steps))
        yield None


def pair_containers(containers: list[Sequence], file_columns: list[Sequence]) -> list[Sequence]:
    """Return sequences of unordered indexes, each with a table of which its largest index spans much."""
    scored = []
    tables = sorted(containers + file_columns, key=lambda table: len(table.bounds))
    lengths = [len(table.bounds) for table in tables]
    for sequence in containers:
        dtype, content, _ = sequence.encoding
        if content is Content.NAME or np.dtype(dtype).kind not in "iu":
            continue
        head, tail = (
            sequence.read_values(part)
            for part in (sequence.bounds[:MIN_TABLE_LENGTH], sequence.bounds[-MIN_TABLE_LENGTH:])
        )
        indexes = np.concatenate([head, tail])
        if not (indexes % 1 == 0).all() or indexes.min() < 0 or len(set(np.diff(head).tolist())) < 4:
            continue
        largest, weight = float(indexes.max()), math.log(len(sequence.bounds))
        for table in tables[bisect_right(lengths, largest) : bisect_left(lengths, 4 * largest)][
            :MAX_PAIR_COUNT
        ]:
            scored += [(largest / len(table.bounds) * weight, sequence, table)] * (table is not sequence)
    scored.sort(key=lambda item: -item[0])
    pairs = [sequence._replace(table=table) for _, sequence, table in scored[:MAX_PAIR_COUNT]]
    # The table may hold indexes too, as does a subset of a dataset.
    chains = (
        first._replace(table=second)
        for first, second in itertools.permutations(pairs, 2)
        if first.table == second._replace(table=None) and second.table != first._replace(table=None)
    )
    return [*pairs, *itertools.islice(chains, MAX_PAIR_COUNT // 3)]


def iterate_all_containers(
    memory: ProcessMemory, min_length: int, suffixes: set[str]
) -> Iterator[Sequence | None]:
    for group in (yield from list_object_groups(memory)):
        yield from iterate_containers(memory, group, min_length=min_length)
        yield None
    for segment in (yield from list_segments(memory)).likely if suffixes else ():
        yield from iterate_packed_names(memory, segment, suffixes)
        yield None
