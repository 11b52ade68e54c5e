"""What a user could change about a run, each with the figures that suggest it."""

import math
from collections.abc import Iterator
from typing import NamedTuple

from pinch.model.names import format_size
from pinch.model.timeline import LookaheadState, Timeline
from pinch.worker.reports.formatting import format_duration, format_share
from pinch.worker.reports.history import RecordedRun

MIN_STALL_SHARE = 0.1
MIN_STALL_SECONDS = 0.1
MIN_MISS_SHARE = 0.2
MIN_WASTED_SHARE = 0.25
NEAR_LIMIT_SHARE = 0.8
MIN_READ_AMPLIFICATION = 4
MIN_WINDOW_BYTES = 64 << 20  # With less, the prefetch window cannot cover a slow link's latency.
BUDGET_SLACK = 1.25
LOOKAHEAD_ADVICE: dict[LookaheadState, tuple[str, str]] = {
    "off": (
        "Unset PINCH_LOOKAHEAD",
        "Lookahead, which finds a loop's order in the analysis's memory, was off.",
    ),
    "refused": (
        "Run pinch doctor to see why lookahead cannot work",
        "Lookahead finds a loop's order in the analysis's memory, but access to that memory was refused.",
    ),
    "searched": (
        "Compute the order of the reads before the loop, as an array or a list",
        "Lookahead searched the analysis's memory and found no sequence for these reads, as happens when "
        "each position is drawn or computed just before its read.",
    ),
    "unused": ("Run it again", "Lookahead did not search the analysis's memory."),
}


class Advice(NamedTuple):
    action: str
    reason: str


def create_advice(run: RecordedRun, timeline: Timeline | None) -> list[Advice]:
    advice = list(iterate_limit_advice(run, timeline))
    is_slowed = run.stall_seconds > max(MIN_STALL_SECONDS, MIN_STALL_SHARE * run.wall_seconds)
    if timeline and is_slowed and run.failure is None:
        advice += iterate_stall_advice(run, timeline)
    if advice or timeline is None or run.failure:
        return advice
    reason = f"Reads waited for {format_duration(run.stall_seconds)} of {format_duration(run.wall_seconds)}."
    return [Advice("Nothing", reason)]


def format_budget_option(cached_bytes: int) -> str:
    return f"--cache-budget {max(math.ceil(cached_bytes * BUDGET_SLACK / (1 << 20)), 8)}MiB"


def iterate_limit_advice(run: RecordedRun, timeline: Timeline | None) -> Iterator[Advice]:
    if any(chunk.nodes_tried for chunk in run.missing_chunks):
        yield Advice(
            "Run pinch doctor on the worker",
            "No storage node delivered a chunk. If every node is reachable, show the failure to an operator.",
        )
    if timeline is None:
        return
    is_blocked = any(not chunk.nodes_tried for chunk in run.missing_chunks)
    is_near_limit = run.distinct_bytes_fetched > NEAR_LIMIT_SHARE * timeline.max_fetch_bytes
    if timeline.max_fetch_bytes < run.version_bytes and (is_blocked or is_near_limit):
        yield Advice(
            "Raise --max-fetch, if the analysis is meant to read this much",
            f"It fetched {format_size(run.distinct_bytes_fetched)}, and the limit is "
            f"{format_size(timeline.max_fetch_bytes)}. At the limit, prefetch stops and then reads stall.",
        )


def iterate_stall_advice(run: RecordedRun, timeline: Timeline) -> Iterator[Advice]:
    if not timeline.is_prefetch_enabled:
        yield Advice("Remove --no-prefetch", f"{run.miss_count:,} reads each waited for a round trip.")
        return
    late_count, miss_count = timeline.counters[-1].get_wait_counts()
    repeated_bytes = run.bytes_fetched - run.distinct_bytes_fetched
    is_cache_full = run.distinct_bytes_fetched * BUDGET_SLACK > run.cache_budget_bytes
    is_thrashing = is_cache_full and repeated_bytes > MIN_WASTED_SHARE * run.bytes_fetched
    if is_thrashing:
        yield Advice(
            f"Pass {format_budget_option(run.distinct_bytes_fetched)}, or make fewer passes over the data",
            f"{format_size(repeated_bytes)} were fetched again after eviction, because the working set of "
            f"{format_size(run.distinct_bytes_read)} does not fit in {format_size(run.cache_budget_bytes)}.",
        )
    transfer_seconds = run.bytes_fetched / timeline.estimate_bandwidth()
    # A late read after a miss is part of that miss's cost: a predictor has only just started.
    if (
        miss_count * timeline.round_trip_seconds > MIN_MISS_SHARE * run.stall_seconds
        or miss_count > late_count
    ):
        action, explanation = LOOKAHEAD_ADVICE[timeline.lookahead_state]
        yield Advice(
            f"{action}, or announce the reads with dataset.prefetch",
            f"Nothing had requested {miss_count:,} reads ({format_share(miss_count, run.read_count)}), and "
            f"each waited for a round trip of {timeline.round_trip_seconds * 1000:.1f} ms or more. "
            f"{explanation} A run that makes the same reads will prefetch them from this run's trace.",
        )
    elif transfer_seconds > run.stall_seconds:
        yield Advice(
            "Use a worker with a faster link to the cluster",
            f"{late_count:,} reads were predicted but arrived late. Transferring "
            f"{format_size(run.bytes_fetched)} takes {format_duration(transfer_seconds)} at about "
            f"{format_size(timeline.estimate_bandwidth())}/s.",
        )
    elif is_cache_full and run.cache_budget_bytes < MIN_WINDOW_BYTES:
        if not is_thrashing:
            yield Advice(
                f"Pass {format_budget_option(MIN_WINDOW_BYTES)}",
                f"{late_count:,} reads were predicted but arrived late. A budget of "
                f"{format_size(run.cache_budget_bytes)} limits how far ahead Pinch can fetch.",
            )
    else:
        yield Advice(
            "Leave a core free for the agent, and check the nodes with pinch doctor",
            f"{late_count:,} reads were predicted but arrived late, although the link was mostly idle.",
        )
    if run.distinct_bytes_read > MIN_READ_AMPLIFICATION * run.bytes_read:
        yield Advice(
            "Read larger contiguous ranges, or publish the data chunked along the axis that is read",
            f"Reading {format_size(run.bytes_read)} took {format_size(run.distinct_bytes_read)}, because "
            "data is fetched in blocks of 64 KiB.",
        )
