"""A memory cgroup without swap, and the CPU time of its processes, on cgroup v1 or v2."""

import contextlib
import os
import signal
import time
import uuid
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class ControllerFiles:
    """The names that differ between cgroup versions."""

    limit: str
    swap_limit: str
    peak: str
    events: str
    anonymous_key: str


V1_FILES = ControllerFiles(
    "memory.limit_in_bytes",
    "memory.memsw.limit_in_bytes",
    "memory.max_usage_in_bytes",
    "memory.oom_control",
    "rss",
)
V2_FILES = ControllerFiles("memory.max", "memory.swap.max", "memory.peak", "memory.events", "anon")


def find_parent_cgroup(
    membership: str, root: Path, controller: str = "memory"
) -> tuple[Path, ControllerFiles]:
    """Return where to create a cgroup of controller, given the text of /proc/self/cgroup."""
    paths = dict(line.split(":", 2)[1:] for line in membership.splitlines())
    for controllers, path in paths.items():
        if controller in controllers.split(","):
            directory = root / controller / path.lstrip("/")
            # A container may mount its own cgroup as the root of the hierarchy.
            return (directory if directory.exists() else root / controller), V1_FILES
    # On v2, a cgroup that has processes cannot enable controllers for children, so use an ancestor.
    own_path = Path(paths[""].lstrip("/"))
    for path in (own_path, *own_path.parents):
        if "memory" in (root / path / "cgroup.subtree_control").read_text().split():
            return root / path, V2_FILES
    raise RuntimeError(f"no cgroup at or above {root / own_path} has memory in cgroup.subtree_control")


def build_join_prefix(directory: Path) -> list[str]:
    return ["sh", "-c", 'echo $$ > "$0" && exec "$@"', str(directory / "cgroup.procs")]


@dataclass(frozen=True)
class MemoryCgroup:
    directory: Path
    files: ControllerFiles

    def build_prefix(self) -> list[str]:
        """Return a command prefix that joins the cgroup and then executes the rest."""
        return build_join_prefix(self.directory)

    def get_process_ids(self) -> list[int]:
        return [int(word) for word in (self.directory / "cgroup.procs").read_text().split()]

    def get_peak_bytes(self) -> int:
        return int((self.directory / self.files.peak).read_text())

    def get_unreclaimable_bytes(self) -> int:
        """Return anonymous and shared memory, which is what makes the kernel kill a process."""
        counters = self.read_counters("memory.stat")
        return counters[self.files.anonymous_key] + counters["shmem"]

    def get_oom_kill_count(self) -> int:
        return self.read_counters(self.files.events)["oom_kill"]

    def terminate_processes(self) -> None:
        for signal_number, timeout_seconds in ((signal.SIGTERM, 3), (signal.SIGKILL, 30)):
            for process_id in self.get_process_ids():
                with contextlib.suppress(ProcessLookupError):
                    os.kill(process_id, signal_number)
            deadline = time.monotonic() + timeout_seconds
            while self.get_process_ids() and time.monotonic() < deadline:
                time.sleep(0.01)

    def read_counters(self, name: str) -> dict[str, int]:
        lines = (self.directory / name).read_text().splitlines()
        return {key: int(value) for key, value in map(str.split, lines)}


@contextlib.contextmanager
def create_memory_cgroup(limit_bytes: int) -> Iterator[MemoryCgroup]:
    """Create an empty cgroup. On exit, terminate its remaining processes and remove it."""
    parent, files = find_parent_cgroup(Path("/proc/self/cgroup").read_text(), Path("/sys/fs/cgroup"))
    cgroup = MemoryCgroup(parent / f"pinch-benchmark-{uuid.uuid4().hex[:8]}", files)
    cgroup.directory.mkdir()
    try:
        (cgroup.directory / files.limit).write_text(str(limit_bytes))
        if (swap_limit_path := cgroup.directory / files.swap_limit).exists():
            # v1 limits memory plus swap; v2 limits swap alone.
            swap_limit_path.write_text(str(limit_bytes if files is V1_FILES else 0))
        yield cgroup
    finally:
        cgroup.terminate_processes()
        cgroup.directory.rmdir()


@contextlib.contextmanager
def count_cpu_time(cgroup: MemoryCgroup) -> Iterator[tuple[list[str], Callable[[], float]]]:
    """Yield a prefix to add to the cgroup's, and a function that returns the processes' CPU seconds.

    Unlike the launcher's resource usage, that includes processes that nobody has waited for.
    """
    if cgroup.files is V2_FILES:
        yield [], lambda: cgroup.read_counters("cpu.stat")["usage_usec"] / 1e6
        return
    parent, _ = find_parent_cgroup(Path("/proc/self/cgroup").read_text(), Path("/sys/fs/cgroup"), "cpuacct")
    directory = parent / cgroup.directory.name
    directory.mkdir()
    try:
        yield build_join_prefix(directory), lambda: int((directory / "cpuacct.usage").read_text()) / 1e9
    finally:
        cgroup.terminate_processes()
        directory.rmdir()
