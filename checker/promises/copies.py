"""Writes through the mount, exports, `verify` and `diff` agree with a local copy of the source tree."""

import itertools
import json
import stat
import zlib
from functools import cache
from pathlib import PurePosixPath

from checker.disks import DISK_FAULT_KINDS
from checker.faults import THREE_COPY_KINDS
from checker.history import Event, select_events
from checker.promises.queries import (
    Violations,
    has_completed_writes,
    overlaps_outage,
    select_acknowledged,
    select_operations,
    select_outages,
    select_possible_deletions,
)
from checker.trees import DIRECTORY_MODE, EMPTY_DIRECTORY, TreeKey, generate_tree

# A second node is stopped after a disk's repair.
MULTIPLE_NODE_FAULTS = ("machine", *DISK_FAULT_KINDS, *THREE_COPY_KINDS)


def check_overlay(events: list[Event]) -> Violations:
    for run in select_events(events, "run"):
        if run["pattern"] == "writes" and has_completed_writes(run):
            for actual, expected in itertools.zip_longest(
                select_operations(run, "write"), run["expected_writes"]
            ):
                if actual != expected:
                    yield run, f"seed {run['seed']}: {actual} on the mount, {expected} on the local copy"
                    break


@cache
def describe_source(tree: str) -> dict[str, list]:
    """Return what `describe_tree` returns for a copy of `tree`."""
    files = generate_tree(TreeKey.parse(tree))
    directories = {EMPTY_DIRECTORY} | {str(p) for path in files for p in PurePosixPath(path).parents[:-1]}
    entries = {path: [stat.filemode(stat.S_IFDIR | DIRECTORY_MODE)] for path in directories}
    for path, file in files.items():
        mode = stat.filemode(stat.S_IFREG | file.mode)
        entries[path] = [mode, len(file.content), file.modification_time_ns, zlib.crc32(file.content)]
    return entries


def list_changes(old: dict[str, list], new: dict[str, list]) -> set[tuple[str, str]]:
    """The source's modes and times are functions of its content, so no change is of metadata alone."""
    return {
        ("added" if path not in old else "removed" if path not in new else "modified", path)
        for path in old.keys() | new.keys()
        if old.get(path) != new.get(path)
    }


def is_affected(node: str, fault: Event) -> bool:
    """`node` is the name of a storage node, or the address of a metadata replica."""
    if fault["is_outage"] or "node" not in fault or node in (fault["node"], fault.get("address")):
        return True
    return fault["target"] == "storage" and fault["fault"] in MULTIPLE_NODE_FAULTS


def check_copies(events: list[Event]) -> Violations:
    trees = {publish["version"]: publish["tree"] for publish in select_acknowledged(events)}
    outages, deletions = select_outages(events), select_possible_deletions(events)
    all_faults = select_events(events, "fault")
    for event in events:
        kind = event["kind"]
        if kind not in ("export", "verify", "diff") or event["was_killed"]:
            continue
        status, entries = event["status"], event["entries"]
        sources = [describe_source(trees[version]) for version in event["versions"]]
        is_deleted = any(d["version"] in event["versions"] and d["start"] < event["end"] for d in deletions)
        if status in (2, 69) and (is_deleted or (status == 69 and overlaps_outage(event, outages))):
            continue
        differences, expected_statuses = set(), {0}
        if kind == "verify":
            result = json.loads(event["stdout"] or "{}")
            replicas = result if entries is None else result.get("replicas", {})
            counts, unchecked_nodes = replicas.get("counts", {}), replicas.get("unchecked_nodes", {})
            is_equal = entries is None or entries == sources[0]
            faults = [fault for fault in all_faults if overlaps_outage(event, [fault])]
            if status == 0 and ("counts" if entries is None else "is_equal") not in result:
                yield event, f"verify exits with status 0 without a report: {event['stdout'][:400]!r}"
                continue
            if counts.get("lost") and not is_deleted:
                yield event, f"verify reports a loss: {event['stdout'][:400]} {event['stderr'][-400:]}"
            elif any(counts.values()) and not is_deleted and not faults:
                yield event, f"verify reports a bad replica without a fault: {event['stdout'][:400]}"
            for node, error in unchecked_nodes.items():
                if not any(is_affected(node, fault) for fault in faults):
                    yield event, f"verify did not check {node}, which had no fault: {error}"
            if result and entries is not None and result["is_equal"] != is_equal:
                yield event, f"verify misjudges the directory: {event['stdout'][:400]}"
            is_unavailable = counts.get("lost") or unchecked_nodes
            expected_statuses = {69 if is_unavailable else int(not is_equal or any(counts.values()))}
        elif kind == "export" and status == 0:
            differences = list_changes(sources[0], entries)
        elif status == 0:
            changes = {
                (change["change"], change["path"]) for change in json.loads(event["stdout"])["changes"]
            }
            differences = changes ^ list_changes(*sources)
        if differences or status not in expected_statuses:
            yield (
                event,
                f"{event['arguments']}: status {status}, expected {expected_statuses}; "
                f"differences from the source: {sorted(differences)[:3]}; {event['stderr'][-400:]}",
            )
