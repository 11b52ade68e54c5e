"""Lists and reads the objects below an S3 prefix. s3fs provides the client and its settings."""

import contextlib
import os
from collections.abc import Callable, Iterator
from functools import cached_property, partial
from typing import Any

from fsspec.asyn import sync
from fsspec.core import url_to_fs

from pinch.model.digest import CHUNK_BYTES
from pinch.model.names import decode_key, encode_key
from pinch.tools.publisher.bookkeeping import EXPORT_MARKER_NAME, describe_partial_file
from pinch.tools.publisher.exclusions import iterate_ancestors
from pinch.tools.publisher.remote.files import HEADER_BYTES, ListedPath, RemoteFiles, create_remote_file
from pinch.tools.publisher.remote.timeouts import create_timeout_options
from pinch.tools.publisher.source import Piece, SourceError, SourceFile, create_directory


class S3Files(RemoteFiles):
    @cached_property
    def _location(self) -> tuple[Any, str, str, str | None]:
        """The file system, the bucket, the key without a final slash, and the URL's version ID."""
        options = create_timeout_options("s3", self._stall_seconds)
        file_system, path = url_to_fs(self.url, skip_instance_cache=True, **options)
        file_system.retries = 1  # Its own attempts would precede the first retry of `_call`.
        bucket, key, version_id = file_system.split_path(path)
        return file_system, bucket, key.rstrip("/"), version_id

    def _open_connection(self) -> bool:
        return bool(self._location)

    def _is_read_conditional(self, file: SourceFile) -> bool:
        return True

    def find_file_name(self) -> bytes:
        key = self._call(b"", lambda: self._location[2])
        if not key or self.url.endswith("/"):
            return b""
        try:
            file = self.fetch_file(b"")
        except SourceError:  # If it is not absent, the listing fails in the same way, and says why.
            return b""
        if not self._has_children(b""):
            return encode_key(key.rpartition("/")[2])
        if file.size:
            problem = "it is both an object and a directory: end the URL with a slash for the directory"
            raise self.create_error(b"", problem)
        return b""

    def get_outer_path(self) -> bytes:
        return encode_key(self._call(b"", lambda: self._location[2]).lstrip("/"))

    def read_outer_header(self, outer_path: bytes) -> bytes | None:
        file_system, bucket, *_ = self._location
        options = {"Bucket": bucket, "Key": decode_key(outer_path), **file_system.req_kw}

        def request_header() -> bytes:
            if not file_system.call_s3("head_object", **options)["ContentLength"]:
                return b""
            with contextlib.closing(
                file_system.call_s3("get_object", Range=f"bytes=0-{HEADER_BYTES - 1}", **options)["Body"]
            ) as body:
                return bytes(sync(file_system.loop, body.read))

        with contextlib.suppress(SourceError):  # It is absent, or the credentials cannot read above the URL.
            return self._call(b"", request_header)
        return None

    def check_ancestors(self) -> None:
        """Raise SourceError if the URL is a part of an unfinished export, whose marker is at its root."""
        for directory in map(os.path.dirname, iterate_ancestors(self.get_outer_path())):
            if self.read_outer_header(os.path.join(directory, EXPORT_MARKER_NAME)) is not None:
                url = f"s3://{self._location[1]}/{os.fsdecode(directory)}".removesuffix("/")
                raise self.create_error(
                    b"", f"it is a part of {url}: {describe_partial_file(EXPORT_MARKER_NAME)}"
                )

    def has_path(self, path: bytes) -> bool:
        return super().has_path(path) or (not self.file_name and self._has_children(path))

    def iterate_listing(self, is_skipped: Callable[[bytes], bool]) -> Iterator[ListedPath]:
        for file in self.iterate_objects():
            if file.size or file.path.rpartition(b"/")[2]:
                yield ListedPath(file.path, file)
            elif file.path:  # A marker of a directory.
                yield ListedPath(file.path[:-1], create_directory(file.path[:-1]))

    def iterate_objects(self) -> Iterator[SourceFile]:
        """Without a delimiter, one request returns 1,000 keys, however many directories they are in."""
        prefix = self._call(b"", partial(self._get_prefix, b""))
        options: dict[str, str] = {}
        while True:
            page = self._call(b"", partial(self._request_page, prefix, **options))
            for item in page.get("Contents", ()):
                yield _describe_object(encode_key(item["Key"].removeprefix(prefix)), item["Size"], item)
            if not page.get("IsTruncated"):
                return
            options = {"ContinuationToken": page["NextContinuationToken"]}

    def _get_prefix(self, path: bytes) -> str:
        return f"{key}/" if (key := self._get_remote_path(self._location[2], path)) else ""

    def _has_children(self, path: bytes) -> bool:
        with contextlib.suppress(SourceError):  # Reading an object may be permitted, and listing not.
            page = self._call(path, partial(self._request_page, self._get_prefix(path), MaxKeys=1))
            return bool(page.get("Contents"))
        return False

    def _request_page(self, prefix: str, **options: object) -> dict[str, Any]:
        file_system, bucket, *_ = self._location
        return dict(
            file_system.call_s3(
                "list_objects_v2", Bucket=bucket, Prefix=prefix, **options, **file_system.req_kw
            )
        )

    def _request_object(self, method: str, path: bytes, **options: str) -> dict[str, Any]:
        file_system, bucket, key, version_id = self._location
        options |= {"VersionId": version_id} if version_id else {}
        key = self._get_remote_path(key, path)
        return dict(file_system.call_s3(method, Bucket=bucket, Key=key, **options, **file_system.req_kw))

    def _request_file(self, path: bytes) -> SourceFile:
        response = self._request_object("head_object", path)
        return _describe_object(path, response["ContentLength"], response)

    def _request_range(self, piece: Piece) -> bytes:
        file, offset = piece.file, piece.chunk_index * CHUNK_BYTES
        options = {"IfMatch": f'"{file.validator}"'} if file.validator else {}
        byte_range = f"bytes={offset}-{offset + piece.size - 1}"
        response = self._request_object("get_object", file.path, Range=byte_range, **options)

        async def read_body() -> bytes:
            with contextlib.closing(response["Body"]):
                if _get_etag(response) != file.validator != "":  # The server ignores If-Match.
                    raise self.create_error(file.path, self.change_problem)
                return bytes(await response["Body"].read())

        data: bytes = sync(self._location[0].loop, read_body)
        return data


def _get_etag(fields: dict[str, Any]) -> str:
    return str(fields.get("ETag", "")).strip('"')


def _describe_object(path: bytes, size: int, fields: dict[str, Any]) -> SourceFile:
    return create_remote_file(path, size, fields.get("LastModified"), _get_etag(fields))
