"""Executes one `pinch run`, injects its client-side fault, and records what it returned."""

import contextlib
import json
import os
import shutil
import signal
import tempfile
import time
from dataclasses import asdict, dataclass
from pathlib import Path

from checker import analysis
from checker.allocation import RunObserver, list_children
from checker.commands import HANG_TIMEOUT_SECONDS, Pinch, signal_group, wait_until
from checker.history import Event, History
from checker.memory_limit import MemoryLimit

LONG_STALL_TIMEOUT_SECONDS = 90
CLEANUP_TIMEOUT_SECONDS = 30
SAMPLE_INTERVAL_SECONDS = 0.05


@dataclass(frozen=True)
class RunPlan:
    reference: str
    interface: str = "handles"
    pattern: str = "walk"
    seed: int = 0
    swallows_errors: bool = False
    budget_bytes: int = 8 << 20
    max_fetch_bytes: int | None = None
    stall_timeout: float = LONG_STALL_TIMEOUT_SECONDS
    is_buffered: bool = False
    memory_cgroup: str | None = None  # If set, the run starts under a `MemoryLimit` below this cgroup.
    # "launcher" or "child" (the agent or the mount server) gets SIGKILL, `fault_delay` seconds after the
    # analysis has started. "disk_cache" overwrites bytes of the disk tier from then on.
    fault: str | None = None
    fault_delay: float = 0
    # "load", "audit" (one node is down) or "data_loss" (every replica is damaged).
    phase: str = "load"


def build_arguments(plan: RunPlan, python: Path, report_path: Path) -> list[object]:
    return [
        *("run", plan.reference, "--cache-budget", plan.budget_bytes, "--report", report_path),
        *("--max-fetch", plan.max_fetch_bytes or "100%", "--stall-timeout", plan.stall_timeout),
        *(["--no-mount"] if plan.interface == "handles" and plan.seed % 2 == 0 else []),
        *("--", python, "-P", analysis.__file__, plan.interface, plan.pattern, plan.seed),
        "swallow" if plan.swallows_errors else "raise",
    ]


def read_operations(log_path: Path) -> list[list]:
    lines = log_path.read_text().splitlines(keepends=True) if log_path.exists() else []
    return [json.loads(line) for line in lines if line.endswith("\n")]


def inject_fault(plan: RunPlan, launcher_pid: int, analysis_pid: int, observer: RunObserver) -> bool:
    """Return whether `plan.fault` found its target."""
    with contextlib.suppress(OSError):
        if plan.fault == "disk_cache":
            for path in observer.disk_cache_paths:
                with open(path, "r+b", buffering=0) as file:
                    for offset in range(plan.seed, os.fstat(file.fileno()).st_size - 8, 200_003):
                        os.pwrite(file.fileno(), b"damaged!", offset)
                return True
            return False
        children = [pid for pid in list_children(launcher_pid) if pid != analysis_pid]
        if targets := [launcher_pid] if plan.fault == "launcher" else children:
            os.kill(targets[int(plan.fault_delay * 1e6) % len(targets)], signal.SIGKILL)
            return True
    return False


def execute_run(pinch: Pinch, history: History, work_directory: Path, plan: RunPlan) -> Event:
    directory = Path(tempfile.mkdtemp(prefix="run-", dir=work_directory))
    log_path, report_path, stderr_path = directory / "log", directory / "report", directory / "stderr"
    cache_directory = directory / "cache"
    cache_directory.mkdir()
    environment = {"CHECKER_LOG": str(log_path), "PINCH_CACHE_DIR": str(cache_directory)}
    if plan.is_buffered:
        environment["PINCH_BUFFERED_MOUNT"] = "1"
    start_time = time.time()
    with stderr_path.open("w") as stderr:
        arguments = build_arguments(plan, pinch.python, report_path)
        launcher = pinch.start(*arguments, environment=environment, stdout=stderr, stderr=stderr)
    memory_limit = MemoryLimit(Path(plan.memory_cgroup), launcher.pid) if plan.memory_cgroup else None
    observer = RunObserver(launcher.pid, cache_directory)
    start_record, was_injected = None, False
    while launcher.poll() is None and time.time() < start_time + HANG_TIMEOUT_SECONDS:
        observer.sample_allocation()
        start_record = start_record or next(iter(read_operations(log_path)), None)
        if memory_limit and start_record:
            memory_limit.lift()
        is_due = plan.fault and start_record and time.time() > start_record[4] + plan.fault_delay
        if is_due and (not was_injected or plan.fault == "disk_cache"):
            was_injected |= inject_fault(plan, launcher.pid, start_record[1], observer)
        time.sleep(SAMPLE_INTERVAL_SECONDS)
    end_time, has_hung = time.time(), launcher.poll() is None
    mount_point = start_record[3] if start_record else None
    wait_until(lambda: not observer.list_leftovers(mount_point), CLEANUP_TIMEOUT_SECONDS)
    leftovers = observer.list_leftovers(mount_point)
    if has_hung:
        signal_group(launcher.pid)
    for process in observer.list_live_processes():
        process.kill()
    if memory_limit:
        memory_limit.remove()
    report_text = report_path.read_text() if report_path.exists() else ""
    event = history.append(
        "run",
        **asdict(plan),
        start=start_time,
        end=end_time,
        status=launcher.wait(),
        has_hung=has_hung,
        was_injected=was_injected,
        stderr=stderr_path.read_text(errors="replace")[-6000:],
        report=json.loads(report_text) if report_text.rstrip().endswith("}") else None,
        peak_allocated_bytes=observer.peak_allocated_bytes,
        has_disk_tier=bool(observer.disk_cache_paths),
        leftovers=leftovers,
        operations=read_operations(log_path),
    )
    shutil.rmtree(directory, ignore_errors=True)
    return event
