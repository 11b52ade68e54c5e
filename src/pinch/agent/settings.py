"""What an agent is started with, and the defaults that fit the machine."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

import msgspec

from pinch.config import ClientConfig
from pinch.model.protocol import TraceQuery

DEFAULT_STALL_TIMEOUT_SECONDS = 300.0
MAX_DEFAULT_BUDGET_BYTES = 2 << 30


class AgentSettings(msgspec.Struct, frozen=True):
    config: ClientConfig
    trace_query: TraceQuery | None  # None for a run that neither stores nor uses traces.
    budget_bytes: int | None = None
    max_fetch: str | None = None
    stall_timeout: float = DEFAULT_STALL_TIMEOUT_SECONDS
    is_prefetch_enabled: bool = True


def get_cache_directory() -> Path:
    return Path(os.environ.get("PINCH_CACHE_DIR") or "/var/tmp")


def iterate_memory_limits() -> Iterator[tuple[Path, int]]:
    """Yield the directory and the limit of each memory cgroup that limits this process."""
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        if controllers and "memory" not in controllers.split(","):
            continue
        root, name = (
            ("/sys/fs/cgroup/memory", "memory.limit_in_bytes")
            if controllers
            else ("/sys/fs/cgroup", "memory.max")
        )
        for group in (Path(path), *Path(path).parents):
            try:
                yield Path(f"{root}{group}"), int(Path(f"{root}{group}", name).read_text())
            except (OSError, ValueError):  # The group is not visible, or its limit is "max".
                continue


def get_physical_memory() -> int:
    return os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")


def get_memory_limit() -> int:
    """Return the least of physical memory and the limits of this process's cgroup and its ancestors."""
    return min([get_physical_memory(), *(limit for _, limit in iterate_memory_limits())])


def get_memory_headroom() -> int:
    """Return how much more unreclaimable memory the tightest cgroup allows."""
    headroom = physical_memory = get_physical_memory()
    for directory, limit in iterate_memory_limits():
        if limit < physical_memory:
            with contextlib.suppress(OSError, ValueError):
                counters = dict(map(str.split, (directory / "memory.stat").read_text().splitlines()))
                names = ("total_rss", "total_shmem") if "total_rss" in counters else ("anon", "shmem")
                headroom = min(headroom, limit - sum(int(counters.get(name, 0)) for name in names))
    return headroom
