"""File attributes in the FUSE wire format."""

import mmap
import os

from pinch.model.manifest import File
from pinch.worker.mount import kernel
from pinch.worker.mount.nodes import Node

LIFETIME_SECONDS = 1 << 30  # A version never changes, and the kernel sees every change to the overlay.
USER_ID, GROUP_ID = os.getuid(), os.getgid()
# Node ID 0 lets the kernel cache the absence.
ABSENT_ENTRY = kernel.ENTRY_OUT.pack(0, 0, LIFETIME_SECONDS, 0) + bytes(kernel.ATTRIBUTES.size)


def get_node_id(file: File | Node) -> int:
    return file.node_id if isinstance(file, Node) else file.ordinal + 1


def get_mode(file: File | Node) -> int:
    return file.mode if isinstance(file, Node) else file.entry.mode


def pack_attributes(file: File | Node) -> bytes:
    status, link_count = (file, len(file.links) or file.exists) if isinstance(file, Node) else (file.entry, 1)
    size = file.size if isinstance(file, Node) else file.entry.stat_size
    seconds, nanoseconds = divmod(status.mtime_ns, 10**9)
    ctime_ns = file.ctime_ns if isinstance(file, Node) else status.mtime_ns
    return kernel.ATTRIBUTES.pack(
        get_node_id(file),
        size,
        -(-size // 512),
        seconds,
        seconds,
        ctime_ns // 10**9,
        nanoseconds,
        nanoseconds,
        ctime_ns % 10**9,
        status.mode,
        link_count,
        USER_ID,
        GROUP_ID,
        0,
        mmap.PAGESIZE,  # Buffered readers size their reads by it.
        0,
    )


def pack_attributes_reply(file: File | Node) -> bytes:
    return kernel.ATTRIBUTES_OUT.pack(LIFETIME_SECONDS) + pack_attributes(file)


def pack_entry(file: File | Node | None) -> bytes:
    if file is None:
        return ABSENT_ENTRY
    header = kernel.ENTRY_OUT.pack(get_node_id(file), 0, LIFETIME_SECONDS, LIFETIME_SECONDS)
    return header + pack_attributes(file)
