"""A cache node."""

import asyncio
import logging
import os
from functools import partial
from random import Random

from pinch.common.errors import NotFoundError, UnavailableError, UsageError
from pinch.common.transport.addresses import parse_address
from pinch.common.transport.certificates import get_self_signed_fingerprint
from pinch.common.transport.client import connect_cluster
from pinch.common.transport.revocations import RevocationFollower
from pinch.common.transport.tasks import capture_error, repeat_forever
from pinch.common.transport.tls import requires_tls
from pinch.common.transport.tokens import TokenVerifier
from pinch.model.messages import CacheStatus
from pinch.model.topology import sample_independent_nodes
from pinch.server.node.disk import DiskMonitor
from pinch.server.node.server import serve_routes
from pinch.server.node.settings import NodeSettings
from pinch.server.storage.block_store import BlockStore
from pinch.server.storage.cached_io import CachedIO
from pinch.server.storage.chunk_store import ChunkStore
from pinch.server.storage.epoch import EpochFence
from pinch.server.storage.metrics import collect_node_metrics
from pinch.server.storage.placement_follower import PlacementFollower
from pinch.server.storage.read_protocol import ReadProtocol
from pinch.server.storage.reader import ChunkReader
from pinch.server.storage.remote_cache import RemoteCache

BLOCK_FILE_NAME = "blocks-1.bin"  # With the format version.
ANNOUNCEMENT_INTERVAL_SECONDS = 1
ANNOUNCEMENT_TIMEOUT_SECONDS = 3
PLACEMENT_INTERVAL_SECONDS = 2
REPLICA_INTERVAL_SECONDS = 5
# With the revocation interval, the 20 s in which a revocation applies. Refused readers use storage nodes.
LEASE_MARGIN_SECONDS = 10

logger = logging.getLogger(__name__)


def open_block_store(disk: DiskMonitor, size_bytes: int) -> BlockStore:
    path = disk.data_directory / BLOCK_FILE_NAME
    try:
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        disk.resources.callback(os.close, descriptor)
        if size_bytes > (available_bytes := disk.usage.free + os.fstat(descriptor).st_blocks * 512):
            raise UsageError(f"the size is {size_bytes} bytes, but {path} can have only {available_bytes}")
        return BlockStore(descriptor, size_bytes, CachedIO(disk.data_directory))
    except OSError as error:
        raise UsageError(f"cannot open {path}: {error}") from None


async def serve_cache(settings: NodeSettings, disk: DiskMonitor) -> None:
    """Serve until a failed disk has recovered."""
    if settings.site is None or settings.cache_bytes is None:
        raise UsageError(f"the configuration of {settings.name} needs site and cache_bytes")
    site, size_bytes = settings.site, settings.cache_bytes
    store, verifier = open_block_store(disk, size_bytes), TokenVerifier(settings.public_key)
    uses_tls = requires_tls(parse_address(settings.address)[0])
    fingerprint = get_self_signed_fingerprint(settings.certificate_file.read_bytes()) if uses_tls else b""
    async with connect_cluster(settings.create_client_config()) as metadata:
        fence = EpochFence(PlacementFollower(metadata).fetch_placement)
        interval_seconds = settings.tuning.revocation_interval_seconds
        revocations = RevocationFollower(
            metadata,
            verifier,
            lambda: [
                item.address for item in sample_independent_nodes(fence.placement.members, "", Random())
            ],
            interval_seconds + LEASE_MARGIN_SECONDS,
        )
        # The disk may be old, so no block is served before the current revocations are known.
        for fetch_state in (revocations.fetch_revocations, fence.refresh_placement):
            while isinstance(result := await capture_error(fetch_state()), UnavailableError):
                logger.warning("waiting for the metadata replicas: %s", result)
                await asyncio.sleep(PLACEMENT_INTERVAL_SECONDS)
            if isinstance(result, Exception):
                raise result
        reader = ChunkReader(
            ChunkStore(disk.data_directory, disk),
            verifier,
            lambda request: NotFoundError(f"{settings.name} is a cache node, and is no chunk's replica"),
            remote_cache=RemoteCache(store, metadata.http.tls_context, lambda: fence.placement.cluster_map),
        )

        async def announce_node(replica_index: int) -> None:
            """Each replica has its own task, so that a silent one delays no other."""
            address = sorted(metadata.addresses)[replica_index % len(metadata.addresses)]
            status = CacheStatus(
                settings.name, settings.address, site, size_bytes, store.used_bytes, fingerprint
            )
            await metadata.http.send_request(
                address, "PUT", "/v1/caches", status, timeout_seconds=ANNOUNCEMENT_TIMEOUT_SECONDS
            )

        collect_metrics = partial(collect_node_metrics, disk, fence, reader, verifier)
        async with serve_routes(
            settings, disk, verifier, [], partial(ReadProtocol, reader), [collect_metrics]
        ):
            logger.info("serving %s on %s for the site %s", disk.data_directory, settings.address, site)
            revocation_task = asyncio.create_task(revocations.run(interval_seconds))
            try:
                await disk.run_until_failure(
                    [
                        repeat_forever(fence.refresh_placement, PLACEMENT_INTERVAL_SECONDS),
                        repeat_forever(metadata.refresh_addresses, REPLICA_INTERVAL_SECONDS),
                        *(
                            repeat_forever(partial(announce_node, index), ANNOUNCEMENT_INTERVAL_SECONDS)
                            for index in range(len(metadata.addresses))
                        ),
                    ]
                )
                await disk.wait_for_recovery()
            finally:
                revocation_task.cancel()
