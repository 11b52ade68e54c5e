"""A storage node."""

import asyncio
import logging
import math
import os
import random
import time
from functools import partial

from aiohttp import web
from msgspec.structs import replace

from pinch.common.errors import UnavailableError
from pinch.common.system.linux import create_memory_file
from pinch.common.transport.client import MetadataClient, connect_cluster
from pinch.common.transport.metrics import MetricSource
from pinch.common.transport.revocations import RevocationFollower
from pinch.common.transport.server import create_response, get_claims, get_integer_parameter, read_message
from pinch.common.transport.tasks import repeat_forever
from pinch.common.transport.tokens import TokenVerifier
from pinch.model.ownership import Placement
from pinch.model.topology import sample_independent_nodes
from pinch.server.node.disk import DiskMonitor
from pinch.server.node.server import serve_routes
from pinch.server.node.settings import NodeSettings
from pinch.server.storage.audit_endpoints import AuditEndpoints
from pinch.server.storage.block_store import BlockStore
from pinch.server.storage.checkpoint import Checkpoint, CheckpointFile
from pinch.server.storage.chunk_store import ChunkStore
from pinch.server.storage.crash_loop import record_start, record_stop
from pinch.server.storage.endpoints import ChunkEndpoints
from pinch.server.storage.epoch import EpochFence
from pinch.server.storage.hot_chunks import HotChunks
from pinch.server.storage.metrics import collect_node_metrics, collect_storage_metrics
from pinch.server.storage.placement_follower import PlacementFollower
from pinch.server.storage.read_protocol import ReadProtocol
from pinch.server.storage.reader import ChunkReader
from pinch.server.storage.reconciler import Reconciler
from pinch.server.storage.remote_cache import RemoteCache
from pinch.server.storage.rescue import RescueEndpoints
from pinch.server.storage.revocation_endpoints import RevocationEndpoints
from pinch.server.storage.scrubber import load_scrub_position, run_scrub_pass
from pinch.server.storage.space import measure_disk_space
from pinch.server.storage.speed_probe import create_speed_probe_route

CACHE_BYTES = 64 << 20  # Of memory, for other nodes' blocks.
CONNECTION_INTERVAL_SECONDS = 5
QUARANTINE_INTERVAL_SECONDS = 5
SPACE_INTERVAL_SECONDS = 1
LEASE_MARGIN_SECONDS = 50  # With the revocation interval, the minute for which an isolated node serves.
PLACEMENT_INTERVAL_SECONDS = 600  # For a node that was removed. Probes tell the others about new epochs.
# Retries at a rate that is fixed for each node would keep the replicas of a large cluster too
# busy to form a quorum (journal/control-plane.md).
BACKOFF_SECONDS_PER_NODE = 0.005

logger = logging.getLogger(__name__)


async def serve_storage(settings: NodeSettings, disk: DiskMonitor) -> None:
    """Serve until a failed disk has recovered. Serving stored chunks needs no metadata replica."""
    data_directory = disk.data_directory
    store = ChunkStore(data_directory, disk)
    probation_end = record_start(data_directory, settings.tuning.failure_timeout_seconds)
    main_task = asyncio.current_task()  # A signal cancels it.
    scrub_position = load_scrub_position(store)
    verifier = TokenVerifier(settings.public_key)
    machine_id, device_number = settings.resolve_machine_id(), data_directory.stat().st_dev

    def draw_backoff_seconds() -> float:
        node_count = len(checkpoints.get_checkpoint().placement.members)
        return random.uniform(0.5, 1.5) * node_count * BACKOFF_SECONDS_PER_NODE

    def get_request_count() -> int:
        return reader.statistics.request_count

    async with connect_cluster(settings.create_client_config()) as cluster:
        # All nodes ask at once after a change, so they spread over the replicas.
        addresses = random.sample(cluster.addresses, len(cluster.addresses))
        metadata = MetadataClient(cluster.http, addresses, draw_backoff_seconds)
        placements = PlacementFollower(metadata)

        async def fetch_placement() -> Placement:
            if not verifier.has_lease():  # A node that the replicas count as live can then serve.
                await revocations.fetch_revocations()
            return await placements.fetch_placement()

        fence = EpochFence(fetch_placement)
        reconciler = Reconciler(settings, store, fence, metadata.http, addresses, get_request_count)
        cache_descriptor = create_memory_file("pinch-cache")
        disk.resources.callback(os.close, cache_descriptor)
        cache = RemoteCache(
            BlockStore(cache_descriptor, CACHE_BYTES),
            metadata.http.tls_context,
            lambda: fence.placement.cluster_map,
        )
        hot_chunks = HotChunks(lambda: fence.placement.cluster_map)
        reader = ChunkReader(store, verifier, reconciler.create_missing_error, hot_chunks, cache)
        endpoints = ChunkEndpoints(store, reader, fence, reconciler.describe_group)
        checkpoints = CheckpointFile(disk, fence, verifier)

        def sample_peer_addresses() -> list[str]:
            members = checkpoints.get_checkpoint().placement.members
            return [
                item.address for item in sample_independent_nodes(members, settings.name, random.Random())
            ]

        def get_copy_count() -> int:
            placement = checkpoints.get_checkpoint().placement
            return placement.copy_count if placement.groups else 0

        interval_seconds = settings.tuning.revocation_interval_seconds
        revocations = RevocationFollower(
            metadata, verifier, sample_peer_addresses, interval_seconds + LEASE_MARGIN_SECONDS, get_copy_count
        )
        await revocations.fetch_missed_revocations()

        avoided_until = -math.inf  # Monotonic.

        async def record_avoidance(request: web.Request) -> web.Response:
            """The node keeps a publisher's report, so that all replicas see it, and see it expire."""
            nonlocal avoided_until
            get_claims(request).require_role("node")
            avoided_until = max(avoided_until, time.monotonic() + await read_message(request, float))
            return create_response()

        async def get_heartbeat(request: web.Request) -> web.Response:
            get_claims(request).require_role("node")
            await fence.reach_epoch(get_integer_parameter(request, "epoch"))
            if get_claims(request).role == "admin":
                watermark = get_integer_parameter(request, "watermark", 0)
                checkpoints.watermark = max(checkpoints.watermark, watermark)
            verifier.check_lease()  # A node that serves no read must not count as a copy.
            if time.monotonic() < probation_end:
                raise UnavailableError(f"{settings.name} has crashed repeatedly, and has not run for long")
            heartbeat = reconciler.create_heartbeat()
            return create_response(
                replace(
                    heartbeat,
                    machine_id=machine_id,
                    device_number=device_number,
                    epoch=fence.placement.epoch,
                    watermark=checkpoints.watermark,
                    is_avoided=time.monotonic() < avoided_until,
                )
            )

        async def get_cluster_map(request: web.Request) -> web.Response:
            if not fence.placement.groups:
                raise UnavailableError(f"{settings.name} has not received a cluster map")
            return create_response(fence.placement.cluster_map)

        async def get_checkpoint(request: web.Request) -> web.Response:
            """The placement is empty unless it is later than `epoch`."""
            get_claims(request).require_role("admin")
            checkpoint = checkpoints.get_checkpoint()
            is_later = checkpoint.placement.epoch > get_integer_parameter(request, "epoch")
            return create_response(
                checkpoint if is_later else Checkpoint(Placement(), checkpoint.revocations)
            )

        async def poll_placement() -> None:
            await asyncio.sleep(draw_backoff_seconds())
            await repeat_forever(fence.refresh_placement, PLACEMENT_INTERVAL_SECONDS)

        async def wait_for_stop() -> None:
            try:
                await asyncio.Event().wait()
            finally:
                if main_task and main_task.cancelling() and not disk.failure:
                    record_stop(data_directory)

        def require_lease(route: web.RouteDef) -> web.RouteDef:
            async def handle_request(request: web.Request) -> web.StreamResponse:
                get_claims(request)
                if not verifier.has_lease() and (epoch := get_integer_parameter(request, "epoch", 0)):
                    await fence.reach_epoch(epoch)  # After a start, that also obtains the lease.
                verifier.check_lease()
                return await route.handler(request)

            return web.route(route.method, route.path, handle_request, **route.kwargs)

        metric_sources: list[MetricSource] = [
            partial(collect_node_metrics, disk, fence, reader, verifier),
            lambda: collect_storage_metrics(reconciler.create_heartbeat(), fence.placement, scrub_position),
        ]
        routes = [
            *map(require_lease, [*endpoints.get_routes(), *endpoints.get_upload_routes()]),
            *AuditEndpoints(store).get_routes(),
            *RescueEndpoints(store, fence, metadata.http).get_routes(),
            *RevocationEndpoints(verifier, checkpoints).get_routes(),
            create_speed_probe_route(store),
            web.get("/v1/heartbeat", get_heartbeat),
            web.put("/v1/avoidance", record_avoidance),
            web.get("/v1/map", get_cluster_map),
            web.get("/v1/checkpoint", get_checkpoint),
        ]
        async with serve_routes(
            settings, disk, verifier, routes, partial(ReadProtocol, reader), metric_sources
        ):
            logger.info("serving %s on %s", data_directory, settings.address)
            if (seconds := probation_end - time.monotonic()) > 0:
                logger.warning("after repeated crashes, the node answers no probe for %.0f s", seconds)
            await disk.run_until_failure(
                [
                    reconciler.run(),
                    wait_for_stop(),
                    checkpoints.run(),
                    revocations.run(interval_seconds),
                    repeat_forever(
                        partial(cache.connect_to_partition, settings.name, settings.token),
                        CONNECTION_INTERVAL_SECONDS,
                    ),
                    poll_placement(),
                    repeat_forever(
                        partial(asyncio.to_thread, store.probe_random_chunk), disk.probe_interval_seconds
                    ),
                    repeat_forever(
                        partial(asyncio.to_thread, measure_disk_space, store), SPACE_INTERVAL_SECONDS
                    ),
                    repeat_forever(partial(run_scrub_pass, store, settings.tuning, scrub_position), 1),
                    repeat_forever(
                        partial(asyncio.to_thread, store.refresh_quarantine), QUARANTINE_INTERVAL_SECONDS
                    ),
                ]
            )
            revocation_task = asyncio.create_task(
                revocations.run(interval_seconds)
            )  # Chunks are still served.
            try:
                await disk.wait_for_recovery()
            finally:
                revocation_task.cancel()
