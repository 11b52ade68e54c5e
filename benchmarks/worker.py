"""Executes one command as a fresh worker: its own memory cgroup and an empty scratch directory."""

import contextlib
import os
import select
import subprocess
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from enum import StrEnum
from pathlib import Path
from typing import Any

from benchmarks.cache_sampler import sample_cache_bytes
from benchmarks.cgroup import count_cpu_time, create_memory_cgroup
from benchmarks.emulated_link import Link
from benchmarks.mix import Run, build_environment
from benchmarks.workload import Workload, parse_digest

SAMPLE_INTERVAL_SECONDS = 0.02


class Status(StrEnum):
    OK = "ok"
    FAILED = "failed"
    TIMEOUT = "timeout"
    OUT_OF_MEMORY = "out of memory"
    WRONG_DIGEST = "wrong digest"
    OVER_BUDGET = "over budget"
    CACHE_NOT_FOUND = "cache not found"


@dataclass(frozen=True)
class Job:
    """One run of the mix, ready to execute."""

    run: Run
    workload: Workload
    script_path: Path
    version_directory: Path
    work_directory: Path
    budget_bytes: int
    timeout_seconds: float
    memory_limit_bytes: int
    cpus: list[int]


@dataclass
class Measurement:
    run: str
    status: Status
    seconds: float
    digest: str | None
    budget_bytes: int
    link_bytes: int
    peak_memory_bytes: int
    peak_unreclaimable_bytes: int
    peak_cache_bytes: int
    load_average: float
    stderr: str
    system: str = ""
    # The time of the same run on the local copy, measured immediately before.
    local_seconds: float = 0
    # Of all processes in the worker.
    cpu_seconds: float = 0
    local_cpu_seconds: float = 0
    started_at: float = 0  # Unix time.
    # Peers: the chosen configuration, and the seconds or the status of each one that was tried.
    configuration: str = ""
    attempts: dict[str, float | str] = field(default_factory=dict)
    # Pinch: the output of --report.
    report: dict[str, Any] = field(default_factory=dict)


@contextlib.contextmanager
def create_scratch_directory(work_directory: Path) -> Iterator[Path]:
    """Create an empty directory. On exit, detach the mounts that killed processes left in it."""
    with tempfile.TemporaryDirectory(dir=work_directory) as directory:
        try:
            yield Path(directory)
        finally:
            for line in Path("/proc/self/mounts").read_text().splitlines():
                mount_point = line.split()[1].replace("\\040", " ")
                if mount_point.startswith(f"{directory}/"):
                    subprocess.run(["umount", "--lazy", mount_point], check=True)


def measure_command(
    job: Job,
    command: list[str],
    scratch_directory: Path,
    link: Link | None = None,
    environment: dict[str, str] | None = None,
    cache_directory: Path | None = None,
) -> Measurement:
    """Time command from launch to exit, sample its memory and cache, and check its digest."""
    stdout_path, stderr_path = scratch_directory / "stdout", scratch_directory / "stderr"
    initial_link_bytes = link.get_downloaded_bytes() if link else 0
    peak_cache_bytes = peak_unreclaimable_bytes = 0
    with (
        create_memory_cgroup(job.memory_limit_bytes) as cgroup,
        count_cpu_time(cgroup) as (cpu_prefix, get_cpu_seconds),
        stdout_path.open("w") as stdout,
        stderr_path.open("w") as stderr,
    ):
        prefix = [*cgroup.build_prefix(), *cpu_prefix, "taskset", "-c", ",".join(map(str, job.cpus))]
        started_at, start_time = time.time(), time.perf_counter()
        process = subprocess.Popen(
            [*prefix, *(link.worker_prefix if link else []), *command],
            stdin=subprocess.DEVNULL,
            stdout=stdout,
            stderr=stderr,
            cwd=job.script_path.parent,
            env=build_environment() | {"TMPDIR": str(scratch_directory)} | (environment or {}),
        )
        with open(os.pidfd_open(process.pid), "rb", buffering=0) as exit_event:
            while not select.select([exit_event], [], [], SAMPLE_INTERVAL_SECONDS)[0]:
                cache_bytes = sample_cache_bytes(cgroup.get_process_ids(), cache_directory)
                peak_cache_bytes = max(peak_cache_bytes, cache_bytes)
                peak_unreclaimable_bytes = max(peak_unreclaimable_bytes, cgroup.get_unreclaimable_bytes())
                if time.perf_counter() - start_time > job.timeout_seconds:
                    break
        seconds = time.perf_counter() - start_time
        exit_status, cpu_seconds = process.poll(), get_cpu_seconds()
        peak_memory_bytes, oom_kill_count = cgroup.get_peak_bytes(), cgroup.get_oom_kill_count()
    process.wait()
    digest = parse_digest(stdout_path.read_text(errors="replace"))
    if oom_kill_count:
        status = Status.OUT_OF_MEMORY
    elif exit_status != 0:
        status = Status.TIMEOUT if exit_status is None else Status.FAILED
    else:
        is_expected = digest is not None and job.workload.digest in (digest, None)
        status = Status.OK if is_expected else Status.WRONG_DIGEST
    return Measurement(
        run=job.run.name,
        status=status,
        seconds=seconds,
        digest=digest,
        budget_bytes=job.budget_bytes,
        link_bytes=link.get_downloaded_bytes() - initial_link_bytes if link else 0,
        peak_memory_bytes=peak_memory_bytes,
        peak_unreclaimable_bytes=peak_unreclaimable_bytes,
        peak_cache_bytes=peak_cache_bytes,
        load_average=os.getloadavg()[0],
        stderr=stderr_path.read_text(errors="replace")[-2000:],
        cpu_seconds=cpu_seconds,
        started_at=started_at,
    )
