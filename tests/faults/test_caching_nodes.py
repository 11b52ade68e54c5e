"""Storage nodes that cache other nodes' chunks."""

import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from pinch.common.transport.addresses import parse_address
from pinch.common.transport.protocol_version import SCHEME
from pinch.model.chunk_request import IS_REDIRECTED, RangeRequest
from pinch.model.digest import BLOCK_BYTES, create_chunk_reference, hash_blocks
from tests.faults.test_proxies import count_forwarded_bytes
from tests.support.cluster import Cluster
from tests.support.faults import count_replicas, hide_damage_from_audit, wait_for_replica_errors
from tests.support.trees import create_random_bytes
from tests.support.waiting import wait_until
from tests.support.wire import Run, read_response, send_request


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster")) as private_cluster:
        yield private_cluster


def request_cached_blocks(run, chunk, first_block, block_count):
    """Return the final answer of the node that is not a replica of the chunk."""
    replicas = run.cluster_map.get_read_nodes(chunk.digest)
    [cache] = [node for node in run.cluster_map.nodes if node not in replicas]
    request = RangeRequest(
        run.dataset_id,
        chunk.digest.hex(),
        first_block,
        block_count,
        run.cluster_map.epoch,
        False,
        IS_REDIRECTED,
        chunk_size=chunk.size,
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


def test_concurrent_small_requests_share_one_fill(cluster):
    content = create_random_bytes(5 * BLOCK_BYTES, 2)
    chunk, body = create_chunk_reference(content), hash_blocks(content) + content[:BLOCK_BYTES]
    with Run(cluster.config, cluster.publish_files({"file": content}).label) as run:
        earlier_bytes = count_forwarded_bytes(cluster)
        with ThreadPoolExecutor(16) as pool:
            responses = set(pool.map(lambda _: request_cached_blocks(run, chunk, 0, 1), range(64)))
        assert responses == {(200, body)}
        assert count_forwarded_bytes(cluster) - earlier_bytes == len(body)


def test_pipelined_requests_are_authorized_and_answered_in_order_while_the_cache_fills(cluster):
    content = create_random_bytes(8 * BLOCK_BYTES, 1)
    chunk = create_chunk_reference(content)
    with Run(cluster.config, cluster.publish_files({"file": content}).label) as run:
        replicas = run.cluster_map.get_read_nodes(chunk.digest)
        [cache] = [node for node in run.cluster_map.nodes if node not in replicas]
        requests = [
            RangeRequest(
                run.dataset_id, chunk.digest.hex(), index, 1, 1, False, IS_REDIRECTED, chunk_size=chunk.size
            )
            for index in range(8)
        ]
        requests.insert(3, requests[0]._replace(dataset_id="0" * 32))
        with (
            socket.create_connection(parse_address(cache.address)) as connection,
            connection.makefile("rb") as file,
        ):
            while requests:
                head = f" HTTP/1.1\r\nAuthorization: {SCHEME} {run.capability}\r\n\r\n"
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
        hide_damage_from_audit(path)
    with Run(cluster.config, version.label) as run:
        assert request_cached_blocks(run, chunk, 0, block_count)[0] == 502
        wait_until(lambda: not any(path.exists() for path in paths), "the quarantine of both copies")
        names = [node.name for node in run.cluster_map.get_read_nodes(chunk.digest)]
        wait_for_replica_errors(
            lambda: request_cached_blocks(run, chunk, 0, block_count), names, "status 404"
        )
        # Atomically: the repair reads this path, and would quarantine a partly written file.
        (restored := tmp_path / "restored").write_bytes(intact)
        restored.rename(paths[0])
        expected = (200, hash_blocks(content) + content[: block_count * BLOCK_BYTES])
        wait_until(lambda: request_cached_blocks(run, chunk, 0, block_count) == expected, "the intact copy")
        # The file was restored from outside, so the other replica learns of it only at its next miss.
        for node in run.cluster_map.get_read_nodes(chunk.digest):
            run.request_chunk(node.address, chunk)
    wait_until(lambda: count_replicas(cluster, version, [chunk]) == {2}, "the repair")
