"""What an import of a tar or zip file needs beyond fsspec's index of it."""

import gzip
import lzma
import math
import os
import tarfile
import zipfile
import zlib

from pinch.model.digest import CHUNK_BYTES

ARCHIVE_ERRORS = (tarfile.TarError, zipfile.BadZipFile, gzip.BadGzipFile, lzma.LZMAError, zlib.error)
# tar pads an archive to a whole record, by default of 10 KiB. Only a power of 2 may be a larger record.
MAX_UNALIGNED_TAR_RECORD_BYTES = 64 << 10
MAX_TAR_RECORD_BYTES = 8 << 20
ZIP_UTF8_FLAG = 0x800
ZIP_DOS_SYSTEM = 0
ZIP_UNIX_SYSTEM = 3


def check_tar_end(archive: tarfile.TarFile) -> None:
    """Raise ValueError unless only an end-of-archive marker and padding follow the last indexed member.

    tarfile takes an invalid header for the end. Reading to the end also verifies a compressor's checksum.
    """
    file, offset, padding_bytes = archive.fileobj, archive.offset, 0
    file.seek(offset)
    while (data := file.read(CHUNK_BYTES)) and not data.strip(b"\0"):
        padding_bytes += len(data)
    size = offset + padding_bytes
    record_bytes = max(MAX_UNALIGNED_TAR_RECORD_BYTES, math.gcd(size, MAX_TAR_RECORD_BYTES))
    if data or not tarfile.BLOCKSIZE <= padding_bytes < record_bytes + 2 * tarfile.BLOCKSIZE:
        raise ValueError(
            f"the archive is damaged or incomplete: offset {offset} has neither a header nor its end. "
            "If it is intact, extract it and publish that directory"
        )


def decode_zip_names(archive: zipfile.ZipFile) -> None:
    """Give the members the names that unzip does. Without ZIP_UTF8_FLAG, zipfile assumes CP437."""
    for member in archive.infolist():
        # If they differ, zipfile has taken the name from an extra field.
        if not member.flag_bits & ZIP_UTF8_FLAG and member.filename == member.orig_filename:
            name = member.filename.encode("cp437")
            if member.create_system == ZIP_UNIX_SYSTEM or name.decode(errors="ignore").encode() == name:
                member.filename = os.fsdecode(name)
        if member.create_system == ZIP_DOS_SYSTEM:
            member.filename = member.filename.replace("\\", "/")
    archive.NameToInfo = {member.filename: member for member in archive.infolist()}
