"""Groups reads into runs of adjacent blocks in each file, and into visits of adjacent bytes by each stream.

The kernel cuts one large read into 1 MiB requests and one mapped window into several faults, so a run,
not a request, is what the analysis asked for.
"""

from collections import OrderedDict, deque
from dataclasses import dataclass, field

from pinch.model.access import Access
from pinch.model.digest import BLOCK_SHIFT, count_blocks
from pinch.model.manifest import File
from pinch.policy.predictors.lru import touch_entry
from pinch.policy.predictors.paths import Family, get_family, get_kind
from pinch.policy.scheduler.plan import Plan

MAX_FILE_COUNT = 128
MAX_KIND_COUNT = 64
RUNS_PER_FILE = 48
RUNS_PER_KIND = 16
MIN_OPEN_RUN_COUNT = 3
MAX_SMALL_FILE_BYTES = 1 << 20
MAX_STREAM_COUNT = 8
VISITS_PER_STREAM = 1024
TOLERANCE_BYTES = 16 << 10


@dataclass(slots=True, eq=False)
class Run:
    file: File
    stream: int
    start: int
    end: int
    last_index: int  # The tracker's count of accesses at its last one, and at the one before.
    previous_index: int
    access_count: int = 1
    plan: Plan | None = None  # Predicts the rest of the run.

    @property
    def length(self) -> int:
        return self.end - self.start

    @property
    def is_whole_file(self) -> bool:
        return self.start == 0 and count_blocks(self.end) == count_blocks(self.file.entry.size)


@dataclass(slots=True)
class Visit:
    """Consecutive reads of adjacent bytes. Unlike a run, it ends when the stream reads elsewhere."""

    file: File
    start: int
    end: int


@dataclass(slots=True)
class FileHistory:
    runs: deque[Run] = field(default_factory=lambda: deque(maxlen=RUNS_PER_FILE))
    open_runs: list[Run] = field(default_factory=list)  # Most recently extended first.


def get_run_kind(file: File) -> bytes | Family:
    """Small files are often named by hashes or words, and a wrong guess about one costs little."""
    return get_family(file.path) if file.entry.size <= MAX_SMALL_FILE_BYTES else get_kind(file.path)


def create_visits() -> deque[Visit]:
    return deque(maxlen=VISITS_PER_STREAM)


class RunTracker:
    def __init__(self) -> None:
        self.current: Run  # The run of the last read.
        self.visits: deque[Visit] = deque()  # Of the last read's stream, newest first.
        self._stream: int | None = None
        self._stream_visits: OrderedDict[int, deque[Visit]] = OrderedDict()
        self._access_count = 0
        self._files: OrderedDict[int, FileHistory] = OrderedDict()
        self._kinds: OrderedDict[bytes | Family, deque[Run]] = OrderedDict()

    def get_file_runs(self, file: File) -> deque[Run]:
        return self._files[file.ordinal].runs

    def get_kind_runs(self, file: File) -> deque[Run]:
        """Return the last runs in files of this kind."""
        return self._kinds.get(get_run_kind(file), deque())

    def was_read_whole(self, ordinal: int) -> bool:
        return ordinal in self._files and any(run.is_whole_file for run in self._files[ordinal].runs)

    def add_visit(self, file: File, offset: int, length: int, stream: int) -> None:
        """See every read, also one that touches no new block."""
        if stream != self._stream:
            self._stream = stream
            self.visits = touch_entry(self._stream_visits, stream, create_visits, MAX_STREAM_COUNT)
        visits, end = self.visits, offset + length
        if visits:
            last = visits[0]
            is_near = offset <= last.end + TOLERANCE_BYTES and end >= last.start - TOLERANCE_BYTES
            if is_near and last.file.ordinal == file.ordinal:
                last.start, last.end = min(last.start, offset), max(last.end, end)
                return
        visits.appendleft(Visit(file, offset, end))

    def extend_run(self, file: File, offset: int, length: int) -> None:
        """See a read that touches no new block. The next run may be as long, and aligned differently."""
        if self._files and self.current.file == file and self.current.start < offset <= self.current.end:
            self.current.end = max(self.current.end, offset + length)

    def add_access(self, access: Access, stream_count: int) -> None:
        self._access_count += 1
        file, end = access.file, access.offset + access.length
        history = touch_entry(self._files, file.ordinal, FileHistory, MAX_FILE_COUNT)
        first_block = access.offset >> BLOCK_SHIFT
        for run in history.open_runs:
            if run.start < access.offset and 0 <= first_block - ((run.end - 1) >> BLOCK_SHIFT) <= 1:
                run.end = max(run.end, end)
                run.access_count += 1
                run.previous_index, run.last_index = run.last_index, self._access_count
                history.open_runs.remove(run)
                break
        else:
            run = Run(file, access.stream, access.offset, end, self._access_count, self._access_count)
            history.runs.append(run)
            touch_entry(
                self._kinds, get_run_kind(file), lambda: deque(maxlen=RUNS_PER_KIND), MAX_KIND_COUNT
            ).append(run)
            del history.open_runs[max(MIN_OPEN_RUN_COUNT, 2 * stream_count) :]
        history.open_runs.insert(0, run)
        self.current = run
