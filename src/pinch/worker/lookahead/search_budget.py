"""When a search may run. Misses pay for its CPU time, and only new steps justify repeating it."""

import math
from enum import Enum, auto

MAX_CREDIT_SECONDS = 0.4
RESULT_CREDIT_SECONDS = MAX_DEBT_SECONDS = 0.1
# A miss earns as much search time as it has cost. That share halves after this long without a result, and
# sooner if the stacks are known, since a scan then rarely finds more than they lead to.
FAILURE_SECONDS, FAILURE_SECONDS_WITH_STACKS = 1, 0.15
MIN_SHARE = 1 / 32
MAX_PASS_INTERVAL = 256  # In missed steps.
EAGER_CHECK_COUNT, MAX_CHECK_INTERVAL = 16, 16


class PassKind(Enum):
    REACHABLE = auto()
    CONTAINERS = auto()
    RAW = auto()
    OTHER = auto()


# In missed steps. The later kinds cost more and find less.
FIRST_PASS_COUNTS = dict(zip(PassKind, (math.inf, 0, 2, 8), strict=True))
FIRST_PASS_COUNTS_WITH_STACKS = dict(zip(PassKind, (0, 16, 6, 20), strict=True))
INTERVAL_MULTIPLES = dict(zip(PassKind, (1, 1, 2, 8), strict=True))


class CheckBackoff:
    """Admits the first checks after a reset, and then checks at growing intervals."""

    def __init__(self, eager_count: int) -> None:
        self._eager_count = eager_count
        self._check_count = self._skipped_count = 0

    def start_check(self) -> bool:
        self._skipped_count += 1
        if self._skipped_count <= min((self._check_count // self._eager_count) ** 2, MAX_CHECK_INTERVAL):
            return False
        self._check_count, self._skipped_count = self._check_count + 1, 0
        return True

    def reset(self) -> None:
        self._check_count = 0


class SearchBudget:
    def __init__(self) -> None:
        self.has_stacks = False  # The process that has missed last has the stacks of CPython.
        self._credit_seconds = self._failed_seconds = 0.0
        self._miss_count = 0  # Missed steps without a cursor, since the last reset.
        self._next_pass_counts: dict[PassKind, int] = {}
        self.checks = CheckBackoff(EAGER_CHECK_COUNT)  # Of a missed step, against the known sequences.

    @property
    def has_credit(self) -> bool:
        return self._credit_seconds > 0

    @property
    def may_borrow(self) -> bool:
        """Whether the searches that take a few milliseconds may run. Scans cannot spend their time."""
        return self._credit_seconds > -MAX_DEBT_SECONDS

    def add_misses(self, seconds: float) -> None:
        self._add_credit(max(self._get_share(), MIN_SHARE) * seconds)

    def add_unexplained_step(self) -> None:
        self._miss_count += 1

    def charge_time(self, seconds: float) -> None:
        self._credit_seconds -= seconds
        self._failed_seconds += seconds

    def add_new_kind(self) -> None:
        """Earlier failures say little about a kind of space that has not been searched."""
        self._failed_seconds /= 2
        self._credit_seconds = max(self._credit_seconds, -MAX_DEBT_SECONDS / 2)
        self._add_credit(self._get_share() * MAX_CREDIT_SECONDS / 2)
        self._reset_passes()

    def confirm_result(self) -> None:
        """It has forecast a step. A library's record of its earlier reads matches too, but never does."""
        self._credit_seconds, self._failed_seconds = max(self._credit_seconds, RESULT_CREDIT_SECONDS), 0
        self._reset_passes()
        self._next_pass_counts = dict.fromkeys(PassKind, 1 + self.has_stacks)

    def may_continue_pass(self, kind: PassKind) -> bool:
        return self.may_borrow if kind is PassKind.REACHABLE else self.has_credit

    def is_pass_due(self, kind: PassKind) -> bool:
        first_counts = FIRST_PASS_COUNTS_WITH_STACKS if self.has_stacks else FIRST_PASS_COUNTS
        return self._miss_count >= max(first_counts[kind], self._next_pass_counts.get(kind, 0))

    def start_pass(self, kind: PassKind) -> None:
        """The first kind of pass starts after 0, 4, 12 and 52 missed steps, and then after every 256."""
        interval = min(self._miss_count**2 // 4 + 4, MAX_PASS_INTERVAL)
        self._next_pass_counts[kind] = self._miss_count + INTERVAL_MULTIPLES[kind] * interval

    def _get_share(self) -> float:
        failure_seconds = FAILURE_SECONDS_WITH_STACKS if self.has_stacks else FAILURE_SECONDS
        return 1 / (1 + (self._failed_seconds / failure_seconds) ** 4)

    def _add_credit(self, seconds: float) -> None:
        self._credit_seconds = min(self._credit_seconds + seconds, MAX_CREDIT_SECONDS)

    def _reset_passes(self) -> None:
        self._miss_count = 0
        self.checks.reset()
        self._next_pass_counts.clear()
