"""Storage nodes that forward a distant worker's requests to the replicas."""

import hashlib
import re
import socket
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import msgspec
import pytest

from pinch.common.transport.addresses import parse_address
from pinch.common.transport.protocol_version import SCHEME
from pinch.model.chunk_request import ACCEPTS_PEERS, RangeRequest, Redirect
from pinch.model.digest import BLOCK_BYTES, create_chunk_reference, hash_blocks
from pinch.policy.routing.router import Route
from pinch.server.storage.hot_chunks import HOT_RUN_COUNT
from pinch.tools.cluster.administration import call_cluster
from pinch.tools.datasets.fetcher import open_fetcher
from tests.faults.test_unknown_health import rot_file
from tests.support import runs
from tests.support.cluster import Cluster
from tests.support.faults import count_replicas, wait_for_replica_errors
from tests.support.trees import create_random_bytes, create_random_files
from tests.support.waiting import TIMEOUT_SECONDS, wait_until
from tests.support.wire import Run, read_response, send_request

DISTANT_WORKER_COMMAND = """
import runpy
from pinch.policy.routing import tier
tier.MAX_CONNECTION_COUNT = tier.PARTITION_COUNT = 2
tier.NEAR_ROUND_TRIP_SECONDS = 0
runpy.run_module("pinch", run_name="__main__")
"""
FILES = create_random_files(80, 150_000, 0)
READER = f"""
    import hashlib, sys, pinch
    dataset = pinch.open()
    print("started", flush=True)
    sys.stdin.read()
    print(hashlib.sha256(b"".join(dataset.open(path).read() for path in {list(FILES)})).hexdigest())
"""
EXPECTED_DIGEST = hashlib.sha256(b"".join(FILES.values())).hexdigest()
CONTENT = create_random_bytes(20 * BLOCK_BYTES - 7, 0)
CHUNK = create_chunk_reference(CONTENT)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), 5) as private_cluster:
        yield private_cluster


@pytest.fixture
def start_reader(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(runs, "PINCH_COMMAND", [sys.executable, "-c", DISTANT_WORKER_COMMAND])

    def start_analysis(label, *options, **variables):
        options = ["--max-fetch", "100%", *options]
        analysis = runs.Analysis(cluster, label, READER, tmp_path, options, variables=variables)
        assert analysis.process.stdout.readline() == "started\n"
        return analysis

    return start_analysis


def count_forwarded_bytes(cluster):
    bodies = (
        send_request(cluster.config, cluster.get_node(name).address, "GET", "/metrics")[1]
        for name in cluster.storage_names
    )
    return sum(float(re.search(rb"\npinch_read_forwarded_bytes_total\S* (\S+)", body)[1]) for body in bodies)


def find_proxy(run):
    replicas = run.cluster_map.get_read_nodes(CHUNK.digest)
    return next(node for node in run.cluster_map.nodes if node not in replicas)


def request_through_proxy(run, replica_index, first_block, block_count, sharing=0, token=None):
    request = RangeRequest(
        run.dataset_id,
        CHUNK.digest.hex(),
        first_block,
        block_count,
        run.cluster_map.epoch,
        False,
        sharing,
        0,
        replica_index,
    )
    token = token or run.capability
    return send_request(run.config, find_proxy(run).address, "GET", request.format_target(), token=token)


def wait_for_forwarding(*arguments):
    """On a loaded machine, the proxy's timeout can expire."""

    def get_response():
        response = request_through_proxy(*arguments)
        return response[0] != 502 and response

    return wait_until(get_response, "the replica's response")


def test_proxy_returns_the_blocks_of_either_replica(cluster):
    with Run(cluster.config, cluster.publish_files({"file": CONTENT}).label) as run:
        for replica_index, first, count in (0, 0, 1), (1, 3, 16), (0, 18, 2):
            body = hash_blocks(CONTENT) + CONTENT[first * BLOCK_BYTES : (first + count) * BLOCK_BYTES]
            assert wait_for_forwarding(run, replica_index, first, count) == (200, body)


def test_pipelined_requests_are_forwarded_in_order_and_authorized_one_by_one(cluster):
    labels = [cluster.publish_files({"file": CONTENT}).label for _ in range(2)]
    with Run(cluster.config, labels[0]) as run, Run(cluster.config, labels[1]) as other_run:
        requests, expected = b"", []
        for first in range(18):
            target = RangeRequest(run.dataset_id, CHUNK.digest.hex(), first, 2, 1, False, 0, 0, first % 2)
            token = (other_run if first % 5 == 4 else run).capability
            requests += (
                f"GET {target.format_target()} HTTP/1.1\r\nAuthorization: {SCHEME} {token}\r\n\r\n".encode()
            )
            body = hash_blocks(CONTENT) + CONTENT[first * BLOCK_BYTES : (first + 2) * BLOCK_BYTES]
            expected.append(403 if first % 5 == 4 else body)

        def get_responses():
            address = parse_address(find_proxy(run).address)
            with socket.create_connection(address) as connection, connection.makefile("rb") as stream:
                connection.sendall(requests)
                responses = [read_response(stream) for _ in expected]
            results = [body if status == 200 else status for status, body in responses]
            return 502 not in results and results

        assert wait_until(get_responses, "responses within the proxy's timeout") == expected


def test_proxy_refuses_invalid_requests_and_other_datasets_tokens(cluster):
    labels = [cluster.publish_files({"file": CONTENT}).label for _ in range(2)]
    with Run(cluster.config, labels[0]) as run, Run(cluster.config, labels[1]) as other_run:
        assert request_through_proxy(run, 0, 0, 1, token=other_run.capability)[0] == 403
        for arguments in (0, 17), (0, 1, 8):
            status, body = request_through_proxy(run, 0, *arguments)
            assert status == 400 and b"1 to 16 blocks inside one chunk" in body
        names = [node.name for node in run.cluster_map.get_read_nodes(CHUNK.digest)]
        wait_for_replica_errors(lambda: request_through_proxy(run, 0, 40, 1), names, "status 400")
        # The index is only a preference, so one that does not exist selects any replica.
        assert wait_for_forwarding(run, 9, 0, 1) == (200, hash_blocks(CONTENT) + CONTENT[:BLOCK_BYTES])


def test_replica_detects_a_hot_chunk_behind_one_proxy(cluster):
    label = cluster.publish_files({"file": CONTENT}).label
    herd = [Run(cluster.config, label) for _ in range(HOT_RUN_COUNT)]

    def find_redirect():
        responses = [request_through_proxy(run, 0, 0, 3, ACCEPTS_PEERS) for run in herd]
        return next((body for status, body in responses if status == 307), None)

    assert msgspec.msgpack.decode(wait_until(find_redirect, "a redirect"), type=Redirect).certificate_pem


def test_distant_worker_uses_proxies_unless_they_are_disabled(cluster, start_reader):
    label = cluster.publish_files(FILES).label
    earlier_bytes = count_forwarded_bytes(cluster)
    assert start_reader(label, PINCH_PROXY_COUNT="0").finish().stdout.strip() == EXPECTED_DIGEST
    assert count_forwarded_bytes(cluster) == earlier_bytes
    assert start_reader(label).finish().stdout.strip() == EXPECTED_DIGEST
    assert count_forwarded_bytes(cluster) > earlier_bytes


@pytest.mark.parametrize("process_count", ["0", "2"])
def test_long_distant_run_moves_its_large_reads_to_the_replicas(
    cluster, tmp_path, monkeypatch, process_count
):
    content = create_random_bytes(96 << 20, int(process_count))
    label = cluster.publish_files({"data": content}).label
    code = """
        import hashlib, pinch
        digest, file = hashlib.sha256(), pinch.open().open("data")
        while data := file.read(1 << 20):
            digest.update(data)
        print(digest.hexdigest())
    """

    def measure_forwarded_bytes(start_blocks):
        command = DISTANT_WORKER_COMMAND.replace(
            "runpy.run", f"tier.FORWARDED_START_BLOCKS = {start_blocks}\nrunpy.run"
        )
        monkeypatch.setattr(runs, "PINCH_COMMAND", [sys.executable, "-c", command])
        (directory := tmp_path / str(start_blocks)).mkdir()
        earlier_bytes = count_forwarded_bytes(cluster)
        options, variables = (
            ["--max-fetch", "100%", "--no-prefetch"],
            {"PINCH_FETCH_PROCESSES": process_count},
        )
        outcome = runs.Analysis(cluster, label, code, directory, options, variables=variables).finish()
        assert outcome.stdout.strip() == hashlib.sha256(content).hexdigest()
        return count_forwarded_bytes(cluster) - earlier_bytes

    assert measure_forwarded_bytes(0) < measure_forwarded_bytes(len(content)) / 2


def test_small_reads_of_near_workers_reach_a_replica_once_for_each_cache(cluster, tmp_path, monkeypatch):
    command = DISTANT_WORKER_COMMAND.replace("NEAR_ROUND_TRIP_SECONDS = 0", "NEAR_ROUND_TRIP_SECONDS = 1000")
    monkeypatch.setattr(runs, "PINCH_COMMAND", [sys.executable, "-c", command])
    files = create_random_files(40, 100_000, 1)
    label = cluster.publish_files(files).label
    code = f"""
        import hashlib, pinch
        dataset = pinch.open()
        print(hashlib.sha256(b"".join(dataset.open(path).read(100) for path in {list(files)})).hexdigest())
    """
    expected_digest = hashlib.sha256(b"".join(content[:100] for content in files.values())).hexdigest()

    def count_cached_bytes(index):
        (directory := tmp_path / str(index)).mkdir()
        options = ["--max-fetch", "100%", "--no-prefetch", "--no-mount"]
        outcome = runs.Analysis(cluster, label, code, directory, options).finish()
        assert outcome.stdout.strip() == expected_digest
        return outcome.report["bytes_from_caches"]

    earlier_bytes = count_forwarded_bytes(cluster)
    with ThreadPoolExecutor(4) as pool:
        cached_bytes = sum(pool.map(count_cached_bytes, range(8)))
    filled_bytes = count_forwarded_bytes(cluster) - earlier_bytes
    cache_count, table_and_page_bytes = 2, 1000
    assert 0 < filled_bytes <= cache_count * len(files) * (BLOCK_BYTES + table_and_page_bytes)
    assert cached_bytes > filled_bytes


def test_corrupt_bytes_from_a_proxy_are_fetched_again_and_a_lost_chunk_is_named(cluster, start_reader):
    version = cluster.publish_files(FILES)
    chunks = [create_chunk_reference(content) for content in FILES.values()]
    copies = [list(cluster.find_chunk_files(version.dataset_id, chunk.digest).values()) for chunk in chunks]
    for (path,), _ in copies:
        path.write_bytes(path.read_bytes()[:-4] + b"junk")
    assert start_reader(version.label).finish().stdout.strip() == EXPECTED_DIGEST

    content = create_random_bytes(150_000, 1)
    version, chunk = cluster.publish_files(FILES | {min(FILES): content}), create_chunk_reference(content)
    for (path,) in cluster.find_chunk_files(version.dataset_id, chunk.digest).values():
        path.unlink()
    assert chunk.digest.hex() in start_reader(version.label, "--stall-timeout", "5").finish(69).stderr


def test_corrupt_bytes_from_a_proxy_are_reported_to_the_replicas(create_cluster):
    cluster = create_cluster(3)

    async def read_through_proxy(metadata):
        async with open_fetcher(metadata, version.label, TIMEOUT_SECONDS) as origin:
            fetcher, choose_route = origin._fetcher, origin._fetcher._choose_route
            routes = [Route(fetcher._sources.get_source(proxy_address), replica_index=0)]
            fetcher._choose_route = lambda *arguments: routes.pop() if routes else choose_route(*arguments)
            fetcher.router.choose_route = partial(choose_intact_replica, fetcher)
            return await origin.fetch_chunk(chunk, b"file")

    def choose_intact_replica(fetcher, *arguments, excluded, **options):
        source = fetcher._sources.get_source(intact_node.address)
        return None if source in excluded else Route(source, replica_name=intact_node.name)

    content = create_random_bytes(3 * BLOCK_BYTES, 2)
    version, chunk = cluster.publish_files({"file": content}), create_chunk_reference(content)
    with Run(cluster.config, version.label) as run:
        corrupt_node, intact_node = run.cluster_map.get_read_nodes(chunk.digest)
        proxy_address = next(
            node.address for node in run.cluster_map.nodes if node not in (corrupt_node, intact_node)
        )
    (path,) = cluster.find_chunk_files(version.dataset_id, chunk.digest)[corrupt_node.name]
    rot_file(path)
    assert call_cluster(read_through_proxy, cluster.config) == content
    wait_until(lambda: count_replicas(cluster, version, [chunk]) == {2}, "the repair")


def test_proxy_fails_over_from_a_silent_replica(cluster):
    with Run(cluster.config, cluster.publish_files({"file": CONTENT}).label) as run:
        name = run.cluster_map.get_read_nodes(CHUNK.digest)[0].name
        cluster.pause_node(name)
        try:
            assert request_through_proxy(run, 0, 0, 1) == (200, hash_blocks(CONTENT) + CONTENT[:BLOCK_BYTES])
        finally:
            cluster.resume_node(name)
        assert wait_for_forwarding(run, 0, 0, 1)[0] == 200


def test_proxy_names_each_silent_replica(cluster):
    with Run(cluster.config, cluster.publish_files({"file": CONTENT}).label) as run:
        names = [node.name for node in run.cluster_map.get_read_nodes(CHUNK.digest)]
        for name in names:
            cluster.pause_node(name)
        try:
            status, body = request_through_proxy(run, 0, 0, 1)
        finally:
            for name in names:
                cluster.resume_node(name)
        assert status == 502
        assert set(body.decode().split("; ")) == {f"{name}: timed out" for name in names}
        assert wait_for_forwarding(run, 0, 0, 1)[0] == 200


def test_run_survives_a_silent_node(cluster, start_reader):
    """Each node is a replica of some chunks, and may be a proxy."""
    label = cluster.publish_files(FILES).label
    for name in cluster.storage_names[:3]:
        analysis = start_reader(label, "--no-prefetch")
        cluster.pause_node(name)
        try:
            assert analysis.finish().stdout.strip() == EXPECTED_DIGEST
        finally:
            cluster.resume_node(name)
