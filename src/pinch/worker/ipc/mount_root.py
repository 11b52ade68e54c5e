"""Where runs mount their versions, and how to recognize such a path without a lookup of it.

Outside a run's namespace, a lookup fails the version's active runs (mount/sentinel.py).
"""

import os

MOUNT_ROOT_VARIABLE = "PINCH_MOUNT_ROOT"
MAX_SYMLINK_COUNT = 40


def get_mount_root() -> str:
    """The default is not $TMPDIR, which batch systems set for each job."""
    return os.path.realpath(os.environ.get(MOUNT_ROOT_VARIABLE) or "/tmp")


def get_parent_directory() -> str:
    return os.path.join(get_mount_root(), f"pinch-{os.geteuid()}")


def resolve_path(path: str) -> str:
    """Like `os.path.realpath`, but look up no name below `get_parent_directory()`."""
    prefix, resolved, symlink_count = f"{get_parent_directory()}/", "/", 0
    names = (path if os.path.isabs(path) else f"{os.readlink('/proc/self/cwd')}/{path}").split("/")[::-1]
    while names:
        candidate = os.path.normpath(os.path.join(resolved, names.pop()))
        if not candidate.startswith(prefix) and symlink_count < MAX_SYMLINK_COUNT:
            try:
                target = os.readlink(candidate)
            except (OSError, ValueError):  # It is absent, or no symlink.
                pass
            else:
                names += target.split("/")[::-1]
                candidate, symlink_count = "/" if os.path.isabs(target) else resolved, symlink_count + 1
        resolved = candidate
    return resolved


def is_version_path(path: str | bytes) -> bool:
    """Whether `path` leads to the default mount of any version."""
    return resolve_path(os.fsdecode(path)).startswith(f"{get_parent_directory()}/")
