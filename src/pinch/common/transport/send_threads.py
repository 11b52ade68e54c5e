"""Threads that encrypt and send large buffers once a node needs a second core (journal/storage-cpu.md)."""

import asyncio
import contextlib
import threading
import time
from collections import deque
from collections.abc import Callable
from queue import SimpleQueue
from typing import Any, ClassVar, TypeVar

from pinch.common.system.resources import count_usable_cpus

MIN_BUFFER_BYTES = 256 << 10  # A smaller one costs less to send than to pass to a thread.
MIN_CORE_COUNT = 3
MAX_THREAD_COUNT = 8  # The event loop cannot feed more.
CALLS_PER_THREAD = 2  # Further writes stay on the event loop, whose queue has priorities.
SAMPLE_SECONDS = 0.1
MIN_CPU_UTILIZATION = 0.6  # Of the process, in cores.

T = TypeVar("T")


class DeferredBuffer:
    """Data that a send thread loads just before it encrypts it. An OSError aborts the connection."""

    # Zeroing a new buffer would hold the interpreter lock for longer than all else in a request.
    _free_buffers: ClassVar[deque[bytearray]] = deque(maxlen=CALLS_PER_THREAD * MAX_THREAD_COUNT)

    def __init__(self, size: int, load_data: Callable[[memoryview], None]) -> None:
        """load_data must overwrite its whole argument, which holds an earlier response."""
        self._buffer: bytearray | None = None
        self._size = size
        self._load_data = load_data

    def __len__(self) -> int:
        return self._size

    def __del__(self) -> None:
        if self._buffer is not None:
            self._free_buffers.append(self._buffer)

    def get_data(self) -> memoryview:
        """The result is valid as long as this object exists."""
        if self._buffer is None:
            try:
                buffer = self._free_buffers.pop()
            except IndexError:
                buffer = bytearray()
            if len(buffer) < self._size:
                buffer = bytearray(self._size)
            self._load_data(memoryview(buffer)[: self._size])
            self._buffer = buffer
        return memoryview(self._buffer)[: self._size]


class SendThreads:
    def __init__(self, core_count: int) -> None:
        self.is_active = False
        self._thread_count = min(core_count - 1, MAX_THREAD_COUNT) if core_count >= MIN_CORE_COUNT else 0
        self._is_started = False
        self._calls: SimpleQueue[tuple[asyncio.AbstractEventLoop, Callable[[], Any], Callable[[Any], None]]]
        self._calls = SimpleQueue()
        self._submitted_count = 0
        self._finished_counts = [0] * self._thread_count  # Each thread writes only its own.
        self._sample_time, self._cpu_seconds = time.monotonic(), time.process_time()

    def has_free_thread(self) -> bool:
        """Return False too while the event loop has time to spare, since a thread adds two wake-ups."""
        if (seconds := time.monotonic() - self._sample_time) > SAMPLE_SECONDS:
            cpu_seconds = time.process_time()
            self.is_active = cpu_seconds - self._cpu_seconds > MIN_CPU_UTILIZATION * seconds
            self._sample_time, self._cpu_seconds = self._sample_time + seconds, cpu_seconds
        call_count = self._submitted_count - sum(self._finished_counts)
        return self.is_active and call_count < CALLS_PER_THREAD * self._thread_count

    def submit_call(self, function: Callable[[], T], on_result: Callable[[T], None]) -> None:
        """`function` must neither block nor raise. on_result runs on the caller's event loop."""
        if not self._is_started:
            self._is_started = True
            for index in range(self._thread_count):
                threading.Thread(target=self._run_calls, args=(index,), name="send", daemon=True).start()
        self._submitted_count += 1
        self._calls.put((asyncio.get_running_loop(), function, on_result))

    def _run_calls(self, index: int) -> None:
        while True:
            loop, function, on_result = self._calls.get()
            result = function()
            self._finished_counts[index] += 1
            with contextlib.suppress(RuntimeError):  # The loop has closed.
                loop.call_soon_threadsafe(on_result, result)
            del function, on_result


send_threads = SendThreads(int(count_usable_cpus()))
