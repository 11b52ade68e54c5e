"""Counts what a history covers, so that a check without violations can be judged."""

from collections import Counter
from itertools import pairwise

from checker.history import Event, select_events
from checker.promises.queries import has_completed_writes, overlaps_outage, select_operations


def count_forwarded_bytes(events: list[Event]) -> Counter:
    """Add up the increases between consecutive samples. A restart resets a node's counter."""
    faults, counts, loaded_faults = select_events(events, "fault"), Counter(), set()
    for earlier, later in pairwise(select_events(events, "metrics")):
        values = later["forwarded_bytes"]
        byte_count = sum(max(values.get(url, 0) - old, 0) for url, old in earlier["forwarded_bytes"].items())
        lines = {f["line"] for f in faults if f["start"] < earlier["start"] and later["end"] < f["end"]}
        loaded_faults |= lines if byte_count else set()
        counts["forwarded bytes"] += byte_count
        counts["forwarded bytes during faults"] += byte_count if lines else 0
        counts["faults with forwarded bytes"] = len(loaded_faults)
    return counts


def count_loaded_faults(events: list[Event]) -> Counter:
    """Count the node faults that a reading client overlaps. A fault lasts until the cluster is healthy."""
    faults = select_events(events, "fault")
    readers = [event for event in select_events(events, "run", "session") if select_operations(event, "read")]
    push_times = [time for reader in readers for (time,) in select_operations(reader, "pushed")]
    return Counter(
        {
            "node faults beside reads": sum(overlaps_outage(fault, readers) for fault in faults),
            "node faults beside pushed windows": sum(
                any(fault["start"] < time < fault["end"] for time in push_times) for fault in faults
            ),
            "pushed windows": len(push_times),
        }
    )


def summarize_events(events: list[Event]) -> dict[str, dict[str, int]]:
    counters: dict[str, Counter] = {
        name: Counter() for name in ("faults", "commands", "coverage", "prefetch", "completed workflows")
    }
    faults, commands, coverage, prefetch, workflows = counters.values()
    for event in events:
        if event["kind"] == "fault":
            faults[f"{event['target']} {event['fault']}"] += 1
        elif event["kind"] == "worker_fault":
            faults[f"client {event['fault']}"] += 1
        elif event.get("was_killed"):
            faults[f"client {event['kind']}"] += 1
        elif "status" in event:
            commands[f"{event.get('phase', '')} {event['kind']} status {event['status']}".strip()] += 1
        if event["kind"] == "workflow":
            workflows[event["workflow"]] += 1
        if event["kind"] == "session":
            coverage[f"{event['client']} sessions"] += 1
            coverage["operations"] += len(event["operations"])
            if event["was_injected"]:
                faults[f"client {event['client']} {event['fault']}"] += 1
        if event["kind"] == "run":
            report = event["report"] or {}
            coverage[f"{event['client']} runs"] += 1
            for name in ("bytes_from_peers", "bytes_from_caches", "bytes_reused"):
                coverage[name] += report.get(name, 0)
                coverage[f"runs with {name}"] += report.get(name, 0) > 0
            coverage["runs stalled at --max-fetch"] += (
                bool(event["max_fetch_bytes"]) and event["status"] == 69
            )
            coverage["overlay runs compared"] += has_completed_writes(event)
            if event["was_injected"]:
                faults[f"client {event['client']} {event['fault']}"] += 1
            coverage["operations"] += len(event["operations"])
            coverage["runs with sampled allocation"] += event["peak_allocated_bytes"] > 0
            coverage["runs with sampled pages"] += event.get("peak_page_cache_bytes", 0) > 0
            coverage["runs with a private mount"] += event.get("has_private_mount", False)
            coverage["runs with a disk tier"] += event["has_disk_tier"]
            coverage["runs with a failed predictor"] += "a predictor failed" in event["stderr"]
            for name, counts in report.get("predictors", {}).items():
                prefetch[name] += counts["used_blocks"]
    coverage.update(count_forwarded_bytes(events))
    coverage.update(count_loaded_faults(events))
    return {name: dict(sorted(counter.items())) for name, counter in counters.items()}
