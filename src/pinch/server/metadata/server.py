"""A metadata replica."""

import asyncio
import logging
from functools import partial
from pathlib import Path

from pinch.common.errors import NotFoundError, PinchError, UnavailableError, UsageError
from pinch.common.system.files import sync_path
from pinch.common.transport.addresses import parse_address
from pinch.common.transport.client import HttpClient, connect_cluster
from pinch.common.transport.metrics import MetricSource
from pinch.common.transport.tasks import repeat_forever
from pinch.common.transport.tokens import TokenSigner, TokenVerifier
from pinch.model.chunk_request import RangeRequest
from pinch.server.metadata.admission_queue import AdmissionRate
from pinch.server.metadata.audit_client import AuditClient
from pinch.server.metadata.auditor import Auditor
from pinch.server.metadata.backup_endpoints import BackupEndpoints
from pinch.server.metadata.cache_endpoints import CacheEndpoints
from pinch.server.metadata.catalog import PLACEMENT_KEY, Catalog
from pinch.server.metadata.client import synchronize_clock
from pinch.server.metadata.cluster_endpoints import ClusterEndpoints
from pinch.server.metadata.dataset_endpoints import DatasetEndpoints
from pinch.server.metadata.deduplication import Deduplicator
from pinch.server.metadata.health import create_cluster_status
from pinch.server.metadata.live_trace_endpoints import LiveTraceEndpoints
from pinch.server.metadata.manifests import ManifestStore
from pinch.server.metadata.metrics import collect_replica_metrics
from pinch.server.metadata.monitor import Monitor
from pinch.server.metadata.placement_endpoints import PlacementEndpoints
from pinch.server.metadata.relay_endpoints import RelayEndpoints
from pinch.server.metadata.replication_endpoints import ReplicationEndpoints
from pinch.server.metadata.restores import UNCONFIRMED_PLACEMENT_KEY
from pinch.server.metadata.run_endpoints import RunEndpoints
from pinch.server.metadata.run_registry import RunRegistry
from pinch.server.metadata.store.embedded import EmbeddedStore
from pinch.server.metadata.store.interface import KeyValueStore
from pinch.server.metadata.store.replicated import EtcdStore
from pinch.server.metadata.store.settings import JoinHook, MemberSettings
from pinch.server.metadata.studies import StudyRegistry
from pinch.server.metadata.study_endpoints import StudyEndpoints
from pinch.server.metadata.token_endpoints import TokenEndpoints
from pinch.server.metadata.trace_endpoints import TraceEndpoints
from pinch.server.metadata.trace_store import TraceStore
from pinch.server.node.disk import DiskMonitor
from pinch.server.node.runner import BOOTSTRAP_FILE_NAME
from pinch.server.node.server import serve_routes
from pinch.server.node.settings import NodeSettings
from pinch.server.storage.checkpoint import CheckpointFile
from pinch.server.storage.chunk_store import ChunkStore
from pinch.server.storage.endpoints import ChunkEndpoints
from pinch.server.storage.epoch import EpochFence
from pinch.server.storage.metrics import collect_node_metrics
from pinch.server.storage.read_protocol import ReadProtocol
from pinch.server.storage.reader import ChunkReader

CLOCK_INTERVAL_SECONDS = 1
MANIFEST_CHECK_INTERVAL_SECONDS = 2
PACKING_INTERVAL_SECONDS = 2
RUN_EXPIRY_INTERVAL_SECONDS = 3600
STATE_POLL_SECONDS = 0.1
STORE_DIRECTORY_NAME = "store"

logger = logging.getLogger(__name__)


def create_store(
    settings: NodeSettings, directory: Path, http: HttpClient, before_join: JoinHook, bootstrap: bool
) -> KeyValueStore:
    etcd_addresses = {
        replica.name: replica.etcd_address for replica in settings.replicas if replica.etcd_address
    }
    if not etcd_addresses:
        if len(settings.replicas) != 1:
            raise UsageError("every replica needs an etcd_address, unless there is only one")
        return EmbeddedStore(directory)
    addresses = {replica.name: replica.address for replica in settings.replicas}
    member_settings = MemberSettings(
        name=settings.name,
        data_directory=directory,
        cluster_id=settings.cluster_id,
        peer_addresses=etcd_addresses,
        ca_certificate_file=settings.ca_certificate_file,
        certificate_file=settings.certificate_file,
        key_file=settings.key_file,
        listen_host=parse_address(settings.listen_address)[0] if settings.listen_address else None,
        recovery_renames={PLACEMENT_KEY: UNCONFIRMED_PLACEMENT_KEY},
    )
    return EtcdStore(
        member_settings,
        lambda name, path, body: http.send_request(addresses[name], "POST", path, body),
        before_join,
        bootstrap,
    )


def create_missing_error(store: KeyValueStore, request: RangeRequest) -> PinchError:
    """A majority stored each committed page, so one that every replica reports as absent is lost."""
    if store.get_state().phase == "serving":
        return NotFoundError("the replica does not have the page")
    return UnavailableError("the replica lacks the page and has not caught up")


async def finish_start(store: KeyValueStore, bootstrap_file: Path) -> None:
    while store.get_state().phase != "serving":
        await asyncio.sleep(STATE_POLL_SECONDS)
    logger.info("joined the quorum")
    if bootstrap_file.exists():
        bootstrap_file.unlink()
        sync_path(bootstrap_file.parent)


async def serve_metadata(settings: NodeSettings, bootstrap: bool, disk: DiskMonitor) -> None:
    """Serve until a failed disk has recovered."""
    data_directory = disk.data_directory
    if settings.signing_key is None:
        raise UsageError(f"the configuration of {settings.name} has no signing_key")
    verifier = TokenVerifier(settings.public_key)
    signer = TokenSigner(settings.signing_key, verifier.clock)
    peer_addresses = [replica.address for replica in settings.replicas if replica.name != settings.name]
    bootstrap_file = data_directory / BOOTSTRAP_FILE_NAME
    bootstrap = (bootstrap and not disk.failure_count) or bootstrap_file.exists()
    async with connect_cluster(settings.create_client_config()) as metadata:
        http = metadata.http
        await synchronize_clock(verifier.clock, http, peer_addresses)  # Before any token is judged.
        store = create_store(
            settings,
            data_directory / STORE_DIRECTORY_NAME,
            http,
            lambda: manifests.copy_peer_pages(),
            bootstrap,
        )
        catalog = Catalog(store, verifier.clock.get_time)
        fence = EpochFence(catalog.read_placement)
        pages = ChunkStore(data_directory, disk)
        manifests: ManifestStore = ManifestStore(pages, fence, http, peer_addresses, settings.tuning)
        traces = TraceStore(data_directory / "traces", settings.tuning)
        monitor = Monitor(catalog, fence, http, peer_addresses, settings)
        audit_client = AuditClient(http, lambda name: name in monitor.heartbeats, monitor.disk_failures)
        publisher_client = AuditClient(http, monitor.is_answering, monitor.disk_failures)
        auditor = Auditor(
            catalog, fence, manifests, audit_client, publisher_client, monitor.fetch_incarnations
        )
        replication = ReplicationEndpoints(catalog, fence, monitor, auditor)
        reader = ChunkReader(pages, verifier, partial(create_missing_error, store))
        registry = RunRegistry(store, catalog)
        admission_rate = AdmissionRate()
        trace_endpoints = TraceEndpoints(traces, http, peer_addresses, admission_rate)
        checkpoints = CheckpointFile(disk, fence, verifier)
        tokens = TokenEndpoints(settings, store, catalog, signer, verifier, http)
        live_trace_endpoints = LiveTraceEndpoints(http, peer_addresses)
        caches = CacheEndpoints(settings, tokens)
        deduplicator = Deduplicator(store, catalog.check_rollback)
        datasets = DatasetEndpoints(
            catalog, manifests, signer, http, metadata.addresses, replication.check_copies
        )
        studies = StudyRegistry(store, catalog, verifier.clock.get_time, settings.tuning.task_timeout_seconds)
        routes = [
            *deduplicator.get_routes(),
            *caches.get_routes(),
            *RunEndpoints(registry, fence, manifests, traces, signer, caches, admission_rate).get_routes(),
            *PlacementEndpoints(fence).get_routes(),
            *RelayEndpoints(fence, http, lambda name: name in monitor.heartbeats).get_routes(),
            *trace_endpoints.get_routes(),
            *live_trace_endpoints.get_routes(),
            *ChunkEndpoints(pages, reader, fence).get_routes(),
            *datasets.get_routes(),
            *StudyEndpoints(studies, catalog, signer, datasets.create_replicator).get_routes(),
            *ClusterEndpoints(settings, store, catalog, fence, monitor, auditor, http, caches).get_routes(),
            *replication.get_routes(),
            *BackupEndpoints(store, catalog, settings.cluster_id).get_routes(),
            *tokens.get_routes(),
        ]
        metric_sources: list[MetricSource] = [
            partial(collect_node_metrics, disk, fence, reader, verifier),
            monitor.slow_node_detector.collect_metrics,
            lambda: collect_replica_metrics(
                store.get_state(),
                create_cluster_status(
                    fence.placement, monitor.heartbeats, monitor.disk_failures, [], auditor.report
                ),
            ),
        ]
        async with serve_routes(
            settings,
            disk,
            verifier,
            map(tokens.require_lease, map(deduplicator.guard_route, routes)),
            partial(ReadProtocol, reader),
            metric_sources,
        ):
            await store.start()
            try:
                logger.info("serving %s on %s", data_directory, settings.address)
                disk.watch_directory(data_directory / STORE_DIRECTORY_NAME)
                await disk.run_until_failure(
                    [
                        finish_start(store, bootstrap_file),
                        monitor.run(),
                        monitor.slow_node_detector.run(),
                        auditor.run(),
                        tokens.run(),
                        repeat_forever(
                            partial(synchronize_clock, verifier.clock, http, peer_addresses),
                            CLOCK_INTERVAL_SECONDS,
                        ),
                        checkpoints.run(),
                        trace_endpoints.run(),
                        live_trace_endpoints.run(),
                        repeat_forever(
                            partial(manifests.verify_versions, catalog), MANIFEST_CHECK_INTERVAL_SECONDS
                        ),
                        repeat_forever(studies.packs.pack_studies, PACKING_INTERVAL_SECONDS),
                        repeat_forever(registry.expire_runs, RUN_EXPIRY_INTERVAL_SECONDS),
                        repeat_forever(deduplicator.expire_outcomes, RUN_EXPIRY_INTERVAL_SECONDS),
                    ]
                )
            finally:
                if not disk.failure:
                    await store.prepare_stop()
                await store.stop()  # With a failed disk, etcd must not vote.
            await traces.close()
            await disk.wait_for_recovery()
