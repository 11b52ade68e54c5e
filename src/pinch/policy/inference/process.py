"""The inference process. Its standard input is a socket to the agent, and it exits when that closes."""

import ctypes
import functools
import json
import os
import resource
import signal
from collections import OrderedDict
from typing import Any, BinaryIO

import numpy as np

from pinch.policy.inference.engine import Engine
from pinch.policy.inference.protocol import FRAME_HEADER, MAX_READ_BYTES
from pinch.policy.inference.source import BLOCK_BYTES, Extent, Read, UnreadableError

PR_SET_PDEATHSIG = 1
MAX_EXTRA_DATA_BYTES = 32 << 20  # Beyond this, an allocation fails, and so does only the step that needs it.
SMALL_READ_BYTES = 16 << 10
SMALL_READ_CACHE_SIZE = 16
SCAN_READAHEAD = 4


class AgentSource:
    def __init__(self, incoming: BinaryIO, outgoing: BinaryIO) -> None:
        self._input = incoming
        self._output = outgoing
        self._segments: OrderedDict[tuple[str, int], bytes] = OrderedDict()
        self._scan_offsets: dict[str, int] = {}
        self._get_size = functools.lru_cache(256)(lambda path: self.call("size", path)[0])

    def send(self, *message: Any) -> None:
        text = json.dumps(message).encode()
        self._output.write(FRAME_HEADER.pack(len(text), 0) + text)
        self._output.flush()

    def call(self, *message: Any) -> tuple[Any, bytes]:
        self.send(*message)
        return self._receive_answer()

    def _receive_answer(self) -> tuple[Any, bytes]:
        header = self._input.read(FRAME_HEADER.size)
        if len(header) < FRAME_HEADER.size:
            os._exit(0)
        text_length, payload_length = FRAME_HEADER.unpack(header)
        return json.loads(self._input.read(text_length)), self._input.read(payload_length)

    def read(self, path: str, offset: int, length: int) -> bytes:
        index, start = divmod(offset, SMALL_READ_BYTES)
        if start + length <= SMALL_READ_BYTES:
            if (path, index) not in self._segments:
                self._segments[path, index] = self._read_piece(path, offset - start, SMALL_READ_BYTES)
                if len(self._segments) > SMALL_READ_CACHE_SIZE:
                    self._segments.popitem(last=False)
            self._segments.move_to_end((path, index))
            return self._segments[path, index][start : start + length]
        stop = min(offset + length, self.get_size(path) or 0)
        # A large index is scanned from start to end, and may have been evicted since the analysis read it.
        is_scan = stop - offset >= 2 * BLOCK_BYTES and self._scan_offsets.get(path) == offset
        self._scan_offsets = dict([*self._scan_offsets.items()][-8:]) | {path: stop}
        if is_scan or stop - offset > MAX_READ_BYTES:
            self.prefetch(
                [(path, offset, min((stop - offset) * (1 + SCAN_READAHEAD * is_scan), 64 * BLOCK_BYTES))]
            )
        pieces = range(offset, stop, MAX_READ_BYTES)
        return b"".join(self._read_piece(path, piece, min(MAX_READ_BYTES, stop - piece)) for piece in pieces)

    def read_many(self, extents: list[Extent]) -> list[bytes]:
        self.prefetch(extents)
        for extent in extents:
            self.send("read", *extent)
        return [self._receive_answer()[1] for _ in extents]

    def prefetch(self, extents: list[Extent]) -> None:
        self.send("prefetch", extents)

    def get_size(self, path: str) -> int | None:
        size: int | None = self._get_size(path)
        return size

    def get_next_sibling(self, path: str) -> str | None:
        sibling: str | None = self.call("sibling", path)[0]
        return sibling

    def _read_piece(self, path: str, offset: int, length: int) -> bytes:
        is_available, data = self.call("read", path, offset, length)
        if not is_available:
            raise UnreadableError(f"{length} bytes at offset {offset} of {path} are unavailable")
        return data


def limit_memory() -> None:
    with open("/proc/self/statm", "rb") as statistics:
        data_bytes = int(statistics.read().split()[5]) * resource.getpagesize()
    hard_limit = resource.getrlimit(resource.RLIMIT_DATA)[1]
    limit = data_bytes + MAX_EXTRA_DATA_BYTES
    if hard_limit == resource.RLIM_INFINITY or limit < hard_limit:
        resource.setrlimit(resource.RLIMIT_DATA, (limit, hard_limit))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


def serve_agent() -> None:
    # The closed socket does not end a decoder that loops on malformed content.
    libc = ctypes.CDLL(None)
    libc.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    limit_memory()
    np.seterr(all="ignore")
    source = AgentSource(os.fdopen(0, "rb"), os.fdopen(os.dup(0), "wb"))
    engine = Engine(source)
    while True:
        for forecast in engine.process_reads([Read(*fields) for fields in source.call("wait")[0]]):
            source.send("forecast", *forecast)
        if hasattr(libc, "malloc_trim"):
            libc.malloc_trim(0)
