"""Pinch, through its mount or through handles."""

import json
import sys

from benchmarks.systems import System
from benchmarks.systems.pinch_cluster import PinchCluster
from benchmarks.systems.remote_cluster import RemoteCluster
from benchmarks.worker import Job, Measurement, Status, create_scratch_directory, measure_command


class PinchWorker(System):
    def __init__(self, cluster: PinchCluster | RemoteCluster, uses_mount: bool, uses_prefetch: bool) -> None:
        self.cluster = cluster
        self.uses_mount = uses_mount
        self.options = ([] if uses_mount else ["--no-mount"]) + ([] if uses_prefetch else ["--no-prefetch"])
        # Handles must come from the same installation as the agent.
        interpreter = cluster.executable.with_name("python")
        self.python = str(interpreter) if interpreter.exists() else sys.executable

    def begin_pass(self) -> None:
        self.cluster.restart_without_traces()

    def measure_job(self, job: Job) -> Measurement:
        reference = self.cluster.references[str(job.run.version)]
        location = "{data}" if self.uses_mount else f"pinch://{reference}"
        with create_scratch_directory(job.work_directory) as scratch_directory:
            report_path = scratch_directory / "report.json"
            cache_directory = scratch_directory / "cache"
            cache_directory.mkdir()
            command = [
                *(str(self.cluster.executable), "run", reference, *self.options, *job.run.pinch_options),
                *("--cache-budget", f"{job.budget_bytes // 1024}KiB", "--report", str(report_path), "--"),
                *job.run.build_command(self.python, job.script_path, location),
            ]
            environment = self.cluster.environment | {"PINCH_CACHE_DIR": str(cache_directory)}
            environment |= dict.fromkeys(("PINCH_MOUNT_ROOT", "XDG_STATE_HOME"), str(scratch_directory))
            measurement = measure_command(job, command, scratch_directory, self.cluster.link, environment)
            if report_path.exists():
                measurement.report = json.loads(report_path.read_text() or "{}")
        if measurement.status is Status.OK:
            if measurement.peak_cache_bytes > job.budget_bytes:
                measurement.status = Status.OVER_BUDGET
            elif measurement.peak_cache_bytes == 0:
                # The budget check would pass trivially if the sampler did not see the cache.
                measurement.status = Status.CACHE_NOT_FOUND
        return measurement
