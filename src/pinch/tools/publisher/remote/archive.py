"""Indexes and checks a tar or zip file."""

import calendar
import os
import re
import stat
import tarfile
import zipfile
from typing import IO, NamedTuple

from fsspec.compression import compr
from fsspec.utils import infer_compression

from pinch.model.digest import CHUNK_BYTES
from pinch.tools.publisher.remote.files import LINK_PROBLEM

# tar ends an archive with 1 KiB of zeros, and pads it to a whole record, by default of 10 KiB.
MAX_TRAILING_ZERO_BYTES = 65 << 10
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


def normalize_member_name(name: str) -> bytes:
    """Return the path from the archive's root, which is empty for the root. A `..` stays, and is refused."""
    return b"/".join(part for part in os.fsencode(name).split(b"/") if part not in (b"", b"."))


class TarArchive:
    def __init__(self, file: IO[bytes], url: str) -> None:
        """The content of `file` selects the compression, and the suffix of `url` only if that is unknown."""
        header = file.read(MAX_SIGNATURE_BYTES)
        file.seek(0)
        names = (name for name, signature in COMPRESSION_SIGNATURES.items() if re.match(signature, header))
        self._file = compr[next(names, infer_compression(url))](file, mode="rb")
        self._archive = tarfile.TarFile(fileobj=self._file)
        self.members: dict[
            bytes, ArchiveMember
        ] = {}  # As in an extraction, a later one replaces an earlier one.
        for item in self._archive:
            target = self.members.get(normalize_member_name(item.linkname)) if item.islnk() else None
            problem = "" if item.isreg() or item.isdir() else LINK_PROBLEM
            member = target or ArchiveMember(item, item.isdir(), item.size, item.mtime, problem)
            self.members[normalize_member_name(item.name)] = member

    def open_member(self, member: ArchiveMember) -> IO[bytes]:
        assert isinstance(member.header, tarfile.TarInfo)
        file = self._archive.extractfile(member.header)
        assert file is not None
        return file

    def check_end(self, allows_trailing_zeros: bool) -> None:
        """Raise ValueError unless only an end-of-archive marker and padding follow the last member.

        tarfile takes an invalid header for the end. Reading to the end also verifies a compressor's checksum.
        """
        offset, padding_bytes = self._archive.offset, 0
        self._file.seek(start := max(offset - MAX_TRAILING_ZERO_BYTES, 0))
        tail = self._file.read(offset - start)
        while (data := self._file.read(CHUNK_BYTES)) and not data.strip(b"\0"):
            padding_bytes += len(data)
        if data or padding_bytes < tarfile.BLOCKSIZE:
            raise ValueError(
                f"the archive is damaged or incomplete: offset {offset} has neither a header nor its end"
            )
        zero_bytes = len(tail) - len(tail.rstrip(b"\0")) + padding_bytes
        if zero_bytes > MAX_TRAILING_ZERO_BYTES and not allows_trailing_zeros:
            raise ValueError(
                f"the archive may be damaged or incomplete: it ends in over {MAX_TRAILING_ZERO_BYTES} bytes "
                "of zeros, as an interrupted download does. If it is intact, pass --sha256 with its "
                "publisher's checksum, or extract it and publish that directory"
            )


class ZipArchive:
    def __init__(self, file: IO[bytes]) -> None:
        self._archive = zipfile.ZipFile(file)
        self.members: dict[bytes, ArchiveMember] = {}
        for item in self._archive.infolist():
            name, problem = _decode_zip_name(item), ""
            if stat.S_ISLNK(item.external_attr >> 16):
                problem = LINK_PROBLEM
            elif item.file_size and item.flag_bits & ZIP_ENCRYPTION_FLAG:
                problem = "it is encrypted: extract the archive, and publish that directory"
            # A zip file has no time zone.
            mtime = calendar.timegm(item.date_time) if 1 <= item.date_time[1] <= 12 else 0
            member = ArchiveMember(item, name.endswith("/"), item.file_size, mtime, problem)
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
            name = os.fsdecode(data)
    return name.replace("\\", "/") if item.create_system == ZIP_DOS_SYSTEM else name
