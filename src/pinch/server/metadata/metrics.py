"""Converts a replica's view of the cluster to Prometheus metrics. docs/monitoring.md lists them."""

from collections import Counter
from collections.abc import Iterator
from typing import get_args

from prometheus_client import Metric
from prometheus_client.core import GaugeMetricFamily as Gauge

from pinch.model.messages import ClusterStatus, NodeState, RepairStatus
from pinch.server.metadata.store.interface import StoreState


def collect_replica_metrics(state: StoreState, status: ClusterStatus) -> Iterator[Metric]:
    """`status` is this replica's view, from its last probes. Without a quorum, it has none."""
    yield Gauge("pinch_metadata_serving", "1 if the replica is part of a quorum.", state.has_quorum)
    yield Gauge("pinch_metadata_leader", "1 if the replica's etcd member leads.", state.is_leader)
    if not state.has_quorum:
        return
    yield Gauge("pinch_groups", "Placement groups.", status.group_count)
    yield Gauge(
        "pinch_under_replicated_groups", "Groups that may lack a copy.", status.under_replicated_group_count
    )
    yield Gauge("pinch_migrating_groups", "Groups with a former owner.", status.migrating_group_count)
    counts = Counter(node.state for node in status.storage_nodes)
    nodes = Gauge("pinch_storage_nodes", "Storage nodes by state.", labels=["state"])
    for node_state in get_args(NodeState):
        nodes.add_metric([node_state], counts[node_state])
    yield nodes
    repair = status.repair or RepairStatus(0, 0, 0)
    yield Gauge("pinch_repair_remaining_bytes", "What nodes have yet to copy.", repair.remaining_bytes)
    yield Gauge("pinch_repair_bytes_per_second", "The rate of that copying.", repair.bytes_per_second)
    if audit := status.audit:
        yield Gauge("pinch_audit_timestamp_seconds", "The start of the last audit.", audit.started_at)
        yield Gauge("pinch_lost_chunks", "Chunks that no answering node has.", audit.lost_chunk_count)
        yield Gauge("pinch_single_copy_chunks", "Chunks with one copy.", audit.single_copy_chunk_count)
        yield Gauge(
            "pinch_unreadable_versions",
            "Versions with a lost chunk or manifest page.",
            sum(not item.is_readable for item in audit.damaged_versions),
        )
