"""Lists and reads the objects below an fsspec URL, with retries."""

import calendar
import contextlib
import email.utils
import ftplib
import logging
import os
import re
import stat
import threading
import time
from collections.abc import Callable
from datetime import datetime
from functools import cached_property, partial
from typing import Any, TypeVar

import aiohttp
from fsspec.archive import AbstractArchiveFileSystem
from fsspec.implementations.cached import CachingFileSystem
from fsspec.implementations.ftp import FTPFileSystem
from fsspec.implementations.tar import TarFileSystem
from fsspec.implementations.zip import ZipFileSystem

from pinch.common.errors import PinchError, UnavailableError
from pinch.common.transport.retries import draw_backoff_seconds
from pinch.model.digest import CHUNK_BYTES
from pinch.model.manifest import join_path
from pinch.tools.publisher.archives import (
    ARCHIVE_ERRORS,
    ZIP_ENCRYPTION_FLAG,
    check_tar_end,
    create_timeout_options,
    decode_zip_names,
    group_hard_links,
    normalize_member_name,
    open_file_system,
)
from pinch.tools.publisher.exclusions import iterate_ancestors
from pinch.tools.publisher.ftp_listing import list_ftp_directory, reconnect_ftp
from pinch.tools.publisher.placeholders import SUBMODULE_PATH_PATTERN
from pinch.tools.publisher.source import (
    TIME_RANGE_NS,
    Piece,
    SourceError,
    SourceFile,
    Tracking,
    create_directory,
    create_source_error,
)
from pinch.tools.publisher.threads import map_in_threads

MIN_BACKOFF_SECONDS = 0.1
VALIDATOR_FIELDS = ("ETag", "etag")
TIME_TAG_PREFIX = "time/"  # Marks a web server's ETag, which may stand for no more than a size and an mtime.
TIME_FIELDS = ("LastModified", "Last-Modified", "last_modified", "mtime", "date_time")

R = TypeVar("R")
Details = dict[str, Any]
Listing = list[tuple[bytes, Callable[[], SourceFile]]]
"""The name of each child, and a function that describes it."""

logging.getLogger("fsspec.http").disabled = True  # Its retry messages have whole URLs, with their signatures.


def redact_urls(text: str) -> str:
    """Remove passwords, and queries, which may be signatures."""
    return re.sub(r"(://[^\s?]*)\?\S*", r"\1", re.sub(r"://[^/\s]*@", "://", text))


class RemoteFiles:
    """Paths are relative to the URL. If the URL is one object, that object's path is `file_name`."""

    def __init__(self, url: str, timeout_seconds: float, file_name: bytes = b"") -> None:
        self.url = url
        self.file_name = file_name
        self._timeout_seconds = timeout_seconds
        self._stall_seconds = timeout_seconds / 2  # A stalled request is repeated once.
        self._lock = threading.RLock()

    def __reduce__(self) -> tuple[object, ...]:
        return type(self), (self.url, self._timeout_seconds, self.file_name)

    @property
    def root(self) -> bytes:
        url = os.fsencode(redact_urls(self.url))
        return url.rpartition(b"/")[0] if self.file_name else url

    @cached_property
    def _location(self) -> tuple[Any, str]:
        options = create_timeout_options(self.url, self._stall_seconds)
        file_system, path = open_file_system(self.url, options)
        if isinstance(file_system, CachingFileSystem):
            raise ValueError("a cache may return an object's earlier content: name the source itself")
        if isinstance(file_system, FTPFileSystem):
            file_system.ls = partial(list_ftp_directory, file_system)
        if "sftp" in file_system.protocol and hasattr(file_system, "_decode_stat"):  # Not sshfs's backend.
            file_system._decode_stat = partial(_describe_sftp_entry, file_system._decode_stat)
        if isinstance(file_system, ZipFileSystem):
            decode_zip_names(file_system.zip)
        if "s3" in file_system.protocol:  # Its own 25 attempts would precede the first retry of `_call`.
            file_system.retries = 1
            file_system.config_kwargs = {
                "connect_timeout": self._stall_seconds,
                "read_timeout": self._stall_seconds,
                "retries": {"total_max_attempts": 1},
            } | file_system.config_kwargs
        return file_system, path.rstrip("/")

    @cached_property
    def _special_members(self) -> set[str]:
        """The tar backend describes a symlink, a device or a named pipe as a regular file."""
        if not isinstance(file_system := self._location[0], TarFileSystem):
            return set()
        members = (item for item in file_system.tar if not (item.isreg() or item.isdir() or item.islnk()))
        return {os.path.normpath(member.name).lstrip("/") for member in members}

    @cached_property
    def _member_parents(self) -> set[str]:
        """The directories above an archive's members. fsspec lets a file's entry hide one."""
        if isinstance(file_system := self._location[0], TarFileSystem):
            names = file_system.tar.getnames()
        else:
            names = file_system.zip.namelist() if isinstance(file_system, ZipFileSystem) else []
        parents = {os.path.dirname(normalize_member_name(name)) for name in names}
        return {path for parent in parents for path in iterate_ancestors(parent)}

    def check_archive(self) -> None:
        """Raise SourceError if the URL is in a tar file that is damaged."""
        if isinstance(file_system := self._call(b"", lambda: self._location[0]), TarFileSystem):
            self._call(b"", partial(check_tar_end, file_system.tar))

    def reopen_archive(self) -> None:
        """Index the URL's archive again, if it has one: a replacement has other members and offsets."""
        if isinstance(self._call(b"", lambda: self._location[0]), AbstractArchiveFileSystem):
            with self._lock:
                del self._location
                for name in ("_special_members", "_member_parents"):
                    vars(self).pop(name, None)
            self.check_archive()

    def list_hard_links(self) -> list[list[bytes]]:
        """Return the paths below the URL of each tar member that has several names."""
        file_system, root = self._call(b"", lambda: self._location)
        if self.file_name or not isinstance(file_system, TarFileSystem):
            return []
        prefix = os.path.join(normalize_member_name(root), "")
        return [
            [os.fsencode(name.removeprefix(prefix)) for name in names if name.startswith(prefix)]
            for names in self._call(b"", partial(group_hard_links, file_system.tar))
        ]

    def list_submodules(self, directory: bytes) -> list[bytes]:
        """Return the paths that the .gitmodules in `directory` lists."""
        try:
            file = self.fetch_file(join_path(directory, b".gitmodules"))
        except SourceError:  # It may be excluded for that reason.
            return []
        if file.is_directory or not 0 < file.size <= CHUNK_BYTES:
            return []
        data = self._read_piece(self._read_range, Piece(file, 0, file.size))
        return [join_path(directory, name) for name in SUBMODULE_PATH_PATTERN.findall(data)]

    def list_outer_submodules(self) -> list[bytes]:
        """Return the paths that a .gitmodules above the URL's directory lists, if both are in an archive."""
        file_system, root = self._call(b"", lambda: self._location)
        if not isinstance(file_system, AbstractArchiveFileSystem):
            return []
        paths, directory = [], root.lstrip("/")
        while directory:
            directory = os.path.dirname(directory)
            if self._call(b"", partial(file_system.isfile, name := os.path.join(directory, ".gitmodules"))):
                for item in SUBMODULE_PATH_PATTERN.findall(
                    self._call(b"", partial(file_system.cat_file, name))
                ):
                    path = os.path.relpath(
                        os.path.join("/", directory, os.fsdecode(item)), f"/{root.lstrip('/')}"
                    )
                    paths.append(os.fsencode(path))
        return paths

    def find_file_name(self) -> bytes:
        """Return the name of the object at the URL, which is empty for a directory."""
        if (details := self._fetch_details(b""))["type"] == "directory":
            return b""
        remote_path, has_slash = self._location[1], self.url.partition("::")[0].endswith("/")
        names = []
        with contextlib.suppress(SourceError):  # Reading an object may be permitted, and listing not.
            names = self._call(b"", lambda: self._location[0].ls(remote_path, detail=False))
        if any(name.lstrip("/").startswith(remote_path.lstrip("/") + "/") for name in names):
            if details["size"] and not has_slash:
                problem = "it is both an object and a directory: end the URL with a slash for the directory"
                raise create_source_error(self.root, b"", problem)
            return b""
        if has_slash:
            raise create_source_error(self.root, b"", "it is no directory that can be listed")
        return os.fsencode(remote_path.rpartition("/")[2])

    def list_directory(self, path: bytes) -> Listing:
        directory = self._get_remote_path(path)
        children: Listing = []
        for details in self._call(path, partial(self._request_listing, path)):
            name = os.fsencode(details["name"].lstrip("/").removeprefix(directory.lstrip("/"))).removeprefix(
                b"/"
            )
            if details["type"] == "directory":
                name = name.removesuffix(b"/")
            elif not name and not details["size"]:  # An object store's marker of a directory.
                continue
            children.append((name, partial(self._describe_child, join_path(path, name), details)))
        return children

    def _request_listing(self, path: bytes) -> list[Details]:
        file_system, directory = self._location[0], self._get_remote_path(path)
        try:
            return list(file_system.ls(directory, detail=True))
        except FileNotFoundError:
            if not path or "s3" not in file_system.protocol:
                raise
            # A server on a file system lists an empty directory as a prefix without any key.
            bucket, _, key = directory.partition("/")
            page = file_system.call_s3("list_objects_v2", Bucket=bucket, Prefix=f"{key}/", Delimiter="/")
            if page.get("Contents") or page.get("CommonPrefixes") or page.get("IsTruncated"):
                raise
            return []

    def _describe_child(self, path: bytes, details: Details) -> SourceFile:
        if b"?versionId=" in path and "s3" in self._location[0].protocol:
            problem = "s3fs would take the end of its key for a version, and read another object: exclude it"
            raise create_source_error(self.root, path, problem)
        return self._describe_file(path, details)

    def has_path(self, path: bytes) -> bool:
        """For an object that is imported alone, no other path is in the source."""
        with contextlib.suppress(SourceError):
            return not self.file_name and bool(self._fetch_details(path))
        return False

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
        if not self._call(b"", lambda: self._location[0].async_impl):  # Seeking back may decompress again.
            return [self._read_piece(self._read_range, piece) for piece in pieces]
        return map_in_threads(partial(self._read_piece, self._read_range), pieces)

    def _read_piece(self, read_range: Callable[[Piece], bytes], piece: Piece) -> bytes:
        def read_data() -> bytes:
            try:
                data = read_range(piece)
                if len(data) != piece.size:
                    raise OSError(f"received {len(data)} bytes of a range of {piece.size}")
                return data
            except Exception as error:
                is_stalled = "Timeout" in type(error).__name__
                if not is_stalled and self._describe_file(path, self._request_details(path)) != piece.file:
                    raise create_source_error(self.root, path, "it changed during the publish") from None
                raise

        return self._call(path := piece.file.path, read_data)

    def _read_range(self, piece: Piece) -> bytes:
        remote_path, offset = self._get_remote_path(piece.file.path), piece.chunk_index * CHUNK_BYTES
        if isinstance(self._location[0], FTPFileSystem):
            is_last = offset + piece.size == piece.file.size
            return _read_ftp_range(self._location[0], remote_path, offset, piece.size, is_last)
        if isinstance(self._location[0], ZipFileSystem) and offset + piece.size == piece.file.size:
            with self._location[0].open(remote_path) as file:  # Since Python 3.12, a seek disables the CRC.
                for _ in range(piece.chunk_index):
                    file.read(CHUNK_BYTES)
                return bytes(file.read())
        return bytes(self._location[0].cat_file(remote_path, start=offset, end=offset + piece.size))

    def _get_remote_path(self, path: bytes) -> str:
        root = self._location[1]
        return os.fsdecode(join_path(os.fsencode(root), path)) if path and not self.file_name else root

    def _fetch_details(self, path: bytes) -> Details:
        return self._call(path, partial(self._request_details, path))

    def _request_details(self, path: bytes) -> Details:
        return dict(self._location[0].info(self._get_remote_path(path)))

    def _describe_file(self, path: bytes, details: Details) -> SourceFile:
        if details["type"] == "directory":
            return create_directory(path)
        with self._lock:
            is_special = os.path.normpath(details["name"]).lstrip("/") in self._special_members
            is_parent = normalize_member_name(details["name"]) in self._member_parents
        if is_parent:
            problem = "it is both a file and a directory: extract the archive, and publish that directory"
            raise create_source_error(self.root, path, problem)
        is_link = details.get("islink") or stat.S_ISLNK(
            (details.get("external_attr") or 0) >> 16
        )  # Of a zip.
        # Some releases of fsspec give a hard link in a tar file the size 0.
        if is_special or is_link or (details.get("linkname") and not details["size"]):
            problem = "it is a link or a special file: unpack or download the source, or pass --exclude"
            raise create_source_error(self.root, path, problem)
        if details["type"] != "file" or details["size"] is None:
            raise create_source_error(self.root, path, "it is no regular file, or the server gives no size")
        if details["size"] and (details.get("flag_bits") or 0) & ZIP_ENCRYPTION_FLAG:
            problem = "it is encrypted: extract the archive, and publish that directory"
            raise create_source_error(self.root, path, problem)
        mtime_ns = _parse_time(next(filter(None, map(details.get, TIME_FIELDS)), 0)) * 10**9
        if mtime_ns not in TIME_RANGE_NS:  # Windows reports an unset time as 1601-01-01.
            mtime_ns = 0
        validator = str(next(filter(None, map(details.get, VALIDATOR_FIELDS)), "")).strip('"')
        return SourceFile(
            path, stat.S_IFREG | 0o644, details["size"], mtime_ns, mtime_ns, 0, 0, b"", validator
        )

    def _call(self, path: bytes, function: Callable[[], R]) -> R:
        """Each backend has its own exceptions, so any that is not known to be permanent is retried."""
        deadline, retry_count = 0.0, 0
        while True:
            started_at = time.monotonic()
            try:
                with self._lock:
                    # Other backends may have one connection or file position for all threads.
                    if not self._location[0].async_impl:
                        return function()
                return function()
            except PinchError:
                raise
            except Exception as error:
                # HTTPFileSystem, which an archive may be read through, wraps errors in FileNotFoundError.
                cause = (
                    error.__cause__
                    if isinstance(error.__cause__, aiohttp.ClientError | TimeoutError)
                    else error
                )
                problem = redact_urls(f"{type(cause).__name__}: {cause}")
                is_truncated_tar = isinstance(cause, EOFError) and self.url.startswith("tar://")
                if _is_permanent(cause) or is_truncated_tar:
                    raise create_source_error(self.root, path, problem) from None
            stalled_at = max(started_at, time.monotonic() - self._stall_seconds)
            deadline = deadline or stalled_at + self._timeout_seconds
            if time.monotonic() > deadline:
                location = os.fsdecode(os.path.join(self.root, path))
                raise UnavailableError(
                    f"cannot read {location} within {self._timeout_seconds:g} s: {problem}"
                )
            time.sleep(draw_backoff_seconds(MIN_BACKOFF_SECONDS, retry_count))
            retry_count += 1


def _describe_sftp_entry(decode_stat: Callable[..., Details], attributes: Any, *arguments: Any) -> Details:
    """fsspec takes a special file for a regular one. `attributes` is paramiko's SFTPAttributes."""
    is_special = stat.S_IFMT(attributes.st_mode) in (stat.S_IFIFO, stat.S_IFSOCK, stat.S_IFCHR, stat.S_IFBLK)
    return decode_stat(attributes, *arguments) | {"islink": is_special}


def _read_ftp_range(file_system: FTPFileSystem, path: str, offset: int, size: int, is_last: bool) -> bytes:
    """fsspec ends a range with ABOR and awaits two replies, which not every server sends."""
    try:
        file_system.ftp.voidcmd("TYPE I")
        connection = file_system.ftp.transfercmd(f"RETR {path}", offset or None)
        with connection, connection.makefile("rb") as stream:
            data: bytes = stream.read(size)
            is_complete = not stream.read(1)
        if is_complete:
            file_system.ftp.voidresp()
            return data
    except Exception:  # Also the AttributeError after a failed connection.
        reconnect_ftp(file_system)
        raise
    reconnect_ftp(file_system)  # Servers differ in their replies to an unfinished transfer.
    if is_last:
        raise ValueError(f"it is longer than its listed size of {offset + size} bytes, as a link may be")
    return data


def _get_tracking(piece: Piece) -> Tracking:
    if not piece.file.validator or piece.file.validator.startswith("W/"):
        return Tracking.NONE
    is_time_tag = piece.file.validator.startswith(TIME_TAG_PREFIX)
    return Tracking.PUBLISH if piece.is_inline or is_time_tag else Tracking.PERSISTENT


def _parse_time(value: datetime | float | str | tuple[int, ...]) -> int:
    """Return whole Unix seconds: S3's listings have fractions, which its headers lack."""
    if isinstance(value, tuple):  # Of a zip file, which has no time zone.
        return calendar.timegm(value) if 1 <= value[1] <= 12 else 0
    if isinstance(value, str):
        fields = email.utils.parsedate_tz(value)
        return email.utils.mktime_tz(fields) if fields else 0
    return int(value.timestamp() if isinstance(value, datetime) else value)


def _is_permanent(error: BaseException) -> bool:
    if isinstance(error, aiohttp.ClientResponseError):
        return error.status < 500 and error.status not in (408, 429)
    if isinstance(error, ftplib.error_perm):  # A busy server may refuse a login with 530.
        return str(error).startswith("550")
    permanent_types = (
        FileNotFoundError,
        NotADirectoryError,
        PermissionError,
        ImportError,
        NotImplementedError,
        ValueError,
        TypeError,
        *ARCHIVE_ERRORS,
    )
    return isinstance(error, permanent_types) or "Credentials" in type(error).__name__
