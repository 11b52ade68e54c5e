"""A tag is a register: it names one version, which is the last one that a client gave it."""

import math
from collections import defaultdict

from checker.history import Event, select_events
from checker.promises.queries import Violations, get_pinned_version, is_tag_reference

REFUSED_STATUSES = (1, 2)


def list_possible_targets(writes: list[Event], read: Event) -> set[str | None]:
    """Return the values of the writes that no acknowledged write had superseded when `read` started."""
    last_start = max(
        (w["start"] for w in writes if w["status"] == 0 and w["end"] < read["start"]), default=None
    )
    targets = {None} if last_start is None else set()
    for write in writes:
        end = write["end"] if write["status"] == 0 else math.inf  # It may still take effect.
        if write["start"] < read["end"] and end >= (last_start or 0):
            targets.add(write["version"])
    return targets


def check_tags(events: list[Event]) -> Violations:
    writes = defaultdict(list)
    for write in select_events(events, "tag"):
        if write["status"] in REFUSED_STATUSES:
            continue
        claims = {other["version"] for other in writes[write["reference"]] if other["status"] == 0}
        is_claim = write["status"] == 0 and write["version"] and "--force" not in write["arguments"]
        if is_claim and claims - {write["version"]}:
            yield write, f"{write['reference']} was given to {write['version']} and to {claims}"
        writes[write["reference"]].append(write)
    reads = [
        (run, run["reference"], [get_pinned_version(run)])
        for run in select_events(events, "run")
        if is_tag_reference(run["reference"]) and get_pinned_version(run)
    ]
    for listing in select_events(events, "listing"):
        if listing["entries"] is not None:
            targets = {name: [] for name in writes if name.startswith(f"{listing['dataset']}@")}
            for entry in listing["entries"]:
                for tag in entry["tags"]:
                    targets.setdefault(f"{listing['dataset']}@{tag}", []).append(entry["version"])
            reads += [(listing, reference, versions or [None]) for reference, versions in targets.items()]
    for read, reference, versions in reads:
        expected = list_possible_targets(writes[reference], read)
        if len(versions) > 1 or versions[0] not in expected:
            yield read, f"{reference} names {versions}, expected one of {expected}"
