"""Promise 3 and the fault model: a failure needs a cause, is reported, and leaves nothing behind."""

from checker.history import Event, select_events
from checker.promises.queries import (
    Violations,
    get_pinned_version,
    select_operations,
    select_possible_deletions,
    was_killed,
)

# A shorter --stall-timeout may expire under a single fault.
SUFFICIENT_STALL_TIMEOUT_SECONDS = 30


def check_failure_reporting(events: list[Event]) -> Violations:
    for run in select_events(events, "run"):
        status, report = run["status"], run["report"]
        errors = select_operations(run, "error")
        is_complete = bool(select_operations(run, "end")) and not errors
        if status == 0 and not is_complete:
            yield run, f"status 0 although the analysis is incomplete: {errors[:1]}"
        if run["has_hung"] or (was_killed(run) and run["fault"] == "launcher") or not get_pinned_version(run):
            continue
        if status not in (0, 69):
            yield run, f"status {status} instead of 0 or 69: {run['stderr'][-600:]}"
        elif not report or report["exit_status"] != status:
            yield run, f"the report {report} does not match status {status}"
        elif status == 69 and not was_killed(run):
            if not report["missing_chunks"]:
                yield run, f"status 69 without a missing chunk: {run['stderr'][-600:]}"
            for chunk in report["missing_chunks"][:1]:
                names = [get_pinned_version(run), chunk["digest"], chunk["path"] or ""]
                if not all(name in run["stderr"] for name in names):
                    yield run, f"standard error does not name {names}: {run['stderr'][-600:]}"


def check_availability(events: list[Event]) -> Violations:
    outages = [fault for fault in select_events(events, "fault") if fault["is_outage"]]
    deletions = select_possible_deletions(events)

    def overlaps_outage(event: Event) -> bool:
        return any(outage["start"] < event["end"] and event["start"] < outage["end"] for outage in outages)

    def may_fail(run: Event) -> bool:
        version = get_pinned_version(run)
        earlier = [
            d for d in deletions if d["version"] == (version or run["reference"]) and d["start"] < run["end"]
        ]
        has_short_timeout = run["stall_timeout"] < SUFFICIENT_STALL_TIMEOUT_SECONDS
        if version:
            return has_short_timeout or was_killed(run) or any("--force" in d["arguments"] for d in earlier)
        causes = {2: bool(earlier), 69: has_short_timeout or overlaps_outage(run), 75: run["max_fetch_bytes"]}
        return bool(causes.get(run["status"]))

    for event in events:
        kind = event["kind"]
        if kind == "recovery_failure":
            yield event, f"the cluster did not recover: {event['message']}"
        elif event.get("has_hung"):
            yield event, f"the {kind} hung: {event['stderr'][-600:]}"
        elif kind == "run" and event["status"] != 0 and event["phase"] == "load" and not may_fail(event):
            yield event, f"the run failed with status {event['status']}: {event['stderr'][-600:]}"
        elif kind in ("publish", "listing") and event["status"] != 0:
            if not event["was_killed"] and not overlaps_outage(event):
                yield event, f"the {kind} failed with status {event['status']}: {event['stderr'][-600:]}"
        elif kind in ("delete", "gc") and "Traceback" in event["stderr"]:
            yield event, f"the {kind} crashed: {event['stderr'][-600:]}"


def check_cleanup(events: list[Event]) -> Violations:
    for run in select_events(events, "run"):
        if run["leftovers"] and not run["has_hung"]:
            yield run, f"after the run (fault: {run['fault']}) remain: {run['leftovers']}"
