"""Deletion and garbage collection, with each party paused at its most dangerous point."""

import msgspec
import pytest

from pinch.model.digest import CHUNK_BYTES, create_chunk_reference
from pinch.model.manifest import CHUNKS_PER_SEGMENT
from pinch.tools.cluster.administration import call_cluster
from pinch.tools.cluster.collector import begin_collection
from tests.support.faults import count_replicas, list_chunks, replace_disk
from tests.support.trees import create_random_bytes, create_random_files, write_tree
from tests.support.waiting import wait_until
from tests.support.wire import Run, call_metadata

SHARED_FILES = create_random_files(10, 5000, 0)
OLD_FILES = SHARED_FILES | {"changed": create_random_bytes(5000, 1)}
NEW_FILES = SHARED_FILES | {"changed": create_random_bytes(5000, 2)}


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(3)


def list_stored_digests(cluster, version):
    return {
        bytes.fromhex(path.name)
        for paths in cluster.find_chunk_files(version.dataset_id).values()
        for path in paths
    }


def test_collection_removes_exactly_the_unreferenced_chunks(cluster, tmp_path):
    other = cluster.publish_files(OLD_FILES, "other")
    cluster.publish_files(OLD_FILES, "study")
    source = write_tree(tmp_path / "source", NEW_FILES)
    with (source / "segmented").open("wb") as file:  # Its digests are in segment items.
        file.seek(CHUNKS_PER_SEGMENT * CHUNK_BYTES)
        file.write(b"end")
    version = cluster.publish_directory(source, "study")
    chunks = list_chunks(cluster, version)

    with Run(cluster.config, "study@1") as run:
        result = cluster.run_pinch("delete", "study@1", check=False)
        assert (result.returncode, "1 registered run" in result.stderr) == (1, True)
        assert "study: deleted 0 chunk files" in cluster.run_pinch("gc").stdout
        assert run.read_files() == OLD_FILES
    cluster.run_pinch("delete", "study@1")

    def collect_garbage():  # A page may be copied again while it is being deleted.
        cluster.run_pinch("gc", "study")
        return list_stored_digests(cluster, version) == {chunk.digest for chunk in chunks}

    wait_until(collect_garbage, "only live chunks to remain")
    assert count_replicas(cluster, version, chunks) == {2}
    assert cluster.read_files(other.label) == OLD_FILES
    assert cluster.list_versions("study") == [version]


def test_forced_deletion_unregisters_runs_and_never_reuses_the_number(cluster):
    run = Run(cluster.config, cluster.publish_files(OLD_FILES, "study").label)
    renewal = (cluster.config, "POST", f"/v1/runs/{run.dataset_id}/{run.run_id}/renew", None, run.capability)
    assert call_metadata(*renewal)[0] == 200
    cluster.run_pinch("delete", "study@1", "--force")
    assert call_metadata(*renewal)[0] == 404
    assert cluster.run_pinch("delete", "study@2", check=False).returncode == 2
    assert cluster.publish_files(OLD_FILES, "study").number == 2


def test_paused_collector_cannot_delete_what_a_later_publish_reuses(cluster):
    version = cluster.publish_files(OLD_FILES, "study")
    garbage = list(list_chunks(cluster, version))
    cluster.run_pinch("delete", "study@1")
    collection = call_cluster(lambda metadata: begin_collection(metadata, "study", False), cluster.config)
    assert collection.versions == []

    version = cluster.publish_files(OLD_FILES, "study")
    cluster.kill_nodes(*(node.name for node in cluster.nodes))  # The fence must survive a restart.
    for node in cluster.nodes:
        cluster.start_node(node.name)

    path = f"/v1/chunks/{version.dataset_id}/delete?epoch={collection.placement.epoch}"
    for node in cluster.nodes:
        config = msgspec.structs.replace(cluster.config, metadata_addresses=[node.address])
        assert call_metadata(config, "POST", path, garbage)[0] == 421
    assert count_replicas(cluster, version, list_chunks(cluster, version)) == {2}


@pytest.mark.parametrize("step", ["saving the manifest", "committing"])
def test_paused_publisher_keeps_its_chunks_or_uploads_them_again(cluster, step):
    results = []

    def collect_garbage(current_step, *_):
        if current_step == step and not results:
            results.extend(
                cluster.run_pinch("gc", "study", *options, check=False) for options in ([], ["--force"])
            )

    version = cluster.publish_files(OLD_FILES, "study", report_progress=collect_garbage)
    refused, forced = results
    assert (refused.returncode, "1 unfinished publish" in refused.stderr) == (1, True)
    assert (forced.returncode, "deleted 0" in forced.stdout) == (0, False)
    assert count_replicas(cluster, version, list_chunks(cluster, version)) == {2}
    assert cluster.read_files(version.label) == OLD_FILES


def test_collection_deletes_nothing_if_a_manifest_is_unreadable(cluster):
    version = cluster.publish_files(OLD_FILES, "study")
    for paths in cluster.find_chunk_files(version.dataset_id, version.root.chunk.digest).values():
        paths[0].unlink()
    result = cluster.run_pinch("gc", "study", check=False)
    assert (result.returncode, version.manifest_digest in result.stderr) == (69, True)
    assert count_replicas(cluster, version, list(map(create_chunk_reference, OLD_FILES.values()))) == {2}


def test_node_that_is_down_is_reported_and_collected_later(cluster):
    version = cluster.publish_files(OLD_FILES, "study")
    cluster.run_pinch("delete", "study@1")
    cluster.kill_nodes("storage-0")
    result = cluster.run_pinch("gc", check=False)
    assert (result.returncode, cluster.get_node("storage-0").address in result.stderr) == (1, True)
    cluster.start_nodes()
    cluster.wait_until_healthy()
    wait_until(
        lambda: cluster.run_pinch("gc") and not list_stored_digests(cluster, version), "no chunks to remain"
    )


def test_collection_removes_quarantined_garbage_and_keeps_a_quarantined_live_chunk(create_cluster):
    cluster = create_cluster(2)
    cluster.publish_files(OLD_FILES, "study")
    version = cluster.publish_files(NEW_FILES, "study")
    cluster.run_pinch("delete", "study@1")
    cluster.kill_nodes("storage-1")
    replace_disk(cluster, "storage-1")
    for files in (OLD_FILES, NEW_FILES):
        digest = create_chunk_reference(files["changed"]).digest
        (path,) = cluster.find_chunk_files(version.dataset_id, digest)["storage-0"]
        path.write_bytes(path.read_bytes()[:-1])
    cluster.start_nodes()
    cluster.wait_for_status(lambda status: status.storage_nodes[0].quarantined_chunk_count == 2)
    cluster.run_pinch("gc")
    (path,) = (cluster.get_data_directory("storage-0") / "quarantine").iterdir()
    assert path.name.endswith(digest.hex())
