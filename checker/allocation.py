"""Observes the processes, cache files and mounts of a run from outside, through /proc."""

import contextlib
import os
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import psutil

from checker.run_mount import count_cached_bytes, count_mapped_bytes, find_mount_device, read_superblock_id


def list_children(pid: int) -> list[int]:
    with contextlib.suppress(OSError):
        tasks = Path(f"/proc/{pid}/task").iterdir()
        return [int(child) for task in tasks for child in (task / "children").read_text().split()]
    return []


def find_script_agent(script_pid: int) -> psutil.Process | None:
    """A script's agent is not its descendant, but has its standard error."""
    return find_agent_by_stderr(Path(f"/proc/{script_pid}/fd/2"))


def find_agent_by_stderr(stderr_path: Path) -> psutil.Process | None:
    agents = []
    for process in psutil.process_iter():
        with contextlib.suppress(OSError, psutil.Error):
            if "pinch.worker.agent.process" in process.cmdline() and os.path.samefile(
                f"/proc/{process.pid}/fd/2", stderr_path
            ):
                agents.append((process.ppid(), process))
    pids = {process.pid for _, process in agents}
    return next((process for parent_pid, process in agents if parent_pid not in pids), None)


class RunObserver:
    def __init__(self, launcher_pid: int, cache_directory: Path) -> None:
        self.cache_directory = cache_directory
        self.processes = {launcher_pid: psutil.Process(launcher_pid)}
        self.peak_allocated_bytes = 0
        self._mount_devices: set[int] = set()
        self.disk_cache_paths: set[str] = set()
        self.memory_file_sizes: dict[str, int] = {}
        self.private_superblock: tuple[str, int] | None = None  # The device, and its `read_superblock_id`.
        self.peak_page_cache_bytes = 0  # Of `peak_allocated_bytes`.
        self._sampled_mount_point: str | None = None
        self._maps_files = False

    def record_private_mount(self, mount_point: str) -> None:
        """Other runs' namespaces may copy a mount that is not private, and so keep its superblock."""
        if find_mount_device(os.getpid(), mount_point):
            return
        for pid in list(self.processes):
            with contextlib.suppress(OSError):
                if device := find_mount_device(pid, mount_point):
                    superblock_id = read_superblock_id(device)
                    if superblock_id and find_mount_device(pid, mount_point) == device:
                        self.private_superblock = device, superblock_id
                        return

    def include_page_cache(self, mount_point: str, maps_files: bool) -> None:
        """Add the cached pages of the open files below `mount_point` to each further sample.

        With `maps_files`, only the unmapped pages of mapped files count: the others may have been mapped.
        """
        self._sampled_mount_point, self._maps_files = mount_point, maps_files

    def list_live_processes(self) -> list[psutil.Process]:
        live_processes = []
        for process in list(self.processes.values()):
            with contextlib.suppress(psutil.Error):
                if process.is_running() and process.status() != psutil.STATUS_ZOMBIE:
                    live_processes.append(process)
        return live_processes

    def signal_processes(self, signal_number: int) -> None:
        for process in self.list_live_processes():
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)

    def sample_allocation(self, get_output_prefixes: Callable[[], tuple[str, ...]] = tuple) -> None:
        """Add up the allocated blocks of all memfds, unlinked files and files in the cache directory.

        Deleted output files are outside the budget. Their prefixes may become known only during the sample:
        the output directory, and then the mount point.
        """
        tier_bytes, cached_bytes = self._scan_descriptors(get_output_prefixes)
        if tier_bytes > self.peak_allocated_bytes:
            self.peak_allocated_bytes, self.peak_page_cache_bytes = tier_bytes, 0
        if tier_bytes + cached_bytes.total() <= self.peak_allocated_bytes:
            return
        # A scan is not atomic: memory moves between a tier and the page cache, and pages become mapped.
        # So only the bytes count that two scans have found, before and after the mappings were read.
        pids = [process.pid for process in self.list_live_processes() if self._maps_files]
        mapped_bytes = count_mapped_bytes(pids, self._sampled_mount_point)
        later_tier_bytes, later_cached_bytes = self._scan_descriptors(get_output_prefixes)
        unmapped_bytes = (cached_bytes & later_cached_bytes) - mapped_bytes
        page_bytes = sum(
            unmapped_bytes[path] for path in (mapped_bytes if self._maps_files else cached_bytes)
        )
        if (total_bytes := min(tier_bytes, later_tier_bytes) + page_bytes) > self.peak_allocated_bytes:
            self.peak_allocated_bytes, self.peak_page_cache_bytes = total_bytes, page_bytes

    def _scan_descriptors(
        self, get_output_prefixes: Callable[[], tuple[str, ...]]
    ) -> tuple[int, Counter[str]]:
        """Return the bytes in the cache's tiers, and the cached bytes of the mount's open files by path."""
        allocated_bytes, cached_bytes = {}, Counter()
        mount_prefixes = (f"{self._sampled_mount_point}/",) if self._sampled_mount_point else ()
        for process in self.list_live_processes():
            with contextlib.suppress(OSError, psutil.Error):
                for pid in list_children(process.pid):
                    if pid not in self.processes:
                        self.processes[pid] = psutil.Process(pid)
                for entry in os.scandir(f"/proc/{process.pid}/fd"):
                    with contextlib.suppress(OSError):
                        target = os.readlink(entry.path)
                        if target.startswith(mount_prefixes) and target not in cached_bytes:
                            cached_bytes[target] = count_cached_bytes(process.pid, int(entry.name), target)
                        is_on_disk = target.startswith(str(self.cache_directory))
                        if is_on_disk or target.endswith(" (deleted)"):
                            status = os.stat(entry.path)
                            allocated_bytes[status.st_dev, status.st_ino] = target, status.st_blocks * 512
                        if target.startswith("/memfd:"):
                            self.memory_file_sizes[entry.path] = status.st_size
                        if is_on_disk:
                            self.disk_cache_paths.add(entry.path)
        prefixes = get_output_prefixes()
        for (device, _), (target, _) in allocated_bytes.items():
            if target.startswith(prefixes[1:]):  # Once the mount is detached, its files lose this prefix.
                self._mount_devices.add(device)
        total_bytes = sum(
            size
            for (device, _), (target, size) in allocated_bytes.items()
            if not target.startswith(prefixes) and device not in self._mount_devices
        )
        return total_bytes, cached_bytes

    def list_leftovers(self, mount_point: str | None) -> list[str]:
        leftovers = [f"process {process.pid}" for process in self.list_live_processes()]
        if mount_point and f" {mount_point} " in Path("/proc/mounts").read_text():
            return [*leftovers, f"mount {mount_point}"]
        if (superblock := self.private_superblock) and read_superblock_id(superblock[0]) == superblock[1]:
            leftovers.append(f"private mount {mount_point}")
        for directory, _, names in os.walk(self.cache_directory):
            leftovers += [f"file {directory}/{name}" for name in names]
        return leftovers
