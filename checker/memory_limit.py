"""Starts a run under a small memory limit, so that part of its cache budget goes to the disk tier."""

import contextlib
from pathlib import Path

MEMORY_LIMIT_BYTES = 96 << 20  # Pinch keeps at most a quarter of it in memory.
DISK_TIER_BUDGET_BYTES = 36 << 20


class MemoryLimit:
    def __init__(self, parent_cgroup: Path, pid: int) -> None:
        if not (parent_cgroup / "cgroup.procs").exists():
            raise ValueError(f"--memory-cgroup {parent_cgroup} is not a cgroup")
        self.directory = parent_cgroup / f"pinch-checker-{pid}"
        self.directory.mkdir()
        self.limit_path = self.directory / "memory.max"
        if not self.limit_path.exists():
            self.limit_path = self.directory / "memory.limit_in_bytes"
        self.limit_path.write_text(str(MEMORY_LIMIT_BYTES))
        (self.directory / "cgroup.procs").write_text(str(pid))

    def lift(self) -> None:
        """Called once the tiers are sized: the limit is too small for the agent and the analysis together."""
        self.limit_path.write_text(str(1 << 40))

    def remove(self) -> None:
        with contextlib.suppress(OSError):  # A leftover process, which is a violation by itself.
            self.directory.rmdir()
