"""Fills idle cache with the chunks of random reads, and keeps them (journal/random-reads.md).

No order predicts such reads, but the rate at which they return to earlier chunks says what a cached chunk
is worth. Only chunks that were read are fetched, so the bytes stay below those of a cache of whole chunks.
Unlike that cache, it replaces a chunk only when the reader has left it.
"""

import math
from collections import OrderedDict, deque
from dataclasses import dataclass
from itertools import islice

from pinch.model.access import Access, get_block_keys
from pinch.model.digest import BLOCKS_PER_CHUNK, CHUNK_BYTES
from pinch.model.manifest import File
from pinch.policy.predictors.base import Context, Priority
from pinch.policy.predictors.lru import touch_entry
from pinch.policy.scheduler.plan import Plan

MAX_READ_BYTES = CHUNK_BYTES // 2
MAX_FILE_COUNT = 256
MIN_CANDIDATE_COUNT = 256
NEIGHBOR_READ_COUNT = 2
MIN_REUSE_DISTANCE = 8  # In reads of each stream.
MAX_LOCALITY = 0.45  # Above it, the reader moves through the file, and the region predictor follows it.
REVISIT_DECAY = 7 / 8
MIN_HIT_RATIO = 0.04
IDLE_LINK_COST = 1 / 8  # Of a second of idle link time, in seconds of stall.
# A file or a chunk has been left after this many of its mean intervals without a read.
FILE_IDLE_INTERVAL_COUNT = 6
CHUNK_IDLE_INTERVAL_COUNT = 4
MIN_FILE_READ_COUNT = 8
EXPIRIES_PER_READ = 4
CHUNKS_PER_MISS = 2

Chunk = tuple[int, int]  # ordinal, index


@dataclass(slots=True)
class FileActivity:
    file: File
    read_count: int = 0
    last_access_index: int = 0
    mean_interval: float = 1  # The accesses from one of its reads to the next.


class RetentionPredictor:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._read_count = 0
        self._last_chunks: deque[Chunk] = deque(maxlen=NEIGHBOR_READ_COUNT)
        self._locality = (
            MAX_LOCALITY  # The share of recent reads that were in or beside one of the last chunks.
        )
        self._revisit_count = 0.0
        self._trial_count = 0.0  # For each read, the chunks that it could have revisited.
        self._files: OrderedDict[int, FileActivity] = OrderedDict()
        # Each maps a chunk to the read count at its last read, least recently read first.
        self._candidates: OrderedDict[Chunk, int] = OrderedDict()
        self._retained: OrderedDict[Chunk, int] = OrderedDict()

    @property
    def is_active(self) -> bool:
        """Whether a chunk repays its link time if as many reads follow as there have been."""
        scheduler, probability = self._context.scheduler, self._chunk_probability
        saved_blocks = probability * self._read_count * scheduler.link.round_trip_blocks
        return (
            self._locality < MAX_LOCALITY
            and saved_blocks >= IDLE_LINK_COST * BLOCKS_PER_CHUNK
            and probability * scheduler.max_retained_chunk_count >= MIN_HIT_RATIO
        )

    @property
    def _chunk_probability(self) -> float:
        """The probability that the next read is in a given chunk that was read before."""
        return self._revisit_count / max(self._trial_count, 1)

    def observe(self, access: Access, matched_plans: list[Plan]) -> None:
        scheduler = self._context.scheduler
        if (
            access.length > min(MAX_READ_BYTES, access.file.entry.size // 4)
            or self._context.runs.current.access_count > 1
            or scheduler.was_read_cached
            or any(plan.credit and plan.prediction.priority < Priority.SEQUENTIAL for plan in matched_plans)
        ):
            return
        chunk = access.file.ordinal, access.offset // CHUNK_BYTES
        self._record_file_read(access.file)
        self._record_chunk_read(chunk)
        if scheduler.was_read_absent and self.is_active:
            self._retain_chunks(chunk)

    def expire_chunks(self) -> None:
        """Forget a few of the chunks that the reader has left. Call this for every access."""
        scheduler = self._context.scheduler
        for _ in range(EXPIRIES_PER_READ):
            if not (self._candidates and self._is_file_idle(next(iter(self._candidates))[0])):
                break
            self._candidates.popitem(last=False)
        for chunk, read_count in list(islice(self._retained.items(), EXPIRIES_PER_READ)):
            if not (
                self._is_file_idle(chunk[0])
                or (self._read_count - read_count) * self._chunk_probability > CHUNK_IDLE_INTERVAL_COUNT
                or len(self._retained) > scheduler.max_retained_chunk_count + 1
            ):
                break
            del self._retained[chunk]
            scheduler.release_chunk(self._get_keys(chunk, CHUNK_BYTES))

    def _record_file_read(self, file: File) -> None:
        access_index = self._context.scheduler.access_index
        activity = touch_entry(self._files, file.ordinal, lambda: FileActivity(file), MAX_FILE_COUNT)
        if activity.read_count:
            interval = access_index - activity.last_access_index
            activity.mean_interval += (interval - activity.mean_interval) / min(activity.read_count, 16)
        activity.read_count += 1
        activity.last_access_index = access_index

    def _record_chunk_read(self, chunk: Chunk) -> None:
        self._read_count += 1
        is_local = any(other[0] == chunk[0] and abs(other[1] - chunk[1]) <= 1 for other in self._last_chunks)
        self._last_chunks.append(chunk)
        self._locality += (is_local - self._locality) / 16
        table = self._retained if chunk in self._retained else self._candidates
        distance = self._read_count - table.pop(chunk, -math.inf)
        # Other threads' reads can separate those of one visit.
        if not is_local and distance > MIN_REUSE_DISTANCE * self._context.scheduler.stream_count:
            self._trial_count += len(self._candidates) + len(self._retained)
            if distance < math.inf:
                self._revisit_count = self._revisit_count * REVISIT_DECAY + 1
                self._trial_count *= REVISIT_DECAY
        table[chunk] = self._read_count
        if len(self._candidates) > max(MIN_CANDIDATE_COUNT, len(self._retained)):
            self._candidates.popitem(last=False)

    def _is_file_idle(self, ordinal: int) -> bool:
        activity = self._files.get(ordinal)
        if activity is None:
            return True
        idle_count = self._context.scheduler.access_index - activity.last_access_index
        interval = activity.mean_interval if activity.read_count >= MIN_FILE_READ_COUNT else MAX_FILE_COUNT
        return idle_count > FILE_IDLE_INTERVAL_COUNT * interval

    def _retain_chunks(self, missed: Chunk) -> None:
        """Fetch the rest of the missed chunk, and of the last one that was left out."""
        scheduler = self._context.scheduler
        chunks = [missed] if missed in self._retained else []
        for chunk in list(islice(reversed(self._candidates), CHUNKS_PER_MISS)):
            if len(self._retained) < scheduler.max_retained_chunk_count and not self._is_file_idle(chunk[0]):
                self._retained[chunk] = self._candidates.pop(chunk)
                chunks.append(chunk)
        for chunk in chunks:
            size = self._files[chunk[0]].file.entry.size - chunk[1] * CHUNK_BYTES
            scheduler.retain_chunk(self._get_keys(chunk, min(size, CHUNK_BYTES)), "retention")

    def _get_keys(self, chunk: Chunk, length: int) -> range:
        return get_block_keys(self._context.file_id_base + chunk[0], chunk[1] * CHUNK_BYTES, length)
