"""The interface of a decoder, and the decoder of files without a known structure."""

from pinch.policy.inference.columns import Column
from pinch.policy.inference.source import Read
from pinch.policy.inference.targets import ContiguousArray, Location


class Decoder:
    """One file or Zarr array. This base class sees one run of bytes, as in a raw binary or TIFF file."""

    def __init__(self, path: str, size: int) -> None:
        self.path = path
        self._array = ContiguousArray(path, "", 0, (size,), 0)

    def note_read(self, read: Read) -> None:
        """See a read before any call of `locate` for its batch."""

    def locate(self, read: Read) -> list[Location]:
        return self._array.locate(read.offset, read.length)

    def get_columns(self) -> list[Column]:
        """Return the columns that the analysis may have read."""
        return []

    def close(self) -> None:
        """Release memory. The decoder's columns and targets may fail afterwards."""
