"""Scratch space: where it is, how much of it a cache takes by default, and the cache's file in it."""

import asyncio
import contextlib
import errno
import fcntl
import io
import mmap
import os
import struct
from pathlib import Path

from pinch.common.errors import AdmissionError
from pinch.common.system.disk_probe import is_disk_hung
from pinch.common.system.linux import F_GET_SEALS, get_file_system_type
from pinch.common.system.memory_headroom import HeadroomGauge
from pinch.common.system.notices import print_notice
from pinch.common.system.procfs import read_descriptor_device, read_process_file
from pinch.common.system.resources import get_file_size_limit, get_memory_limit
from pinch.model.digest import BLOCK_BYTES
from pinch.model.names import format_size
from pinch.policy.scheduler.budget import MIN_BUDGET_BYTES, Budget, divide_budget
from pinch.policy.scheduler.memory_pressure import reserve_process_memory
from pinch.worker.fetch.block_file import BlockFile, get_free_bytes
from pinch.worker.fetch.disk_copier import DISK_TIMEOUT_SECONDS

MAX_DEFAULT_MEMORY_BYTES = 2 << 30
# The tables of a disk tier this many times the memory take, with their margin, 28% of that memory.
MAX_DEFAULT_DISK_RATIO = 16
DIRECTORY_VARIABLES = ("SLURM_TMPDIR", "TMPDIR")
FALLBACK_DIRECTORY = Path("/var/tmp")
OVERLAYFS_TYPE = 0x794C7630
FUSE_TYPE = 0x65735546
TMPFS_ENTRY_BYTES = 20  # What each entry adds to the `st_size` of a directory, whatever its name.
FS_IOC_FIEMAP = 0xC020660B
FIEMAP_REQUEST = struct.pack("QQ4I", 0, 1, 0, 0, 0, 0)  # Count the extents of the first byte.
HUNG_DISK_MESSAGE = f"the scratch disk has not responded for {DISK_TIMEOUT_SECONDS} s"
HUNG_DISK_REMEDY = "Set PINCH_CACHE_DIR to a directory on another disk"


def get_cache_directory() -> Path:
    """Return $PINCH_CACHE_DIR, or else the job's temporary directory if that is on a disk."""
    if directory := os.environ.get("PINCH_CACHE_DIR"):
        return Path(directory)
    candidates = (Path(os.environ[name]) for name in DIRECTORY_VARIABLES if os.environ.get(name))
    return next(filter(get_free_disk_bytes, candidates), FALLBACK_DIRECTORY)


def create_cache_directory() -> Path:
    """A directory that cannot be created has no free space, which the caller finds."""
    directory = get_cache_directory()
    with contextlib.suppress(OSError):
        directory.mkdir(parents=True, exist_ok=True)
    return directory


def get_default_budget_bytes() -> int:
    """Return a quarter of the memory limit plus half of the free scratch space, each up to its maximum."""
    memory_bytes = get_default_memory_bytes()
    directory = create_cache_directory()
    max_disk_bytes = min(MAX_DEFAULT_DISK_RATIO * memory_bytes, get_file_size_limit())
    return memory_bytes + min(get_free_disk_bytes(directory) // 2, max_disk_bytes)


def get_max_memory_bytes() -> int:
    """Return the most that a memory tier, which is one memory file, may take."""
    if (max_file_bytes := get_file_size_limit()) < MIN_BUDGET_BYTES:
        raise AdmissionError(
            f"the cache needs a memory file of {format_size(MIN_BUDGET_BYTES)}, but `ulimit -f` allows "
            f"{format_size(max_file_bytes)}: raise that limit"
        )
    return min(get_memory_limit() // 4, max_file_bytes)


def get_default_memory_bytes() -> int:
    return max(min(get_max_memory_bytes(), MAX_DEFAULT_MEMORY_BYTES), MIN_BUDGET_BYTES)


def resolve_budget(budget_bytes: int | None) -> Budget:
    """Return the budget of a private agent. None stands for the default."""
    if budget_bytes is None:
        return divide_budget(get_default_budget_bytes(), get_default_memory_bytes())
    budget = divide_budget(budget_bytes, get_max_memory_bytes())
    if excess_bytes := budget_bytes - budget.total_bytes:
        directory, disk_bytes = create_cache_directory(), budget.disk_slot_count * BLOCK_BYTES + excess_bytes
        limit = (
            f"a memory limit of {format_size(get_memory_limit())} has room for the tables of a cache budget "
            f"of {format_size(budget.total_bytes)}, not {format_size(budget_bytes)}"
        )
        if get_free_disk_bytes(directory) < disk_bytes:
            raise AdmissionError(
                f"{limit}, and {directory} lacks {format_size(disk_bytes)} of scratch space. "
                "Lower --cache-budget, or set PINCH_CACHE_DIR to another directory"
            )
        print_notice(f"{limit}, so the lower budget is in force")
    return budget


def probe_scratch_disk() -> None:
    get_free_disk_bytes(create_cache_directory())


def is_scratch_disk_hung() -> bool:
    """For commands, whose exit must not wait for the disk."""
    return is_disk_hung(probe_scratch_disk, DISK_TIMEOUT_SECONDS)


def create_budget_without_disk(budget_bytes: int | None) -> Budget:
    total_bytes = get_default_memory_bytes() if budget_bytes is None else budget_bytes
    return divide_budget(total_bytes, get_max_memory_bytes())._replace(disk_slot_count=0)


async def resolve_budget_with_timeout(budget_bytes: int | None) -> Budget:
    """Like `resolve_budget`, but without a disk tier if creating a scratch file exceeds the disk's timeout.

    On a small worker, Pinch's processes displace a part of the memory tier if the disk has room for it.
    The reservation of `budget_bytes` has no timeout, since a healthy disk may take long for it.
    """
    limit_bytes = HeadroomGauge().limit_bytes
    if (
        budget_bytes is None
        or reserve_process_memory(
            divide_budget(budget_bytes, get_max_memory_bytes()), limit_bytes
        ).disk_slot_count
    ):
        try:
            await asyncio.wait_for(asyncio.to_thread(probe_scratch_disk), DISK_TIMEOUT_SECONDS)
        except TimeoutError:
            print_notice(f"{HUNG_DISK_MESSAGE}, so the cache has no disk tier. {HUNG_DISK_REMEDY}")
            return create_budget_without_disk(budget_bytes)
    budget = resolve_budget(budget_bytes)
    fitted_budget = reserve_process_memory(budget, limit_bytes)
    if fitted_budget.disk_slot_count > budget.disk_slot_count:
        max_disk_bytes = min(get_free_disk_bytes(get_cache_directory()), get_file_size_limit())
        if fitted_budget.disk_slot_count * BLOCK_BYTES > max_disk_bytes:
            return budget
    return fitted_budget


def create_unnamed_file(directory: Path) -> io.FileIO:
    """Importing tempfile would delay every run's start, since it loads three compression libraries."""
    try:
        return io.FileIO(os.open(directory, os.O_TMPFILE | os.O_RDWR | os.O_EXCL, 0o600), "r+")
    except OSError:  # NFS has no O_TMPFILE.
        import tempfile

        return tempfile.TemporaryFile(dir=directory, buffering=0)


def get_free_disk_bytes(directory: Path) -> int:
    """Return 0 if the directory is not writable, is in memory or is in a mount of a dataset."""
    try:
        with create_unnamed_file(directory) as file:
            is_disk = not (is_in_memory(file.fileno(), directory) or is_in_dataset_mount(file.fileno()))
            return get_free_bytes(file.fileno()) if is_disk else 0
    except OSError:
        return 0


def is_in_dataset_mount(descriptor: int) -> bool:
    """Such a mount hides the file system of its output directory, which may be a tmpfs."""
    if get_file_system_type(descriptor) != FUSE_TYPE:
        return False
    device = (read_descriptor_device(os.getpid(), descriptor) or "").encode()
    lines = read_process_file(os.getpid(), "mountinfo").splitlines()
    return any(line.split()[2] == device for line in lines if b" - fuse.pinch " in line)


def is_in_memory(descriptor: int, directory: Path) -> bool:
    """`descriptor` is a file in `directory`."""
    try:
        fcntl.fcntl(descriptor, F_GET_SEALS)  # Only tmpfs and hugetlbfs have seals.
    except OSError:
        if get_file_system_type(descriptor) == FUSE_TYPE:
            return is_fuse_overlay_on_tmpfs(directory)
        return is_overlay_on_tmpfs(descriptor)
    return True


def is_fuse_overlay_on_tmpfs(directory: Path) -> bool:
    """A FUSE overlay passes on the `stat` of its upper layer, whose directory sizes identify a tmpfs."""
    with contextlib.suppress(OSError):
        status = os.stat(directory)
        if status.st_size and not status.st_size % TMPFS_ENTRY_BYTES and not status.st_blocks:
            # XFS and Btrfs can have such a size by chance, but there it grows by the name's length.
            import tempfile

            with tempfile.TemporaryDirectory(dir=directory) as path:
                initial_size = os.stat(path).st_size
                Path(path, "a").touch()
                return os.stat(path).st_size == initial_size + TMPFS_ENTRY_BYTES
    return False


def is_overlay_on_tmpfs(descriptor: int) -> bool:
    """Overlayfs hides its upper file's seals, but shows its extents and its block size.

    tmpfs has no extents. Neither has ZFS, whose blocks are larger than a page.
    """
    try:
        fcntl.ioctl(descriptor, FS_IOC_FIEMAP, FIEMAP_REQUEST)
    except OSError as error:
        return (
            error.errno == errno.EOPNOTSUPP
            and os.fstatvfs(descriptor).f_bsize == mmap.PAGESIZE
            and get_file_system_type(descriptor) == OVERLAYFS_TYPE
        )
    return False


class ScratchFile(BlockFile):
    """A file that bypasses the page cache. It has no name, so no way of ending a process leaves it behind.

    A budget that the user gave is reserved at once. A default one takes space as it fills, and stops
    growing before the disk is full, since the analysis and other jobs write there too.
    """

    def __init__(self, directory: Path, size: int, is_reserved: bool) -> None:
        try:
            directory.mkdir(parents=True, exist_ok=True)
            self._file: io.FileIO = create_unnamed_file(directory)
            super().__init__(self._file.fileno(), 0 if is_reserved else size // 2)
            if (free_bytes := get_free_bytes(self.descriptor)) < size and is_reserved:
                raise OSError(0, f"only {format_size(free_bytes)} are free")
            if (max_file_bytes := get_file_size_limit()) < size and is_reserved:
                raise OSError(0, f"`ulimit -f` allows a file of {format_size(max_file_bytes)}")
            if size > get_memory_limit() // 4 and is_in_memory(self.descriptor, directory):
                raise OSError(0, "it is a tmpfs, whose files count towards the memory limit")
            if is_reserved:
                os.posix_fallocate(self.descriptor, 0, size)
        except OSError as error:
            raise AdmissionError(
                f"the cache budget needs {format_size(size)} of scratch space in {directory}: "
                f"{error.strerror}. Lower --cache-budget, or set PINCH_CACHE_DIR to another directory"
            ) from None
        with contextlib.suppress(OSError):  # Some file systems have no direct I/O.
            fcntl.fcntl(self.descriptor, fcntl.F_SETFL, os.O_DIRECT)

    def close(self) -> None:
        self._file.close()

    def discard_content(self) -> None:
        """Free the space. Unlike `close`, this is safe while other threads use the descriptor."""
        with contextlib.suppress(OSError):
            os.ftruncate(self.descriptor, 0)
