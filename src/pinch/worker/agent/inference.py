"""Starts the inference process when it becomes useful, and serves it from the cache.

The process is expendable: whatever goes wrong with it ends it, and costs only speed. What it reads is
copied from the cache or prefetched, never demanded, so it is not recorded as the analysis's, cannot delay or
fail a read, and obeys the budget and --max-fetch.
"""

import asyncio
import contextlib
import itertools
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
from pinch.common.system.resources import get_memory_headroom
from pinch.model.access import Extent, get_block_keys
from pinch.model.digest import BLOCK_BYTES, ChunkReference, count_blocks
from pinch.model.manifest import File, PageMissingError
from pinch.policy.inference import source
from pinch.policy.inference.protocol import (
    FRAME_HEADER,
    MAX_MESSAGE_BYTES,
    MAX_READ_BYTES,
    PATH_ENCODING,
    READS_DESCRIPTOR,
    REQUEST_DESCRIPTOR,
    Forecast,
)
from pinch.policy.predictors.base import Priority
from pinch.policy.scheduler.plan import Plan, Prediction
from pinch.worker.agent.session import Services, Session
from pinch.worker.ipc.arena import ArenaWriter

START_HEADROOM_BYTES = 32 << 20
STOP_HEADROOM_BYTES = 16 << 20
MEMORY_CHECK_SECONDS = 0.05
NICENESS = 10
EARLY_START_SECONDS = 2
BATCH_SECONDS = 0.025  # How long predicted reads are collected before they are sent.
POLL_SECONDS = 0.001
FETCH_TIMEOUT_SECONDS = 2
MAX_PREFETCH_BLOCKS = 64
MAX_PLAN_COUNT = 4
# Isolated from the working directory, the environment and .pth files, but with the agent's import path.
BOOTSTRAP = (
    "import sys; sys.path = sys.argv[2:]; "
    "from pinch.worker.lookahead.process import serve_agent; serve_agent(int(sys.argv[1]))"
)
ENVIRONMENT = {
    "OPENBLAS_NUM_THREADS": "1",
    "OMP_NUM_THREADS": "1",
    "MKL_NUM_THREADS": "1",
    "HDF5_PLUGIN_PRELOAD": "::",  # Content must not choose a library to load.
    "MALLOC_MMAP_THRESHOLD_": str(1 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(2 << 20),
}

Result = TypeVar("Result")

# One process at a time, however many datasets a run opens.
_process_lock = asyncio.Lock()


def spawn_process(requests: socket.socket, reads: socket.socket, owner_pid: int) -> int:
    import_path = [entry for entry in sys.path if entry not in ("", os.getcwd())]
    inherited = {name: os.environ[name] for name in ("LD_LIBRARY_PATH",) if name in os.environ}
    return os.posix_spawn(
        sys.executable,
        [
            sys.executable,
            "-I",
            "-S",
            "-c",
            BOOTSTRAP,
            str(owner_pid),
            *import_path,
            str(Path(source.__file__).parents[3]),
        ],
        ENVIRONMENT | inherited,
        file_actions=[
            (os.POSIX_SPAWN_DUP2, requests.fileno(), REQUEST_DESCRIPTOR),
            (os.POSIX_SPAWN_DUP2, reads.fileno(), READS_DESCRIPTOR),
            (os.POSIX_SPAWN_OPEN, 1, os.devnull, os.O_WRONLY, 0),
            (os.POSIX_SPAWN_DUP2, 1, 2),
        ],
    )


async def send_frame(writer: asyncio.StreamWriter, answer: Any, payload: bytes | None) -> None:
    text = msgspec.json.encode(answer)
    writer.writelines([FRAME_HEADER.pack(len(text), len(payload or b"")), text, payload or b""])
    await writer.drain()


class InferenceHost:
    def __init__(self, session: Session, services: Services, arena: ArenaWriter, owner_pid: int) -> None:
        """`owner_pid` is the process that started the run, or 0 if its memory must not be read."""
        self._owner_pid = owner_pid
        self._session = session
        self._services = services
        self._arena = arena
        self._predictor = session.predictors.index
        self._has_reads = asyncio.Event()
        self._timer: asyncio.TimerHandle | None = None
        self._task: asyncio.Task[None] | None = None
        self._is_used = False
        self._is_stopped = False  # It was started early, and not needed in time.
        self._plans: list[Plan] = []

    def attach(self) -> None:
        self._predictor.on_index = self._start_early
        self._predictor.on_reads = self._announce_reads
        self._session.predictors.table.read_cached = self._read_cached

    def _read_cached(self, file: File, max_length: int) -> bytes:
        """Return the start of `file`, up to the first block that is not in memory."""
        cache, length = self._services.scheduler.cache, min(file.entry.size, max_length)
        keys = itertools.takewhile(
            lambda key: key in cache.slots and key not in cache.in_flight,
            get_block_keys(self._session.file_id_base + file.ordinal, 0, length),
        )
        return b"".join(self._arena.get_slot_view(cache.slots[key]) for key in keys)[:length]

    def _start_early(self) -> None:
        """Overlap the process's start with the reads of the index. It ends unless a seek follows soon."""
        if self._task is None:
            self._task = self._services.start_prediction_task(self._run_process())
            asyncio.get_running_loop().call_later(EARLY_START_SECONDS, self._stop_if_unused)

    def _stop_if_unused(self) -> None:
        if not self._is_used and self._task is not None:
            self._task.cancel()
            self._is_stopped = True

    def _announce_reads(self, is_urgent: bool) -> None:
        if self._task is None or self._is_stopped:
            self._task = self._services.start_prediction_task(self._run_process())
        self._is_used, self._is_stopped = True, False
        if is_urgent:
            self._has_reads.set()
        elif self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(BATCH_SECONDS, self._has_reads.set)

    async def _run_process(self) -> None:
        await asyncio.sleep(POLL_SECONDS)  # The miss that led here is sent first.
        async with _process_lock:
            with contextlib.suppress(Exception):
                unfilled_bytes = len(self._services.scheduler.cache.free_slots) * BLOCK_BYTES
                if get_memory_headroom() - unfilled_bytes >= START_HEADROOM_BYTES:
                    await self._supervise_process()

    async def _supervise_process(self) -> None:
        (own_end, other_end), (own_reads_end, other_reads_end) = socket.socketpair(), socket.socketpair()
        with other_end, other_reads_end:
            process_id = spawn_process(other_end, other_reads_end, self._owner_pid)
        watcher = self._services.start_prediction_task(self._watch_memory(process_id))
        sender = self._services.start_prediction_task(self._send_reads(own_reads_end))
        try:
            # Under memory pressure the kernel kills this process before the analysis.
            Path(f"/proc/{process_id}/oom_score_adj").write_text("1000")
            os.setpriority(os.PRIO_PROCESS, process_id, max(os.nice(0), NICENESS))
            reader, writer = await asyncio.open_unix_connection(sock=own_end)
            with contextlib.closing(writer):
                await self._serve_process(reader, writer)
        finally:
            watcher.cancel()
            sender.cancel()
            self._cancel_plans()
            os.kill(process_id, signal.SIGKILL)
            await asyncio.to_thread(os.waitpid, process_id, 0)

    async def _watch_memory(self, process_id: int) -> None:
        with contextlib.suppress(OSError):
            while get_memory_headroom() >= STOP_HEADROOM_BYTES:
                await asyncio.sleep(MEMORY_CHECK_SECONDS)
            os.kill(process_id, signal.SIGKILL)

    async def _send_reads(self, connection: socket.socket) -> None:
        reader, writer = await asyncio.open_unix_connection(sock=connection)
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            while await reader.read(1):
                await self._has_reads.wait()
                self._has_reads.clear()
                if self._timer is not None:
                    self._timer.cancel()
                    self._timer = None
                miss_seconds = self._services.scheduler.link.round_trip_seconds
                await send_frame(writer, [miss_seconds, self._predictor.take_reads()], None)

    async def _serve_process(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        while True:
            length, _ = FRAME_HEADER.unpack(await reader.readexactly(FRAME_HEADER.size))
            if length > MAX_MESSAGE_BYTES:
                return
            kind, *arguments = msgspec.json.decode(await reader.readexactly(length))
            if kind == "forecast":
                self._predictor.apply_forecast(msgspec.convert(arguments, Forecast))
                self._services.schedule_step()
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

    async def _answer_request(self, kind: str, arguments: list[Any]) -> tuple[Any, bytes | None]:
        if kind == "root":
            return self._session.version.root, None
        if kind == "page":
            chunk = msgspec.convert(arguments[0], ChunkReference)
            return None, await self._query_manifest(self._session.pages.get_requested_data, chunk)
        file = await self._find_file(arguments[0])
        if kind == "sibling":
            sibling = file and await self._query_manifest(self._session.manifest.get_file, file.ordinal + 1)
            is_sibling = (
                file and sibling and sibling.path.rpartition(b"/")[0] == file.path.rpartition(b"/")[0]
            )
            return sibling.path.decode(PATH_ENCODING) if sibling and is_sibling else None, None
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
        pieces, plan = [], None
        for position, key in enumerate(keys):
            while key not in cache.slots or key in cache.in_flight:
                if time.monotonic() > deadline or not (
                    scheduler.is_prefetch_enabled and scheduler.may_prefetch(key)
                ):
                    return None
                if key not in cache.slots and (plan is None or not plan.is_active):
                    start = offset - offset % BLOCK_BYTES + position * BLOCK_BYTES
                    plan = self._start_plan([(file, start, offset + length - start)])
                await asyncio.sleep(POLL_SECONDS)
            pieces.append(bytes(self._arena.get_slot_view(cache.slots[key])))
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
            ignores_source_accuracy=True,  # The analysis need not read these blocks.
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
