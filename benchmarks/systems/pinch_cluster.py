"""A Pinch cluster on the cluster side of an emulated link. Its directory is reused between invocations."""

import contextlib
import fcntl
import json
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from benchmarks.emulated_link import CLUSTER_ADDRESS, Link, create_link
from benchmarks.generate import VERSIONS, get_version_directory
from benchmarks.mix import build_environment

DATASET_NAME = "study"


class PinchCluster:
    def __init__(self, executable: Path, directory: Path, storage_node_count: int, link: Link) -> None:
        self.executable = executable
        self.directory = directory
        self.storage_node_count = storage_node_count
        self.link = link
        self.environment = {"PINCH_CONFIG": str(directory / "client.toml")}
        # Version of the generated dataset -> NAME@NUMBER in this cluster.
        self.references: dict[str, str] = {}

    def start(self) -> None:
        node_options = ["--storage-nodes", str(self.storage_node_count), "--host", CLUSTER_ADDRESS]
        self._run_pinch("cluster", "up", str(self.directory), *node_options)

    def stop(self) -> None:
        if (self.directory / "cluster.json").exists():
            self._run_pinch("cluster", "down", str(self.directory))

    def restart_without_traces(self) -> None:
        self.stop()
        for node in json.loads((self.directory / "cluster.json").read_text())["nodes"]:
            trace_directory = self.directory / node["data_directory"] / "traces"
            if node["role"] == "metadata" and trace_directory.exists():
                shutil.rmtree(trace_directory)
        self.start()

    def publish_directory(self, source: Path) -> str:
        """Publish source as the next version, and return its NAME@NUMBER."""
        return self._run_pinch("publish", str(source), DATASET_NAME).splitlines()[-1]

    def publish_versions(self, data_directory: Path) -> None:
        """Publish the versions that no earlier invocation has published."""
        marker_path = self.directory / "benchmark.json"
        dataset = json.loads((data_directory / "dataset.json").read_text())
        if marker_path.exists():
            marker = json.loads(marker_path.read_text())
            if marker["dataset"] != dataset:
                raise SystemExit(f"{self.directory} holds a dataset with {marker['dataset']}, not {dataset}")
            self.references = marker["references"]
        for version in VERSIONS:
            source = get_version_directory(data_directory, version)
            if source.exists() and str(version) not in self.references:
                self.start()
                start_time = time.perf_counter()
                reference = self.publish_directory(source)
                print(f"Published {reference} in {time.perf_counter() - start_time:.1f} s", file=sys.stderr)
                self.references[str(version)] = reference
                marker_path.write_text(json.dumps({"dataset": dataset, "references": self.references}))

    def _run_pinch(self, *arguments: str) -> str:
        command = [*self.link.cluster_prefix, str(self.executable), *arguments]
        environment = build_environment() | self.environment
        result = subprocess.run(command, env=environment, capture_output=True, text=True)
        if result.returncode:
            raise SystemExit(f"pinch {' '.join(arguments)} exited with {result.returncode}:\n{result.stderr}")
        return result.stdout


@contextlib.contextmanager
def open_cluster(
    executable: Path, directory: Path, storage_node_count: int, profile: str, data_directory: Path
) -> Iterator[PinchCluster]:
    """Yield a cluster that holds both versions, and stop its nodes on exit."""
    directory.parent.mkdir(parents=True, exist_ok=True)
    with open(f"{directory}.lock", "w") as lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise SystemExit(f"another benchmark is using the cluster directory {directory}") from None
        with create_link(profile, limit_by="port") as link:
            cluster = PinchCluster(executable, directory, storage_node_count, link)
            # Nodes that a killed invocation left running are in a namespace without a link.
            cluster.stop()
            try:
                cluster.publish_versions(data_directory)
                yield cluster
            finally:
                cluster.stop()
