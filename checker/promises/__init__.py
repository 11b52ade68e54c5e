"""Checks a history against each promise. A check yields (event, message) for every violation."""

from checker.history import Event
from checker.promises import (
    access,
    availability,
    budget,
    content,
    copies,
    sessions,
    tags,
    versions,
    workflows,
)

CHECKS = {
    "durability": versions.check_durability,
    "version numbers": versions.check_version_numbers,
    "content": content.check_content,
    "failure reporting": availability.check_failure_reporting,
    "sessions": sessions.check_sessions,
    "availability": availability.check_availability,
    "cleanup": availability.check_cleanup,
    "budget": budget.check_budget,
    "fetch limit": budget.check_fetch_limit,
    "sharing": budget.check_sharing,
    "overlay": copies.check_overlay,
    "copies": copies.check_copies,
    "tags": tags.check_tags,
    "revocation": access.check_revocation,
    "workflows": workflows.check_workflows,
}


def find_violations(events: list[Event]) -> list[str]:
    return [
        f"{name}: {event['line']}: {message}"
        for name, check in CHECKS.items()
        for event, message in check(events)
    ]
