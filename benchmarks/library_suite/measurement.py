"""Times one workload on the local copy and under each build of Pinch."""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from benchmarks.emulated_link import Link
from benchmarks.library_suite.workloads import SuiteWorkload, load_page_cache
from benchmarks.systems.pinch_cluster import DATASET_NAME, PinchCluster
from benchmarks.worker import create_scratch_directory

Result = dict[str, Any]
RUN_SUBJECTS = {"first": "sub-01", "rerun": "sub-01", "new_subject": "sub-02"}
STORAGE_NODE_COUNT = 8
KILL_DELAY_SECONDS = 10


def time_command(
    command: list[str], scratch_directory: Path, environment: dict[str, str], options: argparse.Namespace
) -> tuple[float, str | None]:
    """Return the wall time and the last line of standard output. The line is None if command fails."""
    environment = os.environ | environment
    environment["PATH"] = f"{options.python.parent}:{environment['PATH']}"
    environment["TMPDIR"] = environment["XDG_STATE_HOME"] = str(scratch_directory)
    with tempfile.TemporaryFile() as stdout, tempfile.TemporaryFile() as stderr:
        start_time = time.perf_counter()
        with subprocess.Popen(
            ["timeout", f"--kill-after={KILL_DELAY_SECONDS}", str(options.timeout), *command],
            stdin=subprocess.DEVNULL,
            stdout=stdout,
            stderr=stderr,
            cwd=scratch_directory,
            env=environment,
        ) as process:
            try:
                exit_status = process.wait()
            finally:
                process.terminate()
        seconds = round(time.perf_counter() - start_time, 3)
        stdout.seek(0)
        stderr.seek(0)
        lines = stdout.read().decode(errors="replace").splitlines()
        if exit_status == 0 and lines:
            return seconds, lines[-1]
        message = stderr.read().decode(errors="replace")[-1500:]
    print(f"{' '.join(command)}: exit status {exit_status}, {len(lines)} output lines", file=sys.stderr)
    print(message, file=sys.stderr)
    return seconds, None


def time_local_run(
    workload: SuiteWorkload, subject_directory: Path, options: argparse.Namespace
) -> tuple[float, str | None]:
    load_page_cache(subject_directory)
    with create_scratch_directory(options.work_directory) as scratch_directory:
        return time_command(workload.build_command(subject_directory), scratch_directory, {}, options)


def time_pinch_run(
    workload: SuiteWorkload, subject: str, cluster: PinchCluster, options: argparse.Namespace
) -> tuple[float, str | None, dict[str, Any]]:
    """Return the wall time, the digest and the report of a run with an empty cache."""
    with create_scratch_directory(options.work_directory) as scratch_directory:
        report_path, cache_directory = scratch_directory / "report.json", scratch_directory / "cache"
        cache_directory.mkdir()
        command = [
            *(*cluster.link.worker_prefix, str(cluster.executable), "run", DATASET_NAME),
            *("--cache-budget", options.cache_budget, "--max-fetch", "100%", "--report", str(report_path)),
            *(*options.run_options, "--", *workload.build_command(f"{{data}}/{subject}")),
        ]
        environment = cluster.environment | {"PINCH_CACHE_DIR": str(cache_directory)}
        seconds, digest = time_command(command, scratch_directory, environment, options)
        return seconds, digest, json.loads((report_path.exists() and report_path.read_text()) or "{}")


@contextlib.contextmanager
def create_cluster(
    executable: Path, source_directory: Path, link: Link, parent_directory: Path
) -> Iterator[PinchCluster]:
    """Yield a new cluster that holds source_directory and no traces, and delete it on exit."""
    with tempfile.TemporaryDirectory(prefix="suite-cluster-", dir=parent_directory) as directory:
        cluster = PinchCluster(executable, Path(directory, "cluster"), STORAGE_NODE_COUNT, link)
        try:
            cluster.start()
            cluster.publish_directory(source_directory)
            yield cluster
        finally:
            cluster.stop()


def measure_workload(
    workload: SuiteWorkload, source_directory: Path, link: Link, options: argparse.Namespace
) -> Iterator[Result]:
    """Yield one result for each repeat, build and run. Each run directly follows its own local run."""
    time_local_run(workload, source_directory / "sub-02", options)  # Warms imports and JIT caches.
    for repeat_index in range(options.repeats):
        for executable in options.pinch:
            with create_cluster(executable, source_directory, link, options.cluster_directory) as cluster:
                for run, subject in RUN_SUBJECTS.items():
                    local_seconds, local_digest = time_local_run(
                        workload, source_directory / subject, options
                    )
                    seconds, digest, report = time_pinch_run(workload, subject, cluster, options)
                    yield report | {
                        "workload": workload.directory.name,
                        "run": run,
                        "pinch": str(executable),
                        "repeat_index": repeat_index,
                        "link_profile": options.link,
                        "run_options": options.run_options,
                        "local_seconds": local_seconds,
                        "seconds": seconds,
                        "is_output_equal": digest is not None and digest == local_digest,
                        "load_average": round(os.getloadavg()[0], 1),
                    }
