"""The names and shares of the datasets of a run that mounts several."""

import re

import msgspec

from pinch.common.errors import UsageError
from pinch.model.names import parse_reference
from pinch.policy.scheduler.budget import MIN_BUDGET_BYTES
from pinch.worker.ipc.settings import AgentSettings


def get_data_variable(reference: str) -> str:
    return "PINCH_DATA_" + re.sub(r"\W", "_", parse_reference(reference)[0]).upper()


def get_named_placeholder(reference: str) -> str:
    return f"{{data:{parse_reference(reference)[0]}}}"


def check_references(references: list[str]) -> None:
    """Raise UsageError unless all are valid and have distinct variables."""
    owners: dict[str, str] = {}
    for reference in references:
        if (variable := get_data_variable(reference)) in owners:
            raise UsageError(
                f"one run cannot mount both {owners[variable]} and {reference}: each would be ${variable}"
            )
        owners[variable] = reference


def divide_background_budget(settings: AgentSettings, mount_count: int) -> AgentSettings:
    """Return the settings of the agent that each mount starts if it outlives the run."""
    if settings.budget_bytes is None:
        return settings
    budget_bytes = max(settings.budget_bytes // mount_count, MIN_BUDGET_BYTES)
    return msgspec.structs.replace(settings, budget_bytes=budget_bytes)
