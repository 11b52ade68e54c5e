"""The FUSE operations that read a version and the overlay above it."""

import errno
import functools
import os
import stat
import time
from collections.abc import Callable

from pinch.model.digest import BLOCK_BYTES
from pinch.model.manifest import File, join_path
from pinch.worker.client.reader import VersionReader
from pinch.worker.mount.filesystem.attributes import (
    get_mode,
    get_version_ctime,
    pack_attributes_reply,
    pack_entry,
)
from pinch.worker.mount.filesystem.files import FileTable
from pinch.worker.mount.filesystem.handles import OpenHandles
from pinch.worker.mount.filesystem.listings import Listings
from pinch.worker.mount.filesystem.readahead import Readahead
from pinch.worker.mount.filesystem.reads import ReadOperation
from pinch.worker.mount.filesystem.writes import (
    CACHED_FLAGS,
    COUNTED_HANDLE,
    COUNTED_HANDLES,
    READ_WRITE_HANDLE,
    SCANNING_HANDLE,
    WriteOperations,
)
from pinch.worker.mount.fuse import kernel
from pinch.worker.mount.fuse.deferred import ReplyQueue
from pinch.worker.mount.fuse.kernel import Opcode, Operation, OperationError
from pinch.worker.mount.fuse.threads import LeaderPool
from pinch.worker.mount.overlay.nodes import (
    FIRST_CREATED_NODE_ID,
    NOT_CHECKED,
    NOT_STORED,
    ROOT_NODE_ID,
    Node,
    set_range,
)

MAX_COUNTED_FILE_BYTES = (
    32 << 20
)  # For a larger file, a writeback is faster than a count if it finds nothing.


class Operations:
    """The kernel handles flock and POSIX locks. Only node IDs in `_nodes` involve the overlay.

    A file's writable handles all have direct I/O, or none of its handles has: each `mmap` of a direct handle
    drops all pages, even those of a cached `write` that is still in flight (journal/page-coherence.md).
    """

    def __init__(
        self,
        reader: VersionReader,
        writes: WriteOperations,
        files: FileTable,
        threads: LeaderPool,
        readahead: Readahead,
        descriptor: int,
        negotiated_flags: int,
    ) -> None:
        self._reader = reader
        self._ctime_ns = get_version_ctime(reader.version)
        self._writes = writes
        self._nodes = writes.overlay.nodes
        uses_direct_io = bool(negotiated_flags & kernel.FUSE_DIRECT_IO_ALLOW_MMAP)
        self._open_flags = CACHED_FLAGS | uses_direct_io * kernel.FOPEN_DIRECT_IO
        self._handles = OpenHandles(threads, readahead, descriptor)
        self._reads = ReadOperation(reader, writes, files, threads, readahead, self._handles)
        self._reads.handles_page_faults = uses_direct_io
        # A sandbox's kernel without readahead may send a process's own read as if it were the page cache's.
        self._reads.may_decline_readahead = bool(negotiated_flags & kernel.FUSE_ASYNC_READ)
        self.prepare_reply = self._reads.reply_buffer.prepare_reply
        self.answer_hit = self._reads.answer_hit
        self.pushes = self._reads.pushes
        self._scans = self._reads.scans
        self._server_thread_ids = threads.thread_ids
        self._files = files
        self._readahead = readahead
        self._threads = threads
        # A lookup for a `stat` can wait for a rename, and that for a `write`, so they share no queue.
        self._stat_replies, self._write_replies = ReplyQueue(descriptor), ReplyQueue(descriptor)
        writes.on_write = self._mark_stale_range
        listings = Listings(reader, self._nodes, files, self._check_run)
        self.table: dict[int, Operation] = {
            **writes.table,
            Opcode.LOOKUP: self._look_up,
            Opcode.GETATTR: self._get_attributes,
            Opcode.READLINK: self._read_link,
            Opcode.ACCESS: self._check_access,
            Opcode.OPEN: self._open_file,
            Opcode.READ: self._reads.read_file,
            Opcode.WRITE: self._write_file,
            Opcode.SETATTR: self._set_attributes,
            Opcode.OPENDIR: listings.open_directory,
            Opcode.READDIR: functools.partial(listings.read_directory, False),
            Opcode.READDIRPLUS: functools.partial(listings.read_directory, True),
            Opcode.STATFS: self._get_statistics,
            Opcode.RELEASE: self._release,
            Opcode.RELEASEDIR: listings.release_directory,
            Opcode.DESTROY: lambda *_: b"",
            Opcode.FORGET: self._forget_node,
            Opcode.BATCH_FORGET: self._forget_nodes,
        }

    def _check_run(self) -> None:
        self._reader.client.check_run()

    def _look_up(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        self._check_run()
        name = bytes(arguments[:-1])
        if directory := self._nodes.get(node_id):
            file = self._writes.overlay.find_child(directory, name)
        else:
            file = self._reader.manifest.find_file(join_path(self._files.get_file(node_id).path, name))
        if isinstance(file, File):
            self._files.add_file(file)
        return pack_entry(file, self._ctime_ns)

    def _get_attributes(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        if node_id != ROOT_NODE_ID:  # `df` must not make a mount in the background start an agent.
            self._check_run()
        file = self._nodes.get(node_id) or self._files.get_attributes(node_id)
        if (
            isinstance(file, Node)
            and file.may_have_stores
            and file.size
            and not kernel.GETATTR_IN.unpack_from(arguments)[0] & kernel.FUSE_GETATTR_FH
            and thread_id not in self._server_thread_ids
            and not self._try_count_stores(file)
        ):
            self._defer_reply(self._stat_replies, functools.partial(self._pack_written_attributes, file))
        return pack_attributes_reply(file, self._ctime_ns)

    def _try_count_stores(self, node: Node) -> bool:
        """Set the mtime if a clean page has become dirty since the last call, as a local file system does."""
        if node.dirty_count == NOT_CHECKED:  # Most files have only one `stat`.
            node.dirty_count = NOT_STORED
            return False
        if node.dirty_count == NOT_STORED and node.size > MAX_COUNTED_FILE_BYTES:
            return False
        with self._writes.lock_overlay() as overlay:
            if (count := self._readahead.count_dirty_pages(node.node_id)) is None:
                return False
            if count > max(node.dirty_count, 0) and not self._writes.is_closed:
                overlay.set_attributes(node, node.mode, time.time_ns())
            node.dirty_count = count or min(node.dirty_count, 0)
        return True

    def _pack_written_attributes(self, node: Node) -> bytes:
        self._readahead.write_back_pages(node.node_id)  # That sets the mtime.
        with self._writes.lock_overlay():
            return pack_attributes_reply(node, self._ctime_ns)

    def _defer_reply(self, replies: ReplyQueue, compute_reply: Callable[[], bytes | memoryview]) -> bool:
        """Unless this returns False, the operation's own result is ignored."""
        state = self._threads.state
        assert state.request is not None
        state.is_reply_deferred = replies.try_add_job(
            kernel.IN_HEADER.unpack_from(state.request)[1], compute_reply
        )
        return state.is_reply_deferred

    def _has_direct_writes(self, node_id: int) -> bool:
        return self._reads.handles_page_faults and node_id < FIRST_CREATED_NODE_ID

    def _write_file(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes | memoryview:
        reply = self._writes.table[Opcode.WRITE](node_id, arguments, thread_id)
        is_writeback = kernel.WRITE_FLAGS.unpack_from(arguments)[0] & kernel.FUSE_WRITE_CACHE
        if self._has_direct_writes(node_id) and not is_writeback:
            if kernel.WRITE_OPEN_FLAGS.unpack_from(arguments)[0] & os.O_DSYNC:  # The kernel sends no FSYNC.
                self._writes.table[Opcode.FSYNC](node_id, arguments, thread_id)
            if node_id in self._handles.filled_node_ids:  # A fault may have followed the kernel's own drop.
                offset, length = kernel.WRITE_IN.unpack_from(arguments)

                def drop_pages() -> bytes | memoryview:
                    self._handles.invalidate_range(node_id, offset, length)
                    return reply

                if not self._defer_reply(self._write_replies, drop_pages):
                    self._threads.pass_lead()
                    drop_pages()
        return reply

    def _set_attributes(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes | memoryview:
        """The writeback of an earlier store must not replace a new mtime.

        The caller has the inode lock, so the invalidation meets no cached `write`. A truncation blocks it.
        """
        set_attributes = functools.partial(
            self._writes.table[Opcode.SETATTR], node_id, memoryview(bytes(arguments)), thread_id
        )

        def write_back_first() -> bytes | memoryview:
            self._handles.invalidate_range(node_id, 0, 0)
            return set_attributes()

        valid, node = kernel.SETATTR_IN.unpack_from(arguments)[0], self._nodes.get(node_id)
        sets_time = valid & (kernel.FATTR_MTIME | kernel.FATTR_SIZE) == kernel.FATTR_MTIME
        if (
            sets_time
            and node
            and node.may_have_stores
            and self._defer_reply(self._write_replies, write_back_first)
        ):
            return b""
        return set_attributes()

    def _mark_stale_range(self, node: Node, start: int, end: int) -> None:
        """A page that was read before a direct write may be dirty. Its writeback must not undo that write."""
        if node.node_id in self._handles.filled_node_ids:
            node.stale_ranges = node.stale_ranges or []
            set_range(node.stale_ranges, start, end, is_member=True)

    def _check_access(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        """Report what the kernel enforces: only a file with an execute bit can be run."""
        if kernel.ACCESS_IN.unpack_from(arguments)[0] & os.X_OK:
            mode = get_mode(self._nodes.get(node_id) or self._files.get_attributes(node_id))
            if not (stat.S_ISDIR(mode) or mode & 0o111):
                raise OperationError(errno.EACCES)
        return b""

    def _read_link(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        self._check_run()
        if node_id >= FIRST_CREATED_NODE_ID:
            return self._writes.read_link(node_id)
        return self._files.get_file(node_id).entry.content

    def _open_file(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        self._handles.add_handle(node_id)
        try:
            self._check_run()
            handle = COUNTED_HANDLES[kernel.OPEN_IN.unpack_from(arguments)[0] & os.O_ACCMODE]
            return kernel.OPEN_OUT.pack(*self._choose_handle(node_id, handle, thread_id))
        except BaseException:
            self._handles.remove_handle(node_id)
            raise

    def _choose_handle(self, node_id: int, handle: int, thread_id: int) -> tuple[int, int]:
        """Return the handle and its flags. `handle` is the one for a file that involves the overlay."""
        if node_id not in self._nodes and handle == COUNTED_HANDLE:
            if not self._reads.handles_page_faults:
                return 0, self._open_flags
            if thread_id in self._server_thread_ids:  # It is for readahead.
                self._handles.filled_node_ids.add(node_id)
                return 0, self._open_flags
            # Each `mmap` of a handle with direct I/O drops all of the file's pages.
            if any(pages.node_id == node_id for pages in self.pushes.get_batch(thread_id)):
                return 0, CACHED_FLAGS
            if self._scans.start_scan(node_id, thread_id):
                return SCANNING_HANDLE, CACHED_FLAGS
            return 0, self._open_flags
        self._writes.open_file(node_id, handle)
        if handle == READ_WRITE_HANDLE and (
            node_id in self._handles.filled_node_ids or not self._has_direct_writes(node_id)
        ):
            self._nodes[node_id].has_pages = True
            self._handles.invalidate_attributes(node_id)  # They have the long lifetime.
        return handle, CACHED_FLAGS if node_id >= FIRST_CREATED_NODE_ID else self._open_flags

    def _get_statistics(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        version = self._reader.version
        free_count = self._writes.overlay.output.get_free_bytes() // BLOCK_BYTES
        block_count = -(-version.size // BLOCK_BYTES) + free_count
        return kernel.STATFS_OUT.pack(
            block_count,
            free_count,
            free_count,
            version.file_count + free_count,
            free_count,
            BLOCK_BYTES,
            kernel.MAX_NAME_BYTES,
            BLOCK_BYTES,
        )

    def _release(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        if (handle := kernel.HANDLE.unpack_from(arguments)[0]) == SCANNING_HANDLE:
            self._scans.end_scan(node_id)
        # A reader that maps the file again for each range still needs the pushed pages.
        keeps_pages = node_id in self._handles.filled_node_ids and self.pushes.has_batch(node_id)
        if not self._handles.remove_handle(node_id, keeps_pages):
            self._scans.direct_files.pop(node_id, None)
        if node_id in self._nodes:
            self._writes.release_file(node_id, handle)
        return b""

    def _forget_node(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        if node_id in self._nodes:
            with self._writes.lock_overlay() as overlay:
                overlay.forget_node(node_id)
        return b""

    def _forget_nodes(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        for (forgotten_id,) in kernel.FORGET_ONE.iter_unpack(arguments[kernel.BATCH_FORGET_IN_BYTES :]):
            self._forget_node(forgotten_id, arguments, thread_id)
        return b""
