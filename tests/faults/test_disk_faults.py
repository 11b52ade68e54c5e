"""A running node's disk fails, hangs, turns read-only or disappears, or silently corrupts a replica."""

import contextlib
import os
import shutil
import subprocess
import sys

import psutil
import pytest
from msgspec.structs import replace

from checker.disks import DISK_FAULT_KINDS, LoopDisk
from pinch.model.digest import CHUNK_BYTES
from tests.support.cluster import PINCH_COMMAND
from tests.support.faults import (
    count_replicas,
    find_valid_copies,
    hide_damage_from_audit,
    list_chunks,
    read_in_background,
    update_settings,
    wait_for_exactly_two_replicas,
    wait_for_node_state,
)
from tests.support.trees import create_random_bytes, create_random_files, write_tree
from tests.support.waiting import wait_until
from tests.support.wire import Run

FILES = create_random_files(60, 5000, 0) | {"large": create_random_bytes(CHUNK_BYTES + 5000, 0)}
LATER_FILES = create_random_files(40, 5000, 1)
DISK_TIMEOUT_SECONDS = 4
CAUSES = {
    "failed_disk": "Input/output error",
    "hung_disk": "has hung",
    "read_only_disk": "Read-only file system",
    "unmounted_disk": "unmounted or replaced",
}

# Runs a node in which one function of `os` is faulty for the paths that match a pattern, while a file exists.
FAULTY_NODE_SCRIPT = """
import errno, os, re, runpy, sys, time

trigger_path, function_name, pattern, effect = sys.argv[1:5]
function = getattr(os, function_name)

def call_faulty_function(target, *arguments, **options):
    path = os.readlink(f"/proc/self/fd/{target}") if isinstance(target, int) else str(target)
    while re.search(pattern, path) and os.path.exists(trigger_path):
        if effect == "error":
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        time.sleep(0.5)
        if effect == "delay":
            break
    return function(target, *arguments, **options)

setattr(os, function_name, call_faulty_function)
sys.argv = sys.argv[sys.argv.index("pinch") :]
runpy.run_module("pinch", run_name="__main__")
"""


def restart_with_faulty_function(cluster, name, trigger_path, *fault):
    cluster.kill_nodes(name)
    cluster.start_node(name, [sys.executable, "-c", FAULTY_NODE_SCRIPT, str(trigger_path), *fault])
    cluster.wait_until_healthy()


@contextlib.contextmanager
def use_loop_disk(cluster, name, size_bytes=1 << 30):
    """The node states the capacity that the others then have, so that it keeps its share of the groups."""

    def state_capacity(settings):
        usage = shutil.disk_usage(cluster.directory)
        capacity = (usage.used + usage.free) // (len(cluster.storage_names) - 1)
        return replace(settings, tuning=replace(settings.tuning, capacity_bytes=capacity))

    cluster.kill_nodes(name)
    if name in cluster.storage_names:
        update_settings(cluster, name, state_capacity)
    with LoopDisk(cluster.get_data_directory(name), size_bytes) as disk:
        try:
            cluster.start_nodes()
            cluster.wait_until_healthy()
            yield disk
        finally:
            cluster.kill_nodes(name)


def wait_for_repair(cluster, index, cause):
    def is_repaired(status):
        node = status.storage_nodes[index]
        is_settled = status.under_replicated_group_count == status.migrating_group_count == 0
        return node.state == "dead" and cause in node.error and is_settled

    assert not cluster.wait_for_status(is_repaired).is_healthy


def list_open_paths(cluster, name):
    paths = []
    for entry in os.scandir(f"/proc/{cluster.get_node(name).pid}/fd"):
        with contextlib.suppress(FileNotFoundError):
            paths.append(os.readlink(entry))
    return [path for path in paths if path.startswith(str(cluster.get_data_directory(name)))]


def corrupt_file(path):
    """Keep the size and the modification time, and leave the repair to the code under test."""
    status, content = path.stat(), path.read_bytes()
    with path.open("r+b") as file:
        file.write(content[:-1] + bytes([content[-1] ^ 1]))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    hide_damage_from_audit(path)


@pytest.mark.parametrize("kind", DISK_FAULT_KINDS)
def test_storage_node_with_a_failed_disk_is_replaced_and_rejoins(create_cluster, kind):
    cluster = create_cluster(3, disk_timeout_seconds=DISK_TIMEOUT_SECONDS)
    with use_loop_disk(cluster, "storage-1") as disk:
        version = cluster.publish_files(FILES)
        chunks = list_chunks(cluster, version)
        node = cluster.get_node("storage-1")
        with read_in_background(cluster, version, FILES):
            with disk.inject_fault(kind):
                later_version = cluster.publish_files(LATER_FILES)
                later_chunks = list_chunks(cluster, later_version)
                assert count_replicas(cluster, later_version, later_chunks, ["storage-1"]) == {2}
                wait_for_repair(cluster, 1, CAUSES[kind])
                assert count_replicas(cluster, version, chunks, ["storage-1"]) == {2}
                if kind == "unmounted_disk":
                    assert os.listdir(disk.directory) == []
                elif kind != "hung_disk":
                    wait_until(lambda: not list_open_paths(cluster, "storage-1"), "the disk's release")
            cluster.wait_until_healthy()
        assert psutil.Process(node.pid).status() != psutil.STATUS_ZOMBIE
        wait_for_exactly_two_replicas(cluster, version, chunks)
        wait_for_exactly_two_replicas(cluster, later_version, later_chunks)
        assert "storage-1" in cluster.find_chunk_files(later_version.dataset_id)


@pytest.mark.parametrize(
    "fault",
    [
        ("readv", "/chunks/", "error"),
        ("readv", "/chunks/", "hang"),
        ("rename", "/incoming/", "error"),
        ("listdir", "/chunks/", "error"),
    ],
    ids="-".join,
)
def test_fault_of_some_operations_is_repaired_too(create_cluster, tmp_path, fault):
    cluster = create_cluster(3, disk_timeout_seconds=DISK_TIMEOUT_SECONDS)
    restart_with_faulty_function(cluster, "storage-1", tmp_path / "trigger", *fault)
    version = cluster.publish_files(FILES)
    chunks = list_chunks(cluster, version)
    (tmp_path / "trigger").touch()
    cluster.publish_files(LATER_FILES)
    wait_for_repair(cluster, 1, "disk failure")
    assert count_replicas(cluster, version, chunks, ["storage-1"]) == {2}
    (tmp_path / "trigger").unlink()
    cluster.wait_until_healthy()
    wait_for_exactly_two_replicas(cluster, version, chunks)


def test_slow_disk_has_not_failed(create_cluster, tmp_path):
    """One request takes longer than the disk timeout."""
    cluster = create_cluster(2, disk_timeout_seconds=DISK_TIMEOUT_SECONDS)
    restart_with_faulty_function(cluster, "storage-1", tmp_path / "trigger", "rename", "/incoming/", "delay")
    epoch = cluster.get_status().epoch
    (tmp_path / "trigger").touch()
    cluster.publish_files(create_random_files(12, 5000, 0))
    assert cluster.wait_until_healthy().epoch == epoch


def test_replaced_directory_denies_no_chunk_and_an_old_copy_is_reconciled(create_cluster, tmp_path):
    cluster = create_cluster(2, disk_timeout_seconds=DISK_TIMEOUT_SECONDS)
    directory, address = cluster.get_data_directory("storage-0"), cluster.get_node("storage-0").address
    cluster.wait_until_healthy()
    old_copy = shutil.copytree(directory, tmp_path / "copy", ignore=shutil.ignore_patterns("*.tmp"))
    version = cluster.publish_files(FILES)
    with Run(cluster.config, version.label) as run:
        chunks = run.list_chunks()
        directory.rename(tmp_path / "original")
        old_copy.rename(directory)
        assert 404 not in {run.request_chunk(address, chunk)[0] for chunk in chunks}
    wait_for_exactly_two_replicas(cluster, version, chunks)
    cluster.wait_until_healthy()


def test_read_only_disk_serves_the_last_copy(create_cluster):
    cluster = create_cluster(2, disk_timeout_seconds=DISK_TIMEOUT_SECONDS)
    with use_loop_disk(cluster, "storage-0") as disk:
        version = cluster.publish_files(FILES)
        with disk.inject_fault("read_only_disk"):
            wait_for_node_state(cluster, "storage-0", "dead")
            cluster.kill_nodes("storage-1")
            assert cluster.read_files(version.label) == FILES


def test_full_disk_has_not_failed(create_cluster):
    cluster = create_cluster(2, disk_timeout_seconds=DISK_TIMEOUT_SECONDS)
    with use_loop_disk(cluster, "storage-0", 32 << 20) as disk:
        group_count = cluster.get_status().group_count
        subprocess.run(["dd", "if=/dev/zero", f"of={disk.directory}/filler", "bs=1k"], capture_output=True)
        cluster.wait_for_status(lambda status: status.storage_nodes[0].free_bytes < 1 << 20)
        with pytest.raises(Exception, match="the disk of storage-0 is full"):
            cluster.publish_files(FILES)
        node = cluster.get_status().storage_nodes[0]
        assert (node.state, node.reconciled_group_count) == ("full", group_count)
        assert "storage-0 is dead" not in (cluster.directory / "logs" / "metadata-0.log").read_text()


@pytest.mark.parametrize("kind", DISK_FAULT_KINDS)
def test_metadata_replica_with_a_failed_disk_withdraws_and_rejoins(create_cluster, kind):
    cluster = create_cluster(2, embedded_metadata=False, disk_timeout_seconds=DISK_TIMEOUT_SECONDS)
    with use_loop_disk(cluster, "metadata-0") as disk:  # Clients ask it first.
        version = cluster.publish_files(FILES)
        with disk.inject_fault(kind):
            later_version = cluster.publish_files(LATER_FILES)
            assert cluster.read_files(version.label) == FILES
            status = cluster.wait_for_status(lambda status: status.metadata_replicas[0].phase == "failed")
            assert CAUSES[kind] in status.metadata_replicas[0].detail
            assert not status.is_healthy
        cluster.wait_until_healthy()
        cluster.kill_nodes("metadata-1")
        assert cluster.read_files(later_version.label) == LATER_FILES


def test_publish_repairs_the_corrupt_replicas_that_it_deduplicates(create_cluster, tmp_path):
    cluster = create_cluster(3)
    source = write_tree(tmp_path / "source", FILES)
    version = cluster.publish_directory(source)
    chunks = list_chunks(cluster, version)
    for name in cluster.storage_names:
        for path in cluster.find_chunk_files(version.dataset_id)[name]:
            corrupt_file(path)
    assert cluster.publish_directory(source, version.dataset_name) == version
    assert count_replicas(cluster, version, chunks) == {2}


def test_publish_verifies_the_disk_and_not_the_page_cache(create_cluster):
    cluster = create_cluster(2)
    files = {"data": create_random_bytes(3_000_000, 5)}
    with use_loop_disk(cluster, "storage-0", 32 << 20):
        version = cluster.publish_files(files)
        assert cluster.read_files(version.label) == files
        process = psutil.Process(cluster.get_node("storage-0").pid)
        previous_bytes = process.io_counters().read_bytes
        cluster.publish_files(files, version.dataset_name)
        assert process.io_counters().read_bytes - previous_bytes >= 3_000_000


def test_publish_verifies_an_owner_that_returns_after_the_upload(create_cluster):
    cluster = create_cluster(3, failure_timeout_seconds=1)
    version = cluster.publish_files(FILES)
    chunks = list_chunks(cluster, version)
    wait_for_exactly_two_replicas(cluster, version, chunks)
    cluster.kill_nodes("storage-0")
    wait_for_repair(cluster, 0, "")
    for path in cluster.find_chunk_files(version.dataset_id)["storage-0"]:
        corrupt_file(path)

    def start_before_confirmation(step, *_):
        if step == "saving the manifest":
            cluster.start_node("storage-0")
            cluster.run_pinch("cluster", "status", "--wait", 100)

    later_version = cluster.publish_files(
        FILES | {"new": b""}, version.dataset_name, report_progress=start_before_confirmation
    )
    assert min(count_replicas(cluster, later_version, list_chunks(cluster, later_version))) >= 2


def test_handoff_replaces_a_corrupt_copy_before_it_deletes_a_valid_one(create_cluster):
    cluster = create_cluster(3, failure_timeout_seconds=1)
    version = cluster.publish_files(FILES)
    chunks = list_chunks(cluster, version)
    wait_for_exactly_two_replicas(cluster, version, chunks)
    cluster.kill_nodes("storage-0")
    wait_for_repair(cluster, 0, "")
    for path in cluster.find_chunk_files(version.dataset_id)["storage-0"]:
        corrupt_file(path)
    cluster.start_node("storage-0")

    def count_files():
        files = cluster.find_chunk_files(version.dataset_id)
        return sum(len(files[name]) for name in cluster.storage_names)

    wait_until(lambda: cluster.get_status().is_healthy and count_files() == 2 * len(chunks), "the handoff")
    wait_for_exactly_two_replicas(cluster, version, chunks)


def test_commit_verifies_manifest_pages_that_were_just_copied(create_cluster, tmp_path):
    cluster = create_cluster(2)
    source = write_tree(tmp_path / "source", FILES)
    version = cluster.publish_directory(source)
    cluster.publish_files(LATER_FILES, version.dataset_name)
    root = version.root.chunk
    corrupt_file(cluster.find_chunk_files(version.dataset_id, root.digest)["metadata-0"][0])
    assert cluster.publish_directory(source, version.dataset_name).number == 3
    assert find_valid_copies(cluster, version.dataset_id, [root], ["metadata-0"]) == {root: {"metadata-0"}}


def test_publish_waits_until_its_timeout_for_a_replica_to_start(create_cluster, tmp_path):
    cluster = create_cluster(2)
    source = write_tree(tmp_path / "source", {"file": b"content"})
    cluster.kill_nodes("metadata-0")
    command = [*PINCH_COMMAND, "publish", source, "study", "--timeout", "100"]
    with subprocess.Popen(command, env=cluster.environment, stdout=subprocess.PIPE, text=True) as process:
        result = cluster.run_pinch("publish", source, "other", "--timeout", 2, check=False)
        assert (result.returncode, "no metadata replica is available" in result.stderr) == (69, True)
        cluster.start_nodes()
        assert process.communicate()[0] == "study@1\n"
