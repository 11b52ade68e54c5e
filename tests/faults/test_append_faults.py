"""The first promise covers the chunks and manifest pages that a version inherits."""

import concurrent.futures
import itertools
import json
import shutil

import pytest

from pinch.common.errors import ChunkUnavailableError, UnavailableError
from pinch.model.digest import CHUNK_BYTES, create_chunk_reference
from pinch.tools.publisher.derivation import Derivation
from pinch.tools.publisher.publish import publish_directory
from tests.faults.test_unknown_health import rot_file
from tests.support.faults import (
    count_replicas,
    find_valid_copies,
    list_chunks,
    replace_disk,
    wait_for_node_state,
)
from tests.support.trees import create_random_bytes, create_random_files, write_tree
from tests.support.wire import Run

FILES = create_random_files(40, 5000, 0)


def test_append_waits_until_inherited_chunks_are_repaired(create_cluster):
    cluster = create_cluster(4, failure_timeout_seconds=2)
    name = cluster.publish_files(FILES).dataset_name
    cluster.kill_nodes("storage-0")
    replace_disk(cluster, "storage-0")
    version = cluster.publish_files({"new": b"new"}, name, derivation=Derivation())
    assert min(count_replicas(cluster, version, list_chunks(cluster, version))) == 2
    cluster.kill_nodes("storage-1")
    assert cluster.read_files(name) == FILES | {"new": b"new"}


def test_append_waits_only_for_the_repair_of_its_own_dataset(create_cluster):
    cluster = create_cluster(4, failure_timeout_seconds=2, repair_bytes_per_second=1)
    cluster.publish_files(create_random_files(1500, 5000, 1), "large")
    small_files = {"inline": b"inline"}
    for index in itertools.count():  # One chunk, of which storage-0 has no copy.
        small_files["chunk"] = create_random_bytes(5000, f"small {index}")
        small = cluster.publish_files(small_files, f"small-{index}")
        digest = create_chunk_reference(small_files["chunk"]).digest
        if "storage-0" not in cluster.find_chunk_files(small.dataset_id, digest):
            break
    cluster.kill_nodes("storage-0")
    wait_for_node_state(cluster, "storage-0", "dead")
    options = {"derivation": Derivation(), "timeout_seconds": 2}
    version = cluster.publish_files({"new": b"new"}, small.dataset_name, **options)
    assert count_replicas(cluster, version, list_chunks(cluster, version), ["storage-0"]) == {2}
    assert cluster.read_files(version.label) == small_files | {"new": b"new"}
    with pytest.raises(UnavailableError, match="placement groups await repair"):
        cluster.publish_files({"new": b"new"}, "large", **options)


def test_append_waits_only_for_the_repair_of_the_chunks_that_it_inherits(create_cluster, tmp_path):
    cluster = create_cluster(4, failure_timeout_seconds=2, repair_bytes_per_second=1)
    files = create_random_files(300, 5000, 1)
    base = cluster.publish_files(files, "study")
    exposed_paths = [
        path
        for path, content in files.items()
        if "storage-0" in cluster.find_chunk_files(base.dataset_id, create_chunk_reference(content).digest)
    ]
    cluster.kill_nodes("storage-0")
    wait_for_node_state(cluster, "storage-0", "dead")
    source = write_tree(tmp_path / "source", {"new": b"new"})
    arguments = ["publish", source, "study", "--base", "study"]
    result = cluster.run_pinch(*arguments, "--timeout", "3", check=False)
    assert result.returncode == 69 and "waiting up to 3 s for the repair of study@1" in result.stderr
    assert len(cluster.list_versions("study")) == 1
    cluster.run_pinch(*arguments, *(f"--remove={path}" for path in exposed_paths))
    version = cluster.list_versions("study")[-1]
    assert count_replicas(cluster, version, list_chunks(cluster, version), ["storage-0"]) == {2}
    assert cluster.get_status().under_replicated_group_count


def run_before_commit(action):
    """Return a check_commit that stands for a long wait in the queue, during which `action` happens."""
    actions = [action]
    return lambda: actions and concurrent.futures.ThreadPoolExecutor().submit(actions.pop()).result()


def test_loss_that_is_found_after_the_audit_refuses_the_commit(create_cluster):
    cluster = create_cluster(2)
    base = cluster.publish_files(FILES, "study")

    def lose_chunk():
        digest = create_chunk_reference(FILES["file-00007"]).digest
        for (path,) in cluster.find_chunk_files(base.dataset_id, digest).values():
            path.unlink()
        assert "file-00007" in cluster.run_pinch("cluster", "status", "--check", check=False).stdout

    with pytest.raises(ChunkUnavailableError, match="file-00007"):
        options = {"derivation": Derivation(), "check_commit": run_before_commit(lose_chunk)}
        cluster.publish_files({"new": b"new"}, "study", **options)
    assert len(cluster.list_versions("study")) == 1


def test_chunks_are_confirmed_again_if_a_disk_is_emptied_before_the_commit(create_cluster):
    cluster = create_cluster(2, repair_bytes_per_second=1)

    def empty_disk():
        cluster.kill_nodes("storage-0")
        replace_disk(cluster, "storage-0")
        cluster.start_node("storage-0")
        wait_for_node_state(cluster, "storage-0", "reconciling")

    version = cluster.publish_files(FILES, check_commit=run_before_commit(empty_disk))
    assert count_replicas(cluster, version, list_chunks(cluster, version)) == {2}


def test_lost_chunk_is_not_inherited(create_cluster, tmp_path):
    cluster = create_cluster(2)
    base = cluster.publish_files(FILES)
    lost_digest = create_chunk_reference(FILES["file-00007"]).digest
    for paths in cluster.find_chunk_files(base.dataset_id, lost_digest).values():
        paths[0].unlink()
    source, name = write_tree(tmp_path / "source", {"new": b"new"}), base.dataset_name
    with pytest.raises(UnavailableError, match="no storage node has a chunk of 'file-00007'"):
        publish_directory(cluster.config, source, name, derivation=Derivation())
    write_tree(source, {"file-00007": FILES["file-00007"]})
    assert publish_directory(cluster.config, source, name, derivation=Derivation()).version.number == 2
    assert cluster.read_files(name) == FILES | {"new": b"new"}


def test_replica_that_missed_the_base_copies_the_whole_manifest(create_cluster):
    cluster = create_cluster(2, embedded_metadata=False)
    cluster.pause_node("metadata-2")
    name = cluster.publish_files(create_random_files(200, 2000, 0)).dataset_name
    cluster.pause_node("metadata-1")
    cluster.resume_node("metadata-2")
    version = cluster.publish_files({"new": b"new"}, name, derivation=Derivation())
    cluster.kill_nodes("metadata-1")
    pages, names = (
        list(Run(cluster.config, version.label).manifest.iterate_pages()),
        {"metadata-0", "metadata-2"},
    )
    assert find_valid_copies(cluster, version.dataset_id, pages, names) == dict.fromkeys(pages, names)


def test_version_with_lost_chunks_is_extended_only_without_all_damaged_files(create_cluster, tmp_path):
    """There are more of them than an audit names by default."""
    cluster, files = create_cluster(2), create_random_files(151, 3000, 0)
    base = cluster.publish_files(files)
    name, (intact_path, replaced_path, *removed_paths) = base.dataset_name, files
    for path in (replaced_path, *removed_paths):
        digest = create_chunk_reference(files[path]).digest
        for (chunk_path,) in cluster.find_chunk_files(base.dataset_id, digest).values():
            chunk_path.unlink()
    source = write_tree(tmp_path / "source", {replaced_path: b"new"})
    options = [f"--remove={path}" for path in removed_paths]
    for base_label in (name, base.label):
        arguments = ["publish", source, name, "--base", base_label, "--overwrite"]
        result = cluster.run_pinch(*arguments, *options[:-1], check=False)
        assert result.returncode == 69 and removed_paths[-1] in result.stderr, result.stderr
    assert len(cluster.list_versions(name)) == 1
    cluster.run_pinch("publish", source, name, "--base", name, "--overwrite", *options)
    assert cluster.read_files(name) == {intact_path: files[intact_path], replaced_path: b"new"}
    cluster.run_pinch("verify", name)


def test_append_to_a_large_dataset_repairs_one_corrupt_replica_and_refuses_two(create_cluster):
    """Each node holds over 256 MiB, and the damage leaves no trace in a file's status."""
    cluster = create_cluster(2)
    large = b"".join((b"%d" % index).ljust(CHUNK_BYTES) for index in range(65))
    base = cluster.publish_files(FILES | {"large": large}, "study")
    cluster.wait_until_healthy()
    digest = create_chunk_reference(FILES["file-00007"]).digest
    paths = [path for (path,) in cluster.find_chunk_files(base.dataset_id, digest).values()]
    content = paths[0].read_bytes()
    try:
        rot_file(paths[0])
        cluster.publish_files({"new": b"new"}, "study", derivation=Derivation(), verifies_base=True)
        assert [path.read_bytes() == content for path in paths] == [True, True]
        for path in paths:
            rot_file(path)
        with pytest.raises(ChunkUnavailableError, match="file-00007"):
            cluster.publish_files({"other": b"other"}, "study", derivation=Derivation(), verifies_base=True)
    finally:
        cluster.kill_nodes(*cluster.storage_names)
        for name in cluster.storage_names:
            shutil.rmtree(cluster.get_data_directory(name) / "chunks")


def test_removal_from_an_earlier_base_brings_no_lost_file_back(create_cluster):
    cluster = create_cluster(2)
    base = cluster.publish_files(FILES)
    name, (*lost_paths, intact_path) = base.dataset_name, list(FILES)[:3]
    for path in lost_paths:
        digest = create_chunk_reference(FILES[path]).digest
        for (chunk_path,) in cluster.find_chunk_files(base.dataset_id, digest).values():
            chunk_path.unlink()

    def publish_removal(label, *options):
        return cluster.run_pinch("publish", name, "--base", label, *options, check=False)

    result = publish_removal(name, "--remove", lost_paths[0])
    assert result.returncode == 69 and lost_paths[1] in result.stderr, result.stderr
    assert "--remove-damaged" in result.stderr
    result = publish_removal(name, "--remove", lost_paths[0], "--allow-damage")
    assert result.returncode == 2, result.stderr
    assert f"pinch publish {name} --base {name} --remove {lost_paths[0]} --remove-damaged" in result.stderr
    assert len(cluster.list_versions(name)) == 1
    assert publish_removal(name, "--remove-damaged").stdout == f"{name}@2\n"
    assert publish_removal(name, "--remove-damaged").stdout == f"{name}@2\n"
    result = publish_removal(base.label, "--remove", intact_path)
    assert result.returncode == 69 and lost_paths[0] in result.stderr, result.stderr
    assert publish_removal(base.label, "--remove", intact_path, "--remove-damaged").stdout == f"{name}@3\n"
    assert cluster.read_files(name) == dict(list(FILES.items())[3:])
    cluster.run_pinch("verify", name)


def test_remove_damaged_removes_every_lost_file_that_the_source_does_not_replace(create_cluster, tmp_path):
    """There are more lost files than an audit names by default, and one name is not UTF-8."""
    cluster, files = create_cluster(2), create_random_files(151, 3000, 0) | {"\udcff": FILES["file-00007"]}
    base = cluster.publish_files(files)
    name, (intact_path, replaced_path, *removed_paths) = base.dataset_name, files
    for path in (replaced_path, *removed_paths):
        digest = create_chunk_reference(files[path]).digest
        for (chunk_path,) in cluster.find_chunk_files(base.dataset_id, digest).values():
            chunk_path.unlink()
    source = write_tree(tmp_path / "source", {replaced_path: b"new"})
    arguments = ["publish", source, name, "--base", name, "--overwrite", "--remove-damaged", "--json"]
    result = json.loads(cluster.run_pinch(*arguments).stdout)
    assert result["damaged_paths"] == [*removed_paths[:-1], "'\\udcff'"]
    assert cluster.read_files(name) == {intact_path: files[intact_path], replaced_path: b"new"}
    cluster.run_pinch("verify", name)


def test_remove_damaged_takes_no_file_of_silent_nodes_for_lost(create_cluster):
    cluster = create_cluster(2)
    name = cluster.publish_files(FILES).dataset_name
    arguments = ["publish", name, "--base", name, "--remove-damaged"]
    cluster.kill_nodes(*cluster.storage_names)
    assert cluster.run_pinch(*arguments, "--timeout", "2", check=False).returncode == 69
    for node_name in cluster.storage_names:
        cluster.start_node(node_name)
    assert cluster.run_pinch(*arguments).stdout == f"{name}@1\n"
