"""Lists and reads the files of a web server. A directory is what its generated listing links to."""

import re
from functools import cached_property, partial
from http import HTTPStatus
from typing import Any
from urllib.parse import quote, unquote_to_bytes, urldefrag, urlsplit

import aiohttp
import fsspec
from fsspec.asyn import sync
from fsspec.config import apply_config

from pinch.model.digest import CHUNK_BYTES
from pinch.model.manifest import join_path
from pinch.tools.publisher.exclusions import iterate_ancestors
from pinch.tools.publisher.listing_page import ListingPage
from pinch.tools.publisher.remote_files import TIME_TAG_PREFIX, Details, Listing, RemoteFiles
from pinch.tools.publisher.source import Piece, SourceFile, create_directory, create_source_error

HTML_TYPES = ("text/html", "application/xhtml+xml")
HTML_SUFFIXES = (b".html", b".htm", b".xhtml", b".shtml", b".shtm")
OBJECT_STORE_HEADERS = ("x-amz-request-id", "x-goog-generation", "x-ms-request-id")
MAX_LISTING_BYTES = 256 << 20
# nginx and Apache serve these, but do not list them.
ZARR_NODE_NAMES = (b".zarray", b".zgroup")
ZARR_ATTRIBUTE_NAMES = (b".zattrs", b".zmetadata")
ZARR_CHUNK_PATTERN = re.compile(rb"(0|[1-9]\d*)(\.(0|[1-9]\d*))*")
DIGEST_HEADERS = ("Repr-Digest", "Digest", "X-Checksum-Sha256")  # Each is of the whole file's content.
# A server can refuse a name by closing the connection, which a proxy reports with one of these statuses.
DROPPED_STATUSES = (500, 502, 520)
DROP_CONFIRMATION_COUNT = 3
ABSENT_NAME = "pinch-absent-file"


class HttpFiles(RemoteFiles):
    has_ranges = True
    # Without ranges: the response that is being read, its path, and the offset of its next byte.
    _stream: tuple[aiohttp.ClientResponse, bytes, int] | None = None

    @cached_property
    def _location(self) -> tuple[Any, str]:
        """fsspec provides the session and its settings. Its `ls` and `info` misread what servers send."""
        timeout = aiohttp.ClientTimeout(sock_connect=self._stall_seconds, sock_read=self._stall_seconds)
        configured = apply_config(fsspec.get_filesystem_class("http"), {}).get("client_kwargs") or {}
        file_system = fsspec.filesystem(
            "http", client_kwargs={"trust_env": True, **configured, "timeout": timeout}
        )
        return file_system, urldefrag(self.url).url

    @cached_property
    def _zarr_3_directories(self) -> set[bytes]:
        """Those listed so far that have a zarr.json."""
        return set()

    def find_file_name(self) -> bytes:
        url = urlsplit(self.url)
        if url.path.rpartition("/")[2] and self._fetch_details(b"")["type"] == "file":
            return unquote_to_bytes(url.path.rpartition("/")[2])
        if url.query:
            raise create_source_error(self.root, b"", "the URL of a directory cannot have a query: omit it")
        return b""

    def list_directory(self, path: bytes) -> Listing:
        children = self._call(path, partial(self._request_children, path))
        return [
            (name, partial(create_directory if is_directory else self.fetch_file, join_path(path, name)))
            for name, is_directory in children.items()
        ]

    def probe_ranges(self, path: bytes) -> None:
        """Set has_ranges. A server without them sends the whole object for each range."""
        url = self._get_remote_path(path)
        response, _ = self._call(path, lambda: self._request_body("GET", url, 1, Range="bytes=0-0"))
        self.has_ranges = response.status == HTTPStatus.PARTIAL_CONTENT

    def _get_remote_path(self, path: bytes) -> str:
        url = self._location[1]
        return f"{url.rstrip('/')}/{quote(path)}" if path and not self.file_name else url

    def _request_children(self, path: bytes) -> dict[bytes, bool]:
        url = self._get_remote_path(path).rstrip("/") + "/"
        response, body = self._request_body("GET", url, MAX_LISTING_BYTES)
        if len(body) == MAX_LISTING_BYTES:
            raise ValueError(f"its listing has more than {MAX_LISTING_BYTES} bytes")
        page = ListingPage(str(response.url), body)
        if response.content_type not in HTML_TYPES or not (
            page.has_only_links or (page.has_listing_title and not self._is_index_file(url, response, body))
        ):
            problem = "its page is no generated listing, and may omit files: download them and publish those"
            raise create_source_error(self.root, path, problem)
        children = page.list_children()
        if b"zarr.json" in children:
            self._zarr_3_directories.add(path)
        if not children.keys() & {*ZARR_NODE_NAMES, *ZARR_ATTRIBUTE_NAMES}:
            children |= dict.fromkeys(self._find_zarr_files(path, url, children), False)
        return children

    def _is_index_file(self, url: str, response: aiohttp.ClientResponse, body: bytes) -> bool:
        """A mirror's index.html is a listing of an earlier time, and hides the present one."""
        if not ("Last-Modified" in response.headers or "ETag" in response.headers):
            return False
        if self._probe_name(url, "index.html", True) != HTTPStatus.OK:
            return False
        return self._request_body("GET", f"{url}index.html", len(body) + 1)[1] == body

    def _find_zarr_files(self, path: bytes, url: str, children: dict[bytes, bool]) -> list[bytes]:
        """Return the names of Zarr's metadata files that the listing hides."""
        statuses = {name: self._probe_name(url, name.decode(), False) for name in ZARR_NODE_NAMES}
        if HTTPStatus.OK in statuses.values():
            statuses |= {name: self._probe_name(url, name.decode(), False) for name in ZARR_ATTRIBUTE_NAMES}
        elif self._zarr_3_directories.isdisjoint({b"", *iterate_ancestors(path)}) and (
            (children and url.endswith(".zarr/") and not self._has_inner_zarr_node(path, children))
            or (HTTPStatus.FORBIDDEN in statuses.values() and _has_only_chunks(children))
        ):
            problem = (
                "it looks like a Zarr store, but the server has or permits no .zarray or .zgroup in it: "
                "exclude it, or download the files and publish those"
            )
            raise create_source_error(self.root, path, problem)
        return [name for name, status in statuses.items() if status == HTTPStatus.OK]

    def _has_inner_zarr_node(self, path: bytes, children: dict[bytes, bool]) -> bool:
        """zarr writes no group above an array that is created by its path."""
        for child in (join_path(path, name) for name, is_directory in children.items() if is_directory):
            inner_children = self._request_children(child)
            has_metadata = not inner_children.keys().isdisjoint({*ZARR_NODE_NAMES, b"zarr.json"})
            if has_metadata or self._has_inner_zarr_node(child, inner_children):
                return True
        return False

    def _probe_name(self, url: str, name: str, allows_html: bool) -> int:
        """Return the status of an unlisted name in the directory `url`, or 403 if the server drops it.

        A drop is deliberate only if it repeats, an absent name of the same form is dropped too, and the
        directory is served in between. Otherwise its error is raised, and the listing is retried.
        """
        absent_url = url + "." * name.startswith(".") + ABSENT_NAME
        for _ in range(DROP_CONFIRMATION_COUNT):
            try:
                return self._request_status(url + name, allows_html)
            except aiohttp.ClientError as error:
                if not (_is_dropped(error) and self._is_request_dropped(absent_url)):
                    raise
            self._request_body("GET", url, 0)
        return HTTPStatus.FORBIDDEN

    def _is_request_dropped(self, url: str) -> bool:
        try:
            self._request_status(url)
        except aiohttp.ClientError as error:
            return _is_dropped(error)
        return False

    def _request_status(self, url: str, allows_html: bool = True) -> int:
        """Some servers answer a request for any absent file with a page."""
        try:
            response, _ = self._request_body("GET", url, CHUNK_BYTES)
        except aiohttp.ClientResponseError as error:
            if error.status >= 500 or error.status in (408, 429):
                raise
            return error.status
        return (
            response.status
            if allows_html or response.content_type not in HTML_TYPES
            else HTTPStatus.NOT_FOUND
        )

    def _request_details(self, path: bytes) -> Details:
        url = self._get_remote_path(path)
        try:
            response, _ = self._request_body("HEAD", url, 0)
        except aiohttp.ClientResponseError:  # A signed URL is valid for GET only.
            response = None
        # Some servers answer HEAD with the length of its own empty body.
        if response is None or not response.content_length:
            response, _ = self._request_body("GET", url, 0)
        etag = response.headers.get("ETag", "")
        is_object_store = any(name in response.headers for name in OBJECT_STORE_HEADERS)
        if digest := next(filter(None, map(response.headers.get, DIGEST_HEADERS)), None):
            etag = f"{digest} {etag}"
        elif etag and not (is_object_store or etag.startswith("W/")):
            etag = TIME_TAG_PREFIX + etag
        is_encoded = response.headers.get("Content-Encoding", "identity") not in ("identity", "")
        return {
            "name": url,
            "type": "directory" if self._is_directory(url, response) else "file",
            "size": None if is_encoded else response.content_length,
            "ETag": etag,
            "Last-Modified": response.headers.get("Last-Modified"),
        }

    def _is_directory(self, url: str, response: aiohttp.ClientResponse) -> bool:
        """For a URL without a final slash. Raises ValueError if it leads to some other page."""
        name = unquote_to_bytes(urlsplit(url).path.rpartition("/")[2])
        final_path = response.url.raw_path
        is_html, has_slash = response.content_type in HTML_TYPES, final_path.endswith("/")
        if (is_html or has_slash) and unquote_to_bytes(final_path.rstrip("/").rpartition("/")[2]) != name:
            raise ValueError(f"it redirects to the page {response.url.with_query(None)}")
        if has_slash or not is_html:
            return has_slash
        has_html_suffix = name.lower().endswith(HTML_SUFFIXES)
        is_stored = "Last-Modified" in response.headers
        if has_html_suffix and is_stored:
            return False
        page = ListingPage(
            str(response.url.with_query(None)) + "/", self._request_body("GET", url, CHUNK_BYTES)[1]
        )
        if page.has_listing_title or not page.has_only_links or has_html_suffix:
            return page.has_listing_title
        return not is_stored or self._request_status(f"{url}/") != HTTPStatus.NOT_FOUND

    def _read_contents(self, pieces: list[Piece]) -> list[bytes]:
        if self.has_ranges:
            return super()._read_contents(pieces)
        return [self._read_piece(self._read_from_stream, piece) for piece in pieces]

    def _read_range(self, piece: Piece) -> bytes:
        url, offset = self._get_remote_path(piece.file.path), piece.chunk_index * CHUNK_BYTES
        byte_range = f"{offset}-{offset + piece.size - 1}"
        response, data = self._request_body("GET", url, piece.size + 1, Range=f"bytes={byte_range}")
        if response.status == HTTPStatus.PARTIAL_CONTENT:
            actual_range = response.headers.get("Content-Range")
            if actual_range not in (f"bytes {byte_range}/{piece.file.size}", f"bytes {byte_range}/*"):
                raise ValueError(
                    f"expected bytes {byte_range}/{piece.file.size}, but received {actual_range}"
                )
        elif piece.size < piece.file.size:
            raise OSError("the server has ignored a range, although it supports them")
        else:
            _check_length(response, piece.file)
        return data

    def _read_from_stream(self, piece: Piece) -> bytes:
        path, offset = piece.file.path, piece.chunk_index * CHUNK_BYTES
        stream, self._stream = self._stream, None
        loop = self._location[0].loop
        if stream and (stream[1] != path or stream[2] > offset):
            loop.call_soon_threadsafe(stream[0].close)
            stream = None
        response, _, position = stream or (
            sync(loop, self._open, "GET", self._get_remote_path(path)),
            path,
            0,
        )
        try:
            _check_length(response, piece.file)
            for _ in range(position, offset, CHUNK_BYTES):
                sync(loop, _read_body, response, CHUNK_BYTES)
            data: bytes = sync(loop, _read_body, response, piece.size)
            if len(data) == piece.size and offset + piece.size < piece.file.size:
                self._stream = response, path, offset + piece.size
            return data
        finally:
            if self._stream is None:
                loop.call_soon_threadsafe(response.release)

    def _request_body(
        self, method: str, url: str, max_bytes: int, **headers: str
    ) -> tuple[aiohttp.ClientResponse, bytes]:
        """Return the response, and the first max_bytes of its body."""

        async def request_body() -> tuple[aiohttp.ClientResponse, bytes]:
            async with await self._open(method, url, **headers) as response:
                return response, await _read_body(response, max_bytes)

        result: tuple[aiohttp.ClientResponse, bytes] = sync(self._location[0].loop, request_body)
        return result

    async def _open(self, method: str, url: str, **headers: str) -> aiohttp.ClientResponse:
        file_system = self._location[0]
        session: aiohttp.ClientSession = await file_system.set_session()
        headers = {**(file_system.kwargs.get("headers") or {}), "Accept-Encoding": "identity", **headers}
        options = file_system.kwargs | {"headers": headers}
        response = await session.request(method, file_system.encode_url(url), **options)
        response.raise_for_status()
        return response


async def _read_body(response: aiohttp.ClientResponse, max_bytes: int) -> bytes:
    data = bytearray()
    while len(data) < max_bytes and (part := await response.content.read(max_bytes - len(data))):
        data += part
    return bytes(data)


def _has_only_chunks(children: dict[bytes, bool]) -> bool:
    """Numeric directories are no evidence: an array with nested chunks also has some with numeric files."""
    return (
        not all(children.values())
        and all(map(ZARR_CHUNK_PATTERN.fullmatch, children))
        and len({name.count(b".") for name in children}) == 1
    )


def _is_dropped(error: aiohttp.ClientError) -> bool:
    if isinstance(error, aiohttp.ClientResponseError):
        return error.status in DROPPED_STATUSES
    return isinstance(error, aiohttp.ServerDisconnectedError | aiohttp.ClientOSError)


def _check_length(response: aiohttp.ClientResponse, file: SourceFile) -> None:
    if response.content_length not in (None, file.size):
        raise ValueError(f"the server announced {file.size} bytes, but sends {response.content_length}")
