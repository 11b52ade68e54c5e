"""The mount server's threads.

One thread at a time leads: it reads and answers requests, so hits involve no thread switch. Before the leader
waits, it passes the lead to another thread.
"""

import contextlib
import functools
import os
import threading
import time
import traceback
from collections.abc import Callable

from pinch.common.system.allocator import release_free_memory
from pinch.common.system.linux import request_short_time_slice
from pinch.common.system.resources import get_memory_limit
from pinch.common.system.threads import MIN_THREAD_COUNT, can_add_thread, try_start_thread

MAX_THREAD_COUNT = 128
MEMORY_LIMIT_PER_THREAD = 4 << 20  # A thread with a large request takes about an eighth of that.
IDLE_TIMEOUT_SECONDS = 0.5
WATCHDOG_INTERVAL_SECONDS = 0.02


class ThreadState(threading.local):
    is_leader = False
    request: memoryview | None = None  # The buffer that holds the thread's current request.
    is_reply_deferred = False  # Another thread answers the current request.
    next_length = 0  # Of a request that the leader has read into that buffer early, and must answer next.
    interrupted_unique = 0  # The last request during which SIGINT was logged.
    reading_process = (0, 0)  # The last READ that has waited long, and its process ID.
    waiting_unique = 0  # The last request that has waited.
    check_time = 0.0  # From then on, the deletion of the version is suspected for that request.


class LeaderPool:
    def __init__(self, serve_requests: Callable[[], None]) -> None:
        self.state = ThreadState()
        self.thread_ids: set[int] = set()  # Of the threads that may themselves use the mount.
        self.active_thread_ids: set[int] = set()  # The leader, and each thread that has a request.
        self._serve_requests = serve_requests
        self._lead = threading.Lock()
        self._idle_threads = threading.Semaphore(0)
        self.thread_count = 0
        self._count_lock = threading.Lock()
        self._watched_calls: list[object] = []  # Whichever thread removes an item has the lead.
        self._has_new_call = threading.Event()
        self._has_watchdog = False

    @functools.cached_property
    def _max_thread_count(self) -> int:
        return min(get_memory_limit() // MEMORY_LIMIT_PER_THREAD, MAX_THREAD_COUNT)

    def start_thread(self) -> bool:
        """Return False if a limit prevents it. Requests then wait for the existing threads."""
        with self._count_lock:
            is_started = try_start_thread(self._run_thread)
            self.thread_count += is_started
        return is_started

    def wait_for_lead(self, is_new_thread: bool) -> bool:
        """Return False if the thread is not needed, and must end."""
        self.active_thread_ids.discard(thread_id := threading.get_native_id())
        if not is_new_thread:
            self._idle_threads.release()
        while not self._lead.acquire(
            timeout=IDLE_TIMEOUT_SECONDS if self.thread_count > MIN_THREAD_COUNT else -1
        ):
            with self._count_lock:
                if self.thread_count > MIN_THREAD_COUNT and self._idle_threads.acquire(blocking=False):
                    self.thread_count -= 1
                    return False
        self.active_thread_ids.add(thread_id)
        self.state.is_leader = True
        return True

    def pass_lead(self) -> None:
        if self.state.is_leader:
            self.state.is_leader = False
            self._release_lead()

    def run_watched(self, function: Callable[..., None], *arguments: object) -> None:
        """Call `function`, which seldom blocks, and pass the lead only if it does."""
        if not self.state.is_leader:
            return function(*arguments)
        self._has_watchdog = self._has_watchdog or try_start_thread(self._watch_calls)
        if not self._has_watchdog:
            self.pass_lead()
            return function(*arguments)
        self._watched_calls.append(call := object())
        if not self._has_new_call.is_set():
            self._has_new_call.set()
        try:
            function(*arguments)
        finally:
            try:
                self._watched_calls.remove(call)
            except ValueError:
                self.state.is_leader = False

    def _release_lead(self) -> None:
        is_needed = not self._idle_threads.acquire(blocking=False)
        count = self.thread_count
        if (
            is_needed
            and (count < MIN_THREAD_COUNT or count < self._max_thread_count)
            and can_add_thread(count)
        ):
            self.start_thread()
        self._lead.release()

    def _run_thread(self) -> None:
        self.thread_ids.add(threading.get_native_id())
        request_short_time_slice()
        try:
            self._serve_requests()
        except BaseException:
            # The reader would otherwise wait forever. The launcher fails the run on this exit status.
            traceback.print_exc()
            os._exit(os.EX_SOFTWARE)
        self.thread_ids.discard(threading.get_native_id())  # A process's thread may get this ID.
        release_free_memory()

    def _watch_calls(self) -> None:
        while self._has_new_call.wait():
            time.sleep(WATCHDOG_INTERVAL_SECONDS)  # Calls meanwhile do not wake this thread.
            self._has_new_call.clear()
            calls = self._watched_calls.copy()
            time.sleep(WATCHDOG_INTERVAL_SECONDS)
            for call in calls:
                with contextlib.suppress(ValueError):
                    self._watched_calls.remove(call)
                    self._release_lead()
