"""Expects a sparse sweep through one directory of small files to repeat in the next directory."""

from collections import OrderedDict
from dataclasses import dataclass

from pinch.model.access import Access
from pinch.model.manifest import Manifest, PageMissingError
from pinch.policy.predictors.history import MAX_FILE_COUNT
from pinch.policy.predictors.lru import touch_entry

MIN_FILE_COUNT = 5
MIN_STEP = 2  # In ordinals. Other predictors follow consecutive files without waste.
MAX_SPAN_RATIO = 2  # Of the ordinals to stream, to those of the previous sweep.


@dataclass(slots=True)
class Sweep:
    """The files that one stream has read in one directory, in ascending order."""

    directory: bytes | None = None
    first_ordinal: int = 0
    last_ordinal: int = 0
    file_count: int = 0
    previous: "Sweep | None" = None


class DirectorySweeps:
    def __init__(self) -> None:
        self._sweeps: OrderedDict[int, Sweep] = OrderedDict()  # By stream.

    def record_read(self, access: Access) -> None:
        sweep = touch_entry(self._sweeps, access.stream, Sweep, MAX_FILE_COUNT)
        directory, ordinal = access.file.path.rpartition(b"/")[0], access.file.ordinal
        if directory == sweep.directory and ordinal >= sweep.last_ordinal:
            sweep.file_count += ordinal > sweep.last_ordinal
            sweep.last_ordinal = ordinal
        else:
            sweep.previous = None
            previous = sweep if directory != sweep.directory else None
            self._sweeps[access.stream] = Sweep(directory, ordinal, ordinal, 1, previous)

    def buy_ordinals(self, stream: int, manifest: Manifest, files_per_miss: float) -> range | None:
        """Return, once for a directory, its next ordinals if the previous sweep's misses pay for them."""
        sweep = self._sweeps[stream]
        previous, sweep.previous = sweep.previous, None
        if previous is None or sweep.directory is None or previous.file_count < MIN_FILE_COUNT:
            return None
        span = previous.last_ordinal - previous.first_ordinal
        if not MIN_STEP <= span / (previous.file_count - 1) <= files_per_miss:
            return None
        try:
            stop = manifest.get_child_ordinals(sweep.directory).stop
        except PageMissingError:
            return None
        return range(sweep.last_ordinal, min(stop, sweep.last_ordinal + MAX_SPAN_RATIO * span))
