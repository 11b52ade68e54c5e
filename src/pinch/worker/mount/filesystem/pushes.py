"""Fills the page cache with the ranges that the agent predicts for mapped files (journal/mount-reads.md)."""

import os
import threading
from collections.abc import Container
from dataclasses import dataclass, field
from time import monotonic

from pinch.common.errors import PinchError
from pinch.worker.client.reader import AgentClient, VersionReader
from pinch.worker.ipc.access_log import INFERRED_FLAG, UNOBSERVED_STREAM
from pinch.worker.ipc.channel import Channel
from pinch.worker.ipc.messages import Forecast, GetForecast
from pinch.worker.mount.filesystem.files import FileTable
from pinch.worker.mount.filesystem.push_window import MAX_BATCH_COUNT, FileRange, PushWindow, add_margins
from pinch.worker.mount.filesystem.readahead import Readahead
from pinch.worker.mount.filesystem.speculation import is_near_limit

MAX_THREAD_COUNT = 64
MAX_IDLE_SECONDS = 1.0
MAX_UNMATCHED_COUNT = 4
MIN_REQUEST_INTERVAL_SECONDS, MAX_REQUEST_INTERVAL_SECONDS = 0.005, 0.16


@dataclass(slots=True)
class FaultingThread:
    window: PushWindow = field(default_factory=PushWindow)
    request_time: float = 0.0  # Before this, it asks for no forecast.
    request_interval_seconds: float = MIN_REQUEST_INTERVAL_SECONDS


class Pushes:
    """Nothing here waits for the agent: a forecast is collected at a later fault."""

    def __init__(
        self, reader: VersionReader, files: FileTable, readahead: Readahead, mapped_node_ids: Container[int]
    ) -> None:
        self.due_thread_ids: set[int] = set()  # They have had a fault since `extend_windows`.
        self._reader = reader
        self._files = files
        self._readahead = readahead
        self._mapped_node_ids = mapped_node_ids
        self._lock = threading.Lock()
        self._threads: dict[int, FaultingThread] = {}  # By ID, in the order of their last faults.
        self._max_pushed_bytes = 0
        self._client: AgentClient | None = None  # That of `_channel`.
        self._channel: Channel | None = None
        self._requested_thread_ids: set[int] = set()

    def match_fault(self, node_id: int, offset: int, thread_id: int) -> FileRange | None:
        """Record the pushed ranges that the thread has reached, and return the one at the fault."""
        with self._lock:
            thread = self._threads.pop(thread_id, None) or FaultingThread()
            self._threads[thread_id] = thread
            ranges, current_range = thread.window.match_fault(node_id, offset, monotonic())
            self._record_reads(ranges, thread_id | INFERRED_FLAG)
            self.due_thread_ids.add(thread_id)
            return current_range

    def add_fault_window(self, window: FileRange, thread_id: int) -> None:
        with self._lock:
            if thread := self._threads.get(thread_id):
                thread.window.add_fault_window(window)
                self.due_thread_ids.add(thread_id)

    def extend_windows(self) -> None:
        """Call this after the reply to a fault, so that the thread runs meanwhile."""
        with self._lock:
            thread_ids, self.due_thread_ids = self.due_thread_ids, set()
            try:
                self._extend_windows(thread_ids)
            except (OSError, PinchError):  # The next read reports a lost agent.
                self._channel = None

    def abandon_windows(self) -> None:
        with self._lock:
            for thread_id in list(self._threads):
                self._abandon_window(thread_id)

    def _extend_windows(self, thread_ids: set[int]) -> None:
        now, threads, is_stopped = monotonic(), self._threads, is_near_limit(self._reader)
        while threads:
            thread_id, thread = next(iter(threads.items()))
            is_active = now < thread.window.fault_time + MAX_IDLE_SECONDS
            if is_active and len(threads) <= MAX_THREAD_COUNT and not is_stopped:
                break
            self._abandon_window(thread_id)
            del threads[thread_id]
        if self._requested_thread_ids:
            self._receive_forecasts()
        for thread_id in thread_ids & threads.keys():
            thread = threads[thread_id]
            window = thread.window
            if window.unmatched_count == MAX_UNMATCHED_COUNT:
                self._abandon_window(thread_id)
            elif window.forecast and not window.unmatched_count:
                self._push_pages(window)
            if now >= thread.request_time and (
                window.unmatched_count or len(window.forecast) < 2 * MAX_BATCH_COUNT
            ):
                self._request_forecast(thread_id, thread, now)

    def _push_pages(self, window: PushWindow) -> None:
        sizes = [
            thread.window.pushed_bytes for thread in self._threads.values() if thread.window is not window
        ]
        share_bytes = self._max_pushed_bytes // (1 + len(sizes) - sizes.count(0))
        for pages in window.plan_pushes(
            min(share_bytes, self._max_pushed_bytes - sum(sizes)), self._is_cached
        ):
            self._readahead.queue.append((*pages[:3], os.POSIX_FADV_WILLNEED))

    def _is_cached(self, item: FileRange) -> bool:
        node_id, start, end, _ = item
        return self._reader.count_cached_bytes(node_id - 1, start, end - start) == end - start

    def _abandon_window(self, thread_id: int) -> None:
        possibly_read, unread = self._threads[thread_id].window.abandon_entries()
        self._record_reads(possibly_read, thread_id | INFERRED_FLAG)
        self._record_reads(unread, UNOBSERVED_STREAM)  # Another thread may have touched them.
        for item in possibly_read + unread:  # The kernel keeps the pages that a process has mapped.
            self._readahead.queue.append((*add_margins(item)[:3], os.POSIX_FADV_DONTNEED))

    def _record_reads(self, ranges: list[FileRange], stream: int) -> None:
        for node_id, start, end, _ in ranges:
            self._reader.record_read(self._files.get_attributes(node_id), start, end - start, stream)

    def _request_forecast(self, thread_id: int, thread: FaultingThread, now: float) -> None:
        if self._client is not self._reader.client:  # `pinch mount` may replace its agent.
            self._client, self._channel, self._max_pushed_bytes = self._reader.client, None, 0
            self._requested_thread_ids.clear()
            channel = Channel(self._client.address)
            channel.close_descriptors()
            self._channel = None if channel.greeting.is_transient else channel
        interval_seconds = min(2 * thread.request_interval_seconds, MAX_REQUEST_INTERVAL_SECONDS)
        thread.request_interval_seconds = (
            interval_seconds if thread.window.unmatched_count else MIN_REQUEST_INTERVAL_SECONDS
        )
        thread.request_time = now + thread.request_interval_seconds
        if self._channel and thread_id not in self._requested_thread_ids:
            self._requested_thread_ids.add(thread_id)
            self._channel.send(GetForecast(thread_id), thread_id)

    def _receive_forecasts(self) -> None:
        while self._requested_thread_ids and self._channel and (packet := self._channel.poll_reply()):
            thread_id, forecast = packet
            self._requested_thread_ids.discard(thread_id)
            if isinstance(forecast, Forecast) and (thread := self._threads.get(thread_id)):
                self._max_pushed_bytes, base = forecast.max_pushed_bytes, self._reader.file_id_base - 1
                thread.window.set_forecast(
                    [
                        FileRange(file_id - base, offset, offset + length)
                        for file_id, offset, length in forecast.ranges
                        if file_id - base in self._mapped_node_ids
                    ]
                )
