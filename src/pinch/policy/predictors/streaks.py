"""Tells a plan that a reader follows from one that its reads fall into by chance."""

from pinch.model.access import Access
from pinch.policy.predictors.base import Priority
from pinch.policy.scheduler.plan import PROVEN_BLOCKS, TRUSTED_ACCURACY, Plan

MIN_STREAK = 4  # Random reads fall into any wide window now and then, but not so often in a row.
MAX_PIECE_COUNT = 3  # The first reads of a run are probably pieces of one read, and count once.
MAX_TABLE_COUNT = 1024
NO_STREAKS: dict[int, int] = {}


class Streaks:
    """How many of the last uncached reads of each stream, and of each file, a plan has named in a row."""

    def __init__(self) -> None:
        # The inner keys are the plans' id(), so that a plan that has ended is freed.
        self._by_stream: dict[int, dict[int, int]] = {}
        self._by_file: dict[int, dict[int, int]] = {}

    def select_plans(
        self, access: Access, plans: list[Plan], is_uncached: bool, run_read_count: int
    ) -> list[tuple[Plan, int]]:
        """Return those of `plans`, which name the read, that may match it, each with its streak.

        A match moves a plan's window, so chance matches would keep a plan fetching after its reader has left.
        """
        plans = [plan for plan in plans if plan.prediction.stream in (None, access.stream)]
        own = self._by_stream.get(access.stream, NO_STREAKS)
        of_file = self._by_file.get(access.file.ordinal, NO_STREAKS)
        is_piece = 1 < run_read_count <= MAX_PIECE_COUNT
        streaks = own.copy() if is_piece else {}  # A plan may not name the last bytes of a read.
        followed_priority: int = Priority.NONE
        for plan in plans:
            if own.get(id(plan), 0) >= MIN_STREAK and plan.accuracy > TRUSTED_ACCURACY:
                followed_priority = min(followed_priority, plan.prediction.priority)
        selected = []
        for plan in plans:
            key, prediction = id(plan), plan.prediction
            is_outranked = prediction.priority >= max(followed_priority, Priority.LOOKAHEAD)
            streak = own.get(key, 0) if is_outranked else max(own.get(key, 0), of_file.get(key, 0))
            streak = streaks[key] = max(streak + (not is_piece), 1)
            if prediction.priority == Priority.RUN_LENGTH:
                is_doubtful = run_read_count == 1 and streak < MIN_STREAK - 1
            elif prediction.priority == Priority.REPLAY and not prediction.knows_reuse:  # This run's trace.
                is_doubtful = streak < MIN_STREAK - 1 and plan.confirmed_count >= PROVEN_BLOCKS
            else:
                is_doubtful = is_outranked and streak == 1
            if not (is_doubtful and plan.confirmed_count):
                selected.append((plan, streak))
        if is_uncached:
            if len(self._by_stream) + len(self._by_file) > MAX_TABLE_COUNT:
                self._by_stream, self._by_file = {}, {}
            self._by_stream[access.stream] = self._by_file[access.file.ordinal] = streaks
        return selected
