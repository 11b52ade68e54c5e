"""A block device that serves one request at a time, with a seek time and a transfer rate. It needs root.

It is ext4 on a loop device, whose backing file is a FUSE mount. Only reads are delayed.
"""

import contextlib
import errno
import multiprocessing
import os
import struct
import subprocess
import tempfile
import time
from pathlib import Path

from pinch.common.system.linux import mount_file_system

GETATTR, OPEN, READ, WRITE, INIT = 3, 14, 15, 16, 26
REQUEST_HEADER = struct.Struct("<IIQ24x")
TRANSFER = struct.Struct("<8xQI20x")
MAX_WRITE_BYTES = 128 << 10
FOPEN_DIRECT_IO = 1


def serve_requests(device, image_path, bytes_per_second, seek_seconds):
    image, position, idle_time = os.open(image_path, os.O_RDWR), 0, 0.0
    size = os.fstat(image).st_size
    replies = {
        INIT: struct.pack("<IIIIHHI40x", 7, 31, 0, 0, 0, 0, MAX_WRITE_BYTES),
        GETATTR: struct.pack("<Q8xQQ44xII20x", 3600, 1, size, 0o100600, 1),
        OPEN: struct.pack("<QI4x", 0, FOPEN_DIRECT_IO),
    }
    with contextlib.suppress(OSError):  # After the unmount.
        while request := os.read(device, 2 * MAX_WRITE_BYTES):
            _, opcode, request_id = REQUEST_HEADER.unpack_from(request)
            reply = replies.get(opcode)
            if opcode == READ:
                offset, length = TRANSFER.unpack_from(request, REQUEST_HEADER.size)
                reply = os.pread(image, length, offset)
                idle_time = max(idle_time, time.monotonic() - 0.001) + length / bytes_per_second
                idle_time += seek_seconds * (offset != position)
                position = offset + length
                time.sleep(max(idle_time - time.monotonic(), 0))
            elif opcode == WRITE:
                offset, length = TRANSFER.unpack_from(request, REQUEST_HEADER.size)
                reply = struct.pack("<I4x", os.pwrite(image, request[-length:], offset))
            header = struct.pack("<IiQ", 16 + len(reply or b""), 0 if reply else -errno.ENOSYS, request_id)
            with contextlib.suppress(FileNotFoundError):  # The request expects no reply.
                os.write(device, header + (reply or b""))


@contextlib.contextmanager
def create_disk(parent_directory, size_bytes, bytes_per_second, seek_seconds=0.0):
    """Yield the mount point."""
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=parent_directory)))
        image, backing_file, mount_point = directory / "image", directory / "backing", directory / "disk"
        mount_point.mkdir()
        backing_file.touch()
        subprocess.run(["mkfs.ext4", "-q", image, f"{size_bytes >> 10}k"], check=True, capture_output=True)
        device = os.open("/dev/fuse", os.O_RDWR)
        mount_file_system("fuse", str(backing_file), 0, f"fd={device},rootmode=100000,user_id=0,group_id=0")
        stack.callback(subprocess.run, ["umount", "--lazy", backing_file])
        arguments = device, image, bytes_per_second, seek_seconds
        multiprocessing.get_context("fork").Process(
            target=serve_requests, args=arguments, daemon=True
        ).start()
        os.close(device)
        subprocess.run(["mount", "-o", "loop", backing_file, mount_point], check=True)
        stack.callback(subprocess.run, ["umount", mount_point])
        yield mount_point
