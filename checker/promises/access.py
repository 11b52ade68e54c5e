"""A token works until it is revoked, and never afterwards."""

from checker.history import Event, select_events
from checker.promises.queries import (
    Violations,
    is_unconfirmed_revocation,
    overlaps_outage,
    select_outages,
    was_refused_in_outage,
)

REFUSED_STATUS = 77


def check_revocation(events: list[Event]) -> Violations:
    revocations = {event["token"]: event for event in select_events(events, "revocation")}
    outages = select_outages(events)
    for use in select_events(events, "token_use"):
        revocation = revocations.get(use["token"])
        if not revocation or use["end"] < revocation["start"]:
            expected = {0}
        else:
            is_recorded = revocation["status"] == 0 or is_unconfirmed_revocation(revocation)
            expected = {REFUSED_STATUS} if is_recorded else {0, REFUSED_STATUS}
        if was_refused_in_outage(use, outages):
            continue
        if use["status"] not in expected | ({69} if overlaps_outage(use, outages) else set()):
            yield (
                use,
                f"{use['token']} got status {use['status']}, expected {expected}: {use['stderr'][-600:]}",
            )
