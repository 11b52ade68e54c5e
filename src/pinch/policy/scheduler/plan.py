"""A plan follows one predicted sequence of blocks: what was read, what is prefetched, what was passed."""

import math
from array import array
from collections import deque
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass

from pinch.model.access import Extent, get_block_keys

PENDING, PINNED, RETIRED = range(3)
NO_POSITION = -1
PROVEN_BLOCKS = 32
TRUSTED_ACCURACY = 0.8
SPARSE_WASTE_RATIO = 0.25
PACE_WINDOW_SECONDS = 0.25
CREDIT_PER_USED_BLOCK = 3
MAX_EMPTY_EXTENT_COUNT = 256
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
    is_persistent: bool = False  # Keep it however long the reader does something else.
    is_confident: bool = False  # It gets `initial_blocks` even if the last plans of its source were wrong.
    is_open_ended: bool = False  # Nothing indicates where the reader stops, so its last window is wasted.
    min_open_ended_blocks: int = MIN_OPEN_ENDED_BLOCKS  # Its window however little the run has read.
    min_reorder_count: int = 3  # An entry expires after this many accesses have matched later entries.
    initial_accuracy: float = 1
    min_window_blocks: int = 0  # Prefetch this far, credit permitting, however slow the reader is.
    credit_per_access: float = 0  # The blocks that may be wasted to avoid one miss.
    waste_penalty: float = 3  # The credit that an expired entry costs.
    max_waste_ratio: float = math.inf  # Of its source's unused to its used blocks.


class RecentBlocks:
    """The last blocks read. Reading one again is neither a new use nor an entry of a plan."""

    def __init__(self, capacity: int) -> None:
        self.keys: set[int] = set()
        self._queue: deque[int] = deque()
        self._capacity = capacity

    def add(self, key: int) -> int | None:
        """Add a key that is not present, and return the one that it displaces."""
        self.keys.add(key)
        self._queue.append(key)
        if len(self._queue) <= self._capacity:
            return None
        oldest = self._queue.popleft()
        self.keys.remove(oldest)
        return oldest


class Plan:
    """Entries have positions. Those before `head` are retired; prefetch continues at `frontier`."""

    def __init__(
        self, prediction: Prediction, file_id_base: int, recent_count: int, origin: int, access_index: int
    ) -> None:
        self.prediction = prediction
        self.origin = origin  # The scheduler's block clock at position 0.
        self.last_access_index = access_index  # When it was started or last matched.
        self.match_interval = 0  # The accesses from its second last match to its last.
        self.credit: float = prediction.initial_blocks  # The most entries that may be pinned.
        self.growth: float = CREDIT_PER_USED_BLOCK
        self.is_active = True
        self.is_paused = False
        self.is_settled = False  # Its window and its buffer stay full until its next match.
        self.is_exhausted = False
        self.head = self.frontier = self.end = 0
        self.pinned_count = 0
        self.confirmed_count = 0
        self.wasted_count = 0
        self.has_explained_read = False  # Its last match named every block that was not cached already.
        self.has_pinned_read = False  # Its window held those blocks.
        self.value = 0.0  # The blocks that it predicted usefully, and the worth of the misses avoided.
        self.guides_eviction = False
        self.accuracy = prediction.initial_accuracy  # Over the last few hundred entries.
        self.first_positions: dict[int, int] = {}
        self._last_positions: dict[int, int] = {}  # Only for keys with several entries.
        self._file_id_base = file_id_base
        self._base = 0
        self._keys = array("q")
        self._next_positions = array("q")
        self._states = bytearray()
        self._unbuffered_keys = range(0)
        self._recent = RecentBlocks(recent_count)
        self._reach = 0
        self._uncached_position = 0  # Of the next uncached entry after the last one that was confirmed.
        self._retired_count = 0
        self._matched_positions: deque[int] = deque()
        self._match_count = 0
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
    def lead_count(self) -> int:
        """The pinned entries ahead of the foremost reader. Those behind it wait for slower threads."""
        return max(min(self.pinned_count, self.frontier - self._lead_position), 0)

    def has_same_entries(self, other: "Plan") -> bool:
        """Whether both plans continue with the same PROVEN_BLOCKS entries."""
        keys = self._get_next_keys()
        return len(keys) == PROVEN_BLOCKS and keys == other._get_next_keys()

    def _get_next_keys(self) -> "array[int]":
        return self._keys[self.head - self._base : self.head - self._base + PROVEN_BLOCKS]

    def continue_counts(self, previous: "Plan") -> None:
        self.confirmed_count, self._match_count = previous.confirmed_count, previous._match_count

    def get_required_blocks(self, lead_seconds: float) -> float:
        """Return how many blocks the reader consumes in `lead_seconds`, at its pace without stalls."""
        if self._pace_seconds <= 0:
            return math.inf
        blocks = self._pace_blocks / self._pace_seconds * lead_seconds + 2 * self._last_match_blocks + 4
        return max(blocks, self.prediction.min_window_blocks)

    def extend(self, end: int) -> list[int]:
        """Buffer entries up to position `end`, and return the keys that had no entry before."""
        new_keys = []
        extent_count = 0
        while self.end < end and not self.is_exhausted:
            if not self._unbuffered_keys:
                extent_count += 1
                # Extents may add no entry, so their number is bounded too.
                if extent_count > MAX_EMPTY_EXTENT_COUNT or not self._read_extent():
                    break
            keys = self._unbuffered_keys[: end - self.end]
            self._unbuffered_keys = self._unbuffered_keys[len(keys) :]
            for key in keys:
                if key in self._recent.keys:
                    continue
                self._recent.add(key)
                if key in self.first_positions:
                    previous = self._last_positions.get(key, self.first_positions[key])
                    self._next_positions[previous - self._base] = self._last_positions[key] = self.end
                else:
                    self.first_positions[key] = self.end
                    new_keys.append(key)
                self._keys.append(key)
                self._next_positions.append(NO_POSITION)
                self._states.append(PENDING)
                self.end += 1
                extent_count = 0
        return new_keys

    def peek_key(self) -> int | None:
        """Return the key of the next entry to prefetch."""
        index = self._states.find(PENDING, max(self.frontier, self.head) - self._base)
        self.frontier = self.end if index < 0 else index + self._base
        return None if index < 0 else self._keys[index]

    def pin_entry(self) -> None:
        self._states[self.frontier - self._base] = PINNED
        self.pinned_count += 1
        self.frontier += 1
        self._reach = max(self._reach, self.frontier)

    def unpin_entries(self) -> list[int]:
        """Rewind the frontier, and return the keys of the entries that were pinned."""
        keys, index = [], 0
        for _ in range(self.pinned_count):
            index = self._states.index(PINNED, index)
            self._states[index] = PENDING
            keys.append(self._keys[index])
        self.pinned_count = 0
        self.frontier = self.head
        self.is_settled = False
        return keys

    def precedes_uncached_entry(self, keys: list[int], is_uncached: Callable[[int], bool]) -> bool:
        """Return whether any of `keys` has an entry before the next entry that needs a fetch."""
        position = min(self.first_positions.get(key, self.end) for key in keys)
        self._uncached_position = max(self._uncached_position, self.head)
        while self._uncached_position < position < self.end:
            index = self._uncached_position - self._base
            if self._states[index] != RETIRED and is_uncached(self._keys[index]):
                return False
            self._uncached_position += 1
        return position < self.end

    def skip_cached_entries(self, is_uncached: Callable[[int], bool], slack: int) -> list[tuple[int, bool]]:
        """After a match of uncached blocks, retire the cached entries more than `slack` before it."""
        position = self._matched_positions[-1]
        self._uncached_position = max(self._uncached_position, position)
        retired = []
        while self.head < position - slack:
            index = self.head - self._base
            if self._states[index] != RETIRED:
                if is_uncached(self._keys[index]):
                    break
                retired.append((self._keys[index], self._retire(self.head)))
            self.head += 1
        return retired

    def match_keys(self, keys: list[int], time: float, slack: int) -> list[tuple[int, bool]]:
        """Retire the entries that a read confirms, and return (key, was pinned) for each.

        An entry counts only within `slack` of the prefetch window. One farther ahead is a coincidence or
        a jump, and the predictor decides which.
        """
        retired: list[tuple[int, bool]] = []
        first_position = NO_POSITION
        for key in keys:
            position = self.first_positions.get(key, NO_POSITION)
            if NO_POSITION < position < self._reach + slack:
                self._reach = max(self._reach, position)
                if not retired:
                    first_position = position
                retired.append((key, self._retire(position)))
        if retired:
            self._matched_positions.append(first_position)
            self._match_count += 1
            self._lead_position = max(self._lead_position, first_position)
            self._record_progress(len(retired), time)
        return retired

    def expire_entries(self, reorder_count: int) -> list[tuple[int, bool]]:
        """Retire the entries that the reader has passed, and return (key, was pinned) for each."""
        reorder_count = max(reorder_count, self.prediction.min_reorder_count)
        while len(self._matched_positions) > reorder_count:
            self._matched_positions.popleft()
        limit = 0
        if self._match_count % (1 + reorder_count // 64) == 0:  # A long window is scanned less often.
            self._lead_position = max(self._matched_positions)
            limit = min(self._matched_positions) if len(self._matched_positions) == reorder_count else 0
        retired = []
        while self.head < self.end:
            index = self.head - self._base
            if self._states[index] != RETIRED:
                if self.head >= limit:
                    break
                retired.append((self._keys[index], self._retire(self.head)))
            self.head += 1
        if (count := self.head - self._base) > 1024:
            del self._keys[:count], self._next_positions[:count], self._states[:count]
            self._base = self.head
        return retired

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
            min(self.prediction.initial_blocks, self.end) - self._retired_count, unread_count
        )
        total = self.value + self.wasted_count + unresolved_count
        return self.value / total if total else None

    def _record_progress(self, block_count: int, time: float) -> None:
        self.confirmed_count += block_count
        if self._last_match_time is not None:
            # A pause counts as one window at most, so that the pace is that of the bursts between pauses.
            elapsed = min(max(time - self._last_match_time, 1e-6), PACE_WINDOW_SECONDS)
            decay = math.exp(-elapsed / PACE_WINDOW_SECONDS)
            self._pace_blocks = self._pace_blocks * decay + block_count
            self._pace_seconds = self._pace_seconds * decay + elapsed
        self._last_match_time = time
        self._last_match_blocks = block_count

    def _read_extent(self) -> bool:
        try:
            extent = next(self.prediction.extents)
        except StopIteration:
            self.is_exhausted = True
            return False
        if extent is None:
            return False
        file, offset, length = extent
        start, stop = max(offset, 0), min(offset + length, file.entry.size)
        if start < stop and not file.is_inline:
            self._unbuffered_keys = get_block_keys(self._file_id_base + file.ordinal, start, stop - start)
        return True

    def _retire(self, position: int) -> bool:
        """Retire the first entry of a key, and return whether it was pinned."""
        index = position - self._base
        key, next_position = self._keys[index], self._next_positions[index]
        if next_position == NO_POSITION:
            del self.first_positions[key]
            self._last_positions.pop(key, None)
        else:
            self.first_positions[key] = next_position
        was_pinned = self._states[index] == PINNED
        self.pinned_count -= was_pinned
        self._retired_count += 1
        self._states[index] = RETIRED
        return was_pinned
