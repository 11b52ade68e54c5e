"""Forecasts a gather, such as `mapped_array[index_array]`, at its first miss (journal/gathers.md)."""

import itertools
from collections import OrderedDict, deque
from collections.abc import Container, Iterator

import numpy as np

from pinch.policy.inference.columns import mark_changes
from pinch.policy.inference.protocol import MAX_FORECAST_EXTENTS, PATH_ENCODING, Forecast
from pinch.policy.inference.source import BLOCK_BYTES, Extent, Read
from pinch.policy.predictors.lru import touch_entry
from pinch.worker.lookahead.cursor import forecast_ids
from pinch.worker.lookahead.forecast_filter import overlaps_extents
from pinch.worker.lookahead.memory import PAGE_BYTES, FileMapping, ProcessMemory
from pinch.worker.lookahead.processes import RunProcesses
from pinch.worker.lookahead.search_budget import CheckBackoff
from pinch.worker.lookahead.stacks import iterate_thread_roots
from pinch.worker.lookahead.subscripts import Ranges, Selection, iterate_selections

MAX_STREAM_COUNT = 64
MAX_PIECE_COUNT = 32  # That are decoded to find a read, or to extend a forecast.
MAX_SKIPPED_COUNT = 64  # Consecutive ranges that the page cache may hide.
REORDER_COUNT = 4
SHIFT_COUNT = 16
EAGER_CHECK_COUNT = 4
MIN_PREFERRED_COUNT, MIN_OMITTED_SHARE = 128, 1 / 8  # Of the blocks of a gather's first piece.
PRESENCE_HORIZON = 256  # In extents. After that many faults, the kernel may have reclaimed a present page.
RECENT_COUNT = 256
LEARNING_MISS_COUNT = 8  # A cursor needs a few misses of one gather to learn its map.


class Gather:
    def __init__(
        self,
        memory: ProcessMemory,
        mappings: list[FileMapping],
        first_piece: Ranges,
        pieces: Iterator[Ranges],
    ) -> None:
        self.forecast_id = next(forecast_ids)
        self.first_offset = 0  # Of its first range, which may have been read.
        self._memory = memory
        self._mappings = mappings
        self._pieces = pieces
        self._pending: deque[Extent] = deque()  # Forecast, from the one that is being read.
        self._unsent: deque[Extent] = deque()
        self._recent: OrderedDict[Extent, bool] = OrderedDict()  # Their blocks are probably still cached.
        self._extent_count = self._omitted_count = 0
        self._add_ranges(first_piece)
        count = self._extent_count + self._omitted_count
        # A cursor would fetch the omitted blocks too, and lose its position among them.
        self.omits_many = (
            self._extent_count <= PRESENCE_HORIZON and self._omitted_count >= MIN_OMITTED_SHARE * count
        )
        self.is_preferred = self.omits_many and count >= MIN_PREFERRED_COUNT

    def follow_read(self, read: Read) -> bool:
        """Return whether `read` is in one of the next extents."""
        for rank, extent in enumerate(itertools.islice(self._pending, MAX_SKIPPED_COUNT)):
            if overlaps_extents(read, [extent]):
                for _ in range(rank):
                    self._pending.popleft()
                return True
        return False

    def extend_forecast(self) -> Forecast | None:
        if len(self._pending) > MAX_FORECAST_EXTENTS // 2:
            return None
        for _ in range(MAX_PIECE_COUNT):
            if len(self._unsent) >= MAX_FORECAST_EXTENTS or (ranges := next(self._pieces, None)) is None:
                break
            self._add_ranges(ranges)
        extents = [self._unsent.popleft() for _ in range(min(len(self._unsent), MAX_FORECAST_EXTENTS))]
        self._pending += extents
        forecast = Forecast(self.forecast_id, [], extents, len(extents), REORDER_COUNT, True)
        return forecast if extents else None

    def _add_ranges(self, ranges: Ranges) -> None:
        """Round to blocks. Omit short ranges whose pages the process has mapped, as they cause no read."""
        starts, stops = ranges
        bounds = np.array([mapping[:3] for mapping in self._mappings])
        ranks = bounds[:, 0].searchsorted(starts, "right") - 1
        is_read = (ranks >= 0) & (starts < bounds[ranks, 1])
        is_present = is_read & (stops - starts <= PAGE_BYTES) & (self._extent_count < PRESENCE_HORIZON)
        if is_present.any():
            ends = np.concatenate([starts[is_present], stops[is_present] - 1])
            is_present[is_present.copy()] = self._memory.mark_present_pages(ends).reshape(2, -1).all(axis=0)
            counts = self._extent_count + (mark_changes(starts // BLOCK_BYTES) & ~is_present).cumsum()
            is_present &= counts <= PRESENCE_HORIZON
            is_read &= ~is_present
            self._omitted_count += int(mark_changes(starts[is_present] // BLOCK_BYTES).sum())
        firsts, lasts = (np.array([starts, stops - 1]) - bounds[ranks, 2]) // BLOCK_BYTES
        rows = np.array([ranks, firsts * BLOCK_BYTES, (lasts + 1 - firsts) * BLOCK_BYTES]).T[is_read]
        is_new = np.diff(rows, axis=0, prepend=-1).any(axis=1)
        for rank, offset, length in rows[is_new].tolist():
            extent = self._mappings[rank].path.decode(PATH_ENCODING), offset, length
            if extent not in self._recent:
                touch_entry(self._recent, extent, bool, RECENT_COUNT)
                self._extent_count += 1
                self._unsent.append(extent)


def match_selection(memory: ProcessMemory, selection: Selection, read: Read) -> Gather | None:
    """Return a gather from the first of the ranges that `read` overlaps, if there is one."""
    pieces = selection.pieces
    if (first_piece := next(pieces, None)) is None or (selection.is_view and len(first_piece.starts) < 2):
        return None
    path = read.path.encode(PATH_ENCODING)
    mappings = memory.list_file_mappings(path)
    addresses = [
        mapping.origin + read.offset
        for mapping in mappings
        if mapping.path == path and mapping.start - read.length < mapping.origin + read.offset < mapping.stop
    ]
    for starts, stops in itertools.islice(
        itertools.chain([first_piece], pieces),
        (1 if selection.is_view else MAX_PIECE_COUNT) * bool(addresses),
    ):
        for address in addresses:
            if (is_read := (starts < address + read.length) & (stops > address)).any():
                rank = int(is_read.argmax())
                if selection.is_view and rank > MAX_SKIPPED_COUNT:
                    return None
                gather = Gather(memory, mappings, Ranges(starts[rank:], stops[rank:]), pieces)
                gather.first_offset = int(first_piece.starts[:1].sum()) - address + read.offset
                return gather
    return None


class Gathers:
    """Only a cursor can forecast the gathers that have not begun, so most are left to cursors that match."""

    def __init__(self, processes: RunProcesses) -> None:
        self._processes = processes
        self._gathers: dict[int, Gather] = {}  # The last of each stream.
        self._forecasts: list[Forecast] = []
        self._faults: dict[int, Read] = {}  # The last one of each stream that may be part of a new gather.
        self._backoff = CheckBackoff(EAGER_CHECK_COUNT)
        self._unexplained_count = self._last_offset = 0
        self._shifts: deque[int] = deque(maxlen=SHIFT_COUNT)

    def filter_reads(self, reads: list[Read]) -> list[Read]:
        """Follow the gathers, start those after preferred ones, and return the reads for the cursors."""
        others: list[Read] = []
        for read in reads:
            gather = self._gathers.get(read.stream)
            if gather and gather.follow_read(read):
                self._faults.pop(read.stream, None)
                others += [read] * (not gather.is_preferred)
                continue
            others.append(read)
            if not read.offset % PAGE_BYTES and (read.is_missed or read.stream in self._faults):
                self._faults[read.stream] = read
        for stream in {read.stream for read in reads} & self._gathers.keys():
            if stream not in self._faults:
                self._forecasts += filter(None, [self._gathers[stream].extend_forecast()])
            elif self._gathers[stream].is_preferred:
                fault = self._faults.pop(stream)
                if (gather := self._find_gather(fault)) and gather.omits_many:
                    gather.is_preferred = True
                    self._start_gather(stream, gather)
                    others = [read for read in others if (read.stream, read.path) != (stream, fault.path)]
                else:
                    self._faults[stream] = fault
        return others

    def start_gathers(self, unexplained_streams: Container[int]) -> None:
        """Look for the gathers of the last misses. No cursor has matched those of `unexplained_streams`."""
        faults, self._faults = self._faults, {}
        for stream, fault in faults.items():
            if gather := self._find_gather(fault):
                is_unexplained = stream in unexplained_streams
                if is_unexplained and self._record_shift(gather):
                    self._unexplained_count = 0
                elif is_unexplained:
                    self._unexplained_count += 1
                    self._backoff.reset()
                if gather.is_preferred or (is_unexplained and self._unexplained_count > LEARNING_MISS_COUNT):
                    self._start_gather(stream, gather)

    def _record_shift(self, gather: Gather) -> bool:
        """Return whether the gathers move regularly. The agent then predicts the next ones from the last."""
        shift, self._last_offset = gather.first_offset - self._last_offset, gather.first_offset
        is_regular = bool(shift) and shift in self._shifts
        self._shifts.append(shift)
        return is_regular

    def take_forecasts(self) -> list[Forecast]:
        forecasts, self._forecasts = self._forecasts, []
        return forecasts

    def _find_gather(self, read: Read) -> Gather | None:
        if not self._backoff.start_check():
            return None
        if not (memory := self._processes.get_memory(self._processes.get_pid(read.stream))):
            return None
        for roots in iterate_thread_roots(memory):
            for selection in iterate_selections(memory, roots):
                if gather := match_selection(memory, selection, read):
                    return gather
        return None

    def _start_gather(self, stream: int, gather: Gather) -> None:
        self._backoff.reset()
        if forecast := gather.extend_forecast():
            if previous := self._gathers.get(stream):
                forecast.replaced_ids.append(previous.forecast_id)
            elif len(self._gathers) >= MAX_STREAM_COUNT:
                del self._gathers[next(iter(self._gathers))]
            self._gathers[stream] = gather
            self._forecasts.append(forecast)
