"""A chunk counts as a copy, for the status and for an append, only with current evidence."""

import asyncio
import contextlib
import os
import shutil
import time
from pathlib import Path
from unittest.mock import Mock

import msgspec
import pytest
from click.testing import CliRunner

from pinch.cli import verify
from pinch.common.errors import ChunkUnavailableError, UnavailableError, UsageError
from pinch.common.transport.client import decode_message
from pinch.common.transport.tokens import TokenVerifier
from pinch.model.digest import CHUNK_BYTES, create_chunk_reference
from pinch.model.manifest import MAX_LEVEL, Entry, Page, PageReference, create_entry_key
from pinch.model.messages import CacheStatus, Chunk, CommitRequest, PublishRegistration
from pinch.model.protocol import AdmissionRequest
from pinch.server.node.settings import Enrollment, load_node_settings
from pinch.server.storage.chunk_store import ChunkStore
from pinch.server.storage.client import fetch_placement
from pinch.server.storage.inspection import TIMESTAMP_RESOLUTION_SECONDS, Inspector
from pinch.tools.cluster import launcher
from pinch.tools.cluster.administration import call_cluster
from pinch.tools.cluster.processes import find_process
from pinch.tools.cluster.provisioning import write_node_directory
from pinch.tools.datasets import replicas
from pinch.tools.publisher.derivation import Derivation
from pinch.tools.publisher.inherited import wait_for_inherited_chunks
from pinch.tools.publisher.uploader import Uploader
from tests.support.faults import (
    count_replicas,
    hide_damage_from_audit,
    list_chunks,
    replace_disk,
    update_settings,
    wait_for_node_state,
)
from tests.support.trees import create_random_files
from tests.support.waiting import TIMEOUT_SECONDS, wait_until
from tests.support.wire import call_metadata, create_range_path, send_request

FILES = create_random_files(20, 5000, 0)
DIGEST = create_chunk_reference(FILES["file-00007"]).digest


def corrupt_file(path):
    """Keep the size and the modification time."""
    status = path.stat()
    with path.open("r+b") as file:
        file.seek(-8, os.SEEK_END)
        file.write(b"corrupt!")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def truncate_file(path):
    os.truncate(path, 0)


def rot_file(path):
    corrupt_file(path)
    hide_damage_from_audit(path)


def fail_disk_probe(data_directory):
    """The node cannot write its probe any more, but its chunks stay readable."""
    (link_path := data_directory / "link").symlink_to(".")
    link_path.replace(data_directory / "probe")


def replace_with_directory(path):
    path.unlink()
    path.mkdir()
    (path / "notes").write_text("notes")


def replace_with_dangling_symlink(path):
    path.unlink()
    path.symlink_to("absent")


@contextlib.contextmanager
def block_inspection(cluster, version):
    """Stall the inspection of storage-0, which reads its record from a FIFO."""
    path = cluster.get_data_directory("storage-0") / "hashed" / version.dataset_id
    path.parent.mkdir(exist_ok=True)
    os.mkfifo(fifo_path := path.with_name("fifo"))
    descriptor = os.open(fifo_path, os.O_RDWR)
    fifo_path.replace(path)
    try:
        yield
    finally:
        path.unlink()
        os.close(descriptor)


def append_file(cluster, name, derivation=None, **options):
    return cluster.publish_files({"new": b"new"}, name, derivation=derivation or Derivation(), **options)


@pytest.mark.parametrize(
    ("damage_file", "verifies_base"),
    [
        (damage_file, verifies_base)
        for damage_file in (
            corrupt_file,
            truncate_file,
            replace_with_directory,
            replace_with_dangling_symlink,
        )
        for verifies_base in (False, True)
    ]
    + [(rot_file, True)],  # Only a hash finds damage below the file system.
)
def test_append_repairs_one_damaged_replica_and_refuses_two(create_cluster, damage_file, verifies_base):
    cluster = create_cluster(2)
    base = cluster.publish_files(FILES, "study")
    cluster.wait_until_healthy()
    damage_file(cluster.find_chunk_files(base.dataset_id, DIGEST)["storage-0"][0])
    version = append_file(cluster, "study", verifies_base=verifies_base)
    assert count_replicas(cluster, version, list_chunks(cluster, version)) == {2}
    cluster.kill_nodes(*cluster.storage_names)
    for (path,) in cluster.find_chunk_files(base.dataset_id, DIGEST).values():
        damage_file(path)
    cluster.start_nodes()
    with pytest.raises(ChunkUnavailableError, match="file-00007"):
        cluster.publish_files(
            {"other": b"other"}, "study", derivation=Derivation(), verifies_base=verifies_base
        )


def test_append_hashes_no_unchanged_file_and_the_scrub_finds_the_rot(create_cluster):
    def shorten_scrub_interval(settings):
        tuning = msgspec.structs.replace(settings.tuning, scrub_interval_seconds=1)
        return msgspec.structs.replace(settings, tuning=tuning)

    cluster = create_cluster(2)
    base = cluster.publish_files(FILES, "study")
    cluster.wait_until_healthy()
    (path,) = cluster.find_chunk_files(base.dataset_id, DIGEST)["storage-0"]
    content = path.read_bytes()
    rot_file(path)
    rotten_content = path.read_bytes()
    version = append_file(cluster, "study")
    assert path.read_bytes() == rotten_content != content
    cluster.kill_nodes("storage-0")
    update_settings(cluster, "storage-0", shorten_scrub_interval)
    cluster.start_nodes()
    chunks = list_chunks(cluster, version)
    wait_until(lambda: count_replicas(cluster, version, chunks) == {2}, "the scrub and the repair")


@pytest.mark.parametrize(
    "damage_file", [corrupt_file, truncate_file, replace_with_directory, replace_with_dangling_symlink]
)
def test_first_check_after_the_damage_names_the_file(create_cluster, damage_file):
    cluster = create_cluster(2)
    version = cluster.publish_files(FILES, "study")
    cluster.wait_until_healthy()
    for (path,) in cluster.find_chunk_files(version.dataset_id, DIGEST).values():
        damage_file(path)
    result = cluster.run_pinch("cluster", "status", "--check", check=False)
    assert result.returncode == 1 and "  file-00007\n" in result.stdout


def test_append_removes_a_lost_file_whose_name_is_not_utf8(create_cluster):
    cluster = create_cluster(2)
    base = cluster.publish_files({os.fsdecode(b"\xff"): FILES["file-00007"], "a": b"a"}, "study")
    for (path,) in cluster.find_chunk_files(base.dataset_id, DIGEST).values():
        path.unlink()
    derivation = Derivation(removed_paths=frozenset([b"\xff"]))
    assert append_file(cluster, "study", derivation).file_count == 2


def test_append_waits_for_the_repair_after_a_forced_removal(create_cluster, monkeypatch):
    async def wait_with_short_timeout(metadata, *arguments, **keywords):
        """Shorten the wait for the repair, but not the timeout of any request."""

        def send_with_long_timeout(*request, **options):
            return metadata.send_request(*request, **options | {"retry_seconds": TIMEOUT_SECONDS})

        client = Mock(send_request=send_with_long_timeout, addresses=metadata.addresses)
        return await wait_for_inherited_chunks(client, *arguments[:-1], 3, **keywords)

    monkeypatch.setattr(
        "pinch.tools.publisher.confirmation.wait_for_inherited_chunks", wait_with_short_timeout
    )
    cluster = create_cluster(3, repair_bytes_per_second=100)
    cluster.publish_files(create_random_files(60, 5000, 0), "study")
    cluster.kill_nodes("storage-2")
    cluster.run_pinch("node", "remove", "storage-2", "--force")
    assert cluster.get_status().under_replicated_group_count
    with pytest.raises(UnavailableError, match="placement groups await repair"):
        append_file(cluster, "study")


def test_forced_removal_keeps_a_silent_last_holder(create_cluster):
    cluster = create_cluster(4)
    files = create_random_files(60, 5000, 0)
    version = cluster.publish_files(files, "study")
    cluster.wait_until_healthy()
    cluster.kill_nodes("storage-3")
    # A failed disk makes its node dead without a failure timeout, which other nodes could miss under load.
    directory = cluster.get_data_directory("storage-2")
    fail_disk_probe(directory)
    (directory / "chunks").rename(directory / "unmounted")  # No chunk can be rescued.
    wait_for_node_state(cluster, "storage-2", "dead")
    cluster.kill_nodes("storage-2")
    (directory / "unmounted").rename(directory / "chunks")
    (directory / "probe").unlink()
    cluster.run_pinch("node", "remove", "storage-3", "--force")
    cluster.wait_for_status(
        lambda status: any("waiting for storage-2" in node.error for node in status.storage_nodes)
    )
    cluster.run_pinch("node", "drain", "storage-2")
    assert "may hold chunks" in cluster.run_pinch("node", "remove", "storage-2", check=False).stderr
    cluster.start_node("storage-2")
    wait_for_node_state(cluster, "storage-2", "drained")
    assert cluster.read_files(version.label) == files


def test_last_copy_is_rescued_from_a_failed_disk(create_cluster):
    def shorten_disk_timeout(settings):
        tuning = msgspec.structs.replace(settings.tuning, disk_timeout_seconds=3)
        return msgspec.structs.replace(settings, tuning=tuning)

    cluster = create_cluster(3, disk_timeout_seconds=TIMEOUT_SECONDS)
    version = cluster.publish_files(FILES, "study")
    (failed_name, _), (_, (other_path,)) = cluster.find_chunk_files(version.dataset_id, DIGEST).items()
    cluster.kill_nodes(failed_name)
    update_settings(cluster, failed_name, shorten_disk_timeout)
    cluster.start_nodes()
    cluster.wait_until_healthy()
    fail_disk_probe(cluster.get_data_directory(failed_name))
    wait_for_node_state(cluster, failed_name, "dead")
    cluster.wait_for_status(
        lambda status: not (status.migrating_group_count or status.audit.damaged_versions)
    )
    for name, (path,) in cluster.find_chunk_files(version.dataset_id, DIGEST).items():
        if name != failed_name:
            path.unlink()
    wait_until(lambda: cluster.get_status() and other_path.exists(), "the rescue")
    cluster.kill_nodes(failed_name)
    assert cluster.read_files(version.label) == FILES


@pytest.mark.parametrize("level_count", [MAX_LEVEL, MAX_LEVEL + 1])
def test_manifest_depth_is_limited(create_cluster, level_count):
    cluster = create_cluster(2)

    async def commit_version(metadata):
        body = await metadata.send_request("PUT", f"/v1/datasets/deep/publishes/{'0' * 32}")
        registration = decode_message(body, PublishRegistration)
        page, chunks = Page(2, [create_entry_key(b"")], [Entry(0o40755, 0, 0)], []), {}
        for _ in range(level_count):
            data = msgspec.msgpack.encode(page)
            root = PageReference(create_chunk_reference(data), 1)
            chunks[root.chunk] = Chunk(root.chunk, memoryview(data))
            page = Page(2, page.keys, [], [root])
        await Uploader(metadata, registration, TIMEOUT_SECONDS).upload_chunks(chunks)
        request = CommitRequest(root, 0, 0, registration.placement.epoch, registration.collection_epoch, 1)
        await metadata.send_request("POST", "/v1/datasets/deep/versions", request)

    if level_count > MAX_LEVEL:
        with pytest.raises(UsageError, match=f"more than {MAX_LEVEL} levels"):
            call_cluster(commit_version, cluster.config)
    else:
        call_cluster(commit_version, cluster.config)
        cluster.run_pinch("ls", "deep")
    cluster.wait_until_healthy()


def test_failing_task_shows_in_the_status_until_it_works_again(create_cluster):
    cluster = create_cluster(2, scrub_interval_seconds=0.2)
    path = cluster.get_data_directory("storage-0") / "scrub.json"
    cluster.kill_nodes("storage-0")
    path.unlink(missing_ok=True)
    path.mkdir()
    cluster.start_nodes()
    cluster.wait_for_status(lambda status: status.storage_nodes[0].task_failures)
    assert "storage-0: the background task run_scrub_pass" in cluster.run_pinch("cluster", "status").stdout
    path.rmdir()
    cluster.wait_for_status(lambda status: status.is_healthy and not status.storage_nodes[0].task_failures)


def test_verification_follows_chunks_that_move_meanwhile(create_cluster, monkeypatch):
    cluster = create_cluster(3)
    version = cluster.publish_files(FILES, "study")
    stale_placements = [call_cluster(fetch_placement, cluster.config)]
    cluster.run_pinch("node", "drain", "storage-0")
    wait_until(lambda: "storage-0" not in cluster.find_chunk_files(version.dataset_id), "the handoff")

    async def fetch_stale_placement_once(metadata):
        return stale_placements.pop() if stale_placements else await fetch_placement(metadata)

    monkeypatch.setattr(replicas, "fetch_placement", fetch_stale_placement_once)
    monkeypatch.setenv("PINCH_CONFIG", str(cluster.config_file))
    result = CliRunner().invoke(verify.command, ["study@1"])
    assert (result.exit_code, stale_placements) == (0, []), result.output


def test_cache_token_grants_no_chunks(create_cluster):
    cluster = create_cluster(2)
    version = cluster.publish_files(FILES, "study")
    message = CacheStatus("cache", "127.0.0.1:1", "east", 1 << 20)
    enrolled = decode_message(call_metadata(cluster.config, "POST", "/v1/caches", message)[1], Enrollment)
    directory = write_node_directory(cluster.directory, cluster.credentials, "added", "cache", "127.0.0.1:1")
    added = msgspec.toml.decode((directory / "node.toml").read_bytes())
    address, path = cluster.get_node("storage-0").address, f"/v1/chunks/{version.dataset_id}"
    for token in (enrolled.settings.token, added["token"]):
        for target in (f"{path}/write?epoch=1", f"{path}/fetch", "/v1/inventory"):
            assert send_request(cluster.config, address, "POST", target, [], token)[0] == 403
        target = create_range_path(version.dataset_id, version.root.chunk, 1)
        assert send_request(cluster.config, address, "GET", target, None, token)[0] == 403
        assert call_metadata(cluster.config, "GET", "/v1/revocations", token=token)[0] == 200


def test_append_examines_more_lost_files_than_the_status_names(create_cluster):
    cluster = create_cluster(2)
    files = {f"lost/{path}": content for path, content in create_random_files(150, 2100, 1).items()}
    base = cluster.publish_files(files | {"other/last": FILES["file-00007"]}, "study")
    for content in (*files.values(), FILES["file-00007"]):
        for (path,) in cluster.find_chunk_files(
            base.dataset_id, create_chunk_reference(content).digest
        ).values():
            path.unlink()
    with pytest.raises(ChunkUnavailableError, match="other/last"):
        append_file(cluster, "study", Derivation(removed_paths=frozenset([b"lost"])))
    assert (
        append_file(cluster, "study", Derivation(removed_paths=frozenset([b"lost", b"other"]))).file_count
        == 1
    )


def test_run_that_is_refused_for_a_lost_manifest_is_not_registered(create_cluster):
    cluster = create_cluster(2)
    version = cluster.publish_files(FILES, "study")
    cluster.wait_until_healthy()
    cluster.kill_nodes("metadata-0")
    for (path,) in cluster.find_chunk_files(version.dataset_id, version.root.chunk.digest).values():
        path.unlink()
    cluster.start_node("metadata-0")
    cluster.wait_until_reconciled()
    request, address = AdmissionRequest("study", "", "0" * 32, None), cluster.get_node("metadata-0").address
    assert send_request(cluster.config, address, "POST", "/v1/runs", request)[0] == 503
    cluster.run_pinch("delete", "study@1")


def test_replica_without_a_leader_is_not_healthy(create_cluster):
    cluster = create_cluster(2, embedded_metadata=False)
    cluster.wait_until_healthy()
    for process in find_process(cluster.get_node("metadata-2")).children():
        process.suspend()
    assert not cluster.wait_for_status(lambda status: status.metadata_replicas[2].detail).is_healthy


def test_check_finds_symlinks_whose_targets_have_disappeared(create_cluster, tmp_path):
    cluster = create_cluster(2)
    version = cluster.publish_files(FILES, "study")
    cluster.wait_until_healthy()
    (disk_path := tmp_path / "other-disk").mkdir()
    for name, (path,) in cluster.find_chunk_files(version.dataset_id, DIGEST).items():
        path.rename(disk_path / name)
        path.symlink_to(disk_path / name)
    changed_at = time.time()
    wait_until(lambda: time.time() > changed_at + TIMESTAMP_RESOLUTION_SECONDS, "a stable fingerprint")
    cluster.wait_until_healthy()
    disk_path.rename(tmp_path / "unmounted")
    result = cluster.run_pinch("cluster", "status", "--check", check=False)
    assert result.returncode == 1 and "  file-00007\n" in result.stdout
    (tmp_path / "unmounted").rename(disk_path)
    cluster.wait_until_healthy()


def test_directory_with_a_chunks_name_is_kept_and_fails_no_disk(tmp_path):
    store, dataset_id = ChunkStore(tmp_path), "0" * 32
    chunk = Chunk(create_chunk_reference(b"data"), memoryview(b"data"))
    path = Path(store.get_path(dataset_id, chunk.reference.digest.hex()))
    store.write_chunks(dataset_id, [chunk])
    replace_with_directory(path)
    assert store.read_chunk(dataset_id, chunk.reference.digest, is_direct=True) is None
    store.write_chunks(dataset_id, [chunk])
    assert store.read_chunk(dataset_id, chunk.reference.digest) == chunk
    replace_with_directory(path)
    store.delete_chunks(dataset_id, [chunk.reference])
    assert not path.exists() and len(list(tmp_path.glob("quarantine/*/notes"))) == 2


def test_start_succeeds_during_a_long_audit(create_cluster, monkeypatch):
    cluster = create_cluster(2)
    version = cluster.publish_files(FILES, "study")
    cluster.kill_nodes("storage-0")
    monkeypatch.setattr(launcher, "RECONCILE_WAIT_SECONDS", -1)
    with block_inspection(cluster, version):
        cluster.start_nodes()
        assert cluster.wait_for_status(lambda status: status.is_audit_running).storage_nodes
    cluster.wait_until_healthy()


def test_verification_during_a_drain_reports_only_chunks_that_lack_2_replicas(create_cluster):
    cluster = create_cluster(3, repair_bytes_per_second=1)
    version = cluster.publish_files(create_random_files(60, 5000, 0), "study")
    cluster.wait_until_healthy()
    cluster.run_pinch("node", "drain", "storage-0")
    assert "0 damaged, 0 missing" in cluster.run_pinch("verify", "study@1").stderr
    assert cluster.get_status().migrating_group_count
    for path in cluster.find_chunk_files(version.dataset_id)["storage-0"]:
        path.unlink(missing_ok=True)
    assert cluster.run_pinch("verify", "study@1", check=False).returncode == 1


def test_collection_continues_after_an_unreadable_manifest(create_cluster):
    cluster = create_cluster(2)
    damaged = cluster.publish_files(FILES, "first")
    deleted = cluster.publish_files(FILES, "second")
    cluster.publish_files({"other": b"other"}, "second")
    cluster.run_pinch("delete", deleted.label)
    cluster.kill_nodes(*cluster.metadata_names)
    for (path,) in cluster.find_chunk_files(damaged.dataset_id, damaged.root.chunk.digest).values():
        path.unlink()
    cluster.start_nodes()
    result = cluster.run_pinch("gc", check=False)
    assert result.returncode == 69 and "garbage remains in first" in result.stderr
    assert not cluster.find_chunk_files(deleted.dataset_id, DIGEST)
    assert len(cluster.find_chunk_files(damaged.dataset_id, DIGEST)) == 2


def test_catalog_that_awaits_its_restore_is_not_listed_as_empty(create_cluster):
    cluster = create_cluster(2)
    assert cluster.run_pinch("versions", "--json").stdout.strip() == "[]"
    cluster.publish_files(FILES, "study")
    cluster.kill_nodes("metadata-0")
    replace_disk(cluster, "metadata-0")
    (directory := cluster.get_data_directory("metadata-0")).mkdir()
    (directory / "bootstrap").touch()
    cluster.start_node("metadata-0")
    assert call_metadata(cluster.config, "GET", "/v1/datasets")[0] == 200
    result = cluster.run_pinch("versions", check=False)
    assert result.returncode == 69 and "pinch metadata restore" in result.stderr


def test_cache_token_is_issued_after_and_covered_by_revocations_of_its_name(create_cluster):
    cluster = create_cluster(2)
    message = CacheStatus("cache", "127.0.0.1:1", "east", 1 << 20)
    verifier = TokenVerifier(load_node_settings(cluster.directory / "nodes/storage-0", "storage").public_key)
    for _ in range(2):
        enrolled = decode_message(call_metadata(cluster.config, "POST", "/v1/caches", message)[1], Enrollment)
        token = enrolled.settings.token
        assert call_metadata(cluster.config, "GET", "/v1/revocations", token=token)[0] == 200
        result = cluster.run_pinch("token", "revoke", "--user", "cache")
        assert verifier.decode_token(token).token_id in result.stdout
        assert call_metadata(cluster.config, "GET", "/v1/revocations", token=token)[0] == 401


@pytest.mark.parametrize(("file_count", "file_size"), [(4097, 16), (64, CHUNK_BYTES), (65, CHUNK_BYTES)])
def test_append_finds_damage_that_leaves_the_status_unchanged(tmp_path, file_count, file_size):
    store, dataset_id = ChunkStore(tmp_path), "0" * 32
    contents = ((b"%d" % index).ljust(file_size) for index in range(file_count))
    store.write_chunks(
        dataset_id, (Chunk(create_chunk_reference(data), memoryview(data)) for data in contents)
    )
    digest = create_chunk_reference(b"0".ljust(file_size)).digest
    rot_file(Path(store.get_path(dataset_id, digest.hex())))
    asyncio.run(Inspector(store).hash_dataset(dataset_id, time.monotonic()))
    shutil.rmtree(store.root)
    assert store.list_quarantined_digests() == [digest]
