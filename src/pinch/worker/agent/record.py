"""The run's failure and statistics, kept outside user code."""

import time
from collections.abc import Callable

from pinch.common.errors import ChunkUnavailableError, PinchError
from pinch.common.system.notices import print_notice
from pinch.worker.agent.stall_meter import StallMeter
from pinch.worker.ipc.messages import MissingChunk

MAX_MISSING_CHUNK_COUNT = 8
NOTICE_INTERVAL_SECONDS = 30


def describe_chunk(chunk: MissingChunk) -> str:
    name = "a manifest page" if chunk.path is None else f"chunk {chunk.chunk_index} of {chunk.path}"
    return f"{name} in {chunk.version} (digest {chunk.digest})"


def describe_nodes(chunk: MissingChunk) -> str:
    return "nodes tried: " + ", ".join(f"{name} ({error})" for name, error in chunk.nodes_tried.items())


class PredictionGuard:
    """A context manager around prediction code, whose exceptions must not fail the run."""

    def __init__(self) -> None:
        self._has_error = False

    def __enter__(self) -> None:
        pass

    def __exit__(self, error_type: object, error: BaseException | None, traceback: object) -> bool:
        if not isinstance(error, Exception):
            return False
        self.report_error(error)
        return True

    def report_error(self, error: Exception) -> None:
        if not self._has_error:
            self._has_error = True
            print_notice(f"a predictor failed, which affects only speed: {error!r}")


class RunRecord:
    def __init__(self, on_failure: Callable[[PinchError], None]) -> None:
        self.failure: PinchError | None = None
        self.missing_chunks: list[MissingChunk] = []
        self.has_unlogged_reads = False
        self.read_count = 0
        self.miss_count = 0
        self.bytes_read = 0
        self.bytes_fetched = 0
        self.bytes_reused = 0
        self.stall_callbacks: list[Callable[[], None]] = []  # Called with each notice of a stall.
        self._on_failure = on_failure
        self._start_time = time.monotonic()
        self.stall_meter = StallMeter()
        self._next_notice_time = 0.0
        self.prediction_guard = PredictionGuard()

    def get_compute_seconds(self, now: float) -> float:
        return now - self._start_time - self.stall_meter.get_total_seconds(now)

    def report_stall(self, chunk: MissingChunk, is_final: bool) -> None:
        if is_final:
            self.fail_chunk(chunk, f"is unavailable; {describe_nodes(chunk)}")
        elif time.monotonic() >= self._next_notice_time:
            self._next_notice_time = time.monotonic() + NOTICE_INTERVAL_SECONDS
            print_notice(f"waiting for {describe_chunk(chunk)}; {describe_nodes(chunk)}")
            for callback in self.stall_callbacks:
                callback()

    def fail_chunk(self, chunk: MissingChunk, reason: str) -> None:
        is_known = any(other.digest == chunk.digest for other in self.missing_chunks)
        if not is_known and len(self.missing_chunks) < MAX_MISSING_CHUNK_COUNT:
            self.missing_chunks.append(chunk)
        self.fail(ChunkUnavailableError(f"{describe_chunk(chunk)} {reason}"))

    def fail(self, error: PinchError) -> None:
        if self.failure is None:
            self.failure = error
            self._on_failure(error)

    def record_padding(self, byte_count: int) -> None:
        self.bytes_fetched += byte_count
