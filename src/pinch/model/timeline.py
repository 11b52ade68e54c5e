"""The course of one run in bounded space: counters at regular intervals, and a sample of the accesses."""

import zlib
from typing import Annotated, Literal

import msgspec

from pinch.common.errors import FormatError

MAX_DECODED_BYTES = 4 << 20

Outcome = Literal["hit", "late", "miss"]
# "unused" if no miss has started a search, and "refused" if no search could open a process's memory.
LookaheadState = Literal["off", "unused", "refused", "searched"]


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

    def get_wait_counts(self) -> tuple[int, int]:
        """Return the late reads and the misses. `late_count` includes retries, and `wait_count` does not."""
        late_count = min(self.late_count, self.wait_count)
        return late_count, self.wait_count - late_count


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
    counters: Annotated[list[Counters], msgspec.Meta(min_length=1)]
    samples: dict[Outcome, AccessSample]
    round_trip_seconds: float
    bytes_per_second: float  # The scheduler's estimate, which follows bursts.
    max_fetch_bytes: int
    is_prefetch_enabled: bool
    lookahead_state: LookaheadState = "unused"
    format_version: Literal[1] = 1

    def estimate_bandwidth(self) -> float:
        """Return the highest rate that lasted for a second, if the run kept its link busy for that long."""
        rates = [0.0]
        for start in self.counters:
            if end := next((item for item in self.counters if item.seconds >= start.seconds + 1), None):
                rates.append((end.bytes_fetched - start.bytes_fetched) / (end.seconds - start.seconds))
        return max(max(rates) if max(rates) > self.bytes_per_second / 2 else self.bytes_per_second, 1)

    def encode(self) -> bytes:
        return zlib.compress(msgspec.msgpack.encode(self), 1)


def decode_timeline(data: bytes) -> Timeline | None:
    """Return None for the empty timeline of a run that was refused or lost its agent."""
    if not data:
        return None
    try:
        return msgspec.msgpack.decode(zlib.decompressobj().decompress(data, MAX_DECODED_BYTES), type=Timeline)
    except (zlib.error, msgspec.DecodeError) as error:
        raise FormatError(f"malformed timeline: {error}") from None
