"""Follows the live trace of concurrent runs, and extends it while this run is ahead of them."""

import asyncio
import contextlib
from collections import deque
from collections.abc import Awaitable, Callable

from pinch.common.errors import PinchError
from pinch.model.live_trace import (
    MAX_REPLY_SEGMENT_COUNT,
    MAX_UPLOAD_SEGMENT_COUNT,
    MIN_INTERVAL_SECONDS,
    LiveReply,
    LiveRequest,
    LiveSegment,
    LiveUpload,
)
from pinch.model.protocol import TraceQuery
from pinch.model.trace import Segment
from pinch.policy.predictors.traces import LIVE_RUN_ID, TraceLibrary

MIN_EXPLAINED_SHARE = 0.9
FAILURE_DELAY_SECONDS = 5


class LiveExchange:
    def __init__(
        self,
        library: TraceLibrary,
        query: TraceQuery,
        send_request: Callable[[LiveRequest], Awaitable[LiveReply]],
        on_arrival: Callable[[bool], None],
    ) -> None:
        """on_arrival is called after segments arrive, with whether they are of the same command."""
        self._library = library
        self._query = query
        self._send_request = send_request
        self._on_arrival = on_arrival
        self._closed_segments: deque[LiveSegment] = deque(maxlen=MAX_UPLOAD_SEGMENT_COUNT - 1)
        self._is_same_command = False
        self._end = (0, 0)  # Of the command's live trace, as of the last reply.
        self._is_leader = False  # No other run's trace explained the latest reads.

    def add_closed_segment(self, access_count: int, data: bytes) -> None:
        self._closed_segments.append(LiveSegment(self._library.closed_segment_count - 1, access_count, data))

    @property
    def memory_bytes(self) -> int:
        return sum(len(segment.data) for segment in self._closed_segments)

    def forget_segments(self) -> None:
        self._closed_segments.clear()

    async def run(self, has_stored_trace: bool) -> None:
        """A run sends nothing while it reads nothing, or while stored traces explain its reads."""
        delay_seconds = MIN_INTERVAL_SECONDS if has_stored_trace else await self._exchange_segments(0)
        while True:
            await asyncio.sleep(delay_seconds)
            delay_seconds = MIN_INTERVAL_SECONDS
            library = self._library
            sources = library.take_source_counts()
            live_count = sources[LIVE_RUN_ID]
            explained_count = live_count + sum(sources[run_id] for run_id in library.summaries)
            self._is_leader = explained_count < MIN_EXPLAINED_SHARE * sources.total()
            if live_count or self._is_leader:
                index = library.live_segment_index if live_count else library.closed_segment_count
                delay_seconds = await self._exchange_segments(index)

    async def upload_last_segments(self) -> None:
        """Give the followers the accesses since the last request."""
        if self._is_leader and (upload := self._create_upload()).segments:
            with contextlib.suppress(PinchError):
                await self._send_request(LiveRequest(upload, {}, False, []))

    def _create_upload(self) -> LiveUpload:
        segments = []
        if self._is_leader:
            segments = [
                item for item in self._closed_segments if self._is_ahead(item.index, item.access_count)
            ]
            index, segment = self._library.closed_segment_count, self._library.open_segment
            if len(segment) and self._is_ahead(index, len(segment)):
                segments.append(LiveSegment(index, len(segment), segment.encode()))
        return LiveUpload(self._query.command_key, self._query.program_key, segments)

    def _is_ahead(self, index: int, access_count: int) -> bool:
        return (index, access_count) > self._end

    async def _exchange_segments(self, first_index: int) -> float:
        """Return the delay until the next request."""
        library = self._library
        indexes = range(first_index, first_index + MAX_REPLY_SEGMENT_COUNT)
        request = LiveRequest(
            self._create_upload(),
            {index: len(library.get_segment(LIVE_RUN_ID, index) or ()) for index in indexes},
            self._is_same_command,
            [run_id for run_id, summary in library.summaries.items() if summary.is_complete],
            0 if self._is_same_command else library.count_live_agreement(),
        )
        try:
            reply = await self._send_request(request)
            segments = {item.index: Segment.decode(item.data) for item in reply.segments}
        except PinchError:
            return FAILURE_DELAY_SECONDS
        if reply.is_same_command != self._is_same_command:
            library.remove_live_segments()
        self._is_same_command, self._end = reply.is_same_command, reply.end
        library.live_agreed_count = reply.agreed_count
        for index, segment in segments.items():
            library.add_segment(LIVE_RUN_ID, index, segment)
        if segments:
            self._on_arrival(reply.is_same_command)
        return reply.delay_seconds
