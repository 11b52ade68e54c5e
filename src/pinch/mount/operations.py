"""A read-only file system over one version. A node ID is the file's manifest ordinal plus 1."""

import functools
import itertools
import mmap
import os
from collections.abc import Callable

from pinch.client.reader import VersionReader
from pinch.model.digest import BLOCK_BYTES
from pinch.model.manifest import File, join_path
from pinch.mount import kernel
from pinch.mount.kernel import Opcode

MAX_READ_BYTES = 1 << 20
# What a page fault reads around itself. The predictors, not the kernel, hide the network's latency.
READAHEAD_BYTES = 32 << 10
LIFETIME_SECONDS = 1 << 30  # A version never changes.
FILE_CACHE_SIZE = 1024
DIRECTORY_CACHE_SIZE = 16
MAX_NAME_BYTES = 255

Operation = Callable[[int, memoryview, int], bytes]  # (node ID, arguments, thread ID) -> reply


class Operations:
    """The kernel handles flock and POSIX locks."""

    def __init__(self, reader: VersionReader, allows_direct_io: bool) -> None:
        self._reader = reader
        self._allows_direct_io = allows_direct_io
        self._open_flags = kernel.FOPEN_KEEP_CACHE | kernel.FOPEN_NOFLUSH
        self._user_id, self._group_id = os.getuid(), os.getgid()
        self._files: dict[int, File] = {}
        self._get_child_ordinals = functools.lru_cache(DIRECTORY_CACHE_SIZE)(
            reader.manifest.get_child_ordinals
        )
        self.table: dict[int, Operation] = {
            Opcode.INIT: self._initialize,
            Opcode.LOOKUP: self._look_up,
            Opcode.GETATTR: self._get_attributes,
            Opcode.OPEN: self._open_file,
            Opcode.READ: self._read_file,
            Opcode.OPENDIR: self._open_directory,
            Opcode.READDIR: functools.partial(self._read_directory, False),
            Opcode.READDIRPLUS: functools.partial(self._read_directory, True),
            Opcode.STATFS: self._get_statistics,
            Opcode.RELEASE: self._release,
            Opcode.RELEASEDIR: self._release,
            Opcode.DESTROY: self._release,
        }

    def _get_file(self, node_id: int) -> File:
        file = self._files.get(node_id) or self._reader.manifest.get_file(node_id - 1)
        assert file is not None
        return self._remember_file(file)

    def _remember_file(self, file: File) -> File:
        if len(self._files) >= FILE_CACHE_SIZE:
            self._files.clear()
        self._files[file.ordinal + 1] = file
        return file

    def _initialize(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        _, minor, max_readahead, offered = kernel.INIT_IN.unpack_from(arguments)
        if offered & kernel.FUSE_INIT_EXT:
            offered |= kernel.INIT_FLAGS2.unpack_from(arguments, kernel.INIT_IN.size)[0] << 32
        flags = (
            kernel.FUSE_ASYNC_READ
            | kernel.FUSE_PARALLEL_DIROPS
            | kernel.FUSE_MAX_PAGES
            | kernel.FUSE_INIT_EXT
        )
        flags |= kernel.FUSE_DO_READDIRPLUS | kernel.FUSE_READDIRPLUS_AUTO
        if offered & kernel.FUSE_NO_OPENDIR_SUPPORT:
            del self.table[Opcode.OPENDIR]  # The kernel then opens directories itself, and caches listings.
        # Direct I/O keeps a second copy of the data out of the page cache and shows every read as it is.
        # Before Linux 6.6 it rules out shared mappings, so those kernels get buffered reads.
        if self._allows_direct_io and offered & kernel.FUSE_DIRECT_IO_ALLOW_MMAP:
            flags |= kernel.FUSE_DIRECT_IO_ALLOW_MMAP
            self._open_flags |= kernel.FOPEN_DIRECT_IO
        flags &= offered
        return kernel.INIT_OUT.pack(
            kernel.MAJOR_VERSION,
            min(minor, kernel.MINOR_VERSION),
            min(max_readahead, READAHEAD_BYTES),
            flags & 0xFFFFFFFF,
            64,
            48,
            mmap.PAGESIZE,
            1,
            MAX_READ_BYTES // mmap.PAGESIZE,
            0,
            flags >> 32,
        )

    def _pack_attributes(self, file: File) -> bytes:
        size = file.entry.size
        seconds, nanoseconds = divmod(file.entry.mtime_ns, 10**9)
        return kernel.ATTRIBUTES.pack(
            file.ordinal + 1,
            size,
            -(-size // 512),
            *(seconds,) * 3,
            *(nanoseconds,) * 3,
            file.entry.mode,
            1,
            self._user_id,
            self._group_id,
            0,
            mmap.PAGESIZE,  # Buffered readers size their reads by it.
            0,
        )

    def _look_up(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        self._reader.client.check_run()
        directory, name = self._get_file(node_id).path, bytes(arguments[:-1])
        file = self._reader.manifest.find_file(join_path(directory, name))
        return self._pack_entry(file and self._remember_file(file))

    def _pack_entry(self, file: File | None) -> bytes:
        if file is None:  # Node ID 0 lets the kernel cache the absence.
            return kernel.ENTRY_OUT.pack(0, 0, LIFETIME_SECONDS, 0) + bytes(kernel.ATTRIBUTES.size)
        return kernel.ENTRY_OUT.pack(
            file.ordinal + 1, 0, LIFETIME_SECONDS, LIFETIME_SECONDS
        ) + self._pack_attributes(file)

    def _get_attributes(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        self._reader.client.check_run()
        return kernel.ATTRIBUTES_OUT.pack(LIFETIME_SECONDS) + self._pack_attributes(self._get_file(node_id))

    def _open_file(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        self._reader.client.check_run()
        return kernel.OPEN_OUT.pack(0, self._open_flags)

    def _read_file(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        _, offset, size = kernel.READ_IN.unpack_from(arguments)
        return self._reader.read(self._get_file(node_id), offset, size, thread_id)

    def _open_directory(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        return kernel.OPEN_OUT.pack(0, 0)

    def _read_directory(
        self, has_attributes: bool, node_id: int, arguments: memoryview, thread_id: int
    ) -> bytes:
        self._reader.client.check_run()
        _, offset, size = kernel.READ_IN.unpack_from(arguments)
        manifest, directory = self._reader.manifest, self._get_file(node_id)
        special = []
        if offset < 2:
            parent = manifest.find_file(directory.path.rpartition(b"/")[0]) or directory
            special = [(b".", directory), (b"..", parent)][offset:]
        ordinals = self._get_child_ordinals(directory.path)[max(offset - 2, 0) :]
        children = ((file.path.rpartition(b"/")[2], file) for file in manifest.iterate_files(ordinals))
        reply = bytearray()
        for next_offset, (name, file) in enumerate(itertools.chain(special, children), offset + 1):
            # The kernel ignores the attributes of "." and "..".
            record = self._pack_entry(self._remember_file(file)) if has_attributes else b""
            record += kernel.DIRECTORY_ENTRY.pack(
                file.ordinal + 1, next_offset, len(name), file.entry.mode >> 12
            )
            record += name + bytes(-len(name) % 8)
            if len(reply) + len(record) > size:
                break
            reply += record
        return bytes(reply)

    def _get_statistics(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        version = self._reader.version
        block_count = -(-version.size // BLOCK_BYTES)
        return kernel.STATFS_OUT.pack(
            block_count, 0, 0, version.file_count, 0, BLOCK_BYTES, MAX_NAME_BYTES, BLOCK_BYTES
        )

    def _release(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        return b""
