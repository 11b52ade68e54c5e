"""A run's fetch processes: their number, their health and their sources (journal/fetch-processes.md).

Without a ready process, the agent runs the same code itself.
"""

import asyncio
import functools
import time
from collections.abc import Callable
from typing import TYPE_CHECKING

from pinch.common.transport.retries import draw_backoff_seconds
from pinch.common.transport.sources import Source
from pinch.policy.scheduler.memory_pressure import MemoryPressure
from pinch.worker.fetch import scaling
from pinch.worker.fetch.padding import PaddingAuthority
from pinch.worker.ipc.slot_memory import SlotMemory

if TYPE_CHECKING:
    from pinch.worker.fetch.remote import FetchProcess

POLL_SECONDS = 0.025
RESPONSE_TIMEOUT_SECONDS = 1
START_TIMEOUT_SECONDS = 10
EXIT_TIMEOUT_SECONDS = 2
MAX_RESTART_DELAY_SECONDS = 60
PROCESS_BYTES = 28 << 20  # With its socket buffers.


class ProcessPool:
    def __init__(
        self,
        ca_certificate: str,
        memory: SlotMemory,
        stall_timeout: float,
        pressure: MemoryPressure,
    ) -> None:
        # Gets a time, and returns the seconds until then in which a reader has waited.
        self.get_stall_seconds: Callable[[float], float] = lambda now: now
        self._pressure = pressure
        self._ca_certificate = ca_certificate
        self._memory = memory
        self._timeout_seconds = min(RESPONSE_TIMEOUT_SECONDS, stall_timeout / 4)
        self._fixed_count = scaling.read_fixed_count()
        self._target_count = self._fixed_count or 0
        self._processes: dict[int, FetchProcess] = {}  # By `process_id`, until they have exited.
        self._moving_sources: set[Source] = set()
        self._loop = asyncio.get_running_loop()
        self._timer: asyncio.TimerHandle | None = None
        self._failure_count = 0
        self._ended_cpu_seconds = 0.0
        self._next_start_time = 0.0
        self._sample_time, self._busy_time = time.monotonic(), 0.0
        self._sample_bytes = self._stalled_sample_count = 0
        self._stall_seconds = 0.0  # At `_sample_time`.
        self._cpu_seconds = {0: time.thread_time()}  # At `_sample_time`, by `process_id`. 0 is the agent.
        if self._target_count:
            self._check_processes()

    def record_bytes(self, byte_count: int) -> None:
        """Count bytes that came from the network."""
        self._sample_bytes += byte_count
        now = time.monotonic()
        if self._fixed_count is not None or (seconds := now - self._sample_time) < scaling.SAMPLE_SECONDS:
            return
        bytes_per_second = self._sample_bytes / seconds
        ready = self._list_ready()
        cpu_seconds = {0: time.thread_time()} | {item.process_id: item.cpu_seconds for item in ready}
        shares = [(value - self._cpu_seconds.get(key, value)) / seconds for key, value in cpu_seconds.items()]
        is_needed = scaling.needs_process(sum(shares), bytes_per_second)
        previous_seconds, self._stall_seconds = self._stall_seconds, self.get_stall_seconds(now)
        is_stalled = self._stall_seconds - previous_seconds >= scaling.MIN_STALL_SHARE * seconds
        self._stalled_sample_count = self._stalled_sample_count + 1 if is_needed and is_stalled else 0
        is_sustained = self._stalled_sample_count >= (1 if ready else scaling.MIN_STALLED_SAMPLE_COUNT)
        if is_needed:
            self._busy_time = now
        if (
            is_sustained
            and cpu_seconds.keys() == self._cpu_seconds.keys()
            and len(ready) == self._target_count
        ):
            share = sum(shares[1:]) / len(ready) if ready else shares[0]
            self._target_count = scaling.choose_count(len(ready), share, bytes_per_second)
            if self._target_count and self._timer is None:
                self._timer = self._loop.call_later(0, self._check_processes)
        self._sample_time, self._sample_bytes, self._cpu_seconds = now, 0, cpu_seconds

    def get_cpu_seconds(self) -> float:
        return self._ended_cpu_seconds + sum(process.cpu_seconds for process in self._processes.values())

    def choose_process(self, source: Source) -> "FetchProcess | None":
        """Return the process that has the connection to `source`, or None for the agent."""
        if not (self._processes and self._target_count and (ready := self._list_ready())):
            source.process_id = 0
            return None
        current = self._processes.get(source.process_id)
        current = current if current is not None and current.is_ready else None
        lightest = min(ready, key=lambda process: process.source_count)
        if source in self._moving_sources or (current and current.source_count <= lightest.source_count + 1):
            return current
        lightest.source_count += 1
        if current is None and not (source.connection is not None and source.connection.is_connected):
            source.process_id = lightest.process_id
            return lightest
        from pinch.worker.fetch.jobs import Connect

        # The old connection serves the source until the new one is established.
        if current is not None:
            current.source_count -= 1
        self._moving_sources.add(source)
        finish_move = functools.partial(self._finish_move, source, lightest.process_id)
        lightest.submit_job(Connect(source.address, source.fingerprint), finish_move)
        return current

    async def prepare_source(self, source: Source, authority: PaddingAuthority) -> int | None:
        """Connect a process to `source`. Return the bytes of padding, or None if no process has done so."""
        if (process := min(self._list_ready(), key=lambda item: item.source_count, default=None)) is None:
            return None
        from pinch.worker.fetch.jobs import Connect, Done

        process.source_count += 1
        future: asyncio.Future[Done | None] = self._loop.create_future()
        process.submit_job(Connect(source.address, source.fingerprint, authority), future.set_result)
        if (result := await asyncio.shield(future)) is None:
            return None
        source.process_id = source.process_id or process.process_id
        return result.padding_bytes

    def choose_idle_process(self) -> "FetchProcess | None":
        return min(self._list_ready(), key=lambda process: process.job_count, default=None)

    def take_silences(self) -> list[tuple[str, bytes, float, float, Callable[[str], None]]]:
        """Return each item of the processes' `Status.silences`, with the `close` of its connection."""
        silences: list[tuple[str, bytes, float, float, Callable[[str], None]]] = []
        for process in self._list_ready():
            for address, fingerprint, seconds, data_time in process.silences:
                close = functools.partial(process.close_connection, address, fingerprint)
                silences.append((address, fingerprint, seconds, data_time, close))
            process.silences = []
        return silences

    def release_memory(self) -> None:
        """End the processes. They start again when they fit."""
        self._target_count = self._fixed_count or 0
        for process in self._processes.values():
            process.kill()

    async def close(self) -> None:
        self._fixed_count = self._target_count = 0
        for process in self._processes.values():
            process.kill()
        if self._processes:
            exit_futures = [process.exit_future for process in self._processes.values()]
            await asyncio.wait(exit_futures, timeout=EXIT_TIMEOUT_SECONDS)

    def _list_ready(self) -> "list[FetchProcess]":
        return [process for process in self._processes.values() if process.is_ready]

    def _finish_move(self, source: Source, process_id: int, result: object) -> None:
        self._moving_sources.remove(source)
        source.process_id = process_id

    def _check_processes(self) -> None:
        """Timeouts count checks and not seconds, so that a suspension of the whole job expires none."""
        now = time.monotonic()
        if self._fixed_count is None and now - self._busy_time > scaling.IDLE_SECONDS:
            self._target_count = 0
        for process in self._processes.values():
            timeout_seconds = self._timeout_seconds if process.is_ready else START_TIMEOUT_SECONDS
            is_unused = not (self._target_count or process.job_count)
            if is_unused or process.unanswered_poll_count * POLL_SECONDS > timeout_seconds:
                process.kill()
            else:
                process.poll_status()
        while (
            len(self._processes) < self._target_count
            and now >= self._next_start_time
            and self._has_spare_memory()
        ):
            self._start_process()
        is_active = self._processes or self._target_count
        self._timer = self._loop.call_later(POLL_SECONDS, self._check_processes) if is_active else None

    def _has_spare_memory(self) -> bool:
        """A process that is not ready has yet to allocate its memory."""
        starting_count = len(self._processes) - len(self._list_ready())
        return self._pressure.spare_bytes >= PROCESS_BYTES * (1 + starting_count)

    def _start_process(self) -> None:
        from pinch.worker.fetch.jobs import Setup
        from pinch.worker.fetch.remote import FetchProcess

        setup = Setup(self._ca_certificate, self._memory.descriptor, self._memory.slot_count)
        try:
            process = FetchProcess(setup, self._remove_process)
        except OSError:  # A limit on processes or descriptors.
            self._delay_start()
        else:
            self._processes[process.process_id] = process

    def _remove_process(self, process: "FetchProcess") -> None:
        del self._processes[process.process_id]
        self._ended_cpu_seconds += process.cpu_seconds
        if self._target_count:
            self._delay_start()

    def _delay_start(self) -> None:
        now = time.monotonic()
        if now - self._next_start_time > MAX_RESTART_DELAY_SECONDS:
            self._failure_count = 0
        self._failure_count += 1
        delay_seconds = draw_backoff_seconds(POLL_SECONDS, self._failure_count, MAX_RESTART_DELAY_SECONDS)
        self._next_start_time = now + POLL_SECONDS + delay_seconds
