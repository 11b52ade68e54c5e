"""Promise 1: acknowledged versions stay, deleted ones stay deleted, and a number names one tree."""

from collections import defaultdict

from checker.history import Event, select_events
from checker.promises.queries import (
    Violations,
    get_identity,
    get_pinned_version,
    is_tag_reference,
    select_acknowledged,
    select_possible_deletions,
    split_version,
)


def check_durability(events: list[Event]) -> Violations:
    publishes, deletions = select_acknowledged(events), select_possible_deletions(events)

    def list_required_versions(dataset: str, event: Event) -> set[str]:
        saved = {p["version"] for p in publishes if p["end"] < event["start"]}
        deleted = {d["version"] for d in deletions if d["start"] < event["end"]}
        return {version for version in saved - deleted if split_version(version)[0] == dataset}

    def list_deleted_versions(event: Event) -> set[str]:
        return {d["version"] for d in deletions if d["status"] == 0 and d["end"] < event["start"]}

    for listing in select_events(events, "listing"):
        if listing["status"] in (0, 2):  # With 2, the dataset does not exist.
            listed = {entry["version"] for entry in listing["entries"] or []}
            if lost := list_required_versions(listing["dataset"], listing) - listed:
                yield listing, f"acknowledged versions are not listed: {sorted(lost)}"
            if resurrected := listed & list_deleted_versions(listing):
                yield listing, f"deleted versions are listed: {sorted(resurrected)}"
    for repair in select_events(events, "disk_repair"):
        if not repair["is_repaired"]:
            seconds = repair["end"] - repair["start"]
            yield (
                repair,
                f"{seconds:.0f} s after the fault {repair['fault']}, the status has {repair['entry']}",
            )
    for run in select_events(events, "run"):
        version = get_pinned_version(run)
        if run["phase"] == "audit" and run["status"] != 0:
            yield run, f"{run['reference']} is not whole: status {run['status']}: {run['stderr'][-600:]}"
        if version in list_deleted_versions(run):
            yield run, f"the deleted version {version} was admitted"
        if version and "@" not in run["reference"]:
            required = list_required_versions(run["reference"], run)
            if newer := [other for other in required if split_version(other) > split_version(version)]:
                yield run, f"the latest version resolved to {version} after {newer} were acknowledged"


def check_version_numbers(events: list[Event]) -> Violations:
    publishes = select_acknowledged(events)
    claims = [(publish, "tree", publish["version"], publish["tree"]) for publish in publishes]
    attempted_trees = {publish["tree"] for publish in select_events(events, "publish")}
    for listing in select_events(events, "listing"):
        claims += [(listing, "digest", e["version"], e["manifest_digest"]) for e in listing["entries"] or []]
    for run in select_events(events, "run"):
        if not (version := get_pinned_version(run)):
            continue
        reference = run["reference"]
        if reference not in (version, split_version(version)[0]) and not is_tag_reference(reference):
            yield run, f"{reference} resolved to {version}"
        if identity := get_identity(run):
            claims.append((run, "tree", version, identity))
            if identity not in attempted_trees:
                yield run, f"{version} holds the tree {identity!r}, which nobody published"
        if run["report"] and run["report"]["manifest_digest"]:
            claims.append((run, "digest", version, run["report"]["manifest_digest"]))
    values_by_version, versions_by_value = defaultdict(set), defaultdict(set)
    for event, name, version, value in claims:
        values, versions = values_by_version[name, version], versions_by_value[value]
        if values and value not in values:
            yield event, f"{version} has the {name} {value!r} and also {sorted(values)}"
        if versions and version not in versions:
            yield event, f"{version} duplicates {sorted(versions)}: both have the {name} {value!r}"
        values.add(value)
        versions.add(version)
