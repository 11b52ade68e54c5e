"""The traces that predictors can see: this run's, and a bounded window on those of similar runs."""

from collections import Counter, OrderedDict
from collections.abc import Callable, Iterator
from typing import NamedTuple

from pinch.model.access import Access
from pinch.model.protocol import TraceSummary
from pinch.model.trace import Segment
from pinch.policy.predictors.agreement import (
    count_access_blocks,
    count_equal_accesses,
    select_shared_accesses,
)

MAX_TRACE_COUNT = 6
MIN_SEGMENT_COUNT = 2
INITIAL_SEGMENT_COUNT = 4
SEARCH_SEGMENT_OFFSETS = (-1, 2, 1, 0)  # From the expected segment, least likely first.
LIVE_RUN_ID = "live"  # The trace that concurrent runs share. It has no end, and its last segment grows.


class Position(NamedTuple):
    run_id: str
    segment_index: int
    access_index: int


class TraceLibrary:
    def __init__(
        self,
        run_id: str,
        capacity_bytes: int,
        request_segment: Callable[[str, int], None],
        store_segment: Callable[[Segment], None],
        libraries: "list[TraceLibrary] | None" = None,
    ) -> None:
        """`request_segment(run_id, index)` must lead to `add_segment`. `store_segment` gets full segments.

        This library joins `libraries`, those of the run's other datasets, which share `capacity_bytes`.
        """
        self._libraries = [] if libraries is None else libraries
        self._libraries.append(self)
        self.run_id = run_id
        self.summaries: dict[str, TraceSummary] = {}  # Other runs, most similar first.
        self.open_segment = Segment()
        self.closed_segment_count = 0
        self.live_segment_index = 0  # The last that a plan has reached in the live trace.
        self.live_agreed_count = 0  # The first accesses of the live trace that a second run has made too.
        self._agreed_blocks: dict[Position, int] = {}  # Until the next segment is added.
        self._source_counts: Counter[str | None] = Counter()
        self._capacity_bytes = capacity_bytes
        self._request_segment = request_segment
        self._store_segment = store_segment
        self._segments: OrderedDict[tuple[str, int], Segment] = OrderedDict()
        self._requested: set[tuple[str, int]] = set()
        self._lost: set[tuple[str, int]] = set()
        self._last_time = 0.0
        self._anchor: tuple[str, int] | None = None  # A run ID, and its segment index minus this run's.
        self._searched_segment_index = -1

    def record_access(self, access: Access) -> None:
        self.open_segment.append(access, max(access.time - self._last_time, 0))
        self._last_time = max(access.time, self._last_time)
        if self.open_segment.is_full:
            self.add_segment(self.run_id, self.closed_segment_count, self.open_segment)
            self.close_segment()

    def close_segment(self) -> None:
        """Store the open segment. Unless it was added, it displaces no segment of the dataset being read."""
        if len(self.open_segment):
            segment, self.open_segment = self.open_segment, Segment()
            self.closed_segment_count += 1
            self._store_segment(segment)

    def set_anchor(self, position: Position, is_certain: bool) -> None:
        """Note that this run is now at `position`, if that is in a stored trace."""
        if position.run_id in self.summaries and (is_certain or self._anchor is None):
            self._anchor = position.run_id, position.segment_index - self.closed_segment_count
            self._searched_segment_index = -1

    def load_expected_segments(self) -> None:
        """After a read that no loaded segment has, load those where the run would be had it not diverged."""
        if self._anchor is not None and self._searched_segment_index != self.closed_segment_count:
            self._searched_segment_index = self.closed_segment_count
            run_id, shift = self._anchor
            for offset in SEARCH_SEGMENT_OFFSETS:
                self.get_segment(run_id, max(self.closed_segment_count + shift + offset, 0))

    def record_source(self, run_id: str | None) -> None:
        """Count a read of uncached blocks, by the trace that predicted it."""
        self._source_counts[run_id] += 1

    def take_source_counts(self) -> Counter[str | None]:
        counts, self._source_counts = self._source_counts, Counter()
        return counts

    def remove_live_segments(self) -> None:
        for key in [key for key in self._segments if key[0] == LIVE_RUN_ID]:
            del self._segments[key]

    def add_summaries(self, summaries: list[TraceSummary]) -> None:
        for summary in summaries:
            is_new = summary.run_id not in self.summaries and summary.run_id != self.run_id
            if is_new and summary.segment_count and len(self.summaries) < MAX_TRACE_COUNT:
                segment_count = 1 if self.summaries else INITIAL_SEGMENT_COUNT
                self.summaries[summary.run_id] = summary
                for index in range(min(segment_count, summary.segment_count)):
                    self.get_segment(summary.run_id, index)

    def add_segment(self, run_id: str, index: int, segment: Segment | None) -> None:
        """None means that the segment is unavailable, and ends the trace there."""
        self._requested.discard((run_id, index))
        self._agreed_blocks.clear()
        if segment is None:
            self._lost.add((run_id, index))
            return
        self._segments[run_id, index] = segment
        self._segments.move_to_end((run_id, index))
        self._evict_segments()

    def _evict_segments(self) -> None:
        """Evict first from the dataset that was read longest ago. This library keeps MIN_SEGMENT_COUNT."""
        libraries = sorted(self._libraries, key=lambda library: library._last_time)
        sizes = (segment.memory_bytes for library in libraries for segment in library._segments.values())
        excess_bytes = sum(sizes) - self._capacity_bytes
        for library in libraries:
            while excess_bytes > 0 and len(library._segments) > MIN_SEGMENT_COUNT:
                excess_bytes -= library._segments.popitem(last=False)[1].memory_bytes
        for library in libraries:
            while excess_bytes > 0 and library._segments and library is not self:
                key, segment = library._segments.popitem(last=False)
                excess_bytes -= segment.memory_bytes
                library._lost.add(key)  # Datasets that are read in turn would request it again and again.

    def get_segment(self, run_id: str, index: int) -> Segment | None:
        """Return a segment if it is loaded; otherwise request it."""
        key = (run_id, index)
        if key == (self.run_id, self.closed_segment_count):
            return self.open_segment
        if key in self._segments:
            self._segments.move_to_end(key)
            return self._segments[key]
        if run_id != LIVE_RUN_ID and key not in self._requested and self._has_segment(run_id, index):
            self._requested.add(key)
            self._request_segment(run_id, index)
        return None

    def count_agreed_blocks(self, position: Position) -> int:
        """Count the blocks from `position` on that a run of a third command has read in that order."""
        run_id, segment_index, start = position
        if position not in self._agreed_blocks and (segment := self._segments.get((run_id, segment_index))):
            summary = self.summaries.get(run_id)
            counts = [
                count_equal_accesses(segment, start, other)
                for other_id, other_summary in self.summaries.items()
                if (summary is None or other_summary.query.command_key != summary.query.command_key)
                and (other := self._segments.get((other_id, segment_index)))
            ]
            if (run_id, segment_index) == (LIVE_RUN_ID, 0):
                counts.append(min(self.live_agreed_count, len(segment)) - start)
            indexes = range(start, start + max(counts, default=0))
            self._agreed_blocks[position] = count_access_blocks(segment, indexes)
        return self._agreed_blocks.get(position, 0)

    def find_shared_start(self, program_key: bytes) -> Segment | None:
        """Return the next small reads, if other commands of the program have all started with them."""
        summaries = (item for item in self.summaries.values() if item.query.program_key == program_key)
        keys = {item.query.command_key: (item.run_id, 0) for item in summaries}.values()
        if self.closed_segment_count or not self._requested.isdisjoint(keys):
            return None
        segments = [self._segments[key] for key in keys if key in self._segments]
        if len(segments) > 1:
            segment = segments[0]
            agreed_count = min(count_equal_accesses(segment, 0, other) for other in segments[1:])
        elif (LIVE_RUN_ID, 0) in self._segments:
            segment, agreed_count = self._segments[LIVE_RUN_ID, 0], self.live_agreed_count
        else:
            return None
        indexes = select_shared_accesses(segment, agreed_count, self.open_segment)
        return segment.copy_accesses(indexes) if indexes else None

    def count_live_agreement(self) -> int:
        """Count the first accesses of the live trace that this run has made too."""
        live, own = self._segments.get((LIVE_RUN_ID, 0)), self.open_segment
        return count_equal_accesses(live, 0, own) if live and not self.closed_segment_count else 0

    def get_loaded_segments(self) -> list[tuple[str, int, Segment]]:
        """Return (run ID, index, segment): other runs by similarity, then this run, newest segment first."""
        ranks = {run_id: rank for rank, run_id in enumerate([*self.summaries, LIVE_RUN_ID, self.run_id])}
        segments = [(*key, segment) for key, segment in self._segments.items()]
        segments.append((self.run_id, self.closed_segment_count, self.open_segment))
        return sorted(
            segments, key=lambda item: (ranks[item[0]], -item[1] if item[0] == self.run_id else item[1])
        )

    def iterate_accesses(
        self, position: Position, stream: int | None = None
    ) -> Iterator[tuple[Segment, Position] | None]:
        """Yield the accesses from `position` on, and None while the next one is not known yet.

        With `stream`, yield only its accesses, up to the first segment that has none.
        """
        run_id, segment_index, index = position
        while self._has_segment(run_id, segment_index):
            if run_id == LIVE_RUN_ID:
                self.live_segment_index = segment_index
            segment = self.get_segment(run_id, segment_index)
            if segment is None:
                yield None
                continue
            if stream is not None and segment.is_full and stream not in segment.streams:
                return
            self.get_segment(run_id, segment_index + 1)
            while index < len(segment) or segment is self.open_segment:
                if index >= len(segment):
                    yield None
                    continue
                if stream is None or segment.streams[index] == stream:
                    yield segment, Position(run_id, segment_index, index)
                index += 1
            if run_id == LIVE_RUN_ID and not segment.is_full:
                yield None  # Until a longer segment replaces this one.
                continue
            segment_index += 1
            index = 0

    def _has_segment(self, run_id: str, index: int) -> bool:
        if run_id == LIVE_RUN_ID:
            return True
        count = (
            self.closed_segment_count + 1 if run_id == self.run_id else self.summaries[run_id].segment_count
        )
        return index < count and (run_id, index) not in self._lost
