"""Run a mix and print the report: python -m benchmarks.run --help."""

import argparse
import contextlib
import dataclasses
import json
import os
import platform
import signal
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from benchmarks.generate import VERSIONS, get_version_directory
from benchmarks.mix import Run
from benchmarks.options import parse_options
from benchmarks.report import print_report
from benchmarks.results import Results
from benchmarks.systems import LOCAL, MOUNT_PEERS, PEERS, PINCH_SYSTEMS, System
from benchmarks.systems.local import LocalCopy
from benchmarks.systems.origin import open_origin
from benchmarks.systems.peers import HandlePeer, RcloneMount
from benchmarks.systems.pinch_cluster import open_cluster
from benchmarks.systems.pinch_worker import PinchWorker
from benchmarks.systems.remote_cluster import RemoteCluster
from benchmarks.worker import Job, Measurement, Status
from benchmarks.workload import Workload

MAX_CHARACTERIZED_RUN_COUNT = 8
MIN_CLUSTER_CPU_COUNT = 4


def open_systems(options: argparse.Namespace, stack: contextlib.ExitStack) -> dict[str, System]:
    systems: dict[str, System] = {}
    if names := [name for name in options.systems if name in PINCH_SYSTEMS]:
        if options.config:
            cluster = RemoteCluster(options.pinch, options.config, options.data_directory)
        else:
            cluster = stack.enter_context(
                open_cluster(
                    options.pinch,
                    options.cluster_directory,
                    options.storage_nodes,
                    options.link,
                    options.data_directory,
                )
            )
        for name in names:
            systems[name] = PinchWorker(cluster, name.startswith("mount"), not name.endswith("no-prefetch"))
    if names := [name for name in options.systems if name in PEERS]:
        origin = stack.enter_context(
            open_origin(options.link, options.data_directory, options.work_directory)
        )
        for name in names:
            systems[name] = (
                RcloneMount(origin, name, str(options.rclone))
                if name in MOUNT_PEERS
                else HandlePeer(origin, name)
            )
            systems[name].configuration_names = options.peer_configurations
        if "icechunk" in names:
            # Icechunk is optional, so it is imported only when selected.
            from benchmarks.systems.icechunk_repository import build_repository

            for version in VERSIONS:
                source = get_version_directory(options.data_directory, version)
                build_repository(origin.icechunk_directory / source.name, source)
    return systems or {LOCAL: LocalCopy()}


def characterize_runs(options: argparse.Namespace) -> dict[str, Workload]:
    mix = options.mix_definition

    def characterize(run: Run) -> tuple[str, Workload]:
        version_directory = get_version_directory(options.data_directory, run.version)
        return run.name, mix.characterize_run(run, version_directory, run.get_budget_bytes(options.budget))

    with ThreadPoolExecutor(min(MAX_CHARACTERIZED_RUN_COUNT, len(os.sched_getaffinity(0)))) as pool:
        return dict(pool.map(characterize, options.runs))


def describe_conditions(options: argparse.Namespace) -> dict[str, Any]:
    return {
        "date": datetime.now(UTC).isoformat(timespec="seconds"),
        "mix": options.mix,
        "link": "real" if options.config else options.link,
        "budget_bytes": options.budget,
        "memory_bytes": options.memory,
        "worker_cores": len(options.worker_cpus),
        "dataset": json.loads((options.data_directory / "dataset.json").read_text()),
        "storage_nodes": options.storage_nodes,
        "repeats": options.repeats,
        "cores": len(os.sched_getaffinity(0)),
        "kernel": platform.release(),
        "python": platform.python_version(),
    }


def create_job(run: Run, workload: Workload, script_directory: Path, options: argparse.Namespace) -> Job:
    return Job(
        run=run,
        workload=workload,
        script_path=run.stage_script(script_directory),
        version_directory=get_version_directory(options.data_directory, run.version),
        work_directory=options.work_directory,
        budget_bytes=run.get_budget_bytes(options.budget),
        timeout_seconds=options.timeout,
        memory_limit_bytes=options.memory,
        cpus=options.worker_cpus,
    )


def measure_pass(name: str, system: System, options: argparse.Namespace, results: Results) -> None:
    """Run the selected runs once, in order, and save the results after each.

    Each follows the same run on the local copy, so that a drift in CPU speed affects both alike.
    """
    system.begin_pass()
    with tempfile.TemporaryDirectory(dir=options.work_directory) as script_directory:
        for run in options.runs:
            job = create_job(run, results.workloads[run.name], Path(script_directory), options)
            if system.can_run(job):
                local = LocalCopy().measure_job(job)
                record_measurement(results, LOCAL, local, local)
                if name != LOCAL:
                    # No output has the empty digest, so none is accepted after a failed local run.
                    workload = dataclasses.replace(
                        job.workload, digest=job.workload.digest or local.digest or ""
                    )
                    measurement = system.measure_job(dataclasses.replace(job, workload=workload))
                    record_measurement(results, name, measurement, local)
                results.save(options.output)


def record_measurement(results: Results, system: str, measurement: Measurement, local: Measurement) -> None:
    measurement.system = system
    measurement.local_seconds, measurement.local_cpu_seconds = local.seconds, local.cpu_seconds
    results.measurements.append(measurement)
    outcome = f"{measurement.seconds:6.2f} s  {measurement.status}  {measurement.configuration}"
    print(f"{system:20}{measurement.run:36}{outcome}", file=sys.stderr)
    if measurement.status != Status.OK:
        print(measurement.stderr, file=sys.stderr)


@contextlib.contextmanager
def avoid_cpus(cpus: list[int]) -> Iterator[None]:
    """Keep the harness, the link and the cluster off cpus, if enough others remain."""
    allowed_cpus = os.sched_getaffinity(0)
    if len(other_cpus := allowed_cpus - set(cpus)) >= MIN_CLUSTER_CPU_COUNT:
        os.sched_setaffinity(0, other_cpus)
    try:
        yield
    finally:
        os.sched_setaffinity(0, allowed_cpus)


def measure_mix(options: argparse.Namespace) -> Results:
    options.mix_definition.generate_dataset(options.data_directory, options.scale, options.seed)
    options.work_directory.mkdir(parents=True, exist_ok=True)
    results = Results(
        describe_conditions(options), {} if options.prepare_only else characterize_runs(options)
    )
    with avoid_cpus(options.worker_cpus), contextlib.ExitStack() as stack:
        systems = open_systems(options, stack)
        if options.prepare_only:
            return results
        for path in options.reuse:
            results.reuse_peers(path, excluded_systems=options.systems)
        for _ in range(options.repeats):
            for name, system in systems.items():
                measure_pass(name, system, options, results)
    return results


def has_failure(results: Results) -> bool:
    """Whether a run on the local copy or on Pinch failed. A peer's failure is only reported."""
    return any(item.status != Status.OK and item.system not in PEERS for item in results.measurements)


def exit_on_termination() -> None:
    """Unwind on SIGTERM too, so that nodes, cgroups and namespaces are removed."""
    signal.signal(signal.SIGTERM, lambda signal_number, _: sys.exit(128 + signal_number))


def main() -> int:
    options = parse_options()
    results = measure_mix(options)
    if not options.prepare_only:
        print_report(results)
    return int(has_failure(results))


if __name__ == "__main__":
    exit_on_termination()
    sys.exit(main())
