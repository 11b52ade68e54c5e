"""Storage nodes that cache other nodes' chunks: what they accept, and the relay of a crowd's small reads."""

import asyncio
import hashlib
import socket
import sys

import pytest

from pinch.common.errors import UnavailableError
from pinch.common.transport.addresses import format_address, parse_address
from pinch.model.chunk_request import IS_REDIRECTED, RangeRequest
from pinch.model.digest import BLOCK_BYTES, create_chunk_reference, hash_blocks
from pinch.model.placement import OWNER_PAIR, ClusterMap, StorageNode
from pinch.model.relays import GROUP_SIZE
from pinch.server.metadata.run_endpoints import CROWD_RUN_COUNT
from pinch.server.storage import remote_cache
from pinch.server.storage.remote_cache import RemoteCache
from pinch.worker.agent.identity import create_trace_query
from tests.support import runs
from tests.support.cluster import Cluster
from tests.support.faults import count_replicas, repeat_in_background
from tests.support.trees import create_random_bytes, create_random_files
from tests.support.waiting import wait_until
from tests.support.wire import Run, read_response, send_request

SMALL_CLUSTER_COMMAND = """
import runpy
from pinch.worker.fetch import sharing
from pinch.model import relays
sharing.MIN_NODE_COUNT_FOR_RELAYS = relays.GROUP_SIZE = 3
runpy.run_module("pinch", run_name="__main__")
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster")) as private_cluster:
        yield private_cluster


def request_cached_blocks(run, chunk, first_block, block_count):
    """Return the final answer of the node that is not a replica of the chunk."""
    replicas = run.cluster_map.get_read_nodes(chunk.digest)
    [cache] = [node for node in run.cluster_map.nodes if node not in replicas]
    request = RangeRequest(
        run.dataset_id, chunk.digest.hex(), first_block, block_count, 1, False, IS_REDIRECTED
    )

    def get_response():
        response = send_request(
            run.config, cache.address, "GET", request.format_target(), token=run.capability
        )
        return response[0] != 425 and response

    return wait_until(get_response, "the end of the fill")


@pytest.mark.parametrize("size", [1 + 4 * BLOCK_BYTES, 5 * BLOCK_BYTES - 1, 5 * BLOCK_BYTES])
def test_cache_serves_every_range_of_an_intact_chunk(cluster, size):
    content = create_random_bytes(size, 0)
    with Run(cluster.config, cluster.publish_files({"file": content}).label) as run:
        for first, count in (0, 1), (2, 2), (3, 2), (4, 1), (1, 3), (0, 5):
            body = hash_blocks(content) + content[first * BLOCK_BYTES : (first + count) * BLOCK_BYTES]
            assert request_cached_blocks(run, create_chunk_reference(content), first, count) == (200, body)


def test_pipelined_requests_are_authorized_and_answered_in_order_while_the_cache_fills(cluster):
    content = create_random_bytes(8 * BLOCK_BYTES, 1)
    chunk = create_chunk_reference(content)
    with Run(cluster.config, cluster.publish_files({"file": content}).label) as run:
        replicas = run.cluster_map.get_read_nodes(chunk.digest)
        [cache] = [node for node in run.cluster_map.nodes if node not in replicas]
        requests = [
            RangeRequest(run.dataset_id, chunk.digest.hex(), index, 1, 1, False, IS_REDIRECTED)
            for index in range(8)
        ]
        requests.insert(3, requests[0]._replace(dataset_id="0" * 32))
        with (
            socket.create_connection(parse_address(cache.address)) as connection,
            connection.makefile("rb") as file,
        ):
            while requests:
                head = f" HTTP/1.1\r\nAuthorization: Bearer {run.capability}\r\n\r\n"
                connection.sendall("".join(f"GET {item.format_target()}{head}" for item in requests).encode())
                for request in list(requests):
                    status, body = read_response(file)
                    if status != 425:
                        requests.remove(request)
                        block = content[request.first_block * BLOCK_BYTES :][:BLOCK_BYTES]
                        assert status == (200 if request.dataset_id == run.dataset_id else 403)
                        assert status == 403 or body == hash_blocks(content) + block


@pytest.mark.parametrize("block_count", [1, 5])
@pytest.mark.parametrize("damaged_offset", [100, 1000], ids=["block table", "data"])
def test_cache_refuses_damaged_copies_and_reports_them(cluster, tmp_path, block_count, damaged_offset):
    content = create_random_bytes(5 * BLOCK_BYTES - 7, 0)
    chunk, version = create_chunk_reference(content), cluster.publish_files({"file": content})
    paths = [path for (path,) in cluster.find_chunk_files(version.dataset_id, chunk.digest).values()]
    intact = paths[0].read_bytes()
    for path in paths:
        path.write_bytes(intact[:damaged_offset] + b"junk" + intact[damaged_offset + 4 :])
    with Run(cluster.config, version.label) as run:
        assert request_cached_blocks(run, chunk, 0, block_count)[0] == 404
        assert not any(path.exists() for path in paths)
        # Atomically: the repair reads this path, and would quarantine a partly written file.
        (restored := tmp_path / "restored").write_bytes(intact)
        restored.rename(paths[0])
        expected = (200, hash_blocks(content) + content[: block_count * BLOCK_BYTES])
        wait_until(lambda: request_cached_blocks(run, chunk, 0, block_count) == expected, "the intact copy")
        # The file was restored from outside, so the other replica learns of it only at its next miss.
        for node in run.cluster_map.get_read_nodes(chunk.digest):
            run.request_chunk(node.address, chunk)
    wait_until(lambda: count_replicas(cluster, version, [chunk]) == {2}, "the repair")


@pytest.mark.parametrize("unreachable", ["parent", "replicas"])
async def test_relay_fills_from_its_parent_or_else_from_a_replica(cluster, unreachable):
    content = create_random_bytes(3 * BLOCK_BYTES - 5, 2)
    chunk, version = (
        create_chunk_reference(content),
        await asyncio.to_thread(cluster.publish_files, {"file": content}),
    )
    with Run(cluster.config, version.label) as run, socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        dead_node = StorageNode("dead", format_address(*refusing_socket.getsockname()))
        replicas = run.cluster_map.get_read_nodes(chunk.digest)
        [parent] = [node for node in run.cluster_map.nodes if node not in replicas]
        nodes = [dead_node, *replicas] if unreachable == "parent" else [parent, dead_node, dead_node]
        nodes += [dead_node] * (GROUP_SIZE - len(nodes)) + [StorageNode("child", "")]
        cache = RemoteCache("child", cluster.config, lambda: ClusterMap(1, nodes, OWNER_PAIR.pack(1, 2)))
        fills = [
            cache.request_fill(RangeRequest(run.dataset_id, chunk.digest.hex(), index, 1, 1, False))
            for index in range(3)
        ]
        for index, fill in enumerate(fills):
            assert (await fill).data == hash_blocks(content) + content[index * BLOCK_BYTES :][:BLOCK_BYTES]


async def test_relay_that_misses_too_often_refuses_only_its_children(cluster, monkeypatch):
    monkeypatch.setattr(remote_cache, "TREE_BURST_FILLS", 1)
    monkeypatch.setattr(remote_cache, "TREE_FILLS_PER_SECOND", 1e-9)
    cache = RemoteCache("parent", cluster.config, lambda: ClusterMap(1, [], b""))
    first, second = (RangeRequest("0" * 32, "0" * 64, index, 1, 1, False) for index in range(2))
    assert cache.request_fill(first, is_from_child=True) is cache.request_fill(first, is_from_child=True)
    with pytest.raises(UnavailableError, match="misses too often"):
        cache.request_fill(second, is_from_child=True)
    assert await cache.request_fill(second) is None


def test_small_reads_of_a_crowd_are_relayed(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(runs, "PINCH_COMMAND", [sys.executable, "-c", SMALL_CLUSTER_COMMAND])
    files = create_random_files(40, 100_000, 0)
    label = cluster.publish_files(files).label
    code = f"""
        import hashlib, pinch
        dataset = pinch.open()
        print(hashlib.sha256(b"".join(dataset.open(path).read(100) for path in {list(files)})).hexdigest())
    """

    def count_relayed_bytes():
        outcome = runs.Analysis(cluster, label, code, tmp_path, ["--max-fetch", "100%"]).finish()
        assert (
            outcome.stdout.strip()
            == hashlib.sha256(b"".join(data[:100] for data in files.values())).hexdigest()
        )
        return outcome.report["bytes_from_caches"]

    def admit_crowd(*arguments):
        query = create_trace_query(
            [sys.executable, str(runs.write_script(crowd_directory, code)), *arguments]
        )
        for _ in range(CROWD_RUN_COUNT):
            with Run(cluster.config, label, query):
                pass

    (crowd_directory := tmp_path / "crowd").mkdir()
    admit_crowd("other")
    with repeat_in_background(lambda: admit_crowd("other")):
        assert count_relayed_bytes() == 0
    admit_crowd()
    with repeat_in_background(admit_crowd):
        assert count_relayed_bytes() > 0
