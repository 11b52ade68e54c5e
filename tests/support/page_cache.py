"""Measures, from outside a run, the pages of its mount that the kernel caches."""

import contextlib
import ctypes
import mmap
import os
import re
from pathlib import Path

SYS_PIDFD_GETFD, SYS_CACHESTAT = 438, 451
MAPPING_PATTERN = re.compile(r"^\w+-\w+ \S+ \w+ (\w+):(\w+) (\d+).*?^Rss: +(\d+)", re.MULTILINE | re.DOTALL)
libc = ctypes.CDLL(None, use_errno=True)


def count_cached_bytes(process_id, descriptor):
    """Copy the process's handle, since a new one would change what the mount does."""
    process_descriptor = os.pidfd_open(process_id)
    copy = libc.syscall(SYS_PIDFD_GETFD, process_descriptor, descriptor, 0)
    os.close(process_descriptor)
    if copy < 0:
        raise OSError(ctypes.get_errno(), "pidfd_getfd failed")
    whole_file, statistics = (ctypes.c_uint64 * 2)(), (ctypes.c_uint64 * 5)()
    status = libc.syscall(SYS_CACHESTAT, copy, whole_file, statistics, 0)
    os.close(copy)
    assert status == 0
    return statistics[0] * mmap.PAGESIZE


def sample_unmapped_bytes(process_ids):
    """Sum the cached pages of the processes' open FUSE files, less those that a process has mapped."""
    cached_bytes, mapped_bytes = {}, {}
    for process_id in process_ids:
        directory = Path(f"/proc/{process_id}")
        with contextlib.suppress(OSError):  # It has exited.
            mounts = [line.split() for line in (directory / "mountinfo").read_text().splitlines()]
            mount_ids = {fields[0] for fields in mounts if fields[-3].startswith("fuse")}
            for path in (directory / "fdinfo").iterdir():
                with contextlib.suppress(OSError):  # It has been closed.
                    fields = dict(re.findall(r"^(mnt_id|ino):\s+(\d+)", path.read_text(), re.MULTILINE))
                    if fields["mnt_id"] in mount_ids:
                        cached_bytes[fields["ino"]] = count_cached_bytes(process_id, int(path.name))
            devices = {fields[2] for fields in mounts if fields[0] in mount_ids}
            for major, minor, inode, kibibytes in MAPPING_PATTERN.findall((directory / "smaps").read_text()):
                if f"{int(major, 16)}:{int(minor, 16)}" in devices:
                    mapped_bytes[inode] = mapped_bytes.get(inode, 0) + (int(kibibytes) << 10)
    return sum(max(count - mapped_bytes.get(inode, 0), 0) for inode, count in cached_bytes.items())
