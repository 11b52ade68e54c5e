"""Keeps a node that crashes again and again from counting as live (journal/slow-nodes.md).

Each start outdates the node's confirmations and audits. As a dead node, it is replaced and delays no commit.
"""

import contextlib
import time
from itertools import pairwise
from pathlib import Path

import msgspec

from pinch.common.system.files import write_private_file

FILE_NAME = "starts.json"  # The Unix times of the last starts, since the node was last stopped.
MIN_START_COUNT = 3
MAX_START_COUNT = 64
MAX_UNIT_SECONDS = 10
# Multiples of the failure timeout, or of MAX_UNIT_SECONDS if that is shorter.
MAX_UPTIME_FACTOR = 3  # A longer time between a probation's end and the next start ends the loop.
MAX_PROBATION_FACTOR = 6


def compute_probation_seconds(start_times: list[float], failure_timeout_seconds: float) -> float:
    """Return for how long the node must run after the last of start_times, before it answers a probe."""
    probation_seconds, unit_seconds = 0.0, min(failure_timeout_seconds, MAX_UNIT_SECONDS)
    intervals: list[float] = []  # Between the starts of the current loop.
    for earlier, later in pairwise(start_times):
        is_in_loop = 0 <= later - earlier <= probation_seconds + MAX_UPTIME_FACTOR * unit_seconds
        intervals, probation_seconds = [*intervals, later - earlier] if is_in_loop else [], 0
        if len(intervals) + 1 >= MIN_START_COUNT and sum(intervals) >= failure_timeout_seconds:
            probation_seconds = min(max(intervals) + unit_seconds / 2, MAX_PROBATION_FACTOR * unit_seconds)
    return probation_seconds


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
