"""When a search may run. Misses pay for its CPU time, and only new steps justify repeating it."""

from enum import Enum, auto

# A miss earns as much search time as it has cost. That share halves after FAILURE_SECONDS without a result.
MAX_CREDIT_SECONDS = 0.4
RESULT_CREDIT_SECONDS = 0.1
FAILURE_SECONDS = 1
MAX_PASS_INTERVAL = 256  # In missed steps.
EAGER_CHECK_COUNT = 8


class PassKind(Enum):
    CONTAINERS = auto()
    RAW = auto()
    OTHER = auto()
    WIDE = auto()


# The later kinds cost more and find less.
FIRST_PASS_COUNTS = {PassKind.CONTAINERS: 0, PassKind.RAW: 2, PassKind.OTHER: 8, PassKind.WIDE: 24}
INTERVAL_MULTIPLES = {PassKind.CONTAINERS: 1, PassKind.RAW: 2, PassKind.OTHER: 8, PassKind.WIDE: 8}


class SearchBudget:
    def __init__(self) -> None:
        self._credit_seconds = self._failed_seconds = 0.0
        self._miss_count = 0  # Missed steps without a cursor, since the last reset.
        self._next_pass_counts: dict[PassKind, int] = {}
        self._check_count = self._skipped_check_count = 0
        self._reset_passes()

    @property
    def has_credit(self) -> bool:
        return self._credit_seconds > 0

    @property
    def is_first_pass(self) -> bool:
        return not self._next_pass_counts[PassKind.CONTAINERS]

    def add_misses(self, seconds: float, has_new_step: bool) -> None:
        share = 1 / (1 + (self._failed_seconds / FAILURE_SECONDS) ** 4)
        self._credit_seconds = min(self._credit_seconds + share * seconds, MAX_CREDIT_SECONDS)
        self._miss_count += has_new_step

    def charge_time(self, seconds: float) -> None:
        self._credit_seconds -= seconds
        self._failed_seconds += seconds

    def add_new_kind(self) -> None:
        """Earlier failures say little about a kind of space that has not been searched."""
        self._credit_seconds, self._failed_seconds = MAX_CREDIT_SECONDS, self._failed_seconds / 2
        self._check_count = 0
        self._reset_passes()

    def add_result(self, is_conclusive: bool) -> None:
        self._check_count = 0
        if is_conclusive:
            self._credit_seconds, self._failed_seconds = max(self._credit_seconds, RESULT_CREDIT_SECONDS), 0
            self._reset_passes()
            self._next_pass_counts[PassKind.CONTAINERS] += (
                1  # Other readers' misses may have the same result.
            )

    def is_pass_due(self, kind: PassKind) -> bool:
        return self._miss_count >= self._next_pass_counts[kind]

    def start_pass(self, kind: PassKind) -> None:
        """The pass over containers starts after 0, 4, 12 and 52 missed steps, and then after every 256."""
        interval = min(self._miss_count**2 // 4 + 4, MAX_PASS_INTERVAL)
        self._next_pass_counts[kind] = self._miss_count + INTERVAL_MULTIPLES[kind] * interval

    def start_check(self) -> bool:
        """Return whether to look for a missed step in the sequences that are already known."""
        self._skipped_check_count += 1
        if self._skipped_check_count <= (self._check_count // EAGER_CHECK_COUNT) ** 2:
            return False
        self._check_count, self._skipped_check_count = self._check_count + 1, 0
        return self._credit_seconds > -MAX_CREDIT_SECONDS

    def _reset_passes(self) -> None:
        self._miss_count = 0
        self._next_pass_counts = FIRST_PASS_COUNTS.copy()
