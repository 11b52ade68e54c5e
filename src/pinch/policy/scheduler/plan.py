"""A plan follows one predicted sequence of blocks: what was read, what is prefetched, what was passed."""

import math
from collections import deque
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass

from pinch.model.access import Extent
from pinch.policy.scheduler.entries import EntrySequence, RetiredBlocks

PROVEN_BLOCKS = 32
TRUSTED_ACCURACY = 0.8
SPARSE_WASTE_RATIO = 0.25
PACE_WINDOW_SECONDS = 0.25
CREDIT_PER_USED_BLOCK = 3
MIN_OPEN_ENDED_BLOCKS = 8


@dataclass(slots=True)
class Prediction:
    source: str  # The mechanism's name, and after a dot the variant whose accuracy is kept separately.
    priority: int  # Lower values are matched and prefetched first.
    extents: Iterator[Extent | None]  # In order of use. None means that the next is not known yet.
    initial_blocks: int  # The confidence: how much to prefetch before any of it is confirmed.
    key: Hashable = None  # It replaces the plan with an equal key.
    # The extents are all the reads to come, so they may guide eviction and fill spare slots.
    is_exhaustive: bool = False
    stream: int | None = None  # Only this thread's reads confirm it.
    knows_reuse: bool = False  # A block that the extents do not name again is not worth writing to disk.
    # Reads of cached blocks may be absent from the extents or from the observed reads, because an agent
    # that is behind omits them. Only the other reads then determine the reader's position.
    may_omit_hits: bool = False
    # The reader has crossed these blocks before, and returns to each only after all the others.
    is_repeated_sweep: bool = False
    is_persistent: bool = False  # Keep it however long the reader does something else.
    is_confident: bool = False  # It gets `initial_blocks` even if the last plans of its source were wrong.
    is_open_ended: bool = False  # Nothing indicates where the reader stops, so its last window is wasted.
    min_open_ended_blocks: int = MIN_OPEN_ENDED_BLOCKS  # Its window however little the run has read.
    # The number of its first blocks that are not open-ended, because a second trace has them too.
    count_agreed_blocks: Callable[[], int] = lambda: 0
    min_reorder_count: int = 3  # An entry expires after this many accesses have matched later entries.
    initial_accuracy: float = 1
    min_window_blocks: int = 0  # Prefetch this far, credit permitting, however slow the reader is.
    credit_per_access: float = 0  # The blocks that may be wasted to avoid one miss.
    waste_penalty: float = 3  # The credit that an expired entry costs.
    max_waste_ratio: float = math.inf  # Of its source's unused to its used blocks.


class Plan(EntrySequence):
    """A prediction's entries, with the reader's position and pace in them, and the credit that they earn."""

    def __init__(
        self, prediction: Prediction, file_id_base: int, recent_count: int, origin: int, access_index: int
    ) -> None:
        super().__init__(prediction.extents, file_id_base, recent_count)
        self.prediction = prediction
        self.origin = origin  # The scheduler's block clock at position 0.
        self.last_access_index = access_index  # When it was started or last matched.
        self.last_stream = -1  # That of its last match.
        self.stream_match_count = 0  # The consecutive matches of `last_stream`.
        self.positions: dict[int, tuple[int, int]] = {}  # Each stream's last access index and position.
        self.match_interval = 0  # The accesses from its second last match to its last.
        self.credit: float = prediction.initial_blocks  # The most entries that may be pinned.
        self.growth: float = CREDIT_PER_USED_BLOCK
        self.is_active = True
        self.is_paused = False
        self.is_buffered = self.is_window_full = False  # Once set, each holds until its next match.
        self.confirmed_count = 0
        self.wasted_count = 0
        self.unscored_count = 0  # The uncached blocks that were confirmed since the last `record_outcome`.
        self.has_explained_read = False  # Its last match named every block that was not cached already.
        self.has_pinned_read = False  # Its window held those blocks.
        self.value = 0.0  # The blocks that it predicted usefully, and the worth of the misses avoided.
        self.guides_eviction = False
        self.accuracy = prediction.initial_accuracy  # Over the last few hundred entries.
        self._uncached_position = 0  # Of the next uncached entry after the last one that was confirmed.
        self._matched_positions: deque[int] = deque()
        self._match_count = self._next_scan_count = 0
        self._lead_position = 0  # The largest of `_matched_positions`.
        self._last_match_time: float | None = None
        self._last_match_blocks = 0
        self._pace_blocks = 0.0
        self._pace_seconds = 0.0

    @property
    def is_trusted(self) -> bool:
        """Whether the plan is good enough to stand in for all predictors of lower priority."""
        return self.prediction.is_exhaustive and self.accuracy > TRUSTED_ACCURACY and self.credit >= 64

    @property
    def is_proven(self) -> bool:
        return self.confirmed_count >= PROVEN_BLOCKS and self.accuracy > 0.9

    @property
    def is_sparse(self) -> bool:
        """Whether the reader skips so many entries of a pattern that the window must exceed its own reads.

        What it skips of another command's trace is that run's shard instead.
        """
        is_pattern = not self.prediction.may_omit_hits
        return is_pattern and self.wasted_count > SPARSE_WASTE_RATIO * self.confirmed_count

    @property
    def mean_match_blocks(self) -> float:
        return self.confirmed_count / self._match_count

    @property
    def matched_position(self) -> int:
        """The first position of its last match."""
        return self._matched_positions[-1]

    @property
    def lead_count(self) -> int:
        """The pinned entries ahead of the foremost reader. Those behind it wait for slower threads."""
        return max(min(self.pinned_count, self.frontier - self._lead_position), 0)

    @property
    def blocks_per_second(self) -> float:
        """The reader's pace without stalls, or 0 if that is unknown."""
        return self._pace_blocks / self._pace_seconds if self._pace_seconds else 0

    def has_same_entries(self, other: "Plan") -> bool:
        """Whether both plans continue with the same PROVEN_BLOCKS entries."""
        if self.get_next_keys(1) != other.get_next_keys(1):
            return False
        keys = self.get_next_keys(PROVEN_BLOCKS)
        return len(keys) == PROVEN_BLOCKS and keys == other.get_next_keys(PROVEN_BLOCKS)

    def continue_counts(self, previous: "Plan") -> None:
        self.confirmed_count, self._match_count = previous.confirmed_count, previous._match_count

    def get_required_blocks(self, lead_seconds: float) -> float:
        """Return how many blocks the reader consumes in `lead_seconds`, at its pace without stalls."""
        if self._pace_seconds <= 0:
            return math.inf
        blocks = self._pace_blocks / self._pace_seconds * lead_seconds + 2 * self._last_match_blocks + 4
        return max(blocks, self.prediction.min_window_blocks)

    def precedes_uncached_entry(self, masks: dict[int, int], get_uncached_mask: Callable[[int], int]) -> bool:
        """Return whether a block of `masks` has an entry before the next entry that needs a fetch."""
        positions = [position for item in masks.items() for position, _ in self.find_positions(*item)[:1]]
        if not positions:
            return False
        if self._uncached_position < (position := min(positions)):
            start = self._uncached_position
            self._uncached_position = self.find_uncached_position(start, position, get_uncached_mask)
        return self._uncached_position >= position

    def skip_cached_entries(self, get_uncached_mask: Callable[[int], int], slack: int) -> list[RetiredBlocks]:
        """After a match of uncached blocks, retire the cached entries more than `slack` before it."""
        position = self._matched_positions[-1]
        self._uncached_position = max(self._uncached_position, position)
        if self.head >= position - slack:
            return []
        return self.retire_before(self.find_uncached_position(self.head, position - slack, get_uncached_mask))

    def match_blocks(self, masks: dict[int, int], time: float, slack: int) -> list[RetiredBlocks]:
        """Retire the entries that a read confirms, and record the reader's position and pace."""
        retired_count = self.retired_count
        position, retired = self.retire_matches(masks, slack)
        if retired:
            self._matched_positions.append(position)
            self._match_count += 1
            if position > self._lead_position:
                self._lead_position = position
            self._record_progress(self.retired_count - retired_count, time)
        return retired

    def expire_entries(self, reorder_count: int) -> list[RetiredBlocks]:
        """Retire the entries that the reader has passed."""
        positions, limit = self._matched_positions, 0
        reorder_count = max(reorder_count, self.prediction.min_reorder_count)
        while len(positions) > reorder_count:
            positions.popleft()
        if self._match_count >= self._next_scan_count:  # A long window is scanned less often.
            self._next_scan_count = self._match_count + 1 + reorder_count // 32
            self._lead_position = max(positions)
            limit = min(positions) if len(positions) == reorder_count else 0
        return self.retire_before(limit)

    def record_outcome(
        self, used_count: int, wasted_count: int, cached_balance: int, max_credit: int
    ) -> None:
        """Score one match. `cached_balance` is the confirmed minus the expired entries that were cached.

        Popular blocks confirm any plan that names them, so they earn no more than their expiry costs.
        """
        prediction = self.prediction
        gain = self.growth * used_count + prediction.credit_per_access * (used_count > 0)
        self.value += used_count + prediction.credit_per_access * (used_count > 0)
        self.wasted_count += wasted_count
        gain += cached_balance if self.is_trusted else min(cached_balance, 0)
        self.credit += gain - prediction.waste_penalty * wasted_count
        self.credit = min(max(self.credit, 0), max_credit)
        self.accuracy = (1 - (1 - self.accuracy) * 0.99**used_count) * 0.99**wasted_count
        self._pace_blocks += wasted_count

    def get_score(self, unread_count: int) -> float | None:
        """Return the useful share of what the plan prefetched or would have, or None if that is nothing."""
        unresolved_count = max(
            min(self.prediction.initial_blocks, self.end) - self.retired_count, unread_count
        )
        total = self.value + self.wasted_count + unresolved_count
        return self.value / total if total else None

    def _record_progress(self, block_count: int, time: float) -> None:
        self.confirmed_count += block_count
        if self._last_match_time is not None:
            # A pause counts as one window at most, so that the pace is that of the bursts between pauses.
            if not 1e-6 < (elapsed := time - self._last_match_time) < PACE_WINDOW_SECONDS:
                elapsed = PACE_WINDOW_SECONDS if elapsed > 1e-6 else 1e-6
            decay = math.exp(-elapsed / PACE_WINDOW_SECONDS)
            self._pace_blocks = self._pace_blocks * decay + block_count
            self._pace_seconds = self._pace_seconds * decay + elapsed
        self._last_match_time = time
        self._last_match_blocks = block_count
