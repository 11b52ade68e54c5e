"""The kernel's first requests, which a server answers before it waits for the agent."""

import errno
import mmap
import os
import select
import socket
import stat

from pinch.worker.mount.filesystem.attributes import GROUP_ID, USER_ID
from pinch.worker.mount.filesystem.replies import MAX_READ_BYTES
from pinch.worker.mount.fuse import kernel
from pinch.worker.mount.overlay.nodes import ROOT_NODE_ID

MAX_WRITE_BYTES = 256 << 10
REQUEST_BUFFER_BYTES = MAX_WRITE_BYTES + mmap.PAGESIZE
# The kernel's readahead on a buffered mount. The predictors, not the kernel, hide the network's latency.
READAHEAD_BYTES = 32 << 10
REQUESTED_FLAGS = (
    kernel.FUSE_ASYNC_READ
    | kernel.FUSE_ASYNC_DIO  # The reads of libaio and io_uring overlap.
    | kernel.FUSE_BIG_WRITES
    | kernel.FUSE_PARALLEL_DIROPS
    | kernel.FUSE_MAX_PAGES
    | kernel.FUSE_INIT_EXT
    | kernel.FUSE_DO_READDIRPLUS  # For all of a listing, which saves a LOOKUP for each file.
)


def negotiate_flags(descriptor: int, allows_direct_io: bool) -> int:
    """Answer INIT, and return the flags that are in force."""
    if not (request := read_request(descriptor)):
        return 0
    _, minor, max_readahead, offered = kernel.INIT_IN.unpack_from(request, kernel.IN_HEADER.size)
    if offered & kernel.FUSE_INIT_EXT:
        offered |= (
            kernel.INIT_FLAGS2.unpack_from(request, kernel.IN_HEADER.size + kernel.INIT_IN.size)[0] << 32
        )
    # Direct I/O keeps a second copy of the data out of the page cache and shows every read as it is.
    # Before Linux 6.9, a `fork` during a direct read can lose its bytes, so those kernels get buffered reads.
    allows_direct_io &= minor >= kernel.PINNING_MINOR_VERSION
    flags: int = offered & (REQUESTED_FLAGS | allows_direct_io * kernel.FUSE_DIRECT_IO_ALLOW_MMAP)
    reply = kernel.INIT_OUT.pack(
        kernel.MAJOR_VERSION,
        min(minor, kernel.MINOR_VERSION),
        0 if flags & kernel.FUSE_DIRECT_IO_ALLOW_MMAP else min(max_readahead, READAHEAD_BYTES),
        flags & 0xFFFFFFFF,
        64,
        48,
        MAX_WRITE_BYTES,
        1,
        MAX_READ_BYTES // mmap.PAGESIZE,
        0,
        flags >> 32,
    )
    kernel.send_reply(descriptor, kernel.IN_HEADER.unpack_from(request)[1], reply)
    return flags


def announce_root_owner(descriptor: int, owner: socket.socket) -> bytes:
    """Answer the stat of `RunMounts.prepare_process`, with attributes that the kernel does not cache.

    Return the request if another one has come first. A packet from `owner` ends the wait.
    """
    poller = select.poll()
    for source in (descriptor, owner):
        poller.register(source, select.POLLIN)
    if owner.fileno() in dict(poller.poll()) or not (request := read_request(descriptor)):
        return b""
    opcode, unique, node_id, _ = kernel.IN_HEADER.unpack_from(request)
    if (opcode, node_id) != (kernel.Opcode.GETATTR, ROOT_NODE_ID):
        return request
    sizes_and_times = (0,) * 8
    attributes = kernel.ATTRIBUTES.pack(
        node_id, *sizes_and_times, stat.S_IFDIR | stat.S_IRWXU, 1, USER_ID, GROUP_ID, 0, 0, 0
    )
    kernel.send_reply(descriptor, unique, kernel.ATTRIBUTES_OUT.pack(0) + attributes)
    return b""


def read_request(descriptor: int) -> bytes:
    """Return b"" if the mount is gone, which the serving threads find again."""
    try:
        return os.read(descriptor, REQUEST_BUFFER_BYTES)
    except OSError as error:
        if error.errno not in (errno.ENODEV, errno.ECONNABORTED, errno.ENOENT):
            raise
    return b""
