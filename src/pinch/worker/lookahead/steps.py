"""Groups the reads of one space into steps: what one iteration of the analysis's loop reads."""

import itertools
from collections import deque
from dataclasses import dataclass, field
from typing import NamedTuple

from pinch.worker.lookahead.spaces import MAX_MEMBER_COUNT, Box, JoinedSpace, Space
from pinch.worker.lookahead.stacks import LoopIndexes

MAX_STEP_COUNT = 512
RECENT_STEP_COUNT = 32
MAX_STREAM_COUNT = 1024
CONCURRENT_STEP_COUNT = 3  # In a space whose steps are read by several threads at once.
MAX_MINOR_BYTES = 8 << 10
MIN_PERIOD_COUNT = 3
SCAN_STEP_COUNT = 8
SHARED_STEP_COUNT = 5


class Visit(NamedTuple):
    """One read, in the coordinates of a space."""

    box: Box
    stream: int
    pid: int
    path: str
    is_missed: bool
    read_number: int
    is_inferred: bool = False
    is_continuation: bool = False  # In a space of files: it is not the first read of its file.


@dataclass(slots=True, eq=False)
class Step:
    box: Box
    stream: int
    pid: int
    path: str
    is_missed: bool  # A read had to wait for a demand fetch: the first, or any while it is unexplained.
    read_number: int  # Of its first read.
    number: int
    is_inferred: bool = False  # Its box comes from a forecast, margins included.
    is_reported: bool = False
    is_explained: bool = False  # A cursor whose forecasts are worth fetching has matched it.
    loop_indexes: LoopIndexes = field(default_factory=dict)  # While its reader waited for a miss.
    other_paths: dict[str, None] = field(default_factory=dict)  # In which it has read the same position.

    @property
    def length(self) -> int:
        return self.box[0][1] - self.box[0][0]


class Grouping(NamedTuple):
    """By default, a step is a run of adjacent reads. One-dimensional spaces have alternatives."""

    offsets: tuple[int, ...] = ()  # A step also reads at these distances from its start, as for each channel.
    splits_files: bool = False  # Each file is a step, even if the files' ranks are consecutive.


class StepHistory:
    def __init__(self, space: Space, grouping: Grouping) -> None:
        self.space = space
        self.grouping = grouping
        self.steps: deque[Step] = deque(maxlen=MAX_STEP_COUNT)
        self.step_count = 0
        self._last_steps: dict[int, Step] = {}  # By stream.
        self._minor_length = 0

    def add_visit(self, visit: Visit) -> Step | None:
        """Return the visit's step the first time that it is, or will be, longer than a format's metadata."""
        stream = visit.pid if self.space.merges_threads else visit.stream
        step = self._extend_step(visit, stream)
        if step is None:
            step = Step(
                visit.box, stream, visit.pid, visit.path, visit.is_missed, visit.read_number, self.step_count
            )
            if len(self._last_steps) >= MAX_STREAM_COUNT:
                self._last_steps.clear()
            self._last_steps[stream] = step
            self.steps.append(step)
            self.step_count += 1
            if self.space.is_bytes and (self.step_count < RECENT_STEP_COUNT or not self.step_count % 8):
                lengths = sorted(
                    other.length for other in itertools.islice(reversed(self.steps), RECENT_STEP_COUNT)
                )
                self._minor_length = min(lengths[-2:][0] // 16, MAX_MINOR_BYTES)
        step.is_inferred |= visit.is_inferred
        if step.is_reported or (step.length <= self._minor_length and not self._expects_growth(step)):
            return None
        step.is_reported = True
        return step

    def list_steps(
        self, count: int = RECENT_STEP_COUNT, stream: int | None = None, pid: int | None = None
    ) -> list[Step]:
        """Return the last `count` steps, oldest first, optionally of one stream or process."""
        steps = (
            step
            for step in reversed(self.steps)
            if step.length > self._minor_length
            or (step.is_reported and step is self._last_steps.get(step.stream))
            if stream in (None, step.stream) and pid in (None, step.pid)
        )
        return list(itertools.islice(steps, count))[::-1]

    def get_last_step(self, visit: Visit) -> Step:
        """`visit` is the last one that was added."""
        return self._last_steps[visit.pid if self.space.merges_threads else visit.stream]

    def is_scanning(self, stream: int) -> bool:
        """Whether the last steps ascend and leave such small gaps that no forecast would beat readahead."""
        steps = self.list_steps(SCAN_STEP_COUNT, stream)
        if not self.space.is_bytes or len(steps) < SCAN_STEP_COUNT:
            return False
        gaps = [second.box[0][0] - first.box[0][1] for first, second in itertools.pairwise(steps)]
        return min(gaps) >= -self.space.tolerance and 4 * sum(gaps) < sum(step.length for step in steps)

    def list_streams(self) -> set[int]:
        return {step.stream for step in itertools.islice(reversed(self.steps), 2 * RECENT_STEP_COUNT)}

    def find_groupings(self, stream: int) -> list[Grouping]:
        """Return the alternatives that the complete steps of `stream` suggest."""
        if len(self.space.sizes) > 1:
            return []
        steps = self.list_steps(MAX_STEP_COUNT, stream)[:-1]
        groupings = []
        if offsets := find_period([step.box[0][0] for step in steps], self.space.tolerance - 1):
            groupings.append(Grouping(offsets=offsets))
        return groupings

    def _expects_growth(self, step: Step) -> bool:
        """A buffered file first fills its buffer, and reads the rest only after that miss has returned."""
        if not step.is_missed:
            return False
        earlier = (
            other for other in reversed(self.steps) if other.stream == step.stream and other is not step
        )
        lengths = [other.length for other in itertools.islice(earlier, MIN_PERIOD_COUNT)]
        return len(lengths) == MIN_PERIOD_COUNT and min(lengths) > self._minor_length

    def _extend_step(self, visit: Visit, stream: int) -> Step | None:
        last, gap = self._last_steps.get(stream), self.space.tolerance - 1 - self.grouping.splits_files
        if last is None:
            return None
        candidates = [last]
        if self.space.merges_threads and len(self.space.sizes) > 1:
            candidates += itertools.islice(reversed(self.steps), CONCURRENT_STEP_COUNT)
        for step in candidates:
            if step.stream != stream:
                continue
            if visit.path == step.path or not isinstance(self.space, JoinedSpace):
                if are_adjacent(step.box, visit.box, gap):
                    step.box = join_boxes(step.box, visit.box)
                    return step
                continue
            # Readahead moves each file's range differently, so the first file alone determines the box.
            is_known = visit.path in step.other_paths and self.space.is_bytes
            if are_adjacent(step.box, visit.box, step.length if is_known else -1):
                if len(step.other_paths) < MAX_MEMBER_COUNT:
                    step.other_paths[visit.path] = None
                return step
        start = visit.box[0][0] - last.box[0][0]
        return (
            last
            if any(-gap <= start - offset <= last.length + gap for offset in self.grouping.offsets)
            else None
        )


def list_shared_paths(steps: list[Step]) -> list[str]:
    """If most of the last `steps` read one position in several files, as for channels, return the files."""
    steps = steps[-SHARED_STEP_COUNT:]
    if 2 * sum(bool(step.other_paths) for step in steps) <= len(steps):
        return []
    steps.sort(key=lambda step: -len(step.other_paths))  # The longest has the order of reading.
    return list(dict.fromkeys(path for step in steps for path in (step.path, *step.other_paths)))


def are_adjacent(first: Box, second: Box, gap: int) -> bool:
    return all(
        one[0] <= other[1] + gap and other[0] <= one[1] + gap
        for one, other in zip(first, second, strict=True)
    )


def join_boxes(first: Box, second: Box) -> Box:
    return tuple(
        (min(one[0], other[0]), max(one[1], other[1])) for one, other in zip(first, second, strict=True)
    )


def find_period(starts: list[int], tolerance: int) -> tuple[int, ...]:
    """If the last `starts` are equal groups at irregular positions, return the offsets within a group."""
    jumps = [second - first for first, second in itertools.pairwise(starts)]
    for period in range(2, len(jumps) // MIN_PERIOD_COUNT + 1):
        first_index = len(jumps) - (MIN_PERIOD_COUNT - 1) * period
        changes = (
            index
            for index in range(first_index, len(jumps))
            if abs(jumps[index] - jumps[index - period]) > 2 * tolerance
        )
        indexes = list(itertools.islice(changes, MIN_PERIOD_COUNT))
        if len(indexes) == MIN_PERIOD_COUNT - 1 and indexes[1] - indexes[0] == period:
            inner_jumps = jumps[indexes[0] + 1 : indexes[1]]
            outer_jumps = jumps[indexes[0] - period :: period]
            if all(abs(outer - inner) > 2 * tolerance for outer in outer_jumps for inner in inner_jumps):
                return tuple(itertools.accumulate(inner_jumps))
    return ()
