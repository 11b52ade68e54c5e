"""What an import of a tar or zip file needs beyond fsspec's index of it."""

import errno
import gzip
import inspect
import lzma
import math
import os
import re
import tarfile
import zipfile
import zlib
from collections import defaultdict
from typing import Any

import aiohttp
import fsspec
from fsspec.compression import register_compression
from fsspec.config import apply_config
from fsspec.core import OpenFile, split_protocol, url_to_fs
from fsspec.implementations.local import LocalFileOpener
from fsspec.implementations.tar import TarFileSystem

from pinch.model.digest import CHUNK_BYTES

ARCHIVE_URL_PATTERN = re.compile(r"(tar|zip)://.*::", re.DOTALL)
TAR_URL_PATTERN = re.compile(r"tar://.*::.", re.DOTALL)
ARCHIVE_ERRORS = (tarfile.TarError, zipfile.BadZipFile, gzip.BadGzipFile, lzma.LZMAError, zlib.error)
# tar pads an archive to a whole record, by default of 10 KiB. A larger record must divide a round size.
MAX_UNALIGNED_TAR_RECORD_BYTES = 64 << 10
MAX_TAR_RECORD_BYTES = 8 << 20
MAX_DECIMAL_TAR_RECORD_BYTES = 10_000 * tarfile.BLOCKSIZE
NO_COMPRESSION = "uncompressed"  # With None, fsspec infers the compression from the name.
COMPRESSION_SIGNATURES = {
    NO_COMPRESSION: rb"(?s).{257}ustar(\x0000|  \0)",
    "gzip": rb"\x1f\x8b\x08",
    "bz2": rb"BZh\d1AY&SY",
    "xz": rb"\xfd7zXZ\0",
}
MAX_SIGNATURE_BYTES = 265
ZIP_ENCRYPTION_FLAG = 0x1
ZIP_UTF8_FLAG = 0x800
ZIP_DOS_SYSTEM = 0
ZIP_UNIX_SYSTEM = 3

register_compression(NO_COMPRESSION, lambda file, **options: file, [], force=True)


def create_timeout_options(url: str, stall_seconds: float) -> dict[str, dict[str, Any]]:
    """Return the arguments of `url_to_fs` that limit a request for the archive in the chained `url`."""
    protocol = split_protocol(url.rpartition("::")[2])[0] if ARCHIVE_URL_PATTERN.match(url) else None
    defaults: dict[str, Any]
    if protocol in ("http", "https"):
        timeout = aiohttp.ClientTimeout(sock_connect=stall_seconds, sock_read=stall_seconds)
        key, defaults = "client_kwargs", {"timeout": timeout}
    elif protocol in ("s3", "s3a"):
        key, defaults = "config_kwargs", {"connect_timeout": stall_seconds, "read_timeout": stall_seconds}
        defaults["retries"] = {"total_max_attempts": 1}
    else:
        return {}
    file_system_type = fsspec.get_filesystem_class(protocol)
    options: dict[str, Any] = {key: defaults | (apply_config(file_system_type, {}).get(key) or {})}
    # The caller retries. Earlier releases of fsspec do not, and lack this parameter.
    if key == "client_kwargs" and "retries" in inspect.signature(file_system_type.__init__).parameters:
        options["retries"] = 0
    return {protocol: options}


def open_file_system(url: str, options: dict[str, dict[str, Any]]) -> tuple[Any, str]:
    """Like `url_to_fs`, but a tar file's content selects its compression. `options` are by protocol.

    `url_to_fs` would pass an option for `tar` to the last tar file of a chain, not to the first.
    """
    if not TAR_URL_PATTERN.match(url):
        # The SFTP backend passes each option on to paramiko.
        cache_options = {} if url.startswith(("sftp://", "ssh://")) else {"use_listings_cache": False}
        file_system, path = url_to_fs(url, skip_instance_cache=True, **cache_options, **options)
        if not cache_options:
            file_system.dircache.use_listings_cache = False
        return file_system, path
    member_url, _, archive_url = url.partition("::")
    if TAR_URL_PATTERN.match(archive_url):
        archive = OpenFile(*open_file_system(archive_url, options))
    else:
        archive = fsspec.open(archive_url, **options)
    with archive as file:
        header = file.read(MAX_SIGNATURE_BYTES)
    names = (name for name, signature in COMPRESSION_SIGNATURES.items() if re.match(signature, header))
    file_system = TarFileSystem(archive.open(), compression=next(names, None), use_listings_cache=False)
    file_system.of = archive  # As with a URL, `file_system` keeps it open and closes it.
    return file_system, TarFileSystem._strip_protocol(member_url)


def check_tar_end(archive: tarfile.TarFile) -> None:
    """Raise ValueError unless only an end-of-archive marker and padding follow the last indexed member.

    tarfile takes an invalid header for the end. Reading to the end also verifies a compressor's checksum.
    """
    file, offset, padding_bytes = archive.fileobj, archive.offset, 0
    last_member = archive.getmembers()[-1] if offset else None
    has_last_data = bool(last_member and last_member.size)
    is_unwritten = has_last_data and _is_hole_to_end(file, offset - tarfile.BLOCKSIZE)
    file.seek(max(offset - tarfile.BLOCKSIZE, 0))
    last_block = file.read(min(offset, tarfile.BLOCKSIZE))
    while (data := file.read(CHUNK_BYTES)) and not data.strip(b"\0"):
        padding_bytes += len(data)
    size = offset + padding_bytes
    record_bytes = max(MAX_UNALIGNED_TAR_RECORD_BYTES, math.gcd(size, MAX_TAR_RECORD_BYTES))
    # Zeros that begin within a member reach its last byte.
    if last_member and last_block[(last_member.size - 1) % tarfile.BLOCKSIZE if has_last_data else 0]:
        record_bytes = max(record_bytes, math.gcd(size, MAX_DECIMAL_TAR_RECORD_BYTES))
    if data or is_unwritten or not tarfile.BLOCKSIZE <= padding_bytes < record_bytes + 2 * tarfile.BLOCKSIZE:
        raise ValueError(
            f"the archive is damaged or incomplete: offset {offset} has neither a header nor its end. "
            "If it is intact, extract it and publish that directory"
        )


def _is_hole_to_end(file: object, offset: int) -> bool:
    """Return whether `file` is local and has no written data from `offset` on, as in a partial download."""
    if isinstance(file, LocalFileOpener):
        with open(file.path, "rb") as local_file:
            try:
                os.lseek(local_file.fileno(), offset, os.SEEK_DATA)
            except OSError as error:
                return error.errno == errno.ENXIO
    return False


def normalize_member_name(name: str) -> str:
    """Return the path from the archive's root, which is empty for the root."""
    return os.path.normpath(f"/{name}").lstrip("/")


def group_hard_links(archive: tarfile.TarFile) -> list[list[str]]:
    """Return the normalized names of each file that has several."""
    first_names: dict[str, str] = {}
    for member in archive.getmembers():
        if member.islnk():
            target = normalize_member_name(member.linkname)
            first_names[normalize_member_name(member.name)] = first_names.setdefault(target, target)
    groups = defaultdict(list)
    for name, first_name in first_names.items():
        groups[first_name].append(name)
    return list(groups.values())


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
