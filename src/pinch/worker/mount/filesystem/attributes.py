"""File attributes in the FUSE wire format."""

import mmap
import os

from pinch.model.digest import BLOCK_BYTES
from pinch.model.manifest import File
from pinch.model.protocol import Version
from pinch.worker.mount.fuse import kernel
from pinch.worker.mount.overlay.nodes import Node

LIFETIME_SECONDS = 1 << 30  # A version never changes, and the kernel sees every change to the overlay.
USER_ID, GROUP_ID = os.getuid(), os.getgid()
# Node ID 0 lets the kernel cache the absence.
ABSENT_ENTRY = kernel.ENTRY_OUT.pack(0, 0, LIFETIME_SECONDS, 0) + bytes(kernel.ATTRIBUTES.size)


def get_mode(file: File | Node) -> int:
    return file.mode if isinstance(file, Node) else file.entry.mode


def get_version_ctime(version: Version) -> int:
    """Two versions of a file may agree in everything else that `stat` shows, and caches rely on it."""
    return int(version.published_at * 10**9)


def pack_attributes(file: File | Node, version_ctime_ns: int) -> bytes:
    if isinstance(file, Node):
        node_id, size, mode, link_count = file.node_id, file.size, file.mode, len(file.links) or file.exists
        mtime_ns, ctime_ns = file.mtime_ns, version_ctime_ns if file.ctime_ns is None else file.ctime_ns
    else:
        ordinal, _, entry = file
        node_id, size, mode, link_count = ordinal + 1, entry.size or entry.stat_size, entry.mode, 1
        mtime_ns, ctime_ns = entry.mtime_ns, version_ctime_ns
    seconds, nanoseconds = divmod(mtime_ns, 10**9)
    ctime_seconds, ctime_nanoseconds = divmod(ctime_ns, 10**9)
    return kernel.ATTRIBUTES.pack(
        node_id,
        size,
        -(-size // 512),
        seconds,
        seconds,
        ctime_seconds,
        nanoseconds,
        nanoseconds,
        ctime_nanoseconds,
        mode,
        link_count,
        USER_ID,
        GROUP_ID,
        0,
        BLOCK_BYTES if size <= BLOCK_BYTES else mmap.PAGESIZE,  # Buffered readers size their reads by it.
        0,
    )


def get_attribute_lifetime(file: File | Node) -> int:
    return 0 if isinstance(file, Node) and file.may_have_stores else LIFETIME_SECONDS


def pack_attributes_reply(file: File | Node, version_ctime_ns: int) -> bytes:
    return kernel.ATTRIBUTES_OUT.pack(get_attribute_lifetime(file)) + pack_attributes(file, version_ctime_ns)


def pack_entry(file: File | Node | None, version_ctime_ns: int) -> bytes:
    if file is None:
        return ABSENT_ENTRY
    node_id = file.node_id if isinstance(file, Node) else file.ordinal + 1
    lifetimes = LIFETIME_SECONDS, get_attribute_lifetime(file)
    return kernel.ENTRY_OUT.pack(node_id, 0, *lifetimes) + pack_attributes(file, version_ctime_ns)


def pack_directory_entry(file: File | Node, name: bytes, next_offset: int) -> bytes:
    node_id, mode = (
        (file.node_id, file.mode) if isinstance(file, Node) else (file.ordinal + 1, file.entry.mode)
    )
    length = len(name)
    return kernel.DIRECTORY_ENTRY.pack(node_id, next_offset, length, mode >> 12) + name.ljust(
        length + 7 & ~7, b"\0"
    )
