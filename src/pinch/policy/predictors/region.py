"""Widens the fetch where misses are dense and have no order that another predictor can follow.

A round trip costs as much link time as several chunks, so a chunk that is missed repeatedly is fetched
whole, and consecutive such chunks start a stream that continues into the next files of a loop.
"""

from collections import OrderedDict
from collections.abc import Iterator
from dataclasses import dataclass

from pinch.model.access import Access, Extent
from pinch.model.digest import BLOCK_BYTES, BLOCKS_PER_CHUNK, CHUNK_BYTES, count_blocks, count_chunks
from pinch.model.manifest import File
from pinch.policy.predictors.base import Context, Priority, is_covered, wait_for_pages
from pinch.policy.predictors.lru import touch_entry
from pinch.policy.predictors.paths import Substitution, find_next_name, find_substitution, get_kind
from pinch.policy.scheduler.plan import Plan, Prediction

RECENT_CHUNK_COUNT = 48
MAX_KIND_COUNT = 64
CLOSE_MISS_COUNT = 4
# With fewer than two runs a chunk, a stream would fetch more than a cache of whole chunks does.
MAX_BLOCKS_PER_RUN = BLOCKS_PER_CHUNK // 2
STREAM_INITIAL_BLOCKS = 3 * BLOCKS_PER_CHUNK
STREAM_REORDER_COUNT = 8
MAX_WASTE_RATIO = 16
DESCENT_BYTES = 4 * CHUNK_BYTES


@dataclass(slots=True)
class ChunkHistory:
    run_count: int = 0
    miss_count: int = 0  # Misses that followed one another closely.
    last_miss_index: int = 0


class RegionPredictor:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._miss_count = 0
        self._last_stream: tuple[Plan, File, int] | None = None  # With its file and offset.
        self._chunks: OrderedDict[tuple[int, int], ChunkHistory] = OrderedDict()  # By ordinal and index.
        self._files: OrderedDict[bytes, list[File]] = OrderedDict()  # The last files of each kind.

    def observe(self, access: Access, matched_plans: list[Plan]) -> None:
        context, file, index = self._context, access.file, access.offset // CHUNK_BYTES
        files = touch_entry(self._files, get_kind(file.path), list, MAX_KIND_COUNT)
        if file not in files:
            files[:] = [*files[-2:], file]
        chunk = touch_entry(self._chunks, (file.ordinal, index), ChunkHistory, RECENT_CHUNK_COUNT)
        # Reads that are cached or exactly predicted gain nothing from a wider fetch.
        if (
            context.runs.current.access_count > 1
            or context.scheduler.was_read_cached
            or is_covered(matched_plans, Priority.REGION)
        ):
            return
        if context.has_confident_plan():
            for plan in matched_plans:
                if plan.prediction.source == "stream":
                    context.scheduler.cancel_plan(plan)
            return
        chunk.run_count += 1
        if not context.scheduler.was_read_absent:
            return
        self._miss_count += 1
        # Among random reads, two in one chunk are common by chance, but not two in quick succession.
        is_close = self._miss_count - chunk.last_miss_index <= CLOSE_MISS_COUNT
        chunk.miss_count, chunk.last_miss_index = chunk.miss_count * is_close + 1, self._miss_count
        value = min(context.scheduler.link.round_trip_blocks, MAX_BLOCKS_PER_RUN)
        if any(plan.prediction.source == "stream" for plan in matched_plans) or not self._start_stream(
            access, files, value
        ):
            self._start_fill(file, index, chunk.miss_count, value)

    def _start_stream(self, access: Access, files: list[File], value: float) -> bool:
        """Return whether a stream now prefetches."""
        file, offset, index = access.file, access.offset, access.offset // CHUNK_BYTES
        previous = files[-2] if len(files) > 1 and files[-1] == file else None
        if previous and self._is_file_dense(previous, value):
            if file.entry.size - offset <= BLOCK_BYTES:  # The reader starts with an index at the end.
                offset = 0
        elif index < 2 or not self._is_dense(file, range(index - 2, index), value):
            return False
        elif self._is_dense(file, range(index + 1, index + 3), value) and self._has_wasteful_streams():
            return False  # The reads are dense everywhere, and do not move through the file.
        if self._last_stream is not None:
            plan, stream_file, stream_offset = self._last_stream
            # A reader that descends would start the same stream at every miss.
            if plan.is_active and stream_file == file and 0 <= stream_offset - offset < DESCENT_BYTES:
                return False
        step = find_substitution(previous.path, file.path) if previous else None
        extents = self._iterate_stream(file, offset, step)
        plan = self._start_plan("stream", extents, STREAM_INITIAL_BLOCKS, STREAM_REORDER_COUNT, value)
        self._last_stream = plan, file, offset
        return plan.credit > 0

    def _has_wasteful_streams(self) -> bool:
        return self._context.scheduler.is_wasteful("stream", MAX_WASTE_RATIO, STREAM_INITIAL_BLOCKS)

    def _start_fill(self, file: File, index: int, miss_count: int, value: float) -> None:
        blocks = min(count_blocks(file.entry.size - index * CHUNK_BYTES), BLOCKS_PER_CHUNK)
        # Expect as many more runs as this chunk has had, or as the other recent chunks had after their first.
        mean_run_count = sum(chunk.run_count for chunk in self._chunks.values()) / (len(self._chunks) + 2)
        if max(miss_count if miss_count > 1 else 0, mean_run_count - 1) * value >= blocks:
            extents = iter([(file, index * CHUNK_BYTES, CHUNK_BYTES)])
            self._start_plan("fill", extents, BLOCKS_PER_CHUNK, BLOCKS_PER_CHUNK, value)

    def _start_plan(
        self, source: str, extents: Iterator[Extent | None], blocks: int, reorder_count: int, value: float
    ) -> Plan:
        return self._context.start_plan(
            Prediction(
                source,
                Priority.REGION,
                extents,
                blocks,
                min_reorder_count=reorder_count,
                min_window_blocks=BLOCKS_PER_CHUNK,
                credit_per_access=value,
                waste_penalty=1,
            )
        )

    def _is_dense(self, file: File, indexes: range, value: float) -> bool:
        """Whether each of these chunks was read recently, in enough runs to pay for fetching it whole."""
        chunks = [self._chunks.get((file.ordinal, index)) for index in indexes]
        run_count = sum(chunk.run_count for chunk in chunks if chunk)
        blocks = count_blocks(min(indexes.stop * CHUNK_BYTES, file.entry.size) - indexes.start * CHUNK_BYTES)
        return (
            all(chunk and chunk.run_count for chunk in chunks)
            and run_count > 2
            and run_count * value >= blocks
        )

    def _is_file_dense(self, file: File, value: float) -> bool:
        chunk_count = count_chunks(file.entry.size)
        return self._is_dense(file, range(max(chunk_count - 8, 0), chunk_count), value)

    def _iterate_stream(self, file: File, offset: int, step: Substitution | None) -> Iterator[Extent | None]:
        manifest = self._context.manifest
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
