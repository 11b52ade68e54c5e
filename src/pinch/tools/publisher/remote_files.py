"""Lists and reads the objects below an fsspec URL, with retries."""

import email.utils
import html
import os
import re
import stat
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from functools import cached_property, partial
from typing import Any, TypeVar
from urllib.parse import quote, unquote_to_bytes, urlsplit

import aiohttp
import fsspec

from pinch.common.errors import PinchError, UnavailableError
from pinch.common.transport.retries import draw_backoff_seconds
from pinch.model.digest import CHUNK_BYTES
from pinch.model.manifest import join_path
from pinch.tools.publisher.source import Piece, SourceFile, Tracking, create_directory, create_source_error

THREAD_COUNT = 8
MIN_BACKOFF_SECONDS = 0.1
VALIDATOR_FIELDS = ("ETag", "etag")
TIME_FIELDS = ("LastModified", "Last-Modified", "last_modified", "mtime")

T = TypeVar("T")
R = TypeVar("R")
Details = dict[str, Any]


def map_in_threads(function: Callable[[T], R], items: Iterable[T]) -> list[R]:
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        return list(executor.map(function, items))


def redact_urls(text: str) -> str:
    """Remove passwords, and queries, which may be signatures."""
    return re.sub(r"(https?://[^\s?]*)\?[^\s'\"]*", r"\1", re.sub(r"://[^/\s]*@", "://", text))


class RemoteFiles:
    """Paths are relative to the URL. If the URL is one object, that object's path is `file_name`."""

    def __init__(self, url: str, timeout_seconds: float, file_name: bytes = b"") -> None:
        self.url = url
        self.file_name = file_name
        self._timeout_seconds = timeout_seconds

    def __reduce__(self) -> tuple[object, ...]:
        return type(self), (self.url, self._timeout_seconds, self.file_name)

    @property
    def root(self) -> bytes:
        url = os.fsencode(redact_urls(self.url))
        return url.rpartition(b"/")[0] if self.file_name else url

    @cached_property
    def _location(self) -> tuple[Any, str]:
        file_system, path = fsspec.core.url_to_fs(self.url, use_listings_cache=False)
        return file_system, path.rstrip("/")

    def find_file_name(self) -> bytes:
        """Return the name of the object at the URL, which is empty for a directory."""
        is_directory = self._fetch_details(b"")["type"] == "directory"
        return b"" if is_directory else os.fsencode(self._location[1].rpartition("/")[2])

    def list_directory(self, path: bytes) -> list[tuple[bytes, Callable[[], SourceFile]]]:
        """Return the name of each child, and a function that describes it."""
        directory = self._get_remote_path(path)
        children: list[tuple[bytes, Callable[[], SourceFile]]] = []
        for details in self._call(path, lambda: self._location[0].ls(directory, detail=True)):
            name = os.fsencode(details["name"].lstrip("/").removeprefix(directory.lstrip("/"))).removeprefix(
                b"/"
            )
            if details["type"] == "directory":
                name = name.removesuffix(b"/")
            elif not name and not details["size"]:  # An object store's marker of a directory.
                continue
            children.append((name, partial(self._describe_file, join_path(path, name), details)))
        return children

    def fetch_file(self, path: bytes) -> SourceFile:
        return self._describe_file(path, self._fetch_details(path))

    def read_pieces(self, pieces: list[Piece]) -> list[tuple[bytes, Tracking]]:
        contents = self._read_contents(pieces)
        # The digest cache must not hold another revision's digest. Inline files are never taken from it.
        files = list({piece.file for piece in pieces if not piece.is_inline})
        for file, current in zip(
            files, map_in_threads(self.fetch_file, [file.path for file in files]), strict=True
        ):
            if file != current:
                raise create_source_error(self.root, file.path, "it changed during the publish")
        return [(data, _get_tracking(piece)) for piece, data in zip(pieces, contents, strict=True)]

    def _read_contents(self, pieces: list[Piece]) -> list[bytes]:
        return map_in_threads(partial(self._read_piece, self._read_range), pieces)

    def _read_piece(self, read_range: Callable[[str, int, int], bytes], piece: Piece) -> bytes:
        def read_data() -> bytes:
            try:
                data = read_range(self._get_remote_path(path), piece.chunk_index * CHUNK_BYTES, piece.size)
                if len(data) != piece.size:
                    raise OSError(f"received {len(data)} bytes of a range of {piece.size}")
                return data
            except Exception:
                if self.fetch_file(path) != piece.file:
                    raise create_source_error(self.root, path, "it changed during the publish") from None
                raise

        return self._call(path := piece.file.path, read_data)

    def _read_range(self, remote_path: str, offset: int, size: int) -> bytes:
        return bytes(self._location[0].cat_file(remote_path, start=offset, end=offset + size))

    def _get_remote_path(self, path: bytes) -> str:
        root = self._location[1]
        return os.fsdecode(join_path(os.fsencode(root), path)) if path and not self.file_name else root

    def _fetch_details(self, path: bytes) -> Details:
        return self._call(path, lambda: dict(self._location[0].info(self._get_remote_path(path))))

    def _describe_file(self, path: bytes, details: Details) -> SourceFile:
        if details["type"] == "directory":
            return create_directory(path)
        if details["type"] != "file" or details.get("islink") or details["size"] is None:
            raise create_source_error(self.root, path, "it is no regular file, or the server gives no size")
        mtime_ns = _parse_time(next(filter(None, map(details.get, TIME_FIELDS)), 0)) * 10**9
        validator = str(next(filter(None, map(details.get, VALIDATOR_FIELDS)), "")).strip('"')
        return SourceFile(
            path, stat.S_IFREG | 0o644, details["size"], mtime_ns, mtime_ns, 0, 0, b"", validator
        )

    def _call(self, path: bytes, function: Callable[[], R]) -> R:
        """Each backend has its own exceptions, so any that is not known to be permanent is retried."""
        deadline, retry_count = 0.0, 0
        while True:
            try:
                return function()
            except PinchError:
                raise
            except Exception as error:
                # HTTPFileSystem.info wraps every error in FileNotFoundError.
                cause = (
                    error.__cause__
                    if isinstance(error.__cause__, aiohttp.ClientError | TimeoutError)
                    else error
                )
                problem = redact_urls(f"{type(cause).__name__}: {cause}")
                if _is_permanent(cause):
                    raise create_source_error(self.root, path, problem) from None
            deadline = deadline or time.monotonic() + self._timeout_seconds
            if time.monotonic() > deadline:
                location = os.fsdecode(os.path.join(self.root, path))
                raise UnavailableError(
                    f"cannot read {location} within {self._timeout_seconds:g} s: {problem}"
                )
            time.sleep(draw_backoff_seconds(MIN_BACKOFF_SECONDS, retry_count))
            retry_count += 1


class HttpFiles(RemoteFiles):
    """A directory's URL ends with a slash, and its page links to its children."""

    has_ranges = True
    _stream: Any = None  # Without ranges, the response that is being read.

    @cached_property
    def _location(self) -> tuple[Any, str]:
        timeout = aiohttp.ClientTimeout(sock_connect=self._timeout_seconds, sock_read=self._timeout_seconds)
        file_system = fsspec.filesystem(
            "http",
            simple_links=False,
            use_listings_cache=False,
            headers={"Accept-Encoding": "identity"},
            client_kwargs={"timeout": timeout, "trust_env": True},
        )
        return file_system, self.url

    def find_file_name(self) -> bytes:
        url_path = urlsplit(self.url).path
        if url_path.endswith("/") or urlsplit(self._fetch_details(b"")["url"]).path.endswith("/"):
            return b""
        return unquote_to_bytes(url_path.rpartition("/")[2])

    def list_directory(self, path: bytes) -> list[tuple[bytes, Callable[[], SourceFile]]]:
        directory = self._get_remote_path(path).rstrip("/") + "/"
        children: dict[bytes, Callable[[], SourceFile]] = {}
        for link in self._call(path, lambda: self._location[0].ls(directory, detail=False)):
            # The other links sort the listing, or lead elsewhere.
            if match := re.match(r"(?:\./)?([^/?#]+)(/|\Z)", html.unescape(link.removeprefix(directory))):
                name = unquote_to_bytes(match[1])
                if name not in (b".", b"..") and not re.match(
                    r"(?i)(https?|ftp|mailto|javascript|data):", match[0]
                ):
                    children[name] = partial(
                        create_directory if match[2] else self.fetch_file, join_path(path, name)
                    )
        return list(children.items())

    def probe_ranges(self, path: bytes) -> None:
        """Set has_ranges. A server without them sends the whole object for each range."""

        def read_first_byte() -> bytes:
            with self._open_stream(self._get_remote_path(path), Range="bytes=0-0") as stream:
                return bytes(stream.read(1) + stream.read(1))

        self.has_ranges = len(self._call(path, read_first_byte)) == 1

    def _get_remote_path(self, path: bytes) -> str:
        return f"{self.url.rstrip('/')}/{quote(path)}" if path and not self.file_name else self.url

    def _read_contents(self, pieces: list[Piece]) -> list[bytes]:
        if self.has_ranges:
            return super()._read_contents(pieces)
        return [self._read_piece(self._read_from_stream, piece) for piece in pieces]

    def _open_stream(self, url: str, **headers: str) -> Any:
        return self._location[0].open(url, block_size=0, headers={"Accept-Encoding": "identity", **headers})

    def _read_from_stream(self, url: str, offset: int, size: int) -> bytes:
        stream, self._stream = self._stream, None
        if stream is None or stream.path != url or stream.tell() > offset:
            stream = self._open_stream(url)
        while stream.tell() < offset and stream.read(min(offset - stream.tell(), CHUNK_BYTES)):
            pass
        data = bytearray()
        while len(data) < size and (part := stream.read(size - len(data))):
            data += part
        self._stream = stream if len(data) == size else None
        return bytes(data)


def _get_tracking(piece: Piece) -> Tracking:
    if not piece.file.validator or piece.file.validator.startswith("W/"):
        return Tracking.NONE
    return Tracking.PUBLISH if piece.is_inline else Tracking.PERSISTENT


def _parse_time(value: datetime | float | str) -> int:
    """Return whole Unix seconds: S3's listings have fractions, which its headers lack."""
    if isinstance(value, str):
        fields = email.utils.parsedate_tz(value)
        return email.utils.mktime_tz(fields) if fields else 0
    return int(value.timestamp() if isinstance(value, datetime) else value)


def _is_permanent(error: BaseException) -> bool:
    if isinstance(error, aiohttp.ClientResponseError):
        return error.status < 500 and error.status not in (408, 429)
    permanent_types = (FileNotFoundError, PermissionError, ImportError, ValueError, TypeError)
    return isinstance(error, permanent_types) or "Credentials" in type(error).__name__
