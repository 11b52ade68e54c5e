"""The content and the manifest of the version, read through the agent."""

import contextlib
import functools
import json
import os
from collections import OrderedDict
from collections.abc import Iterator
from typing import Any, BinaryIO

import msgspec

from pinch.model.digest import ChunkReference
from pinch.model.manifest import PageReference
from pinch.policy.inference.protocol import FRAME_HEADER, MAX_READ_BYTES
from pinch.policy.inference.source import BLOCK_BYTES, Extent, UnreadableError

SMALL_READ_BYTES = 16 << 10
SMALL_READ_CACHE_SIZE = 16
SCAN_READAHEAD = 4


@contextlib.contextmanager
def exit_on_error() -> Iterator[None]:
    """After a partial exchange, answers no longer match their requests. The agent starts another process."""
    try:
        yield
    except Exception:
        os._exit(os.EX_SOFTWARE)


@exit_on_error()
def receive_frame(incoming: BinaryIO) -> tuple[Any, bytes]:
    """Exits once the agent has."""
    header = incoming.read(FRAME_HEADER.size)
    if len(header) < FRAME_HEADER.size:
        os._exit(0)
    text_length, payload_length = FRAME_HEADER.unpack(header)
    return json.loads(incoming.read(text_length)), incoming.read(payload_length)


class AgentSource:
    def __init__(self, incoming: BinaryIO, outgoing: BinaryIO) -> None:
        self._input = incoming
        self._output = outgoing
        self._segments: OrderedDict[tuple[str, int], bytes] = OrderedDict()
        self._scan_offsets: dict[str, int] = {}
        self._get_size = functools.lru_cache(256)(lambda path: self.call("size", path)[0])

    def send(self, *message: Any) -> None:
        text = json.dumps(message).encode()
        frame = FRAME_HEADER.pack(len(text), 0) + text
        with exit_on_error():
            self._output.write(frame)
            self._output.flush()

    def call(self, *message: Any) -> tuple[Any, bytes]:
        self.send(*message)
        return receive_frame(self._input)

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
        with exit_on_error():
            for extent in extents:
                self.send("read", *extent)
            return [receive_frame(self._input)[1] for _ in extents]

    def prefetch(self, extents: list[Extent]) -> None:
        self.send("prefetch", extents)

    def get_size(self, path: str) -> int | None:
        size: int | None = self._get_size(path)
        return size

    def get_root(self) -> PageReference:
        return msgspec.convert(self.call("root")[0], PageReference)

    def read_pages(self, chunks: list[ChunkReference]) -> list[bytes]:
        references = msgspec.to_builtins(chunks)
        self.send("pages", references)
        return [self.call("page", reference)[1] for reference in references]

    def _read_piece(self, path: str, offset: int, length: int) -> bytes:
        is_available, data = self.call("read", path, offset, length)
        if not is_available:
            raise UnreadableError(f"{length} bytes at offset {offset} of {path} are unavailable")
        return data
