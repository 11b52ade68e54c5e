"""Reads that the analysis has announced."""

from collections import deque
from collections.abc import Iterable, Iterator, Sequence

from pinch.model.access import Extent
from pinch.model.manifest import File, Manifest
from pinch.policy.predictors.arbiter import Arbiter
from pinch.policy.predictors.base import Priority, wait_for_pages
from pinch.policy.scheduler.plan import Prediction

MAX_QUEUED_HINT_COUNT = 1 << 16
HINT_CREDIT_BLOCKS = 1 << 20

Hint = tuple[int | bytes, int, int]  # ordinal or path, offset, length


class HintPredictor:
    def __init__(self, manifest: Manifest, arbiter: Arbiter) -> None:
        self._manifest = manifest
        self._arbiter = arbiter
        self._queue: deque[Hint] = deque()
        self._is_started = False

    def add_hints(self, hints: Sequence[Hint]) -> None:
        """Append `dataset.prefetch` ranges to one sequence. Those beyond the queue's limit are ignored."""
        self._queue.extend(hints[: MAX_QUEUED_HINT_COUNT - len(self._queue)])
        if not self._is_started:
            self._is_started = True
            extents = self._resolve_hints(self._iterate_queue())
            self._arbiter.start_plan(
                Prediction(
                    "hint",
                    Priority.HINT,
                    extents,
                    HINT_CREDIT_BLOCKS,
                    is_exhaustive=True,
                    is_persistent=True,
                    min_reorder_count=64,
                    waste_penalty=0,
                )
            )

    def add_read(self, hints: Sequence[Hint]) -> None:
        """Fetch the later pieces of a read that is too large for one request."""
        extents = self._resolve_hints(hints)
        self._arbiter.start_plan(Prediction("read", Priority.READ, extents, HINT_CREDIT_BLOCKS))

    def _iterate_queue(self) -> Iterator[Hint | None]:
        while True:
            yield self._queue.popleft() if self._queue else None

    def _resolve_hints(self, hints: Iterable[Hint | None]) -> Iterator[Extent | None]:
        for hint in hints:
            if hint is None:
                yield None
            elif file := (yield from wait_for_pages(self._find_file, hint[0])):
                yield file, min(hint[1], file.entry.size), min(hint[2], file.entry.size)

    def _find_file(self, key: int | bytes) -> File | None:
        """A path that is no regular file is ignored: the analysis gets that error when it opens the path."""
        if isinstance(key, int):
            return self._manifest.get_file(key)
        try:
            file = self._manifest.resolve_file(key)
        except OSError:
            return None
        return None if file is None or file.is_directory else file
