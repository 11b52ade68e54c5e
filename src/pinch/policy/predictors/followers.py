"""Confirms the reads of streams that follow a proven sequence, at a third of the cost of the predictors.

Such a read only retires its entries. The arbiter scores the plans at every SCORING_INTERVAL-th read, and the
history gets the stream's last reads once the sequence no longer explains one (journal/small-transfers.md).
"""

from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field

from pinch.model.access import Access
from pinch.policy.predictors.base import Observation, Priority
from pinch.policy.predictors.history import MAX_WHOLE_FILE_BYTES
from pinch.policy.scheduler.plan import Plan
from pinch.policy.scheduler.scheduler import Scheduler
from pinch.policy.scheduler.streams import MAX_STREAM_COUNT
from pinch.policy.scheduler.tracker import NewBlocks

MIN_EXPLAINED_READ_COUNT = 8
MIN_CONFIRMED_BLOCKS = 64
SCORING_INTERVAL = 16
MAX_UNSCORED_BLOCKS = 128
MAX_UNEXPLAINED_COUNT = 3  # Of consecutive cached reads, such as those of a file's index.


@dataclass(slots=True)
class Follower:
    plans: list[Plan]  # Those that matched its last scored read.
    unscored_count: int = 0  # Its reads since then, and their uncached blocks.
    unscored_blocks: int = 0
    unexplained_count: int = 0
    accesses: deque[Access] = field(default_factory=lambda: deque(maxlen=SCORING_INTERVAL))


def names_read(plan: Plan, blocks: NewBlocks) -> bool:
    return plan.names_blocks(*next(iter(blocks.masks.items())))


class Followers(dict[int, Follower]):
    """The followers by stream."""

    def __init__(self, scheduler: Scheduler) -> None:
        self._scheduler = scheduler
        self._explained_counts: dict[int, int] = {}  # Of consecutive reads, by stream.

    def confirm_read(self, follower: Follower, access: Access, blocks: NewBlocks) -> bool:
        """Return False if the arbiter must score the read."""
        if (
            blocks.is_absent
            or blocks.is_on_disk
            or follower.unscored_count >= SCORING_INTERVAL
            or follower.unscored_blocks >= MAX_UNSCORED_BLOCKS
            or access.file.entry.size <= MAX_WHOLE_FILE_BYTES
            or (len(follower.plans) > 1 and not all(names_read(plan, blocks) for plan in follower.plans))
            or not self._scheduler.confirm_plans(follower.plans, blocks, access.time)
        ):
            return False
        follower.unscored_count += 1
        follower.unexplained_count = 0
        follower.unscored_blocks += blocks.uncached_count
        return True

    def record_scored_read(self, read: Observation) -> Sequence[Access]:
        """If the read ends its stream's time as a follower, return the reads that the history lacks."""
        stream, counts = read.access.stream, self._explained_counts
        follower = self.get(stream)
        if follower and read.is_cached and read.priority > Priority.LOOKAHEAD:
            follower.unexplained_count += 1
            if follower.unexplained_count <= MAX_UNEXPLAINED_COUNT:
                return ()
        # A stream that leaves a replay needs an alignment, and predictors of whole files need every read.
        has_left = follower and any(
            plan.prediction.priority == Priority.REPLAY and plan not in read.plans for plan in follower.plans
        )
        if (
            has_left
            or read.priority > Priority.LOOKAHEAD
            or read.access.file.entry.size <= MAX_WHOLE_FILE_BYTES
        ):
            counts.pop(stream, None)
            return self.pop(stream).accesses if follower else ()
        if follower:
            follower.plans = read.plans
            follower.unscored_count = follower.unscored_blocks = follower.unexplained_count = 0
            return ()
        if len(counts) >= MAX_STREAM_COUNT:
            counts.clear()
            self.clear()
        count = counts[stream] = counts.get(stream, 0) + 1
        if count >= MIN_EXPLAINED_READ_COUNT and read.plans[0].confirmed_count >= MIN_CONFIRMED_BLOCKS:
            for other in self.values():  # A plan that has ended must not keep its entries.
                other.plans = [plan for plan in other.plans if plan.is_active]
            self[stream] = Follower(read.plans)
        return ()
