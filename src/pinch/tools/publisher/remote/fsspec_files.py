"""Lists and reads a directory through the public methods of any other fsspec backend."""

import contextlib
import os
import stat
from collections.abc import Callable, Iterator
from functools import cached_property, partial
from typing import Any

from fsspec.core import split_protocol, url_to_fs
from fsspec.implementations.cached import CachingFileSystem
from fsspec.implementations.ftp import FTPFileSystem
from fsspec.implementations.http import HTTPFileSystem

from pinch.model.digest import CHUNK_BYTES
from pinch.model.manifest import join_path
from pinch.model.names import encode_key
from pinch.tools.publisher.remote.files import (
    LINK_PROBLEM,
    LOCAL_PROTOCOLS,
    ListedPath,
    RemoteFiles,
    create_remote_file,
)
from pinch.tools.publisher.source import Piece, SourceError, SourceFile, create_directory, create_source_error

VALIDATOR_FIELDS = ("ETag", "etag")
TIME_FIELDS = ("LastModified", "last_modified", "mtime")
SPECIAL_TYPES = (stat.S_IFIFO, stat.S_IFSOCK, stat.S_IFCHR, stat.S_IFBLK)


class FsspecFiles(RemoteFiles):
    @cached_property
    def _location(self) -> tuple[Any, str]:
        file_system, path = url_to_fs(self.url, skip_instance_cache=True)
        if isinstance(file_system, CachingFileSystem):
            raise ValueError("a cache may return an object's earlier content: name the source itself")
        if isinstance(getattr(file_system, "fs", None), HTTPFileSystem | FTPFileSystem):
            raise ValueError("its listing may omit files: name the server's URL itself, with --files-from")
        file_system.dircache.use_listings_cache = False  # As an option, the SFTP backend would reject it.
        return file_system, path.rstrip("/")

    @staticmethod
    def _is_local(url: str) -> bool:
        return (split_protocol(url.rpartition("::")[2])[0] or "file") in LOCAL_PROTOCOLS

    def _convert_url(self, url: str) -> str:
        return url if self._is_local(url) else super()._convert_url(url)

    def _encode_name(self, name: str) -> bytes:
        return os.fsencode(name) if self._is_local(self.url) else encode_key(name)

    def _decode_path(self, path: bytes) -> str:
        return os.fsdecode(path) if self._is_local(self.url) else super()._decode_path(path)

    def _open_connection(self) -> bool:
        """Other backends may have one connection or file position for all threads."""
        return bool(self._location[0].async_impl)

    def find_file_name(self) -> bytes:
        if (file := self.fetch_file(b"")).is_directory:
            return b""
        (file_system, root), has_slash = self._location, self.url.partition("::")[0].endswith("/")
        names = []
        with contextlib.suppress(SourceError):  # Reading an object may be permitted, and listing not.
            names = self._call(b"", partial(file_system.ls, root, detail=False))
        if any(name.lstrip("/").startswith(root.lstrip("/") + "/") for name in names):
            if file.size and not has_slash:
                problem = "it is both an object and a directory: end the URL with a slash for the directory"
                raise create_source_error(self.root, b"", problem)
            return b""
        if has_slash:
            raise create_source_error(self.root, b"", "it is no directory that can be listed")
        return self._encode_name(root.rpartition("/")[2])

    def iterate_listing(self, is_skipped: Callable[[bytes], bool]) -> Iterator[ListedPath]:
        """fsspec's `find` omits a directory that it cannot list."""
        directories = [b""]
        while directories:
            directory = directories.pop()
            for item in self._call(directory, partial(self._request_children, directory)):
                yield item
                is_valid = os.path.basename(item.path) not in (b"", b".", b"..")
                if item.file and item.file.is_directory and is_valid and not is_skipped(item.path):
                    directories.append(item.path)

    def _request_children(self, directory: bytes) -> list[ListedPath]:
        file_system, root = self._location
        remote_path = self._get_remote_path(root, directory)
        children = []
        for details in file_system.ls(remote_path, detail=True):
            name = details["name"].lstrip("/").removeprefix(remote_path.lstrip("/")).removeprefix("/")
            if details["type"] == "directory":
                name = name.removesuffix("/")
            if name or details["size"]:  # Otherwise, it is an object store's marker of `directory`.
                children.append(self._describe_path(join_path(directory, self._encode_name(name)), details))
        return children

    def _request_file(self, path: bytes) -> SourceFile:
        file_system, root = self._location
        item = self._describe_path(path, file_system.info(self._get_remote_path(root, path)))
        if item.file is None:
            raise create_source_error(self.root, path, item.problem)
        return item.file

    def _request_range(self, piece: Piece) -> bytes:
        (file_system, root), offset = self._location, piece.chunk_index * CHUNK_BYTES
        remote_path = self._get_remote_path(root, piece.file.path)
        return bytes(file_system.cat_file(remote_path, start=offset, end=offset + piece.size))

    def _describe_path(self, path: bytes, details: dict[str, Any]) -> ListedPath:
        if details["type"] == "directory":
            return ListedPath(path, create_directory(path))
        if details["type"] != "file" or details.get("islink") or self._is_special_sftp_file(details):
            return ListedPath(path, problem=LINK_PROBLEM)
        if details["size"] is None:
            return ListedPath(path, problem="the server gives no size")
        modified_at = next(filter(None, map(details.get, TIME_FIELDS)), None)
        validator = str(next(filter(None, map(details.get, VALIDATOR_FIELDS)), "")).strip('"')
        return ListedPath(path, create_remote_file(path, details["size"], modified_at, validator))

    def _is_special_sftp_file(self, details: dict[str, Any]) -> bool:
        """fsspec describes one as an empty regular file. `ftp` is paramiko's client, which sshfs lacks."""
        file_system = self._location[0]
        if details["size"] or "sftp" not in file_system.protocol or not hasattr(file_system, "ftp"):
            return False
        return stat.S_IFMT(file_system.ftp.stat(details["name"]).st_mode) in SPECIAL_TYPES
