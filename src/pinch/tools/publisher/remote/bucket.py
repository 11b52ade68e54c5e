"""The objects below an S3 prefix, as the destination of `export` or the subject of `verify`."""

import base64
import hashlib
import itertools
import os
from functools import partial
from typing import Any

from pinch.model.names import decode_key
from pinch.tools.publisher.remote.s3_files import S3Files
from pinch.tools.publisher.source import SourceError, SourceFile

MAX_KEY_BYTES = 1024


class Bucket(S3Files):
    """Paths are relative to the prefix. That of a directory's marker ends with a slash."""

    change_problem = "it changed meanwhile"
    verb = "access"

    def create_error(self, path: bytes, problem: str) -> SourceError:
        return SourceError(f"cannot access {os.fsdecode(os.path.join(self.root, path))}: {problem}")

    def list_objects(self) -> dict[bytes, SourceFile]:
        _, bucket, key, version_id = self._call(b"", lambda: self._location)
        if not bucket:
            raise self.create_error(b"", "the URL names no bucket: write s3://BUCKET/PREFIX")
        if version_id:
            raise self.create_error(b"", "a prefix has no versionId: remove it from the URL")
        if key.startswith("/"):  # MinIO lists nothing below such a prefix, but writes without the slash.
            raise self.create_error(b"", "the prefix starts with a slash: write s3://BUCKET/PREFIX")
        objects = {file.path: file for file in self.iterate_objects()}
        if key and not objects and self.has_path(b""):  # MinIO then lists none of the objects below it.
            raise self.create_error(b"", "it is an object, not a prefix: remove it, or choose another prefix")
        return objects

    def is_valid_path(self, path: bytes) -> bool:
        try:
            return len(self._get_key(path).encode()) <= MAX_KEY_BYTES
        except UnicodeEncodeError:
            return False

    def put_object(self, path: bytes, data: bytes, upload_id: str = "", part_number: int = 0) -> str:
        """Write an object, or a part of a multipart upload, and return its ETag."""
        checksum = base64.b64encode(hashlib.md5(data, usedforsecurity=False).digest()).decode()
        method, options = (
            ("upload_part", {"UploadId": upload_id, "PartNumber": part_number})
            if upload_id
            else ("put_object", {})
        )
        return str(self._send_request(method, path, Body=data, ContentMD5=checksum, **options)["ETag"])

    def create_upload(self, path: bytes) -> str:
        return str(self._send_request("create_multipart_upload", path)["UploadId"])

    def complete_upload(self, path: bytes, upload_id: str, etags: list[str], size: int) -> str:
        """`path` has no earlier object. A store may refuse the repetition of a request that has succeeded."""
        parts = {"Parts": [{"ETag": etag, "PartNumber": number} for number, etag in enumerate(etags, 1)]}
        options, attempts = {"UploadId": upload_id, "MultipartUpload": parts}, itertools.count()

        def request_completion() -> str:
            is_retry = next(attempts) > 0
            try:
                return str(self._request_key("complete_multipart_upload", path, **options)["ETag"])
            except FileNotFoundError:  # NoSuchUpload.
                if is_retry and (file := self._request_file(path)).size == size:
                    return file.validator
                raise

        return self._call(path, request_completion)

    def abort_upload(self, path: bytes, upload_id: str) -> None:
        """Make one attempt."""
        self._request_key("abort_multipart_upload", path, UploadId=upload_id)

    def delete_object(self, path: bytes) -> None:
        self._send_request("delete_object", path)

    def _get_key(self, path: bytes) -> str:
        return self._get_prefix(b"") + decode_key(path)

    def _send_request(self, method: str, path: bytes, **options: object) -> dict[str, Any]:
        return self._call(path, partial(self._request_key, method, path, **options))

    def _request_key(self, method: str, path: bytes, **options: object) -> dict[str, Any]:
        file_system, bucket, *_ = self._location
        key = self._get_key(path)
        return dict(file_system.call_s3(method, Bucket=bucket, Key=key, **options, **file_system.req_kw))
