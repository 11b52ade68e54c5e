"""Decides what proposals may fetch. It alone starts plans, gives them credit and cancels them."""

from collections import OrderedDict
from collections.abc import Hashable
from weakref import WeakValueDictionary

from pinch.model.access import Access, get_block_keys
from pinch.policy.predictors.accounts import Accounts
from pinch.policy.predictors.base import Observation, Priority, Retention
from pinch.policy.predictors.lru import touch_entry
from pinch.policy.predictors.paths import MAX_KIND_COUNT, get_target_key
from pinch.policy.predictors.price import get_link_price, get_spare_price
from pinch.policy.predictors.run_length import is_proven_scan
from pinch.policy.predictors.streaks import MIN_STREAK, Streaks
from pinch.policy.scheduler.plan import (
    CREDIT_PER_USED_BLOCK,
    PROVEN_BLOCKS,
    TRUSTED_ACCURACY,
    Plan,
    Prediction,
)
from pinch.policy.scheduler.scheduler import Scheduler
from pinch.policy.scheduler.tracker import MATCH_SLACK_BLOCKS, NewBlocks

MIN_FORECAST_ACCURACY = 0.5
MIN_EXCLUSIVE_COVERAGE = 0.9
MAX_IDLE_REQUEST_COUNT = 4
MAX_SYNCHRONOUS_REQUEST_COUNT = 8
MIN_ECONOMICAL_ACCURACY = 0.4
MAX_ACCURACY_RATIO = 0.6  # Of a wide guess to a plan that explains the same reads.
DISPLACING_STREAK = 16
UNNAMED_READ_FACTOR = 0.7  # Of a trace's credit, for each fetched read that it lacks.
DUPLICATE_CHECK_INTERVAL = 16  # In reads.
PROBATION_GROWTH = 0.25
PROBATION_BLOCKS = 256  # A plan of a wasteful source grows normally once it has predicted this many.
SEARCH_SECONDS = 0.0003  # The CPU time of all predictors for a read that no plan explains.
MAX_SEARCH_SHARE = 0.03  # Of the time of misses, for searches that avoid none.
MAX_SEARCH_BALANCE_SECONDS = 256 * SEARCH_SECONDS


class Arbiter:
    def __init__(self, scheduler: Scheduler, file_id_base: int) -> None:
        self._scheduler = scheduler
        self._file_id_base = file_id_base
        # By the key of their prediction. A plan that has ended must not keep its entries and trace segment.
        self._plans: WeakValueDictionary[Hashable, Plan] = WeakValueDictionary()
        self._search_balance_seconds = MAX_SEARCH_BALANCE_SECONDS
        # For each file or array, the share of its recent reads that a known sequence has explained.
        self._coverages: OrderedDict[bytes, float] = OrderedDict()
        self._is_covered = False  # That share is high for the target of the last read.
        self._accounts = Accounts(scheduler)
        self._streaks = Streaks()
        self._mean_request_count = 0.0  # Of the misses that have overlapped the last fetched reads.
        self._next_duplicate_check_index = 0

    @property
    def _is_link_busy(self) -> bool:
        """Whether so many misses overlap that a guess takes bandwidth from them."""
        return self._scheduler.request_count > MAX_IDLE_REQUEST_COUNT

    @property
    def _is_reader_asynchronous(self) -> bool:
        """Such a reader confirms a wide plan before any of its blocks has arrived, and gains little by it."""
        return max(self._scheduler.request_count, self._mean_request_count) > MAX_SYNCHRONOUS_REQUEST_COUNT

    def score_plans(self, access: Access, blocks: NewBlocks, run_read_count: int) -> Observation:
        """Match a read against the plans, credit those that predicted it, and cancel redundant guesses.

        `run_read_count` is 1 unless the read continues an earlier one.
        """
        scheduler, target = self._scheduler, get_target_key(access.file.path)
        coverage = touch_entry(self._coverages, target, float, MAX_KIND_COUNT)
        self._is_covered = coverage > 1 / 2
        plans: list[Plan] = []
        reliable_plans: list[Plan] = []
        best, best_wasted_count, best_streak = None, 0, 0  # The most accurate plan that the reader follows.
        is_replayed = False  # A trace names half of the read's uncached blocks.
        named = scheduler.find_plans(blocks.masks)
        refuted_plans = find_refuted_replays(named, blocks, scheduler.stream_count)
        for plan, streak in self._streaks.select_plans(
            access, named, blocks.uncached_count > 0, run_read_count
        ):
            if reliable_plans and any(
                other.has_pinned_read and is_redundant(plan.prediction, other, coverage)
                for other in reliable_plans
            ):
                if blocks.uncached_count and not plan.prediction.is_persistent:
                    scheduler.cancel_plan(plan)
            elif (match := scheduler.match_plan(plan, blocks, access.time)) is not None:
                used_count, wasted_count, cached_balance = match
                if plan in refuted_plans:
                    used_count, wasted_count = 0, wasted_count + used_count
                is_followed = streak >= MIN_STREAK and used_count and plan.has_explained_read
                if is_followed and (best is None or plan.accuracy > best.accuracy):
                    best, best_wasted_count, best_streak = plan, wasted_count, streak
                plan.record_outcome(used_count, wasted_count, cached_balance, scheduler.max_credit)
                if plan.growth == PROBATION_GROWTH and plan.confirmed_count > PROBATION_BLOCKS:
                    plan.growth = CREDIT_PER_USED_BLOCK
                plans.append(plan)
                is_replay = plan.prediction.priority == Priority.REPLAY
                is_replayed |= is_replay and 2 * used_count >= blocks.uncached_count
                reliable_plans += [plan] * is_reliable(plan)
        if best is not None:
            self._accounts.reward_plan(best, best_wasted_count, run_read_count > 1)
            if best_streak >= DISPLACING_STREAK and best.has_pinned_read and run_read_count == 1:
                for plan in filter(is_wide_guess, plans):
                    if plan.accuracy < MAX_ACCURACY_RATIO * best.accuracy:
                        plan.credit = 0  # Its skipped blocks would delay those of `best`.
        if blocks.needs_fetch and not is_replayed:
            self._reduce_replay_credit()
        if blocks.needs_fetch:
            self._mean_request_count += (scheduler.request_count - self._mean_request_count) / 16
            if self._is_link_busy:
                self._cancel_unaffordable_plans()
        priority = reliable_plans[0].prediction.priority if reliable_plans else Priority.NONE
        if priority == Priority.LOOKAHEAD:
            for plan in plans:
                if plan.prediction.priority == Priority.REPLAY and plan.accuracy <= TRUSTED_ACCURACY:
                    scheduler.cancel_plan(plan)  # Popular blocks keep confirming a wrong alignment.
        if len(plans) > 1:
            self._cancel_redundant_replays(plans)
        if not blocks.needs_fetch:  # Chance alignments and wide guesses would displace the memory tier.
            is_cached = not blocks.uncached_count
            return Observation(access, False, is_cached, plans, priority, False, blocks.is_on_disk)
        is_known = priority <= Priority.LOOKAHEAD or any(map(is_proven_trace, plans))
        self._coverages[target] = coverage + (is_known - coverage) / 16
        may_search = self._spend_search_time(blocks.is_absent, priority)
        is_costly = blocks.is_absent or (best is not None and is_wide_guess(best))
        return Observation(
            access, blocks.is_absent, False, plans, priority, may_search, blocks.is_on_disk, is_costly
        )

    def accept_proposal(self, proposal: Prediction | Retention) -> bool:
        """Return whether the proposal is confident and funded, so that later predictors need not run."""
        if isinstance(proposal, Retention):
            keys = get_block_keys(self._file_id_base + proposal.ordinal, proposal.offset, proposal.length)
            if proposal.is_released:
                self._scheduler.release_chunk(keys)
            else:
                self._scheduler.retain_chunk(keys, proposal.source)
                if get_spare_price(self._scheduler):  # The misses have paid for it.
                    self._scheduler.statistics[proposal.source].earned_blocks += len(keys)
            return False
        if self._is_covered and self._is_link_busy and proposal.priority > Priority.LOOKAHEAD:
            return False
        # Random reads align with a trace by chance, and following each alignment costs CPU time.
        is_weak_alignment = proposal.initial_accuracy < 1 and proposal.initial_blocks < PROVEN_BLOCKS
        if is_weak_alignment and self._search_balance_seconds < MAX_SEARCH_BALANCE_SECONDS / 2:
            return False
        # Beside a known sequence, a guess has to explain other reads before it may fetch.
        is_guess = proposal.priority > Priority.LOOKAHEAD or proposal.initial_accuracy < 1
        is_funded = not (self._is_covered and is_guess and proposal.priority != Priority.RUN_LENGTH)
        if proposal.priority in (Priority.SHIFT, Priority.DENSITY) and not proposal.is_confident:
            is_funded &= not self._is_reader_asynchronous
        if not (is_funded and self._accounts.is_funded(proposal)):
            is_promising = proposal.is_confident or not is_guess
            if not (is_promising or self._accounts.get_account(proposal.source).trials.admit_attempt()):
                return False
        plan = self.start_plan(proposal, is_funded=is_funded)
        return proposal.is_confident and plan.credit > 0

    def start_plan(
        self, prediction: Prediction, continued_plan: Plan | None = None, is_funded: bool = True
    ) -> Plan:
        """Replace the plan with the same key. The new plan inherits the credit of `continued_plan`."""
        scheduler = self._scheduler
        if (previous := self._plans.get(prediction.key)) is not None:
            scheduler.cancel_plan(previous)
        plan = scheduler.start_plan(prediction, self._file_id_base)
        if prediction.key is not None:
            self._plans[prediction.key] = plan
        # What a plan has prefetched when the reader leaves it is wasted, so short-lived plans grow slowly.
        plan.growth *= min(max(scheduler.statistics[prediction.source].accuracy / TRUSTED_ACCURACY, 0.5), 1)
        if not (is_funded and self._accounts.is_funded(prediction)):
            plan.credit = 0  # The plan is still followed, and earns credit if it is right.
        if self._accounts.is_wasteful(prediction):
            plan.growth = PROBATION_GROWTH
        if continued_plan is not None and continued_plan.accuracy > TRUSTED_ACCURACY:
            plan.credit = max(plan.credit, continued_plan.credit)
            plan.continue_counts(continued_plan)
        return plan

    def cancel_plan(self, plan: Plan) -> None:
        self._scheduler.cancel_plan(plan)

    def _reduce_replay_credit(self) -> None:
        """A trace claims to name every read. Its own entries do not refute it, since a scan confirms any."""
        scheduler = self._scheduler
        for plan in scheduler.plans:
            prediction = plan.prediction
            if (
                prediction.knows_reuse
                and prediction.is_exhaustive
                and self._plans.get(prediction.key) is plan
            ):
                plan.credit *= UNNAMED_READ_FACTOR ** (1 / scheduler.stream_count)
                scheduler.unpin_window(plan, int(plan.credit))

    def _cancel_unaffordable_plans(self) -> None:
        """Overlapping misses are cheap, and queue behind the blocks that a wide plan wastes."""
        price = get_link_price(self._scheduler)
        for plan in [plan for plan in self._scheduler.plans if plan.prediction.credit_per_access]:
            plan.is_paused |= self._is_reader_asynchronous
            if (
                plan.confirmed_count
                and plan.wasted_count * plan.mean_match_blocks > price * plan.confirmed_count
            ):
                self._scheduler.cancel_plan(plan)

    def _cancel_redundant_replays(self, plans: list[Plan]) -> None:
        """Of the plans that match one read, cancel duplicates, and this run's trace beside a forecast."""
        has_forecast = any(
            plan.prediction.priority == Priority.LOOKAHEAD and plan.is_proven for plan in plans
        )
        replays = [plan for plan in plans if plan.prediction.priority == Priority.REPLAY]
        is_due = self._scheduler.access_index >= self._next_duplicate_check_index
        if is_due and len(replays) > 1:
            self._next_duplicate_check_index = self._scheduler.access_index + DUPLICATE_CHECK_INTERVAL
        for index, plan in enumerate(replays):
            is_duplicate = (
                is_due
                and plan.prediction.is_exhaustive
                and any(
                    other.is_active and other.prediction.is_exhaustive and other.has_same_entries(plan)
                    for other in replays[:index]
                )
            )
            if is_duplicate or (has_forecast and not plan.prediction.knows_reuse):
                self._scheduler.cancel_plan(plan)

    def _spend_search_time(self, is_absent: bool, priority: int) -> bool:
        """An avoided miss pays for searches with its whole time, and a miss with a small share."""
        scheduler = self._scheduler
        miss_seconds = scheduler.link.round_trip_seconds / max(scheduler.request_count, 1)
        is_avoided = not is_absent and priority < Priority.DENSITY
        balance = self._search_balance_seconds + miss_seconds * (1 if is_avoided else MAX_SEARCH_SHARE)
        may_search = balance >= SEARCH_SECONDS
        balance -= SEARCH_SECONDS * (may_search and not is_avoided)
        self._search_balance_seconds = min(balance, MAX_SEARCH_BALANCE_SECONDS)
        return may_search


def is_reliable(plan: Plan) -> bool:
    """Popular blocks confirm any known sequence, so its plan must be accurate and ahead of the reader."""
    is_guess = plan.prediction.priority > Priority.LOOKAHEAD
    # The margins of a small read's forecast often reach into a block that is not read.
    has_margins = plan.prediction.priority == Priority.LOOKAHEAD and plan.confirmed_count >= PROVEN_BLOCKS
    is_ahead = (
        plan.accuracy > (MIN_FORECAST_ACCURACY if has_margins else TRUSTED_ACCURACY) and plan.has_pinned_read
    )
    return plan.has_explained_read and plan.credit > 0 and (is_guess or is_ahead)


def find_refuted_replays(plans: list[Plan], blocks: NewBlocks, stream_count: int) -> list[Plan]:
    """Return the replays that expect less than half of a read's uncached blocks near their windows.

    A scan confirms every entry of a sparser trace, and of one that has the same blocks in another order.
    """
    refuted_plans = []
    for plan in plans if blocks.uncached_count else ():
        if plan.prediction.priority == Priority.REPLAY:
            limit = max(plan.frontier, plan.head) + MATCH_SLACK_BLOCKS * stream_count
            expected_count = sum(
                mask.bit_count()
                for item in blocks.uncached_masks.items()
                for position, mask in plan.find_positions(*item)
                if position < limit
            )
            if 2 * expected_count < blocks.uncached_count:
                refuted_plans.append(plan)
            elif plan.prediction.stream is not None and plan.accuracy > TRUSTED_ACCURACY:
                return []  # A reader that follows one recorded stream may be far ahead of the others.
    return refuted_plans


def is_wide_guess(plan: Plan) -> bool:
    return plan.accuracy < MIN_ECONOMICAL_ACCURACY and plan.prediction.priority != Priority.LOOKAHEAD


def is_proven_trace(plan: Plan) -> bool:
    """Whether `plan` replays the right trace, even if readers have overtaken its window."""
    accuracy = plan.confirmed_count / (plan.confirmed_count + plan.wasted_count)
    is_proven = plan.confirmed_count > PROBATION_BLOCKS and accuracy > TRUSTED_ACCURACY
    return is_proven and plan.prediction.knows_reuse and plan.has_explained_read


def is_redundant(guess: Prediction, plan: Plan, coverage: float) -> bool:
    """Whether `guess` is not worth following, since `plan` explains a read that both name."""
    other = plan.prediction
    if other.priority <= Priority.LOOKAHEAD:
        return guess.priority > Priority.LOOKAHEAD and coverage > MIN_EXCLUSIVE_COVERAGE
    if guess.priority == Priority.RUN_LENGTH:
        return is_proven_scan(plan)
    return guess.source == other.source and guess.priority == Priority.DENSITY
