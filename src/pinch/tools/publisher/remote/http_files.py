"""Reads named files from a web server."""

from functools import cached_property, partial
from http import HTTPStatus
from typing import Any
from urllib.parse import quote, unquote_to_bytes, urlsplit

import aiohttp
import fsspec
from fsspec.asyn import sync

from pinch.model.digest import CHUNK_BYTES
from pinch.tools.publisher.remote.files import LIST_REMEDY, TIME_TAG_PREFIX, RemoteFiles, create_remote_file
from pinch.tools.publisher.remote.timeouts import create_timeout_options
from pinch.tools.publisher.source import Piece, SourceFile

HTML_TYPES = ("text/html", "application/xhtml+xml")
HTML_SUFFIXES = (b".html", b".htm", b".xhtml", b".shtml", b".shtm")
OBJECT_STORE_HEADERS = ("x-amz-request-id", "x-goog-generation", "x-ms-request-id")
DIGEST_HEADERS = ("Repr-Digest", "Digest", "X-Checksum-Sha256")  # Each is of the whole file's content.
DIGEST_TAG_PREFIX = "digest/"  # Marks a validator with one of those. One with no prefix is an ETag.


class HttpFiles(RemoteFiles):
    has_ranges = True
    # Without ranges: the response that is being read, its path, and the offset of its next byte.
    _stream: tuple[aiohttp.ClientResponse, bytes, int] | None = None

    @cached_property
    def _file_system(self) -> Any:
        """fsspec provides the session and its settings. Its `info` misreads what servers send."""
        return fsspec.filesystem("http", **create_timeout_options("http", self._stall_seconds))

    def _open_connection(self) -> bool:
        return self._file_system is not None

    def _is_read_conditional(self, file: SourceFile) -> bool:
        return file.validator.startswith('"')  # An object store's strong ETag.

    def find_file_name(self) -> bytes:
        return self._call(b"", partial(_get_name, self.url))

    def probe_ranges(self, path: bytes) -> None:
        """Set has_ranges. A server without them sends the whole object for each range."""
        response, _ = self._call(path, lambda: self._request_body("GET", path, 1, {"Range": "bytes=0-0"}))
        self.has_ranges = response.status == HTTPStatus.PARTIAL_CONTENT

    def _request_file(self, path: bytes) -> SourceFile:
        try:
            response, _ = self._request_body("HEAD", path, 0, {})
        except (aiohttp.ClientResponseError, ValueError):  # A signed URL is valid for GET only.
            response = None
        # Some servers answer HEAD with the length of its own empty body.
        if response is None or not response.content_length:
            response, _ = self._request_body("GET", path, 0, {})
        is_encoded = response.headers.get("Content-Encoding", "identity") not in ("identity", "")
        if is_encoded or response.content_length is None:
            raise ValueError("the server gives no size: download it, and publish that copy")
        validator = response.headers.get("ETag", "")
        is_object_store = any(name in response.headers for name in OBJECT_STORE_HEADERS)
        if digest := next(filter(None, map(response.headers.get, DIGEST_HEADERS)), None):
            validator = f"{DIGEST_TAG_PREFIX}{digest} {validator}"
        elif validator and not (is_object_store or validator.startswith("W/")):
            validator = TIME_TAG_PREFIX + validator
        modified_at = response.headers.get("Last-Modified")
        return create_remote_file(path, response.content_length, modified_at, validator)

    def _read_contents(self, pieces: list[Piece]) -> list[bytes]:
        if self.has_ranges:
            return super()._read_contents(pieces)
        return [self._read_piece(self._read_from_stream, piece) for piece in pieces]

    def _create_condition(self, file: SourceFile) -> dict[str, str]:
        return {"If-Match": file.validator} if self._is_read_conditional(file) else {}

    def _request_range(self, piece: Piece) -> bytes:
        offset = piece.chunk_index * CHUNK_BYTES
        byte_range = f"{offset}-{offset + piece.size - 1}"
        headers = {"Range": f"bytes={byte_range}"} | self._create_condition(piece.file)
        response, data = self._request_body("GET", piece.file.path, piece.size + 1, headers)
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

    def close_stream(self) -> None:
        stream, self._stream = self._stream, None
        if stream:
            self._file_system.loop.call_soon_threadsafe(stream[0].close)

    def _read_from_stream(self, piece: Piece) -> bytes:
        path, offset = piece.file.path, piece.chunk_index * CHUNK_BYTES
        if self._stream and (self._stream[1] != path or self._stream[2] > offset):
            self.close_stream()
        stream, self._stream = self._stream, None
        loop = self._file_system.loop
        headers = self._create_condition(piece.file)
        response, _, position = stream or (sync(loop, self._send_request, "GET", path, headers), path, 0)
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
        self, method: str, path: bytes, max_bytes: int, headers: dict[str, str]
    ) -> tuple[aiohttp.ClientResponse, bytes]:
        """Return the response, and the first max_bytes of its body."""

        async def request_body() -> tuple[aiohttp.ClientResponse, bytes]:
            async with await self._send_request(method, path, headers) as response:
                return response, await _read_body(response, max_bytes)

        result: tuple[aiohttp.ClientResponse, bytes] = sync(self._file_system.loop, request_body)
        return result

    async def _send_request(
        self, method: str, path: bytes, headers: dict[str, str]
    ) -> aiohttp.ClientResponse:
        file_system, url = self._file_system, urlsplit(self.url)._replace(fragment="")
        if path and not self.file_name:
            url = url._replace(path=f"{url.path.rstrip('/')}/{quote(path)}")
        session: aiohttp.ClientSession = await file_system.set_session()
        headers = {**(file_system.kwargs.get("headers") or {}), "Accept-Encoding": "identity", **headers}
        options = file_system.kwargs | {"headers": headers}
        response = await session.request(method, file_system.encode_url(url.geturl()), **options)
        response.raise_for_status()
        if problem := _find_response_problem(_get_name(url.geturl()), response):
            response.close()
            raise ValueError(problem)
        return response


def _get_name(url: str) -> bytes:
    return unquote_to_bytes(urlsplit(url).path.rpartition("/")[2])


def _find_response_problem(name: bytes, response: aiohttp.ClientResponse) -> str | None:
    """Servers send a login page, a listing or an error page with status 200, in place of the file `name`."""
    if response.status not in (HTTPStatus.OK, HTTPStatus.PARTIAL_CONTENT):
        return f"the server has answered with status {response.status}, and not with the file"
    final_name, disposition = _get_name(str(response.url)), response.content_disposition
    is_page = response.content_type in HTML_TYPES and not (disposition and disposition.type == "attachment")
    if final_name != name and (is_page or not final_name):
        return (
            f"it redirects to the page {response.url.with_query(None)}. If that is a login page, download "
            f"the source and publish that copy. If it is a directory, {LIST_REMEDY}"
        )
    if is_page and not name.lower().endswith(HTML_SUFFIXES):
        return (
            "the server has sent an HTML page, which may be a login page or an error message: download the "
            f"source and publish that copy. If it is a directory, {LIST_REMEDY}"
        )
    return None


async def _read_body(response: aiohttp.ClientResponse, max_bytes: int) -> bytes:
    data = bytearray()
    while len(data) < max_bytes and (part := await response.content.read(max_bytes - len(data))):
        data += part
    return bytes(data)


def _check_length(response: aiohttp.ClientResponse, file: SourceFile) -> None:
    if response.content_length not in (None, file.size):
        raise ValueError(f"the server announced {file.size} bytes, but sends {response.content_length}")
