"""The interface that predictors share."""

from collections.abc import Callable, Generator
from dataclasses import dataclass, field
from enum import IntEnum, auto
from typing import Protocol, TypeVar

from pinch.model.access import Access
from pinch.model.manifest import Manifest, PageMissingError
from pinch.policy.predictors.runs import RunTracker
from pinch.policy.predictors.traces import TraceLibrary
from pinch.policy.scheduler.plan import Plan, Prediction
from pinch.policy.scheduler.scheduler import Scheduler

Argument = TypeVar("Argument")
Result = TypeVar("Result")


class Priority(IntEnum):
    HINT = auto()
    REPLAY = auto()
    READ = auto()
    INDEX = auto()
    STRIDE = auto()
    TRANSFER = auto()
    SEQUENTIAL = auto()
    REGION = auto()


@dataclass
class Context:
    """One opened version, as its predictors see it."""

    manifest: Manifest  # A query raises PageMissingError, and starts loading the page, rather than block.
    traces: TraceLibrary
    scheduler: Scheduler
    file_id_base: int
    runs: RunTracker = field(default_factory=RunTracker)

    def start_plan(self, prediction: Prediction) -> Plan:
        return self.scheduler.start_plan(prediction, self.file_id_base)

    def has_confident_plan(self) -> bool:
        """Whether a pattern with strong evidence has predicted the last read, or has just started at it."""
        return any(
            plan.last_access_index == self.scheduler.access_index
            and plan.prediction.priority in (Priority.INDEX, Priority.STRIDE)
            and plan.prediction.ignores_source_accuracy
            and plan.credit
            for plan in self.scheduler.plans
        )


class Predictor(Protocol):
    def observe(self, access: Access, matched_plans: list[Plan]) -> None:
        """See a read that touches new blocks, with the plans that predicted it, and start or cancel plans."""


def is_covered(matched_plans: list[Plan], priority: Priority) -> bool:
    """Whether a trusted plan that precedes `priority` predicted the read."""
    return any(
        plan.is_trusted and plan.has_explained_read and plan.prediction.priority < priority
        for plan in matched_plans
    )


def wait_for_pages(query: Callable[[Argument], Result], argument: Argument) -> Generator[None, None, Result]:
    """In a prediction's generator, run a manifest query, yielding None until its pages are loaded."""
    while True:
        try:
            return query(argument)
        except PageMissingError:
            pass
        yield None
