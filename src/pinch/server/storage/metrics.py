"""Converts a node's state to Prometheus metrics. docs/monitoring.md lists them."""

from collections.abc import Iterator

import msgspec
from prometheus_client import Metric
from prometheus_client.core import CounterMetricFamily as CounterFamily
from prometheus_client.core import GaugeMetricFamily as Gauge

from pinch.common.transport.tokens import TokenVerifier
from pinch.model.messages import Heartbeat
from pinch.model.ownership import Placement
from pinch.server.node.disk import DiskMonitor
from pinch.server.storage.epoch import EpochFence
from pinch.server.storage.reader import ChunkReader
from pinch.server.storage.scrubber import ScrubPosition


def collect_node_metrics(
    disk: DiskMonitor, fence: EpochFence, reader: ChunkReader, verifier: TokenVerifier
) -> Iterator[Metric]:
    usage = disk.usage
    yield Gauge("pinch_disk_failed", "1 from a disk failure until the recovery.", bool(disk.failure))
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
    if cache := reader.remote_cache:
        yield CounterFamily("pinch_read_cached_bytes", "Bytes served without a fill.", cache.hit_bytes)
        yield CounterFamily("pinch_read_forwarded_bytes", "Bytes fetched from replicas.", cache.filled_bytes)
        yield CounterFamily("pinch_cache_slot_errors", "Corrupt or failed slots.", cache.store.error_count)
        yield Gauge("pinch_cache_used_bytes", "The slots that hold a block.", cache.store.used_bytes)


def collect_storage_metrics(
    heartbeat: Heartbeat, placement: Placement, scrub: ScrubPosition
) -> Iterator[Metric]:
    index = placement.member_indexes.get(heartbeat.name)
    is_full = heartbeat.disk_space == "full" or (index is not None and placement.members[index].is_full)
    yield Gauge("pinch_disk_full", "1 while the node lacks space for new chunks.", is_full)
    yield Gauge(
        "pinch_scrub_start_timestamp_seconds", "The start of the latest scrub pass.", scrub.started_at
    )
    yield Gauge("pinch_reconciled_groups", "Groups that are complete here.", len(heartbeat.reconciled_groups))
    yield Gauge("pinch_damaged_groups", "Groups that may lack chunks here.", len(heartbeat.damaged_groups))
    yield Gauge(
        "pinch_quarantined_chunks", "Corrupt chunks awaiting repair.", heartbeat.quarantined_chunk_count
    )
