"""What an import of a tar or zip file needs beyond fsspec's index of it."""

import gzip
import lzma
import os
import tarfile
import zipfile
import zlib

from pinch.model.digest import CHUNK_BYTES

ARCHIVE_ERRORS = (tarfile.TarError, zipfile.BadZipFile, gzip.BadGzipFile, lzma.LZMAError, zlib.error)
MAX_TAR_PADDING_BYTES = 8 << 20  # tar pads an archive to a whole record, by default of 10 KiB.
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
    if data or not tarfile.BLOCKSIZE <= padding_bytes <= MAX_TAR_PADDING_BYTES:
        raise ValueError(
            f"the archive is damaged or incomplete: offset {offset} has neither a header nor its end"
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
