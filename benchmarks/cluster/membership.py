"""Measures the CPU time that map changes cost in a large cluster on this machine.

DIRECTORY and LOG_DIRECTORY are those of benchmarks.cluster.nodes. Each phase takes 30 s. The cluster
loses one node and gains another.
"""

import contextlib
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import click
import psutil

from benchmarks.cluster.fixtures import PINCH_COMMAND
from benchmarks.cluster.nodes import find_node_processes, load_members
from pinch.common.transport.addresses import format_address, parse_address
from pinch.server.storage.client import fetch_placement
from pinch.tools.cluster.administration import call_cluster, fetch_status
from pinch.tools.cluster.provisioning import get_node_directory, load_credentials

PHASE_SECONDS = 30


def get_cpu_seconds(processes: list[psutil.Process]) -> float:
    return statistics.mean(sum(process.cpu_times()[:2]) for process in processes)


@click.command(help=__doc__)
@click.argument("directory", type=click.Path(exists=True, path_type=Path))
@click.argument("log_directory", type=click.Path(exists=True, path_type=Path))
def main(directory: Path, log_directory: Path) -> None:
    config = load_credentials(directory).create_admin_config()
    replicas = list(find_node_processes(log_directory, "metadata").values())
    killed_node, *nodes = find_node_processes(log_directory, "storage").values()

    @contextlib.contextmanager
    def measure_phase(name: str) -> Iterator[None]:
        epoch = call_cluster(fetch_placement, config).epoch
        replica_seconds, node_seconds = get_cpu_seconds(replicas), get_cpu_seconds(nodes)
        deadline = time.monotonic() + PHASE_SECONDS
        yield
        time.sleep(max(deadline - time.monotonic(), 0))
        replica_seconds, node_seconds = (
            get_cpu_seconds(replicas) - replica_seconds,
            get_cpu_seconds(nodes) - node_seconds,
        )
        status = call_cluster(fetch_status, config)
        print(
            f"{name}: {status.epoch - epoch} map changes, "
            f"{sum(node.state == 'dead' for node in status.storage_nodes)} dead, "
            f"{status.migrating_group_count} groups migrating; "
            f"CPU {replica_seconds:.2f} s a replica, {node_seconds * 1e3:.0f} ms a node",
            flush=True,
        )

    with measure_phase("idle"):
        pass
    with measure_phase("a fifth of the nodes paused for 25 s"):
        try:
            for node in nodes[::5]:
                node.suspend()
            time.sleep(25)
        finally:
            for node in nodes[::5]:
                node.resume()
    with measure_phase("one node killed"):
        killed_node.kill()
    host, port = parse_address(load_members(directory)[-1].address)
    with tempfile.TemporaryDirectory(dir=directory) as data_directory, contextlib.ExitStack() as stack:
        with measure_phase("one node added"):
            command = [*PINCH_COMMAND, "node", "add", directory, "added", format_address(host, port + 1)]
            subprocess.run(command, check=True, capture_output=True)
            command = [*PINCH_COMMAND, "storage", "serve", get_node_directory(directory, "added")]
            process = subprocess.Popen(
                [*command, "--data-directory", data_directory], stderr=subprocess.DEVNULL
            )
            stack.enter_context(process)
            stack.callback(process.terminate)
        for process in replicas:
            print(f"replica: {process.memory_info().rss >> 20} MiB resident, {process.num_fds()} descriptors")


if __name__ == "__main__":
    main()
