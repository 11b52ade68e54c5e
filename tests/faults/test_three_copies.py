"""Clusters that keep three copies of each chunk."""

import pytest

from pinch.tools.publisher.derivation import Derivation
from tests.support.faults import (
    count_replicas,
    create_small_disk_prefix,
    list_chunks,
    read_in_background,
    replace_disk,
    wait_for_node_state,
)
from tests.support.trees import create_random_files
from tests.support.waiting import wait_until

FILES = create_random_files(60, 5000, 0)


def wait_for_replicas(cluster, version, copy_count, excluded_names=()):
    chunks = list_chunks(cluster, version)
    wait_until(
        lambda: count_replicas(cluster, version, chunks, excluded_names) == {copy_count},
        f"exactly {copy_count} replicas",
    )


def test_count_is_raised_and_lowered_under_a_reader(create_cluster):
    cluster = create_cluster(4)
    version = cluster.publish_files(FILES, "study")
    with read_in_background(cluster, version, FILES):
        cluster.run_pinch("cluster", "set", "copies", 3)
        assert cluster.wait_until_healthy().copy_count == 3
        assert count_replicas(cluster, version, list_chunks(cluster, version)) == {3}
        assert cluster.run_pinch("cluster", "set", "copies", 2, input="n\n", check=False).returncode
        assert (
            cluster.run_pinch("cluster", "up", cluster.directory, "--copies", 2, check=False).returncode == 2
        )
        assert "3 copies" in cluster.run_pinch("cluster", "status").stdout
        cluster.run_pinch("cluster", "set", "copies", 2, input="y\n")
        wait_for_replicas(cluster, version, 2)
    assert cluster.wait_until_healthy().copy_count == 2


def test_two_disks_are_lost_at_once(create_cluster):
    cluster = create_cluster(5, failure_timeout_seconds=2)
    cluster.run_pinch("cluster", "up", cluster.directory, "--copies", 3)
    version = cluster.publish_files(FILES, "study")
    cluster.wait_until_healthy()
    lost_names = ["storage-1", "storage-3"]
    cluster.kill_nodes(*lost_names)
    for name in lost_names:
        replace_disk(cluster, name)
    assert cluster.read_files(version.label) == FILES
    appended = cluster.publish_files({"new": b"new"}, "study", derivation=Derivation())
    wait_for_replicas(cluster, appended, 3, lost_names)
    cluster.start_nodes()
    cluster.wait_until_healthy()
    cluster.run_pinch("gc")
    wait_for_replicas(cluster, appended, 3)
    assert cluster.read_files(appended.label) == {**FILES, "new": b"new"}


def test_version_is_saved_with_two_copies_and_healthy_with_three(create_cluster):
    cluster = create_cluster(3, failure_timeout_seconds=2)
    cluster.run_pinch("cluster", "set", "copies", 3)
    cluster.kill_nodes("storage-1")
    version = cluster.publish_files(FILES, "study")
    assert count_replicas(cluster, version, list_chunks(cluster, version)) == {2}
    status = wait_for_node_state(cluster, "storage-1", "dead")
    assert not status.is_healthy and status.under_replicated_group_count == status.group_count
    cluster.publish_files({"new": b"new"}, "study", derivation=Derivation())
    cluster.start_nodes()
    cluster.wait_until_healthy()
    assert count_replicas(cluster, version, list_chunks(cluster, version)) == {3}


@pytest.mark.parametrize("command", [("cluster", "status", "--check"), ("verify", "study")])
def test_deleted_third_copy_is_reported_and_repaired(create_cluster, command):
    cluster = create_cluster(3)
    cluster.run_pinch("cluster", "set", "copies", 3)
    version = cluster.publish_files({"file": FILES[min(FILES)]}, "study")
    cluster.wait_until_healthy()
    cluster.run_pinch(*command)
    for path in cluster.find_chunk_files(version.dataset_id)["storage-0"]:
        path.unlink()
    assert cluster.run_pinch(*command, check=False).returncode
    cluster.wait_until_healthy()
    assert count_replicas(cluster, version, list_chunks(cluster, version)) == {3}


def test_raise_that_does_not_fit_is_refused(create_cluster):
    cluster = create_cluster(3)
    cluster.kill_nodes("storage-0")
    cluster.start_node("storage-0", create_small_disk_prefix(cluster, "storage-0", "40m"))
    cluster.wait_until_healthy()
    cluster.publish_files(create_random_files(50, 1 << 20, 0), "study")
    result = cluster.run_pinch("cluster", "set", "copies", 3, check=False)
    assert result.returncode == 2 and "more on the disk of storage-0" in result.stderr
    assert cluster.get_status().copy_count == 2


def test_status_shows_the_remaining_copying(create_cluster):
    cluster = create_cluster(3, repair_bytes_per_second=1)
    cluster.publish_files(FILES, "study")
    cluster.run_pinch("cluster", "set", "copies", 3)
    status = cluster.wait_for_status(lambda status: status.repair)
    assert not status.is_healthy and status.repair.remaining_bytes > 0
    assert "copying between nodes" in cluster.run_pinch("cluster", "status").stdout
