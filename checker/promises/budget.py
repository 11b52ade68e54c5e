"""Promise 4: the cache stays within its budget, and nothing is fetched silently."""

import re

from checker.history import Event, select_events
from checker.promises.queries import Violations, get_pinned_version, select_operations, was_killed

BLOCK_BYTES = 64 << 10


def check_budget(events: list[Event]) -> Violations:
    for run in select_events(events, "run"):
        reported_bytes = run["report"]["peak_cache_bytes"] if run["report"] else 0
        for source, peak_bytes in [("allocated", run["peak_allocated_bytes"]), ("reported", reported_bytes)]:
            if peak_bytes > run["budget_bytes"]:
                yield run, f"{peak_bytes} bytes {source} with a budget of {run['budget_bytes']}"


def count_distinct_bytes(run: Event) -> int:
    """Return a lower bound on the bytes of the distinct blocks of recordings that the analysis received."""
    block_bytes = {}
    for path, offset, _, length, _ in select_operations(run, "read"):
        if path.endswith("recording.bin"):
            for start in range(offset - offset % BLOCK_BYTES, offset + length, BLOCK_BYTES):
                block_bytes[path, start] = min(BLOCK_BYTES, offset + length - start)
    return sum(block_bytes.values())


def check_fetch_limit(events: list[Event]) -> Violations:
    for run in select_events(events, "run"):
        if not get_pinned_version(run) or was_killed(run) or run["has_hung"]:
            continue
        distinct_bytes = count_distinct_bytes(run)
        if run["max_fetch_bytes"] and distinct_bytes > run["max_fetch_bytes"]:
            yield run, f"{distinct_bytes} distinct bytes were read with --max-fetch {run['max_fetch_bytes']}"
        if run["report"] and run["report"]["bytes_fetched"] < distinct_bytes:
            yield run, f"bytes_fetched is {run['report']['bytes_fetched']}, but {distinct_bytes} were read"
        if not re.search(r"fetched.*%|%.*fetched", run["stderr"]):
            yield run, f"standard error does not state the share fetched: {run['stderr'][-600:]}"
