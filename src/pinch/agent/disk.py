"""The disk tier: an unnamed, preallocated file of block slots that bypasses the page cache."""

import contextlib
import fcntl
import os
import tempfile
from pathlib import Path

from pinch.agent.resources import get_memory_limit
from pinch.errors import AdmissionError
from pinch.ipc.arena import ArenaWriter, create_seal
from pinch.model.digest import BLOCK_BYTES, hash_block
from pinch.model.names import format_size
from pinch.scheduler.instructions import Load, Spill


def is_in_memory(descriptor: int) -> bool:
    try:
        fcntl.fcntl(descriptor, fcntl.F_GET_SEALS)  # Only tmpfs and hugetlbfs have seals.
    except OSError:
        return False
    return True


class DiskTier:
    """The file has no name, so no way of ending the agent can leave it behind."""

    def __init__(self, directory: Path, slot_count: int, arena: ArenaWriter) -> None:
        self._arena = arena
        self._seals: dict[int, tuple[bytes, int]] = {}
        size = slot_count * BLOCK_BYTES
        try:
            directory.mkdir(parents=True, exist_ok=True)
            status = os.statvfs(directory)
            if (free_bytes := status.f_bavail * status.f_frsize) < size:
                raise OSError(0, f"only {format_size(free_bytes)} are free")
            self._file = tempfile.TemporaryFile(dir=directory, buffering=0)  # noqa: SIM115
            if is_in_memory(self._file.fileno()) and size > get_memory_limit() // 4:
                raise OSError(0, "it is a tmpfs, whose files count towards the memory limit")
            os.posix_fallocate(self._file.fileno(), 0, size)
        except OSError as error:
            raise AdmissionError(
                f"the cache budget needs {format_size(size)} of scratch space in {directory}: "
                f"{error.strerror}. Lower --cache-budget, or set PINCH_CACHE_DIR to another directory"
            ) from None
        with contextlib.suppress(OSError):  # Some file systems have no direct I/O.
            fcntl.fcntl(self._file, fcntl.F_SETFL, os.O_DIRECT)

    def write_blocks(self, spills: list[Spill]) -> bool:
        """Write blocks to adjacent disk slots, and return whether that succeeded. Runs in a thread."""
        views = [self._arena.get_slot_view(spill.slot) for spill in spills]
        for spill in spills:
            self._seals[spill.disk_slot] = self._arena.get_slot_seal(spill.slot)
        try:
            return (
                os.pwritev(self._file.fileno(), views, spills[0].disk_slot * BLOCK_BYTES)
                == len(views) * BLOCK_BYTES
            )
        except OSError:
            return False

    def read_blocks(self, loads: list[Load]) -> None:
        """Read adjacent disk slots into invalidated memory slots. Runs in a thread."""
        views = [self._arena.get_slot_view(load.slot) for load in loads]
        with contextlib.suppress(OSError):  # `publish_block` detects the failure.
            os.preadv(self._file.fileno(), views, loads[0].disk_slot * BLOCK_BYTES)

    def publish_block(self, load: Load) -> bool:
        """Show a loaded block to readers if it still matches its digest."""
        seal, length = self._seals.pop(load.disk_slot)
        if create_seal(load.key, hash_block(self._arena.get_slot_view(load.slot)[:length])) != seal:
            return False
        self._arena.publish_slot(load.slot, load.key, seal, length)
        return True
