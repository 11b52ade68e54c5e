"""Promise 3 without a launcher: a reader sees an error only if an exit status reports it."""

import signal

from checker.history import Event, select_events
from checker.promises.queries import (
    Violations,
    overlaps_outage,
    select_operations,
    select_outages,
    was_refused_in_outage,
)

KILLED = -signal.SIGKILL
# The owner's status, by client and fault. Readers finish without an error, unless they are listed below.
STATUSES = {
    ("mounts", "command"): KILLED,
    ("mounts", "server"): 69,
    ("mounts", "server_and_command"): KILLED,
    ("background", "failed_analysis"): 3,
    ("background", "max_fetch"): 69,
    ("background", "launcher"): KILLED,
    ("background", "timeout"): 74,
    ("scripts", "agent"): KILLED,  # By the worker whose read has failed.
    ("scripts", "max_fetch"): KILLED,
}
# Readers may get errors.
FATAL_FAULTS = {
    ("background", "max_fetch"),
    ("background", "launcher"),
}
# Readers get no error, and may be killed before they finish.
BLOCKING_FAULTS = {
    ("background", "timeout"),
    ("mounts", "server"),
    ("mounts", "server_and_command"),
    ("scripts", "agent"),
    ("scripts", "max_fetch"),
}


def has_failed_admission(session: Event, outages: list[Event]) -> bool:
    """Whether the status reports that an outage kept a reader from opening the version."""
    is_ended_script = (session["client"], session["status"]) == ("scripts", KILLED) and (
        "the run failed" in session["stderr"]
    )
    is_unavailable = (session["status"] == 69 or is_ended_script) and overlaps_outage(session, outages)
    if not (is_unavailable or was_refused_in_outage(session, outages)):
        return False
    if not select_operations(session, "read"):
        return True
    # A script's workers ask in turn, so the second may be admitted once the outage has ended.
    return (
        session["client"] == "scripts"
        and len(select_operations(session, "identity")) < session["reader_count"]
        and "no metadata replica is available" in session["stderr"]
    )


def check_sessions(events: list[Event]) -> Violations:
    outages = select_outages(events)
    for session in select_events(events, "session"):
        case = session["client"], session["fault"] if session["was_injected"] else None
        status, errors = session["status"], select_operations(session, "error")
        is_complete = len(select_operations(session, "end")) == session["reader_count"] and not errors
        if session["has_hung"] or has_failed_admission(session, outages):
            continue
        description = f"{case}, status {status}"
        if session.get("is_agent_missing"):
            yield session, f"{description}: no agent was found to kill or to check for a leak"
        if errors and case not in FATAL_FAULTS:
            yield session, f"{description}: a reader got {errors[0]}"
        elif not is_complete and case not in FATAL_FAULTS | BLOCKING_FAULTS:
            yield session, f"{description}: a reader did not finish: {session['stderr'][-600:]}"
        # A script may have finished before its agent was killed.
        elif status != STATUSES.get(case, 0) and not (status == 0 and is_complete and case[0] == "scripts"):
            yield session, f"{description}, expected {STATUSES.get(case, 0)}: {session['stderr'][-600:]}"
        elif is_complete and "max_fetch" in (case[1] or ""):
            yield session, f"{description}: the readers passed the limit"
