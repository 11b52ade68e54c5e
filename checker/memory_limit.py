"""Starts a run under a small memory limit, so that part of its cache budget goes to the disk tier."""

import contextlib
from pathlib import Path

INITIAL_LIMIT_BYTES = 96 << 20  # Pinch keeps at most a quarter of it in memory.
WORKER_MEMORY_BYTES = 256 << 20
DISK_TIER_BUDGET_BYTES = 36 << 20
# The tiers are sized when the analysis starts. It first raises the limit, which is too small for a whole run.
ANALYSIS_PREFIX = ["sh", "-c", f'echo {WORKER_MEMORY_BYTES} > "$CHECKER_LIMIT_PATH" && exec "$@"', "sh"]


class MemoryLimit:
    def __init__(self, parent_cgroup: Path, name: str) -> None:
        if not (parent_cgroup / "cgroup.procs").exists():
            raise ValueError(f"--memory-cgroup {parent_cgroup} is not a cgroup")
        self.directory = parent_cgroup / f"pinch-checker-{name}"
        self.directory.mkdir()
        is_v2 = (self.directory / "memory.max").exists()
        self._events_path = self.directory / ("memory.events" if is_v2 else "memory.oom_control")
        self.limit_path = self.directory / ("memory.max" if is_v2 else "memory.limit_in_bytes")
        self.limit_path.write_text(str(INITIAL_LIMIT_BYTES))

    def get_launcher_prefix(self) -> list[object]:
        """The launcher joins the cgroup before it starts, and keeps its process ID."""
        return ["sh", "-c", 'echo $$ > "$0" && exec "$@"', self.directory / "cgroup.procs"]

    def count_oom_kills(self) -> int:
        return int(dict(map(str.split, self._events_path.read_text().splitlines()))["oom_kill"])

    def remove(self) -> None:
        with contextlib.suppress(OSError):  # A leftover process, which is a violation by itself.
            self.directory.rmdir()
