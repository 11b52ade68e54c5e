"""The FUSE operations that change something."""

import contextlib
import errno
import mmap
import os
import stat
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator

from pinch.common.errors import FormatError
from pinch.common.system.notices import print_notice
from pinch.worker.mount.filesystem.attributes import get_version_ctime, pack_attributes_reply, pack_entry
from pinch.worker.mount.fuse import kernel
from pinch.worker.mount.fuse.kernel import Opcode, Operation, OperationError
from pinch.worker.mount.overlay.nodes import Node, iterate_pieces
from pinch.worker.mount.overlay.persistence import sync_node
from pinch.worker.mount.overlay.tree import Overlay

# A handle with this number counts in its node's `open_count`.
COUNTED_HANDLE = 1
WRITABLE_HANDLE = 2  # It also counts in `writer_counts`.
SCANNING_HANDLE = 3  # It counts in neither.
READ_WRITE_HANDLE = 4  # It counts in both, and in `read_write_count`.
COUNTED_HANDLES = COUNTED_HANDLE, WRITABLE_HANDLE, READ_WRITE_HANDLE, COUNTED_HANDLE  # By access mode.
# New files use the page cache, since their reads need no trace.
CACHED_FLAGS = kernel.FOPEN_KEEP_CACHE | kernel.FOPEN_NOFLUSH


class WriteOperations:
    def __init__(
        self, overlay: Overlay, pass_lead: Callable[[], None], on_failure: Callable[[str], None]
    ) -> None:
        """`pass_lead` is called before blocking, so that another thread serves requests meanwhile."""
        self.overlay = overlay
        self.is_closed = False  # The output directory is released, so the mount is read-only.
        self.writer_counts: Counter[int] = Counter()  # The positive ones, by node ID.
        # It gets the range of each `write` call, under the lock.
        self.on_write: Callable[[Node, int, int], None] = lambda node, start, end: None
        self._pass_lead = pass_lead
        self._on_failure = on_failure
        self._ctime_ns = get_version_ctime(overlay.version)
        self._lock = threading.Lock()
        operations: dict[int, Operation] = {
            Opcode.CREATE: self._create_file,
            Opcode.MKNOD: self._create_node,
            Opcode.MKDIR: self._create_directory,
            Opcode.SYMLINK: self._create_symbolic_link,
            Opcode.LINK: self._create_hard_link,
            Opcode.UNLINK: self._remove,
            Opcode.RMDIR: self._remove,
            Opcode.RENAME: self._rename,
            Opcode.RENAME2: self._rename_with_flags,
            Opcode.WRITE: self._write_file,
            Opcode.FALLOCATE: self._allocate_range,
            Opcode.SETATTR: self._set_attributes,
        }
        self.table = {opcode: self._serialize(operation) for opcode, operation in operations.items()}
        self.table[Opcode.FSYNC] = self.table[Opcode.FSYNCDIR] = self._sync

    @contextlib.contextmanager
    def lock_overlay(self) -> Iterator[Overlay]:
        """Record any error of the output directory, since a writer through a mapping never sees it."""
        if not self._lock.acquire(blocking=False):
            self._pass_lead()
            self._lock.acquire()
        try:
            yield self.overlay
        except (OSError, FormatError) as error:
            text = self.overlay.output.describe_error(error)
            if self.overlay.retained_files is None:
                self._on_failure(text)
            else:  # Another run may have the directory.
                print_notice(text)
            error_number = None if self.is_closed else getattr(error, "errno", None)
            raise OperationError(error_number or errno.EIO) from None
        finally:
            self._lock.release()

    def open_file(self, node_id: int, handle: int) -> None:
        with self.lock_overlay() as overlay:
            if handle != COUNTED_HANDLE and self.is_closed:
                raise OperationError(errno.EROFS)
            self._count_handle(overlay.get_node(node_id), handle, 1)

    def list_writable_paths(self) -> set[str]:
        """Return the files that are open for writing, apart from deleted ones. Needs the lock."""
        nodes = (self.overlay.nodes[node_id] for node_id in self.writer_counts)
        return {os.fsdecode(node.path) for node in nodes if node.exists}

    def release_file(self, node_id: int, handle: int) -> None:
        """A handle from before the node was added is not counted, but may have opened its descriptor."""
        with self.lock_overlay() as overlay:
            if node := overlay.nodes.get(node_id):
                if handle in COUNTED_HANDLES:
                    self._count_handle(node, handle, -1)
                overlay.release_descriptor(node)

    def _count_handle(self, node: Node, handle: int, increment: int) -> None:
        node.open_count += increment
        node.read_write_count += increment * (handle == READ_WRITE_HANDLE)
        if handle != COUNTED_HANDLE:
            self.writer_counts[node.node_id] += increment
            if not self.writer_counts[node.node_id]:
                del self.writer_counts[node.node_id]
                node.stale_ranges = None  # A writeback keeps its handle open.

    def _serialize(self, operation: Operation) -> Operation:
        def run_operation(node_id: int, arguments: memoryview, thread_id: int) -> bytes | memoryview:
            with self.lock_overlay():
                if self.is_closed:
                    raise OperationError(errno.EROFS)
                return operation(node_id, arguments, thread_id)

        return run_operation

    def _create_file(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        flags, mode = kernel.CREATE_IN.unpack_from(arguments)
        name = bytes(arguments[kernel.CREATE_IN.size : -1])
        node = self.overlay.create_node(self.overlay.get_node(node_id), name, mode)
        self._count_handle(node, handle := COUNTED_HANDLES[flags & os.O_ACCMODE], 1)
        node.has_pages = True
        return pack_entry(node, self._ctime_ns) + kernel.OPEN_OUT.pack(handle, CACHED_FLAGS)

    def _create_node(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        (mode,) = kernel.MKNOD_IN.unpack_from(arguments)
        name = bytes(arguments[kernel.MKNOD_IN.size : -1])
        return pack_entry(
            self.overlay.create_node(self.overlay.get_node(node_id), name, mode), self._ctime_ns
        )

    def _create_directory(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        mode = stat.S_IFDIR | kernel.MKDIR_IN.unpack_from(arguments)[0]
        name = bytes(arguments[kernel.MKDIR_IN.size : -1])
        return pack_entry(
            self.overlay.create_node(self.overlay.get_node(node_id), name, mode), self._ctime_ns
        )

    def _create_symbolic_link(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        name, target = bytes(arguments[:-1]).split(b"\0")
        parent = self.overlay.get_node(node_id)
        return pack_entry(
            self.overlay.create_node(parent, name, stat.S_IFLNK | 0o777, target), self._ctime_ns
        )

    def _create_hard_link(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        node = self.overlay.get_node(kernel.NODE_ID.unpack_from(arguments)[0])
        name = bytes(arguments[kernel.NODE_ID.size : -1])
        self.overlay.create_hard_link(node, self.overlay.get_node(node_id), name)
        return pack_entry(node, self._ctime_ns)

    def read_link(self, node_id: int) -> bytes:
        return self.overlay.nodes[node_id].link_target

    def _remove(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        self.overlay.remove_child(self.overlay.get_node(node_id), bytes(arguments[:-1]))
        return b""

    def _rename(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        new_parent = self.overlay.get_node(kernel.NODE_ID.unpack_from(arguments)[0])
        name, new_name = bytes(arguments[kernel.NODE_ID.size : -1]).split(b"\0")
        self.overlay.rename_child(self.overlay.get_node(node_id), name, new_parent, new_name)
        return b""

    def _rename_with_flags(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        """The kernel has checked that the new name is absent, and holds the locks of both directories."""
        new_parent_id, flags = kernel.RENAME2_IN.unpack_from(arguments)
        if flags != kernel.RENAME_NOREPLACE:
            raise OperationError(errno.EINVAL)
        names = arguments[kernel.RENAME2_IN.size :]
        return self._rename(node_id, memoryview(kernel.NODE_ID.pack(new_parent_id) + names), thread_id)

    def _write_file(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        offset, size = kernel.WRITE_IN.unpack_from(arguments)
        node, data = self.overlay.nodes[node_id], arguments[kernel.WRITE_IN.size :]
        if not kernel.WRITE_FLAGS.unpack_from(arguments)[0] & kernel.FUSE_WRITE_CACHE:
            self.overlay.write_file(node, offset, data)
            self.on_write(node, offset, offset + size)
        else:
            times, dirty_count = (node.mtime_ns, node.ctime_ns), node.dirty_count + -size // mmap.PAGESIZE
            for start, length, is_stale in iterate_pieces(node.stale_ranges or [], offset, offset + size):
                if not is_stale:
                    self.overlay.write_file(node, start, data[start - offset :][:length])
            node.dirty_count = max(dirty_count, 0)
            if dirty_count >= 0:
                node.mtime_ns, node.ctime_ns = times
        return kernel.WRITE_OUT.pack(size)

    def _allocate_range(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        offset, length, mode = kernel.FALLOCATE_IN.unpack_from(arguments)
        if mode:  # Callers of the other modes expect that a file system may lack them.
            raise OperationError(errno.EOPNOTSUPP)
        self._pass_lead()
        self.overlay.allocate_range(self.overlay.nodes[node_id], offset, length)
        return b""

    def _set_attributes(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        valid, size, seconds, nanoseconds, mode, user_id, group_id = kernel.SETATTR_IN.unpack_from(arguments)
        if (valid & kernel.FATTR_UID and user_id != os.getuid()) or (
            valid & kernel.FATTR_GID and group_id != os.getgid()
        ):
            raise OperationError(errno.EPERM)
        node = self.overlay.get_node(node_id)
        if valid & kernel.FATTR_SIZE:
            self.overlay.truncate_file(node, size)
            node.dirty_count = min(node.dirty_count, 0)
        # The kernel leaves the mtime of a truncation to the server, even if the size stays the same.
        if (
            valid & kernel.FATTR_MTIME_NOW
            or valid & (kernel.FATTR_SIZE | kernel.FATTR_MTIME) == kernel.FATTR_SIZE
        ):
            mtime_ns = time.time_ns()
        else:
            mtime_ns = seconds * 10**9 + nanoseconds if valid & kernel.FATTR_MTIME else node.mtime_ns
        self.overlay.set_attributes(node, mode if valid & kernel.FATTR_MODE else node.mode, mtime_ns)
        return pack_attributes_reply(node, self._ctime_ns)

    def _sync(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        if node := self.overlay.nodes.get(node_id):
            self._pass_lead()
            with self.lock_overlay() as overlay:
                if not self.is_closed:
                    sync_node(overlay, node)
        return b""
