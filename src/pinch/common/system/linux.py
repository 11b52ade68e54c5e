"""Linux calls and constants that conda's builds of Python lack, since they are compiled for glibc 2.17.

Every process imports this module, so it imports ctypes only where it is used.
"""

import contextlib
import errno
import functools
import mmap
import os
import struct
from collections.abc import Callable, Container, Sequence

F_GET_SEALS = 1034
MS_RDONLY, MS_NOSUID, MS_NODEV, MS_REC, MS_SLAVE = 1, 2, 4, 1 << 14, 1 << 19
RWF_NOWAIT = 8
TCP_NOTSENT_LOWAT = 25

_MFD_CLOEXEC = 1
_SYNC_FILE_RANGE_WAIT_BEFORE, _SYNC_FILE_RANGE_WRITE, _SYNC_FILE_RANGE_WAIT_AFTER = 1, 2, 4
_PR_SET_PDEATHSIG, _PR_SET_NAME, _PR_CAPBSET_DROP = 1, 15, 24
_PR_SET_CHILD_SUBREAPER, _PR_SET_NO_NEW_PRIVS = 36, 38
_CAP_SETGID, _CAP_SETUID = 6, 7
# The same on every architecture that Python supports, except MIPS.
_SYS_PIDFD_OPEN, _SYS_PIDFD_GETFD = 434, 438
_SYS_SCHED_SETATTR = {"x86_64": 314, "aarch64": 274}
_SYS_STATX = {"x86_64": 332, "aarch64": 291, "riscv64": 291, "ppc64le": 383, "s390x": 379}
_AT_FDCWD, _AT_SYMLINK_NOFOLLOW, _AT_STATX_DONT_SYNC, _STATX_TYPE_AND_INODE = -100, 0x100, 0x4000, 0x101
_STATX = struct.Struct("=28xH2xQ96xII")  # mode, inode, and the device's major and minor number
# size, policy, flags, nice, priority, runtime in nanoseconds, deadline, period
_SCHED_ATTR = struct.Struct("IIQiIQQQ")
_SCHED_FLAG_RESET_ON_FORK = 1
_SHORT_SLICE_NANOSECONDS = 300_000


def create_memory_file(name: str) -> int:
    if hasattr(os, "memfd_create"):
        return os.memfd_create(name)
    return call_libc("memfd_create", name.encode(), _MFD_CLOEXEC)


def open_pidfd(pid: int) -> int:
    if hasattr(os, "pidfd_open"):
        return os.pidfd_open(pid)
    return call_libc("syscall", _SYS_PIDFD_OPEN, pid, 0)


def copy_descriptor(pidfd: int, descriptor: int) -> int:
    """Duplicate another process's `descriptor`. It needs Linux 5.6, and permission to trace that process."""
    return call_libc("syscall", _SYS_PIDFD_GETFD, pidfd, descriptor, 0)


def close_descriptors(kept_descriptors: Container[int]) -> None:
    """Close the calling thread's other descriptors. `os.closerange` may call `close` for 2**30 numbers."""
    for descriptor in map(int, os.listdir("/proc/thread-self/fd")):
        if descriptor not in kept_descriptors:
            with contextlib.suppress(OSError):  # It was that of the listing.
                os.close(descriptor)


def read_cached(descriptor: int, buffers: Sequence[bytearray | memoryview], offset: int) -> int:
    """Like `os.preadv`, but only from the page cache. Raise EOPNOTSUPP where that cannot be requested."""
    try:
        return os.preadv(descriptor, buffers, offset, RWF_NOWAIT)
    except NotImplementedError:
        raise OSError(errno.EOPNOTSUPP, "this build of Python lacks preadv2") from None


def write_back_file(descriptor: int, waits_for_end: bool) -> None:
    """Wait for the file's pages that are being written, and then write its dirty pages."""
    import ctypes

    flags = (
        _SYNC_FILE_RANGE_WAIT_BEFORE | _SYNC_FILE_RANGE_WRITE | waits_for_end * _SYNC_FILE_RANGE_WAIT_AFTER
    )
    call_libc("sync_file_range", descriptor, ctypes.c_int64(0), ctypes.c_int64(0), flags)


def set_parent_death_signal(signal_number: int) -> None:
    call_libc("prctl", _PR_SET_PDEATHSIG, signal_number)


def set_process_name(name: str) -> None:
    call_libc("prctl", _PR_SET_NAME, name.encode())


def request_short_time_slice() -> None:
    """Let the calling thread preempt others when it wakes up, since Linux 6.12 (journal/mount-reads.md).

    Its share of the CPU stays the same. The threads and processes that it starts get the default slice.
    """
    number = _SYS_SCHED_SETATTR.get(os.uname().machine)
    with contextlib.suppress(OSError):  # A sandbox may forbid these calls.
        if number and os.sched_getscheduler(0) == os.SCHED_OTHER and (niceness := os.nice(0)) >= 0:
            fields = (os.SCHED_OTHER, _SCHED_FLAG_RESET_ON_FORK, niceness, 0, _SHORT_SLICE_NANOSECONDS, 0, 0)
            call_libc("syscall", number, 0, _SCHED_ATTR.pack(_SCHED_ATTR.size, *fields), 0)


def become_subreaper() -> None:
    """Inherit each descendant whose parent exits."""
    call_libc("prctl", _PR_SET_CHILD_SUBREAPER, 1)


def forbid_id_changes() -> None:
    """After the next exec, neither this process nor a descendant can take another user or group ID."""
    import ctypes

    if os.geteuid() == 0:
        for capability in (_CAP_SETGID, _CAP_SETUID):
            call_libc("prctl", _PR_CAPBSET_DROP, ctypes.c_ulong(capability))
    call_libc("prctl", _PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0)))


def mount_file_system(
    kind: str, directory: str, flags: int, options: str = "", source: str = "pinch"
) -> None:
    call_libc("mount", source.encode(), os.fsencode(directory), kind.encode(), flags, options.encode())


def unshare_namespaces(flags: int) -> None:
    call_libc("unshare", flags)


def join_namespace(descriptor: int) -> None:
    call_libc("setns", descriptor, 0)


def read_file_identity(path: str, follows_symlink: bool) -> tuple[int, int, int]:
    """Return the file's type, device and inode. Unlike `stat`, this does not wait for a FUSE server."""
    import ctypes

    flags = _AT_STATX_DONT_SYNC | _AT_SYMLINK_NOFOLLOW * (not follows_symlink)
    buffer, number = ctypes.create_string_buffer(256), _SYS_STATX.get(os.uname().machine, -1)
    call_libc("syscall", number, _AT_FDCWD, os.fsencode(path), flags, _STATX_TYPE_AND_INODE, buffer)
    mode, inode, major, minor = _STATX.unpack_from(buffer)
    return mode & 0o170000, os.makedev(major, minor), inode


def protect_mapping(mapping: mmap.mmap) -> None:
    """Set PROT_NONE on a writable `mapping`. A system call that uses it then fails with EFAULT."""
    import ctypes

    call_libc("mprotect", ctypes.byref(ctypes.c_char.from_buffer(mapping)), ctypes.c_size_t(len(mapping)), 0)


def get_file_system_type(descriptor: int) -> int:
    """Return f_type, the first field of `struct statfs`."""
    import ctypes

    status = (ctypes.c_ulong * 32)()
    call_libc("fstatfs", descriptor, status)
    return int(status[0]) & 0xFFFFFFFF


@functools.cache
def _load_function(name: str) -> Callable[..., int]:
    import ctypes

    return ctypes.CDLL(None, use_errno=True)[name]


def contains_bytes(data: bytes, needle: bytes) -> bool:
    """Like `needle in data`, but three times as fast, and without the GIL."""
    import ctypes

    memmem = _load_function("memmem")
    memmem.restype = ctypes.c_size_t  # type: ignore[attr-defined]
    return memmem(bytes(data), ctypes.c_size_t(len(data)), needle, ctypes.c_size_t(len(needle))) != 0


def call_libc(name: str, *arguments: object) -> int:
    import ctypes

    result = _load_function(name)(*arguments)
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result
