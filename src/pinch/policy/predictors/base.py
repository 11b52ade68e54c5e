"""The interface of a predictor: a function from a read and the history before it to proposals."""

from collections.abc import Callable, Generator, Iterator
from enum import IntEnum, auto
from typing import NamedTuple, Protocol, TypeVar

from pinch.model.access import Access
from pinch.model.manifest import PageMissingError
from pinch.policy.scheduler.plan import Plan, Prediction

Argument = TypeVar("Argument")
Result = TypeVar("Result")

MAX_INITIAL_BLOCKS = 384  # Of a guess from a pattern.


class Priority(IntEnum):
    """Plans up to LOOKAHEAD follow a known sequence. The others are guesses from a pattern."""

    HINT = auto()
    REPLAY = auto()
    READ = auto()
    LOOKAHEAD = auto()
    SHIFT = auto()
    SUBSTITUTION = auto()
    RUN_LENGTH = auto()
    DENSITY = auto()
    NONE = auto()


class Observation(NamedTuple):
    """A read of blocks that were not among the most recently read."""

    access: Access
    is_absent: bool  # A block was neither cached nor on its way.
    is_cached: bool  # Every block had been read before and was kept in memory.
    plans: list[Plan]  # Those that predicted it. Only the arbiter changes a plan.
    priority: int  # Of the first plan that named all its uncached blocks and can be relied on.
    may_search: bool  # Recent searches for a pattern have repaid their CPU time.
    is_on_disk: bool = False  # A block had to be loaded from the disk tier.
    is_costly: bool = False  # It is absent, or only plans that waste most of their blocks have named it.


class Retention(NamedTuple):
    """A proposal to fetch a chunk over an idle link and keep it, or with `is_released` to stop keeping it."""

    source: str
    ordinal: int
    offset: int
    length: int
    is_released: bool = False


Proposals = Iterator[Prediction | Retention]


class Predictor(Protocol):
    priority: Priority  # It does not see the reads that a plan of an earlier priority explains.

    def propose_plans(self, read: Observation) -> Proposals: ...


def wait_for_pages(query: Callable[[Argument], Result], argument: Argument) -> Generator[None, None, Result]:
    """In a prediction's generator, run a manifest query, yielding None until its pages are loaded."""
    while True:
        try:
            return query(argument)
        except PageMissingError:
            pass
        yield None
