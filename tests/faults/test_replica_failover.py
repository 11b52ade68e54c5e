"""One metadata replica has a full disk, a damaged page or no working connection, or has moved."""

import asyncio
import contextlib
import errno
import socket
import time
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from pinch.common.errors import NotFoundError, ProtocolMismatchError, UnavailableError
from pinch.common.transport.client import connect_cluster
from pinch.common.transport.status import DiskFullError
from pinch.model.digest import create_chunk_reference
from pinch.model.messages import ChunkDamage, Inspection, ReplicationStatus
from pinch.server.metadata.audit_client import AuditClient
from pinch.server.metadata.catalog import DatasetRecord, DatasetSnapshot, VersionRecord
from pinch.server.metadata.dataset_endpoints import DatasetEndpoints
from pinch.server.metadata.deduplication import RequestGuard
from pinch.server.metadata.failure_detector import MIN_FAILED_PROBE_COUNT
from pinch.server.metadata.manifests import ManifestStore
from pinch.server.metadata.monitor import Monitor
from pinch.server.node.settings import Tuning, load_node_settings
from pinch.server.storage.chunk_store import ChunkStore
from pinch.server.storage.client import fetch_placement
from pinch.server.storage.epoch import EpochFence
from pinch.tools.publisher.inherited import wait_for_inherited_chunks
from tests.support.trees import create_random_files
from tests.support.waiting import TIMEOUT_SECONDS

FILES = create_random_files(3, 5000, 0)


@contextlib.asynccontextmanager
async def open_manifest_store(cluster, directory, version, **tuning):
    """Yield the parts of a further replica in this process, whose catalog has only `version`."""

    async def list_datasets():
        versions = {version.number: VersionRecord(version, 1)}
        return [DatasetSnapshot(version.dataset_name, 1, DatasetRecord(version.dataset_id), versions)]

    async with connect_cluster(cluster.config) as metadata:
        fence = EpochFence(lambda: fetch_placement(metadata))
        await fence.refresh_placement()
        store = ChunkStore(directory)
        yield SimpleNamespace(
            http=metadata.http,
            fence=fence,
            store=store,
            catalog=SimpleNamespace(list_datasets=list_datasets),
            manifests=ManifestStore(store, fence, metadata.http, [], Tuning(**tuning)),
        )


async def test_replica_with_a_full_disk_serves_a_page_but_never_claims_to_hold_it(cluster, tmp_path):
    def raise_disk_full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    version = await asyncio.to_thread(cluster.publish_files, FILES)
    async with open_manifest_store(cluster, tmp_path, version) as replica:
        replica.store.write_chunks = raise_disk_full
        page = await replica.manifests.get_root_page(version.dataset_id, version.root.chunk)
        assert create_chunk_reference(page) == version.root.chunk
        with pytest.raises(OSError, match="No space"):
            await replica.manifests.verify_versions(replica.catalog)


async def test_page_that_is_damaged_after_its_verification_is_repaired_without_a_reader(cluster, tmp_path):
    version = await asyncio.to_thread(cluster.publish_files, FILES)
    async with open_manifest_store(cluster, tmp_path, version, scrub_interval_seconds=1e-9) as replica:
        for _ in range(2):  # The first pass finds the page missing, which schedules a second one.
            await replica.manifests.verify_versions(replica.catalog)
        (path,) = tmp_path.glob(f"chunks/*/*/{version.root.chunk.digest.hex()}")
        content = path.read_bytes()
        path.write_bytes(content[::-1])
        await replica.manifests.verify_versions(replica.catalog)
        assert path.read_bytes() == content


@pytest.mark.parametrize("error_type", [NotFoundError, ProtocolMismatchError])
async def test_node_that_refuses_an_audit_has_confirmed_nothing(create_cluster, tmp_path, error_type):
    async def refuse_request(address, *arguments, **options):
        if address == cluster.get_node("storage-0").address:
            raise error_type(address)
        return await replica.http.send_request(address, *arguments, **options)

    cluster = await asyncio.to_thread(create_cluster, 2)
    version = await asyncio.to_thread(cluster.publish_files, FILES)
    async with open_manifest_store(cluster, tmp_path, version) as replica:
        placement = await replica.fence.refresh_placement()
        for http, count in ((replica.http, 2), (SimpleNamespace(send_request=refuse_request), 1)):
            client = AuditClient(http, lambda name: True, ())
            fingerprints = await client.fetch_fingerprints(placement, Inspection.STATUS, None)
            assert len(fingerprints.by_dataset[version.dataset_id]) == count
            assert fingerprints.is_complete == (count == 2)
            assert len(await client.hash_files(version.dataset_id, placement, time.monotonic())) == count


async def test_append_asks_another_replica_than_one_that_cannot_read_the_manifest():
    async def send_request(*arguments, **options):
        error = "No space left on device" if metadata.addresses[0] == "full" else ""
        return msgspec.msgpack.encode(
            ReplicationStatus(7, 0, ChunkDamage(), ChunkDamage(), True, error=error)
        )

    metadata = SimpleNamespace(addresses=["full", "healthy"], send_request=send_request)
    base = SimpleNamespace(dataset_name="study", number=1, label="study@1")
    assert (await wait_for_inherited_chunks(metadata, base, lambda path: True, 0)).epoch == 7


@pytest.mark.parametrize(
    ("error", "has_verdict"), [(UnavailableError, False), (NotFoundError, False), (None, True)]
)
async def test_replica_that_reaches_no_peer_declares_no_node_dead(cluster, error, has_verdict):
    changes = []

    async def list_responsive_nodes(*arguments, **options):
        if error:
            raise error("the peer")
        return msgspec.msgpack.encode([])

    async def record_change(change):
        changes.append(change(await fetch_placement(metadata)))

    async def probe_no_node(placement):
        return {}

    settings = load_node_settings(cluster.directory / "nodes/metadata-0")
    async with connect_cluster(cluster.config) as metadata:
        monitor = Monitor(
            SimpleNamespace(change_placement=record_change, rollback_checked=asyncio.Event()),
            EpochFence(lambda: fetch_placement(metadata)),
            SimpleNamespace(send_request=list_responsive_nodes),
            ["first", "second"],
            replace(settings, tuning=Tuning(failure_timeout_seconds=1e-6)),
        )
        monitor.probe_nodes = probe_no_node
        for _ in range(MIN_FAILED_PROBE_COUNT):
            await monitor._check_nodes()
    dead_names = {member.name for item in changes for member in item.members if not member.is_live}
    assert dead_names == (set(cluster.storage_names) if has_verdict else set())
    assert bool(changes) == has_verdict


def test_verify_and_gc_use_the_replicas_addresses_after_a_move(create_cluster, tmp_path):
    cluster = create_cluster(2, embedded_metadata=False)
    label = cluster.publish_files(FILES).label
    with socket.socket() as unused:  # It refuses connections, like the address that the replica has left.
        unused.bind(("127.0.0.1", 0))
        addresses = [*cluster.config.metadata_addresses[:2], f"127.0.0.1:{unused.getsockname()[1]}"]
        path = tmp_path / "earlier.toml"
        path.write_bytes(msgspec.toml.encode(replace(cluster.config, metadata_addresses=addresses)))
        for arguments in (["verify", label], ["gc"]):
            cluster.run_pinch(*arguments, environment={**cluster.environment, "PINCH_CONFIG": str(path)})


async def test_commit_waits_for_a_silent_replica_only_while_it_must():
    """The wait holds the dataset's lock. Of the two other replicas, one has a full disk at first."""
    full_addresses, has_failed, is_abandoned = {"second"}, asyncio.Event(), []

    async def send_request(address, *arguments, **options):
        if address == "silent":
            await asyncio.Event().wait()
        if address in full_addresses:
            has_failed.set()
            raise DiskFullError("the disk is full")
        return b""

    http = SimpleNamespace(send_request=send_request)
    endpoints = DatasetEndpoints(None, None, None, http, ["first", "second", "silent"], None)
    guard = RequestGuard(None, "", lambda: bool(is_abandoned))
    async with asyncio.timeout(TIMEOUT_SECONDS):
        task = asyncio.create_task(endpoints.replicate_manifest(None, guard, "0" * 32))
        await has_failed.wait()
        full_addresses.clear()
        await task

        full_addresses.add("second")
        is_abandoned.append(True)
        with pytest.raises(UnavailableError, match="disconnected"):
            await endpoints.replicate_manifest(None, guard, "0" * 32)
