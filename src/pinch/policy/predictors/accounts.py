"""What the plans of each source have earned and wasted together, and so what its next plan may spend."""

from dataclasses import dataclass, field

from pinch.policy.predictors.backoff import Backoff
from pinch.policy.predictors.base import MAX_INITIAL_BLOCKS
from pinch.policy.predictors.price import STREAM_SHARE, get_miss_price, get_spare_price
from pinch.policy.scheduler.plan import Plan, Prediction
from pinch.policy.scheduler.scheduler import Scheduler
from pinch.policy.scheduler.waste import SourceStatistics

MIN_SOURCE_ACCURACY = 0.4
FREE_WASTED_BLOCKS = 48
MAX_BALANCE_BLOCKS = 384
ABANDONED_SHARE = 1 / 8  # Of the price of avoided misses, for the windows that readers leave.
EAGER_TRIAL_COUNT = 8
MAX_TRIAL_INTERVAL = 16


@dataclass(slots=True)
class Account:
    statistics: SourceStatistics
    balance_blocks: float = 0  # Its plans may still skip these without a loss of credit.
    price: float = 0  # Of its last avoided miss.
    # Following a plan without credit costs CPU time, and gains only if it turns out to be right.
    trials: Backoff = field(default_factory=lambda: Backoff(EAGER_TRIAL_COUNT, MAX_TRIAL_INTERVAL))


class Accounts:
    def __init__(self, scheduler: Scheduler) -> None:
        self._scheduler = scheduler
        self._accounts: dict[str, Account] = {}

    def get_account(self, source: str) -> Account:
        if source not in self._accounts:
            self._accounts[source] = Account(
                self._scheduler.statistics.setdefault(source, SourceStatistics())
            )
        return self._accounts[source]

    def is_funded(self, prediction: Prediction) -> bool:
        """Whether the record of its source allows a new plan to prefetch."""
        accuracy = self.get_account(prediction.source).statistics.accuracy
        is_accurate = accuracy >= MIN_SOURCE_ACCURACY or prediction.is_confident
        return prediction.initial_blocks > 0 and is_accurate and not self.is_wasteful(prediction)

    def is_wasteful(self, prediction: Prediction) -> bool:
        free_blocks = 2 * MAX_INITIAL_BLOCKS if prediction.is_confident else FREE_WASTED_BLOCKS
        earned_blocks = ABANDONED_SHARE * self.get_account(prediction.source).statistics.earned_blocks
        return self._scheduler.is_wasteful(
            prediction.source, prediction.max_waste_ratio, free_blocks + earned_blocks
        )

    def reward_plan(self, plan: Plan, wasted_count: int, is_continuation: bool) -> None:
        """Pay the price of a miss to the plan that has avoided it, and refund the skipped entries."""
        account, price = self.get_account(plan.prediction.source), get_spare_price(self._scheduler)
        account.trials.record_success()
        if account.price and not price:  # The nodes have become busy, so its savings expire.
            account.statistics.earned_blocks = 0
            account.statistics.cancel_debt(0)
        account.price = price
        account.statistics.earned_blocks += 0 if is_continuation else int(price)
        if not plan.has_pinned_read and plan.is_proven:  # The waste of earlier plans must not stop this one.
            account.statistics.cancel_debt(min(plan.confirmed_count, int(plan.credit)))
        if plan.prediction.credit_per_access:  # It expects to be skipped, also on a busy cluster.
            price = get_miss_price(self._scheduler)
        account.balance_blocks = min(account.balance_blocks + STREAM_SHARE * price, MAX_BALANCE_BLOCKS)
        if refund := min(wasted_count, account.balance_blocks):
            account.balance_blocks -= refund
            plan.credit += refund * plan.prediction.waste_penalty
