"""Runs a large cluster on a list of hosts, with many storage nodes on each.

\b
    python -m benchmarks.cluster.nodes provision CLUSTER --storage-nodes 1000 META1 META2 META3 HOST...
    # Copy CLUSTER to every host. On each:
    python -m benchmarks.cluster.nodes start CLUSTER THIS_HOST --data-directory DATA --log-directory LOGS &
    # Once, from anywhere:
    python -m benchmarks.cluster.nodes register CLUSTER
    export PINCH_CONFIG=CLUSTER/client.toml

Each node is a process with its own port and data directory. They are forked from one parent that has imported
the server, so they share its pages.
"""

import asyncio
import contextlib
import gc
import os
import signal
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import click
import msgspec
import psutil

from pinch.common.errors import UnavailableError
from pinch.common.transport.addresses import format_address, parse_address
from pinch.common.transport.client import MetadataClient
from pinch.model.ownership import Member
from pinch.server.metadata.server import serve_metadata
from pinch.server.metadata.store.settings import MEMBER_COUNT
from pinch.server.node.runner import run_node
from pinch.server.node.settings import NodeRole, Replica, Tuning, load_node_settings
from pinch.server.storage.server import serve_storage
from pinch.tools.cluster.administration import call_cluster, fetch_status
from pinch.tools.cluster.provisioning import (
    create_cluster_directory,
    get_node_directory,
    load_credentials,
    write_node_directory,
)

FIRST_CACHE_PORT = 6900
MEMBERS_FILE_NAME = "members.json"
DIRECTORY_ARGUMENT = click.argument("directory", type=click.Path(path_type=Path, resolve_path=True))


def provision_cluster(directory: Path, hosts: list[str], storage_node_count: int, first_port: int) -> None:
    port_counts: Counter[str] = Counter()

    def allocate_address(host: str) -> str:
        port_counts[host] += 1
        return format_address(host, first_port + port_counts[host] - 1)

    replicas = [
        Replica(f"metadata-{index}", allocate_address(host), allocate_address(host))
        for index, host in enumerate(hosts[:MEMBER_COUNT])
    ]
    storage_hosts = hosts[MEMBER_COUNT:]
    members = []
    for index in range(storage_node_count):
        host = storage_hosts[index % len(storage_hosts)]
        domain_index = storage_hosts.index(host) if len(set(storage_hosts)) > 1 else index
        members.append(Member(f"storage-{index}", allocate_address(host), f"domain-{domain_index}", True))
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    credentials = create_cluster_directory(directory, replicas, Tuning())
    with ThreadPoolExecutor(16) as threads:
        write_member = partial(write_node_directory, directory, credentials)
        list(threads.map(lambda member: write_member(member.name, "storage", member.address), members))
    (directory / MEMBERS_FILE_NAME).write_bytes(msgspec.json.encode(members))


def load_members(directory: Path) -> list[Member]:
    return msgspec.json.decode((directory / MEMBERS_FILE_NAME).read_bytes(), type=list[Member])


def find_node_processes(log_directory: Path, role: str) -> dict[str, psutil.Process]:
    processes = {}
    for path in sorted(log_directory.glob(f"{role}-*.pid")):
        with contextlib.suppress(psutil.NoSuchProcess):
            processes[path.stem] = psutil.Process(int(path.read_text()))
    return processes


def redirect_output(log_file: Path) -> None:
    """Send stdout and stderr to log_file, and write the process ID beside it."""
    with log_file.open("ab") as log:
        os.dup2(log.fileno(), 1)
        os.dup2(log.fileno(), 2)
    log_file.with_suffix(".pid").write_text(f"{os.getpid()}\n")


def serve_node(
    node_directory: Path, role: NodeRole, data_directory: Path, log_file: Path, listen_host: str | None
) -> None:
    redirect_output(log_file)
    settings = load_node_settings(node_directory, role)
    if listen_host:
        listen_address = format_address(listen_host, parse_address(settings.address)[1])
        settings = msgspec.structs.replace(settings, listen_address=listen_address)
    if role == "storage":
        run_node(settings, data_directory, partial(serve_storage, settings))
    else:
        run_node(settings, data_directory, partial(serve_metadata, settings, True))


async def wait_until_healthy(metadata: MetadataClient, timeout_seconds: float) -> None:
    deadline = time.monotonic() + timeout_seconds
    problem = "no metadata replica answered"
    while time.monotonic() < deadline:
        with contextlib.suppress(UnavailableError):
            status = await fetch_status(metadata, retry_seconds=30)
            if status.is_healthy:
                return
            states = Counter(node.state for node in status.storage_nodes)
            problem = f"epoch {status.epoch}, storage nodes {dict(states)}, {status.metadata_replicas}"
        await asyncio.sleep(1)
    raise click.ClickException(f"the cluster is not healthy after {timeout_seconds:g} s: {problem}")


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command("provision")
@DIRECTORY_ARGUMENT
@click.argument("hosts", nargs=-1)
@click.option("--storage-nodes", "storage_node_count", type=click.IntRange(2), required=True)
@click.option("--first-port", default=7000, show_default=True, help="Each host uses consecutive ports.")
def provision_nodes(
    directory: Path, hosts: tuple[str, ...], storage_node_count: int, first_port: int
) -> None:
    """Write every node's configuration. Needs no running node.

    The first three HOSTS run the metadata replicas, and the others share the storage nodes evenly. A host may
    be named twice. Each storage host is a failure domain; if there is only one, each node is.
    """
    if len(hosts) <= MEMBER_COUNT:
        raise click.UsageError(f"expected {MEMBER_COUNT} metadata hosts and at least 1 storage host")
    provision_cluster(directory, list(hosts), storage_node_count, first_port)


@main.command("start")
@DIRECTORY_ARGUMENT
@click.argument("host")
@click.option("--data-directory", type=click.Path(path_type=Path, resolve_path=True), required=True)
@click.option("--log-directory", type=click.Path(path_type=Path), required=True, help="NAME.log, NAME.pid")
@click.option("--listen-host", help="The address to bind, such as 0.0.0.0.  [default: HOST]")
@click.option("--only", "names", multiple=True, help="Start only this node, to restart it.")
def start_nodes(
    directory: Path,
    host: str,
    data_directory: Path,
    log_directory: Path,
    listen_host: str | None,
    names: tuple[str, ...],
) -> None:
    """Run the nodes of HOST, if it has any, until SIGTERM or SIGINT."""
    nodes = [(replica, "metadata") for replica in load_credentials(directory).replicas]
    nodes += [(member, "storage") for member in load_members(directory)]
    log_directory.mkdir(parents=True, exist_ok=True)
    gc.freeze()
    pids = set()
    for node, role in nodes:
        if parse_address(node.address)[0] == host and (not names or node.name in names):
            if not (pid := os.fork()):
                node_directory = get_node_directory(directory, node.name)
                log_file = log_directory / f"{node.name}.log"
                serve_node(node_directory, role, data_directory / node.name, log_file, listen_host)
                return
            pids.add(pid)
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(signal_number, lambda *_: [os.kill(pid, signal.SIGTERM) for pid in pids])
    while pids:
        pids.remove(os.wait()[0])


@main.command("cache")
@click.argument("index", type=int)
@click.argument("host")
@click.option("--data-directory", type=click.Path(path_type=Path), required=True)
@click.option("--log-directory", type=click.Path(path_type=Path), required=True, help="NAME.log, NAME.pid")
@click.option("--site", required=True)
@click.option("--size", default="4GiB", show_default=True)
def start_cache_node(
    index: int, host: str, data_directory: Path, log_directory: Path, site: str, size: str
) -> None:
    """Run the cache node cache-INDEX of the cluster in $PINCH_CONFIG."""
    log_directory.mkdir(parents=True, exist_ok=True)
    redirect_output(log_directory / f"cache-{index}.log")
    options = [f"--host={host}", f"--port={FIRST_CACHE_PORT + index}", f"--site={site}", f"--size={size}"]
    command = [sys.executable, "-m", "pinch", "cache", "serve", str(data_directory / f"cache-{index}")]
    os.execv(sys.executable, [*command, *options])


@main.command("register")
@DIRECTORY_ARGUMENT
@click.option("--timeout", "timeout_seconds", default=180, show_default=True)
def register_nodes(directory: Path, timeout_seconds: int) -> None:
    """Add all storage nodes in one change, and wait until the cluster is healthy."""

    async def register_members(metadata: MetadataClient) -> None:
        started_at = time.monotonic()
        await wait_for_replicas(metadata, timeout_seconds)
        members = load_members(directory)
        await metadata.send_request("POST", "/v1/nodes", members)
        click.echo(f"registered {len(members)} storage nodes after {time.monotonic() - started_at:.1f} s")
        await wait_until_healthy(metadata, timeout_seconds)
        click.echo(f"healthy after {time.monotonic() - started_at:.1f} s")

    call_cluster(register_members, load_credentials(directory).create_admin_config())


async def wait_for_replicas(metadata: MetadataClient, timeout_seconds: float) -> None:
    async with asyncio.timeout(timeout_seconds):
        while True:
            with contextlib.suppress(UnavailableError):
                await metadata.send_request("GET", "/v1/placement")
                return
            await asyncio.sleep(0.2)


if __name__ == "__main__":
    main()
