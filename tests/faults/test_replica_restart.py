"""A restart of one metadata replica while another is down, or runs but is of no use."""

import pytest

from pinch.tools.cluster.processes import find_process
from tests.support.waiting import wait_until
from tests.support.wire import send_request


def request_path(cluster, name, path):
    try:
        return send_request(cluster.config, cluster.get_node(name).address, "GET", path)
    except ConnectionError:
        return None, b""


@pytest.mark.parametrize("fault", ["paused", "unmounted disk", "hung etcd"])
def test_replica_restarts_while_another_is_silent_or_without_its_disk(create_cluster, tmp_path, fault):
    cluster = create_cluster(2, embedded_metadata=False)
    version = cluster.publish_files({"file": b"content" * 1000})
    if fault == "paused":
        cluster.pause_node("metadata-2")
    elif fault == "hung etcd":
        for process in find_process(cluster.get_node("metadata-2")).children():
            process.suspend()
    else:
        etcd_processes = find_process(cluster.get_node("metadata-2")).children()
        cluster.get_data_directory("metadata-2").rename(tmp_path / "disk")
        wait_until(lambda: not any(process.is_running() for process in etcd_processes), "the disk's failure")
    wait_until(lambda: request_path(cluster, "metadata-1", "/v1/datasets")[0] == 200, "a quorum")

    find_process(cluster.get_node("metadata-1")).terminate()
    wait_until(lambda: find_process(cluster.get_node("metadata-1")) is None, "the exit")
    cluster.start_node("metadata-1")

    wait_until(lambda: request_path(cluster, "metadata-1", "/v1/datasets")[0] == 200, "a quorum", 240)
    assert version.dataset_name.encode() in request_path(cluster, "metadata-1", "/v1/datasets")[1]


def test_replica_that_crashes_while_another_is_down_waits_for_that_one(create_cluster):
    """The crashed replica's disk may be rolled back, and the two that run cannot tell."""
    cluster = create_cluster(2, embedded_metadata=False)
    cluster.kill_nodes("metadata-2")
    version = cluster.publish_files({"file": b"content"})
    cluster.kill_nodes("metadata-1")
    cluster.start_node("metadata-1")
    remedy = b"systemctl start pinch-metadata-2"
    wait_until(lambda: remedy in request_path(cluster, "metadata-1", "/v1/replica/state")[1], "the remedy")
    assert request_path(cluster, "metadata-1", "/v1/datasets")[0] == 503
    cluster.start_nodes()
    assert cluster.read_files(version.label) == {"file": b"content"}


@pytest.mark.xfail(reason="K23: a restarted replica cannot rule out that its disk was rolled back")
def test_majority_serves_after_a_crash_while_the_third_replica_is_down(create_cluster):
    cluster = create_cluster(2, embedded_metadata=False)
    cluster.kill_nodes("metadata-2")
    label = cluster.publish_files({"file": b"content"}).label
    cluster.kill_nodes("metadata-1")
    cluster.start_node("metadata-1")
    assert cluster.run_pinch("run", label, "--stall-timeout", 20, "--", "true", check=False).returncode == 0
