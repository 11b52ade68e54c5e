"""How a successor treats the requests, nodes and handles that the kernel has from a killed server."""

import contextlib
import errno
import functools
import os
import threading
from collections.abc import Callable

from pinch.worker.mount import kernel
from pinch.worker.mount.guard import MAX_REQUEST_BYTES
from pinch.worker.mount.kernel import Opcode, Operation, OperationError
from pinch.worker.mount.nodes import FIRST_CREATED_NODE_ID
from pinch.worker.mount.shared_connection import ConnectionState
from pinch.worker.mount.writes import WRITABLE_HANDLE

REQUEST_ID_STEP = 2  # An odd ID belongs to an interrupt.

Reply = bytes | memoryview


def record_init(
    state: ConnectionState, operation: Operation, node_id: int, arguments: memoryview, thread_id: int
) -> Reply:
    if state.init_arguments is None:
        state.record_init(bytes(arguments))
    return operation(node_id, arguments, thread_id)


def adapt_operations(operations: dict[int, Operation], own_thread_ids: set[int]) -> None:
    """Wrap the entries of `operations`, which must be those of an empty, closed overlay."""
    operations[Opcode.RELEASE] = functools.partial(release_file, operations[Opcode.RELEASE])
    operations[Opcode.OPEN] = functools.partial(open_file, operations[Opcode.OPEN], set(), own_thread_ids)
    operations[Opcode.OPENDIR] = functools.partial(open_directory, operations[Opcode.OPENDIR])
    for opcode in operations.keys() - {Opcode.FORGET, Opcode.BATCH_FORGET, Opcode.RELEASE}:
        operations[opcode] = functools.partial(check_node, operations[opcode])


def check_node(operation: Operation, node_id: int, arguments: memoryview, thread_id: int) -> Reply:
    """After ESTALE, the kernel looks the path up again, and finds the killed server's new file absent."""
    if node_id >= FIRST_CREATED_NODE_ID:
        raise OperationError(errno.ESTALE)
    return operation(node_id, arguments, thread_id)


def release_file(operation: Operation, node_id: int, arguments: memoryview, thread_id: int) -> Reply:
    """No handle of a killed server counts in a node."""
    if 0 < kernel.HANDLE.unpack_from(arguments)[0] <= WRITABLE_HANDLE:
        return b""
    return operation(node_id, arguments, thread_id)


def open_file(
    operation: Operation,
    opened_node_ids: set[int],
    own_thread_ids: set[int],
    node_id: int,
    arguments: memoryview,
    thread_id: int,
) -> Reply:
    """The first open drops the file's pages, which the killed run may have changed through a mapping.

    The server's own open, for readahead, would wait for the page whose fault it is answering.
    """
    handle, flags = kernel.OPEN_OUT.unpack(operation(node_id, arguments, thread_id))
    if node_id not in opened_node_ids and thread_id not in own_thread_ids:
        opened_node_ids.add(node_id)
        flags &= ~kernel.FOPEN_KEEP_CACHE
    return kernel.OPEN_OUT.pack(handle, flags)


def open_directory(operation: Operation, node_id: int, arguments: memoryview, thread_id: int) -> Reply:
    """The kernel's cache of the listing may have the killed server's names."""
    operation(node_id, arguments, thread_id)
    return kernel.OPEN_OUT.pack(0, 0)


def recover_lost_requests(
    descriptor: int,
    directory: str,
    answer_request: Callable[[memoryview, int], None],
    on_failed_request: Callable[[], None],
) -> None:
    """Make the kernel repeat the requests that were read but not answered. No thread may be reading."""
    os.set_blocking(descriptor, True)  # A guard process may have changed that.
    try:
        os.write(descriptor, kernel.OUT_HEADER.pack(kernel.OUT_HEADER.size, kernel.NOTIFY_RESEND, 0))
    except OSError:  # Before Linux 6.9.
        fail_lost_requests(descriptor, directory, answer_request, on_failed_request)


def fail_lost_requests(
    descriptor: int,
    directory: str,
    answer_request: Callable[[memoryview, int], None],
    on_failed_request: Callable[[], None],
) -> None:
    """Answer every request ID below that of the next request. The kernel refuses those that it has answered.

    Their callers would otherwise block even after SIGKILL. Each such failure calls `on_failed_request`.
    """
    threading.Thread(target=os.statvfs, args=(directory,), daemon=True).start()  # It sends a request.
    request = os.read(descriptor, MAX_REQUEST_BYTES)
    for unique in range(REQUEST_ID_STEP, kernel.IN_HEADER.unpack_from(request)[1], REQUEST_ID_STEP):
        with contextlib.suppress(FileNotFoundError):
            os.write(descriptor, kernel.OUT_HEADER.pack(kernel.OUT_HEADER.size, -errno.EIO, unique))
            on_failed_request()
    threading.Thread(target=answer_request, args=(memoryview(request), len(request)), daemon=True).start()
