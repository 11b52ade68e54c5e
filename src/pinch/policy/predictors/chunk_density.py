"""Fetches whole chunks where reads are dense and have no order that another predictor can follow.

A chunk is worth the misses that it is expected to avoid, each at the blocks that the link delivers in a
round trip. A reader that moves through a file gets the missed chunk, or a stream of the next ones. For one
that jumps at random, chunks are retained until it leaves them (journal/random-reads.md).
"""

import math
import mmap
from collections import OrderedDict, deque
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import islice

from pinch.model.access import Access, Extent
from pinch.model.digest import BLOCK_BYTES, BLOCKS_PER_CHUNK, CHUNK_BYTES, count_blocks, count_chunks
from pinch.model.manifest import File
from pinch.policy.predictors.base import Observation, Priority, Proposals, Retention, wait_for_pages
from pinch.policy.predictors.history import MAX_FILE_COUNT, History
from pinch.policy.predictors.lru import touch_entry
from pinch.policy.predictors.paths import (
    MAX_KIND_COUNT,
    Substitution,
    find_next_name,
    find_substitution,
    get_kind,
)
from pinch.policy.scheduler.plan import Prediction

RECENT_CHUNK_COUNT = 48
CLOSE_MISS_COUNT = 4
MIN_REUSE_DISTANCE = 8  # In reads of each stream.
STREAM_INITIAL_BLOCKS = 3 * BLOCKS_PER_CHUNK
# The share of reads in or beside one of the last chunks, above which the reader moves through the file.
MAX_RANDOM_LOCALITY = 0.45
MAX_AMPLIFICATION = 512  # The bytes that may be fetched to avoid a random miss, for each byte that it reads.
IDLE_LINK_DISCOUNT = 8
MIN_RETENTION_READ_COUNT = 64  # Among fewer reads, one coincidence decides the probability of a revisit.
MAX_RETENTION_DISCOUNT = 4  # On a quiet cluster, such a coincidence costs only idle link time.
MIN_HIT_RATIO = 0.04
IDLE_INTERVAL_COUNT = 5  # A file or a chunk has been left after this many mean intervals without a read.

Chunk = tuple[int, int]  # ordinal, index


@dataclass(slots=True)
class ChunkActivity:
    run_count: int = 0
    miss_count: int = 0  # Misses that followed one another closely.
    last_miss_index: int = 0


@dataclass(slots=True)
class FileActivity:
    file: File
    read_count: int = 0
    last_access_index: int = 0
    mean_interval: float = 1  # The accesses from one of its reads to the next.


class ChunkDensityPredictor:
    priority = Priority.SUBSTITUTION

    def __init__(self, history: History) -> None:
        self._history = history
        self._read_count = self._miss_count = 0
        self._mean_read_bytes = 0.0
        self._last_chunks: deque[Chunk] = deque(maxlen=2)
        self._locality = MAX_RANDOM_LOCALITY
        self._revisit_count = 0.0
        self._trial_count = 0.0  # For each read, the chunks that it could have revisited.
        self._stream_start: tuple[File, int, int] | None = None  # file, offset, access index
        self._recent_chunks: OrderedDict[Chunk, ChunkActivity] = OrderedDict()
        self._files: OrderedDict[int, FileActivity] = OrderedDict()
        self._kind_files: OrderedDict[bytes, list[File]] = OrderedDict()  # The last files of each kind.
        # Each maps a chunk to the read count at its last read, least recently read first.
        self._candidates: OrderedDict[Chunk, int] = OrderedDict()
        self._retained: OrderedDict[Chunk, int] = OrderedDict()

    @property
    def _chunk_probability(self) -> float:
        """The probability that the next read is in a given chunk that was read before."""
        return self._revisit_count / max(self._trial_count, 1)

    def propose_plans(self, read: Observation) -> Proposals:
        access, history = read.access, self._history
        is_regular = any(
            plan.prediction.priority == Priority.SHIFT and plan.prediction.is_confident and plan.credit
            for plan in read.plans
        )
        if history.run.access_count > 1 or is_regular or not read.may_search:
            return
        file, chunk = access.file, (access.file.ordinal, access.offset // CHUNK_BYTES)
        files = touch_entry(self._kind_files, get_kind(file.path), list, MAX_KIND_COUNT)
        if file not in files:
            files[:] = [*files[-2:], file]
        activity = touch_entry(self._recent_chunks, chunk, ChunkActivity, RECENT_CHUNK_COUNT)
        activity.run_count += 1
        is_partial = access.length <= min(CHUNK_BYTES // 2, file.entry.size // 4)
        is_partial &= read.priority >= Priority.RUN_LENGTH
        if is_partial:
            self._record_read(access, chunk)
        if not read.is_absent:
            return
        self._miss_count += 1
        # Among random reads, two in one chunk are common by chance, but not two in quick succession.
        is_close = self._miss_count - activity.last_miss_index <= CLOSE_MISS_COUNT
        activity.miss_count, activity.last_miss_index = activity.miss_count * is_close + 1, self._miss_count
        # With fewer than two runs a chunk, a stream would fetch more than a cache of whole chunks does.
        value = min(history.link.round_trip_blocks, BLOCKS_PER_CHUNK / 2)
        # Lookups of a page or less would be amplified a thousand times, so they need more evidence.
        excess_blocks = (self._mean_read_bytes - mmap.PAGESIZE) / BLOCK_BYTES
        random_value = max(MAX_AMPLIFICATION * excess_blocks, BLOCKS_PER_CHUNK / IDLE_LINK_DISCOUNT)
        idle_value = min(random_value, IDLE_LINK_DISCOUNT * history.link.round_trip_blocks)
        if self._locality < MAX_RANDOM_LOCALITY and self._is_retention_useful(idle_value):
            yield from self._retain_chunks(chunk) if is_partial else ()
            return
        is_random = self._locality < 2 / 3 * MAX_RANDOM_LOCALITY and history.stream_count == 1
        value = min(value, random_value) if is_random else value
        is_streamed = any(plan.prediction.source == "density.stream" for plan in read.plans)
        if not (is_streamed or is_random) and (stream := self._predict_stream(access, files, value)):
            yield stream
            if history.is_funded(stream):
                return
        # Expect as many more runs as this chunk has had, or as the other recent chunks had after their first.
        run_count = sum(other.run_count for other in self._recent_chunks.values()) / (
            len(self._recent_chunks) + 2
        )
        absent_count = len(self._recent_chunks) - history.max_retained_chunk_count
        if self._locality < MAX_RANDOM_LOCALITY and history.stream_count == 1 and absent_count > 0:
            # A random reader's later runs find the chunk only until other misses have evicted it.
            run_count = min(run_count, len(self._recent_chunks) / absent_count)
        blocks = min(count_blocks(file.entry.size - chunk[1] * CHUNK_BYTES), BLOCKS_PER_CHUNK)
        if max(activity.miss_count * (activity.miss_count > 1), run_count - 1) * value >= blocks:
            extents = iter([(file, chunk[1] * CHUNK_BYTES, CHUNK_BYTES)])
            yield create_prediction("density.chunk", extents, BLOCKS_PER_CHUNK, BLOCKS_PER_CHUNK, value)

    def propose_releases(self, releases_all: bool = False) -> Proposals:
        """Forget the oldest chunk if the reader has left it. Call this for every access."""
        if self._candidates and self._is_file_idle(next(iter(self._candidates))[0]):
            self._candidates.popitem(last=False)
        while self._retained:
            chunk, read_count = next(iter(self._retained.items()))
            if not (
                releases_all
                or self._is_file_idle(chunk[0])
                or (self._read_count - read_count) * self._chunk_probability > IDLE_INTERVAL_COUNT
                or len(self._retained) > self._history.max_retained_chunk_count + 1
            ):
                break
            del self._retained[chunk]
            yield Retention(
                "density.retention", chunk[0], chunk[1] * CHUNK_BYTES, CHUNK_BYTES, is_released=True
            )

    def _record_read(self, access: Access, chunk: Chunk) -> None:
        history = self._history
        activity = touch_entry(self._files, chunk[0], lambda: FileActivity(access.file), 2 * MAX_FILE_COUNT)
        if activity.read_count:
            interval = history.access_index - activity.last_access_index
            activity.mean_interval += (interval - activity.mean_interval) / min(activity.read_count, 16)
        activity.read_count += 1
        activity.last_access_index = history.access_index
        self._read_count += 1
        self._mean_read_bytes += (access.length - self._mean_read_bytes) / min(self._read_count, 16)
        is_local = any(other[0] == chunk[0] and abs(other[1] - chunk[1]) <= 1 for other in self._last_chunks)
        self._last_chunks.append(chunk)
        self._locality += (is_local - self._locality) / min(self._read_count + 4, 24)
        table = self._retained if chunk in self._retained else self._candidates
        distance = self._read_count - table.pop(chunk, -math.inf)
        # Other threads' reads can separate those of one visit.
        if not is_local and distance > MIN_REUSE_DISTANCE * history.stream_count:
            self._trial_count += len(self._candidates) + len(self._retained)
            if distance < math.inf:
                self._revisit_count = self._revisit_count * 7 / 8 + 1
                self._trial_count *= 7 / 8
        table[chunk] = self._read_count
        if len(self._candidates) > max(2 * MAX_FILE_COUNT, len(self._retained)):
            self._candidates.popitem(last=False)

    def _is_file_idle(self, ordinal: int) -> bool:
        activity = self._files.get(ordinal)
        if activity is None:
            return True
        interval = activity.mean_interval if activity.read_count >= MIN_REUSE_DISTANCE else 2 * MAX_FILE_COUNT
        return self._history.access_index - activity.last_access_index > (IDLE_INTERVAL_COUNT + 1) * interval

    def _is_retention_useful(self, value: float) -> bool:
        """Whether a chunk repays its blocks if as many reads follow as there have been."""
        probability = self._chunk_probability
        discount = min(self._history.link.waste_discount, MAX_RETENTION_DISCOUNT)
        return (
            self._read_count * discount >= MIN_RETENTION_READ_COUNT
            and probability * self._read_count * value >= BLOCKS_PER_CHUNK
            and probability * self._history.max_retained_chunk_count >= MIN_HIT_RATIO
        )

    def _retain_chunks(self, missed: Chunk) -> Proposals:
        """Fetch the rest of the missed chunk, and of the last one that was left out."""
        chunks = [missed] if missed in self._retained else []
        for chunk in list(islice(reversed(self._candidates), 2)):
            if len(self._retained) < self._history.max_retained_chunk_count and not self._is_file_idle(
                chunk[0]
            ):
                self._retained[chunk] = self._candidates.pop(chunk)
                chunks.append(chunk)
        for ordinal, index in chunks:
            length = min(self._files[ordinal].file.entry.size - index * CHUNK_BYTES, CHUNK_BYTES)
            yield Retention("density.retention", ordinal, index * CHUNK_BYTES, length)

    def _predict_stream(self, access: Access, files: list[File], value: float) -> Prediction | None:
        file, offset, index = access.file, access.offset, access.offset // CHUNK_BYTES
        previous = files[-2] if len(files) > 1 and files[-1] == file else None
        chunk_count = count_chunks(previous.entry.size) if previous else 0
        if previous and self._is_dense(previous, range(max(chunk_count - 8, 0), chunk_count), value):
            if file.entry.size - offset <= BLOCK_BYTES:  # The reader starts with an index at the end.
                offset = 0
        elif index < 2 or not self._is_dense(file, range(index - 2, index), value):
            return None
        if self._stream_start is not None:
            last_file, last_offset, access_index = self._stream_start
            # A reader that descends would start the same stream at every miss.
            is_recent = self._history.access_index - access_index < BLOCKS_PER_CHUNK
            if is_recent and last_file == file and 0 <= last_offset - offset < 4 * CHUNK_BYTES:
                return None
        self._stream_start = file, offset, self._history.access_index
        step = find_substitution(previous.path, file.path) if previous else None
        extents = self._iterate_stream(file, offset, step)
        stream = create_prediction(
            "density.stream", extents, STREAM_INITIAL_BLOCKS, MIN_REUSE_DISTANCE, value
        )
        if self._is_dense(file, range(index + 1, index + 3), value):
            stream.max_waste_ratio = (
                value / 2
            )  # The reads are dense everywhere, and may not move through the file.
        return stream

    def _is_dense(self, file: File, indexes: range, value: float) -> bool:
        """Whether each of these chunks was read recently, in enough runs to pay for fetching it whole."""
        chunks = [self._recent_chunks.get((file.ordinal, index)) for index in indexes]
        run_count = sum(chunk.run_count for chunk in chunks if chunk)
        blocks = count_blocks(min(indexes.stop * CHUNK_BYTES, file.entry.size) - indexes.start * CHUNK_BYTES)
        return all(chunks) and run_count > 2 and run_count * value >= blocks

    def _iterate_stream(self, file: File, offset: int, step: Substitution | None) -> Iterator[Extent | None]:
        manifest = self._history.manifest
        yield file, offset, file.entry.size
        while step and (
            name := (yield from wait_for_pages(lambda step: find_next_name(manifest, step), step))
        ):
            step = Substitution(step.directory, step.new, name)
            following = yield from wait_for_pages(manifest.find_file, step.apply(file.path))
            if following is None:
                return
            file = following
            yield file, 0, file.entry.size


def create_prediction(
    source: str, extents: Iterator[Extent | None], blocks: int, reorder_count: int, value: float
) -> Prediction:
    return Prediction(
        source,
        Priority.DENSITY,
        extents,
        blocks,
        min_reorder_count=reorder_count,
        min_window_blocks=BLOCKS_PER_CHUNK,
        credit_per_access=value,
        waste_penalty=1,
    )
