"""File operations that succeed from the kernel's caches or raise BlockingIOError, without disk I/O."""

import ctypes
import errno
import mmap
import os
from pathlib import Path

from pinch.common.system.linux import read_cached
from pinch.common.system.synchronizer import get_filesystem_type

_SYS_OPENAT2 = 437  # The same on every architecture that Python supports, except MIPS.
_AT_FDCWD = -100
_RESOLVE_CACHED = 0x20
_OPEN_HOW = (ctypes.c_uint64 * 3)(os.O_RDONLY | os.O_CLOEXEC | os.O_NONBLOCK, 0, _RESOLVE_CACHED)
# Their `open` waits for a server, even for a cached name.
_SERVED_FILESYSTEM_TYPES = ("fuse", "nfs", "cifs", "smb", "ceph", "9p", "virtiofs", "lustre")
ACCESS_BYTES = 128 << 10  # What a throttled read has in the disk's queue.

_libc = ctypes.CDLL(None)
_libc.mmap.restype = ctypes.c_void_p
_libc.mmap.argtypes = (ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_int64)
_libc.mincore.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_void_p)
_libc.munmap.argtypes = (ctypes.c_void_p, ctypes.c_size_t)
_syscall = _libc.syscall
_syscall.argtypes = (ctypes.c_long, ctypes.c_long, ctypes.c_char_p, ctypes.c_void_p, ctypes.c_size_t)


class CachedIO:
    def __init__(self, directory: Path) -> None:
        filesystem_type = get_filesystem_type(directory)
        # tmpfs has no disk to wait for, and rejects RWF_NOWAIT.
        self._read = os.preadv if filesystem_type == "tmpfs" else read_cached
        self._may_open_block = filesystem_type.startswith(_SERVED_FILESYSTEM_TYPES)

    def open_file(self, path: str) -> int:
        """Any failure, such as a kernel before Linux 5.12, is left for a blocking `open` to classify."""
        if self._may_open_block:
            raise BlockingIOError
        descriptor: int = _syscall(_SYS_OPENAT2, _AT_FDCWD, os.fsencode(path), _OPEN_HOW, 24)
        if descriptor < 0:
            raise BlockingIOError
        return descriptor

    def read_into(self, descriptor: int, buffer: memoryview, offset: int) -> None:
        try:
            if self._read(descriptor, (buffer,), offset) == len(buffer):
                return
        except OSError as error:
            if error.errno != errno.EOPNOTSUPP:
                raise
        raise BlockingIOError

    def read_ahead(self, descriptor: int, offset: int, length: int) -> None:
        """Submitting disk reads can block, so it is left to the thread."""


class ResidentIO(CachedIO):
    """Submits nothing to the disk, which even a read that fails with RWF_NOWAIT does."""

    def read_into(self, descriptor: int, buffer: memoryview, offset: int) -> None:
        length = len(buffer) + offset % mmap.PAGESIZE
        start = offset - offset % mmap.PAGESIZE
        residency = ctypes.create_string_buffer(-(-length // mmap.PAGESIZE))  # Zeros after any failure.
        address = _libc.mmap(None, length, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, start)
        _libc.mincore(address, length, residency)
        _libc.munmap(address, length)
        if 0 in residency.raw:
            raise BlockingIOError
        super().read_into(descriptor, buffer, offset)


class BlockingIO:
    """The same operations, for a thread."""

    def open_file(self, path: str) -> int:
        return os.open(path, os.O_RDONLY)

    def read_into(self, descriptor: int, buffer: memoryview, offset: int) -> None:
        if os.preadv(descriptor, (buffer,), offset) != len(buffer):
            raise OSError(errno.EIO, "the file is truncated")

    def read_ahead(self, descriptor: int, offset: int, length: int) -> None:
        os.posix_fadvise(descriptor, offset, length, os.POSIX_FADV_WILLNEED)


class ThrottledIO(BlockingIO):
    """Requests from the disk only what it waits for, so that demand reads find a short queue."""

    def open_file(self, path: str) -> int:
        descriptor = super().open_file(path)
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)
        return descriptor

    def read_into(self, descriptor: int, buffer: memoryview, offset: int) -> None:
        for start in range(0, len(buffer), ACCESS_BYTES):
            super().read_into(descriptor, buffer[start : start + ACCESS_BYTES], offset + start)

    def read_ahead(self, descriptor: int, offset: int, length: int) -> None:
        pass
