"""Lists and reads the members below a URL such as `tar://DIRECTORY::https://host/archive.tar`."""

import contextlib
import errno
import gzip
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
from functools import partial
from typing import IO

from fsspec.core import split_protocol, url_to_fs
from fsspec.implementations.local import LocalFileSystem

from pinch.model.digest import CHUNK_BYTES
from pinch.model.manifest import join_path
from pinch.tools.publisher.placeholders import SUBMODULE_PATH_PATTERN
from pinch.tools.publisher.remote.archive import ArchiveMember, TarArchive, ZipArchive, normalize_member_name
from pinch.tools.publisher.remote.archive_reader import ArchiveReader
from pinch.tools.publisher.remote.files import (
    HEADER_BYTES,
    LOCAL_PROTOCOLS,
    ListedPath,
    RemoteFiles,
    create_remote_file,
    decode_url,
)
from pinch.tools.publisher.remote.http_files import HttpFiles
from pinch.tools.publisher.remote.timeouts import create_timeout_options
from pinch.tools.publisher.source import (
    Piece,
    SourceError,
    SourceFile,
    Tracking,
    create_directory,
    create_piece,
    create_source_error,
)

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
    """One process reads the members in the archive's order (journal/exact-imports.md).

    A tar file is read once for its index, and must have the same bytes in the second pass, which reads the
    members. A zip file has an index, whose CRCs the members must match.
    """

    _location: tuple[TarArchive | ZipArchive, bytes]  # The archive, and the URL's path in it.
    _open_member: tuple[ArchiveMember, IO[bytes]] | None = None  # The last one that was read.

    def _convert_url(self, url: str) -> str:
        """It may have a local path."""
        return url

    def load_index(self, sha256: str) -> None:
        """Raise SourceError if the archive is damaged, or its stored file lacks the checksum `sha256`."""
        url = self.url
        while match := ARCHIVE_URL_PATTERN.match(url):
            url = match[3]
        stack = contextlib.ExitStack()
        weakref.finalize(self, stack.close)
        reader, ends_in_hole = self._call(b"", partial(self._open_stored_file, stack, url, bool(sha256)))

        def check_sha256() -> None:
            if sha256 and (actual_sha256 := self._call(b"", reader.compute_sha256)) != sha256:
                problem = f"the archive has the SHA-256 {actual_sha256}, not {sha256}: download it again"
                raise create_source_error(self.root, b"", problem)

        try:
            self._location = self._call(b"", lambda: self._open_archive(io.BufferedReader(reader), self.url))
        except SourceError:
            check_sha256()
            raise
        check_sha256()
        reader.clear_cache()
        if isinstance(archive := self._location[0], TarArchive):
            self._call(b"", partial(archive.check_end, bool(sha256), ends_in_hole))

    def _open_archive(self, file: IO[bytes], url: str) -> tuple[TarArchive | ZipArchive, bytes]:
        """`file` is the outermost archive."""
        match = ARCHIVE_URL_PATTERN.match(url)
        assert match is not None
        protocol, root, file_url = match.groups("")
        if ARCHIVE_URL_PATTERN.match(file_url):
            outer_archive, name = self._open_archive(file, file_url)
            member = outer_archive.members.get(name)
            if member is None or member.is_directory or member.problem:
                raise FileNotFoundError(f"{file_url} is no regular file")
            file = outer_archive.open_member(member)
        file.seek(0)
        archive = TarArchive(file, file_url.partition("::")[0]) if protocol == "tar" else ZipArchive(file)
        return archive, normalize_member_name(decode_url(root))

    def _open_stored_file(
        self, stack: contextlib.ExitStack, url: str, computes_sha256: bool
    ) -> tuple[ArchiveReader, bool]:
        """Also return whether it is a local file that ends in a hole."""
        protocol = split_protocol(url.rpartition("::")[2])[0] or "file"
        if url.startswith(("http://", "https://")):  # fsspec cannot seek without range requests.
            files = HttpFiles(url, self._timeout_seconds)
            stack.callback(files.close_stream)
            if (source_file := files.fetch_file(b"")).size > CHUNK_BYTES:
                files.probe_ranges(b"")

            def request_chunks(indexes: range) -> list[bytes]:
                return [
                    data for data, _ in files.read_pieces([create_piece(source_file, i) for i in indexes])
                ]

            return ArchiveReader(source_file.size, request_chunks, computes_sha256), False
        options = create_timeout_options(protocol, self._stall_seconds)
        file_system, path = url_to_fs(
            url if protocol in LOCAL_PROTOCOLS else decode_url(url),
            skip_instance_cache=True,
            **({protocol: options} if "::" in url else options),
        )
        file = stack.enter_context(file_system.open(path, "rb", cache_type="none"))
        file.seek(0, os.SEEK_END)
        size = file.tell()

        def read_chunks(indexes: range) -> list[bytes]:
            file.seek(indexes.start * CHUNK_BYTES)
            expected_bytes = min(indexes.stop * CHUNK_BYTES, size) - indexes.start * CHUNK_BYTES
            if len(data := file.read(expected_bytes)) != expected_bytes:
                raise ValueError("the archive changed during the publish")
            return [data[start : start + CHUNK_BYTES] for start in range(0, len(data), CHUNK_BYTES)]

        reader = ArchiveReader(
            size, lambda indexes: self._call(b"", partial(read_chunks, indexes)), computes_sha256
        )
        return reader, isinstance(file_system, LocalFileSystem) and _ends_in_hole(path)

    def _is_permanent(self, error: BaseException) -> bool:
        return isinstance(error, ARCHIVE_ERRORS) or super()._is_permanent(error)

    def get_position(self, file: SourceFile) -> int:
        return self._get_member(file.path).position if file.size else -1

    def read_pieces(self, pieces: list[Piece]) -> list[tuple[bytes, Tracking]]:
        return [(data, Tracking.PUBLISH) for data in self._read_contents(pieces)]

    def find_file_name(self) -> bytes:
        archive, root = self._location
        member = archive.members.get(root)
        if member is None or member.is_directory:
            return b""
        if any(name.startswith(root + b"/") for name in archive.members):
            raise create_source_error(self.root, b"", "it is both a file and a directory")
        return os.path.basename(root)

    def iterate_listing(self, is_skipped: Callable[[bytes], bool]) -> Iterator[ListedPath]:
        return (_describe_member(path, member) for path, member in self._iterate_members())

    def _iterate_members(self) -> Iterator[tuple[bytes, ArchiveMember]]:
        archive, root = self._location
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

    def read_headers(self, paths: list[bytes]) -> list[bytes]:
        return [self._read_header(self._get_member(path)) for path in paths]

    def get_outer_path(self) -> bytes:
        return self._location[1]

    def read_outer_header(self, outer_path: bytes) -> bytes | None:
        member = self._location[0].members.get(outer_path)
        return self._read_header(member) if member else None

    def _read_header(self, member: ArchiveMember) -> bytes:
        size = 0 if member.problem else min(member.size, HEADER_BYTES)
        return self._call(b"", partial(self._read_member, member, 0, size))

    def list_outer_submodules(self) -> list[bytes]:
        """Return the paths that a .gitmodules above the URL's directory lists."""
        archive, root = self._location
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
        """Chunks that are read in order share the open member, since a seek may decompress from its start."""
        archive, offset = self._location[0], chunk_index * CHUNK_BYTES
        if offset + size <= len(member.first_bytes):
            return member.first_bytes[offset : offset + size]
        (last_member, file), self._open_member = self._open_member or (None, None), None
        if file is None or last_member != member or file.tell() not in range(0, offset + 1, CHUNK_BYTES):
            file = archive.open_member(member)
        if isinstance(archive, ZipArchive):
            for _ in range(file.tell(), offset, CHUNK_BYTES):  # Since Python 3.12, a seek disables the CRC.
                file.read(CHUNK_BYTES)
        else:
            file.seek(offset)
        data = file.read(size)
        self._open_member = member, file
        return data


def _ends_in_hole(path: str) -> bool:
    with open(path, "rb") as file:
        try:
            os.lseek(file.fileno(), max(file.seek(0, os.SEEK_END) - 1, 0), os.SEEK_DATA)
        except OSError as error:
            return error.errno == errno.ENXIO
    return False


def _describe_member(path: bytes, member: ArchiveMember) -> ListedPath:
    if member.is_directory:
        return ListedPath(path, create_directory(path))
    if member.problem:
        return ListedPath(path, problem=member.problem)
    return ListedPath(path, create_remote_file(path, member.size, member.mtime))
