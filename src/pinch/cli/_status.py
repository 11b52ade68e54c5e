"""The cluster's status, for people."""

import datetime
import os
import time
from collections import Counter

import click

from pinch.cli._output import print_table, quote_path
from pinch.model.messages import AuditReport, CacheStatus, ClusterStatus, NodeStatus
from pinch.model.names import format_size
from pinch.model.studies import RESULT_LABEL_SUFFIX

MAX_NODE_ROW_COUNT = 20
MAX_WARNING_COUNT = 3
MAX_VERSION_COUNT = 10
MAX_PATH_COUNT = 20
STATES_BY_URGENCY = ("dead", "unreachable", "full", "reconciling", "draining", "drained", "live")


def print_cluster_status(status: ClusterStatus, show_all: bool) -> None:
    verdict = "healthy" if status.is_healthy else "unconfirmed" if status.is_audit_running else "degraded"
    click.echo(
        f"{verdict}: epoch {status.epoch}, "
        f"{status.group_count} groups, {status.under_replicated_group_count} under-replicated, "
        f"{status.migrating_group_count} migrating"
    )
    nodes = status.storage_nodes
    counts = Counter[str](node.state for node in nodes)
    states = ", ".join(f"{counts[state]} {state}" for state in STATES_BY_URGENCY if counts[state])
    click.echo(f"{len(nodes)} storage nodes: {states}" if nodes else "no storage nodes")
    click.echo(f"{status.copy_count} copies of each chunk are configured")
    if repair := status.repair:
        seconds = repair.remaining_seconds
        click.echo(
            f"copying between nodes at {format_size(repair.bytes_per_second)}/s: "
            f"about {format_size(repair.remaining_bytes)} left, "
            + ("time unknown" if seconds is None else f"{datetime.timedelta(seconds=seconds)} to go")
        )
    if not status.group_count:
        click.echo("publishing needs storage nodes in 2 failure domains: see `pinch node add --help`")
    if free_sizes := {node.name: node.free_bytes for node in nodes if node.free_bytes is not None}:
        fullest = min(free_sizes, key=free_sizes.__getitem__)
        disk_sizes = {
            node.name
            if node.device_number is None
            else (node.machine_id, node.device_number): node.free_bytes
            for node in nodes
            if node.free_bytes is not None
        }
        click.echo(
            f"{format_size(sum(disk_sizes.values()))} free on {len(disk_sizes)} file system(s); "
            f"{fullest} has the least, {format_size(free_sizes[fullest])}"
        )
    if full_names := [node.name for node in nodes if node.state == "full"]:
        click.echo(
            f"the disk is full on {', '.join(full_names[: None if show_all else MAX_NODE_ROW_COUNT])}: "
            "free space there, delete versions and run `pinch gc`, or add nodes"
        )
    for slow_node in status.slow_nodes[: None if show_all else MAX_NODE_ROW_COUNT]:
        click.echo(
            f"{slow_node.name} is slow: it took {slow_node.probe_seconds * 1000:.0f} ms to deliver 1 MiB, "
            f"and the median node {slow_node.median_seconds * 1000:.0f} ms. Check its disk, link and CPU"
        )
    for warning in status.warnings[: None if show_all else MAX_WARNING_COUNT]:
        click.echo(f"warning: {warning}")
    failures = [
        *(
            (replica.name, failure)
            for replica in status.metadata_replicas
            for failure in replica.task_failures
        ),
        *((node.name, failure) for node in nodes for failure in node.task_failures),
    ]
    for name, failure in failures[: None if show_all else MAX_NODE_ROW_COUNT]:
        click.echo(f"{name}: {failure}")
    if status.is_audit_running:
        click.echo("a new audit is still running: `--check` waits for it")
    _print_audit(status.audit, show_all)
    click.echo()
    print_replicas(status)
    if status.cache_nodes:
        click.echo()
        print_table(
            ("CACHE", "ADDRESS", "SITE", "STATE", "USED", "SIZE"), map(_format_cache, status.cache_nodes)
        )
    if len(nodes) > MAX_NODE_ROW_COUNT and not show_all:
        nodes = sorted(
            (node for node in nodes if node.state != "live" or node.quarantined_chunk_count or node.error),
            key=lambda node: (not node.quarantined_chunk_count, STATES_BY_URGENCY.index(node.state)),
        )[:MAX_NODE_ROW_COUNT]
    if nodes:
        click.echo()
        print_table(
            (
                "STORAGE",
                "ADDRESS",
                "DOMAIN",
                "MACHINE",
                "STATE",
                "RECONCILED",
                "FREE",
                "QUARANTINED",
                "DETAIL",
            ),
            map(_format_node, nodes),
        )
    if omitted_count := len(status.storage_nodes) - len(nodes):
        click.echo(f"\n{omitted_count} storage nodes are not listed: pass --all")


def print_replicas(status: ClusterStatus) -> None:
    print_table(
        ("METADATA", "ADDRESS", "STATE", "DETAIL"),
        (
            (item.name, item.address, item.phase, "leader" if item.is_leader else item.detail)
            for item in status.metadata_replicas
        ),
    )


def _print_audit(audit: AuditReport | None, show_all: bool) -> None:
    if audit is None:
        click.echo("the metadata replica has no result of an audit of the chunks")
        return
    click.echo(
        f"{audit.lost_chunk_count} chunks lost, {audit.single_copy_chunk_count} with one copy, "
        f"in the audit of {max(time.time() - audit.started_at, 0):.0f} s ago"
    )
    if audit.missing_third_copy_count:
        click.echo(f"{audit.missing_third_copy_count} chunks lack their third copy")
    for index, item in enumerate(audit.damaged_versions):
        max_path_count = None if show_all else MAX_PATH_COUNT if index < MAX_VERSION_COUNT else 0
        if item.error:
            click.echo(f"{item.version}: the manifest is unreadable: {item.error}")
        for state, damage in (("lost", item.lost), ("with one copy", item.single_copy)):
            if damage.chunk_count:
                click.echo(f"{item.version}: {damage.chunk_count} chunk(s) {state}")
                for path in damage.paths[:max_path_count]:
                    click.echo(f"  {quote_path(os.fsencode(path))}")
    if audit.damaged_versions:
        click.echo("`pinch verify NAME@VERSION` lists all of a version's bad replicas")
    if not all(item.is_readable for item in audit.damaged_versions):
        click.echo(
            "no node that answers has the lost chunks: bring the other nodes back, "
            "publish the source to the same dataset again, or delete the versions"
        )
    if any(item.version.endswith(RESULT_LABEL_SUFFIX) for item in audit.damaged_versions):
        click.echo("to replace an uncommitted result, run its task again, or discard it")


def _format_cache(node: CacheStatus) -> tuple[object, ...]:
    state = "live" if node.is_live else "unreachable"
    return (
        node.name,
        node.address,
        node.site,
        state,
        format_size(node.used_bytes),
        format_size(node.size_bytes),
    )


def _format_node(node: NodeStatus) -> tuple[object, ...]:
    return (
        node.name,
        node.address,
        node.failure_domain,
        node.machine_id,
        node.state,
        f"{node.reconciled_group_count}/{node.group_count}",
        "" if node.free_bytes is None else format_size(node.free_bytes),
        node.quarantined_chunk_count,
        node.error,
    )
