"""Protects the readers of a mount that no launcher supervises (journal/mount-lifetime.md).

While there are readers, the server keeps the mount busy, so that an unmount fails. A guard process has a copy
of the /dev/fuse descriptor, so that after the server's death requests block instead of failing.
"""

import contextlib
import errno
import json
import os
import stat
import subprocess
import sys
import threading
import time

from pinch.worker.mount.fuse import kernel
from pinch.worker.mount.mountpoint import MountPoint, list_mounts
from pinch.worker.mount.processes import ProcessSet, ProcessTable, describe_processes, has_fatal_signal

POLL_SECONDS = 0.1
ROOT_NODE_ID = 1
MAX_REQUEST_BYTES = 2 << 20  # The kernel refuses a buffer that could not hold the largest write.


class MountGuard:
    """The server's side. The guard process gets a line of JSON for each change to the set of readers."""

    def __init__(self, mount_point: MountPoint, descriptor: int) -> None:
        self._lock = threading.Lock()
        self._is_stopped = False
        self._mount_point = mount_point
        self._descriptor = descriptor
        self._busy_descriptor: int | None = None
        self._process: subprocess.Popen[bytes] | None = None

    def update_readers(self, readers: ProcessTable) -> None:
        """Start the guard process unless it is running. Calls must not overlap."""
        if self._is_stopped:
            return
        if not readers:
            self.release_mount()
        elif self._busy_descriptor is None and self._mount_point.is_mounted():
            self._busy_descriptor = self._mount_point.open_root()
        with contextlib.suppress(OSError):  # The next call tries again.
            if self._process is None or self._process.poll() is not None:
                self._process = self._start_process()
            assert self._process.stdin is not None
            self._process.stdin.write(json.dumps(readers).encode() + b"\n")
            self._process.stdin.flush()

    def release_mount(self) -> None:
        """Stop keeping the mount busy."""
        with self._lock:
            if self._busy_descriptor is not None:
                os.close(self._busy_descriptor)
                self._busy_descriptor = None

    def stop(self) -> None:
        self._is_stopped = True
        self.release_mount()
        if self._process is not None:
            self._process.kill()
            self._process.wait()

    def _start_process(self) -> "subprocess.Popen[bytes]":
        arguments = json.dumps([self._mount_point, self._descriptor])
        return subprocess.Popen(
            [sys.executable, "-P", "-m", __name__, arguments],
            stdin=subprocess.PIPE,
            stderr=subprocess.DEVNULL if is_standard_error_awaited() else None,
            pass_fds=[self._descriptor],
            start_new_session=True,
        )


def is_standard_error_awaited() -> bool:
    """Whether a background process must close standard error.

    A caller may wait for the end of a pipe, and an enclosing run waits for the writers of its mount.
    """
    status = os.fstat(2)
    is_in_mount = f"{os.major(status.st_dev)}:{os.minor(status.st_dev)}" in list_mounts().values()
    return is_in_mount or stat.S_IFMT(status.st_mode) in (stat.S_IFIFO, stat.S_IFSOCK)


def run_guard(mount_point: MountPoint, descriptor: int) -> None:
    """Wait for the server's death, and then remove the mount once its readers have exited."""
    os.chdir("/")
    last_line = b"{}"
    for line in sys.stdin.buffer:
        if line.endswith(b"\n"):
            last_line = line
    mount_point.open_root()
    # An idle guard process needs none of what these modules import.
    from pinch.common.system.notices import print_notice

    readers = ProcessSet({int(pid): tuple(entry) for pid, entry in json.loads(last_line).items()})
    requests = BlockedRequests(descriptor)
    is_announced = False
    while mount_point.is_mounted():
        pids = set(readers.list_running())
        # Before Linux 6.9, a killed reader cannot exit during a request that the server has read.
        if all(map(has_fatal_signal, pids)):
            break
        if pids and not is_announced:
            is_announced = True
            print_notice(
                f"{mount_point.directory} has no server, and blocks until these processes exit: "
                f"{describe_processes(pids)}"
            )
        time.sleep(POLL_SECONDS)
        requests.answer_requests()
    mount_point.remove()


class BlockedRequests:
    """Answers only killed processes, and what `df`, `ls -l ..` and later runs ask about the mount point."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor
        self._thread_ids: dict[int, int] = {}  # By request ID.
        os.set_blocking(descriptor, False)
        self._send_message(kernel.NOTIFY_RESEND, 0)  # What the server has read but not answered.

    def answer_requests(self) -> None:
        with contextlib.suppress(OSError):  # No request is left, or the connection is aborted.
            while request := os.read(self._descriptor, MAX_REQUEST_BYTES):
                opcode, unique, node_id, thread_id = kernel.IN_HEADER.unpack_from(request)
                if opcode == kernel.Opcode.STATFS:
                    self._send_message(0, unique, bytes(kernel.STATFS_OUT.size))
                elif opcode == kernel.Opcode.GETATTR and node_id == ROOT_NODE_ID:
                    self._send_message(0, unique, pack_root_attributes())
                elif opcode not in kernel.UNANSWERED_OPCODES:
                    self._thread_ids[unique] = thread_id
        for unique, thread_id in list(self._thread_ids.items()):
            if has_fatal_signal(thread_id):
                self._send_message(-errno.EINTR, unique)
                del self._thread_ids[unique]

    def _send_message(self, code: int, unique: int, payload: bytes = b"") -> None:
        header = kernel.OUT_HEADER.pack(kernel.OUT_HEADER.size + len(payload), code, unique)
        with contextlib.suppress(OSError):
            os.write(self._descriptor, header + payload)


def pack_root_attributes() -> bytes:
    mode, link_count = stat.S_IFDIR | 0o700, 1
    attributes = ROOT_NODE_ID, *[0] * 8, mode, link_count, os.getuid(), os.getgid(), 0, 0, 0
    return kernel.ATTRIBUTES_OUT.pack(0) + kernel.ATTRIBUTES.pack(*attributes)


if __name__ == "__main__":
    mount_point_fields, *other_arguments = json.loads(sys.argv[1])
    run_guard(MountPoint(*mount_point_fields), *other_arguments)
