"""Each step of a workflow gives its documented result, unless a fault makes it fail with status 69 or 75."""

import re

from checker.history import Event, select_events
from checker.promises.queries import Violations, overlaps_outage, select_outages, was_refused_in_outage

UNAVAILABLE_STATUSES = (69, 75)


def describe_mismatch(step: Event) -> str | None:
    expected = step["expected"]
    if step["status"] not in expected["statuses"]:
        return f"status {step['status']}, expected {expected['statuses']}"
    if expected["stdout"] not in (None, step["stdout"]):
        return f"the output is {step['stdout'][:600]!r}, expected {expected['stdout'][:600]!r}"
    if absent_parts := [part for part in expected["stderr_parts"] if part not in step["stderr"]]:
        return f"standard error lacks {absent_parts}"
    if not re.search(expected["stderr_pattern"], step["stderr"]):
        return f"standard error does not match {expected['stderr_pattern']!r}"
    return None


def check_workflows(events: list[Event]) -> Violations:
    outages, faults = select_outages(events), select_events(events, "fault")
    for step in select_events(events, "step"):
        # A step that must reach a limit has a short --stall-timeout, which a single fault can expire sooner.
        may_be_unavailable = overlaps_outage(step, faults if 69 in step["expected"]["statuses"] else outages)
        is_excused = (step["status"] == 69 and may_be_unavailable) or was_refused_in_outage(step, outages)
        if (mismatch := describe_mismatch(step)) and not is_excused:
            yield step, f"{step['workflow']}, {step['step']}: {mismatch}: {step['stderr'][-600:]}"
    for event in select_events(events, "observation"):
        if event["actual"] != event["expected"]:
            yield (
                event,
                f"{event['workflow']}, {event['step']}: {event['actual']}, expected {event['expected']}",
            )
