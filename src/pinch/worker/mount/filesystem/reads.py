"""The READ operation, for `read` calls and for the kernel's page cache."""

import errno
import functools
import mmap
from collections import deque
from collections.abc import Callable, Container

from pinch.common.errors import PinchError, ReadaheadDeclinedError
from pinch.model.manifest import File
from pinch.worker.client.reader import VersionReader, join_pieces
from pinch.worker.mount.filesystem.faults import PageFaults
from pinch.worker.mount.filesystem.files import FileTable
from pinch.worker.mount.filesystem.handles import OpenHandles
from pinch.worker.mount.filesystem.readahead import Readahead
from pinch.worker.mount.filesystem.replies import ReplyBuffer
from pinch.worker.mount.filesystem.scans import Scans
from pinch.worker.mount.filesystem.speculation import read_kernel_readahead
from pinch.worker.mount.filesystem.writes import SCANNING_HANDLE, WriteOperations
from pinch.worker.mount.fuse import kernel
from pinch.worker.mount.fuse.kernel import FUSE_READ_LOCKOWNER, OperationError
from pinch.worker.mount.fuse.threads import LeaderPool
from pinch.worker.mount.overlay.nodes import FIRST_CREATED_NODE_ID, set_range

MIN_LARGE_READ_BYTES = 128 << 10
MAX_DECLINED_RANGE_COUNT = 1024
READ_OPCODE, unpack_read_request = int(kernel.Opcode.READ), kernel.READ_REQUEST.unpack_from

ReadFile = Callable[[File, int, int, int], bytes | memoryview]  # file, offset, length, thread ID


class ReadOperation:
    def __init__(
        self,
        reader: VersionReader,
        writes: WriteOperations,
        files: FileTable,
        threads: LeaderPool,
        readahead: Readahead,
        handles: OpenHandles,
    ) -> None:
        self.handles_page_faults = False  # The kernel's own readahead is off.
        self.may_decline_readahead = False
        self._reader = reader
        self._writes = writes
        self._nodes = writes.overlay.nodes
        self._files = files
        self._get_file = files.get_attributes
        self._threads = threads
        self._handles = handles
        self._faults = PageFaults(reader, writes, files, readahead)
        self.pushes = self._faults.pushes
        self.scans = Scans(reader, writes, files, threads, readahead, self.pushes, handles)
        self._faults.on_window = self.scans.record_fault_window
        self._read_kernel_readahead = functools.partial(read_kernel_readahead, reader)
        self._declined_ranges: deque[tuple[int, int, int]] = deque(maxlen=MAX_DECLINED_RANGE_COUNT)
        self.reply_buffer = ReplyBuffer(reader)

    def answer_hit(self, request: memoryview, descriptor: int, thread_ids: Container[int] | None) -> bool:
        """Answer `request` if it reads cached bytes for a short `read` call or for the server's readahead.

        Those are most requests, and each call in a cold interpreter costs 1 to 2 µs (journal/small-reads.md).
        If `thread_ids` is given, the `read` calls of other threads are not answered.
        """
        opcode, unique, node_id, thread_id, offset, size, flags = unpack_read_request(request)
        if opcode != READ_OPCODE or node_id in self._nodes:
            return False
        if flags & FUSE_READ_LOCKOWNER:
            direct = self.scans.direct_files.get(node_id)
            if (
                not direct
                or size >= MIN_LARGE_READ_BYTES
                or not (thread_ids is None or thread_id in thread_ids)
            ):
                return False
            file_bytes = direct.size
        elif thread_id in self._threads.thread_ids and (file := self._files.recent_files.get(node_id)):
            direct, file_bytes = None, file.entry.size  # The window is recorded already.
        else:
            return False
        reader, length = self._reader, size if offset + size <= file_bytes else file_bytes - offset
        try:
            arena, file_id = reader.client.arena, reader.file_id_base + node_id - 1
            data = arena.copy_range(file_id, offset, length, join_pieces) if length > 0 else b""
            if data is None or arena.failure_flag[0]:
                return False
            if direct and data:
                reader.record_read(direct.file, offset, length, thread_id)
        except PinchError:  # The agent is lost. `read_file` meets that again, and its caller handles it.
            return False
        kernel.send_reply(descriptor, unique, data)
        if direct:
            self.scans.record_direct_read(node_id, offset, size)
        return True

    def read_file(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes | memoryview:
        handle, offset, size, flags = kernel.READ_IN.unpack_from(arguments)
        if not flags & FUSE_READ_LOCKOWNER:
            pages = self._read_pages(node_id, handle, offset, size, thread_id)
            if not self.handles_page_faults and node_id < FIRST_CREATED_NODE_ID:
                self._faults.count_pages(node_id, offset, size, thread_id)
            return pages
        if node_id in self._nodes:
            return self._read_range(node_id, offset, size, thread_id, self._reader.read, is_direct=True)
        file = self._get_file(node_id)
        self.scans.record_direct_read(node_id, offset, size)
        # Nothing else here waits, so a leader is the buffer's only user until its reply.
        if size >= MIN_LARGE_READ_BYTES and self._threads.state.is_leader:
            reply = self.reply_buffer.read_if_cached(file, offset, size, thread_id)
            if reply is not None:
                return reply
        return self._reader.read(file, offset, size, thread_id)

    def _read_pages(
        self, node_id: int, handle: int, offset: int, size: int, thread_id: int
    ) -> bytes | memoryview:
        """Answer a request of the page cache."""
        if self.handles_page_faults and node_id < FIRST_CREATED_NODE_ID:
            self._handles.filled_node_ids.add(node_id)
            if (node := self._nodes.get(node_id)) and not node.has_pages:
                node.has_pages = True
                self._handles.invalidate_attributes(node_id)
        if thread_id in self._threads.thread_ids:
            return self._read_ahead(node_id, offset, size, thread_id, self._read_window_piece)
        read: ReadFile = self._reader.read
        if size > mmap.PAGESIZE:  # The kernel requests a page that a process waits for by itself.
            if self.may_decline_readahead:
                return self._read_ahead(node_id, offset, size, thread_id, self._read_kernel_readahead)
        elif handle == SCANNING_HANDLE and node_id not in self._nodes:
            if self.scans.start_window(node_id, offset, thread_id):
                read = self._read_recorded_page
        elif self.handles_page_faults and self._faults.start_window(node_id, offset, thread_id):
            read = self._read_recorded_page
        return self._read_range(node_id, offset, size, thread_id, read)

    def _read_recorded_page(self, file: File, offset: int, size: int, thread_id: int) -> bytes:
        return self._reader.peek(file, offset, size) or self._reader.read(file, offset, size, thread_id)

    def _read_window_piece(self, file: File, offset: int, size: int, thread_id: int) -> bytes:
        data = self._reader.peek(file, offset, size)
        return data or self._read_kernel_readahead(file, offset, size, thread_id)

    def _read_ahead(
        self, node_id: int, offset: int, size: int, thread_id: int, read: ReadFile
    ) -> bytes | memoryview:
        try:
            return self._read_range(node_id, offset, size, thread_id, read)
        except ReadaheadDeclinedError:
            # A kernel with large folios would repeat a needed one whole, and pass that error to a process.
            is_folio = size & size - 1 == 0 == offset % size and thread_id not in self._threads.thread_ids
            if not is_folio or not any(
                other_id == node_id and start <= offset and offset + size <= end
                for other_id, start, end in tuple(self._declined_ranges)
            ):
                self._declined_ranges.append((node_id, offset, offset + size))
                raise OperationError(errno.EIO) from None
        return self._read_range(node_id, offset, size, thread_id, self._reader.read)

    def _read_range(
        self, node_id: int, offset: int, size: int, thread_id: int, read: ReadFile, is_direct: bool = False
    ) -> bytes | memoryview:
        if node_id not in self._nodes:
            return read(self._get_file(node_id), offset, size, thread_id)
        with self._writes.lock_overlay() as overlay:
            pieces = overlay.read_pieces(node := self._nodes[node_id], offset, size)
            if node.stale_ranges and not is_direct:
                set_range(node.stale_ranges, offset, kernel.round_up_to_page(offset + size), is_member=False)
        return b"".join([piece if isinstance(piece, bytes) else read(*piece, thread_id) for piece in pieces])
