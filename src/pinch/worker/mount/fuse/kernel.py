"""The FUSE wire format, from the kernel's include/uapi/linux/fuse.h."""

import errno
import mmap
import os
import struct
from collections.abc import Callable
from enum import IntEnum

MAJOR_VERSION = 7
MINOR_VERSION = 39
PINNING_MINOR_VERSION = 40  # That of Linux 6.9, the first whose direct I/O pins the caller's pages.
MAX_NAME_BYTES = 255

IN_HEADER = struct.Struct("<4xIQQ8xI4x")  # opcode, unique, node ID, thread ID
OUT_HEADER = struct.Struct("<IiQ")  # length, negative errno, unique
INIT_IN = struct.Struct("<IIII")  # major, minor, max_readahead, flags
INIT_FLAGS2 = struct.Struct("<I")
# major, minor, max_readahead, flags, max_background, congestion_threshold, max_write, time_gran,
# max_pages, map_alignment, flags2
INIT_OUT = struct.Struct("<IIIIHHIIHHI28x")
# inode, size, blocks, 3 times in seconds, 3 in nanoseconds, mode, nlink, user, group, rdev, blksize, flags
ATTRIBUTES = struct.Struct("<QQQqqqIIIIIIIIII")
ENTRY_OUT = struct.Struct("<QQQQ8x")  # node ID, generation, entry and attribute lifetimes; ATTRIBUTES follow
ATTRIBUTES_OUT = struct.Struct("<Q8x")  # lifetime; ATTRIBUTES follow
OPEN_OUT = struct.Struct("<QI4x")  # handle, flags
READ_IN = struct.Struct("<QQII")  # handle, offset, size, flags
READ_REQUEST = struct.Struct(IN_HEADER.format + "8xQII")  # IN_HEADER, and READ_IN without the handle
OPEN_IN = ACCESS_IN = GETATTR_IN = struct.Struct("<I")  # flags
FALLOCATE_IN = struct.Struct("<8xQQI4x")  # offset, length, mode
HANDLE = NODE_ID = struct.Struct("<Q")
CREATE_IN = struct.Struct("<II8x")  # flags, mode; the name follows
MKNOD_IN = struct.Struct("<I12x")  # mode; the name follows
MKDIR_IN = struct.Struct("<I4x")  # mode; the name follows
RENAME2_IN = struct.Struct("<QI4x")  # new parent's node ID, flags; both names follow
WRITE_IN = struct.Struct("<8xQI20x")  # offset, size; the data follows
WRITE_FLAGS = struct.Struct("<20xI")
WRITE_OPEN_FLAGS = struct.Struct("<32xI")
WRITE_OUT = struct.Struct("<I4x")  # size
# valid fields, size, mtime in seconds and nanoseconds, mode, user, group
SETATTR_IN = struct.Struct("<I12xQ16xq12xI4xI4xII")
BATCH_FORGET_IN_BYTES = 8
FORGET_ONE = struct.Struct("<Q8x")  # node ID
NOTIFY_INVALIDATE_INODE = 2
NOTIFY_STORE = 4
NOTIFY_RESEND = 7
INVALIDATE_INODE_OUT = struct.Struct("<Qqq")  # node ID, offset, length
STORE_OUT = struct.Struct("<QQI4x")  # node ID, offset, length; the data follows
DIRECTORY_ENTRY = struct.Struct("<QQII")  # inode, next offset, name length, type; the padded name follows
# blocks, free, available, files, free files, block size, name length, fragment size
STATFS_OUT = struct.Struct("<QQQQQIII28x")

FUSE_ASYNC_READ = 1 << 0
FUSE_BIG_WRITES = 1 << 5
FUSE_DO_READDIRPLUS = 1 << 13
FUSE_ASYNC_DIO = 1 << 15
FUSE_PARALLEL_DIROPS = 1 << 18
FUSE_MAX_PAGES = 1 << 22
FUSE_INIT_EXT = 1 << 30
FUSE_DIRECT_IO_ALLOW_MMAP = 1 << 36

FOPEN_DIRECT_IO = 1 << 0
FOPEN_KEEP_CACHE = 1 << 1
FOPEN_CACHE_DIR = 1 << 3
FOPEN_NOFLUSH = 1 << 5

RENAME_NOREPLACE = 1 << 0

FUSE_GETATTR_FH = 1 << 0  # Set for the kernel's own checks of the size, and never for `stat`.
FUSE_WRITE_CACHE = 1 << 0
FUSE_READ_LOCKOWNER = 1 << 1  # Set for direct I/O, and never for the page cache.

FATTR_MODE = 1 << 0
FATTR_UID = 1 << 1
FATTR_GID = 1 << 2
FATTR_SIZE = 1 << 3
FATTR_MTIME = 1 << 5
FATTR_MTIME_NOW = 1 << 8

Operation = Callable[[int, memoryview, int], bytes | memoryview]  # node ID, arguments, thread ID


def pack_notification(code: int, arguments: bytes) -> bytes:
    return OUT_HEADER.pack(OUT_HEADER.size + len(arguments), code, 0) + arguments


def pack_invalidation(node_id: int, offset: int = 0, length: int = 0) -> bytes:
    """The kernel forgets the attributes, writes back the range's dirty pages, and drops all of its pages.

    A `length` of 0 means up to EOF, and a negative `offset` means no pages.
    """
    return pack_notification(NOTIFY_INVALIDATE_INODE, INVALIDATE_INODE_OUT.pack(node_id, offset, length))


def pack_store_header(node_id: int, length: int) -> bytes:
    """The file's first `length` bytes follow."""
    header = OUT_HEADER.pack(OUT_HEADER.size + STORE_OUT.size + length, NOTIFY_STORE, 0)
    return header + STORE_OUT.pack(node_id, 0, length)


def round_up_to_page(length: int) -> int:
    return -(-length & -mmap.PAGESIZE)


class OperationError(Exception):
    """The reply to a request is this errno."""

    def __init__(self, error_number: int) -> None:
        self.error_number = error_number


class Opcode(IntEnum):
    LOOKUP = 1
    FORGET = 2
    GETATTR = 3
    SETATTR = 4
    READLINK = 5
    SYMLINK = 6
    MKNOD = 8
    MKDIR = 9
    UNLINK = 10
    RMDIR = 11
    RENAME = 12
    LINK = 13
    OPEN = 14
    READ = 15
    WRITE = 16
    STATFS = 17
    RELEASE = 18
    FSYNC = 20
    FLUSH = 25
    INIT = 26
    OPENDIR = 27
    READDIR = 28
    RELEASEDIR = 29
    FSYNCDIR = 30
    ACCESS = 34
    CREATE = 35
    INTERRUPT = 36
    DESTROY = 38
    BATCH_FORGET = 42
    FALLOCATE = 43
    READDIRPLUS = 44
    RENAME2 = 45


UNANSWERED_OPCODES = frozenset({Opcode.FORGET, Opcode.BATCH_FORGET, Opcode.INTERRUPT})


def send_reply(descriptor: int, unique: int, payload: bytes | memoryview, error_number: int = 0) -> None:
    try:
        os.writev(
            descriptor, (OUT_HEADER.pack(OUT_HEADER.size + len(payload), -error_number, unique), payload)
        )
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.ENODEV):  # Withdrawn, or unmounted.
            raise
