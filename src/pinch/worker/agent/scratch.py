"""Scratch space: where it is, and how much of it and of the memory a cache takes."""

import asyncio
import contextlib
import errno
import fcntl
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
from pinch.common.system.resources import count_slurm_tasks, get_file_size_limit, get_memory_limit
from pinch.model.digest import BLOCK_BYTES
from pinch.model.names import format_size
from pinch.policy.scheduler.budget import MIN_BUDGET_BYTES, Budget, divide_budget
from pinch.policy.scheduler.memory_pressure import SMALL_WORKER_BYTES, reserve_process_memory
from pinch.worker.agent.disk_copier import DISK_TIMEOUT_SECONDS
from pinch.worker.agent.scratch_file import ScratchFile, create_unnamed_file, get_free_bytes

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


def get_default_budget_bytes(memory_bytes: int) -> int:
    """Return `memory_bytes` plus half of the free scratch space, up to its maximum."""
    directory = create_cache_directory()
    max_disk_bytes = min(MAX_DEFAULT_DISK_RATIO * memory_bytes, get_file_size_limit())
    return memory_bytes + min(get_free_disk_bytes(directory) // 2, max_disk_bytes)


def get_max_memory_bytes(is_shared: bool = False) -> int:
    """Return the most that a memory tier, which is one memory file, may take.

    The tasks of a batch job share its memory. Each has a cache of its own, unless that `is_shared`.
    """
    if (max_file_bytes := get_file_size_limit()) < MIN_BUDGET_BYTES:
        raise AdmissionError(
            f"the cache needs a memory file of {format_size(MIN_BUDGET_BYTES)}, but `ulimit -f` allows "
            f"{format_size(max_file_bytes)}: raise that limit"
        )
    return min(get_memory_limit(1 if is_shared else count_slurm_tasks()) // 4, max_file_bytes)


def get_default_memory_bytes(is_shared: bool = False) -> int:
    return max(min(get_max_memory_bytes(is_shared), MAX_DEFAULT_MEMORY_BYTES), MIN_BUDGET_BYTES)


def resolve_budget(budget_bytes: int | None) -> Budget:
    """Return the budget of a private agent. None stands for the default."""
    if budget_bytes is None:
        memory_bytes = get_default_memory_bytes()
        return divide_budget(get_default_budget_bytes(memory_bytes), memory_bytes)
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


def create_cache(budget_bytes: int | None) -> tuple[Budget, ScratchFile | None]:
    """On a small worker, Pinch's processes displace a part of the memory tier if the disk has room for it."""
    budget, limit_bytes = resolve_budget(budget_bytes), HeadroomGauge().limit_bytes
    fitted_budget = reserve_process_memory(budget, limit_bytes)
    if fitted_budget.disk_slot_count == budget.disk_slot_count or (
        fitted_budget.disk_slot_count * BLOCK_BYTES
        <= min(get_free_disk_bytes(create_cache_directory()), get_file_size_limit())
    ):
        budget = fitted_budget
    if not (size := budget.disk_slot_count * BLOCK_BYTES):
        return budget, None
    return budget, create_scratch_file(size, budget_bytes is not None, limit_bytes < SMALL_WORKER_BYTES)


async def create_cache_with_timeout(budget_bytes: int | None) -> tuple[Budget, ScratchFile | None]:
    """Like `create_cache`, but without a disk tier if the scratch disk hangs."""
    try:
        return await asyncio.wait_for(asyncio.to_thread(create_cache, budget_bytes), DISK_TIMEOUT_SECONDS)
    except TimeoutError:
        print_notice(f"{HUNG_DISK_MESSAGE}, so the cache has no disk tier. {HUNG_DISK_REMEDY}")
        return create_budget_without_disk(budget_bytes), None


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


def create_scratch_file(size: int, is_stated: bool, is_buffered: bool = False) -> ScratchFile:
    """Raise AdmissionError unless the directory can hold a file of `size`. `is_stated`: the user chose it."""
    directory = get_cache_directory()
    try:
        directory.mkdir(parents=True, exist_ok=True)
        file = ScratchFile(directory, size, is_buffered)
        if (free_bytes := get_free_bytes(file.descriptor)) < size and is_stated:
            raise OSError(0, f"only {format_size(free_bytes)} are free")
        if (max_file_bytes := get_file_size_limit()) < size:
            raise OSError(0, f"`ulimit -f` allows a file of {format_size(max_file_bytes)}")
        if size > get_memory_limit() // 4 and is_in_memory(file.descriptor, directory):
            raise OSError(0, "it is a tmpfs, whose files count towards the memory limit")
    except OSError as error:
        raise AdmissionError(
            f"the cache budget needs {format_size(size)} of scratch space in {directory}: "
            f"{error.strerror}. Lower --cache-budget, or set PINCH_CACHE_DIR to another directory"
        ) from None
    return file
