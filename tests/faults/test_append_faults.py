"""The first promise covers the chunks and manifest pages that a version inherits."""

import pytest

from pinch.common.errors import UnavailableError
from pinch.model.digest import create_chunk_reference
from pinch.tools.publisher.derivation import Derivation
from pinch.tools.publisher.publish import publish_directory
from tests.support.faults import count_replicas, find_valid_copies, list_chunks, replace_disk
from tests.support.trees import create_random_files, write_tree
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
        arguments = ["publish", source, name, "--base", base_label, "--overwrite", "--allow-damage"]
        result = cluster.run_pinch(*arguments, *options[:-1], check=False)
        assert result.returncode == 69 and removed_paths[-1] in result.stderr, result.stderr
    assert len(cluster.list_versions(name)) == 1
    cluster.run_pinch("publish", source, name, "--base", name, "--overwrite", *options)
    assert cluster.read_files(name) == {intact_path: files[intact_path], replaced_path: b"new"}
    cluster.run_pinch("verify", name)
