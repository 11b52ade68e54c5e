"""Times concurrent appends of 100 kB to one dataset, by forked publishers, over loopback."""

import multiprocessing
import os
import time
from pathlib import Path

import click
import psutil

from benchmarks.cluster.fixtures import create_cluster
from pinch.common.config import ClientConfig
from pinch.tools.publisher.derivation import Derivation
from pinch.tools.publisher.publish import publish_directory


def publish_file(config: ClientConfig, source: Path, name: str, derivation: Derivation | None) -> int:
    """Return the version's file count."""
    source.mkdir()
    (source / "result").write_bytes(os.urandom(100_000))
    os.environ["XDG_STATE_HOME"] = f"{source}-state"
    return publish_directory(config, source, name, process_count=1, derivation=derivation).version.file_count


@click.command()
@click.argument("directory", type=click.Path(exists=True, path_type=Path))
@click.argument("counts", type=int, nargs=-1, required=True)
def main(directory: Path, counts: tuple[int, ...]) -> None:
    """Start each of COUNTS publishers at once, and check that the last version has every file."""
    with create_cluster(directory, 4) as (cluster, config, cluster_directory):
        replicas = [psutil.Process(node.pid) for node in cluster.nodes if node.role == "metadata"]
        replicas += [child for process in replicas for child in process.children()]

        def measure_replica_seconds() -> float:
            return sum(sum(process.cpu_times()[:2]) for process in replicas)

        for trial, count in enumerate(counts):
            name = f"appends-{trial}"
            tasks = [
                (config, cluster_directory / f"{name}-{index}", name, Derivation(directory=b"%d" % index))
                for index in range(count)
            ]
            with multiprocessing.get_context("fork").Pool(count) as pool:
                pool.apply(publish_file, (config, cluster_directory / name, name, None))
                cpu_seconds, started_at = measure_replica_seconds(), time.monotonic()
                file_counts = pool.starmap(publish_file, tasks, chunksize=1)
                seconds, cpu_seconds = time.monotonic() - started_at, measure_replica_seconds() - cpu_seconds
            assert sorted(file_counts) == list(range(2, count + 2))
            print(f"{count} appends: {seconds:.1f} s; replicas {cpu_seconds:.1f} CPU s", flush=True)


if __name__ == "__main__":
    main()
