"""What inference can ask of a version. Paths are the manifest's bytes, decoded as Latin-1."""

from typing import NamedTuple, Protocol

BLOCK_BYTES = 64 << 10
WHOLE_FILE = 1 << 45

Extent = tuple[str, int, int]  # path, offset, length


class UnreadableError(OSError):
    """The bytes are absent, or may not be fetched."""


class Read(NamedTuple):
    """One read of the analysis."""

    path: str
    file_size: int
    offset: int
    length: int
    stream: int
    is_predicted: bool | None  # None if it only repeats recent blocks.
    is_missed: bool = False  # It needed a block that was neither cached nor on its way.
    ordinal: int = 0  # Of its file in the manifest.
    is_inferred: bool = False  # See Access.is_inferred.


class Source(Protocol):
    def read(self, path: str, offset: int, length: int) -> bytes:
        """Return the range, cut at the end of the file, or raise UnreadableError."""

    def read_many(self, extents: list[Extent]) -> list[bytes]:
        """Like `read` for each of a few small extents, with one wait for all. An unavailable one is empty."""

    def prefetch(self, extents: list[Extent]) -> None:
        """Announce reads, so that their fetches overlap."""

    def get_size(self, path: str) -> int | None:
        """Return the size of a regular file, or None if there is none."""
