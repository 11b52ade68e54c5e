"""Lists and reads the members below a URL such as `tar://DIRECTORY::https://host/archive.tar`."""

import contextlib
import gzip
import hashlib
import io
import lzma
import os
import re
import tarfile
import weakref
import zipfile
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import cached_property, partial
from typing import IO

from fsspec.core import split_protocol, url_to_fs

from pinch.model.digest import CHUNK_BYTES
from pinch.model.manifest import join_path
from pinch.tools.publisher.placeholders import SUBMODULE_PATH_PATTERN
from pinch.tools.publisher.remote.archive import ArchiveMember, TarArchive, ZipArchive, normalize_member_name
from pinch.tools.publisher.remote.files import ListedPath, RemoteFiles, create_remote_file
from pinch.tools.publisher.remote.http_files import HttpFileReader, HttpFiles
from pinch.tools.publisher.remote.timeouts import create_timeout_options
from pinch.tools.publisher.source import Piece, SourceFile, create_directory, create_source_error

ARCHIVE_URL_PATTERN = re.compile(r"(tar|zip)(?:://(.*?))?::(.+)", re.DOTALL)
ARCHIVE_ERRORS = (
    tarfile.TarError,
    zipfile.BadZipFile,
    gzip.BadGzipFile,
    lzma.LZMAError,
    zlib.error,
    EOFError,
)


class ArchiveFiles(RemoteFiles):
    @cached_property
    def _location(self) -> tuple[TarArchive | ZipArchive, bytes]:
        """The archive, and the URL's path in it."""
        with contextlib.ExitStack() as stack:
            archive, root = self._open_archive(stack, self.url)
            weakref.finalize(archive, stack.pop_all().close)
        return archive, root

    def _open_archive(self, stack: contextlib.ExitStack, url: str) -> tuple[TarArchive | ZipArchive, bytes]:
        match = ARCHIVE_URL_PATTERN.match(url)
        assert match is not None
        protocol, root, file_url = match.groups("")
        if ARCHIVE_URL_PATTERN.match(file_url):
            outer_archive, name = self._open_archive(stack, file_url)
            member = outer_archive.members.get(name)
            if member is None or member.is_directory or member.problem:
                raise FileNotFoundError(f"{file_url} is no regular file")
            file = stack.enter_context(outer_archive.open_member(member))
        else:
            file = self._open_stored_file(stack, file_url)
        archive = TarArchive(file, file_url.partition("::")[0]) if protocol == "tar" else ZipArchive(file)
        return archive, normalize_member_name(root)

    def _open_stored_file(self, stack: contextlib.ExitStack, url: str) -> IO[bytes]:
        protocol = split_protocol(url.rpartition("::")[2])[0] or "file"
        if url.startswith(("http://", "https://")):  # fsspec cannot seek without range requests.
            return stack.enter_context(
                io.BufferedReader(HttpFileReader(HttpFiles(url, self._timeout_seconds)))
            )
        options = create_timeout_options(protocol, self._stall_seconds)
        file_system, path = url_to_fs(
            url, skip_instance_cache=True, **({protocol: options} if "::" in url else options)
        )
        file: IO[bytes] = stack.enter_context(file_system.open(path, "rb"))
        return file

    def _is_permanent(self, error: BaseException) -> bool:
        return isinstance(error, ARCHIVE_ERRORS) or super()._is_permanent(error)

    def check_archive(self, sha256: str) -> None:
        """Index the archive again, and raise SourceError if it is damaged, or lacks the checksum `sha256`."""
        with self._lock:
            vars(self).pop("_location", None)  # A replacement has other members and offsets.
        if sha256 and (actual_sha256 := self._call(b"", self._compute_sha256)) != sha256:
            problem = f"the archive has the SHA-256 {actual_sha256}, not {sha256}: download it again"
            raise create_source_error(self.root, b"", problem)
        if isinstance(archive := self._call(b"", lambda: self._location[0]), TarArchive):
            self._call(b"", partial(archive.check_end, bool(sha256)))

    def _compute_sha256(self) -> str:
        """Hash the file as it is stored: the outermost archive, with its compression."""
        url, digest = self.url, hashlib.sha256()
        while match := ARCHIVE_URL_PATTERN.match(url):
            url = match[3]
        with contextlib.ExitStack() as stack:
            file = self._open_stored_file(stack, url)
            while data := file.read(CHUNK_BYTES):
                digest.update(data)
        return digest.hexdigest()

    def find_file_name(self) -> bytes:
        archive, root = self._call(b"", lambda: self._location)
        member = archive.members.get(root)
        if member is None or member.is_directory:
            return b""
        if any(name.startswith(root + b"/") for name in archive.members):
            raise create_source_error(self.root, b"", "it is both a file and a directory")
        return os.path.basename(root)

    def iterate_listing(self, is_skipped: Callable[[bytes], bool]) -> Iterator[ListedPath]:
        return (_describe_member(path, member) for path, member in self._iterate_members())

    def _iterate_members(self) -> Iterator[tuple[bytes, ArchiveMember]]:
        archive, root = self._call(b"", lambda: self._location)
        prefix = os.path.join(root, b"")
        for name, member in archive.members.items():
            if name and name.startswith(prefix):
                yield name.removeprefix(prefix), member

    def has_path(self, path: bytes) -> bool:
        paths = () if self.file_name else (item + b"/" for item, _ in self._iterate_members())
        return super().has_path(path) or any(item.startswith(path + b"/") for item in paths)

    def list_hard_links(self) -> list[list[bytes]]:
        """Return the paths of each file that has several below the URL."""
        groups = defaultdict(list)
        for path, member in self._iterate_members():
            groups[member.header].append(path)
        return [paths for paths in groups.values() if len(paths) > 1]

    def list_outer_submodules(self) -> list[bytes]:
        """Return the paths that a .gitmodules above the URL's directory lists."""
        archive, root = self._call(b"", lambda: self._location)
        paths, directory = [], root
        while directory:
            directory = os.path.dirname(directory)
            member = archive.members.get(join_path(directory, b".gitmodules"))
            if member and not (member.is_directory or member.problem):
                data = self._call(b"", partial(self._read_member, member, 0, member.size))
                names = (os.path.join(b"/", directory, name) for name in SUBMODULE_PATH_PATTERN.findall(data))
                paths += [os.path.relpath(name, b"/" + root) for name in names]
        return paths

    def _get_member(self, path: bytes) -> ArchiveMember:
        archive, root = self._location
        if member := archive.members.get(root if self.file_name else join_path(root, path)):
            return member
        raise FileNotFoundError("the archive has no such member")

    def _request_file(self, path: bytes) -> SourceFile:
        item = _describe_member(path, self._get_member(path))
        if item.file is None:
            raise create_source_error(self.root, path, item.problem)
        return item.file

    def _request_range(self, piece: Piece) -> bytes:
        return self._read_member(self._get_member(piece.file.path), piece.chunk_index, piece.size)

    def _read_member(self, member: ArchiveMember, chunk_index: int, size: int) -> bytes:
        archive, offset = self._location[0], chunk_index * CHUNK_BYTES
        with archive.open_member(member) as file:
            if isinstance(archive, ZipArchive) and offset + size == member.size:
                for _ in range(chunk_index):  # Since Python 3.12, a seek disables the CRC.
                    file.read(CHUNK_BYTES)
            else:
                file.seek(offset)
            return file.read(size)


def _describe_member(path: bytes, member: ArchiveMember) -> ListedPath:
    if member.is_directory:
        return ListedPath(path, create_directory(path))
    if member.problem:
        return ListedPath(path, problem=member.problem)
    return ListedPath(path, create_remote_file(path, member.size, member.mtime))
