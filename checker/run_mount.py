"""Observes a run's mount and its cached pages from outside, also if it is in a private mount namespace."""

import contextlib
import ctypes
import mmap
import os
import re
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from checker.analysis import SYS_CACHESTAT

SYS_PIDFD_GETFD = 438
libc = ctypes.CDLL(None, use_errno=True)


def find_mount_device(pid: int, mount_point: str) -> str | None:
    """Return "major:minor" of the topmost FUSE mount on `mount_point` in the namespace of `pid`."""
    pattern = rf"^\d+ \d+ (\S+) \S+ {re.escape(mount_point)} .* - fuse"
    devices = re.findall(pattern, Path(f"/proc/{pid}/mountinfo").read_text(), re.MULTILINE)
    return devices[-1] if devices else None


def read_superblock_id(device: str) -> int | None:
    """A FUSE superblock has this sysfs entry while any namespace or open file refers to it.

    The kernel reuses a device number at once, but not the entry's inode number.
    """
    with contextlib.suppress(FileNotFoundError):
        return os.stat(f"/sys/class/bdi/{device}").st_ino
    return None


def count_cached_bytes(pid: int, descriptor: int, path: str) -> int:
    """Use a copy of the process's descriptor, since a further `open` would change what the mount caches."""
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, process_descriptor := os.pidfd_open(pid))
        if (copy := libc.syscall(SYS_PIDFD_GETFD, process_descriptor, descriptor, 0)) < 0:
            raise OSError(ctypes.get_errno(), "pidfd_getfd failed")
        stack.callback(os.close, copy)
        whole_file, counts = (ctypes.c_uint64 * 2)(), (ctypes.c_uint64 * 5)()
        if os.readlink(f"/proc/self/fd/{copy}") == path:  # Otherwise `descriptor` has been reused.
            libc.syscall(SYS_CACHESTAT, copy, whole_file, counts, 0)
        return counts[0] * mmap.PAGESIZE


def count_mapped_bytes(pids: Iterable[int], mount_point: str) -> Counter[str]:
    """Return the resident bytes of the mappings of each file below `mount_point`, by path."""
    pattern = re.compile(rf" ({re.escape(mount_point)}/[^\n]*)\n.*?^Rss: +(\d+)", re.MULTILINE | re.DOTALL)
    mapped_bytes = Counter()
    for pid in pids:
        with contextlib.suppress(OSError):
            for path, kibibytes in pattern.findall(Path(f"/proc/{pid}/smaps").read_text(errors="replace")):
                mapped_bytes[path] += int(kibibytes) << 10
    return mapped_bytes
