"""No version or result is acknowledged on the evidence of a node that has since lost its disk."""

import asyncio
import shlex
import shutil
import subprocess
import uuid

import pytest

from pinch.common.errors import UnavailableError
from pinch.common.transport.client import HttpClient
from pinch.tools.publisher.derivation import Derivation
from tests.faults.test_append_faults import run_before_commit
from tests.support.cluster import call_at_step
from tests.support.faults import count_replicas, list_chunks, replace_disk, wait_for_node_state
from tests.support.saves import INTERLEAVED_COMMAND, REPOSITORY
from tests.support.studies import Study
from tests.support.trees import create_random_files, write_tree
from tests.support.waiting import TIMEOUT_SECONDS, wait_until
from tests.support.wire import Run

FILES = create_random_files(6, 5000, 0)
STEPS = [
    "saving the manifest",
    "confirming the base's replicas",
    "confirming replicas",
    "waiting for other publishes",
    "committing",
]


@pytest.fixture
def cluster(create_cluster):
    """Repair is too slow to hide a missing copy."""
    return create_cluster(2, repair_bytes_per_second=1)


def empty_node(cluster):
    cluster.kill_nodes("storage-0")
    replace_disk(cluster, "storage-0")
    cluster.start_node("storage-0")
    wait_for_node_state(cluster, "storage-0", "reconciling", "live")


def count_data_replicas(cluster, version):
    """Inherited manifest pages may have their second copy on the metadata replica."""
    with Run(cluster.config, version.label) as run:
        chunks = set(run.list_chunks()).difference(run.manifest.iterate_pages())
    assert len(chunks) >= len(FILES)
    return count_replicas(cluster, version, chunks)


def prepare_command(cluster, directory, kind):
    """Return a new dataset's name, and the arguments of a command that adds FILES to it."""
    source = write_tree(directory / "source", FILES)
    base = cluster.publish_files({"inline": b"inline"})
    name, script = base.dataset_name, f"cp {source}/* $PINCH_RESULTS"
    if kind == "append":
        return name, ["publish", source, name, "--base", name]
    if kind == "save":
        results = directory / "results"
        cluster.run_pinch("run", base.label, "--results-directory", results, "--", "sh", "-c", script)
        return name, ["save", results, name, "--into", "results"]
    study = Study(cluster, base, directory)
    cluster.publish_files({"inline": b"inline"}, study.name)
    study.run_task("task", script)
    return study.name, ["study", "commit", study.name, "--expect", "1"]


@pytest.mark.parametrize("kind", ["append", "save", "study commit"])
def test_node_is_emptied_at_each_step(cluster, tmp_path, kind):
    for step in STEPS:
        (directory := tmp_path / uuid.uuid4().hex).mkdir()
        name, arguments = prepare_command(cluster, directory, kind)
        marker = directory / "paused"
        command = f"touch {shlex.quote(str(marker))}; read line"
        with subprocess.Popen(
            [*INTERLEAVED_COMMAND, step, command, *arguments],
            env=cluster.environment,
            cwd=REPOSITORY,
            stdin=subprocess.PIPE,
        ) as process:
            wait_until(marker.exists, step)
            empty_node(cluster)
            process.communicate(b"\n", TIMEOUT_SECONDS)
        assert process.returncode == 0, step
        assert count_data_replicas(cluster, cluster.list_versions(name)[-1]) == {2}, step


def test_node_is_emptied_while_the_commit_request_is_delayed(cluster, monkeypatch):
    send_request, faults = HttpClient.send_request, []

    async def delay_commit(client, address, method, path, *arguments, **options):
        if method == "POST" and path.endswith("/versions"):
            faults[:] = faults or [asyncio.create_task(asyncio.to_thread(empty_node, cluster))]
            await asyncio.shield(faults[0])
        return await send_request(client, address, method, path, *arguments, **options)

    monkeypatch.setattr(HttpClient, "send_request", delay_commit)
    version = cluster.publish_files(FILES)
    assert faults and count_replicas(cluster, version, list_chunks(cluster, version)) == {2}


DELAYED_END = """
import os
from pinch.common.transport.client import HttpClient

send_request = HttpClient.send_request

async def delay_end(client, address, method, path, *arguments, **options):
    if path.endswith("/end"):
        HttpClient.send_request = send_request
        os.system(os.environ["DELAY_COMMAND"])
    return await send_request(client, address, method, path, *arguments, **options)

HttpClient.send_request = delay_end
"""


def test_node_is_emptied_while_a_tasks_last_request_is_delayed(cluster, tmp_path):
    study = Study(cluster, cluster.publish_files({"inline": b"inline"}), tmp_path)
    (tmp_path / "sitecustomize.py").write_text(DELAYED_END)
    marker = tmp_path / "paused"
    command = f"touch {marker}; while [ -e {marker} ]; do sleep 0.05; done"
    study.environment |= {"PYTHONPATH": str(tmp_path), "DELAY_COMMAND": command}
    process = study.start_task("task", f"cp {write_tree(tmp_path / 'source', FILES)}/* .")
    process.stdin.write("0\n")
    process.stdin.flush()
    wait_until(marker.exists)
    empty_node(cluster)
    marker.unlink()
    assert process.wait(TIMEOUT_SECONDS) == 0, process.communicate()[1]
    process.communicate()
    paths = cluster.get_data_directory("storage-0").glob("chunks/*/*/*")
    assert set(FILES.values()) <= {path.read_bytes()[-5000:] for path in paths}


def test_later_base_that_has_lost_a_copy_is_not_inherited(cluster):
    name = cluster.publish_files({"inline": b"inline"}).dataset_name

    def append_and_empty_node():
        cluster.publish_files(FILES, name, derivation=Derivation())
        empty_node(cluster)

    def call_in_thread():
        run_before_commit(append_and_empty_node)()

    report_progress = call_at_step("confirming the base's replicas", call_in_thread)
    with pytest.raises(UnavailableError, match="has under 2 copies"):
        options = {"derivation": Derivation(), "report_progress": report_progress, "timeout_seconds": 3}
        cluster.publish_files({"new": b"new"}, name, **options)


def test_unchanged_version_is_printed_only_with_two_copies(cluster, tmp_path):
    source = write_tree(tmp_path / "source", FILES)
    version = cluster.publish_directory(source)
    check_commit = run_before_commit(lambda: empty_node(cluster))
    assert cluster.publish_directory(source, version.dataset_name, check_commit=check_commit) == version
    assert count_data_replicas(cluster, version) == {2}


def test_dataset_directory_of_a_running_node_is_deleted_before_the_commit(cluster):
    def delete_directories():
        for directory in cluster.get_data_directory("storage-0").glob("chunks/*"):
            shutil.rmtree(directory)

    version = cluster.publish_files(FILES, check_commit=run_before_commit(delete_directories))
    assert count_data_replicas(cluster, version) == {2}
