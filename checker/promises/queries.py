"""Queries on a history that several checks share."""

import re
from collections.abc import Iterator

from checker.history import Event, select_events

Violations = Iterator[tuple[Event, str]]


def select_operations(run: Event, name: str) -> list[list]:
    return [operation[1:] for operation in run["operations"] if operation[0] == name]


def get_pinned_version(run: Event) -> str | None:
    """Return the version that the analysis was given, or None if it never started."""
    return next((version for _, version, *_ in select_operations(run, "start")), None)


def get_identity(run: Event) -> str | None:
    return next((identity for (identity,) in select_operations(run, "identity")), None)


def split_version(version: str) -> tuple[str, int]:
    dataset, _, number = version.partition("@")
    return dataset, int(number)


def select_acknowledged(events: list[Event]) -> list[Event]:
    return [publish for publish in select_events(events, "publish") if publish["version"]]


def select_possible_deletions(events: list[Event]) -> list[Event]:
    """Return the deletions that may have taken effect: all but those refused for a run or a tag."""
    return [
        deletion
        for deletion in select_events(events, "delete")
        if deletion["status"] == 0 or not re.search("--force|is tagged", deletion["stderr"])
    ]


def was_killed(run: Event) -> bool:
    """Return whether the checker killed a process that `run` depends on."""
    is_fatal = run["fault"] in ("child", "run_agent") and run["was_injected"]
    return is_fatal or run["has_lost_agent"] or was_launcher_killed(run)


def was_launcher_killed(run: Event) -> bool:
    return run["was_injected"] and run["fault"] in ("launcher", "memory_cache")


def has_completed_writes(run: Event) -> bool:
    return bool(select_operations(run, "written")) and (run["status"] == 0 or was_launcher_killed(run))


def is_tag_reference(reference: str) -> bool:
    return "@" in reference and not reference.partition("@")[2].isdigit()


def select_outages(events: list[Event]) -> list[Event]:
    return [fault for fault in select_events(events, "fault") if fault["is_outage"]]


def overlaps_outage(event: Event, outages: list[Event]) -> bool:
    return any(outage["start"] < event["end"] and event["start"] < outage["end"] for outage in outages)


def is_unconfirmed_revocation(event: Event) -> bool:
    """Every replica has such a revocation, but a storage node may lack it."""
    return event["status"] == 69 and "storage node(s) have not confirmed" in event["stderr"]


def list_fault_nodes(fault: Event) -> list[str]:
    return fault.get("nodes") or [fault.get("node")]


def list_unconfirmed_nodes(revocation: Event) -> list[str]:
    return re.search(r"have not confirmed: (.*?)\.(?:\s|$)", revocation["stderr"])[1].split(", ")


def was_refused_in_outage(event: Event, outages: list[Event]) -> bool:
    """Status 75 is documented for an admission that no replica answers."""
    is_silent = event["status"] == 75 and "has not answered" in event["stderr"]
    return is_silent and overlaps_outage(event, outages)
