"""Keeps a node that crashes again and again from counting as live (journal/slow-nodes.md).

Each start outdates the node's confirmations and audits. As a dead node, it is replaced and delays no commit.
"""

import contextlib
import time
from pathlib import Path

import msgspec

from pinch.common.system.files import write_private_file

FILE_NAME = "starts.json"  # The Unix times of the last starts, since the node was last stopped.
MIN_START_COUNT = 3
MAX_START_COUNT = 64
MAX_INTERVAL_FACTOR = 3  # Of the failure timeout, between two starts of one loop.


def compute_probation_seconds(start_times: list[float], failure_timeout_seconds: float) -> float:
    """Return for how long the node must run after the last of start_times, before it answers a probe."""
    longest_seconds = 0.0
    for count, (earlier, later) in enumerate(zip(start_times[-2::-1], start_times[::-1], strict=False), 2):
        if not 0 <= later - earlier <= MAX_INTERVAL_FACTOR * failure_timeout_seconds:
            break
        longest_seconds = max(longest_seconds, later - earlier)
        if count >= MIN_START_COUNT and start_times[-1] - earlier >= failure_timeout_seconds:
            return longest_seconds + failure_timeout_seconds / 2
    return 0


def record_start(data_directory: Path, failure_timeout_seconds: float) -> float:
    """Return the monotonic end of the probation."""
    path, start_times = data_directory / FILE_NAME, []
    with contextlib.suppress(OSError, ValueError):
        start_times = msgspec.json.decode(path.read_bytes(), type=list[float])
    start_times = [*start_times[-MAX_START_COUNT:], time.time()]
    with contextlib.suppress(OSError):
        write_private_file(path, msgspec.json.encode(start_times))
    return time.monotonic() + compute_probation_seconds(start_times, failure_timeout_seconds)


def record_stop(data_directory: Path) -> None:
    with contextlib.suppress(OSError):
        (data_directory / FILE_NAME).unlink()
