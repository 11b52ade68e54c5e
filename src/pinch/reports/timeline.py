"""The course of one run in bounded space: counters at regular intervals, and a sample of the accesses."""

import zlib
from typing import Literal

import msgspec

from pinch.errors import FormatError

MAX_DECODED_BYTES = 4 << 20

Outcome = Literal["hit", "late", "miss"]


class Counters(msgspec.Struct, array_like=True, gc=False):
    """Counts and stall time are totals since the run started. Cache sizes are the current ones."""

    seconds: float
    read_count: int
    wait_count: int  # Late reads and misses.
    late_count: int
    bytes_fetched: int
    stall_seconds: float
    memory_bytes: int
    disk_bytes: int


class SampledAccess(msgspec.Struct, array_like=True, gc=False):
    milliseconds: int
    path: bytes
    offset: int
    file_size: int


class AccessSample(msgspec.Struct):
    """Every `stride`-th access that had one outcome."""

    stride: int = 1
    accesses: list[SampledAccess] = []

    def halve_accesses(self) -> None:
        self.stride *= 2
        del self.accesses[1::2]


class Timeline(msgspec.Struct):
    counters: list[Counters]
    samples: dict[Outcome, AccessSample]
    round_trip_seconds: float
    bytes_per_second: float
    max_fetch_bytes: int
    is_prefetch_enabled: bool
    format_version: Literal[1] = 1

    def encode(self) -> bytes:
        return zlib.compress(msgspec.msgpack.encode(self), 1)


def decode_timeline(data: bytes) -> Timeline:
    try:
        return msgspec.msgpack.decode(zlib.decompressobj().decompress(data, MAX_DECODED_BYTES), type=Timeline)
    except (zlib.error, msgspec.DecodeError) as error:
        raise FormatError(f"malformed timeline: {error}") from None
