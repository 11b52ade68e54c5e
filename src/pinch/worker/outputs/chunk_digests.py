"""Summarizes the names of the Zarr chunks in an output directory, so that `save` detects a removed one."""

import contextlib
import os
import re
from urllib.parse import quote_from_bytes

CHUNK_NAME_PATTERN = re.compile(rb"(c\.)?\d+(\.\d+)*")
ARRAY_METADATA_NAMES = (b".zarray", b"zarr.json")


def is_chunk_name(path: bytes) -> bool:
    return bool(CHUNK_NAME_PATTERN.fullmatch(os.path.basename(path)))


def compute_chunk_digests(output_directory: bytes, root: bytes) -> dict[str, str]:
    """Return a digest of the chunks' paths for each array at or below `root`, by its percent-encoded path.

    A file belongs to the nearest directory with one of ARRAY_METADATA_NAMES, or else to `root`.
    """
    import hashlib  # The launcher imports this module, and needs no OpenSSL.

    digests = {root: hashlib.sha256()}
    pending_directories = [(root, root)]
    while pending_directories:
        directory, array = pending_directories.pop()
        directory_names, file_names = list_entries(os.path.join(output_directory, directory))
        if any(name in file_names for name in ARRAY_METADATA_NAMES):
            digests[array := directory] = hashlib.sha256()
        for name in sorted(filter(is_chunk_name, file_names)):
            digests[array].update(os.path.join(directory, name) + b"\0")
        for name in sorted(directory_names):
            pending_directories.append((os.path.join(directory, name), array))
    return {quote_from_bytes(path): digest.hexdigest()[:32] for path, digest in digests.items()}


def list_entries(directory: bytes) -> tuple[list[bytes], list[bytes]]:
    """Return the names of the subdirectories and of the other entries, or none if `directory` is unreadable.

    `os.walk` follows each symlink, which may lead into the caller's own mount.
    """
    directory_names: list[bytes] = []
    file_names: list[bytes] = []
    with contextlib.suppress(OSError), os.scandir(directory) as entries:
        for entry in entries:
            (directory_names if entry.is_dir(follow_symlinks=False) else file_names).append(entry.name)
    return directory_names, file_names
