"""Storage nodes fail, return with damaged disks, join and leave. No chunk is lost or reported absent."""

import contextlib
import os

import pytest

from pinch.model.digest import CHUNK_BYTES, create_chunk_reference
from tests.support.faults import (
    Partition,
    count_replicas,
    create_small_disk_prefix,
    hide_damage_from_audit,
    list_chunks,
    read_in_background,
    repeat_in_background,
    replace_disk,
    save_disk,
    wait_for_exactly_two_replicas,
    wait_for_node_state,
)
from tests.support.trees import create_random_bytes, create_random_files
from tests.support.waiting import wait_until
from tests.support.wire import Run

FILES = create_random_files(60, 5000, 0) | {"large": create_random_bytes(CHUNK_BYTES + 5000, 0)}
LATER_FILES = create_random_files(40, 5000, 1)
FAILURE_TIMEOUT_SECONDS = 1


def wait_for_repair(cluster, name):
    wait_for_node_state(cluster, name, "dead")
    cluster.wait_for_status(
        lambda status: status.under_replicated_group_count == status.migrating_group_count == 0
    )


@pytest.mark.parametrize("fault", ["kill", "pause", "partition"])
def test_lost_node_is_replaced_and_rejoins(create_cluster, fault):
    cluster = create_cluster(4, failure_timeout_seconds=FAILURE_TIMEOUT_SECONDS)
    with contextlib.ExitStack() as stack:
        if fault == "partition":
            partition = stack.enter_context(contextlib.closing(Partition(cluster, "storage-1", True, True)))
            start_fault, end_fault = partition.is_connected.clear, partition.is_connected.set
        elif fault == "pause":
            start_fault, end_fault = (
                lambda: cluster.pause_node("storage-1"),
                lambda: cluster.resume_node("storage-1"),
            )
        else:
            start_fault, end_fault = lambda: cluster.kill_nodes("storage-1"), cluster.start_nodes
        version = cluster.publish_files(FILES)
        chunks = list_chunks(cluster, version)
        stack.enter_context(read_in_background(cluster, version, FILES))

        start_fault()
        later_version = cluster.publish_files(LATER_FILES)
        later_chunks = list_chunks(cluster, later_version)
        assert min(count_replicas(cluster, later_version, later_chunks, ["storage-1"])) >= 2
        wait_for_repair(cluster, "storage-1")
        assert min(count_replicas(cluster, version, chunks, ["storage-1"])) >= 2

        end_fault()
        cluster.wait_until_healthy()
        wait_for_exactly_two_replicas(cluster, version, chunks)
        wait_for_exactly_two_replicas(cluster, later_version, later_chunks)
        assert "storage-1" in cluster.find_chunk_files(later_version.dataset_id)
        assert cluster.read_files(later_version.label) == LATER_FILES


def test_node_cut_off_from_metadata_never_denies_a_newer_chunk(create_cluster):
    cluster = create_cluster(3, failure_timeout_seconds=FAILURE_TIMEOUT_SECONDS)
    with contextlib.closing(Partition(cluster, "storage-1", False, True)) as partition:
        name = cluster.publish_files({}).dataset_name
        cluster.wait_until_healthy()
        partition.is_connected.clear()
        cluster.run_pinch("gc", name, check=False)  # The next publish starts a new epoch.
        version = cluster.publish_files(LATER_FILES, name)
        run = Run(cluster.config, version.label)
        chunks = run.list_chunks()
        assert min(count_replicas(cluster, version, chunks, ["storage-1"])) >= 2
        assert {run.request_chunk(cluster.get_node("storage-1").address, chunk)[0] for chunk in chunks} == {
            503
        }


def test_nodes_are_lost_one_after_another(create_cluster):
    cluster = create_cluster(4, failure_timeout_seconds=FAILURE_TIMEOUT_SECONDS)
    version = cluster.publish_files(FILES)
    with read_in_background(cluster, version, FILES):
        for name in ("storage-0", "storage-3"):
            cluster.kill_nodes(name)
            replace_disk(cluster, name)
            wait_for_repair(cluster, name)
    assert count_replicas(cluster, version, list_chunks(cluster, version)) == {2}


@pytest.mark.parametrize("disk", ["empty", "rolled back"])
def test_returning_node_is_not_counted_and_denies_nothing_until_reconciled(create_cluster, tmp_path, disk):
    cluster = create_cluster(2)
    name = cluster.publish_files(FILES).dataset_name
    cluster.kill_nodes("storage-0")
    saved_disk = save_disk(cluster, "storage-0", tmp_path / "disk") if disk == "rolled back" else None
    cluster.start_nodes()
    version = cluster.publish_files(LATER_FILES, name)
    run = Run(cluster.config, version.label)
    chunks, pages = run.list_chunks(), set(run.manifest.iterate_pages())
    address = cluster.get_node("storage-0").address

    cluster.kill_nodes("storage-0", "storage-1")
    replace_disk(cluster, "storage-0", saved_disk)
    cluster.start_node("storage-0")
    status = cluster.wait_for_status(lambda status: status.storage_nodes[0].error)
    assert (status.storage_nodes[0].state, status.storage_nodes[0].reconciled_group_count) == (
        "reconciling",
        0,
    )
    assert status.under_replicated_group_count == status.group_count
    assert {run.request_chunk(address, chunk)[0] for chunk in chunks - pages} == {503}
    for page in pages:  # The audit restores manifest pages from the metadata replica, at any moment.
        http_status, verified_data = run.request_chunk(address, page)
        assert http_status == 503 or verified_data is not None

    cluster.start_node("storage-1")
    cluster.wait_until_healthy()
    cluster.kill_nodes("storage-1")
    assert run.read_files() == LATER_FILES
    assert cluster.read_files(f"{name}@1") == FILES
    assert run.request_chunk(address, create_chunk_reference(b"absent"))[0] == 404


def test_substitutes_wait_for_the_only_holder(create_cluster):
    """One owner loses its disk while the other is down. The group must not settle without the latter."""
    cluster = create_cluster(4, failure_timeout_seconds=FAILURE_TIMEOUT_SECONDS)
    version = cluster.publish_files(FILES)
    chunks = list_chunks(cluster, version)
    wait_for_exactly_two_replicas(cluster, version, chunks)
    cluster.kill_nodes("storage-0", "storage-1")
    replace_disk(cluster, "storage-0")
    cluster.start_node("storage-0")
    status = cluster.wait_for_status(
        lambda status: any("waiting for storage-1" in node.error for node in status.storage_nodes)
    )
    assert status.under_replicated_group_count > 0
    assert 0 in count_replicas(cluster, version, chunks, ["storage-1"])
    cluster.start_nodes()
    cluster.wait_until_healthy()
    assert cluster.read_files(version.label) == FILES
    wait_for_exactly_two_replicas(cluster, version, chunks)


def test_scrub_repairs_flipped_truncated_and_deleted_files(create_cluster):
    cluster = create_cluster(3, scrub_interval_seconds=0.5, reconcile_interval_seconds=1)
    version = cluster.publish_files(FILES)
    chunks = list_chunks(cluster, version)
    paths = cluster.find_chunk_files(version.dataset_id)["storage-0"]
    for path, offset in zip(paths, (0, 10, -1), strict=False):
        content = bytearray(path.read_bytes())
        content[offset] ^= 1
        with path.open("r+b") as file:
            file.write(content)
    os.truncate(paths[3], paths[3].stat().st_size - 1)
    os.truncate(paths[4], 0)
    paths[5].unlink()
    hide_damage_from_audit(paths[0])
    with read_in_background(cluster, version, FILES):
        wait_for_exactly_two_replicas(cluster, version, chunks)
        wait_until(
            lambda: paths[0].exists() and paths[0].read_bytes().startswith(b"PCH1"), "the header's repair"
        )
    cluster.wait_until_healthy()


def test_damaged_last_copy_is_reported_and_not_replicated(create_cluster):
    cluster = create_cluster(2)
    version = cluster.publish_files({"data": FILES["file-00000"]})
    chunk = create_chunk_reference(FILES["file-00000"])
    (path,) = cluster.find_chunk_files(version.dataset_id, chunk.digest)["storage-0"]
    good_content = path.read_bytes()
    cluster.kill_nodes("storage-1")
    replace_disk(cluster, "storage-1")
    path.write_bytes(good_content[:-1] + bytes([good_content[-1] ^ 1]))
    cluster.start_nodes()
    status = cluster.wait_for_status(lambda status: status.storage_nodes[0].quarantined_chunk_count == 1)
    assert not status.is_healthy
    assert "storage-1" not in cluster.find_chunk_files(version.dataset_id, chunk.digest)
    # Publishing the source again restores the chunk.
    cluster.publish_files({"data": FILES["file-00000"]}, version.dataset_name)
    cluster.wait_until_healthy()
    assert count_replicas(cluster, version, [chunk]) == {2}


def test_nodes_join_and_drain_under_reads_and_publishes(create_cluster):
    cluster = create_cluster(2)
    version = cluster.publish_files(FILES)
    published = [(version, FILES)]

    def publish_version():
        files = create_random_files(10, 5000, f"version {len(published)}")
        published.append((cluster.publish_files(files, version.dataset_name), files))

    with read_in_background(cluster, version, FILES), repeat_in_background(publish_version):
        cluster.start_nodes(4)
        for name in ("storage-0", "storage-1"):
            assert "drain it first" in cluster.run_pinch("node", "remove", name, check=False).stderr
            cluster.run_pinch("node", "drain", name)
        for name in ("storage-0", "storage-1"):
            wait_for_node_state(cluster, name, "drained")
            cluster.run_pinch("node", "remove", name)
            cluster.kill_nodes(name)

    assert [node.name for node in cluster.wait_until_healthy().storage_nodes] == ["storage-2", "storage-3"]
    assert [item.number for item, _ in published] == list(range(1, len(published) + 1))
    for item, files in published:
        assert count_replicas(cluster, item, list_chunks(cluster, item), ["storage-0", "storage-1"]) == {2}
        assert cluster.read_files(item.label) == files


def test_drained_node_keeps_its_chunks_while_the_target_disk_is_full(create_cluster):
    cluster = create_cluster(3)
    cluster.run_pinch("node", "drain", "storage-2")
    wait_for_node_state(cluster, "storage-2", "drained")
    version = cluster.publish_files(FILES)
    chunks = list_chunks(cluster, version)
    cluster.kill_nodes("storage-2")
    cluster.start_node("storage-2", create_small_disk_prefix(cluster, "storage-2", "1m"))
    cluster.run_pinch("node", "drain", "storage-2", "--cancel")
    cluster.run_pinch("node", "drain", "storage-0")

    status = cluster.wait_for_status(lambda status: "is full" in status.storage_nodes[2].error)
    assert status.storage_nodes[0].state == "draining"
    assert cluster.read_files(version.label) == FILES
    large_chunk = create_chunk_reference(FILES["large"][:CHUNK_BYTES])
    assert count_replicas(cluster, version, [large_chunk]) == {2}

    cluster.kill_nodes("storage-2")
    cluster.start_nodes()
    wait_for_node_state(cluster, "storage-0", "drained")
    cluster.wait_until_healthy()
    wait_until(lambda: "storage-0" not in cluster.find_chunk_files(version.dataset_id), "the handoff")
    assert count_replicas(cluster, version, chunks) == {2}


def test_surplus_chunk_is_deleted_only_after_both_owners_have_it(create_cluster):
    cluster = create_cluster(3)
    version = cluster.publish_files(FILES)
    chunks = list_chunks(cluster, version)
    former_digests = {path.name for path in cluster.find_chunk_files(version.dataset_id)["storage-2"]}
    cluster.kill_nodes("storage-2")
    cluster.run_pinch("node", "remove", "storage-2", "--force")
    cluster.wait_until_healthy()
    cluster.kill_nodes("storage-0", "storage-1")
    for name in ("storage-0", "storage-1"):
        replace_disk(cluster, name)
        cluster.start_node(name)
    cluster.wait_until_reconciled()

    cluster.start_node("storage-2")  # It holds no group, and the only copies of its chunks.
    wait_until(lambda: "storage-2" not in cluster.find_chunk_files(version.dataset_id), "the handoff")
    assert count_replicas(
        cluster, version, [item for item in chunks if item.digest.hex() in former_digests]
    ) == {2}


def test_forced_removal_of_a_destroyed_node_completes_repair(create_cluster):
    cluster = create_cluster(3)
    version = cluster.publish_files(FILES)
    cluster.kill_nodes("storage-0")
    assert cluster.get_status().under_replicated_group_count > 0
    cluster.run_pinch("node", "remove", "storage-0", "--force")
    cluster.wait_until_healthy()
    assert count_replicas(cluster, version, list_chunks(cluster, version), ["storage-0"]) == {2}


def test_stored_data_is_private_in_a_directory_that_all_can_read(create_cluster):
    cluster = create_cluster(2)
    cluster.kill_nodes("storage-0")
    replace_disk(cluster, "storage-0")
    directory = cluster.get_data_directory("storage-0")
    directory.mkdir(mode=0o755)
    cluster.start_node("storage-0", ["sh", "-c", 'umask 0; exec "$@"', "sh"])
    cluster.wait_until_healthy()
    cluster.publish_files({"file": bytes(5000)})
    assert {path.stat().st_mode & 0o077 for path in directory.glob("[!.]*")} == {0}
