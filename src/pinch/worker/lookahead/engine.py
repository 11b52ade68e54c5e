"""Follows the steps in each space, decides when memory is searched, and collects the cursors' forecasts."""

import contextlib
import functools
import itertools
import math
import posixpath
import sys
import time
from collections import OrderedDict, deque
from collections.abc import Callable, Hashable, Iterable, Iterator

from pinch.policy.inference.columns import Column
from pinch.policy.inference.protocol import Forecast
from pinch.policy.inference.source import Read
from pinch.policy.inference.targets import Location, Target
from pinch.worker.lookahead.candidates import Candidate
from pinch.worker.lookahead.containers import MIN_LENGTH
from pinch.worker.lookahead.cursor import Cursor
from pinch.worker.lookahead.files import FileSpace, PageSource, RankSpace
from pinch.worker.lookahead.forecast_filter import ForecastFilter
from pinch.worker.lookahead.gathers import Gathers
from pinch.worker.lookahead.locator import MAX_SPACE_COUNT, Locator
from pinch.worker.lookahead.loops import list_loop_sequences
from pinch.worker.lookahead.members import find_member_index
from pinch.worker.lookahead.memory import ProcessMemory, get_cached_page
from pinch.worker.lookahead.nesting import search_outer_loop
from pinch.worker.lookahead.processes import RunProcesses
from pinch.worker.lookahead.refinement import (
    MIN_TABLE_TEST_COUNT,
    add_container,
    add_siblings,
    add_table,
    needs_refinement,
    needs_table,
)
from pinch.worker.lookahead.search import Pass, Search, iterate_all_containers
from pinch.worker.lookahead.search_budget import PassKind, SearchBudget
from pinch.worker.lookahead.sequences import Batch
from pinch.worker.lookahead.spaces import JoinedSpace, Space, get_joined_key
from pinch.worker.lookahead.stacks import find_main_stack, read_loop_indexes
from pinch.worker.lookahead.steps import MAX_STEP_COUNT, MIN_PERIOD_COUNT, Grouping, Step, StepHistory, Visit
from pinch.worker.lookahead.tracks import Track

MAX_SEARCHED_TRACK_COUNT = 6
SLICE_SECONDS = 0.003
MIN_CONFIRMED_COUNT = 8
MEMBER_STEP_COUNT = 3
CHANCE_STEP_COUNT = 4  # A wrong cursor may match this many further steps, so they prove no search useful.
FILE_GROUPING = Grouping(splits_files=True)


def get_suffix(step: Step) -> str:
    return posixpath.splitext(step.path)[1]


class SpaceTracks:
    """The tracks of one space: one for each way of grouping its reads into steps."""

    def __init__(self, space: Space) -> None:
        self.space = space
        self.tracks = {Grouping(): Track(StepHistory(space, Grouping()))}
        self._visits: deque[Visit] = deque(maxlen=MAX_STEP_COUNT)
        self._next_grouping_count = MIN_PERIOD_COUNT + 1

    def add_model(self, cursor: Cursor) -> None:
        """If `cursor` has followed a similar space and none has followed this one, expect its map here."""
        grouping, is_new = cursor.history.grouping, not any(track.previous for track in self.tracks.values())
        if is_new and cursor.history.space.kind == self.space.kind:
            self.tracks.setdefault(grouping, Track(StepHistory(self.space, grouping))).previous = cursor

    def add_visit(self, visit: Visit, forecast_filter: ForecastFilter) -> None:
        self._visits.append(visit)
        for track in self.tracks.values():
            if cursor := track.add_visit(visit):
                forecast_filter.add_cursor(visit.stream, cursor, track)
        history = self.tracks[Grouping()].history
        if visit.is_missed and isinstance(self.space, RankSpace) and FILE_GROUPING not in self.tracks:
            step = history.get_last_step(visit)
            if step.length > 1 and not step.is_explained:
                self._add_track(FILE_GROUPING)
        if (
            visit.is_missed
            and history.step_count >= self._next_grouping_count
            and not history.steps[-1].is_explained
        ):
            self._next_grouping_count = history.step_count + min(history.step_count, MAX_STEP_COUNT) // 8 + 1
            for grouping in history.find_groupings(history.steps[-1].stream):
                rivals = [other for other in self.tracks if other.offsets]
                if grouping not in rivals and not any(self.tracks[other].cursors for other in rivals):
                    self.tracks = {other: track for other, track in self.tracks.items() if not other.offsets}
                    self._add_track(grouping)

    def _add_track(self, grouping: Grouping) -> None:
        track = self.tracks[grouping] = Track(StepHistory(self.space, grouping))
        for visit in self._visits:
            track.add_visit(visit)


class Lookahead:
    # Such an error costs the track, the read or the slice of a search that raised it.
    ignored_errors: tuple[type[Exception], ...] = ()

    def __init__(
        self,
        processes: RunProcesses,
        pages: PageSource,
        list_file_columns: Callable[[], Iterable[Column]] = tuple,
        get_cpu_seconds: Callable[[], float] = time.thread_time,
    ) -> None:
        self._get_cpu_seconds = get_cpu_seconds
        self._refinement: Iterator[None] | None = None
        self._processes = processes
        self._locator = Locator(pages, processes.get_pid)
        self._spaces: OrderedDict[Hashable, SpaceTracks] = OrderedDict()
        self._search = Search(self._list_suffixes, list_file_columns)
        self._changed_tracks: dict[Track, None] = {}  # Their cursors may have a forecast.
        self._missed_tracks: dict[Track, None] = {}  # Most recent last.
        self._unchecked_tracks: dict[Track, None] = {}  # They have missed since the last `advance_search`.
        self._unconfirmed_cursor: tuple[Cursor, int] | None = None  # With the step count that it must exceed.
        self._passes: dict[PassKind, Pass] = {}  # Those that are running.
        self._searched_kinds: deque[Hashable] = deque(maxlen=4 * MAX_SPACE_COUNT)
        self._budget = SearchBudget()
        self._filter = ForecastFilter()
        self._gathers = Gathers(processes)
        self._near_objects: list[int] = []  # To the frames of the process that has missed last.

    @property
    def has_work(self) -> bool:
        return bool(
            self._changed_tracks or (self._budget.has_credit and self._refinement) or self._choose_pass_kind()
        )

    def is_following(self, target: Target) -> bool:
        space = self._spaces.get((target.path, target.name))
        spaces = [space, self._spaces.get(get_joined_key(space.space.kind))] if space else []
        histories = (track.history for other in filter(None, spaces) for track in other.tracks.values())
        return any(
            sum(step.is_explained for step in history.list_steps(2 * MIN_CONFIRMED_COUNT))
            >= MIN_CONFIRMED_COUNT
            for history in histories
        )

    def filter_reads(self, reads: list[Read]) -> list[Read]:
        """Follow the reads that were forecast, and return the others, for `add_reads`."""
        get_cached_page.cache_clear()
        with contextlib.suppress(*self.ignored_errors):
            reads = self._gathers.filter_reads(reads)
        return self._filter.filter_reads(reads, self._changed_tracks)

    def add_reads(
        self, reads: list[Read], locations: list[tuple[Read, Location]], miss_seconds: float
    ) -> None:
        """`locations` are what `reads` touch in arrays. `miss_seconds` is the cost of one miss."""
        self._add_visits(self._locator.locate_reads(reads, locations))
        if (item := self._unconfirmed_cursor) and item[0].step_count > item[1]:
            self._unconfirmed_cursor = None
            self._budget.confirm_result()
        self._budget.add_misses(miss_seconds * sum(read.is_missed for read in reads))

    def _add_visits(self, visits: Iterable[tuple[Space, Visit]]) -> None:
        explained_numbers: dict[int, int] = {}  # Of the last read in each stream.
        joined_miss_number = -1
        for space, visit in visits:
            if isinstance(space, JoinedSpace) and visit.is_missed and visit.box[0][0]:
                joined_miss_number = visit.read_number
            space_tracks = self._get_space_tracks(space)
            old_misses = [track.miss for track in space_tracks.tracks.values()]
            with self._guard_space(space):
                space_tracks.add_visit(visit, self._filter)
            for track in space_tracks.tracks.values():
                if track.cursors:
                    self._changed_tracks[track] = None
                    # A list of files does not explain a miss at a position within one of them.
                    step = track.history.get_last_step(visit)
                    is_positioned = visit.read_number == joined_miss_number or visit.is_continuation
                    if step.is_explained and not (is_positioned and isinstance(space, FileSpace)):
                        explained_numbers[step.stream] = explained_numbers[visit.stream] = visit.read_number
                if track.needs_cursor and track.miss not in old_misses:
                    self._unchecked_tracks[track] = None
                if track in self._unchecked_tracks or (track.needs_cursor and visit.is_missed):
                    self._missed_tracks.pop(track, None)
                    self._missed_tracks[track] = None
        self._settle_misses(explained_numbers)

    def advance_search(self) -> None:
        """Look for new misses where sequences are known to be, and then search for one slice of time."""
        start_time = self._get_cpu_seconds()
        tracks = [track for track in self._unchecked_tracks if track.needs_cursor]
        self._unchecked_tracks.clear()
        with contextlib.suppress(*self.ignored_errors):
            self._check_misses(tracks)
        if any(track.needs_cursor for track in tracks):
            self._budget.add_unexplained_step()
        with contextlib.suppress(*self.ignored_errors):
            if self._budget.has_credit and self._refinement:
                deadline = self._get_cpu_seconds() + SLICE_SECONDS
                if not any(self._get_cpu_seconds() > deadline for _ in self._refinement):
                    self._refinement = None
            elif kind := self._choose_pass_kind():
                self._run_slice(kind)
        self._budget.charge_time(self._get_cpu_seconds() - start_time)

    def iterate_forecasts(self) -> Iterator[Forecast]:
        yield from self._gathers.take_forecasts()
        changed_tracks, self._changed_tracks = self._changed_tracks, {}
        for track in changed_tracks:
            with self._guard_space(track.history.space):
                if track.cursors:
                    self._start_refinement(track)
                for forecast in track.iterate_forecasts():
                    self._changed_tracks[track] = None  # The forecast may not have reached its horizon.
                    yield forecast
        misses = (track.miss for track in self._missed_tracks if track.needs_cursor)
        with contextlib.suppress(*self.ignored_errors):
            self._gathers.start_gathers({miss.stream for miss in misses if miss})
        yield from self._gathers.take_forecasts()

    @contextlib.contextmanager
    def _guard_space(self, space: Space) -> Iterator[None]:
        """After an error the state of the space's tracks is unknown, so its next read starts new ones."""
        try:
            yield
        except self.ignored_errors:
            space_tracks = self._spaces.pop(space.key, None)
            for track in space_tracks.tracks.values() if space_tracks else ():
                track.cursors.clear()
                track.miss = None

    def _get_space_tracks(self, space: Space) -> SpaceTracks:
        space_tracks = self._spaces.pop(space.key, None)
        if space_tracks is None or space_tracks.space is not space:
            similar = (other for other in reversed(self._spaces.values()) if other.space.kind == space.kind)
            models = (track.previous for other in similar for track in other.tracks.values())
            space_tracks = SpaceTracks(space)
            if model := next(filter(None, models), None):
                space_tracks.add_model(model)
        self._spaces[space.key] = space_tracks
        if len(self._spaces) > MAX_SPACE_COUNT:
            self._spaces.popitem(last=False)
        return space_tracks

    def _settle_misses(self, explained_numbers: dict[int, int]) -> None:
        """A miss is a step in several spaces and groupings, and a cursor in one of them is enough."""
        for track in self._missed_tracks:
            if track.miss and track.miss.read_number <= explained_numbers.get(track.miss.stream, -1):
                track.miss = None

    def _list_searched_tracks(self) -> list[Track]:
        tracks = [track for track in self._missed_tracks if track.needs_cursor][
            -4 * MAX_SEARCHED_TRACK_COUNT :
        ]
        self._missed_tracks = dict.fromkeys(tracks)
        # In one file's space, the sequence would match too, and forecast only that file, or wrongly.
        tracks = [track for track in tracks if track.spans_files] or tracks
        return [track for track in reversed(tracks) if track.can_search][:MAX_SEARCHED_TRACK_COUNT]

    def _list_suffixes(self) -> set[str]:
        return {get_suffix(track.history.steps[-1]) for track in self._missed_tracks if track.needs_names}

    def _check_misses(self, tracks: list[Track]) -> None:
        unsearched = (track for track in tracks if track.search_kind not in self._searched_kinds)
        if new_kinds := {track.search_kind for track in unsearched if track.can_search}:
            self._searched_kinds.extend(new_kinds)
            self._budget.add_new_kind()
        if any(track.spans_files for track in self._missed_tracks if track.needs_cursor):
            tracks = [track for track in tracks if track.spans_files]
        if not (tracks and self._budget.checks.start_check()):
            return
        for pid in {track.miss.pid for track in tracks if track.miss}:
            if not (memory := self._processes.get_memory(pid)):
                continue
            self._budget.has_stacks = bool(find_main_stack(memory))
            # The reader is probably still waiting.
            loop_indexes, self._near_objects = read_loop_indexes(memory)
            for track in tracks:
                if track.miss and track.miss.pid == pid:
                    track.miss.loop_indexes = track.miss.loop_indexes or loop_indexes
            searched = (track for track in self._list_searched_tracks() if track in tracks)
            self._check_tracks([track for track in searched if track.miss and track.miss.pid == pid], memory)

    def _check_tracks(self, tracks: list[Track], memory: ProcessMemory) -> None:
        if not tracks or self._match_loops(tracks) or not self._budget.may_borrow:
            return
        restarted = [track for track in tracks if track.previous]
        if not (
            restarted
            and self._match_batches(
                restarted, self._search.iterate_restart_batches(memory, self._near_objects)
            )
        ):
            self._match_batches(tracks, self._search.retained_batches if self._budget.has_credit else ())

    def _list_recent_cursors(self) -> list[Cursor]:
        spaces = itertools.islice(reversed(self._spaces.values()), MAX_SEARCHED_TRACK_COUNT)
        return [
            cursor for space in spaces for track in space.tracks.values() if (cursor := track.newest_cursor)
        ]

    def _choose_pass_kind(self) -> PassKind | None:
        """A pass whose containers are retained need not wait for a pattern."""
        kinds = [kind for kind in PassKind if kind in self._passes or self._budget.is_pass_due(kind)]
        kind = next(filter(self._budget.may_continue_pass, kinds), None)
        if not (kind and (tracks := self._list_searched_tracks())):
            return None
        is_retained = kind is (PassKind.REACHABLE if self._budget.has_stacks else PassKind.CONTAINERS)
        return kind if is_retained or any(track.can_match for track in tracks) else None

    def _run_slice(self, kind: PassKind) -> None:
        tracks = self._list_searched_tracks()
        if kind not in self._passes:
            self._budget.start_pass(kind)
            self._passes[kind] = self._run_pass(kind, tracks)
        deadline = self._get_cpu_seconds() + SLICE_SECONDS
        for batch in self._passes[kind]:
            if (batch and self._match_batches(tracks, [batch])) or self._get_cpu_seconds() > deadline:
                return
        del self._passes[kind]
        if kind is PassKind.REACHABLE:
            self._match_loops([track for track in tracks if track.needs_cursor])

    def _run_pass(self, kind: PassKind, tracks: list[Track]) -> Pass:
        """A track that the reader had left before the pass is searched again only after its next miss."""
        misses = [track.miss for track in tracks if track.miss]
        yield from self._search.start_pass(kind, self._processes.list_memories(misses[0].pid))
        for track in tracks:
            if track.miss and track.miss in misses and track.miss.read_number < misses[0].read_number:
                track.miss = None

    def _match_loops(self, tracks: list[Track]) -> bool:
        list_sequences = functools.cache(
            functools.partial(list_loop_sequences, self._search.reachable_sequences, self._near_objects)
        )
        candidates: list[tuple[Track, Candidate]] = []
        for track in sorted(
            tracks, key=lambda other: (other.previous is None, other.history.space.has_names)
        ):
            with contextlib.suppress(*self.ignored_errors):
                candidates += [(track, other) for other in track.iterate_loop_candidates(list_sequences)]
            if any(candidate.is_restart for _, candidate in candidates):
                break
        return self._start_cursor(candidates)

    def _match_batches(self, tracks: list[Track], batches: Iterable[Batch]) -> bool:
        candidates: list[tuple[Track, Candidate]] = []
        for batch in batches:
            for track in tracks:
                with contextlib.suppress(*self.ignored_errors):
                    candidates += [(track, candidate) for candidate in track.iterate_candidates(batch)]
                    self._match_member_index(track.history, batch)
            if any(candidate.is_restart for _, candidate in candidates):
                break
        return self._start_cursor(candidates)

    def _start_cursor(self, candidates: list[tuple[Track, Candidate]]) -> bool:
        """Start a cursor on the best candidate. Return whether it is useful."""
        candidates.sort(key=lambda item: item[1].rank, reverse=True)
        for track, candidate in candidates[:MAX_SEARCHED_TRACK_COUNT]:
            cursor = self._join_files(track, candidate) or track.add_cursor(candidate)
            if cursor is not None:
                self._changed_tracks[track] = None
            if cursor is not None and cursor.is_useful:
                self._search.add_result(candidate.column.sequence)
                for other in self._spaces.values():
                    other.add_model(cursor)
                steps = [*(step for _, step in cursor.pairs), *cursor.other_steps]
                self._settle_misses({step.stream: sys.maxsize for step in steps})
                self._unconfirmed_cursor = (
                    cursor,
                    cursor.step_count + (0 if candidate.is_restart else CHANCE_STEP_COUNT),
                )
                # A match of one step may be a coincidence. If it is, the next miss resumes the pass.
                if candidate.is_restart or len(candidate.pairs) > 1:
                    self._passes.clear()
                return True
        return False

    def _join_files(self, track: Track, candidate: Candidate) -> Cursor | None:
        """If `candidate` continues a sequence of another file, follow it as records that select the file."""
        previous, space = track.previous, track.history.space
        if not previous or previous.history.space is space or isinstance(space, FileSpace | JoinedSpace):
            return None
        if not (pairs := previous.list_preceding_pairs(candidate.column.sequence, candidate.pairs)):
            return None
        members = {pairs[-1][1].path: previous.history.space, candidate.pairs[-1][1].path: space}
        joined = self._get_space_tracks(self._locator.join_spaces(members)).tracks[Grouping()]
        cursor = joined.add_cursor(candidate._replace(pairs=pairs + candidate.pairs))
        if not (cursor and cursor.is_useful):
            return None
        self._changed_tracks[joined] = None
        for other in self._spaces.values():
            for member_track in other.tracks.values() if other.space.kind == space.kind else ():
                member_track.discard_cursors()
                self._changed_tracks[member_track] = None
        return cursor

    def _match_member_index(self, history: StepHistory, batch: Batch) -> None:
        path = history.steps[-1].path
        if history.space.key == (path, "") and batch.has_fields and not self._locator.has_member_index(path):
            steps = history.list_steps(MEMBER_STEP_COUNT + 1, history.steps[-1].stream)
            if index := find_member_index(batch, steps[:-1], history.space.sizes[0]):
                for track in self._spaces[path, ""].tracks.values():
                    track.require_exact_maps()
                self._add_visits(self._locator.add_member_index(index, steps))

    def _start_refinement(self, track: Track) -> None:
        """More steps tell sequences apart better, so attempts are repeated, at growing intervals."""
        if self._refinement is None and track.found_count >= track.next_outer_search_count:
            track.next_outer_search_count = 3 * track.found_count
            self._refinement = self._find_outer_loop(track)
        cursor, step_count = track.newest_cursor, track.history.step_count
        is_due = (
            cursor is not None
            and cursor.step_count >= MIN_TABLE_TEST_COUNT
            and step_count >= track.next_refinement_count
        )
        if is_due and self._refinement is None:
            track.next_refinement_count = step_count + track.refinement_interval
            track.refinement_interval *= 3
            if cursor and needs_refinement(cursor):
                self._refinement = self._refine_cursors(track, cursor)

    def _find_outer_loop(self, track: Track) -> Iterator[None]:
        memories = self._processes.list_memories(track.inner_loops[-1].cursor.last_step.pid)
        for result in search_outer_loop(track.inner_loops, memories):
            if isinstance(result, Candidate):
                self._search.add_result(result.column.sequence)
            if result is not None:
                track.set_outer_loop(result)
                self._changed_tracks[track] = None
            yield None

    def _refine_cursors(self, track: Track, cursor: Cursor) -> Iterator[None]:
        """The track's newest cursor may change meanwhile, since the loop may restart."""
        sequence = cursor.columns[0].sequence
        add_siblings(cursor)
        # A further column is as long as the sequence, and a table as its largest value.
        min_length = min(
            len(sequence.bounds), cursor.read_keys(cursor.pairs).max() if needs_table(cursor) else math.inf
        )
        containers = iterate_all_containers(
            sequence.memory,
            int(max(MIN_LENGTH, min_length)),
            {get_suffix(cursor.last_step)} if cursor.needs_file_keys else set(),
        )
        for source in itertools.chain(self._search.list_file_sequences(sequence.memory), containers):
            newest = track.newest_cursor
            if not (newest and (source is None or needs_refinement(newest))):
                return
            if source is not None and add_container(newest, source):
                for other in self._list_recent_cursors():  # The loop's other arrays have the same rows.
                    if other is not newest and other.columns[0].sequence.memory is source.memory:
                        add_table(other, source)
            self._changed_tracks[track] = None
            yield None
