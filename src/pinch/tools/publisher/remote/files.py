"""What all kinds of remote source share: retries, and the detection of changes."""

import abc
import contextlib
import email.utils
import os
import re
import stat
import threading
import time
from collections.abc import Callable, Iterable
from datetime import datetime
from functools import partial
from typing import TypeVar

import msgspec

from pinch.common.errors import PinchError, UnavailableError
from pinch.common.transport.retries import draw_backoff_seconds
from pinch.model.digest import CHUNK_BYTES
from pinch.model.manifest import join_path
from pinch.model.names import decode_key, encode_key
from pinch.tools.publisher.placeholders import SUBMODULE_PATH_PATTERN
from pinch.tools.publisher.remote.errors import find_cause, is_permanent
from pinch.tools.publisher.source import (
    TIME_RANGE_NS,
    Piece,
    SourceError,
    SourceFile,
    Tracking,
    create_piece,
    create_source_error,
)
from pinch.tools.publisher.threads import map_in_threads

MIN_BACKOFF_SECONDS = 0.1
HEADER_BYTES = 16 << 10
LOCAL_PROTOCOLS = ("file", "local")  # Their names have the locale's encoding.
TIME_TAG_PREFIX = "time/"  # Marks a web server's ETag, which may stand for no more than a size and an mtime.
LINK_PROBLEM = "it is a link or a special file: unpack or download the source, or pass --exclude"
LIST_REMEDY = "name its files with --files-from, for example from the site's manifest or `rclone lsf -R`"

R = TypeVar("R")


class ListedPath(msgspec.Struct, frozen=True, array_like=True, gc=False):
    path: bytes
    file: SourceFile | None = None  # None if it takes a request to describe it.
    problem: str = ""  # Why it must be excluded.


def redact_urls(text: str) -> str:
    """Remove passwords, and queries, which may be signatures."""
    return re.sub(r"(://[^\s?]*)\?\S*", r"\1", re.sub(r"://[^/\s]*@", "://", text))


def decode_url(url: str) -> str:
    """Like a path of a version, a command's URL is UTF-8 in every locale, unless its bytes are no UTF-8."""
    with contextlib.suppress(UnicodeError):
        return os.fsencode(url).decode()
    return url


def create_remote_file(
    path: bytes, size: int, modified_at: datetime | float | str | None, validator: str = ""
) -> SourceFile:
    """The mtime has whole seconds: S3's listings have fractions, which its headers lack."""
    if isinstance(modified_at, str):
        fields = email.utils.parsedate_tz(modified_at)
        modified_at = email.utils.mktime_tz(fields) if fields else 0
    mtime_ns = int(modified_at.timestamp() if isinstance(modified_at, datetime) else modified_at or 0) * 10**9
    if mtime_ns not in TIME_RANGE_NS:  # Windows reports an unset time as 1601-01-01.
        mtime_ns = 0
    return SourceFile(path, stat.S_IFREG | 0o644, size, mtime_ns, mtime_ns, 0, 0, b"", validator)


def get_tracking(piece: Piece) -> Tracking:
    if not piece.file.validator or piece.file.validator.startswith("W/"):
        return Tracking.NONE
    is_time_tag = piece.file.validator.startswith(TIME_TAG_PREFIX)
    return Tracking.PUBLISH if piece.is_inline or is_time_tag else Tracking.PERSISTENT


class RemoteFiles(abc.ABC):
    """Paths are relative to the URL. If the URL is one object, that object's path is `file_name`."""

    change_problem = "it changed during the publish"
    verb = "read"  # For the message of a timeout.

    def __init__(self, url: str, timeout_seconds: float, file_name: bytes = b"") -> None:
        self.url = self._convert_url(url)
        self.file_name = file_name
        self._timeout_seconds = timeout_seconds
        self._stall_seconds = timeout_seconds / 2  # A stalled request is repeated once.
        self._lock = threading.RLock()

    def _convert_url(self, url: str) -> str:
        return decode_url(url)

    def __reduce__(self) -> tuple[object, ...]:
        return type(self), (self.url, self._timeout_seconds, self.file_name)

    @property
    def root(self) -> bytes:
        url = encode_key(redact_urls(self.url))
        return url.rpartition(b"/")[0] if self.file_name else url

    def create_error(self, path: bytes, problem: str) -> SourceError:
        return create_source_error(self.root, path, problem)

    @abc.abstractmethod
    def find_file_name(self) -> bytes:
        """Return the name of the object at the URL, which is empty for a directory."""

    def iterate_listing(self, is_skipped: Callable[[bytes], bool]) -> Iterable[ListedPath]:
        """Yield the paths in any order. Their parents, and the content of a skipped one, are optional."""
        problem = f"it is a directory, and a listing of this server may omit files: {LIST_REMEDY}"
        raise self.create_error(b"", problem)

    @abc.abstractmethod
    def _request_file(self, path: bytes) -> SourceFile:
        """Describe a file or a directory with one attempt."""

    @abc.abstractmethod
    def _request_range(self, piece: Piece) -> bytes:
        """Read with one attempt."""

    def _open_connection(self) -> bool:
        """Connect unless that is done, and return whether threads may send requests at the same time."""
        return False

    def _is_read_conditional(self, file: SourceFile) -> bool:
        """Return whether `_request_range` fails for any other revision than that of `file.validator`."""
        return False

    def fetch_file(self, path: bytes) -> SourceFile:
        return self._call(path, partial(self._request_file, path))

    def has_path(self, path: bytes) -> bool:
        """For an object that is imported alone, no other path is in the source."""
        with contextlib.suppress(SourceError):
            return not self.file_name and bool(self.fetch_file(path))
        return False

    def read_headers(self, paths: list[bytes]) -> list[bytes]:
        """Return up to HEADER_BYTES from the start of each file."""

        def read_header(path: bytes) -> bytes:
            file = self.fetch_file(path)
            return self._read_contents([create_piece(file, 0)])[0][:HEADER_BYTES] if file.size else b""

        return map_in_threads(read_header, paths)

    def get_outer_path(self) -> bytes:
        """Return the URL's path in its bucket or archive. Empty if what is above the URL is not known."""
        return b""

    def read_outer_header(self, outer_path: bytes) -> bytes | None:
        """Like `read_headers`, for a path in that bucket or archive. None if there is no such file."""
        return None

    def list_submodules(self, directory: bytes) -> list[bytes]:
        """Return the paths that the .gitmodules in `directory` lists."""
        try:
            file = self.fetch_file(join_path(directory, b".gitmodules"))
        except SourceError:  # It may be excluded for that reason.
            return []
        if file.is_directory or not 0 < file.size <= CHUNK_BYTES:
            return []
        data = self._read_piece(self._request_range, Piece(file, 0, file.size))
        return [join_path(directory, name) for name in SUBMODULE_PATH_PATTERN.findall(data)]

    def read_pieces(self, pieces: list[Piece]) -> list[tuple[bytes, Tracking]]:
        contents = self._read_contents(pieces)
        # The digest cache must not get another revision's digest. The second scan finds all other changes.
        cached_files = {piece.file for piece in pieces if get_tracking(piece) == Tracking.PERSISTENT}
        map_in_threads(
            self._check_file, [item for item in cached_files if not self._is_read_conditional(item)]
        )
        return [(data, get_tracking(piece)) for piece, data in zip(pieces, contents, strict=True)]

    def _check_file(self, file: SourceFile) -> None:
        if self.fetch_file(file.path) != file:
            raise self.create_error(file.path, self.change_problem)

    def _read_contents(self, pieces: list[Piece]) -> list[bytes]:
        if not self._call(b"", self._open_connection):  # Seeking back may decompress again.
            return [self._read_piece(self._request_range, piece) for piece in pieces]
        return map_in_threads(partial(self._read_piece, self._request_range), pieces)

    def _read_piece(self, request_range: Callable[[Piece], bytes], piece: Piece) -> bytes:
        def read_data() -> bytes:
            try:
                data = request_range(piece)
                if len(data) != piece.size:
                    raise OSError(f"received {len(data)} bytes of a range of {piece.size}")
                return data
            except Exception as error:
                is_stalled = "Timeout" in type(error).__name__
                if not is_stalled and self._request_file(path) != piece.file:
                    raise self.create_error(path, self.change_problem) from None
                raise

        return self._call(path := piece.file.path, read_data)

    def _get_remote_path(self, root: str, path: bytes) -> str:
        return f"{root}{'/' * bool(root)}{self._decode_path(path)}" if path and not self.file_name else root

    def _decode_path(self, path: bytes) -> str:
        return decode_key(path)

    def _call(self, path: bytes, function: Callable[[], R]) -> R:
        """Each backend has its own exceptions, so any that is not known to be permanent is retried."""
        deadline, retry_count = 0.0, 0
        while True:
            started_at = time.monotonic()
            try:
                with self._lock:
                    if not self._open_connection():
                        return function()
                return function()
            except PinchError:
                raise
            except Exception as error:
                cause = find_cause(error)
                problem = redact_urls(f"{type(cause).__name__}: {cause}")
                if self._is_permanent(cause):
                    raise self.create_error(path, problem) from None
            stalled_at = max(started_at, time.monotonic() - self._stall_seconds)
            deadline = deadline or stalled_at + self._timeout_seconds
            if time.monotonic() > deadline:
                location = os.fsdecode(os.path.join(self.root, path))
                raise UnavailableError(
                    f"cannot {self.verb} {location} within {self._timeout_seconds:g} s: {problem}"
                )
            time.sleep(draw_backoff_seconds(MIN_BACKOFF_SECONDS, retry_count))
            retry_count += 1

    def _is_permanent(self, error: BaseException) -> bool:
        return is_permanent(error)
