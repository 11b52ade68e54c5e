"""Fills the page cache with the ranges that the agent predicts for mapped files (journal/mount-reads.md).

Like any readahead, a pushed range is recorded as read before the kernel gets it.
"""

import os
import threading
from collections.abc import Container, Sequence
from dataclasses import dataclass, field
from time import monotonic

from pinch.common.errors import PinchError
from pinch.common.system.resources import count_usable_cpus
from pinch.model.digest import BLOCK_BYTES
from pinch.worker.client.reader import AgentClient, VersionReader
from pinch.worker.ipc.access_log import INFERRED_FLAG
from pinch.worker.ipc.channel import Channel
from pinch.worker.ipc.messages import NO_STREAM, Forecast, GetForecast
from pinch.worker.mount.filesystem.files import FileTable
from pinch.worker.mount.filesystem.page_budget import MIN_CAPACITY_BYTES
from pinch.worker.mount.filesystem.push_window import MAX_BATCH_COUNT, FileRange, PushWindow
from pinch.worker.mount.filesystem.readahead import Readahead
from pinch.worker.mount.filesystem.speculation import is_near_limit
from pinch.worker.mount.fuse.kernel import OperationError

# A push moves work to another CPU, but saves none. So it pauses while too many threads fault.
CPUS_PER_THREAD = 2
PAUSE_SECONDS = 1.0
MAX_IDLE_SECONDS = 1.0
MAX_UNMATCHED_COUNT = 4
GRANT_INTERVAL_SECONDS = 0.05
MIN_REQUEST_INTERVAL_SECONDS, MAX_REQUEST_INTERVAL_SECONDS = 0.005, 0.16


@dataclass(slots=True)
class FaultingThread:
    window: PushWindow = field(default_factory=PushWindow)
    fault_time: float = 0.0
    request_time: float = 0.0  # Before this, it asks for no forecast.
    request_interval_seconds: float = MIN_REQUEST_INTERVAL_SECONDS


class Pushes:
    """Nothing here waits for a forecast: it is collected after a later fault."""

    def __init__(
        self, reader: VersionReader, files: FileTable, readahead: Readahead, mapped_node_ids: Container[int]
    ) -> None:
        self.due_threads: dict[int, FaultingThread] = {}  # Those whose batches may grow, by ID.
        self._reader = reader
        self._files = files
        self._readahead = readahead
        self._mapped_node_ids = mapped_node_ids
        self._lock = threading.Lock()
        self._threads: dict[int, FaultingThread] = {}  # By ID.
        self._max_thread_count = count_usable_cpus() // CPUS_PER_THREAD
        self._resume_time = 0.0
        self.granted_bytes = 0  # What the budget leaves for this mount's pages.
        self._reserved_bytes = 0  # The part of that which is not for mappings.
        self._grant_request_time = 0.0
        self._client: AgentClient | None = None  # That of `_channel`.
        self._channel: Channel | None = None
        self._requested_thread_ids: set[int] = set()

    def get_batch(self, thread_id: int) -> Sequence[FileRange]:
        """Return the pages that were pushed for the thread since its last fault."""
        thread = self._threads.get(thread_id)
        return thread.window.batch if thread else ()

    def has_batch(self, node_id: int) -> bool:
        """Whether the last range that was pushed for some thread is in this file."""
        batches = [thread.window.batch[-1:] for thread in list(self._threads.values())]
        return any(pages.node_id == node_id for batch in batches for pages in batch)

    def add_window(self, window: FileRange, offset: int, thread_id: int) -> None:
        if (now := monotonic()) < self._resume_time:
            return
        with self._lock:
            thread = self._threads.get(thread_id) or self._add_thread(thread_id, now)
            if thread:
                thread.fault_time = now
                thread.window.add_window(window, offset)
                is_waiting = thread.window.unmatched_count > MAX_UNMATCHED_COUNT and now < thread.request_time
                if self._requested_thread_ids or not is_waiting:
                    self.due_threads[thread_id] = thread

    def record_loss(self, thread_id: int) -> None:
        """Memory is short, or the thread maps a handle with direct I/O again, which drops all pages."""
        with self._lock:
            if thread := self._threads.get(thread_id):
                thread.window.reset_confidence()

    def request_grant(self) -> None:
        """Ask for the memory that the page budget needs, and collect the answer to an earlier call."""
        if (now := monotonic()) < self._grant_request_time and NO_STREAM not in self._requested_thread_ids:
            return
        with self._lock:
            is_due = now >= self._grant_request_time
            self._grant_request_time = now + GRANT_INTERVAL_SECONDS if is_due else self._grant_request_time
            self._update_grant(is_due)

    def reserve_bytes(self, byte_count: int) -> bool:
        """Take memory for pages that no mapping reads. If too little is granted, ask for the next call."""
        with self._lock:
            self._update_grant(not self.granted_bytes)
            budget = self._readahead.budget
            # Once a file has been mapped, its readahead keeps half.
            mapped_bytes = max(budget.used_bytes, self.granted_bytes // 2 * (budget.requested_bytes > 0))
            has_room = self._reserved_bytes + mapped_bytes + byte_count <= self.granted_bytes
            self._reserved_bytes += byte_count * has_room
            self._set_capacity()
            return has_room

    def release_bytes(self, byte_count: int) -> None:
        with self._lock:
            self._reserved_bytes -= byte_count
            self._set_capacity()

    def push_next(self) -> None:
        """Queue at most one range for the kernel. The threads take turns."""
        with self._lock:
            if not self.due_threads:
                return
            thread = self.due_threads.pop(thread_id := next(iter(self.due_threads)))
            try:
                if self._requested_thread_ids:
                    self._receive_forecasts()
                if self._push_range(thread_id, thread.window):
                    self.due_threads[thread_id] = thread
                else:
                    self._end_batch(thread_id, thread)
            except (OSError, OperationError, PinchError):
                self._forget_channel()

    def _update_grant(self, is_request_due: bool) -> None:
        try:
            self._receive_forecasts()
            if is_request_due or self._client is not self._reader.client:
                self._request_forecast(NO_STREAM)
        except (OSError, OperationError, PinchError):
            self._forget_channel()

    def _set_capacity(self) -> None:
        self._readahead.budget.capacity_bytes = max(
            self.granted_bytes - self._reserved_bytes, MIN_CAPACITY_BYTES
        )

    def _forget_channel(self) -> None:
        """The next read reports a lost agent."""
        self._channel = None
        self._requested_thread_ids.clear()

    def _add_thread(self, thread_id: int, now: float) -> FaultingThread | None:
        threads = self._threads
        idle_ids = [key for key, thread in threads.items() if now > thread.fault_time + MAX_IDLE_SECONDS]
        is_full = len(threads) - len(idle_ids) >= self._max_thread_count
        for removed_id in list(threads) if is_full else idle_ids:
            del threads[removed_id]
            self.due_threads.pop(removed_id, None)
        if is_full:
            self._resume_time = now + PAUSE_SECONDS
            return None
        return threads.setdefault(thread_id, FaultingThread())

    def _push_range(self, thread_id: int, window: PushWindow) -> bool:
        if not window.forecast or window.unmatched_count or is_near_limit(self._reader):
            return False
        sizes = [other.window.batch_bytes for other in self._threads.values() if other.window is not window]
        max_bytes = self._readahead.budget.get_kept_bytes()
        share_bytes = max_bytes // (1 + len(sizes) - sizes.count(0))
        item = window.take_next_range(min(share_bytes, max_bytes - sum(sizes)), self._is_cached)
        if item is None:
            return False
        # The rest of a fault's last block is counted already, and a record would mark the fault as inferred.
        if not item.is_continuation or item.end > -(-item.start & -BLOCK_BYTES):
            file = self._files.get_attributes(item.node_id)
            self._reader.record_read(file, item.start, item.end - item.start, thread_id | INFERRED_FLAG)
        self._readahead.queue.append((*window.batch[-1][:3], os.POSIX_FADV_WILLNEED, thread_id))
        return True

    def _is_cached(self, item: FileRange) -> bool:
        length = item.end - item.start
        return self._reader.count_cached_bytes(item.node_id - 1, item.start, length) == length

    def _end_batch(self, thread_id: int, thread: FaultingThread) -> None:
        now, window = monotonic(), thread.window
        if window.unmatched_count >= MAX_UNMATCHED_COUNT:
            window.take_batch()  # A sweep drops its pages.
        is_needed = window.unmatched_count or len(window.forecast) < 2 * MAX_BATCH_COUNT
        if is_needed and now >= thread.request_time and thread_id not in self._requested_thread_ids:
            seconds = 2 * thread.request_interval_seconds if window.unmatched_count else 0
            seconds = min(max(seconds, MIN_REQUEST_INTERVAL_SECONDS), MAX_REQUEST_INTERVAL_SECONDS)
            thread.request_interval_seconds, thread.request_time = seconds, now + seconds
            self._request_forecast(thread_id)

    def _request_forecast(self, thread_id: int) -> None:
        if self._client is not self._reader.client:  # `pinch mount` may replace its agent.
            self._client, self._channel, self.granted_bytes = self._reader.client, None, 0
            self._set_capacity()
            self._requested_thread_ids.clear()
            channel = Channel(self._client.address)
            channel.close_descriptors()
            self._channel = None if channel.greeting.is_transient else channel
        if self._channel and thread_id not in self._requested_thread_ids:
            self._channel.send(GetForecast(thread_id, self._readahead.budget.requested_bytes), thread_id)
            self._requested_thread_ids.add(thread_id)

    def _receive_forecasts(self) -> None:
        while self._requested_thread_ids and self._channel and (packet := self._channel.poll_reply()):
            thread_id, forecast = packet
            self._requested_thread_ids.discard(thread_id)
            if not isinstance(forecast, Forecast):
                continue
            self.granted_bytes, base = forecast.max_pushed_bytes, self._reader.file_id_base - 1
            self._set_capacity()
            if thread := self._threads.get(thread_id):
                thread.window.set_forecast(
                    [
                        FileRange(file_id - base, offset, offset + length)
                        for file_id, offset, length in forecast.ranges
                        if file_id - base in self._mapped_node_ids
                    ]
                )
