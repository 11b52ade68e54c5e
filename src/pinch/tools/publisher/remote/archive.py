"""Indexes and checks a tar or zip file."""

import calendar
import io
import re
import stat
import tarfile
import zipfile
from functools import cached_property
from typing import IO, NamedTuple

from fsspec.compression import compr
from fsspec.utils import infer_compression

from pinch.model.digest import CHUNK_BYTES
from pinch.model.names import decode_key, encode_key
from pinch.tools.publisher.remote.files import HEADER_BYTES, LINK_PROBLEM
from pinch.worker.outputs.record import RESULTS_RECORD_NAME

# tar ends an archive with 1 KiB of zeros, and pads it to a whole record, by default of 10 KiB.
MAX_TRAILING_ZERO_BYTES = 65 << 10
MAX_PADDING_BYTES = 11 << 10
STREAM_BUFFER_BYTES = 64 << 10
KEPT_NAMES = (".gitmodules", RESULTS_RECORD_NAME)
COMPRESSION_SIGNATURES = {
    None: rb"(?s).{257}ustar(\x0000|  \0)",
    "gzip": rb"\x1f\x8b\x08",
    "bz2": rb"BZh\d1AY&SY",
    "xz": rb"\xfd7zXZ\0",
}
MAX_SIGNATURE_BYTES = 265
ZIP_ENCRYPTION_FLAG = 0x1
ZIP_UTF8_FLAG = 0x800
ZIP_DOS_SYSTEM = 0
ZIP_UNIX_SYSTEM = 3


class ArchiveMember(NamedTuple):
    header: tarfile.TarInfo | zipfile.ZipInfo  # A hard link has its target's.
    is_directory: bool
    size: int
    mtime: float
    problem: str  # Why it cannot be imported.
    position: int  # Unique to `header`, and in the order of the archive.
    first_bytes: bytes = b""  # Of a file with one of KEPT_NAMES, so that reading them takes no further pass.


def normalize_member_name(name: str) -> bytes:
    """Return the path from the archive's root, which is empty for the root. A `..` stays, and is refused."""
    return b"/".join(part for part in encode_key(name).split(b"/") if part not in (b"", b"."))


class _ZeroCounter(io.RawIOBase):
    """Reads `file` in order, and counts its bytes and the zeros at their end."""

    def __init__(self, file: IO[bytes]) -> None:
        self._file = file
        self.size = self.zero_bytes = 0

    def read(self, size: int = -1) -> bytes:
        data = self._file.read(size)
        zero_bytes = len(data) - len(data.rstrip(b"\0"))
        self.size += len(data)
        self.zero_bytes = zero_bytes + self.zero_bytes * (zero_bytes == len(data))
        return data


class TarArchive:
    def __init__(self, file: IO[bytes], url: str) -> None:
        """Read all of `file`, which also verifies a compressor's checksum.

        Its content selects the compression, and the suffix of `url` only if that is unknown.
        """
        header = file.read(MAX_SIGNATURE_BYTES)
        names = (name for name, signature in COMPRESSION_SIGNATURES.items() if re.match(signature, header))
        self._file, self._compression = file, next(names, infer_compression(url))
        self._counter = _ZeroCounter(self._open_stream())
        self.members: dict[bytes, ArchiveMember] = {}  # As in an extraction, the last one counts.
        with tarfile.open(None, "r|", self._counter, STREAM_BUFFER_BYTES, encoding="utf-8") as archive:
            data_end = 0
            for item in archive:
                target = self.members.get(normalize_member_name(item.linkname)) if item.islnk() else None
                problem = "" if item.isreg() or item.isdir() else LINK_PROBLEM
                member = target or ArchiveMember(
                    item, item.isdir(), item.size, item.mtime, problem, item.offset
                )
                if item.isreg() and item.name.endswith(KEPT_NAMES) and (stream := archive.extractfile(item)):
                    member = member._replace(first_bytes=stream.read(HEADER_BYTES))
                self.members[normalize_member_name(item.name)] = member
                data_end = item.offset_data + item.size if item.size else item.offset
            self._end_offset, self._data_end = archive.offset, min(data_end, archive.offset)
        while self._counter.read(CHUNK_BYTES):
            pass

    def _open_stream(self) -> IO[bytes]:
        self._file.seek(0)
        stream: IO[bytes] = compr[self._compression](self._file, mode="rb")
        return stream

    @cached_property
    def _archive(self) -> tarfile.TarFile:
        return tarfile.TarFile(fileobj=self._open_stream())

    def open_member(self, member: ArchiveMember) -> IO[bytes]:
        """In a compressed archive, a member before the last one that was read takes another pass."""
        assert isinstance(member.header, tarfile.TarInfo)
        file = self._archive.extractfile(member.header)
        assert file is not None
        return file

    def check_end(self, allows_trailing_zeros: bool, ends_in_hole: bool) -> None:
        """Raise ValueError unless only an end-of-archive marker and padding follow the last member.

        tarfile takes an invalid header for the end. If the stored file `ends_in_hole`, as an interrupted
        download does, it may have only the zeros that tar itself adds.
        """
        size, zero_bytes = self._counter.size, self._counter.zero_bytes
        if not tarfile.BLOCKSIZE <= size - self._end_offset <= zero_bytes:
            raise ValueError(
                f"the archive is damaged or incomplete: offset {self._end_offset} has neither a header nor "
                "its end"
            )
        max_zero_bytes = MAX_TRAILING_ZERO_BYTES
        if ends_in_hole and not self._compression:
            max_zero_bytes = min(size, self._end_offset + MAX_PADDING_BYTES) - self._data_end
        if zero_bytes > max_zero_bytes and not allows_trailing_zeros:
            raise ValueError(
                f"the archive may be damaged or incomplete: it ends in over {max_zero_bytes} bytes "
                "of zeros, as an interrupted download does. If it is intact, pass --sha256 with its "
                "publisher's checksum, or extract it and publish that directory"
            )


class ZipArchive:
    def __init__(self, file: IO[bytes]) -> None:
        self._archive = zipfile.ZipFile(file)
        self.members: dict[bytes, ArchiveMember] = {}
        for index, item in enumerate(items := self._archive.infolist()):
            name, problem = _decode_zip_name(item), ""
            if stat.S_ISLNK(item.external_attr >> 16):
                problem = LINK_PROBLEM
            elif item.file_size and item.flag_bits & ZIP_ENCRYPTION_FLAG:
                problem = "it is encrypted: extract the archive, and publish that directory"
            position = item.header_offset * len(items) + index  # A malformed index may repeat an offset.
            # A zip file has no time zone.
            mtime = calendar.timegm(item.date_time) if 1 <= item.date_time[1] <= 12 else 0
            member = ArchiveMember(item, name.endswith("/"), item.file_size, mtime, problem, position)
            self.members[normalize_member_name(name)] = member

    def open_member(self, member: ArchiveMember) -> IO[bytes]:
        assert isinstance(member.header, zipfile.ZipInfo)
        return self._archive.open(member.header)


def _decode_zip_name(item: zipfile.ZipInfo) -> str:
    """Return the name that unzip gives the member. Without ZIP_UTF8_FLAG, zipfile assumes CP437."""
    name = item.filename
    # If they differ, zipfile has taken the name from an extra field.
    if not item.flag_bits & ZIP_UTF8_FLAG and name == item.orig_filename:
        data = name.encode("cp437")
        if item.create_system == ZIP_UNIX_SYSTEM or data.decode(errors="ignore").encode() == data:
            name = decode_key(data)
    return name.replace("\\", "/") if item.create_system == ZIP_DOS_SYSTEM else name
