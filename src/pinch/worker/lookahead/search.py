"""Passes over the memory of a reader and its ancestors, as generators of batches.

Each yields None between steps of about a millisecond, so that its caller can follow new reads.
"""

from collections import OrderedDict
from collections.abc import Callable, Generator, Iterable, Iterator

import numpy as np

from pinch.worker.lookahead.containers import iterate_container_runs, iterate_containers, iterate_dictionaries
from pinch.worker.lookahead.memory import ProcessMemory
from pinch.worker.lookahead.raw_arrays import iterate_raw_runs
from pinch.worker.lookahead.segments import SEGMENT_BYTES, get_segment, list_segments
from pinch.worker.lookahead.sequences import UNBOUNDED, Batch, Content, Run, Sequence, create_batches

HEAD_LENGTH = 4096  # A loop is probably this close to its start when it is first sought.
INDIRECT_HEAD_LENGTH = 512
MAX_TAIL_LENGTH = 1 << 22
MAX_CONTAINER_COUNT = 2048
MAX_RETAINED_LENGTH = 1 << 16
MAX_PAIR_COUNT = 96
MIN_TABLE_LENGTH = 32
MAX_RECENT_COUNT = 12
COLUMN_STEPS = (range(2, 5), range(5, 17))

Pass = Iterator[Batch | None]


class Search:
    def __init__(self, needs_names: Callable[[], bool]) -> None:
        # The starts of the containers of the last two passes. A later step may identify one of them.
        self.retained_batches = [Batch(), Batch()]
        self._needs_names = needs_names
        # The last sequence found in each segment. Allocators reuse addresses, so the next is often there too.
        self._recent: OrderedDict[tuple[int, int], Sequence] = OrderedDict()

    def add_result(self, sequence: Sequence) -> None:
        key = sequence.memory.pid, (sequence.owner_address or sequence.address) // SEGMENT_BYTES
        self._recent.pop(key, None)
        self._recent[key] = sequence
        if len(self._recent) > MAX_RECENT_COUNT:
            self._recent.popitem(last=False)

    def iterate_recent_batches(self, memories: list[ProcessMemory]) -> Iterator[Batch]:
        """Forked workers have the same layout, so each is searched where any of them had a sequence."""
        searched = set()
        for sequence in reversed(self._recent.values()):
            memory, segment = (
                sequence.memory if sequence.memory in memories else memories[-1],
                get_segment(sequence.owner_address or sequence.address),
            )
            if (memory, segment) in searched:
                continue
            searched.add((memory, segment))
            if sequence.bounds == UNBOUNDED:
                dtype = sequence.encoding.dtype
                runs = iterate_raw_runs(
                    memory, segment, [abs(sequence.stride) // np.dtype(dtype).itemsize], [dtype]
                )
            else:
                containers = (
                    other
                    for other in iterate_containers(memory, segment)
                    if other.encoding == sequence.encoding
                )
                runs = self._iterate_heads(containers, INDIRECT_HEAD_LENGTH)
            yield from create_batches(runs)

    def search_likely_sequences(self, memories: list[ProcessMemory]) -> Pass:
        """The starts of containers, directly and as indexes of each other, and then plain raw arrays."""
        segment_lists = []
        if self.retained_batches[0]:
            self.retained_batches = [Batch(), self.retained_batches[0]]
        for memory in memories:
            segments = (yield from list_segments(memory)).likely
            segment_lists.append(segments)
            containers = yield from self._search_containers(memory, segments)
            for sequence in pair_containers(containers):
                yield from self._retain_heads([sequence], INDIRECT_HEAD_LENGTH)
        self.retained_batches[1] = Batch()
        for memory, segments in zip(memories, segment_lists, strict=True):
            yield from search_raw_arrays(memory, segments, [1])

    def search_other_sequences(self, memories: list[ProcessMemory]) -> Pass:
        """Dictionaries, the rest of long containers, columns of narrow raw matrices, and large raw arrays."""
        segment_lists = []
        for memory in memories:
            segment_lists.append(segments := (yield from list_segments(memory)))
            for segment in segments.likely:
                dictionaries = filter(self._is_needed, iterate_dictionaries(memory, segment))
                yield from create_batches(self._iterate_heads(dictionaries, HEAD_LENGTH))
                for sequence in filter(self._is_needed, iterate_containers(memory, segment)):
                    yield from create_batches(
                        iterate_container_runs(sequence, range(HEAD_LENGTH, MAX_TAIL_LENGTH))
                    )
                yield None
            yield from search_raw_arrays(memory, segments.likely, COLUMN_STEPS[0])
        for memory, segments in zip(memories, segment_lists, strict=True):
            yield from search_raw_arrays(memory, segments.unlikely, [1])

    def search_wide_columns(self, memories: list[ProcessMemory]) -> Pass:
        """It costs as much as the other passes together, and only a matrix without a header needs it."""
        for memory in memories:
            yield from search_raw_arrays(memory, (yield from list_segments(memory)).likely, COLUMN_STEPS[1])

    def _search_containers(
        self, memory: ProcessMemory, segments: list[range]
    ) -> Generator[Batch | None, None, list[Sequence]]:
        containers: list[Sequence] = []
        for segment in segments:
            found = list(filter(self._is_needed, iterate_containers(memory, segment)))
            containers += [sequence for sequence in found if len(sequence.bounds) >= MIN_TABLE_LENGTH]
            del containers[MAX_CONTAINER_COUNT:]
            yield from self._retain_heads(found, HEAD_LENGTH)
            yield None
        return containers

    def _retain_heads(self, sequences: list[Sequence], length: int) -> Iterator[Batch]:
        for batch in create_batches(self._iterate_heads(sequences, length)):
            if not batch.texts and len(self.retained_batches[0]) + len(batch) <= MAX_RETAINED_LENGTH:
                self.retained_batches[0].append_batch(batch)
            yield batch

    def _is_needed(self, sequence: Sequence) -> bool:
        return sequence.encoding.content is not Content.NAME or self._needs_names()

    @staticmethod
    def _iterate_heads(sequences: Iterable[Sequence], length: int) -> Iterator[Run]:
        for sequence in sequences:
            yield from iterate_container_runs(sequence, range(length))


def search_raw_arrays(memory: ProcessMemory, segments: list[range], steps: Iterable[int]) -> Pass:
    for segment in segments:
        yield from create_batches(iterate_raw_runs(memory, segment, steps))
        yield None


def pair_containers(containers: list[Sequence]) -> list[Sequence]:
    """Return sequences of unordered indexes, each with a table that its largest index nearly spans."""
    scored = []
    for sequence in containers:
        if (
            sequence.encoding.content is not Content.NUMBER
            and "i" not in sequence.encoding.dtype
            and "u" not in sequence.encoding.dtype
        ):
            continue
        if sequence.encoding.content is Content.NAME:
            continue
        length = len(sequence.bounds)
        head, tail = (
            sequence.read_values(range(start, start + MIN_TABLE_LENGTH))
            for start in (0, length - MIN_TABLE_LENGTH)
        )
        indexes = np.concatenate([head, tail])
        if not (indexes % 1 == 0).all() or indexes.min() < 0 or len(set(np.diff(head).tolist())) < 4:
            continue
        for table in containers:
            if table is not sequence and len(table.bounds) / 2 < indexes.max() < len(table.bounds):
                scored.append((float(indexes.max()) / len(table.bounds) * np.log(length), sequence, table))
    scored.sort(key=lambda item: -item[0])
    return [sequence._replace(table=table) for _, sequence, table in scored[:MAX_PAIR_COUNT]]


def iterate_all_containers(memory: ProcessMemory) -> Iterator[Sequence | None]:
    for segment in (yield from list_segments(memory)).likely:
        yield from iterate_containers(memory, segment)
        yield None
