"""Converts a node's state to Prometheus metrics. docs/monitoring.md lists them."""

import shutil
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import get_args

import msgspec
from prometheus_client import Metric
from prometheus_client.core import CounterMetricFamily as CounterFamily
from prometheus_client.core import GaugeMetricFamily as Gauge

from pinch.metadata.store.interface import StoreState
from pinch.model.messages import ClusterStatus, Heartbeat, NodeState
from pinch.storage.epoch import EpochFence
from pinch.storage.reader import ChunkReader
from pinch.transport.tokens import TokenVerifier


def collect_node_metrics(
    data_directory: Path, fence: EpochFence, reader: ChunkReader, verifier: TokenVerifier
) -> Iterator[Metric]:
    usage = shutil.disk_usage(data_directory)
    yield Gauge(
        "pinch_disk_size_bytes", "Used and free space, without reserved blocks.", usage.used + usage.free
    )
    yield Gauge("pinch_disk_free_bytes", "Free space on the data directory's file system.", usage.free)
    yield Gauge("pinch_placement_epoch", "The node's epoch.", fence.placement.epoch)
    yield Gauge("pinch_revocations", "Revoked tokens and users known here.", len(verifier.revocations))
    yield Gauge("pinch_read_waiting_responses", "Chunk reads in progress.", reader.active_response_count)
    for name, value in msgspec.structs.asdict(reader.statistics).items():
        suffix = name.replace("_count", "s")
        yield CounterFamily(f"pinch_read_{suffix}", f"Chunk reads: {suffix.replace('_', ' ')}.", value)


def collect_storage_metrics(heartbeat: Heartbeat) -> Iterator[Metric]:
    yield Gauge("pinch_reconciled_groups", "Groups that are complete here.", len(heartbeat.reconciled_groups))
    yield Gauge("pinch_damaged_groups", "Groups that may lack chunks here.", len(heartbeat.damaged_groups))
    yield Gauge(
        "pinch_quarantined_chunks", "Corrupt chunks awaiting repair.", heartbeat.quarantined_chunk_count
    )


def collect_replica_metrics(state: StoreState, status: ClusterStatus) -> Iterator[Metric]:
    """`status` is this replica's view, from its last probes. Without a quorum, it has none."""
    yield Gauge("pinch_metadata_serving", "1 if the replica is part of a quorum.", state.has_quorum)
    yield Gauge("pinch_metadata_leader", "1 if the replica's etcd member leads.", state.is_leader)
    if not state.has_quorum:
        return
    yield Gauge("pinch_groups", "Placement groups.", status.group_count)
    yield Gauge(
        "pinch_under_replicated_groups", "Groups without 2 known copies.", status.under_replicated_group_count
    )
    yield Gauge("pinch_migrating_groups", "Groups with a former owner.", status.migrating_group_count)
    counts = Counter(node.state for node in status.storage_nodes)
    nodes = Gauge("pinch_storage_nodes", "Storage nodes by state.", labels=["state"])
    for node_state in get_args(NodeState):
        nodes.add_metric([node_state], counts[node_state])
    yield nodes
