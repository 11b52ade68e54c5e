"""Measures runs from outside. Each worker is a process of the harness that executes one run at a time."""

import contextlib
import json
import multiprocessing
import os
import re
import resource
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.cgroup import create_memory_cgroup
from benchmarks.mix import build_environment
from pinch.common.system.linux import become_subreaper

PINCH_COMMAND = [sys.executable, "-m", "pinch"]
REPORT_KEYS = (
    "bytes_fetched",
    "bytes_from_peers",
    "bytes_from_caches",
    "distinct_bytes_read",
    "unused_prefetch_bytes",
    "stall_seconds",
    "miss_count",
    "predictors",
)
TERMINATION_TIMEOUT_SECONDS = 5


def add_usage_probe(script_path):
    shutil.copy(Path(__file__).with_name("usage_probe.py"), script_path.parent)
    with script_path.open("a") as file:
        file.write("import usage_probe\n")


def run_workers(functions):
    """Call each function in its own process, and wait for all."""
    processes = [multiprocessing.get_context("fork").Process(target=function) for function in functions]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    if failure_count := sum(process.exitcode != 0 for process in processes):
        raise SystemExit(f"{failure_count} worker processes of the harness failed")


def measure_command(command, timeout_seconds, memory_bytes):
    """Execute command in a new memory cgroup. The calling process must have no other children."""
    become_subreaper()  # Orphans count in RUSAGE_CHILDREN.
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    with tempfile.TemporaryFile("w+") as stdout, tempfile.TemporaryFile("w+") as stderr:
        with create_memory_cgroup(memory_bytes) as cgroup:
            start_time, start_uptime = time.time(), time.clock_gettime(time.CLOCK_BOOTTIME)
            limit = ["timeout", "--foreground", f"-k{TERMINATION_TIMEOUT_SECONDS}", str(timeout_seconds)]
            status = subprocess.call(
                [*limit, *cgroup.build_prefix(), *command],
                stdout=stdout,
                stderr=stderr,
                env=os.environ | build_environment(),
            )
            seconds = time.clock_gettime(time.CLOCK_BOOTTIME) - start_uptime
            peak_memory_bytes = cgroup.get_peak_bytes()
            if status and cgroup.get_oom_kill_count():
                status = "out of memory"
        stdout.seek(0)
        stderr.seek(0)
        output, error = stdout.read(), stderr.read()
    with contextlib.suppress(ChildProcessError):
        while True:
            os.wait()
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    sample = {
        "host": socket.gethostname(),
        "start_time": start_time,
        "seconds": seconds,
        "status": "timed out" if seconds >= timeout_seconds else status,
        "output": output,
        "error": error[-500:] if status else "",
        "peak_memory_bytes": peak_memory_bytes,
        "disk_read_bytes": (after.ru_inblock - before.ru_inblock) * 512,
    }
    if timing := re.search(r"^analysis timing (.+)$", error, re.MULTILINE):
        sample["timing"] = json.loads(timing[1])
    if usage := re.search(r"^analysis usage (\S+) (\S+)$", error, re.MULTILINE):
        sample["launch_seconds"] = float(usage[1]) - start_uptime
        sample["analysis_cpu_seconds"] = float(usage[2])
        sample["other_cpu_seconds"] = sum(after[:2]) - sum(before[:2]) - float(usage[2])
    return sample


def measure_run(arguments, timeout_seconds, memory_bytes):
    """Measure `pinch run` with these arguments."""
    with tempfile.TemporaryDirectory() as directory:
        report_path = Path(directory, "report.json")
        report_path.touch()
        command = [*PINCH_COMMAND, "run", "--report", report_path, *arguments]
        sample = measure_command(command, timeout_seconds, memory_bytes)
        report = json.loads(report_path.read_text() or "{}")
    return sample | {key: report.get(key, 0) for key in REPORT_KEYS}


def report_failures(title, runs, is_correct):
    """Print how many runs failed or gave a wrong output, and return that number."""
    failed_runs = [run for run in runs if run["status"] != 0]
    timeout_count = sum(run["status"] == "timed out" for run in runs)
    wrong_count = sum(not is_correct(run) for run in runs if run["status"] == 0)
    print(
        f"{len(runs)} {title}: {timeout_count} timed out, {len(failed_runs) - timeout_count} failed, "
        f"{wrong_count} wrong outputs"
    )
    for run in failed_runs[:3]:
        print(f"  status {run['status']}: {run['error']!r}")
    return len(failed_runs) + wrong_count
