"""`pinch export`."""

import asyncio
import json
import os
import subprocess

import pytest

from pinch.model.digest import CHUNK_BYTES, create_chunk_reference
from pinch.model.manifest import CHUNKS_PER_SEGMENT
from pinch.tools.cluster.administration import call_cluster
from pinch.tools.datasets.fetcher import open_fetcher
from pinch.tools.publisher import batches
from tests.support.cluster import PINCH_COMMAND
from tests.support.exports import describe_tree, export_version
from tests.support.faults import count_replicas, hide_damage_from_audit
from tests.support.trees import create_random_bytes, create_random_files, write_tree
from tests.support.waiting import wait_until

FILES = {
    "café au lait/a b": b"inline",
    os.fsdecode(b"\xff\xfe"): create_random_bytes(5000, 0),
    "n" * 255: b"",
    "a/large": create_random_bytes(3 * CHUNK_BYTES + 1, 1),
    "a/b/empty": None,
    "a b/file": b"1",
    "a0": b"2",
}


@pytest.fixture(scope="module")
def published(cluster, tmp_path_factory):
    source = write_tree(tmp_path_factory.mktemp("source"), FILES)
    os.utime(source / "a/large", ns=(0, 1234567890123456789))
    (source / "a/large").chmod(0o440)
    (source / "a").chmod(0o550)
    return source, cluster.publish_directory(source).label


def test_export_equals_the_source(cluster, published, tmp_path):
    source, label = published
    destination = tmp_path / "new/copy"
    report = json.loads(cluster.run_pinch("export", label, destination, "--json").stdout)
    assert (report["file_count"], report["downloaded_bytes"]) == (6, report["size"])
    assert describe_tree(destination) == describe_tree(source)
    assert cluster.publish_directory(destination, label.partition("@")[0]).label == label

    os.utime(destination / "a0", (1, 1))
    report = json.loads(cluster.run_pinch("export", label, destination, "--json").stdout)
    assert (report["existing_file_count"], report["downloaded_bytes"]) == (6, 0)
    assert describe_tree(destination) == describe_tree(source)


def test_export_takes_a_directory_or_a_file(cluster, published, tmp_path):
    source, label = published
    cluster.run_pinch("export", f"{label}/a", tmp_path / "directory")
    assert describe_tree(tmp_path / "directory") == describe_tree(source / "a")
    cluster.run_pinch("export", f"{label}/a b/file", tmp_path / "file")
    assert describe_tree(tmp_path / "file") == describe_tree(source / "a b")
    cluster.run_pinch("export", f"{label}/a", tmp_path / "excluded", "--exclude", "b")
    assert os.listdir(tmp_path / "excluded") == ["large"]
    result = cluster.run_pinch("export", f"{label}/absent", tmp_path / "absent", check=False)
    assert (result.returncode, (tmp_path / "absent").exists()) == (2, False)


def test_differing_files_are_replaced_only_on_request_and_symlinks_are_not_followed(
    cluster, published, tmp_path
):
    source, label = published
    outside = write_tree(tmp_path / "outside", {"file": b"1", "target": b"mine"})
    destination = write_tree(tmp_path / "copy", {"a0": b"3", "unrelated": b"mine"})
    (destination / "a b").symlink_to(outside)
    (destination / ("n" * 255)).symlink_to(outside / "target")
    before = describe_tree(tmp_path)
    result = cluster.run_pinch("export", label, destination, check=False)
    assert (result.returncode, "4 existing path(s) differ" in result.stderr) == (1, True)
    assert describe_tree(tmp_path) == before

    outside_before = describe_tree(outside)
    cluster.run_pinch("export", label, destination, "--delete", "--exclude", "unrelated")
    assert describe_tree(outside) == outside_before
    (destination / "unrelated").unlink()
    assert describe_tree(destination) == describe_tree(source)


def test_interrupted_export_has_no_partial_file_under_a_final_name_and_resumes(
    cluster, published, tmp_path, monkeypatch
):
    source, label = published
    monkeypatch.setattr(batches, "BATCH_BYTES", CHUNK_BYTES)

    def interrupt_export(step, done_bytes, total_bytes):
        if step == "downloading" and done_bytes >= 2 * CHUNK_BYTES:
            raise InterruptedError

    with pytest.raises(InterruptedError):
        export_version(cluster, label, tmp_path, report_progress=interrupt_export)
    assert not (tmp_path / "a/large").exists()
    (partial_path,) = (tmp_path / "a").glob(".pinch-*.partial")
    with partial_path.open("r+b") as file:
        file.write(b"torn")

    result = export_version(cluster, label, tmp_path)
    assert CHUNK_BYTES <= result.downloaded_bytes < 3 * CHUNK_BYTES
    assert describe_tree(tmp_path) == describe_tree(source)


def test_several_processes_export_small_files_and_a_segmented_file(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(batches, "BATCH_PIECE_COUNT", 100)
    source = write_tree(tmp_path / "source", create_random_files(300, 3000, 1))
    with (source / "segmented").open("wb") as file:
        file.seek(CHUNKS_PER_SEGMENT * CHUNK_BYTES - 2)
        file.write(b"boundary")
    (source / "segmented").chmod(0o4755)
    version = cluster.publish_directory(source, process_count=2)
    export_version(cluster, version.label, tmp_path / "copy", process_count=2)
    (source / "segmented").chmod(0o755)
    assert describe_tree(tmp_path / "copy") == describe_tree(source)
    (tmp_path / "copy/segmented").unlink()


@pytest.mark.node_fault
def test_export_survives_one_bad_replica_and_names_a_lost_chunk(create_cluster, tmp_path):
    cluster = create_cluster(2)
    files = create_random_files(30, 5000, 0)
    source = write_tree(tmp_path / "source", files)
    version = cluster.publish_directory(source)
    chunks = [create_chunk_reference(data) for data in files.values()]

    def corrupt_replica(chunk, name):
        (path,) = cluster.find_chunk_files(version.dataset_id, chunk.digest)[name]
        path.write_bytes(path.read_bytes()[:-4] + b"junk")
        hide_damage_from_audit(path)

    for chunk in chunks[1:]:
        corrupt_replica(chunk, "storage-0")
    cluster.run_pinch("export", version.label, tmp_path / "first")
    assert describe_tree(tmp_path / "first") == describe_tree(source)
    wait_until(lambda: 2 in count_replicas(cluster, version, chunks[1:]), "a reported chunk's repair")

    cluster.kill_nodes("storage-0")
    cluster.run_pinch("export", version.label, tmp_path / "second")
    assert describe_tree(tmp_path / "second") == describe_tree(source)

    corrupt_replica(chunks[0], "storage-1")
    result = cluster.run_pinch("export", version.label, tmp_path / "third", "--timeout", "1", check=False)
    assert result.returncode == 69
    assert all(
        text in result.stderr for text in ("chunk 0 of 'file-00000'", chunks[0].digest.hex(), "storage-0")
    )
    assert not (tmp_path / "third/file-00000").exists()


@pytest.mark.node_fault
def test_export_passes_a_silent_node_and_times_out_on_two(create_cluster, tmp_path):
    cluster = create_cluster(2)
    source = write_tree(tmp_path / "source", create_random_files(30, 5000, 0))
    label = cluster.publish_directory(source).label
    cluster.pause_node("storage-0")
    cluster.run_pinch("export", label, tmp_path / "first")
    assert describe_tree(tmp_path / "first") == describe_tree(source)
    cluster.pause_node("storage-1")
    result = cluster.run_pinch("export", label, tmp_path / "second", "--timeout", "1", check=False)
    assert (result.returncode, "storage-0: " in result.stderr, "storage-1: " in result.stderr) == (
        69,
        True,
        True,
    )


def test_empty_path_is_not_the_working_directory(cluster, published, tmp_path):
    for arguments in (["export", published[1], ""], ["publish", "", "study"]):
        result = cluster.run_pinch(*arguments, cwd=tmp_path, check=False)
        assert (result.returncode, "the path is empty" in result.stderr) == (2, True)


@pytest.mark.parametrize("script", ['exec "$@"', 'trap "" INT; exec "$@"'])
@pytest.mark.node_fault
def test_sigterm_ends_the_export_and_its_registration(create_cluster, tmp_path, script):
    cluster = create_cluster(2)
    version = cluster.publish_files({"file": bytes(5000)})
    cluster.kill_nodes(*cluster.storage_names)
    command = ["sh", "-c", script, "sh", *PINCH_COMMAND, "export", version.label, tmp_path / "copy"]
    with subprocess.Popen(command, env=cluster.environment, stderr=subprocess.PIPE, text=True) as process:
        wait_until((tmp_path / "copy").exists, "the export to start")
        process.terminate()
        assert (process.communicate()[1].strip(), process.returncode) == ("Aborted!", 1)
    cluster.run_pinch("delete", version.label)


@pytest.mark.node_fault
def test_cancelled_fetch_starts_no_more_tasks(create_cluster):
    """A task that starts while the event loop shuts down is never run, and asyncio prints a warning."""
    cluster = create_cluster(2)
    label = cluster.publish_files({"file": bytes(5000)}).label
    for name in cluster.storage_names:
        cluster.pause_node(name)

    async def cancel_fetch(metadata):
        async with open_fetcher(metadata, label, 60) as fetcher:
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(
                    fetcher.fetch_chunk(create_chunk_reference(bytes(5000)), b"file"), 0.05
                )
            started = []

            def record_task(loop, coroutine, **options):
                started.append(coroutine.__qualname__)
                return asyncio.Task(coroutine, loop=loop, **options)

            asyncio.get_running_loop().set_task_factory(record_task)
            cluster.kill_nodes(*cluster.storage_names)
            await asyncio.sleep(0.5)
            return list(started)

    assert call_cluster(cancel_fetch, cluster.config) == []
