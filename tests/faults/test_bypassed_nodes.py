"""A publish goes on without a node that only the publisher finds slow or unreachable."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest

from pinch.common.errors import UnavailableError
from pinch.common.transport.client import HttpClient
from tests.support.faults import count_replicas, list_chunks, wait_for_exactly_two_replicas
from tests.support.trees import create_random_files, write_tree

FILES = create_random_files(100, 5000, 0)


def cut_link(monkeypatch, address, is_silent):
    """Only this process is affected."""
    send_request = HttpClient.send_request

    async def send_unless_cut(self, target, *arguments, **options):
        if target == address and is_silent:
            await asyncio.Event().wait()
        return await send_request(self, "127.0.0.1:1" if target == address else target, *arguments, **options)

    monkeypatch.setattr(HttpClient, "send_request", send_unless_cut)


@pytest.mark.parametrize("is_silent", [False, True])
def test_publish_bypasses_a_node_and_survives_the_loss_of_another(create_cluster, monkeypatch, is_silent):
    cluster = create_cluster(4)
    with monkeypatch.context() as patches:
        cut_link(patches, cluster.get_node("storage-0").address, is_silent)
        version = cluster.publish_files(FILES)
    assert "storage-0 is avoided" in (cluster.directory / "logs/metadata-0.log").read_text()
    cluster.kill_nodes("storage-1")
    chunks = list_chunks(cluster, version)
    assert min(count_replicas(cluster, version, chunks)) >= 2
    assert cluster.read_files(version.label) == FILES
    cluster.start_node("storage-1")
    cluster.wait_for_status(lambda status: not any("bypass" in text for text in status.warnings))
    cluster.wait_until_healthy()
    wait_for_exactly_two_replicas(cluster, version, chunks)
    assert count_replicas(cluster, version, chunks, ["storage-0"]) == {1, 2}


def test_concurrent_publishes_bypass_no_healthy_node(create_cluster, tmp_path):
    cluster = create_cluster(4)
    sources = [write_tree(tmp_path / str(seed), create_random_files(400, 200_000, seed)) for seed in range(3)]
    with ThreadPoolExecutor(len(sources)) as executor:
        list(executor.map(lambda path: cluster.run_pinch("publish", path, f"study{path.name}"), sources))
    assert "is avoided" not in (cluster.directory / "logs/metadata-0.log").read_text()
    status = cluster.run_pinch("cluster", "status").stdout
    assert "bypass" not in status and "slow" not in status


def test_node_without_a_substitute_is_not_bypassed(create_cluster, monkeypatch):
    cluster = create_cluster(2)
    with monkeypatch.context() as patches:
        cut_link(patches, cluster.get_node("storage-0").address, False)
        with pytest.raises(UnavailableError, match="cannot store chunks on 2 nodes"):
            cluster.publish_files(FILES, "study", timeout_seconds=8)
    assert "bypass" not in cluster.run_pinch("cluster", "status").stdout
    assert cluster.publish_files(FILES, "study").number == 1
