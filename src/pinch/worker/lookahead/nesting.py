"""A loop over sequences that all exist in advance, such as a list of arrays or the tasks of a pool."""

import functools
import itertools
from collections import deque
from collections.abc import Iterator

import numpy as np

from pinch.policy.inference.columns import Array
from pinch.worker.lookahead.containers import iterate_containers, iterate_dictionaries, iterate_object_fields
from pinch.worker.lookahead.objects import OB_TYPE, load_field
from pinch.worker.lookahead.segments import list_segments
from pinch.worker.lookahead.sequences import POINTER, Content, Sequence

MAX_OUTER_LENGTH = 1 << 14
MAX_DISTANCE = 16  # In elements, between sequences that readers begin one after the other.


class OuterLoop:
    """Its elements point to the objects of the inner sequences."""

    def __init__(self, pointers: Sequence, index: int) -> None:
        self.index = index  # Of the last inner sequence that a reader has begun.
        self._pointers = pointers
        self._next_index = index + 1

    def find_index(self, inner: Sequence) -> int | None:
        indexes = self._pointers.clip_indexes(self.index - MAX_DISTANCE, self._next_index + MAX_DISTANCE)
        ranks = np.flatnonzero(load_owners(self._pointers, indexes) == inner.owner_address)
        return indexes[ranks[0]] if len(ranks) else None

    def note_start(self, index: int) -> None:
        self.index, self._next_index = max(self.index, index), max(self._next_index, index + 1)

    def take_sequence(self, model: Sequence) -> tuple[int, Sequence] | None:
        """Return the next inner sequence that is stored like `model`, with its index."""
        indexes = self._pointers.clip_indexes(self._next_index, self.index + MAX_DISTANCE)
        for index, address in zip(indexes, load_owners(self._pointers, indexes).tolist(), strict=True):
            self._next_index = index + 1
            others = iterate_containers(
                self._pointers.memory, range(address, address + 2 * OB_TYPE), min_length=1
            )
            matches = [other for other in others if other.encoding == model.encoding]
            if len(matches) == 1:  # Of several columns, it is unknown which one the loop uses.
                return index, matches[0]._replace(table=model.table)
        return None


def load_owners(pointers: Sequence, indexes: range) -> Array:
    return load_field(pointers.memory, pointers.read_items(indexes), pointers.encoding.field)


def search_outer_loop(found_sequences: deque[Sequence]) -> Iterator[OuterLoop | None]:
    """Yield None between steps, and last a container in which the newest sequence follows an earlier one.

    The caller appends to `found_sequences` meanwhile. An executor deletes the tasks that have finished.
    """
    memory, address = found_sequences[-1].memory, found_sequences[-1].owner_address
    iterate_columns = functools.partial(iterate_object_fields, memory.load_word(address + OB_TYPE))
    for segment in (yield from list_segments(memory)).likely:
        for pointers in itertools.chain(
            iterate_containers(memory, segment, iterate_columns),
            iterate_dictionaries(memory, segment, iterate_columns),
        ):
            if pointers.encoding[:2] == (POINTER, Content.VALUE):
                owners = load_owners(pointers, pointers.clip_indexes(0, MAX_OUTER_LENGTH))
                *earlier, newest = (inner.owner_address for inner in found_sequences)
                indexes = np.flatnonzero(owners == newest).tolist()
                if len(indexes) == 1 and {0, *earlier} & set(owners[: indexes[0]][-MAX_DISTANCE:].tolist()):
                    yield OuterLoop(pointers, indexes[0])
                    return
        yield None
