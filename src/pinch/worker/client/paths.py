"""Resolves a path within a version as Linux does."""

import errno
import os

from pinch.common.system.os_errors import is_from_signal_handler
from pinch.model.manifest import File, Manifest
from pinch.model.symlinks import MAX_FOLLOWED_LINK_COUNT

PathLike = str | bytes | os.PathLike[str]
SPECIAL_NAMES = (b"", b".", b"..")


def create_os_error(error_number: int, path: PathLike) -> OSError:
    return OSError(error_number, os.strerror(error_number), os.fspath(path))


def is_path_error(error: OSError) -> bool:
    """Whether `error` says that the version has no such path, or has another type of file there."""
    path_error_numbers = errno.ENOENT, errno.ENOTDIR, errno.EISDIR, errno.ELOOP
    return error.errno in path_error_numbers and not is_from_signal_handler(error)


def resolve_file(manifest: Manifest, path: PathLike, follows_last: bool) -> File:
    """Raise ENOENT, ENOTDIR or ELOOP as `os.stat` does. Nothing exists above the root."""
    encoded_path = os.fsencode(path).lstrip(b"/")
    if file := manifest.find_file(encoded_path):
        if not (follows_last and file.entry.is_symlink):
            return file
    else:
        directory, _, name = encoded_path.rpartition(b"/")
        if name not in SPECIAL_NAMES and (parent := manifest.find_file(directory)) and parent.is_directory:
            raise create_os_error(errno.ENOENT, path)
    remaining_names = encoded_path.split(b"/")[::-1]
    file, link_count = manifest.find_file(b""), 0
    while file is not None and remaining_names:
        if not file.is_directory:
            raise create_os_error(errno.ENOTDIR, path)
        name = remaining_names.pop()
        if name == b"..":
            file = manifest.find_file(os.path.dirname(file.path)) if file.path else None
        elif name not in SPECIAL_NAMES:
            child = manifest.find_file(os.path.join(file.path, name))
            if child is None or not child.entry.is_symlink or not (remaining_names or follows_last):
                file = child
            elif (link_count := link_count + 1) > MAX_FOLLOWED_LINK_COUNT:
                raise create_os_error(errno.ELOOP, path)
            else:
                remaining_names += child.entry.content.split(b"/")[::-1]
    if file is None:
        raise create_os_error(errno.ENOENT, path)
    return file
