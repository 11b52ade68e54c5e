"""Counts what a history covers, so that a check without violations can be judged."""

from collections import Counter

from checker.history import Event
from checker.promises.queries import has_completed_writes


def summarize_events(events: list[Event]) -> dict[str, dict[str, int]]:
    counters: dict[str, Counter] = {
        name: Counter() for name in ("faults", "commands", "coverage", "prefetch")
    }
    faults, commands, coverage, prefetch = counters.values()
    for event in events:
        if event["kind"] == "fault":
            faults[f"{event['target']} {event['fault']}"] += 1
        elif event.get("was_killed"):
            faults[f"client {event['kind']}"] += 1
        elif "status" in event:
            commands[f"{event.get('phase', '')} {event['kind']} status {event['status']}".strip()] += 1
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
            coverage["runs with a disk tier"] += event["has_disk_tier"]
            for name, counts in report.get("predictors", {}).items():
                prefetch[name] += counts["used_blocks"]
    return {name: dict(sorted(counter.items())) for name, counter in counters.items()}
