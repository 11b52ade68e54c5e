"""A loop over sequences that exist in advance: a list of arrays, a pool's tasks, or slices of one array."""

import contextlib
import math
from collections import deque
from collections.abc import Iterator
from typing import Any, NamedTuple

from pinch.policy.inference.columns import Array
from pinch.worker.lookahead.candidates import Candidate
from pinch.worker.lookahead.containers import (
    iterate_containers,
    iterate_object_columns,
    iterate_object_fields,
)
from pinch.worker.lookahead.cursor import Cursor
from pinch.worker.lookahead.memory import WORD_BYTES, ProcessMemory
from pinch.worker.lookahead.objects import get_type_signature, load_field
from pinch.worker.lookahead.segments import list_object_groups
from pinch.worker.lookahead.sequences import POINTER, Content, Sequence

MAX_OUTER_LENGTH = 1 << 14
MAX_TASK_COUNT = 1 << 10  # Among which the current task is sought.
INNER_HEAD_LENGTH = 6
MAX_SLICE_LENGTH = 64  # Readers of longer slices are too far apart to share a forecast.
MAX_DISTANCE = 16  # In elements, between sequences that readers begin one after the other.


class OuterLoop:
    """Its elements point to the objects of the inner sequences."""

    def __init__(self, pointers: Sequence, index: int) -> None:
        self.index = index  # Of the last inner sequence that a reader has begun.
        self._pointers = pointers
        self._next_index = index + 1

    def find_index(self, inner: "InnerLoop") -> int | None:
        indexes = self._pointers.clip_indexes(self.index - MAX_DISTANCE, self._next_index + MAX_DISTANCE)
        return find_inner_loop(self._pointers, indexes, inner)

    def note_start(self, index: int) -> None:
        self.index, self._next_index = max(self.index, index), max(self._next_index, index + 1)

    def take_sequence(self, model: Sequence) -> tuple[int, Sequence] | None:
        """Return the next inner sequence that is stored like `model`, with its index."""
        indexes = self._pointers.clip_indexes(self._next_index, self.index + MAX_DISTANCE)
        for index, address in zip(indexes, load_owners(self._pointers, indexes).tolist(), strict=True):
            self._next_index = index + 1
            others = iterate_containers(self._pointers.memory, [address], min_length=1)
            matches = [other for other in others if other.encoding == model.encoding]
            if len(matches) > 1:  # A matrix, which the loop may read as one sequence.
                matches = [other for other in matches if other.stride == model.stride]
            if len(matches) == 1:  # Of several columns, it is unknown which one the loop uses.
                return index, matches[0]._replace(table=model.table)
        return None


def load_owners(pointers: Sequence, indexes: range) -> Array:
    return load_field(pointers.memory, pointers.read_items(indexes), pointers.encoding.field)


class InnerLoop(NamedTuple):
    cursor: Cursor
    head: list[float] | list[str]  # Its first elements, which outlast its memory.

    @staticmethod
    def create(cursor: Cursor) -> "InnerLoop":
        return InnerLoop(cursor, read_head(cursor.columns[0].sequence, INNER_HEAD_LENGTH))

    @property
    def sequence(self) -> Sequence:
        return self.cursor.columns[0].sequence


def read_head(sequence: Sequence, length: int) -> list[float] | list[str]:
    sequence, indexes = sequence._replace(table=None), sequence.bounds[:length]
    is_name = sequence.encoding.content is Content.NAME
    return sequence.read_texts(indexes) if is_name else list(sequence.read_keys(indexes).tolist())


def find_inner_loop(pointers: Sequence, indexes: range, loop: InnerLoop) -> int | None:
    """A pool's worker has a copy of its task's sequence, so the elements are compared and not the address."""
    owners: list[int] = load_owners(pointers, indexes).tolist()
    length, encoding = len(loop.sequence.bounds), loop.sequence.encoding
    for other in iterate_containers(pointers.memory, owners, min_length=length) if owners else ():
        is_similar = (len(other.bounds), other.encoding) == (length, encoding)
        if is_similar and read_head(other, INNER_HEAD_LENGTH) == loop.head:
            return indexes[owners.index(other.owner_address)]
    return None


def find_slice(elements: list[Any], head: list[Any]) -> int | None:
    with contextlib.suppress(ValueError):
        index = elements.index(head[0])
        while elements[index : index + len(head)] != head:
            index = elements.index(head[0], index + 1)
        return index
    return None


def match_slices(container: Sequence, loops: deque[InnerLoop]) -> Candidate | None:
    """A pool's workers get copies of batches. Return the cursor's candidate if `container` has two nearby."""
    cursor, sequence = loops[-1].cursor, loops[-1].sequence
    is_name = [other.encoding.content is Content.NAME for other in (container, sequence)]
    if len(sequence.bounds) > min(len(container.bounds) // 2, MAX_SLICE_LENGTH) or is_name[0] != is_name[1]:
        return None
    elements = read_head(container, MAX_OUTER_LENGTH // container.encoding.cost)
    *earlier, index = (find_slice(elements, loop.head) for loop in loops)
    max_distance = MAX_DISTANCE * len(sequence.bounds)
    if index is None or not any(
        other is not None and abs(other - index) <= max_distance for other in earlier
    ):
        return None
    whole = container.rebase(index - sequence.bounds.start)._replace(table=sequence.table)
    return Candidate(math.inf, cursor.columns[0]._replace(sequence=whole), cursor.pairs, cursor.step_bits)


def match_pointers(pointers: Sequence, loops: deque[InnerLoop]) -> OuterLoop | None:
    """Return a loop in which the newest sequence follows an earlier one, or tasks that have been deleted."""
    *earlier, newest = loops
    if (index := find_inner_loop(pointers, pointers.clip_indexes(0, MAX_TASK_COUNT), newest)) is None:
        return None
    indexes = pointers.clip_indexes(index - MAX_DISTANCE, index)
    is_match = not load_owners(pointers, indexes).all() or any(
        find_inner_loop(pointers, indexes, loop) is not None for loop in earlier
    )
    return OuterLoop(pointers, index) if is_match else None


def search_outer_loop(
    loops: deque[InnerLoop], memories: list[ProcessMemory]
) -> Iterator[OuterLoop | Candidate | None]:
    """Yield None between steps, and last a result. The caller appends to `loops` meanwhile."""
    inner = loops[-1].sequence
    inner_type = get_type_signature(inner.memory, inner.owner_address)

    def iterate_columns(pointers: Sequence) -> Iterator[Sequence]:
        yield from iterate_object_fields(inner_type, pointers)
        if (
            len(inner.bounds) <= min(len(pointers.bounds) // 2, MAX_SLICE_LENGTH)
            and pointers.stride == WORD_BYTES
        ):
            yield from iterate_object_columns(pointers)

    # One forecast of the whole sequence is better than one for each slice.
    may_be_slice, outer_loop = len(inner.bounds) <= MAX_SLICE_LENGTH, None
    for memory in memories:
        for group in (yield from list_object_groups(memory)):
            for other in iterate_containers(memory, group, iterate_columns, has_dictionaries=True):
                if other.encoding[:2] == (POINTER, Content.VALUE):
                    outer_loop = outer_loop or match_pointers(other, loops)
                elif candidate := match_slices(other, loops):
                    yield candidate
                    return
            if outer_loop and not may_be_slice:
                yield outer_loop
                return
            yield None
    yield outer_loop
