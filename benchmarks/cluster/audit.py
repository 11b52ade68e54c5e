"""Time and memory of the audit, for a synthetic manifest whose chunk files are empty hard links.

DIRECTORY needs two entries for each chunk: mount a tmpfs with `-o nr_inodes=0`.
"""

import math
import os
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import click
import msgspec
import psutil
from blake3 import blake3

from benchmarks.cluster.fixtures import create_cluster
from benchmarks.cluster.large_version import read_peak_mebibytes
from benchmarks.cluster.synthetic_version import LAYOUTS, locate_chunk
from pinch.model.messages import ClusterStatus
from pinch.model.ownership import Placement
from pinch.server.storage.client import fetch_placement
from pinch.server.storage.inspection import DIRECTORY_NAME, HashRecord
from pinch.tools.cluster.administration import call_cluster, fetch_versions, probe_cluster
from pinch.tools.cluster.launcher import start_cluster
from pinch.tools.cluster.processes import load_local_cluster, stop_processes

LINKS_PER_TASK = 30_000  # Two for each fit the link count of ext4.


def list_chunk_paths(
    directories: list[str], placement: Placement, layout: str, chunk_count: int, index: int
) -> list[str]:
    digest = blake3(b"%b %d" % locate_chunk(layout, chunk_count, index)).digest()
    return [
        f"{directories[owner]}/{digest[:1].hex()}/{digest.hex()}"
        for owner in placement.get_group(digest).owners
    ]


def create_links(list_paths: Callable[[int], list[str]], directory: Path, indexes: range) -> None:
    (target := directory / f"target-{indexes.start}").touch()
    for index in indexes:
        for path in list_paths(index):
            if index:
                os.link(target, path)
            else:  # This chunk gets deleted, which would change the ctime of all links.
                Path(path).touch()


@click.command()
@click.argument("directory", type=click.Path(exists=True, path_type=Path))
@click.argument("layout", type=click.Choice(LAYOUTS))
@click.argument("chunk_count", type=int)
@click.option("--storage-nodes", "node_count", default=16)
def main(directory: Path, layout: str, chunk_count: int, node_count: int) -> None:
    with create_cluster(directory, node_count) as (cluster, config, cluster_directory):
        command = [
            sys.executable,
            "-m",
            "benchmarks.cluster.synthetic_version",
            "study",
            layout,
            str(chunk_count),
        ]
        environment = {**os.environ, "PINCH_CONFIG": str(cluster_directory / "client.toml")}
        subprocess.run(command, env=environment, check=True)
        (version,) = call_cluster(lambda metadata: fetch_versions(metadata, "study"), config)
        placement = call_cluster(fetch_placement, config)
        storage_nodes = [node for node in cluster.nodes if node.role == "storage"]
        directories = [f"{node.data_directory}/chunks/{version.dataset_id}" for node in storage_nodes]
        stop_processes(node for node in cluster.nodes if node.role == "metadata")
        for path in (f"{parent}/{byte:02x}" for parent in directories for byte in range(256)):
            os.makedirs(path, exist_ok=True)
        list_paths = partial(list_chunk_paths, directories, placement, layout, chunk_count)
        tasks = (
            range(chunk_count)[start : start + LINKS_PER_TASK]
            for start in range(0, chunk_count, LINKS_PER_TASK)
        )
        with ProcessPoolExecutor(8) as pool:
            list(pool.map(partial(create_links, list_paths, cluster_directory), tasks))

        for node in storage_nodes:  # The files count as hashed, or the nodes would quarantine them.
            (path := Path(node.data_directory, DIRECTORY_NAME)).mkdir(exist_ok=True)
            (path / version.dataset_id).write_bytes(msgspec.json.encode(HashRecord(time.time())))

        def measure_status(
            label: str, condition: Callable[[ClusterStatus], object], action: Callable[[], object]
        ) -> None:
            storage = [psutil.Process(node.pid) for node in storage_nodes]
            started_at, cpu_seconds = time.monotonic(), sum(sum(node.cpu_times()[:2]) for node in storage)
            action()
            while not condition(
                call_cluster(partial(probe_cluster, audit_timeout_seconds=math.inf), config)[0]
            ):
                time.sleep(1)
            cpu_seconds = sum(sum(node.cpu_times()[:2]) for node in storage) - cpu_seconds
            pids = [
                node.pid for node in load_local_cluster(cluster_directory).nodes if node.role == "metadata"
            ]
            click.echo(
                f"{label}: {time.monotonic() - started_at:.2f} s; all storage nodes {cpu_seconds:.1f} CPU s; "
                f"largest replica {max(map(read_peak_mebibytes, pids))} MiB"
            )

        measure_status(
            "start of the replicas",
            lambda status: status.is_healthy,
            partial(start_cluster, cluster_directory),
        )
        measure_status("no change", lambda status: status.is_healthy, lambda: None)
        stop_processes([storage_nodes.pop()])
        measure_status(
            "restart of a storage node, whose own CPU time is left out",
            lambda status: status.is_healthy,
            partial(start_cluster, cluster_directory),
        )
        measure_status(
            "one chunk lost",
            lambda status: status.audit and status.audit.lost_chunk_count,
            lambda: [os.unlink(path) for path in list_paths(0)],
        )


if __name__ == "__main__":
    main()
