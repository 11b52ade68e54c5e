"""Starts and stops a cluster of processes on this machine."""

import asyncio
import contextlib
import ipaddress
import shlex
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from pinch.common.errors import ProtocolMismatchError, UnavailableError, UsageError
from pinch.common.system.files import lock_directory
from pinch.common.system.machine import read_machine_id
from pinch.common.transport.addresses import format_address
from pinch.common.transport.client import MetadataClient
from pinch.common.transport.tasks import gather_all
from pinch.model.messages import ClusterStatus
from pinch.model.ownership import UNREPORTED_CAPACITY, Member
from pinch.server.metadata.client import probe_replica
from pinch.server.metadata.store.process import find_etcd
from pinch.server.metadata.store.settings import MEMBER_COUNT
from pinch.server.node.settings import NodeRole, Replica, Tuning
from pinch.tools.cluster.administration import STATUS_TIMEOUT_SECONDS, call_cluster, fetch_status
from pinch.tools.cluster.ports import reserve_port
from pinch.tools.cluster.processes import (
    STATE_FILE_NAME,
    LocalCluster,
    LocalNode,
    find_process,
    get_log_file,
    list_configured_nodes,
    load_local_cluster,
    save_local_cluster,
    start_process,
    stop_processes,
)
from pinch.tools.cluster.provisioning import create_cluster_directory, load_credentials, write_node_directory

DEFAULT_HOST = "127.0.0.1"
DEFAULT_STORAGE_NODE_COUNT = 4
START_TIMEOUT_SECONDS = 180
MIN_SCAN_BYTES_PER_SECOND = 1 << 20  # The replicas compare their databases before they serve.
RECONCILE_WAIT_SECONDS = 5
POLL_SECONDS = 0.05
FAILURE_POLL_SECONDS = 0.2


def start_cluster(
    directory: Path,
    storage_node_count: int | None = None,
    host: str | None = None,
    embedded_metadata: bool = False,
    tuning: Tuning | None = None,
    port_reservations: contextlib.ExitStack | None = None,
) -> LocalCluster:
    """Create the cluster if needed, start its stopped nodes, and return once it accepts requests.

    A larger storage_node_count adds nodes. On failure, the nodes that this call started are stopped.
    port_reservations keeps other clusters off the new ports, even while a node is stopped, until it closes.
    """
    directory = directory.resolve()
    with lock_directory(directory), contextlib.ExitStack() as start_reservations:
        reservations = port_reservations or start_reservations

        def allocate_address(host: str) -> str:
            return format_address(host, reservations.enter_context(reserve_port(host)).getsockname()[1])

        if (directory / STATE_FILE_NAME).exists():
            cluster = load_local_cluster(directory)
            _check_options(directory, cluster, storage_node_count, host, embedded_metadata)
        else:
            cluster = _create_cluster(
                directory, host or DEFAULT_HOST, embedded_metadata, tuning or Tuning(), allocate_address
            )
            storage_node_count = storage_node_count or DEFAULT_STORAGE_NODE_COUNT
            save_local_cluster(directory, cluster)
        credentials = load_credentials(directory)
        for _ in range((storage_node_count or 0) - count_storage_nodes(directory, cluster)):
            numbers = [int(node.name.rpartition("-")[2]) for node in cluster.nodes if node.role == "storage"]
            node = _create_node(
                directory,
                f"storage-{max(numbers, default=-1) + 1}",
                "storage",
                allocate_address(cluster.host),
            )
            write_node_directory(directory, credentials, node.name, node.role, node.address)
            cluster.nodes.append(node)
        started: list[tuple[LocalNode, subprocess.Popen[bytes]]] = []
        try:
            cluster.is_starting = True
            save_local_cluster(directory, cluster)
            for node in list_configured_nodes(directory, cluster):
                if find_process(node) is None:
                    started.append(
                        (node, start_process(directory, node, bootstrap=not cluster.is_bootstrapped))
                    )
            cluster.is_starting = False
            save_local_cluster(directory, cluster)
            call_cluster(
                lambda metadata: _supervise_start(metadata, directory, cluster, started),
                credentials.create_admin_config(),
            )
            cluster.is_bootstrapped = True
        except BaseException:
            stop_processes(node for node, _ in started)
            raise
        finally:
            save_local_cluster(directory, cluster)
        return cluster


def stop_cluster(directory: Path) -> None:
    """Stop every node. The data stays."""
    load_local_cluster(directory)
    with lock_directory(directory):
        cluster = load_local_cluster(directory)
        stop_processes(cluster.nodes)
        for node in cluster.nodes:
            node.pid = None
        save_local_cluster(directory, cluster)


def count_storage_nodes(directory: Path, cluster: LocalCluster) -> int:
    return sum(node.role == "storage" for node in list_configured_nodes(directory, cluster))


def _create_node(directory: Path, name: str, role: NodeRole, address: str) -> LocalNode:
    return LocalNode(name, role, address, str(directory / "data" / name))


def _create_cluster(
    directory: Path,
    host: str,
    embedded_metadata: bool,
    tuning: Tuning,
    allocate_address: Callable[[str], str],
) -> LocalCluster:
    with contextlib.suppress(ValueError):
        if ipaddress.ip_address(host.strip("[]")).is_unspecified:
            raise UsageError(f"--host {host} is a wildcard: pass an address that workers can connect to")
    if not embedded_metadata:
        find_etcd()
    replicas = [
        Replica(
            f"metadata-{index}", allocate_address(host), None if embedded_metadata else allocate_address(host)
        )
        for index in range(1 if embedded_metadata else MEMBER_COUNT)
    ]
    create_cluster_directory(directory, replicas, tuning)
    return LocalCluster(
        host, [_create_node(directory, item.name, "metadata", item.address) for item in replicas]
    )


def _check_options(
    directory: Path,
    cluster: LocalCluster,
    storage_node_count: int | None,
    host: str | None,
    embedded_metadata: bool,
) -> None:
    existing_count = count_storage_nodes(directory, cluster)
    if host not in (None, cluster.host):
        raise UsageError(f"the cluster in {directory} was created with --host {cluster.host}")
    if embedded_metadata and sum(node.role == "metadata" for node in cluster.nodes) > 1:
        raise UsageError(f"the cluster in {directory} was created without --embedded-metadata")
    if storage_node_count is not None and storage_node_count < existing_count:
        raise UsageError(
            f"the cluster in {directory} has {existing_count} storage nodes: "
            "use `pinch node drain` to shrink it"
        )
    if any(not Path(node.data_directory).is_relative_to(directory) for node in cluster.nodes):
        raise UsageError(
            f"the cluster in {directory} was moved or copied: correct the paths in {STATE_FILE_NAME}"
        )


async def _supervise_start(
    metadata: MetadataClient,
    directory: Path,
    cluster: LocalCluster,
    started: list[tuple[LocalNode, subprocess.Popen[bytes]]],
) -> None:
    """Return once the cluster is ready, or raise as soon as a node has exited or cannot start its etcd."""
    ready = asyncio.create_task(_wait_until_ready(metadata, directory, cluster, len(started)))
    replicas = [node for node in cluster.nodes if node.role == "metadata"]
    try:
        while not (await asyncio.wait([ready], timeout=FAILURE_POLL_SECONDS))[0]:
            _check_processes(directory, started)
            probes = (probe_replica(metadata.http, node.name, node.address) for node in replicas)
            for node, status in zip(replicas, await gather_all(probes), strict=True):
                if status.is_failing:
                    raise UnavailableError(
                        f"{node.name} cannot start: {status.detail} (see {get_log_file(directory, node)})"
                    )
        _check_processes(directory, started)
        ready.result()
    finally:
        ready.cancel()


def _check_processes(directory: Path, started: list[tuple[LocalNode, subprocess.Popen[bytes]]]) -> None:
    for node, process in started:
        if (exit_status := process.poll()) is not None:
            log_file = get_log_file(directory, node)
            last_line = log_file.read_text(errors="replace").strip().rpartition("\n")[2]
            reason = last_line.removeprefix("pinch: ") if exit_status >= 0 else signal.strsignal(-exit_status)
            raise UnavailableError(f"{node.name} exited: {reason} (see {log_file})")


def compute_start_timeout(cluster: LocalCluster) -> float:
    size_bytes = 0
    for node in cluster.nodes:
        with contextlib.suppress(OSError):  # A replica that has started may be replacing its copy.
            paths = Path(node.data_directory).glob("store/*/member/snap/db")
            size_bytes += sum(path.stat().st_size for path in paths)
    return START_TIMEOUT_SECONDS + size_bytes / MIN_SCAN_BYTES_PER_SECOND


async def _wait_until_ready(
    metadata: MetadataClient, directory: Path, cluster: LocalCluster, started_count: int
) -> None:
    """Wait until every node answers, and briefly for them to reconcile, which may otherwise take long."""
    deadline = time.monotonic() + compute_start_timeout(cluster) + started_count
    reconcile_deadline = None
    nodes = list_configured_nodes(directory, cluster)
    while True:
        try:
            if new_nodes := [node for node in nodes if node.role == "storage" and not node.is_registered]:
                # A new cluster's nodes will report the same, so the placement does not change again.
                machine_id, usage = read_machine_id(), shutil.disk_usage(directory)
                capacity = ((usage.used + usage.free) >> 20) // len(new_nodes)
                if any(node.role == "storage" and node.is_registered for node in nodes):
                    capacity = UNREPORTED_CAPACITY
                members = [
                    Member(
                        node.name,
                        node.address,
                        node.name,
                        is_live=True,
                        machine_id=machine_id,
                        capacity_mebibytes=capacity,
                    )
                    for node in new_nodes
                ]
                # A replica drops the request at its deadline, and placing many nodes takes seconds.
                await metadata.send_request("POST", "/v1/nodes", members, retry_seconds=5 + len(members) / 10)
                for node in new_nodes:
                    node.is_registered = True
            # A replica delays its response while an audit runs, and the first may take hours.
            status = await fetch_status(metadata, STATUS_TIMEOUT_SECONDS + len(cluster.nodes) / 100)
            problem = _describe_unready_node(status, {node.name for node in nodes})
        except ProtocolMismatchError as error:
            command = f"pinch cluster down {shlex.quote(str(directory))}"
            remedy = f"`{command}` stops the nodes of the other release"
            raise ProtocolMismatchError(f"{error}. {remedy}") from None
        except UnavailableError as error:
            problem = str(error)
        if not problem:
            reconcile_deadline = reconcile_deadline or time.monotonic() + RECONCILE_WAIT_SECONDS
            if status.is_healthy or time.monotonic() > reconcile_deadline:
                return
        elif time.monotonic() > deadline:
            raise UnavailableError(f"the cluster did not start: {problem} (see {directory / 'logs'})")
        await asyncio.sleep(POLL_SECONDS)


def _describe_unready_node(status: ClusterStatus, names: set[str]) -> str:
    problems = [
        f"{replica.name} is {replica.phase}: {replica.detail}"
        for replica in status.metadata_replicas
        if not replica.has_quorum
    ] + [
        f"{node.name} is {node.state}"
        for node in status.storage_nodes
        if node.name in names and node.state in ("unreachable", "dead")
    ]
    return problems[0] if problems else ""
