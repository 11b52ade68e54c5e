"""Replays the reads of one iteration of a loop over subjects, sessions or files on the next ones.

Headers, trailers and files that are read whole transfer almost always, and the other offsets only if the
data does not choose them, so the two are separate plans that earn their windows separately.
"""

import functools
from collections import OrderedDict
from collections.abc import Callable, Iterator
from typing import NamedTuple

from pinch.model.access import Extent
from pinch.model.digest import BLOCK_BYTES, CHUNK_BYTES
from pinch.model.manifest import File, join_path
from pinch.model.trace import Segment
from pinch.policy.predictors.base import Observation, Priority, Proposals, wait_for_pages
from pinch.policy.predictors.history import MAX_WHOLE_FILE_BYTES, History
from pinch.policy.predictors.lru import touch_entry
from pinch.policy.predictors.paths import (
    MAX_KIND_COUNT,
    Substitution,
    find_analogue,
    find_next_name,
    find_substitution,
    get_kind,
    is_analogous,
    iterate_row_starts,
)
from pinch.policy.predictors.run_length import is_start_of_whole_read
from pinch.policy.scheduler.plan import MIN_OPEN_ENDED_BLOCKS, Prediction

SEARCHED_PATH_COUNT = 128
MAX_STRUCTURE_READ_BYTES = 4 * BLOCK_BYTES
MAX_STRUCTURE_DISTANCE_BYTES = CHUNK_BYTES // 4
STRUCTURE_BLOCKS = 64
# Each small read costs a round trip and adds little to an open-ended window, so theirs starts larger.
MAX_SMALL_READ_BYTES = 8 * BLOCK_BYTES
SMALL_READ_WINDOW_BLOCKS = 48
MAX_INTERLEAVED_COUNT = 8
MAX_PERSISTENT_DEPTH = 3
MAX_TOKENS = 8.0
TOKENS_PER_FILE = 1 / 32
NEW_KINDS = b""  # The key of their tokens. No path is empty.


class TemplateRead(NamedTuple):
    path: bytes
    file_size: int
    offset: int
    length: int

    @property
    def is_structural(self) -> bool:
        distance = min(self.offset, self.file_size - self.offset)
        is_edge = self.length <= MAX_STRUCTURE_READ_BYTES and distance <= MAX_STRUCTURE_DISTANCE_BYTES
        return is_edge or self.length == self.file_size

    def map_to_file(self, file: File) -> Extent:
        size = file.entry.size
        if self.length == self.file_size:
            return file, 0, min(size, 4 * self.length)
        if self.file_size - self.offset < min(self.offset, MAX_STRUCTURE_DISTANCE_BYTES):
            return file, size - (self.file_size - self.offset), self.length
        return file, self.offset, self.length


def read_template(segment: Segment, start: int) -> list[TemplateRead]:
    """Return the reads from index `start` on, with the pieces of a small file that is read whole merged."""
    reads: list[TemplateRead] = []
    prefixes: dict[bytes, tuple[list[int], int]] = {}  # Path -> the reads from offset 0 on, and their end.
    for index in range(start, len(segment)):
        path_index = segment.path_indexes[index]
        read = TemplateRead(
            segment.paths[path_index],
            segment.file_sizes[path_index],
            segment.offsets[index],
            segment.lengths[index],
        )
        reads.append(read)
        indexes, end = prefixes.get(read.path, ([], 0))
        if read.offset <= end + BLOCK_BYTES and read.file_size <= MAX_WHOLE_FILE_BYTES:
            indexes.append(len(reads) - 1)
            prefixes[read.path] = indexes, max(end, read.offset + read.length)
    for path, (indexes, end) in prefixes.items():
        size = reads[indexes[0]].file_size
        is_whole = end + BLOCK_BYTES > size and (end >= size or len(indexes) > 1)
        # In a thread pool, the next file is opened before the rest of this one is read.
        if is_whole or is_start_of_whole_read(0, end, size):
            for index in indexes:
                reads[index] = TemplateRead(path, size, 0, size if index == indexes[0] else 0)
    return [read for read in reads if read.length]


def find_last_visit(segment: Segment, step: Substitution) -> int:
    """Return the index at which the reader last entered the subtree that `step` replaces."""
    is_covered_path = functools.cache(lambda path_index: step.covers(segment.paths[path_index]))
    start, foreign_count = len(segment), 0
    for index in reversed(range(len(segment))):
        if is_covered_path(segment.path_indexes[index]):
            start, foreign_count = index, 0
        elif start < len(segment) and (foreign_count := foreign_count + 1) > MAX_INTERLEAVED_COUNT:
            break
    return start


def predict_reads(
    source: str,
    loop: tuple[int, bytes],
    template: list[TemplateRead],
    iterate: Callable[[list[TemplateRead]], Iterator[Extent | None]],
) -> Proposals:
    """`loop` is the depth of the substituted name, and the kind of its directory."""
    # The next iteration comes only after this one, however long that is.
    is_persistent = source == "replay.loop" and loop[0] < MAX_PERSISTENT_DEPTH
    if structure := [read for read in template if read.is_structural]:
        is_small = all(read.length <= MAX_SMALL_READ_BYTES for read in structure)
        yield Prediction(
            source,
            Priority.SUBSTITUTION,
            iterate(structure),
            STRUCTURE_BLOCKS,
            (source, loop),
            is_persistent=is_persistent,
            min_reorder_count=12,
            min_window_blocks=STRUCTURE_BLOCKS,
            is_open_ended=source == "replay.loop",
            min_open_ended_blocks=SMALL_READ_WINDOW_BLOCKS if is_small else MIN_OPEN_ENDED_BLOCKS,
            waste_penalty=1,
        )
    if body := [read for read in template if not read.is_structural]:
        source += "-offsets"
        yield Prediction(
            source,
            Priority.SUBSTITUTION,
            iterate(body),
            STRUCTURE_BLOCKS // 4,
            (source, loop),
            is_persistent=is_persistent,
        )


class SubstitutionPredictor:
    priority = Priority.LOOKAHEAD

    def __init__(self, history: History) -> None:
        self._history = history
        self._tokens: OrderedDict[bytes, float] = OrderedDict()  # By kind of file.

    def propose_plans(self, read: Observation) -> Proposals:
        history, file = self._history, read.access.file
        if not (history.is_new_file and read.may_search):
            return
        # Starting plans takes milliseconds, which a reader of many small files would wait for.
        if any(
            plan.prediction.priority == Priority.SHIFT and (plan.is_proven or plan.prediction.is_confident)
            for plan in read.plans
        ):
            return
        is_predicted = any(plan.prediction.priority == Priority.SUBSTITUTION for plan in read.plans)
        if self._spend_token(file, is_predicted) and not is_predicted:
            yield from self._follow_loop(file)

    def _spend_token(self, file: File, is_predicted: bool) -> bool:
        """Files of a kind that plans fail to predict rarely start new ones.

        Among names that are hashes or words, each file is of a new kind, so new kinds share their tokens.
        """
        kind, max_tokens = get_kind(file.path), MAX_TOKENS
        if kind not in self._tokens:
            touch_entry(self._tokens, kind, lambda: MAX_TOKENS, MAX_KIND_COUNT)
            kind, max_tokens = NEW_KINDS, MAX_KIND_COUNT
        tokens = touch_entry(self._tokens, kind, lambda: max_tokens, MAX_KIND_COUNT)
        tokens = min(tokens + (1 if is_predicted else TOKENS_PER_FILE), max_tokens)
        self._tokens[kind] = tokens - (tokens >= 1 and not is_predicted)
        return tokens >= 1

    def _follow_loop(self, file: File) -> Proposals:
        """Find the last analogous file of this run, and repeat the reads of its subtree."""
        segment = self._history.traces.open_segment
        paths = [path for path in reversed(segment.paths[-SEARCHED_PATH_COUNT:]) if path != file.path]
        # A loop may alternate between analogous directories, such as images and their masks.
        kind = get_kind(file.path)
        previous_path = next((path for path in paths if get_kind(path) == kind), None) or next(
            (path for path in paths if is_analogous(path, file.path)), None
        )
        step = find_substitution(previous_path, file.path) if previous_path else None
        if step is None:
            return
        reads = read_template(segment, find_last_visit(segment, step))
        template = [read for read in reads if step.covers(read.path)]
        depth = join_path(step.directory, step.old).count(b"/")
        # That this iteration resembles the last is far more certain than which one comes next.
        loop = depth, get_kind(step.directory)
        yield from predict_reads(
            "replay.iteration", loop, template, functools.partial(self._iterate_template, step.apply)
        )
        yield from predict_reads("replay.loop", loop, template, functools.partial(self._iterate_loop, step))

    def _iterate_loop(self, step: Substitution, template: list[TemplateRead]) -> Iterator[Extent | None]:
        manifest = self._history.manifest
        current = step
        # Numeric order and listing order can form a cycle: CSC9 -> CSC10 ... CSC32 -> CSC4 ... CSC9.
        visited_names = {step.old, step.new}
        while True:
            name = yield from wait_for_pages(functools.partial(find_next_name, manifest), current)
            if name in visited_names:
                return
            names = [name] if name else list(iterate_row_starts(current.new))
            if not (
                names and (yield from wait_for_pages(manifest.find_file, join_path(step.directory, names[0])))
            ):
                return
            visited_names.update(names)
            for name in names:
                current = Substitution(step.directory, current.new, name)
                yield from self._iterate_template(step._replace(new=name).apply, template)

    def _iterate_template(
        self, substitute: Callable[[bytes], bytes], template: list[TemplateRead]
    ) -> Iterator[Extent | None]:
        find_file = functools.lru_cache(64)(
            lambda path: find_analogue(self._history.manifest, substitute(path))
        )
        for read in template:
            file = yield from wait_for_pages(find_file, read.path)
            # Yielding for an absent file too bounds the work of one step.
            yield read.map_to_file(file) if file else None
