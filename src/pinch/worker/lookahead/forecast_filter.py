"""Advances cursors over the reads that they have forecast, without expressing those reads in any space."""

from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field

from pinch.policy.inference.source import Extent, Read
from pinch.worker.lookahead.cursor import MAX_SKIPPED_COUNT, Cursor
from pinch.worker.lookahead.steps import MAX_STREAM_COUNT
from pinch.worker.lookahead.tracks import Track

MAX_HELD_COUNT = 64


@dataclass
class FollowedStream:
    tracks: dict[Cursor, Track] = field(default_factory=dict)  # By the cursors that have explained its steps.
    step: tuple[Cursor, int] | None = None  # The one that it is reading, with its index.
    held_reads: deque[Read] = field(default_factory=lambda: deque(maxlen=MAX_HELD_COUNT))  # Of `step`.
    has_overrun: bool = False  # The last read continued `step` beyond its forecast.


def overlaps_extents(read: Read, extents: Iterable[Extent]) -> bool:
    start, stop = read.offset, read.offset + read.length
    for path, offset, length in extents:
        if offset < stop and start < offset + length and path == read.path:
            return True
    return False


class ForecastFilter:
    def __init__(self) -> None:
        self._streams: dict[int, FollowedStream] = {}

    def add_cursor(self, stream: int, cursor: Cursor, track: Track) -> None:
        if len(self._streams) >= MAX_STREAM_COUNT:
            self._streams.clear()
        followed = self._streams.setdefault(stream, FollowedStream())
        followed.tracks = {other: item for other, item in followed.tracks.items() if other in item.cursors}
        followed.tracks[cursor] = track

    def filter_reads(self, reads: list[Read], changed_tracks: dict[Track, None]) -> list[Read]:
        """Return the other reads. If one interrupts a step, the step's earlier reads precede it."""
        others: list[Read] = []
        for read in reads:
            followed = self._streams.get(read.stream)
            if followed and not read.is_missed and self._match_read(followed, read, changed_tracks):
                (followed.held_reads if followed.step else others).append(read)
                continue
            if followed:
                others += self._streams.pop(read.stream).held_reads
            others.append(read)
        return others

    @staticmethod
    def _match_read(followed: FollowedStream, read: Read, changed_tracks: dict[Track, None]) -> bool:
        step, had_overrun, followed.has_overrun = followed.step, followed.has_overrun, False
        if step and overlaps_extents(read, step[0].step_extents.get(step[1], ())):
            return True
        for cursor, track in followed.tracks.items():
            if (position := cursor.get_skip_position(read.stream)) is None:
                continue
            if not step and overlaps_extents(read, cursor.step_extents.get(position, ())):
                return True  # It continues a step that the track has.
            first_index = (step[1] if step and step[0] is cursor else position) + 1
            for index in range(first_index, first_index + MAX_SKIPPED_COUNT):
                if overlaps_extents(read, cursor.step_extents.get(index, ())):
                    if step:
                        step[0].skip_step(read.stream, step[1])
                    followed.step, changed_tracks[track] = (cursor, index), None
                    followed.held_reads.clear()
                    return True
        if step and not had_overrun:
            last = followed.held_reads[-1]
            followed.has_overrun = (read.path, read.offset) == (last.path, last.offset + last.length)
        return followed.has_overrun
