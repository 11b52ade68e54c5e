"""Metadata replicas fail and return. test_store_faults.py covers their records in depth."""

import pytest

from pinch.common.errors import PinchError
from tests.support.faults import (
    count_replicas,
    find_valid_copies,
    hide_damage_from_audit,
    list_chunks,
    replace_disk,
    save_disk,
)
from tests.support.runs import Analysis
from tests.support.trees import create_random_files
from tests.support.waiting import wait_until
from tests.support.wire import Run, send_request

FILES = create_random_files(20, 5000, 0) | {f"inline/{index}": b"%2000d" % index for index in range(200)}


def list_pages(cluster, version):
    with Run(cluster.config, version.label) as run:
        return list(run.manifest.iterate_pages())


def has_all_pages(cluster, version, pages, name):
    return all(find_valid_copies(cluster, version.dataset_id, pages, [name]).values())


@pytest.mark.parametrize("disk", ["empty", "rolled back"])
def test_returning_replica_has_every_page_before_it_answers(create_cluster, tmp_path, disk):
    cluster = create_cluster(2, embedded_metadata=False)
    cluster.kill_nodes("metadata-1")
    saved_disk = save_disk(cluster, "metadata-1", tmp_path / "disk") if disk == "rolled back" else None
    cluster.start_nodes()
    version = cluster.publish_files(FILES)
    pages = list_pages(cluster, version)
    assert len(pages) > 10
    cluster.kill_nodes("metadata-1", *cluster.storage_names)  # Only its peers can supply the pages.
    replace_disk(cluster, "metadata-1", saved_disk)
    cluster.start_node("metadata-1")

    def request_versions():
        try:
            path = f"/v1/datasets/{version.dataset_name}/versions"
            status, _ = send_request(cluster.config, cluster.get_node("metadata-1").address, "GET", path)
        except ConnectionError:
            return None
        return status != 503 and status

    assert wait_until(request_versions, "an answer") == 200
    assert has_all_pages(cluster, version, pages, "metadata-1")


def test_lost_page_fails_a_run_without_the_stall_timeout(create_cluster, tmp_path):
    cluster = create_cluster(2)
    version = cluster.publish_files(FILES)
    lost_digests = [page.digest for page in list_pages(cluster, version) if page != version.root.chunk]
    cluster.kill_nodes(*cluster.storage_names, *cluster.metadata_names)
    for digest in lost_digests:
        for (path,) in cluster.find_chunk_files(version.dataset_id, digest).values():
            path.unlink()
    cluster.start_nodes()
    code = "import pinch; pinch.open().listdir('inline')"
    outcome = Analysis(cluster, version.label, code, tmp_path, ["--stall-timeout", "86400"]).finish(69)
    chunk = outcome.report["missing_chunks"][0]
    assert (chunk["path"], len(chunk["nodes_tried"])) == (None, 3)
    assert bytes.fromhex(chunk["digest"]) in lost_digests


def test_paused_replica_delays_nothing_for_good_and_catches_up(create_cluster):
    cluster = create_cluster(2, embedded_metadata=False)
    cluster.pause_node("metadata-0")
    version = cluster.publish_files(FILES)
    pages = list_pages(cluster, version)
    assert all(has_all_pages(cluster, version, pages, name) for name in ("metadata-1", "metadata-2"))
    cluster.resume_node("metadata-0")
    wait_until(lambda: has_all_pages(cluster, version, pages, "metadata-0"), "the pages")


def test_manifest_on_one_replica_is_never_acknowledged(create_cluster, tmp_path):
    """The other two keep their votes, but cannot write a page: a full disk is no disk failure."""
    cluster = create_cluster(2, embedded_metadata=False)
    (tmp_path / "sitecustomize.py").write_text(
        "import errno, os\n"
        "from pinch.server.storage import chunk_store\n"
        "write_chunk_file = chunk_store._write_chunk_file\n"
        "def write_or_fail(*arguments):\n"
        f"    if os.path.exists({str(tmp_path / 'full')!r}):\n"
        "        raise OSError(errno.ENOSPC, 'full')\n"
        "    write_chunk_file(*arguments)\n"
        "chunk_store._write_chunk_file = write_or_fail\n"
    )
    for name in ("metadata-1", "metadata-2"):
        cluster.kill_nodes(name)
        cluster.start_node(name, ["env", f"PYTHONPATH={tmp_path}"])
        cluster.wait_until_healthy()
    cluster.publish_files({}, "study")
    (tmp_path / "full").touch()
    with pytest.raises(PinchError, match=r"metadata-[12]"):
        cluster.publish_files(FILES, "study", timeout_seconds=5)
    assert [version.number for version in cluster.list_versions("study")] == [1]


def test_damaged_page_is_repaired(create_cluster):
    cluster = create_cluster(2, scrub_interval_seconds=0.5)
    version = cluster.publish_files(FILES)
    pages = list_pages(cluster, version)
    for path in cluster.find_chunk_files(version.dataset_id)["metadata-0"][:3]:
        with path.open("r+b") as file:
            file.seek(100)
            file.write(b"damage")
        hide_damage_from_audit(path)
    wait_until(lambda: has_all_pages(cluster, version, pages, "metadata-0"), "the repair")


def test_running_job_needs_no_replica_even_after_storage_restarts(create_cluster):
    cluster = create_cluster(2)
    run = Run(cluster.config, cluster.publish_files(FILES).label)
    chunks = run.list_chunks()
    cluster.kill_nodes(*(node.name for node in cluster.nodes))
    for name in cluster.storage_names:
        cluster.start_node(name)
    for name in cluster.storage_names:
        address = cluster.get_node(name).address

        def is_serving(address=address):
            try:
                return run.request_chunk(address, next(iter(chunks)))[0] != 503
            except ConnectionError:
                return False

        wait_until(is_serving, "the node to start, and to hear from the other")
        assert all(run.request_chunk(address, chunk)[1] for chunk in chunks)


def test_all_nodes_restart_at_once_with_one_disk_lost(create_cluster):
    cluster = create_cluster(3, embedded_metadata=False, failure_timeout_seconds=2)
    versions = []
    for lost_name in (None, "storage-1", "metadata-2"):
        versions.append(cluster.publish_files(FILES | {"round": b"%d" % len(versions)}, "study"))
        cluster.kill_nodes(*(node.name for node in cluster.nodes))
        if lost_name:
            replace_disk(cluster, lost_name)
        cluster.start_nodes()
        cluster.wait_until_healthy()
        assert cluster.list_versions("study") == versions
        for index, version in enumerate(versions):
            assert cluster.read_files(version.label) == FILES | {"round": b"%d" % index}
            assert min(count_replicas(cluster, version, list_chunks(cluster, version))) >= 2


@pytest.mark.parametrize("damage", ["flipped", "truncated"])
def test_replica_with_damaged_identity_files_rejoins(create_cluster, damage):
    cluster = create_cluster(embedded_metadata=False)
    version = cluster.publish_files({"file": b"content" * 1000})
    name = cluster.metadata_names[0]
    cluster.kill_nodes(name)
    directory = cluster.get_data_directory(name)
    for path in (directory / "identity.json", directory / "store" / "member.json"):
        content = bytearray(path.read_bytes())
        index = content.index(b'"', content.index(b":", content.index(b"cluster"))) + 1
        content[index] ^= 1
        path.write_bytes(content if damage == "flipped" else content[:30])
    cluster.start_nodes()
    cluster.wait_until_healthy()
    cluster.kill_nodes(cluster.metadata_names[1])
    assert cluster.read_files(version.label) == {"file": b"content" * 1000}
