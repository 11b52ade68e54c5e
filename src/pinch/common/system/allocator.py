"""Tunes glibc's allocator for processes that move chunks. Other C libraries are left as they are."""

import ctypes

_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3

_libc = ctypes.CDLL(None)


def retain_large_buffers(max_free_bytes: int = 128 << 20) -> None:
    """Reuse freed buffers. Faulting in new ones is half of a node's system time during a publish."""
    if hasattr(_libc, "mallopt"):
        _libc.mallopt(_M_MMAP_THRESHOLD, max_free_bytes // 4)
        _libc.mallopt(_M_TRIM_THRESHOLD, max_free_bytes)


def release_free_memory() -> None:
    if hasattr(_libc, "malloc_trim"):
        _libc.malloc_trim(0)
