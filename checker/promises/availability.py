"""Promise 3 and the fault model: a failure needs a cause, is reported, and leaves nothing behind."""

from checker.history import Event, select_events
from checker.promises.queries import (
    Violations,
    get_pinned_version,
    is_unconfirmed_revocation,
    list_fault_nodes,
    list_unconfirmed_nodes,
    overlaps_outage,
    select_operations,
    select_outages,
    select_possible_deletions,
    was_killed,
    was_launcher_killed,
    was_refused_in_outage,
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
        # Libraries take an absent path for a chunk of fill values. A mount's paths vanish with the mount.
        if run["interface"] not in ("mount", "mmap") and any("FileNotFoundError" in e for (e,) in errors):
            yield run, f"a path of the version is reported as absent: {errors[:1]}"
        if run["has_hung"] or was_launcher_killed(run) or not get_pinned_version(run):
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
    outages = select_outages(events)
    deletions = select_possible_deletions(events)

    def may_fail(run: Event) -> bool:
        version = get_pinned_version(run)
        earlier = [
            d for d in deletions if d["version"] == (version or run["reference"]) and d["start"] < run["end"]
        ]
        has_short_timeout = run["stall_timeout"] < SUFFICIENT_STALL_TIMEOUT_SECONDS
        if version:
            return has_short_timeout or was_killed(run) or any("--force" in d["arguments"] for d in earlier)
        may_be_unavailable = has_short_timeout or overlaps_outage(run, outages) or run["has_lost_agent"]
        causes = {2: bool(earlier), 69: may_be_unavailable, 75: run["max_fetch_bytes"]}
        return bool(causes.get(run["status"])) or was_refused_in_outage(run, outages)

    for event in events:
        kind = event["kind"]
        if kind == "recovery_failure":
            yield event, f"the cluster did not recover: {event['message']}"
        elif event.get("has_hung"):
            yield event, f"the {kind} hung: {event['stderr'][-600:]}"
        elif kind == "run" and event["status"] != 0 and event["phase"] == "load" and not may_fail(event):
            yield event, f"the run failed with status {event['status']}: {event['stderr'][-600:]}"
        elif kind == "revocation" and is_unconfirmed_revocation(event):
            for name in list_unconfirmed_nodes(event):
                faults = [
                    fault for fault in select_events(events, "fault") if name in list_fault_nodes(fault)
                ]
                if not overlaps_outage(event, faults + outages):
                    yield event, f"{name} had no fault, but has not confirmed: {event['stderr'][-600:]}"
        elif kind in ("publish", "listing", "token_creation", "revocation") and event["status"] != 0:
            if not event["was_killed"] and not overlaps_outage(event, outages):
                yield event, f"the {kind} failed with status {event['status']}: {event['stderr'][-600:]}"
        elif kind == "tag" and event["status"] not in (0, 1, 2) and not overlaps_outage(event, outages):
            yield event, f"the tag failed with status {event['status']}: {event['stderr'][-600:]}"
        elif kind in ("gc", "delete") and event["status"] == 69 and not overlaps_outage(event, outages):
            yield event, f"the {kind} failed with status 69: {event['stderr'][-600:]}"
        elif kind not in ("run", "session") and "Traceback" in event.get("stderr", ""):
            yield event, f"the {kind} crashed: {event['stderr'][-600:]}"


def check_cleanup(events: list[Event]) -> Violations:
    for event in events:
        if event.get("leftovers") and not event.get("has_hung"):
            yield (
                event,
                f"after the {event['kind']} (fault: {event.get('fault')}) remain: {event['leftovers']}",
            )
