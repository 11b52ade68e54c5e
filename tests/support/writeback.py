"""Makes the time at which a mount server gets a mapping's dirty pages deterministic."""

# Code to run before `pinch`. The kernel may write back a page at any time, as for another process's `sync`.
# Such a WRITE waits here until the server itself requests a writeback, or has closed its output.
DELAYED_WRITEBACK = """
import struct, threading
from pinch.worker.mount.fuse import kernel
from pinch.worker.mount.server import FuseServer
FUSE_WRITE_CACHE, WRITE_FLAGS_OFFSET = 1, kernel.IN_HEADER.size + 20
answer_request, write_back_pages = FuseServer._answer_request, FuseServer._write_back_pages
is_requested = threading.Event()
def request_writeback(server, node_id):
    is_requested.set()
    write_back_pages(server, node_id)
    is_requested.clear()
def delay_writeback(server, buffer, length):
    is_write = kernel.IN_HEADER.unpack_from(buffer)[0] == kernel.Opcode.WRITE
    if is_write and struct.unpack_from("<I", buffer, WRITE_FLAGS_OFFSET)[0] & FUSE_WRITE_CACHE:
        server.threads.pass_lead()
        while not (server._writes.is_closed or is_requested.wait(0.01)):
            pass
    answer_request(server, buffer, length)
FuseServer._answer_request, FuseServer._write_back_pages = delay_writeback, request_writeback
"""
