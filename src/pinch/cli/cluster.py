"""`pinch cluster`."""

import math
import shlex
import sys
import time
from pathlib import Path

import click

from pinch.cli._output import print_json, print_table
from pinch.cli._status import print_cluster_status, print_replicas
from pinch.common.config import ClientConfig, load_client_config
from pinch.common.errors import UnavailableError, UsageError
from pinch.common.system.files import lock_directory, report_file_errors
from pinch.common.system.interruption import interrupt_on_sigterm
from pinch.model.messages import ClusterStatus
from pinch.model.ownership import MAX_COPY_COUNT, MAX_NODE_COUNT, MIN_COPY_COUNT
from pinch.server.metadata.store.settings import MEMBER_COUNT
from pinch.server.node.settings import Tuning
from pinch.server.storage.client import fetch_placement
from pinch.tools.cluster.administration import call_cluster, probe_cluster
from pinch.tools.cluster.copies import change_copy_count
from pinch.tools.cluster.launcher import (
    DEFAULT_HOST,
    DEFAULT_STORAGE_NODE_COUNT,
    RECONCILE_WAIT_SECONDS,
    count_storage_nodes,
    start_cluster,
    stop_cluster,
)
from pinch.tools.cluster.monitoring import write_prometheus_files
from pinch.tools.cluster.provisioning import (
    CLIENT_CONFIG_FILE_NAME,
    check_replica_addresses,
    create_cluster_directory,
    create_replica,
    get_node_directory,
    rotate_keys,
)

STATUS_POLL_SECONDS = 0.5
DIRECTORY = click.Path(path_type=Path, file_okay=False)
COPY_COUNT = click.IntRange(MIN_COPY_COUNT, MAX_COPY_COUNT)


@click.group()
def command() -> None:
    """Create, start, stop and inspect a cluster."""


@command.command("up")
@click.argument("directory", type=DIRECTORY)
@click.option(
    "--storage-nodes",
    type=click.IntRange(MIN_COPY_COUNT, MAX_NODE_COUNT),
    help=f"Storage nodes; a larger number adds nodes.  [default: {DEFAULT_STORAGE_NODE_COUNT}]",
)
@click.option(
    "--host", help=f"The address to listen on; TLS is on unless it is loopback.  [default: {DEFAULT_HOST}]"
)
@click.option(
    "--embedded-metadata", is_flag=True, help="Use one SQLite replica instead of etcd: for throwaway data."
)
@click.option("--copies", type=COPY_COUNT, help=f"Copies of each chunk.  [default: {MIN_COPY_COUNT}]")
def start_local_cluster(
    directory: Path, storage_nodes: int | None, host: str | None, embedded_metadata: bool, copies: int | None
) -> None:
    """Create a cluster on this machine, or restart its stopped nodes. Returns when it is ready."""
    interrupt_on_sigterm()
    if copies and storage_nodes and storage_nodes < copies:
        raise UsageError(f"--copies {copies} needs at least {copies} storage nodes, not {storage_nodes}")
    cluster = start_cluster(directory, storage_nodes, host, embedded_metadata)
    if copies:
        config = load_client_config(directory / CLIENT_CONFIG_FILE_NAME)
        if copies < (current_count := call_cluster(fetch_placement, config).copy_count):
            raise UsageError(
                f"the cluster is up, and keeps {current_count} copies: "
                f"`pinch cluster set copies {copies}` lowers the count"
            )
        if copies > current_count:
            call_cluster(lambda metadata: change_copy_count(metadata, copies), config)
            _wait_for_status(config, RECONCILE_WAIT_SECONDS, 0)
    replica_count = sum(node.role == "metadata" for node in cluster.nodes)
    click.echo(
        f"pinch: {count_storage_nodes(directory, cluster)} storage nodes and "
        f"{replica_count} metadata replica(s) are up",
        err=True,
    )
    click.echo(f"export PINCH_CONFIG={shlex.quote(str(directory.resolve() / CLIENT_CONFIG_FILE_NAME))}")


@command.group("set")
def set_option() -> None:
    """Change a setting of the running cluster."""


@set_option.command("copies")
@click.argument("count", type=COPY_COUNT)
@click.option("--yes", is_flag=True, help="Do not ask for confirmation of a lower count.")
def set_copies(count: int, yes: bool) -> None:
    """Keep COUNT copies of each chunk, 2 or 3. Nodes copy or delete in the background."""
    config = load_client_config()
    if count < (current_count := call_cluster(fetch_placement, config).copy_count) and not yes:
        question = f"Delete one of each chunk's {current_count} copies? Two lost nodes can then lose data"
        click.confirm(question, abort=True, err=True)
    call_cluster(lambda metadata: change_copy_count(metadata, count), config)
    click.echo(
        f"pinch: the cluster keeps {count} copies: `pinch cluster status` shows the progress", err=True
    )


def _wait_for_status(
    config: ClientConfig, timeout_seconds: float, audit_timeout_seconds: float
) -> tuple[ClusterStatus, UnavailableError | None]:
    """Return the first healthy status, or the last one."""
    deadline, audit_deadline = time.monotonic() + timeout_seconds, time.monotonic() + audit_timeout_seconds
    while True:
        status, error = call_cluster(
            lambda metadata: probe_cluster(metadata, audit_deadline - time.monotonic()), config
        )
        if status.is_healthy or time.monotonic() >= deadline:
            return status, error
        time.sleep(STATUS_POLL_SECONDS + len(status.storage_nodes) / 100)


@command.command("down")
@click.argument("directory", type=DIRECTORY)
def stop_local_cluster(directory: Path) -> None:
    """Stop the cluster that `up` started. Its data stays in DIRECTORY."""
    stop_cluster(directory)


@command.command("create")
@click.argument("directory", type=DIRECTORY)
@click.option(
    "--metadata",
    "addresses",
    metavar="HOST:PORT",
    multiple=True,
    required=True,
    help=f"A metadata replica; pass {MEMBER_COUNT}. Its etcd member uses PORT + 1.",
)
def create_cluster(directory: Path, addresses: tuple[str, ...]) -> None:
    """Create the credentials and metadata configurations of a cluster on separate machines."""
    replicas = [create_replica(f"metadata-{index}", address) for index, address in enumerate(addresses)]
    if len(replicas) != MEMBER_COUNT:
        raise UsageError(f"pass --metadata {MEMBER_COUNT} times")
    check_replica_addresses(replicas)
    with lock_directory(directory):
        create_cluster_directory(directory, replicas, Tuning())
    print_table(
        ("NAME", "ADDRESS", "NODE DIRECTORY"),
        ((item.name, item.address, get_node_directory(directory, item.name)) for item in replicas),
    )


@command.command("rotate-keys")
@click.argument("directory", type=click.Path(path_type=Path, file_okay=False, exists=True))
@click.confirmation_option(
    prompt="Every node must then be installed again, and every token replaced. Continue?",
    help="Do not ask for confirmation.",
)
def rotate_cluster_keys(directory: Path) -> None:
    """Replace the CA, the token signing key and all certificates and tokens in DIRECTORY. The data stays.

    Stop every node first. Prints the node directories to install.
    """
    with lock_directory(directory), report_file_errors():
        for node_directory in rotate_keys(directory):
            click.echo(node_directory)


@command.command("status")
@click.argument("directory", type=DIRECTORY, required=False)
@click.option("--json", "as_json", is_flag=True, help="Print a JSON object.")
@click.option("--all", "show_all", is_flag=True, help="List every node, even in a large cluster.")
@click.option("--check", is_flag=True, help="Exit with status 1 unless the cluster is healthy.")
@click.option(
    "--wait",
    "wait_seconds",
    type=click.IntRange(0),
    metavar="SECONDS",
    help="Like --check, but first wait this long for the cluster to become healthy.",
)
def print_status(
    directory: Path | None, as_json: bool, show_all: bool, check: bool, wait_seconds: int | None
) -> None:
    """Probe every node of the cluster in DIRECTORY or $PINCH_CONFIG, and show under-replication.

    Without a quorum, shows only the metadata replicas, and exits with status 69.
    """
    config = load_client_config(directory and directory / CLIENT_CONFIG_FILE_NAME)
    audit_timeout_seconds = math.inf if check and wait_seconds is None else wait_seconds or 0
    status, error = _wait_for_status(config, wait_seconds or 0, audit_timeout_seconds)
    if as_json:
        print_json(status)
    elif error:
        print_replicas(status)
    else:
        print_cluster_status(status, show_all)
    if error:
        raise error
    if (check or wait_seconds is not None) and not status.is_healthy:
        sys.exit(1)


@command.command("monitoring")
@click.argument("output_directory", type=DIRECTORY)
def configure_monitoring(output_directory: Path) -> None:
    """Write a Prometheus configuration, alert rules, a metrics token and the list of nodes.

    Run it again after adding or removing nodes: it then replaces only targets.json.
    """
    config = load_client_config()
    with report_file_errors():
        target_count = call_cluster(
            lambda metadata: write_prometheus_files(metadata, config.ca_certificate, output_directory), config
        )
    click.echo(f"pinch: listed {target_count} nodes in targets.json", err=True)
    click.echo(output_directory / "prometheus.yml")
