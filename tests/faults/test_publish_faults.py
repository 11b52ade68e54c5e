"""The publisher or a node fails at each step. A version is complete or invisible."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from pinch.common.errors import UnavailableError
from pinch.model.digest import CHUNK_BYTES
from pinch.tools.publisher.publish import publish_directory
from tests.support.cluster import call_at_step, create_dataset_name
from tests.support.faults import (
    count_replicas,
    create_small_disk_prefix,
    find_valid_copies,
    list_chunks,
    replace_disk,
    wait_for_node_state,
)
from tests.support.trees import create_random_bytes, create_random_files, write_tree
from tests.support.waiting import wait_until
from tests.support.wire import Run, call_metadata

FILES = create_random_files(40, 5000, 0)
STEPS = ["uploading", "saving the manifest", "confirming replicas", "committing"]

PUBLISHER_SCRIPT = """
import os, pathlib, signal, sys
import psutil
from pinch.common.config import load_client_config
from pinch.tools.publisher import batches, publish

source, name, fatal_step = sys.argv[1:]

def report_progress(step, done_bytes=1, total_bytes=0):
    if step == fatal_step and (done_bytes or step != "uploading"):
        print(*(child.pid for child in psutil.Process().children()), flush=True)
        os.kill(os.getpid(), signal.SIGKILL)

batches.BATCH_PIECE_COUNT = 5
publish.RegistrationClient.end_publish = lambda self: report_progress("committed")
publish.publish_directory(
    load_client_config(), pathlib.Path(source), name, process_count=2, report_progress=report_progress
)
"""


def has_exited(pid):
    try:
        return psutil.Process(pid).status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


@pytest.mark.parametrize("step", [*STEPS, "committed"])
def test_killed_publisher_resumes_without_a_duplicate(cluster, tmp_path, step):
    name = create_dataset_name()
    source = write_tree(tmp_path, FILES)
    command = [sys.executable, "-c", PUBLISHER_SCRIPT, source, name, step]
    result = subprocess.run(command, env=cluster.environment, capture_output=True, text=True)
    assert result.returncode == -9, result.stderr
    wait_until(
        lambda: all(has_exited(int(pid)) for pid in result.stdout.split()), "the upload processes to exit"
    )
    status, _ = call_metadata(cluster.config, "GET", f"/v1/datasets/{name}/versions")
    assert status == (200 if step == "committed" else 404)

    other_version = cluster.publish_files({"other": b""}, name)
    retry = publish_directory(cluster.config, source, name, allows_removal=step != "committed")
    assert retry.uploaded_bytes < sum(map(len, FILES.values()))
    assert {retry.version, other_version} == set(cluster.list_versions(name))
    assert len(cluster.list_versions(name)) == 2
    assert cluster.read_files(retry.version.label) == FILES


def test_storage_node_dies_at_each_step(create_cluster):
    cluster = create_cluster(3, failure_timeout_seconds=1)
    for step in STEPS:

        def destroy_node():
            cluster.kill_nodes("storage-0")
            replace_disk(cluster, "storage-0")
            # The callback runs on the publisher's event loop, which cannot be nested.
            with ThreadPoolExecutor(1) as pool:
                pool.submit(wait_for_node_state, cluster, "storage-0", "dead").result()

        version = cluster.publish_files(FILES, report_progress=call_at_step(step, destroy_node))
        assert count_replicas(cluster, version, list_chunks(cluster, version)) == {2}, step
        cluster.start_nodes()
        cluster.wait_until_healthy()


def test_chunks_lost_before_the_confirmation_are_uploaded_again(create_cluster):
    cluster = create_cluster(2)

    def empty_all_disks():
        cluster.kill_nodes(*cluster.storage_names)
        for name in cluster.storage_names:
            replace_disk(cluster, name)
            cluster.start_node(name)

    version = cluster.publish_files(
        FILES, report_progress=call_at_step("confirming replicas", empty_all_disks)
    )
    assert count_replicas(cluster, version, list_chunks(cluster, version)) == {2}


def test_metadata_replica_dies_at_each_step(create_cluster):
    cluster = create_cluster(2, embedded_metadata=False)
    name = create_dataset_name()
    for number, step in enumerate(STEPS, 1):
        # The publisher talks to the first replica. Every second round kills the etcd leader instead.
        leaders = [
            replica.name for replica in cluster.wait_until_healthy().metadata_replicas if replica.is_leader
        ]
        victim = leaders[0] if leaders and number % 2 else "metadata-0"
        callback = call_at_step(step, lambda victim=victim: cluster.kill_nodes(victim))
        version = cluster.publish_files(FILES, name, report_progress=callback)
        assert version.number == number
        pages = list(Run(cluster.config, version.label).manifest.iterate_pages())
        survivors = set(cluster.metadata_names) - {victim}
        assert all(
            names == survivors
            for names in find_valid_copies(cluster, version.dataset_id, pages, survivors).values()
        )
        cluster.start_nodes()


def test_concurrent_publishers_get_distinct_versions(create_cluster):
    cluster = create_cluster(3, embedded_metadata=False)
    trees = [FILES | {"index": b"%d" % index} for index in range(6)]
    with ThreadPoolExecutor(len(trees)) as pool:
        versions = list(pool.map(lambda files: cluster.publish_files(files, "study"), trees))
    assert sorted(version.number for version in versions) == list(range(1, len(trees) + 1))
    assert [cluster.read_files(version.label) for version in versions] == trees


def test_one_replica_is_never_acknowledged(create_cluster):
    cluster = create_cluster(2, failure_timeout_seconds=1)
    cluster.kill_nodes("storage-1")
    wait_for_node_state(cluster, "storage-1", "dead")
    with pytest.raises(UnavailableError, match=r"cannot store chunks on 2 nodes.*storage-1"):
        cluster.publish_files(FILES, "study", timeout_seconds=1)
    assert call_metadata(cluster.config, "GET", "/v1/datasets/study/versions")[0] == 404


def test_full_disk_is_a_clear_error(create_cluster, tmp_path):
    cluster = create_cluster(2)
    source = write_tree(tmp_path / "source", FILES | {"large": create_random_bytes(CHUNK_BYTES, 0)})
    cluster.kill_nodes("storage-1")
    cluster.start_node("storage-1", create_small_disk_prefix(cluster, "storage-1", "2m"))
    cluster.wait_until_healthy()
    result = cluster.run_pinch("publish", source, "study", check=False)
    assert (result.returncode, result.stdout) == (1, "")
    assert result.stderr == (
        "pinch: cannot store chunks on 2 nodes in different failure domains: "
        "the disk of storage-1 is full: free space on it, or add a node\n"
    )
    assert call_metadata(cluster.config, "GET", "/v1/datasets/study/versions")[0] == 404

    cluster.kill_nodes("storage-1")
    cluster.start_nodes()
    assert cluster.run_pinch("publish", source, "study").stdout == "study@1\n"


@pytest.mark.parametrize("is_collected", [False, True])
def test_publisher_killed_before_it_prints_the_version_creates_no_duplicate(
    create_cluster, tmp_path, is_collected
):
    cluster = create_cluster()
    source = write_tree(tmp_path / "source", {"file": b"first"})

    def fail_to_print(result):
        raise BrokenPipeError

    with pytest.raises(BrokenPipeError):
        cluster.publish_directory(source, "study", acknowledge=fail_to_print)
    if is_collected:
        cluster.run_pinch("gc", "--force")
    assert cluster.publish_files({"file": b"second"}, "study").number == 2
    assert cluster.publish_directory(source, "study").number == 1
