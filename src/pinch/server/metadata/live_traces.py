"""One replica's live traces, in memory: one for each command and one for each program that is running.

Each segment is the longest that any run has uploaded at that index, so the cost does not depend on how many
identical runs there are.
"""

import time
from collections import OrderedDict
from dataclasses import dataclass, field

from pinch.model.live_trace import MIN_INTERVAL_SECONDS, LiveChange, LiveReply, LiveRequest, LiveSegment
from pinch.server.metadata.admission_queue import RetrySchedule

MAX_TOTAL_BYTES = 128 << 20
BYTES_PER_SEGMENT = 1000
EXPIRY_SECONDS = 30  # After the last extension.
LEADER_REQUESTS_PER_SECOND = 25
FOLLOWER_REQUESTS_PER_SECOND = 100
MAX_DELAY_SECONDS = 30

TraceKey = tuple[str, bool, bytes]  # The dataset ID, whether the key is a command's, and the key.


@dataclass
class LiveTrace:
    segments: dict[int, tuple[str, LiveSegment]] = field(default_factory=dict)  # With the uploader's run ID.
    sole_run_id: str | None = None  # The only run that has uploaded to it, if there is only one.
    end: tuple[int, int] = (0, 0)
    extended_at: float = 0
    agreed_count: int = 0


class LiveTraceStore:
    def __init__(self) -> None:
        self._traces: OrderedDict[TraceKey, LiveTrace] = OrderedDict()  # Least recently extended first.
        self._size = 0
        self._leader_schedule = RetrySchedule(LEADER_REQUESTS_PER_SECOND, MAX_DELAY_SECONDS)
        self._follower_schedule = RetrySchedule(FOLLOWER_REQUESTS_PER_SECOND, MAX_DELAY_SECONDS)

    def merge_change(self, change: LiveChange) -> bool:
        """Return whether the change extended a trace."""
        self._enforce_retention()
        upload = change.upload
        keys = (change.dataset_id, True, upload.command_key), (change.dataset_id, False, upload.program_key)
        results = [
            self._merge_segment(key, change.run_id, segment) for key in keys for segment in upload.segments
        ]
        return any(results)

    def create_reply(self, dataset_id: str, run_id: str, request: LiveRequest, is_leader: bool) -> LiveReply:
        """Select the command's trace if another run has uploaded to it, and otherwise the program's."""
        command_trace = self._traces.get(
            (dataset_id, True, request.upload.command_key), LiveTrace({}, run_id)
        )
        program_trace = self._traces.get((dataset_id, False, request.upload.program_key), LiveTrace())
        is_same_command = command_trace.sole_run_id != run_id
        trace = command_trace if is_same_command else program_trace
        program_trace.agreed_count = max(program_trace.agreed_count, request.agreed_count)
        segments = []
        for index, access_count in request.access_counts.items():
            if index in trace.segments:
                uploader_id, segment = trace.segments[index]
                is_new = segment.access_count > access_count or is_same_command != request.is_same_command
                if is_new and uploader_id != run_id and uploader_id not in request.known_run_ids:
                    segments.append(segment)
        schedule = self._leader_schedule if is_leader else self._follower_schedule
        delay_seconds = max(schedule.reserve_delay(), MIN_INTERVAL_SECONDS)
        return LiveReply(segments, is_same_command, command_trace.end, delay_seconds, trace.agreed_count)

    def _merge_segment(self, key: TraceKey, run_id: str, segment: LiveSegment) -> bool:
        trace = self._traces.setdefault(key, LiveTrace({}, run_id))
        if trace.sole_run_id != run_id:
            trace.sole_run_id = None
        if stored := trace.segments.get(segment.index):
            if segment.access_count <= stored[1].access_count:
                return False
            self._size -= _get_size(stored[1])
        trace.segments[segment.index] = run_id, segment
        trace.end = max(trace.end, (segment.index, segment.access_count))
        trace.extended_at = time.monotonic()
        self._size += _get_size(segment)
        self._traces.move_to_end(key)
        return True

    def _enforce_retention(self) -> None:
        """Remove the oldest segments of the least recently extended traces."""
        expired_before = time.monotonic() - EXPIRY_SECONDS
        while self._traces:
            key, trace = next(iter(self._traces.items()))
            if trace.extended_at >= expired_before and self._size <= MAX_TOTAL_BYTES:
                return
            self._size -= _get_size(trace.segments.pop(next(iter(trace.segments)))[1])
            if not trace.segments:
                del self._traces[key]


def _get_size(segment: LiveSegment) -> int:
    return len(segment.data) + BYTES_PER_SEGMENT
