"""Starts the inference process when it becomes useful, and serves it from the cache.

The process is expendable: whatever goes wrong with it ends it, costs only speed, and another is started after
a backoff. What it reads is copied from the cache or prefetched, never demanded, so it is not recorded as the
analysis's, cannot delay or fail a read, and obeys the budget and --max-fetch.
"""

import asyncio
import contextlib
import fcntl
import os
import signal
import socket
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from pinch.common.errors import PinchError
from pinch.common.system.procfs import read_cpu_seconds
from pinch.common.system.python_command import create_python_command
from pinch.common.system.resources import get_memory_limit
from pinch.model.access import BLOCK_INDEX_MASK, Extent, get_block_keys
from pinch.model.digest import BLOCK_BYTES, Buffer, ChunkReference, count_blocks
from pinch.model.manifest import File, PageMissingError
from pinch.model.protocol import TraceSummary
from pinch.policy.inference import source
from pinch.policy.inference.protocol import (
    FRAME_HEADER,
    MAX_MESSAGE_BYTES,
    MAX_READ_BYTES,
    OWNER_DESCRIPTOR,
    PATH_ENCODING,
    READS_DESCRIPTOR,
    REQUEST_DESCRIPTOR,
    Forecast,
)
from pinch.policy.predictors.base import Priority
from pinch.policy.scheduler.memory_pressure import PREDICTION_PROCESS_BYTES
from pinch.policy.scheduler.plan import Plan, Prediction
from pinch.worker.agent.lookahead_access import LookaheadAccess
from pinch.worker.agent.memory_monitor import MemoryMonitor
from pinch.worker.agent.session import Services, Session
from pinch.worker.ipc.arena import ArenaWriter

MEMORY_CHECK_SECONDS = 0.05
DATA_SHARE = 1 / 8  # Of the worker's memory, which a process may allocate beyond its imports.
MIN_DATA_BYTES, MAX_DATA_BYTES = 32 << 20, 1 << 30
IDLE_SECONDS = 0.25  # After this long without reads, a process yields its memory to another dataset's.
MIN_BACKOFF_SECONDS, MAX_BACKOFF_SECONDS = 0.25, 30
FORECAST_ID_BITS = 40
NICENESS = 10
EARLY_START_SECONDS = 2
BATCH_SECONDS = 0.025  # How long predicted reads are collected before they are sent.
POLL_SECONDS = 0.001
FETCH_TIMEOUT_SECONDS = 2
MAX_PREFETCH_BLOCKS = 64
MAX_PLAN_COUNT = 4
ENVIRONMENT = {
    "OPENBLAS_NUM_THREADS": "1",
    "OMP_NUM_THREADS": "1",
    "MKL_NUM_THREADS": "1",
    "HDF5_PLUGIN_PRELOAD": "::",  # Content must not choose a library to load.
    "MALLOC_MMAP_THRESHOLD_": str(1 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(2 << 20),
}

Result = TypeVar("Result")

_running_hosts: set["InferenceHost"] = set()


def spawn_process(descriptors: dict[int, int]) -> int:
    """`descriptors` maps the new process's numbers to this one's."""
    inherited = {name: os.environ[name] for name in ("LD_LIBRARY_PATH",) if name in os.environ}
    with contextlib.ExitStack() as stack:
        actions: list[tuple[Any, ...]] = []
        for number, descriptor in descriptors.items():  # No action may overwrite a later one's source.
            copy = fcntl.fcntl(descriptor, fcntl.F_DUPFD_CLOEXEC, max(descriptors) + 1)
            stack.callback(os.close, copy)
            actions.append((os.POSIX_SPAWN_DUP2, copy, number))
        return os.posix_spawn(
            sys.executable,
            create_python_command("pinch.worker.lookahead.process", "serve_agent", "-S"),
            ENVIRONMENT | inherited,
            file_actions=[
                *actions,
                (os.POSIX_SPAWN_OPEN, 1, os.devnull, os.O_WRONLY, 0),
                (os.POSIX_SPAWN_DUP2, 1, 2),
            ],
        )


async def send_frame(writer: asyncio.StreamWriter, answer: Any, payload: bytes | None) -> None:
    text = msgspec.json.encode(answer)
    writer.writelines([FRAME_HEADER.pack(len(text), len(payload or b"")), text, payload or b""])
    await writer.drain()


class InferenceHost:
    def __init__(
        self,
        session: Session,
        services: Services,
        arena: ArenaWriter,
        access: LookaheadAccess,
        memory: MemoryMonitor,
    ) -> None:
        self._memory = memory
        self._access = access
        self._session = session
        self._services = services
        self._arena = arena
        self._predictor = session.predictors.index
        self._has_reads = asyncio.Event()
        self._timer: asyncio.TimerHandle | None = None
        self._task: asyncio.Task[None] | None = None
        self._is_used = False
        self._last_read_time = 0.0
        self._process_id: int | None = None
        self._process_count = 0
        self._ended_cpu_seconds = 0.0
        self._is_starting = False
        self._plans: list[Plan] = []

    def attach(self, traces: list[TraceSummary]) -> None:
        """Unless one of `traces` is of the run's command, start the process with the analysis."""
        self._memory.shortage_callbacks.append(self._kill_process)
        self._predictor.on_first_jump = self._start_early
        self._predictor.on_reads = self._announce_reads
        self._session.predictors.table.read_cached = self._read_cached
        settings = self._services.settings
        if (
            (query := settings.trace_query)
            and settings.is_prefetch_enabled
            and not self._session.file_id_base
        ):
            self._is_used = all(trace.query.command_key != query.command_key for trace in traces)
            if self._is_used:
                self._start_early()

    def get_cpu_seconds(self) -> float:
        return self._ended_cpu_seconds + (read_cpu_seconds(self._process_id) if self._process_id else 0)

    def stop_process(self) -> None:
        """The process asks to die with the agent only after its imports, and may be suspended before that."""
        if self._task is not None:
            self._task.cancel()

    def _read_cached(self, file: File, max_length: int) -> bytes:
        """Return the start of `file`, up to the first block that is not in memory."""
        length = min(file.entry.size, max_length)
        return self._copy_cached_blocks(get_block_keys(self._session.file_id_base + file.ordinal, 0, length))[
            :length
        ]

    def _copy_cached_blocks(self, keys: range) -> bytes:
        """Return the first blocks of `keys` that are in the memory tier or in the page cache."""
        pieces: list[Buffer] = []
        while keys:
            if slots := self._services.scheduler.cache.get_resident_slots(keys):
                pieces += self._arena.memory.get_views(slots)
            elif block := self._arena.read_spilled_block(keys.start):
                pieces.append(bytes(block).ljust(BLOCK_BYTES))
            else:
                break
            keys = keys[len(slots) or 1 :]
        return b"".join(pieces)

    def _start_early(self) -> None:
        """Overlap the process's start with the first misses. It ends unless more follow soon."""
        if self._task is None:
            self._last_read_time = time.monotonic()
            self._task = self._services.start_prediction_task(self._run_processes())
            asyncio.get_running_loop().call_later(EARLY_START_SECONDS, self._stop_if_unused)

    def _stop_if_unused(self) -> None:
        if not self._is_used:
            self._kill_process()

    def _announce_reads(self, is_urgent: bool) -> None:
        if self._task is None:
            self._task = self._services.start_prediction_task(self._run_processes())
        self._is_used, self._last_read_time = True, time.monotonic()
        if is_urgent:
            self._has_reads.set()
        elif self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(BATCH_SECONDS, self._has_reads.set)

    def _kill_process(self) -> None:
        if self._process_id is not None:
            os.kill(self._process_id, signal.SIGKILL)

    async def _run_processes(self) -> None:
        await asyncio.sleep(POLL_SECONDS)  # The miss that led here is sent first.
        backoff_seconds = MIN_BACKOFF_SECONDS
        while True:
            start_time = time.monotonic()
            if await self._reserve_memory():
                with contextlib.suppress(Exception):
                    await self._supervise_process()
                if time.monotonic() - start_time > MAX_BACKOFF_SECONDS:
                    backoff_seconds = MIN_BACKOFF_SECONDS
                if self._is_used:
                    await asyncio.sleep(backoff_seconds)
                    backoff_seconds = min(2 * backoff_seconds, MAX_BACKOFF_SECONDS)
            else:
                await asyncio.sleep(IDLE_SECONDS)
                if self._last_read_time < start_time:  # Later reads may have made room for a process.
                    self._clear_announcement()
            await self._has_reads.wait()

    async def _reserve_memory(self) -> bool:
        """Return whether a process can start, after ending those of idle datasets if that is necessary."""
        while True:
            needed_bytes = PREDICTION_PROCESS_BYTES * (1 + sum(host._is_starting for host in _running_hosts))
            memory = self._memory
            if len(_running_hosts) < memory.max_process_count and memory.pressure.spare_bytes >= needed_bytes:
                return True
            other = min(_running_hosts, key=lambda host: host._last_read_time, default=None)
            if other is None or self._last_read_time - other._last_read_time < IDLE_SECONDS:
                return False
            other._clear_announcement()
            other._kill_process()
            await asyncio.sleep(MEMORY_CHECK_SECONDS)

    async def _supervise_process(self) -> None:
        (own_end, other_end), (own_reads_end, other_reads_end) = socket.socketpair(), socket.socketpair()
        descriptors = {REQUEST_DESCRIPTOR: other_end.fileno(), READS_DESCRIPTOR: other_reads_end.fileno()}
        if self._access.resolve_scope() and self._access.descriptor is not None:
            descriptors[OWNER_DESCRIPTOR] = self._access.descriptor
        with other_end, other_reads_end:
            process_id = self._process_id = spawn_process(descriptors)
        self._process_count += 1
        self._is_starting = True
        _running_hosts.add(self)
        sender = self._services.start_prediction_task(self._send_reads(own_reads_end))
        try:
            # Under memory pressure the kernel kills this process before the analysis.
            Path(f"/proc/{process_id}/oom_score_adj").write_text("1000")
            os.setpriority(os.PRIO_PROCESS, process_id, max(os.nice(0), NICENESS))
            reader, writer = await asyncio.open_unix_connection(sock=own_end)
            with contextlib.closing(writer):
                await self._serve_process(reader, writer)
        finally:
            sender.cancel()
            self._cancel_plans()
            self._kill_process()
            self._ended_cpu_seconds = self.get_cpu_seconds()
            self._process_id = None
            try:
                await asyncio.to_thread(os.waitpid, process_id, 0)
            finally:
                _running_hosts.remove(self)

    def _clear_announcement(self) -> None:
        self._has_reads.clear()
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None

    async def _send_reads(self, connection: socket.socket) -> None:
        reader, writer = await asyncio.open_unix_connection(sock=connection)
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            while await reader.read(1):
                await self._has_reads.wait()
                self._clear_announcement()
                reads = self._predictor.take_reads()
                misses = self._access.list_misses({read.stream for read in reads if read.is_missed})
                miss_seconds = self._services.scheduler.link.round_trip_seconds
                await send_frame(writer, [miss_seconds, reads, misses], None)

    async def _serve_process(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        while True:
            length, _ = FRAME_HEADER.unpack(await reader.readexactly(FRAME_HEADER.size))
            if length > MAX_MESSAGE_BYTES:
                return
            kind, *arguments = msgspec.json.decode(await reader.readexactly(length))
            if kind == "forecast":
                self._apply_forecast(msgspec.convert(arguments, Forecast))
            elif kind == "access":
                self._access.record_access(arguments[0])
            elif kind == "prefetch":
                extents = msgspec.convert(arguments[0], list[source.Extent])[:MAX_PREFETCH_BLOCKS]
                files = [await self._find_file(path) for path, _, _ in extents]
                self._start_plan(
                    [(file, *extent[1:]) for file, extent in zip(files, extents, strict=True) if file]
                )
            elif kind == "pages":
                for chunk in msgspec.convert(arguments[0], list[ChunkReference]):
                    with contextlib.suppress(PageMissingError):
                        self._session.pages.get_requested_data(chunk)
            else:
                await send_frame(writer, *await self._answer_request(kind, arguments))

    def _apply_forecast(self, forecast: Forecast) -> None:
        base = self._process_count << FORECAST_ID_BITS  # Each process counts from the same ID.
        replaced_ids = [base + forecast_id for forecast_id in forecast.replaced_ids]
        self._predictor.apply_forecast(
            forecast._replace(forecast_id=base + forecast.forecast_id, replaced_ids=replaced_ids)
        )
        self._services.schedule_step()

    async def _answer_request(self, kind: str, arguments: list[Any]) -> tuple[Any, bytes | None]:
        if kind == "settings":
            self._is_starting = False
            scope = self._access.resolve_scope()
            descriptor = OWNER_DESCRIPTOR if scope and self._access.descriptor is not None else None
            data_bytes = min(max(int(DATA_SHARE * get_memory_limit()), MIN_DATA_BYTES), MAX_DATA_BYTES)
            return [[scope, descriptor, self._access.owner_pid], data_bytes], None
        if kind == "root":
            return self._session.version.root, None
        if kind == "page":
            chunk = msgspec.convert(arguments[0], ChunkReference)
            return None, await self._query_manifest(self._session.pages.get_requested_data, chunk)
        file = await self._find_file(arguments[0])
        if file is None or file.is_directory:
            return None, None
        if kind == "size":
            return file.entry.size, None
        data = await self._read_range(file, *msgspec.convert(arguments[1:], tuple[int, int]))
        return data is not None, data

    async def _find_file(self, path: str) -> File | None:
        return await self._query_manifest(
            self._session.manifest.find_file, path.encode(PATH_ENCODING, "replace")
        )

    async def _query_manifest(self, query: Callable[[Any], Result], argument: Any) -> Result | None:
        deadline = time.monotonic() + FETCH_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            try:
                return query(argument)
            except PageMissingError:
                await asyncio.sleep(POLL_SECONDS)
            except PinchError:
                break
        return None

    async def _read_range(self, file: File, offset: int, length: int) -> bytes | None:
        length = min(length, file.entry.size - offset)
        if offset < 0 or length > MAX_READ_BYTES:
            return None
        if length <= 0:
            return b""
        if file.is_inline:
            data = await self._query_manifest(self._session.manifest.read_inline_file, file)
            return data and data[offset : offset + length]
        scheduler = self._services.scheduler
        cache = scheduler.cache
        keys = get_block_keys(self._session.file_id_base + file.ordinal, offset, length)
        deadline = time.monotonic() + FETCH_TIMEOUT_SECONDS
        pieces: list[bytes] = []
        plan = None
        while keys:
            if piece := self._copy_cached_blocks(keys):
                pieces.append(piece)
                scheduler.record_decoder_read(keys[: len(piece) // BLOCK_BYTES])
                keys = keys[len(piece) // BLOCK_BYTES :]
                continue
            if time.monotonic() > deadline or not scheduler.may_prefetch(keys.start):
                return None
            if cache.find_absent_key(keys[:1]) is not None or cache.needs_load(keys[:1]):
                start = (keys.start & BLOCK_INDEX_MASK) * BLOCK_BYTES
                if plan is None or not plan.is_active:
                    plan = self._start_plan([(file, start, offset + length - start)])
            await asyncio.sleep(POLL_SECONDS)
        if plan is not None:
            scheduler.cancel_plan(plan)
        return b"".join(pieces)[offset % BLOCK_BYTES :][:length]

    def _start_plan(self, extents: list[Extent]) -> Plan:
        scheduler = self._services.scheduler
        blocks = min(sum(count_blocks(length) + 1 for _, _, length in extents), MAX_PREFETCH_BLOCKS)
        prediction = Prediction(
            "layout",
            Priority.READ,
            iter(extents),
            blocks,
            is_confident=True,  # The analysis need not read these blocks.
            min_window_blocks=blocks,
            waste_penalty=0,
        )
        plan = scheduler.start_plan(prediction, self._session.file_id_base)
        self._plans.append(plan)
        if len(self._plans) > MAX_PLAN_COUNT:
            scheduler.cancel_plan(self._plans.pop(0))
        self._services.schedule_step()
        return plan

    def _cancel_plans(self) -> None:
        while self._plans:
            self._services.scheduler.cancel_plan(self._plans.pop())
