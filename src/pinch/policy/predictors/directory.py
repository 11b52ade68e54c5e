"""Predicts the first reads in a directory: its small files, and both ends of its large ones.

An analysis opens sidecars, indexes and headers one after another, and each would cost a round trip.
"""

from collections import OrderedDict
from collections.abc import Iterator

from pinch.model.access import Access, Extent
from pinch.model.digest import BLOCK_BYTES, count_blocks
from pinch.model.manifest import File
from pinch.policy.predictors.base import Context, Priority, is_covered, wait_for_pages
from pinch.policy.predictors.lru import touch_entry
from pinch.policy.predictors.paths import get_kind
from pinch.policy.scheduler.plan import Plan, Prediction

MAX_KIND_COUNT = 256
MAX_CHILD_COUNT = 16
MAX_BLOCKS = 48
MAX_SMALL_FILE_BYTES = 16 * BLOCK_BYTES


class DirectoryPredictor:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._kinds: OrderedDict[bytes, None] = OrderedDict()

    def observe(self, access: Access, matched_plans: list[Plan]) -> None:
        scheduler = self._context.scheduler
        if access.offset or not scheduler.was_read_absent or is_covered(matched_plans, Priority.REGION):
            return
        # For the later directories of a kind, the transfer predictor knows which files are read.
        kind = get_kind(access.file.path).rpartition(b"/")[0]
        is_known = kind in self._kinds
        touch_entry(self._kinds, kind, lambda: None, MAX_KIND_COUNT)
        blocks = int(min(scheduler.link.round_trip_blocks / 2, MAX_BLOCKS))
        if blocks and not is_known:
            extents = self._iterate_extents(access.file, blocks)
            self._context.start_plan(
                Prediction(
                    "directory",
                    Priority.REGION,
                    extents,
                    blocks,
                    min_reorder_count=MAX_BLOCKS,
                    min_window_blocks=blocks,
                    credit_per_access=blocks,
                )
            )

    def _iterate_extents(self, current: File, max_blocks: int) -> Iterator[Extent | None]:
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
        manifest = self._context.manifest
        ordinals = manifest.get_child_ordinals(current.path.rpartition(b"/")[0])
        return [
            file
            for file in (manifest.iterate_files(ordinals) if len(ordinals) <= MAX_CHILD_COUNT else ())
            if not (file.is_directory or file.is_inline or get_kind(file.path) == get_kind(current.path))
        ]
