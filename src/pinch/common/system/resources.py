"""What the machine and the process's cgroups allow."""

import os
import re
import resource
import sys
from collections.abc import Iterator
from pathlib import Path


def get_kernel_version() -> list[int]:
    return [int(number) for number in re.findall(r"\d+", os.uname().release)[:2]]


def iterate_limits(controller: str, v1_name: str, v2_name: str) -> Iterator[tuple[Path, str, int]]:
    """Yield the directory, file name and value of each cgroup limit on this process, inherited or not."""
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        if controllers and controller not in controllers.split(","):
            continue
        root, name = (f"/sys/fs/cgroup/{controller}", v1_name) if controllers else ("/sys/fs/cgroup", v2_name)
        for group in (Path(path), *Path(path).parents):
            try:
                limit = int(Path(f"{root}{group}", name).read_text().split()[0])
            except (OSError, ValueError):  # The group is not visible, or its limit is "max".
                continue
            if limit >= 0:
                yield Path(f"{root}{group}"), name, limit


def list_memory_limits() -> set[tuple[Path, str, int]]:
    return {
        limit
        for v2_name in ("memory.max", "memory.high")  # Above memory.high, the kernel throttles the cgroup.
        for limit in iterate_limits("memory", "memory.limit_in_bytes", v2_name)
    }


def get_physical_memory() -> int:
    return os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")


def get_memory_limit(task_count: int = 1) -> int:
    """Return the share of one of `task_count` tasks, whose batch job or machine has the limit."""
    limits = [get_slurm_memory_limit() or get_physical_memory(), get_physical_memory()]
    limits += [limit for _, _, limit in list_memory_limits()]
    # Every reader maps the whole memory tier.
    return min(min(limits) // task_count, get_process_limit(resource.RLIMIT_AS))


def count_slurm_tasks() -> int:
    """Return how many tasks the Slurm step or job has on this node. "2(x3),1" lists 2, 2, 2 and 1."""
    text = os.environ.get("SLURM_STEP_TASKS_PER_NODE", "")
    # Unless the job has asked for tasks, Slurm lists its CPUs there.
    if not text and ("SLURM_NTASKS" in os.environ or "SLURM_NTASKS_PER_NODE" in os.environ):
        text = os.environ.get("SLURM_TASKS_PER_NODE", "")
    node_index = int(value) if (value := os.environ.get("SLURM_NODEID", "")).isdecimal() else 0
    for task_count, node_count in re.findall(r"(\d+)(?:\(x(\d+)\))?", text):
        if (node_index := node_index - int(node_count or 1)) < 0:
            return max(int(task_count), 1)
    return 1


def get_slurm_memory_limit() -> int:
    """Return 0 if there is none. Some sites enforce it by sampling the job, without a cgroup."""

    def get_number(name: str) -> int:
        return int(value) if (value := os.environ.get(f"SLURM_{name}", "")).isdecimal() else 0

    return (
        get_number("MEM_PER_NODE")
        or get_number("MEM_PER_CPU") * get_number("CPUS_ON_NODE")
        or get_number("MEM_PER_GPU") * get_number("GPUS_ON_NODE")
    ) << 20


def get_file_size_limit() -> int:
    """Return `ulimit -f` in bytes. It applies to memory files too."""
    return get_process_limit(resource.RLIMIT_FSIZE)


def get_process_limit(kind: int) -> int:
    limit, _ = resource.getrlimit(kind)
    return sys.maxsize if limit == resource.RLIM_INFINITY else limit


def count_usable_cpus() -> float:
    """Return the CPUs in the affinity mask, or fewer under a cgroup's quota."""
    counts: list[float] = [len(os.sched_getaffinity(0))]
    for directory, _, quota in iterate_limits("cpu", "cpu.cfs_quota_us", "cpu.max"):
        path = directory / "cpu.max" if (directory / "cpu.max").exists() else directory / "cpu.cfs_period_us"
        counts.append(quota / int(path.read_text().split()[-1]))
    return min(counts)
