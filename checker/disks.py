"""A data directory on its own file system, which can fill or fail under a running node. Needs root."""

import contextlib
import fcntl
import os
import shutil
import struct
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

DISK_FAULT_KINDS = ("failed_disk", "hung_disk", "read_only_disk", "unmounted_disk")
IMAGE_BYTES = 8 << 30  # Sparse.
FIFREEZE, FITHAW, EXT4_IOC_SHUTDOWN = 0xC0045877, 0xC0045878, 0x8004587D
SHUTDOWN_WITHOUT_LOG_FLUSH = 2


def run_tool(*words: object) -> None:
    environment = os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}
    subprocess.run(list(map(str, words)), check=True, env=environment)


@contextlib.contextmanager
def mount_tmpfs(directory: Path, size_bytes: int) -> Iterator[None]:
    """Enter and exit only while the directory's node is stopped. The files move to the tmpfs and back."""
    saved_directory = directory.with_suffix(".saved")
    directory.rename(saved_directory)
    directory.mkdir()
    run_tool("mount", "-t", "tmpfs", "-o", f"size={size_bytes}", "tmpfs", directory)
    try:
        run_tool("cp", "-a", f"{saved_directory}/.", directory)
        shutil.rmtree(saved_directory)
        yield
        run_tool("cp", "-a", directory, saved_directory)
    finally:
        run_tool("umount", "--lazy", directory)
    saved_directory.replace(directory)


@contextlib.contextmanager
def fill_disk(directory: Path) -> Iterator[None]:
    """An unnamed file takes every free block of `directory`'s file system."""
    with tempfile.TemporaryFile(dir=directory) as file:
        while free_bytes := shutil.disk_usage(directory).free:
            with contextlib.suppress(OSError):  # The node has taken some of the space.
                os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, free_bytes)
        yield


class LoopDisk:
    """Enter and exit only while the directory's node is stopped. The files move to the disk and back."""

    def __init__(self, directory: Path, size_bytes: int = IMAGE_BYTES) -> None:
        self.directory, self._size_bytes = directory, size_bytes
        self._image = directory.with_suffix(".image")
        self._saved_directory = directory.with_suffix(".saved")

    def __enter__(self) -> "LoopDisk":
        with self._image.open("xb") as file:
            file.truncate(self._size_bytes)
        run_tool("mkfs.ext4", "-q", "-m0", "-E", "lazy_itable_init=1,lazy_journal_init=1", self._image)
        self.directory.rename(self._saved_directory)
        self.directory.mkdir()
        self._mount_image()
        run_tool("cp", "-a", f"{self._saved_directory}/.", self.directory)
        run_tool("sync", "--file-system", self.directory)
        shutil.rmtree(self._saved_directory)
        return self

    def __exit__(self, *exception: object) -> None:
        try:
            run_tool("cp", "-a", self.directory, self._saved_directory)
        finally:
            run_tool("umount", "--lazy", self.directory)
            self._image.unlink()
        shutil.rmtree(self.directory)
        self._saved_directory.rename(self.directory)

    @contextlib.contextmanager
    def inject_fault(self, kind: str) -> Iterator[None]:
        """The disk recovers when the block ends. Except after a hang, it has lost what was not synced."""
        if kind == "hung_disk":  # Every write blocks.
            self._control_file_system(FIFREEZE)
            try:
                yield
            finally:
                self._control_file_system(FITHAW)
            return
        if kind == "read_only_disk":  # As ext4 does after an error.
            run_tool("mount", "-o", "remount,abort", self.directory)
        elif kind == "failed_disk":  # Opening, reading and writing files return EIO.
            self._control_file_system(EXT4_IOC_SHUTDOWN, SHUTDOWN_WITHOUT_LOG_FLUSH)
        else:
            assert kind == "unmounted_disk", kind
            descriptor = os.open(self.directory, os.O_RDONLY)
            run_tool("umount", "--lazy", self.directory)
        try:
            yield
        finally:
            if kind == "unmounted_disk":
                fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITHOUT_LOG_FLUSH))
                os.close(descriptor)
            else:
                run_tool("umount", "--lazy", self.directory)
            # An open file or another mount namespace may keep the failed file system on the old image.
            run_tool("cp", "--sparse=always", self._image, f"{self._image}.copy")
            os.replace(f"{self._image}.copy", self._image)
            self._mount_image()

    def _mount_image(self) -> None:
        run_tool("mount", "-o", "loop,errors=remount-ro,noinit_itable", self._image, self.directory)

    def _control_file_system(self, request: int, argument: int = 0) -> None:
        descriptor = os.open(self.directory, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, request, struct.pack("I", argument))
        finally:
            os.close(descriptor)
