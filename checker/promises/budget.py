"""Promise 4: the cache stays within its budget, and nothing is fetched silently."""

import re
from collections import Counter

from checker.history import Event, select_events
from checker.promises.queries import Violations, get_pinned_version, select_operations, was_killed

BLOCK_BYTES = 64 << 10
MAX_PREFETCH_OVERSHOOT_BYTES = 30 << 20
READAHEAD_LIMIT_FACTOR = 1.25  # --max-fetch excludes the pages that may be untouched (docs/mount.md).


def check_budget(events: list[Event]) -> Violations:
    for run in select_events(events, "run", "shared_agent", "session"):
        report = run.get("report") or {}
        if run.get("has_lost_agent") and report.get("cache_budget_bytes") != run["budget_bytes"]:
            continue  # It started after the shared agent's death, with a private cache of the default size.
        if kill_count := run.get("oom_kill_count"):
            yield run, f"the kernel killed {kill_count} processes at the memory limit"
        reported_bytes = report.get("peak_cache_bytes", 0)
        allocated = f"allocated, {run.get('peak_page_cache_bytes', 0)} of them in the page cache,"
        for source, peak_bytes in [(allocated, run["peak_allocated_bytes"]), ("reported", reported_bytes)]:
            if peak_bytes > run["budget_bytes"]:
                yield run, f"{peak_bytes} bytes {source} with a budget of {run['budget_bytes']}"
        for (byte_count,) in select_operations(run, "page cache") if run["kind"] == "run" else []:
            if byte_count and not run["is_buffered"]:
                yield run, f"{byte_count} bytes of a file that was not mapped are in the page cache"


def count_distinct_bytes(run: Event) -> int:
    """Return a lower bound on the bytes of the distinct blocks of large files that the analysis received."""
    blocks, ends = set(), Counter()  # A block is full if a later byte of its file was read.
    for path, offset, _, length, _ in select_operations(run, "read"):
        if length and path.endswith(("recording.bin", ".dat", ".csv")):
            starts = range(offset - offset % BLOCK_BYTES, offset + length, BLOCK_BYTES)
            blocks.update((path, start) for start in starts)
            ends[path] = max(ends[path], offset + length)
    return sum(min(BLOCK_BYTES, ends[path] - start) for path, start in blocks)


def check_fetch_limit(events: list[Event]) -> Violations:
    for run in select_events(events, "run"):
        if not get_pinned_version(run) or was_killed(run) or run["has_hung"]:
            continue
        distinct_bytes = count_distinct_bytes(run)
        has_readahead = run["interface"] == "mmap" or run["is_buffered"] or run["pattern"] == "files"
        factor = READAHEAD_LIMIT_FACTOR if has_readahead else 1
        if run["max_fetch_bytes"] and distinct_bytes > factor * run["max_fetch_bytes"]:
            yield run, f"{distinct_bytes} distinct bytes were read with --max-fetch {run['max_fetch_bytes']}"
        if (report := run["report"]) and report["bytes_fetched"] + report["bytes_reused"] < distinct_bytes:
            yield run, f"bytes_fetched is {report['bytes_fetched']}, but {distinct_bytes} were read"
        if report and run["max_fetch_bytes"]:
            # Whatever was fetched and not read was prefetched, which stops at the limit.
            unread_bytes = report["distinct_bytes_fetched"] - report["distinct_bytes_read"]
            if unread_bytes > run["max_fetch_bytes"] + MAX_PREFETCH_OVERSHOOT_BYTES:
                yield run, f"{unread_bytes} bytes were prefetched with --max-fetch {run['max_fetch_bytes']}"
        if not re.search(r"fetched.*%|%.*fetched", run["stderr"]):
            yield run, f"standard error does not state the share fetched: {run['stderr'][-600:]}"


def check_sharing(events: list[Event]) -> Violations:
    for run in select_events(events, "run"):
        if report := run["report"]:
            peer_bytes, cache_bytes = report["bytes_from_peers"], report["bytes_from_caches"]
            hot_chunk_bytes = 0 if run.get("allows_cache_tier") else cache_bytes
            has_excluded_source = {"caches": peer_bytes, "peers": hot_chunk_bytes}.get(run["sharing"])
            if has_excluded_source or peer_bytes + cache_bytes > report["bytes_fetched"]:
                yield run, f"{peer_bytes=} and {cache_bytes=} with PINCH_SHARING={run['sharing']}"
