"""Mounting and unmounting: by system call as root, and through fusermount3 otherwise."""

import contextlib
import ctypes
import errno
import os
import re
import socket
import subprocess
import tempfile

from pinch.errors import AdmissionError

DIRECTORY_PREFIX = "pinch-mount-"
MS_RDONLY, MS_NOSUID, MS_NODEV = 1, 2, 4
MNT_DETACH = 2
REMEDY = "or pass --no-mount and read through pinch.open"

libc = ctypes.CDLL(None, use_errno=True)


def create_mount() -> tuple[str, int]:
    """Mount on a new private directory. Return the directory and the /dev/fuse descriptor to serve."""
    remove_stale_mounts()
    try:
        directory = os.path.realpath(tempfile.mkdtemp(prefix=f"{DIRECTORY_PREFIX}{os.getpid()}-"))
    except OSError as error:
        raise AdmissionError(
            f"cannot create a mount point: {error}. Set TMPDIR to a writable directory"
        ) from None
    try:
        return directory, mount_as_root(directory) if os.geteuid() == 0 else mount_as_user(directory)
    except OSError as error:
        os.rmdir(directory)
        raise AdmissionError(
            f"cannot mount the dataset: {error}. Install fuse3 and make /dev/fuse readable and writable "
            f"(in a container: --device /dev/fuse --cap-add SYS_ADMIN), {REMEDY}"
        ) from None


def mount_as_root(directory: str) -> int:
    descriptor = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={descriptor},rootmode=40000,user_id={os.getuid()},group_id={os.getgid()}"
    flags = ctypes.c_ulong(MS_RDONLY | MS_NOSUID | MS_NODEV)
    if libc.mount(b"pinch", os.fsencode(directory), b"fuse.pinch", flags, options.encode()):
        os.close(descriptor)
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return descriptor


def mount_as_user(directory: str) -> int:
    receiver, sender = socket.socketpair()
    with receiver, sender:
        result = subprocess.run(
            ["fusermount3", "-o", "ro,nosuid,nodev,fsname=pinch,subtype=pinch", "--", directory],
            env={**os.environ, "_FUSE_COMMFD": str(sender.fileno())},
            pass_fds=[sender.fileno()],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
        )
        if result.returncode:
            raise OSError(result.stderr.strip())
        descriptor = socket.recv_fds(receiver, 1, 1)[1][0]
    os.set_inheritable(descriptor, False)
    return descriptor


def remove_mount(directory: str) -> None:
    """Detach the mount, if it is still there, and remove its directory."""
    with contextlib.suppress(OSError):
        if os.geteuid() == 0:
            libc.umount2(os.fsencode(directory), MNT_DETACH)
        elif os.path.basename(directory) in os.listdir(os.path.dirname(directory)):
            subprocess.run(["fusermount3", "-uzq", "--", directory], stdin=subprocess.DEVNULL, check=False)
        os.rmdir(directory)


def remove_stale_mounts() -> None:
    """Remove the mounts of runs whose processes were all killed at once."""
    with open("/proc/self/mounts", "rb") as mounts:
        fields = [line.split() for line in mounts if b" fuse.pinch " in line]
    for _, escaped, *_ in fields:
        directory = os.fsdecode(re.sub(rb"\\([0-7]{3})", lambda match: bytes([int(match[1], 8)]), escaped))
        match = re.match(rf"{DIRECTORY_PREFIX}(\d+)-", os.path.basename(directory))
        if match and not os.path.exists(f"/proc/{match[1]}"):
            try:
                os.statvfs(directory)
            except OSError as error:
                if error.errno == errno.ENOTCONN:
                    remove_mount(directory)
