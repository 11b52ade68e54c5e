"""At the first miss in a kind of directory, fetches its small files and both ends of its large ones."""

from collections import OrderedDict
from collections.abc import Iterator

from pinch.model.access import Extent
from pinch.model.digest import BLOCK_BYTES, count_blocks
from pinch.model.manifest import File
from pinch.policy.predictors.base import Observation, Priority, Proposals, wait_for_pages
from pinch.policy.predictors.history import MAX_SMALL_FILE_BYTES, History
from pinch.policy.predictors.lru import touch_entry
from pinch.policy.predictors.paths import MAX_KIND_COUNT, get_kind
from pinch.policy.scheduler.plan import Prediction

MAX_CHILD_COUNT = 16
HEAD_BLOCKS = 17  # The first request of a large read after a header.


class DirectoryPredictor:
    priority = Priority.RUN_LENGTH

    def __init__(self, history: History) -> None:
        self._history = history
        self._kinds: OrderedDict[bytes, None] = OrderedDict()

    def propose_plans(self, read: Observation) -> Proposals:
        file = read.access.file
        if read.access.offset or not (read.may_search and read.is_absent):
            return
        # For the later directories of a kind, substitution knows which files are read.
        kind = get_kind(file.path).rpartition(b"/")[0]
        if kind not in self._kinds:
            touch_entry(self._kinds, kind, lambda: None, 4 * MAX_KIND_COUNT)
            blocks = int(min(self._history.link.round_trip_blocks / 2, 3 * MAX_CHILD_COUNT))
            yield Prediction(
                "density.directory",
                Priority.DENSITY,
                self._iterate_directory(file, blocks),
                blocks,
                min_reorder_count=blocks,
                min_window_blocks=blocks,
                credit_per_access=blocks,
                waste_penalty=0,
            )

    def _iterate_directory(self, current: File, max_blocks: int) -> Iterator[Extent | None]:
        """Yield the small files of a small directory, and both ends of its large ones."""
        if self._history.link.spare_blocks >= 4 * HEAD_BLOCKS:  # The data often follows the header.
            yield current, 0, HEAD_BLOCKS * BLOCK_BYTES
        siblings = yield from wait_for_pages(self._list_siblings, current)
        for file in (current, *sorted(siblings, key=lambda sibling: sibling.entry.size)):
            size = file.entry.size
            if size <= MAX_SMALL_FILE_BYTES and count_blocks(size) <= max_blocks:
                max_blocks -= count_blocks(size)
                yield file, 0, size
            elif max_blocks >= 3:
                max_blocks -= 3
                yield file, 0, BLOCK_BYTES
                yield file, size - BLOCK_BYTES, BLOCK_BYTES

    def _list_siblings(self, current: File) -> list[File]:
        """Return the other files of a small directory, except those of one series with `current`."""
        manifest = self._history.manifest
        ordinals = manifest.get_child_ordinals(current.path.rpartition(b"/")[0])
        return [
            file
            for file in (manifest.iterate_files(ordinals) if len(ordinals) <= MAX_CHILD_COUNT else ())
            if not (file.is_directory or file.is_inline or get_kind(file.path) == get_kind(current.path))
        ]
