"""Tells a plan that a reader follows from one that its reads fall into by chance."""

from pinch.model.access import Access
from pinch.policy.predictors.base import Priority
from pinch.policy.scheduler.plan import TRUSTED_ACCURACY, Plan

MIN_STREAK = 4  # Random reads fall into any wide window now and then, but not so often in a row.
MAX_TABLE_COUNT = 1024
NO_STREAKS: dict[int, int] = {}


class Streaks:
    """How many of the last uncached reads of each stream, and of each file, a plan has named in a row."""

    def __init__(self) -> None:
        # The inner keys are the plans' id(), so that a plan that has ended is freed.
        self._by_stream: dict[int, dict[int, int]] = {}
        self._by_file: dict[int, dict[int, int]] = {}

    def select_plans(
        self, access: Access, plans: list[Plan], is_uncached: bool, is_continuation: bool
    ) -> list[tuple[Plan, int]]:
        """Return those of `plans`, which name the read, that may match it, each with its streak.

        A match moves a plan's window, so chance matches would keep a plan fetching after its reader has left.
        """
        own = self._by_stream.get(access.stream, NO_STREAKS)
        of_file = self._by_file.get(access.file.ordinal, NO_STREAKS)
        streaks = own.copy() if is_continuation else {}  # A plan may not name the last bytes of a read.
        followed_priority = Priority.NONE
        for plan in plans:
            if own.get(id(plan), 0) >= MIN_STREAK and plan.accuracy > TRUSTED_ACCURACY:
                followed_priority = min(followed_priority, plan.prediction.priority)
        selected = []
        for plan in plans:
            key, priority = id(plan), plan.prediction.priority
            own_streak = own.get(key, 0)
            streak = streaks[key] = 1 + (
                own_streak if followed_priority <= priority else max(own_streak, of_file.get(key, 0))
            )
            if priority == Priority.RUN_LENGTH:
                is_doubtful = not is_continuation and streak < MIN_STREAK - 1
            else:
                is_doubtful = streak == 1 and priority >= max(followed_priority, Priority.LOOKAHEAD)
            if not (is_doubtful and plan.confirmed_count):
                selected.append((plan, streak))
        if is_uncached:
            if len(self._by_stream) + len(self._by_file) > MAX_TABLE_COUNT:
                self._by_stream, self._by_file = {}, {}
            self._by_stream[access.stream] = self._by_file[access.file.ordinal] = streaks
        return selected
