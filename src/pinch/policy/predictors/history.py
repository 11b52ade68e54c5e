"""What predictors know: the reads so far, the traces, the manifest, the link and the size of the cache.

Reads are grouped into runs of adjacent blocks in each file, and into visits of adjacent bytes by each stream.
The kernel cuts one large read into 1 MiB requests and one mapped window into several faults, so a run, not a
request, is what the analysis asked for.
"""

from collections import OrderedDict, deque
from dataclasses import dataclass

from pinch.model.access import Access, Extent, get_block_keys
from pinch.model.digest import BLOCK_SHIFT, CHUNK_BYTES, count_blocks
from pinch.model.manifest import File, Manifest
from pinch.policy.predictors.lru import touch_entry
from pinch.policy.predictors.paths import MAX_KIND_COUNT, Family, get_family, get_kind
from pinch.policy.predictors.price import get_miss_price
from pinch.policy.predictors.traces import TraceLibrary
from pinch.policy.scheduler.masks import split_keys
from pinch.policy.scheduler.plan import Prediction
from pinch.policy.scheduler.scheduler import Scheduler

MAX_FILE_COUNT = 128
RUNS_PER_KIND = 16
MAX_VISIT_COUNT = 8192  # Of all streams together.
MAX_SMALL_FILE_BYTES = 1 << 20
MAX_WHOLE_FILE_BYTES = 4 * CHUNK_BYTES
TOLERANCE_BYTES = 16 << 10


@dataclass(slots=True, eq=False)
class Run:
    file: File
    start: int
    end: int
    last_index: int  # Of its last access, and of the one before.
    previous_index: int
    access_count: int = 1

    @property
    def length(self) -> int:
        return self.end - self.start

    @property
    def is_whole_file(self) -> bool:
        return self.start == 0 and count_blocks(self.end) == count_blocks(self.file.entry.size)


@dataclass(slots=True, eq=False)
class Visit:
    """Consecutive reads of adjacent bytes. Unlike a run, it ends when the stream reads elsewhere."""

    file: File
    start: int
    end: int
    stream: int
    family: Family
    needs_fetch: bool = False  # One of its blocks came from the network for it.

    @property
    def is_whole_file(self) -> bool:
        return self.start == 0 and count_blocks(self.end) == count_blocks(self.file.entry.size)


def get_run_kind(file: File) -> bytes | Family:
    """Small files are often named by hashes or words, and a wrong guess about one costs little."""
    return get_family(file.path) if file.entry.size <= MAX_SMALL_FILE_BYTES else get_kind(file.path)


class History:
    """Predictors only read it. A query of `manifest` raises PageMissingError, and starts loading the page."""

    def __init__(
        self, manifest: Manifest, traces: TraceLibrary, scheduler: Scheduler, file_id_base: int
    ) -> None:
        self.manifest = manifest
        self.traces = traces
        self.link = scheduler.link
        self.run: Run  # Of the last read.
        self.is_new_file = False  # The last read was the first of its file for a long time.
        self.visits: deque[Visit] = deque()  # Of the last read's stream, newest first.
        self.all_visits: deque[Visit] = deque()
        self._scheduler = scheduler
        self._file_id_base = file_id_base
        self._stream_visits: dict[int, deque[Visit]] = {}
        self._open_runs: OrderedDict[int, list[Run]] = OrderedDict()  # By ordinal, last extended first.
        self._kind_runs: OrderedDict[bytes | Family, deque[Run]] = OrderedDict()

    @property
    def access_index(self) -> int:
        return self._scheduler.access_index

    @property
    def stream_count(self) -> int:
        return self._scheduler.stream_count

    @property
    def max_retained_blocks(self) -> int:
        return self._scheduler.max_retained_blocks

    @property
    def max_plan_blocks(self) -> int:
        return self._scheduler.max_plan_blocks

    def count_pinned_blocks(self) -> int:
        return sum(plan.pinned_count for plan in self._scheduler.plans)

    def get_miss_price(self, read_bytes: int = CHUNK_BYTES) -> float:
        return get_miss_price(self._scheduler, read_bytes)

    def is_in_memory(self, extent: Extent) -> bool:
        """Whether all blocks of `extent` are in the memory tier or on their way to it."""
        keys, cache = (
            get_block_keys(self._file_id_base + extent[0].ordinal, *extent[1:]),
            self._scheduler.cache,
        )
        return not any(mask & ~cache.get_chunk(chunk_id).memory.mask for chunk_id, mask in split_keys(keys))

    def is_funded(self, prediction: Prediction) -> bool:
        """Whether the plan that follows `prediction` may prefetch."""
        return any(plan.prediction is prediction and plan.credit for plan in self._scheduler.plans)

    def rank_plan(self, key: object) -> tuple[bool, int]:
        """Return a value that is higher if more is lost by replacing the plan with `key`."""
        plans = (plan for plan in self._scheduler.plans if plan.prediction.key == key)
        return next(((plan.is_trusted, plan.last_access_index) for plan in plans), (False, -1))

    def get_kind_runs(self, file: File) -> deque[Run]:
        """Return the last runs in files of this kind."""
        return self._kind_runs.get(get_run_kind(file), deque())

    def forget_reads(self) -> None:
        self.visits, self.all_visits, self._stream_visits = deque(), deque(), {}
        self._open_runs, self._kind_runs = OrderedDict(), OrderedDict()

    def add_visit(self, file: File, offset: int, length: int, stream: int) -> None:
        """See every read, also one that touches no new block."""
        visits, end = self._stream_visits.get(stream), offset + length
        if visits is None:
            visits = self._stream_visits[stream] = deque()
        self.visits = visits
        if visits:
            last = visits[0]
            low = max(last.start - TOLERANCE_BYTES, last.end - MAX_SMALL_FILE_BYTES // 4)
            is_near = low <= offset <= last.end + TOLERANCE_BYTES
            if is_near and last.file.ordinal == file.ordinal:
                last.start, last.end = min(last.start, offset), max(last.end, end)
                return
        visits.appendleft(Visit(file, offset, end, stream, get_family(file.path)))
        self.all_visits.appendleft(visits[0])
        if len(self.all_visits) > MAX_VISIT_COUNT:
            oldest = self.all_visits.pop()
            self._stream_visits[oldest.stream].pop()
            if not self._stream_visits[oldest.stream]:
                del self._stream_visits[oldest.stream]

    def extend_run(self, file: File, offset: int, length: int) -> None:
        """See a read that touches no new block. The next run may be as long, and aligned differently."""
        if self._open_runs and self.run.file == file and self.run.start < offset <= self.run.end:
            self.run.end = max(self.run.end, offset + length)

    def add_access(self, access: Access) -> None:
        file, end, access_index = access.file, access.offset + access.length, self.access_index
        self.is_new_file = file.ordinal not in self._open_runs
        open_runs = touch_entry(self._open_runs, file.ordinal, list, 4 * MAX_FILE_COUNT)
        first_block = access.offset >> BLOCK_SHIFT
        for run in open_runs:
            if run.start < access.offset and 0 <= first_block - ((run.end - 1) >> BLOCK_SHIFT) <= 1:
                run.end = max(run.end, end)
                run.access_count += 1
                run.previous_index, run.last_index = run.last_index, access_index
                open_runs.remove(run)
                break
        else:
            run = Run(file, access.offset, end, access_index, access_index)
            kind = get_run_kind(file)
            touch_entry(self._kind_runs, kind, lambda: deque(maxlen=RUNS_PER_KIND), MAX_KIND_COUNT).append(
                run
            )
            del open_runs[max(3, 2 * self.stream_count) :]
        open_runs.insert(0, run)
        self.run = run
