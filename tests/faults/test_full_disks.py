"""Storage nodes on small file systems, which publishes, repair or other files fill."""

import contextlib
import errno
import itertools
import json
import os
import random
import shutil
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from checker.disks import LoopDisk, run_tool
from pinch.common.errors import UnavailableError
from pinch.common.transport.status import ConflictError, DiskFullError
from pinch.model.digest import CHUNK_BYTES
from pinch.tools.cluster.administration import call_cluster
from pinch.tools.cluster.collector import collect_garbage
from tests.faults.test_random_cluster_faults import ROUND_COUNT, SEED
from tests.faults.test_restore_faults import bootstrap_replicas, write_backup
from tests.support.faults import (
    count_replicas,
    list_chunks,
    read_in_background,
    repeat_in_background,
    wait_for_exactly_two_replicas,
    wait_for_node_state,
)
from tests.support.trees import create_random_bytes, create_random_files, write_tree
from tests.support.waiting import wait_until
from tests.support.wire import call_metadata, send_request

FILES = create_random_files(120, 20_000, 0) | {"large": create_random_bytes(CHUNK_BYTES + 5000, 0)}
LATER_FILES = create_random_files(120, 20_000, 1)
FULL_NAME = "storage-0"
IDLE_SECONDS = 4  # Several rounds of the nodes' measurements and of the replica's probes.


@pytest.fixture
def create_disks(create_cluster):
    """Return a function that starts a cluster with a tmpfs of the given options for each storage node."""
    with contextlib.ExitStack() as stack:

        def create(*disk_options, capacity_bytes=1 << 30, **options):
            """By default the nodes state equal capacities, so that a small disk gets a whole share."""
            cluster = create_cluster(len(disk_options), capacity_bytes=capacity_bytes, **options)
            cluster.kill_nodes(*cluster.storage_names)
            for name, disk_option in zip(cluster.storage_names, disk_options, strict=True):
                directory = cluster.get_data_directory(name)
                run_tool("mount", "-t", "tmpfs", "-o", f"size={disk_option}", "tmpfs", directory)
                stack.callback(run_tool, "umount", "--lazy", directory)
            stack.callback(lambda: cluster.kill_nodes(*cluster.storage_names))
            cluster.start_nodes()
            cluster.wait_until_healthy()
            return cluster

        yield create


def fill_disk(cluster, name):
    """Leave no free block, and return the file that takes the space."""
    path = cluster.get_data_directory(name) / "filler"
    with path.open("ab", buffering=0) as file:
        for size in (1 << 20, 1 << 10):
            with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
                while True:
                    file.write(bytes(size))
    return path


def wait_until_settled(cluster, states):
    """Wait until every chunk has two copies, nothing moves, and the nodes that `states` omits are live."""
    return cluster.wait_for_status(
        lambda status: (
            all(node.state == states.get(node.name, "live") for node in status.storage_nodes)
            and status.under_replicated_group_count == status.migrating_group_count == 0
            and status.audit is not None
            and not (status.is_audit_running or status.audit.damaged_versions)
        )
    )


def assert_placement_is_stable(cluster):
    epoch = cluster.get_status().epoch
    time.sleep(IDLE_SECONDS)
    assert cluster.get_status().epoch == epoch


def publish_around_full_node(cluster):
    """Return the files of a version from before FULL_NAME was full and of one from after, by version."""
    version = cluster.publish_files(FILES)
    fill_disk(cluster, FULL_NAME)
    return [(version, FILES), (cluster.publish_files(LATER_FILES), LATER_FILES)]


def assert_versions_are_intact(cluster, versions, excluded_names=()):
    for version, files in versions:
        assert cluster.read_files(version.label) == files
        assert min(count_replicas(cluster, version, list_chunks(cluster, version), excluded_names)) >= 2


@pytest.mark.parametrize("killed_name", ["storage-0", "storage-1", "storage-2"])
def test_version_published_around_a_full_node_survives_the_loss_of_any_node(create_disks, killed_name):
    cluster = create_disks("64m", "256m", "256m")  # No node is declared dead, so nothing is repaired.
    versions = publish_around_full_node(cluster)
    cluster.kill_nodes(killed_name)
    for version, files in versions:
        assert cluster.read_files(version.label) == files
        assert count_replicas(cluster, version, list_chunks(cluster, version)) == {2}


def test_full_node_is_reported_keeps_its_chunks_and_is_used_again(create_disks):
    cluster = create_disks("128m", "256m", "256m", "256m")
    version = cluster.publish_files(FILES)
    files_before = cluster.find_chunk_files(version.dataset_id)
    filler = fill_disk(cluster, FULL_NAME)
    with read_in_background(cluster, version, FILES):
        wait_until_settled(cluster, {FULL_NAME: "full"})
        result = cluster.run_pinch("cluster", "status", "--check", check=False)
        assert result.returncode == 1
        assert f"the disk is full on {FULL_NAME}: " in result.stdout
        for node in map(cluster.get_node, cluster.storage_names):
            metrics = send_request(cluster.config, node.address, "GET", "/metrics")[1]
            assert f"pinch_disk_full {float(node.name == FULL_NAME)}" in metrics.decode()
        later_version = cluster.publish_files(LATER_FILES)

        os.truncate(filler, filler.stat().st_size - (10 << 20))  # Over the reserve, but too little.
        assert_placement_is_stable(cluster)
        assert cluster.get_status().storage_nodes[0].state == "full"
        assert cluster.find_chunk_files(version.dataset_id) == files_before
        assert FULL_NAME not in cluster.find_chunk_files(later_version.dataset_id)

        filler.unlink()
        cluster.wait_until_healthy()
    for item in (version, later_version):
        wait_for_exactly_two_replicas(cluster, item, list_chunks(cluster, item))
    assert cluster.find_chunk_files(version.dataset_id)[FULL_NAME] == files_before[FULL_NAME]
    assert FULL_NAME in cluster.find_chunk_files(later_version.dataset_id)
    assert_versions_are_intact(cluster, [(version, FILES), (later_version, LATER_FILES)])


def test_concurrent_publishes_fill_unequal_disks_while_a_node_is_killed(create_disks):
    cluster = create_disks("24m", "40m", "400m", "400m", "400m", "400m", failure_timeout_seconds=5)
    trees = [create_random_files(24, 1 << 20, f"tree {index}") for index in range(8)]
    sources = [write_tree(cluster.directory / uuid.uuid4().hex, files) for files in trees]
    with ThreadPoolExecutor(4) as pool:
        futures = [
            pool.submit(cluster.run_pinch, "publish", source, f"study-{index}")
            for index, source in enumerate(sources)
        ]
        wait_for_node_state(cluster, FULL_NAME, "full")
        cluster.kill_nodes("storage-2")
        labels = [future.result().stdout.strip() for future in futures]
    cluster.wait_for_status(
        lambda status: (
            status.storage_nodes[2].state == "dead"
            and status.under_replicated_group_count == status.migrating_group_count == 0
        )
    )
    versions = [cluster.list_versions(label.partition("@")[0])[0] for label in labels]
    assert_versions_are_intact(cluster, zip(versions, trees, strict=True), ["storage-2"])
    assert_placement_is_stable(cluster)
    cluster.kill_nodes("storage-3")
    assert [cluster.read_files(label) for label in labels] == trees


@pytest.mark.parametrize("fills_during_repair", [False, True])
def test_repair_avoids_a_full_node(create_disks, fills_during_repair):
    cluster = create_disks("128m", "256m", "256m", "256m", failure_timeout_seconds=3)
    files = create_random_files(160, 400_000, 2)
    version = cluster.publish_files(files)
    own_files = cluster.find_chunk_files(version.dataset_id)[FULL_NAME]
    if fills_during_repair:  # More than the reserve is free, but less than the node's share of the repair.
        statistics = os.statvfs(directory := cluster.get_data_directory(FULL_NAME))
        (directory / "filler").write_bytes(bytes(statistics.f_bavail * statistics.f_frsize - (4 << 20)))
    else:
        fill_disk(cluster, FULL_NAME)
    cluster.kill_nodes("storage-1")
    wait_until_settled(cluster, {FULL_NAME: "full", "storage-1": "dead"})
    assert_versions_are_intact(cluster, [(version, files)], ["storage-1"])
    assert_placement_is_stable(cluster)
    assert set(own_files) <= set(cluster.find_chunk_files(version.dataset_id)[FULL_NAME])


def test_repair_makes_second_copies_before_third_ones(create_disks):
    """The two nodes with space can hold a second copy of every chunk, but neither can hold all chunks."""
    cluster = create_disks("96m", "96m", "92m", "92m", failure_timeout_seconds=3)
    files = create_random_files(800, 128 << 10, 6)
    version = cluster.publish_files(files)
    fill_disk(cluster, FULL_NAME)
    wait_until_settled(cluster, {FULL_NAME: "full"})
    chunks = list_chunks(cluster, version)
    cluster.kill_nodes("storage-1")
    wait_until(lambda: min(count_replicas(cluster, version, chunks, ["storage-1"])) == 2, "the second copies")
    assert cluster.read_files(version.label) == files


def test_chunks_of_a_full_node_are_repaired_after_its_death(create_disks):
    cluster = create_disks("64m", "256m", "256m", "256m", failure_timeout_seconds=3)
    versions = publish_around_full_node(cluster)
    cluster.kill_nodes(FULL_NAME)
    wait_until_settled(cluster, {FULL_NAME: "dead"})
    assert_versions_are_intact(cluster, versions, [FULL_NAME])


def test_append_verify_and_gc_work_beside_a_full_node(create_disks, tmp_path):
    cluster = create_disks("96m", "256m", "256m")
    version = cluster.publish_files(FILES, "study")
    cluster.publish_files(create_random_files(120, 500_000, 3), "obsolete")
    fill_disk(cluster, FULL_NAME)
    wait_until_settled(cluster, {FULL_NAME: "full"})
    source = write_tree(tmp_path / "source", LATER_FILES)
    result = cluster.run_pinch("publish", source, "study", "--base", "study@1", "--into", "later")
    assert result.stdout == "study@2\n"
    cluster.run_pinch("verify", "study@2")

    cluster.run_pinch("delete", "study@1")
    cluster.run_pinch("gc", "study")
    assert cluster.get_status().storage_nodes[0].state == "full"
    (appended_version,) = cluster.list_versions(version.dataset_name)
    files = FILES | {f"later/{path}": content for path, content in LATER_FILES.items()}
    assert_versions_are_intact(cluster, [(appended_version, files)])

    cluster.run_pinch("delete", "obsolete@1")
    cluster.run_pinch("gc", "obsolete")
    cluster.wait_until_healthy()
    assert_versions_are_intact(cluster, [(appended_version, files)])


def test_full_node_restarts_and_has_its_missing_chunks_copied_elsewhere(create_disks, tmp_path):
    cluster = create_disks("64m", "256m", "256m")
    versions = publish_around_full_node(cluster)
    version = versions[0][0]
    garbage_version = cluster.publish_files(create_random_files(40, 20_000, 4), "garbage")
    cluster.run_pinch("delete", garbage_version.label)
    cluster.kill_nodes(FULL_NAME, "storage-1")
    for path in cluster.find_chunk_files(version.dataset_id)[FULL_NAME][::2]:
        path.unlink()
    cluster.kill_nodes("storage-2")  # No audit asks for the repair of garbage.
    for path in cluster.find_chunk_files(garbage_version.dataset_id)["storage-2"]:
        path.unlink()
    fill_disk(cluster, FULL_NAME)
    cluster.start_nodes()
    wait_until_settled(cluster, {FULL_NAME: "full"})
    assert_versions_are_intact(cluster, versions)
    source = write_tree(tmp_path / "source", {"note": b"text"})
    cluster.run_pinch("publish", source, version.dataset_name, "--base", version.label)


@pytest.mark.parametrize("drained_name", [FULL_NAME, "storage-1"])
def test_drain_completes_beside_a_full_node(create_disks, drained_name):
    cluster = create_disks("64m", "256m", "256m", "256m")
    versions = publish_around_full_node(cluster)
    cluster.run_pinch("node", "drain", drained_name)
    wait_until_settled(cluster, {FULL_NAME: "full", drained_name: "drained"})
    cluster.run_pinch("node", "remove", drained_name)
    cluster.kill_nodes(drained_name)
    assert_versions_are_intact(cluster, versions, [drained_name])


def test_publish_fails_without_two_nodes_with_space_until_nodes_are_added(create_disks):
    cluster = create_disks("96m", "96m", "96m")
    files = create_random_files(120, 1 << 20, 5)
    version = cluster.publish_files(files)
    fill_disk(cluster, "storage-0")
    fill_disk(cluster, "storage-1")
    with pytest.raises(DiskFullError, match=r"cannot store chunks on 2 nodes.*disk of storage-[01] is full"):
        cluster.publish_files(LATER_FILES, "study")
    assert call_metadata(cluster.config, "GET", "/v1/datasets/study/versions")[0] == 404
    assert_versions_are_intact(cluster, [(version, files)])

    cluster.start_nodes(6)
    later_version = cluster.publish_files(LATER_FILES, "study")
    cluster.wait_until_healthy()  # The full nodes have handed half of their groups over.
    assert_versions_are_intact(cluster, [(version, files), (later_version, LATER_FILES)])


@pytest.mark.parametrize("copy_count", [2, 3])
def test_added_nodes_relieve_a_cluster_whose_disks_have_filled_in_turn(create_disks, copy_count):
    cluster = create_disks(*["160m"] * 6)
    old_names, new_names = cluster.storage_names[:4], cluster.storage_names[4:]
    for name in new_names:
        cluster.run_pinch("node", "drain", name)
    cluster.run_pinch("cluster", "set", "copies", copy_count)
    cluster.wait_until_healthy()
    files = create_random_files(3600 // copy_count, 128 << 10, 7)
    version = cluster.publish_files(files)
    for name in old_names:
        fill_disk(cluster, name)
        wait_for_node_state(cluster, name, "full")
    for name in new_names:
        cluster.run_pinch("node", "drain", "--cancel", name)
    cluster.wait_until_healthy()
    assert_versions_are_intact(cluster, [(version, files), (cluster.publish_files(FILES), FILES)])


def test_cluster_that_a_repair_has_filled_recovers_with_a_new_disk(create_disks):
    cluster = create_disks(*["200m"] * 4, failure_timeout_seconds=3)
    files = create_random_files(2600, 128 << 10, 8)
    version = cluster.publish_files(files)
    cluster.kill_nodes("storage-0")
    shutil.rmtree(cluster.get_data_directory("storage-0") / "chunks")
    cluster.wait_for_status(lambda status: sum(node.state == "full" for node in status.storage_nodes) == 3)
    cluster.start_node("storage-0")
    cluster.wait_until_healthy()
    assert_versions_are_intact(cluster, [(version, files), (cluster.publish_files(FILES), FILES)])


def test_third_copies_are_refused_if_they_do_not_fit_after_a_migration(create_disks):
    cluster = create_disks("200m", "200m", "60m", repair_bytes_per_second=1)
    cluster.run_pinch("node", "drain", "storage-2")
    cluster.wait_until_healthy()
    cluster.publish_files(create_random_files(560, 128 << 10, 9))
    cluster.run_pinch("node", "drain", "--cancel", "storage-2")
    result = cluster.run_pinch("cluster", "set", "copies", 3, check=False)
    assert result.returncode == 2 and "more on the disk of storage-2" in result.stderr


@pytest.mark.xfail(
    reason="N5: a substitute cannot say that a chunk is absent", raises=subprocess.TimeoutExpired
)
def test_lost_chunk_beside_a_full_node_fails_a_read_before_the_timeout(create_disks):
    cluster = create_disks("64m", "64m", "64m")
    version = cluster.publish_files({"file": create_random_bytes(5000, 0)})
    files = cluster.find_chunk_files(version.dataset_id)
    name = next(name for name, paths in files.items() if any(path.stat().st_size > 5000 for path in paths))
    fill_disk(cluster, name)
    wait_until_settled(cluster, {name: "full"})
    for path in (path for paths in files.values() for path in paths if path.stat().st_size > 5000):
        path.unlink()
    command = ["run", version.label, "--stall-timeout", 25, "--", "cat", "{data}/file"]
    assert cluster.run_pinch(*command, check=False, timeout=15).returncode == 69


def test_metadata_is_restored_beside_a_full_node(create_disks, tmp_path):
    cluster = create_disks("64m", "256m", "256m", embedded_metadata=False)
    versions = [(cluster.publish_files(FILES), FILES)]
    backup_file = write_backup(cluster, tmp_path)  # Its placement names no substitute.
    fill_disk(cluster, FULL_NAME)
    unlisted_version = cluster.publish_files(LATER_FILES, versions[0][0].dataset_name)
    bootstrap_replicas(cluster, cluster.metadata_names)
    cluster.run_pinch("metadata", "restore", backup_file)
    wait_until_settled(cluster, {FULL_NAME: "full"})
    versions.append((cluster.publish_files(LATER_FILES, unlisted_version.dataset_name), LATER_FILES))
    assert_versions_are_intact(cluster, versions)


def test_versions_survive_random_faults_while_disks_fill_and_empty(create_disks):
    """PINCH_FAULT_ROUNDS and PINCH_FAULT_SEED give a longer or different schedule."""
    cluster = create_disks(*["128m"] * 5, failure_timeout_seconds=2)
    versions = [(cluster.publish_files(FILES, "study"), FILES)]
    generator, fillers = random.Random(SEED), {}
    counter = itertools.count()

    def publish_version():
        files = create_random_files(10, 5000, f"version {next(counter)}")
        versions.append((cluster.publish_files(files, "study"), files))
        if len(versions) > 4:
            path = f"/v1/datasets/study/versions/{versions.pop(1)[0].number}?force=1"
            assert call_metadata(cluster.config, "DELETE", path)[0] == 200
        for version, files in versions[1:]:
            assert cluster.read_files(version.label) == files

    def collect_forcibly():
        with contextlib.suppress(ConflictError, UnavailableError):
            call_cluster(lambda metadata: collect_garbage(metadata, "study", force=True), cluster.config)
        time.sleep(2)

    with (
        read_in_background(cluster, *versions[0]),
        repeat_in_background(publish_version),
        repeat_in_background(collect_forcibly),
    ):
        for _ in range(ROUND_COUNT):
            if len(fillers) == 2:  # Two nodes with space remain while a third is down.
                fillers.pop(generator.choice(sorted(fillers))).unlink()
            name = generator.choice(sorted(set(cluster.storage_names) - fillers.keys()))
            fillers[name] = fill_disk(cluster, name)
            cluster.kill_nodes(name := generator.choice(cluster.storage_names))
            time.sleep(generator.uniform(0, 5))  # The node may or may not be declared dead.
            for path in cluster.find_chunk_files(versions[0][0].dataset_id).get(name, []):
                if path.name[-1] in "012":  # The disk was rolled back.
                    path.unlink()
            if name in fillers:
                fill_disk(cluster, name)
            cluster.start_node(name)
            wait_until_settled(cluster, dict.fromkeys(fillers, "full"))
            assert_versions_are_intact(cluster, versions[:1])
    for filler in fillers.values():
        filler.unlink()
    cluster.wait_until_healthy()
    assert_versions_are_intact(cluster, versions)


def test_node_without_free_inodes_is_full(create_disks):
    cluster = create_disks("256m,nr_inodes=64", "256m", "256m")
    version = cluster.publish_files(FILES)
    wait_until_settled(cluster, {FULL_NAME: "full"})
    assert_placement_is_stable(cluster)
    assert_versions_are_intact(cluster, [(version, FILES)])


def test_node_with_a_damaged_identity_serves_from_a_full_disk(create_disks):
    cluster = create_disks("64m", "256m")
    version = cluster.publish_files(FILES)
    cluster.kill_nodes(FULL_NAME, "storage-1")
    path = cluster.get_data_directory(FULL_NAME) / "identity.json"
    identity = path.read_bytes()
    path.write_bytes(bytes(len(identity)))
    filler = fill_disk(cluster, FULL_NAME)
    cluster.start_node(FULL_NAME)
    wait_for_node_state(cluster, FULL_NAME, "full")
    assert cluster.read_files(version.label) == FILES
    filler.unlink()
    wait_until(lambda: path.read_bytes() == identity, "the new identity file")


@pytest.mark.parametrize("name", [FULL_NAME, "metadata-2"])
def test_node_starts_with_an_empty_directory_on_a_full_disk(create_cluster, name):
    cluster = create_cluster(3, embedded_metadata=False, disk_timeout_seconds=6)
    version = cluster.publish_files(FILES)
    cluster.kill_nodes(name)
    directory, log_path = cluster.get_data_directory(name), cluster.directory / "logs" / f"{name}.log"
    with LoopDisk(directory, 512 << 20):  # On ext4, a directory needs a block too.
        try:
            run_tool("find", directory, "-mindepth", "1", "-delete")
            filler = fill_disk(cluster, name)
            cluster.start_node(name)
            wait_until(lambda: "No space left on device" in log_path.read_text(), "the node's error")
            filler.unlink()
            cluster.wait_until_healthy()
            assert name in (directory / "identity.json").read_text()
            assert_versions_are_intact(cluster, [(version, FILES)])
        finally:
            cluster.kill_nodes(name)


def test_verify_counts_only_the_replicas_that_exist_beside_a_full_disk(create_disks):
    cluster = create_disks("64m", "256m", "256m")
    version = cluster.publish_files(FILES)

    def get_replica_count():
        return json.loads(cluster.run_pinch("verify", version.label, "--json").stdout)["replica_count"]

    expected_count = get_replica_count()
    fill_disk(cluster, FULL_NAME)
    wait_until_settled(cluster, {FULL_NAME: "full"})
    assert get_replica_count() == expected_count


def test_revocation_names_the_full_disk_that_cannot_save_it(create_disks):
    cluster = create_disks("64m", "256m", "256m")
    filler = fill_disk(cluster, FULL_NAME)
    result = cluster.run_pinch("token", "revoke", "--user=ada", check=False)
    assert (result.returncode, f"The disk is full on {FULL_NAME}" in result.stderr) == (69, True), (
        result.stderr
    )
    assert "Reconnect" not in result.stderr
    filler.unlink()
    cluster.run_pinch("token", "revoke", "--user=ada")


def test_unequal_disks_are_used_to_85_percent_before_one_is_full(create_disks):
    sizes = [12, 24, 48, 48]
    cluster = create_disks(*(f"{size}m" for size in sizes), capacity_bytes=None)
    wait_until(
        lambda: len({node.group_count for node in cluster.get_status().storage_nodes}) >= 3, "the new shares"
    )
    cluster.wait_until_healthy()
    file_bytes = 16_000  # With its header, a chunk takes 4 pages.
    files = create_random_files(int(0.85 * (sum(sizes) << 20) / 2 / 16384), file_bytes, 0)
    version = cluster.publish_files(files)
    wait_until_settled(cluster, {})
    assert count_replicas(cluster, version, list_chunks(cluster, version)) == {2}
