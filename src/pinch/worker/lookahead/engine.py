"""Turns reads into steps, decides when memory is searched, and collects the cursors' forecasts."""

import functools
import time
from collections import OrderedDict, deque
from collections.abc import Callable, Hashable, Iterable, Iterator
from dataclasses import dataclass, field

from pinch.policy.inference.protocol import Forecast
from pinch.policy.inference.source import Read
from pinch.policy.inference.targets import GridTarget, LinearTarget, Location
from pinch.worker.lookahead.files import (
    NUMBER,
    FileFinder,
    FileSpace,
    NumberSpace,
    PageSource,
    RankSpace,
    get_family,
)
from pinch.worker.lookahead.memory import ProcessMemory, get_cached_page
from pinch.worker.lookahead.processes import RunProcesses
from pinch.worker.lookahead.search import Pass, Search, align_sequence, list_siblings
from pinch.worker.lookahead.sequences import Batch, Sequence
from pinch.worker.lookahead.spaces import Box, ByteSpace, CellSpace, Space
from pinch.worker.lookahead.steps import MAX_STEP_COUNT, Grouping, StepHistory, Visit
from pinch.worker.lookahead.tracks import Candidate, Track

MAX_SPACE_COUNT = 32
MAX_SEARCHED_TRACK_COUNT = 6
SLICE_SECONDS = 0.003
# A miss earns as much search time as it has cost. That share halves after FAILURE_SECONDS without a result.
MAX_CREDIT_SECONDS = 0.6
FAILURE_SECONDS = 2
MIN_CONFIRMED_COUNT = 8


@dataclass
class SpaceState:
    space: Space
    tracks: dict[Grouping, Track] = field(default_factory=dict)
    visits: deque[Visit] = field(default_factory=lambda: deque(maxlen=2 * MAX_STEP_COUNT))
    next_grouping_count: int = 4


class Lookahead:
    def __init__(self, processes: RunProcesses, pages: PageSource) -> None:
        self._processes = processes
        self._get_finder = functools.cache(lambda: FileFinder(pages))
        self._states: OrderedDict[Hashable, SpaceState] = OrderedDict()
        self._search = Search(self._needs_names, self._complete_cursors)
        self._changed_tracks: dict[Track, None] = {}
        self._missed_tracks: dict[Track, None] = {}  # Most recent last.
        self._restarted_tracks: dict[Track, None] = {}
        self._passes: dict[Callable[[list[ProcessMemory]], Pass], Pass] = {}
        self._pass_seconds: dict[Callable[[list[ProcessMemory]], Pass], float] = {}
        self._searched_kinds: set[Hashable] = set()
        self._credit_seconds = 0.0
        self._failed_seconds = 0.0

    @property
    def has_work(self) -> bool:
        return bool(self._changed_tracks) or (self._credit_seconds > 0 and bool(self._list_searched_tracks()))

    def is_following(self, target: LinearTarget | GridTarget) -> bool:
        state = self._states.get((target.path, target.name))
        return state is not None and any(
            sum(step.is_explained for step in track.history.list_steps(2 * MIN_CONFIRMED_COUNT))
            >= MIN_CONFIRMED_COUNT
            for track in state.tracks.values()
        )

    def add_reads(
        self, reads: list[Read], locations: list[tuple[Read, Location]], miss_seconds: float
    ) -> None:
        """`locations` are what `reads` touch in arrays. `miss_seconds` is the cost of one miss."""
        get_cached_page.cache_clear()
        chunk_paths = set()
        for read, (target, position) in locations:
            if isinstance(target, LinearTarget):
                assert isinstance(position, tuple)
                self._add_visits(
                    self._get_state((target.path, target.name), ByteSpace, target), read, [(position,)]
                )
            else:
                assert isinstance(position, list)
                boxes = [tuple((index, index + 1) for index in cell) for cell in position]
                self._add_visits(self._get_state((target.path, target.name), CellSpace, target), read, boxes)
                chunk_paths.add(read.path if read.path != target.path else "")
        for read in reads:
            if read.path not in chunk_paths:
                self._add_file_visits(read)
        share = 1 / (1 + (self._failed_seconds / FAILURE_SECONDS) ** 2)
        earned_seconds = share * miss_seconds * sum(read.is_missed for read in reads)
        self._credit_seconds = min(self._credit_seconds + earned_seconds, MAX_CREDIT_SECONDS)

    def advance(self) -> Iterator[Forecast]:
        """Follow restarted loops, search for one slice of time, and yield the forecasts."""
        start_time = time.thread_time()
        restarted_tracks, self._restarted_tracks = self._restarted_tracks, {}
        for track in restarted_tracks:
            if (
                track.needs_cursor
                and self._credit_seconds > -MAX_CREDIT_SECONDS
                and (memories := self._list_memories(track))
            ):
                self._match_batches([track], self._search.iterate_recent_batches(memories))
        tracks = self._list_searched_tracks()
        if new_kinds := {track.history.space.kind for track in tracks} - self._searched_kinds:
            self._searched_kinds |= new_kinds
            self._credit_seconds, self._failed_seconds = MAX_CREDIT_SECONDS, 0
            self._passes.clear()
        if tracks and self._credit_seconds > 0:
            self._run_slice(tracks)
        self._credit_seconds -= time.thread_time() - start_time
        self._failed_seconds += time.thread_time() - start_time
        changed_tracks, self._changed_tracks = self._changed_tracks, {}
        for track in changed_tracks:
            for forecast in track.iterate_forecasts():
                self._changed_tracks[track] = None  # The forecast may not have reached its horizon.
                yield forecast

    def _get_state(self, key: Hashable, create_space: Callable[..., Space], *arguments: object) -> SpaceState:
        if key not in self._states:
            state = SpaceState(create_space(*arguments))
            similar = (
                other for other in reversed(self._states.values()) if other.space.kind == state.space.kind
            )
            tracks = (track for other in similar for track in other.tracks.values() if track.previous)
            if model := next(tracks, None):
                state.tracks[model.history.grouping] = Track(
                    StepHistory(state.space, model.history.grouping), model.previous
                )
            state.tracks.setdefault(Grouping(), Track(StepHistory(state.space, Grouping()), None))
            self._states[key] = state
            if len(self._states) > MAX_SPACE_COUNT:
                self._states.popitem(last=False)
        self._states.move_to_end(key)
        return self._states[key]

    def _add_file_visits(self, read: Read) -> None:
        state = self._get_state(get_family(read.path), RankSpace, read, self._get_finder)
        visits: list[tuple[SpaceState, Box]] = [(state, ((read.ordinal, read.ordinal + 1),))]
        if len(parts := NUMBER.split(read.path)) > 1:
            state = self._get_state(tuple(parts[::2]), NumberSpace, read, self._get_finder)
            assert isinstance(state.space, NumberSpace)
            visits.append((state, state.space.locate_path(parts)))
        for state, box in visits:
            assert isinstance(state.space, FileSpace)
            state.space.parts.add_read(read)
            if not state.visits or (state.visits[-1].box, state.visits[-1].stream) != (box, read.stream):
                self._add_visits(state, read, [box])

    def _add_visits(self, state: SpaceState, read: Read, boxes: Iterable[Box]) -> None:
        pid = self._processes.get_pid(read.stream)
        for box in boxes:
            visit = Visit(box, read.stream, pid, read.path, read.is_missed)
            state.visits.append(visit)
            for track in state.tracks.values():
                self._add_visit(track, visit)
        history = state.tracks[Grouping()].history
        if (
            read.is_missed
            and history.step_count >= state.next_grouping_count
            and not history.steps[-1].is_explained
        ):
            state.next_grouping_count = (
                history.step_count + min(history.step_count // 4, MAX_STEP_COUNT // 8) + 1
            )
            self._add_groupings(state, history.find_groupings(history.steps[-1].stream))

    def _add_groupings(self, state: SpaceState, groupings: list[Grouping]) -> None:
        for grouping in groupings:
            rivals = [
                other
                for other in state.tracks
                if other != Grouping() and bool(other.offsets) == bool(grouping.offsets)
            ]
            if grouping not in rivals and not any(state.tracks[other].cursors for other in rivals):
                state.tracks = {other: track for other, track in state.tracks.items() if other not in rivals}
                track = state.tracks[grouping] = Track(StepHistory(state.space, grouping), None)
                for visit in state.visits:
                    self._add_visit(track, visit)

    def _add_visit(self, track: Track, visit: Visit) -> None:
        step = track.add_visit(visit)
        if track.cursors:
            self._changed_tracks[track] = None
        if step is not None and step.is_missed:
            self._missed_tracks.pop(track, None)
            self._missed_tracks[track] = None
            if track.previous is not None:
                self._restarted_tracks[track] = None

    def _list_searched_tracks(self) -> list[Track]:
        """A miss is a step in several spaces and groupings, and one cursor for it is enough."""
        tracks = [track for track in self._missed_tracks if track.needs_cursor][
            -4 * MAX_SEARCHED_TRACK_COUNT :
        ]
        self._missed_tracks = dict.fromkeys(tracks)
        return [track for track in reversed(tracks) if track.can_search][:MAX_SEARCHED_TRACK_COUNT]

    def _list_memories(self, track: Track) -> list[ProcessMemory]:
        return self._processes.list_memories(track.miss.pid) if track.miss else []

    def _needs_names(self) -> bool:
        return any(track.needs_names for track in self._missed_tracks)

    def _run_slice(self, tracks: list[Track]) -> None:
        """After the first pass over the likely sequences, further ones share the time with the other pass."""
        likely, other = self._search.search_likely_sequences, self._search.search_other_sequences
        if not self._passes:
            self._pass_seconds = {likely: 0}
        create_pass = min(self._pass_seconds, key=self._pass_seconds.__getitem__)
        if create_pass not in self._passes:
            self._passes[create_pass] = create_pass(self._list_memories(tracks[0]))
        start_time = time.thread_time()
        for batch in self._passes[create_pass]:
            if (
                batch and self._match_batches(tracks, [batch])
            ) or time.thread_time() - start_time > SLICE_SECONDS:
                break
        else:
            if memories := self._list_memories(tracks[0]):
                self._passes[create_pass] = create_pass(memories)
                self._pass_seconds.setdefault(other, self._pass_seconds[likely])
            else:
                self._credit_seconds = 0
        self._pass_seconds[create_pass] += time.thread_time() - start_time

    def _match_batches(self, tracks: list[Track], batches: Iterable[Batch]) -> bool:
        """Start a cursor on the best candidate of each track. Return whether one is useful."""
        candidates: list[tuple[Track, Candidate]] = []
        for batch in batches:
            candidates += [
                (track, candidate) for track in tracks for candidate in track.iterate_candidates(batch)
            ]
        for track, candidate in sorted(candidates, key=lambda item: item[1].rank, reverse=True)[
            :MAX_SEARCHED_TRACK_COUNT
        ]:
            cursor = track.add_cursor(candidate, list_siblings)
            if cursor is not None and cursor.is_useful:
                self._search.add_result(candidate.column.sequence)
                self._changed_tracks[track] = None
                self._settle_misses(track)
                return True
        return False

    def _settle_misses(self, track: Track) -> None:
        assert track.miss is not None
        self._missed_tracks = {
            other: None for other in self._missed_tracks if other.miss and other.miss.path != track.miss.path
        }
        self._passes.clear()
        if track.previous and (
            track.previous.is_repeated or track.previous.step_count >= MIN_CONFIRMED_COUNT
        ):
            self._credit_seconds, self._failed_seconds = MAX_CREDIT_SECONDS, 0

    def _complete_cursors(self, container: Sequence) -> None:
        for track in self._missed_tracks:
            for cursor in track.cursors:
                if not cursor.is_useful and (
                    aligned := align_sequence(container, cursor.columns[0].sequence)
                ):
                    track.complete_cursor(cursor, aligned)
                    self._changed_tracks[track] = None
