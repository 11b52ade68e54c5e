"""The peers. Each run tries every configuration of a peer and keeps the fastest correct one."""

import dataclasses
import json
import shlex
import sys
from abc import abstractmethod
from pathlib import Path
from typing import Any

from benchmarks.mix import MIB, ZARR_ANALYSES
from benchmarks.systems import System
from benchmarks.systems.local import warm_page_cache
from benchmarks.systems.origin import ORIGIN_URL, Origin
from benchmarks.worker import Job, Measurement, Status, create_scratch_directory, measure_command

# rclone's disk cache grows past its limit, so it is a peer of its own.
RCLONE_CONFIGURATIONS = {
    "rclone": {
        "4M x 8 streams": "--buffer-size 0 --vfs-read-chunk-size 4M --vfs-read-chunk-streams 8",
        "512k": "--buffer-size 0 --vfs-read-chunk-size 512k",
        "defaults": "",
    },
    "rclone-cache": {
        "4M x 8 streams": "--vfs-cache-mode full --vfs-read-chunk-size 4M --vfs-read-chunk-streams 8",
        "1M x 8 streams": "--vfs-cache-mode full --vfs-read-chunk-size 1M --vfs-read-chunk-streams 8",
        "1M": "--vfs-cache-mode full --vfs-read-chunk-size 1M --buffer-size 0",
    },
}
# Peer -> configuration name -> keyword arguments of its class in peer_handles.py.
FILE_CONFIGURATIONS = {
    "fsspec": {
        "blockcache 4 MiB": {"cache_type": "blockcache", "block_size": 4 * MIB},
        "no cache": {"cache_type": "none", "block_size": 4 * MIB},
        "background 8 MiB": {"cache_type": "background", "block_size": 8 * MIB},
    },
    "remfile": {
        "defaults": {},
        "4 MiB minimum": {"_min_chunk_size": 4 * MIB},
        "8 threads": {"max_threads": 8, "_bytes_per_thread": MIB},
    },
}
ZARR_CONFIGURATIONS = {
    "fsspec": {"CacheStore": {"uses_cache": True}, "defaults": {}},
    "obstore": {"CacheStore": {"uses_cache": True}, "defaults": {}},
    "icechunk": {
        "CacheStore, split requests": {"uses_cache": True, "request_bytes": 256 * 1024},
        "split requests": {"request_bytes": 256 * 1024},
        "defaults": {},
    },
}


class Peer(System):
    def __init__(self, origin: Origin, name: str) -> None:
        self.origin = origin
        self.name = name
        self.previous_winners: dict[str, str] = {}
        # The names of the configurations to try; all if None.
        self.configuration_names: list[str] | None = None

    @abstractmethod
    def get_configurations(self, job: Job) -> dict[str, Any]: ...

    @abstractmethod
    def measure_configuration(self, job: Job, configuration: Any, scratch_directory: Path) -> Measurement: ...

    def select_configurations(self, job: Job) -> dict[str, Any]:
        return {
            name: configuration
            for name, configuration in self.get_configurations(job).items()
            if self.configuration_names is None or name in self.configuration_names
        }

    def can_run(self, job: Job) -> bool:
        return bool(self.select_configurations(job))

    def measure_job(self, job: Job) -> Measurement:
        configurations = self.select_configurations(job)
        warm_page_cache(job)
        measurements = []
        # An attempt is stopped once it is slower than the best so far, so the likely winner goes first.
        for name in sorted(
            configurations, key=lambda name: name != self.previous_winners.get(job.run.analysis)
        ):
            with create_scratch_directory(job.work_directory) as scratch_directory:
                measurement = self.measure_configuration(job, configurations[name], scratch_directory)
            measurement.configuration = name
            measurements.append(measurement)
            if measurement.status is Status.OK:
                job = dataclasses.replace(job, timeout_seconds=measurement.seconds)
        best = min(measurements, key=lambda attempt: (attempt.status is not Status.OK, attempt.seconds))
        best.attempts = {
            attempt.configuration: attempt.seconds if attempt.status is Status.OK else attempt.status
            for attempt in measurements
        }
        self.previous_winners[job.run.analysis] = best.configuration
        return best


class RcloneMount(Peer):
    def __init__(self, origin: Origin, name: str, executable: str) -> None:
        super().__init__(origin, name)
        self.executable = executable

    def get_configurations(self, job: Job) -> dict[str, str]:
        return RCLONE_CONFIGURATIONS[self.name]

    def measure_configuration(self, job: Job, configuration: str, scratch_directory: Path) -> Measurement:
        mount_point, cache_directory = scratch_directory / "mount", scratch_directory / "cache"
        mount_point.mkdir()
        mount_command = [
            *(self.executable, "mount", ":http:", str(mount_point), "--config", "", "--read-only"),
            *("--http-url", f"{ORIGIN_URL}/data/v{job.run.version}/", "--checkers", "32"),
            *("--dir-cache-time", "1h", "--attr-timeout", "1h", "--no-checksum"),
            *("--cache-dir", str(cache_directory), "--vfs-cache-max-size", f"{job.budget_bytes}B"),
            *configuration.split(),
        ]
        script = f"""
            {shlex.join(mount_command)} &
            until mountpoint -q {shlex.quote(str(mount_point))}; do kill -0 $! || exit 1; sleep 0.005; done
            {shlex.join(job.run.build_command(sys.executable, job.script_path, mount_point))}
        """
        # Without a limit, Go's collector lets the heap grow until the cgroup kills a process.
        environment = {"GOMEMLIMIT": f"{job.memory_limit_bytes * 5 // 16 // MIB}MiB"}
        command = ["sh", "-c", script]
        return measure_command(
            job, command, scratch_directory, self.origin.link, environment, cache_directory
        )


class HandlePeer(Peer):
    def get_configurations(self, job: Job) -> dict[str, dict[str, Any]]:
        configurations = ZARR_CONFIGURATIONS if job.run.analysis in ZARR_ANALYSES else FILE_CONFIGURATIONS
        return configurations.get(self.name, {})

    def measure_configuration(
        self, job: Job, configuration: dict[str, Any], scratch_directory: Path
    ) -> Measurement:
        argument = {
            "peer": self.name,
            "origin_url": ORIGIN_URL,
            "version": job.run.version,
            "budget_bytes": job.budget_bytes,
            "options": configuration,
        }
        location = f"python://benchmarks.peer_handles:create_handles?{json.dumps(argument)}"
        command = job.run.build_command(sys.executable, job.script_path, location)
        return measure_command(job, command, scratch_directory, self.origin.link)
