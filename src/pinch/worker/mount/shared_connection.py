"""The FUSE connection of a version's path, of which each concurrent run of the version holds a copy.

The kernel aborts a connection when its last descriptor is closed, and then fails requests by itself. With the
copies, requests block after a server's death until a successor serves the same mount
(journal/bug-F188-stored-path-vanishes.md).
"""

import contextlib
import fcntl
import os
import re
import select
import socket
import time
from typing import NamedTuple

from pinch.common.system.linux import copy_descriptor, create_memory_file, open_pidfd
from pinch.common.system.procfs import read_descriptor_links, read_process_link
from pinch.model.manifest import File
from pinch.worker.mount import mountpoint
from pinch.worker.mount.attributes import CHANGE_FLAG_COUNT
from pinch.worker.mount.mountpoint import MountDescriptors, MountPoint
from pinch.worker.mount.path_locks import POLL_SECONDS, PathLocks, get_socket_path

JOIN_TIMEOUT_SECONDS = 3  # The server's job may be suspended.
DESCRIPTOR_LIST_NAME = "pinch-shared-descriptors"
MAX_NAMESPACE_BYTES = 64
DEVICE_RECORD, INIT_RECORD, CHANGE_RECORD = b"D", b"I", b"C"


class SharedConnection(NamedTuple):
    """All fields are descriptors."""

    connection: int  # Of /dev/fuse.
    covered_directory: int
    listener: int  # The current server sends these descriptors to each process that connects.
    state: int  # The file of a ConnectionState.

    def is_aborted(self) -> bool:
        poller = select.poll()
        poller.register(self.connection, select.POLLERR)
        return bool(poller.poll(0))

    def acquire_server_lock(self) -> int:
        """Wait until the previous server and its guard have exited. Return the lock's descriptor."""
        descriptor = os.open(f"/proc/self/fd/{self.state}", os.O_RDWR | os.O_APPEND)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        return descriptor

    def publish_descriptors(self) -> None:
        """Put their numbers into the name of a file, so that a run can copy them from a suspended server."""
        create_memory_file(" ".join([DESCRIPTOR_LIST_NAME, *map(str, self)]))

    def serve_copies(self) -> None:
        """Send the descriptors, and the ID of this mount namespace, to each concurrent run. Never returns."""
        listener = socket.socket(fileno=self.listener)
        while True:
            try:
                with listener.accept()[0] as peer:
                    socket.send_fds(peer, [b"\0", read_namespace_id()], self)
            except OSError:  # The peer has exited, or no descriptor is free.
                time.sleep(POLL_SECONDS)

    def close(self) -> None:
        for descriptor in self:
            os.close(descriptor)


class ConnectionState:
    """What a successor must know of the kernel's state.

    The file has the ChangeFlags of the path's dependents, and then NUL-terminated records.
    """

    def __init__(self, descriptor: int) -> None:
        """To add records, `descriptor` must be the result of `acquire_server_lock`."""
        self.descriptor = descriptor
        self.device: str | None = None
        self.init_arguments: bytes | None = None
        # The version's entries that earlier servers have changed or moved. The kernel may cache the change.
        self.changed_paths: set[bytes] = set()
        for record in os.pread(descriptor, os.fstat(descriptor).st_size, CHANGE_FLAG_COUNT).split(b"\0")[:-1]:
            if record.startswith(DEVICE_RECORD):
                self.device = record[1:].decode()
            elif record.startswith(INIT_RECORD):
                self.init_arguments = bytes.fromhex(record[1:].decode())
            else:
                self.changed_paths.add(record[1:])

    def record_init(self, arguments: bytes) -> None:
        os.write(self.descriptor, INIT_RECORD + arguments.hex().encode() + b"\0")

    def record_change(self, file: File) -> None:
        """Call this before the kernel can see the change."""
        os.write(self.descriptor, CHANGE_RECORD + file.path + b"\0")


def share_connection(point: MountPoint, descriptors: MountDescriptors) -> SharedConnection:
    """Create the listener and the state of a new mount on a version's path."""
    assert descriptors.covered_directory is not None
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener:
        listener.settimeout(None)
        with contextlib.suppress(FileNotFoundError):
            os.unlink(get_socket_path(point.directory))
        listener.bind(get_socket_path(point.directory))
        listener.listen(socket.SOMAXCONN)
        state = create_memory_file("pinch-connection")
        os.pwrite(state, DEVICE_RECORD + f"{point.device}\0".encode(), CHANGE_FLAG_COUNT)
        return SharedConnection(
            descriptors.connection, descriptors.covered_directory, listener.detach(), state
        )


def join_connection(locks: PathLocks, path: str, label: str) -> int:
    """Return a socket for `receive_connection`. Its queue keeps the connection of `path` open.

    If no process holds that connection, or if it was unmounted and has left nothing at `path`, a new mount
    replaces it. The caller must be a dependent of `path`.
    """
    is_in_same_namespace = False
    while True:
        with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as peer:
            peer.settimeout(None)
            with locks.lock_joins(path):
                if is_in_same_namespace and has_no_content(path):
                    return replace_mount(path, label)
                try:
                    peer.connect(get_socket_path(path))
                except (ConnectionRefusedError, FileNotFoundError):
                    return replace_mount(path, label)
                is_joined_mount_absent = has_no_content(path)
            poller = select.poll()
            poller.register(peer, select.POLLIN)
            with contextlib.suppress(ConnectionError):  # The last holder has exited meanwhile.
                if not poller.poll(JOIN_TIMEOUT_SECONDS * 1000):
                    shared = copy_connection(locks.find_server_pid(path))
                    return queue_connection(shared) if shared else peer.detach()
                if message := peer.recv(MAX_NAMESPACE_BYTES, socket.MSG_PEEK):
                    is_in_same_namespace = message[1:] == read_namespace_id()
                    if not (is_in_same_namespace and is_joined_mount_absent):
                        return peer.detach()


def read_namespace_id() -> bytes:
    return os.fsencode(read_process_link(os.getpid(), "ns/mnt"))


def has_no_content(path: str) -> bool:
    """Whether `path` has neither a mount nor the fallback links of one that was unmounted lazily."""
    return not (mountpoint.is_mounted(path) or (os.path.isdir(path) and os.listdir(path)))


def copy_connection(server_pid: int | None) -> SharedConnection | None:
    """Take the descriptors from a server that does not respond. Return None if the kernel refuses that."""
    with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
        stack.callback(os.close, pidfd := open_pidfd(server_pid or 0))
        for link in read_descriptor_links(server_pid or 0).values():
            if match := re.match(rf"/memfd:{DESCRIPTOR_LIST_NAME}((?: \d+)+)", link):
                copies = []
                for number in match[1].split():
                    copies.append(copy_descriptor(pidfd, int(number)))
                    stack.callback(os.close, copies[-1])
                return SharedConnection(*map(os.dup, copies))
    return None


def replace_mount(path: str, label: str) -> int:
    """Mount on `path`, without a server. Return a socket for `receive_connection`."""
    point, descriptors = mountpoint.open_mount(path, False, label)
    return queue_connection(share_connection(point, descriptors))


def queue_connection(shared: SharedConnection) -> int:
    """Move `shared` into the queue of a new socket for `receive_connection`, and return that socket."""
    receiver, sender = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    with sender, contextlib.closing(shared):
        socket.send_fds(sender, [b"\0"], shared)
    return receiver.detach()


def receive_connection(socket_descriptor: int) -> SharedConnection | None:
    """Close the socket. Return None if the connection has lost its last holder first."""
    with socket.socket(fileno=socket_descriptor) as peer, contextlib.suppress(ConnectionError):
        descriptors = socket.recv_fds(peer, 1, len(SharedConnection._fields))[1]
        for descriptor in descriptors:
            os.set_inheritable(descriptor, False)
        if len(descriptors) == len(SharedConnection._fields):
            return SharedConnection(*descriptors)
    return None


def remove_unless_shared(locks: PathLocks, point: MountPoint) -> None:
    """Remove the mount of a server that has failed, unless a concurrent run continues it."""
    if locks.exclude_dependents(point.directory):
        if not locks.has_server(point.directory):
            point.remove()
        locks.unlock_dependents(point.directory)
