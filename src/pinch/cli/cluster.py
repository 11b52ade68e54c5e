"""`pinch cluster`."""

import shlex
import signal
import sys
from pathlib import Path

import click

from pinch.cli._tables import print_json, print_table
from pinch.cluster.administration import call_cluster, fetch_status
from pinch.cluster.files import lock_directory
from pinch.cluster.launcher import DEFAULT_HOST, DEFAULT_STORAGE_NODE_COUNT, start_cluster, stop_cluster
from pinch.cluster.provisioning import CLIENT_CONFIG_FILE_NAME, create_cluster_directory, get_node_directory
from pinch.cluster.settings import Replica, Tuning
from pinch.config import load_client_config
from pinch.errors import UsageError
from pinch.metadata.store.settings import MEMBER_COUNT
from pinch.model.names import format_size
from pinch.model.ownership import MAX_NODE_COUNT, REPLICA_COUNT
from pinch.transport.addresses import format_address, parse_address

DIRECTORY = click.Path(path_type=Path, file_okay=False)


@click.group()
def command() -> None:
    """Create, start, stop and inspect a cluster."""


@command.command("up")
@click.argument("directory", type=DIRECTORY)
@click.option(
    "--storage-nodes",
    type=click.IntRange(REPLICA_COUNT, MAX_NODE_COUNT),
    help=f"Storage nodes; a larger number adds nodes.  [default: {DEFAULT_STORAGE_NODE_COUNT}]",
)
@click.option(
    "--host", help=f"The address to listen on; TLS is on unless it is loopback.  [default: {DEFAULT_HOST}]"
)
@click.option(
    "--embedded-metadata", is_flag=True, help="Use one SQLite replica instead of etcd: for throwaway data."
)
def start_local_cluster(
    directory: Path, storage_nodes: int | None, host: str | None, embedded_metadata: bool
) -> None:
    """Create a cluster on this machine, or restart its stopped nodes. Returns when it is ready."""
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))
    cluster = start_cluster(directory, storage_nodes, host, embedded_metadata)
    storage_count = sum(node.role == "storage" for node in cluster.nodes)
    click.echo(
        f"pinch: {storage_count} storage nodes and "
        f"{len(cluster.nodes) - storage_count} metadata replica(s) are up",
        err=True,
    )
    click.echo(f"export PINCH_CONFIG={shlex.quote(str(directory.resolve() / CLIENT_CONFIG_FILE_NAME))}")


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
    replicas = []
    for index, (host, port) in enumerate(map(parse_address, addresses)):
        etcd_address = format_address(host, port + 1)
        parse_address(etcd_address)
        replicas.append(Replica(f"metadata-{index}", format_address(host, port), etcd_address))
    if (
        len({address for item in replicas for address in (item.address, item.etcd_address)})
        != 2 * MEMBER_COUNT
        or len(replicas) != MEMBER_COUNT
    ):
        raise UsageError(
            f"pass --metadata {MEMBER_COUNT} times, with no PORT or PORT + 1 used twice on a host"
        )
    with lock_directory(directory):
        create_cluster_directory(directory, replicas, Tuning())
    print_table(
        ("NAME", "ADDRESS", "NODE DIRECTORY"),
        ((item.name, item.address, get_node_directory(directory, item.name)) for item in replicas),
    )


@command.command("status")
@click.argument("directory", type=DIRECTORY, required=False)
@click.option("--json", "as_json", is_flag=True, help="Print a JSON object.")
@click.option("--check", is_flag=True, help="Exit with status 1 unless the cluster is healthy.")
def print_status(directory: Path | None, as_json: bool, check: bool) -> None:
    """Probe every node of the cluster in DIRECTORY or $PINCH_CONFIG, and show under-replication."""
    status = call_cluster(fetch_status, load_client_config(directory and directory / CLIENT_CONFIG_FILE_NAME))
    if as_json:
        print_json(status)
    else:
        click.echo(
            f"{'healthy' if status.is_healthy else 'degraded'}: epoch {status.epoch}, "
            f"{status.group_count} groups, {status.under_replicated_group_count} under-replicated, "
            f"{status.migrating_group_count} migrating\n"
        )
        print_table(
            ("METADATA", "ADDRESS", "STATE", "DETAIL"),
            (
                (item.name, item.address, item.phase, "leader" if item.is_leader else item.detail)
                for item in status.metadata_replicas
            ),
        )
        click.echo()
        print_table(
            ("STORAGE", "ADDRESS", "DOMAIN", "STATE", "RECONCILED", "FREE", "QUARANTINED", "DETAIL"),
            (
                (
                    node.name,
                    node.address,
                    node.failure_domain,
                    node.state,
                    f"{node.reconciled_group_count}/{node.group_count}",
                    "" if node.free_bytes is None else format_size(node.free_bytes),
                    node.quarantined_chunk_count,
                    node.error,
                )
                for node in status.storage_nodes
            ),
        )
    if check and not status.is_healthy:
        sys.exit(1)
