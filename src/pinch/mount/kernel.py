"""The FUSE wire format, from the kernel's include/uapi/linux/fuse.h."""

import struct
from enum import IntEnum

MAJOR_VERSION = 7
MINOR_VERSION = 39

IN_HEADER = struct.Struct("<IIQQIII4x")  # length, opcode, unique, node ID, user, group, thread ID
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
READ_IN = struct.Struct("<QQI")  # handle, offset, size
DIRECTORY_ENTRY = struct.Struct("<QQII")  # inode, next offset, name length, type; the padded name follows
# blocks, free, available, files, free files, block size, name length, fragment size
STATFS_OUT = struct.Struct("<QQQQQIII28x")

FUSE_ASYNC_READ = 1 << 0
FUSE_DO_READDIRPLUS = 1 << 13
FUSE_READDIRPLUS_AUTO = 1 << 14
FUSE_PARALLEL_DIROPS = 1 << 18
FUSE_MAX_PAGES = 1 << 22
FUSE_NO_OPENDIR_SUPPORT = 1 << 24
FUSE_INIT_EXT = 1 << 30
FUSE_DIRECT_IO_ALLOW_MMAP = 1 << 36

FOPEN_DIRECT_IO = 1 << 0
FOPEN_KEEP_CACHE = 1 << 1
FOPEN_NOFLUSH = 1 << 5


class Opcode(IntEnum):
    LOOKUP = 1
    FORGET = 2
    GETATTR = 3
    OPEN = 14
    READ = 15
    STATFS = 17
    RELEASE = 18
    INIT = 26
    OPENDIR = 27
    READDIR = 28
    RELEASEDIR = 29
    INTERRUPT = 36
    DESTROY = 38
    BATCH_FORGET = 42
    READDIRPLUS = 44


UNANSWERED_OPCODES = frozenset({Opcode.FORGET, Opcode.BATCH_FORGET, Opcode.INTERRUPT})
