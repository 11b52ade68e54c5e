"""Range requests to storage nodes and metadata replicas."""

import contextlib
import os
import random
import socket

import msgspec
import psutil
import pytest

from pinch.common.transport.addresses import parse_address
from pinch.common.transport.protocol_version import SCHEME
from pinch.model.digest import BLOCK_BYTES, CHUNK_BYTES, create_chunk_reference, hash_blocks
from pinch.model.placement import ClusterMap
from pinch.server.storage.reader import MAX_ACTIVE_RESPONSES_FOR_PREFETCH
from tests.support.trees import create_random_bytes
from tests.support.waiting import TIMEOUT_SECONDS, wait_until
from tests.support.wire import Run, create_range_path, read_response, send_request

DATA = create_random_bytes(CHUNK_BYTES - 1000, 0)
REFERENCE = create_chunk_reference(DATA)
BLOCK_TABLE = hash_blocks(DATA)
ABSENT = create_chunk_reference(b"absent")


@pytest.fixture(scope="module")
def run(cluster):
    with Run(cluster.config, cluster.publish_files({"data": DATA}).label) as run:
        yield run


def get_address(run, reference=REFERENCE):
    return run.cluster_map.get_read_nodes(reference.digest)[0].address


def connect_node(run):
    return socket.create_connection(parse_address(get_address(run)), TIMEOUT_SECONDS)


def format_request(run, first, count, reference=REFERENCE, suffix="", header=""):
    path = create_range_path(run.dataset_id, reference, run.cluster_map.epoch, first, count)
    headers = f"Host: node\r\nAuthorization: {SCHEME} {run.capability}\r\n{header}"
    return f"GET {path}{suffix} HTTP/1.1\r\n{headers}\r\n".encode()


def get_expected_response(first, count):
    return 200, BLOCK_TABLE + DATA[first * BLOCK_BYTES : (first + count) * BLOCK_BYTES]


@pytest.mark.parametrize("fallback_index", [None, 0, 150])
def test_pipelined_responses_and_errors_keep_their_order(run, fallback_index):
    generator = random.Random(1)
    requests, expected = [], []
    for index in range(300):
        first = generator.randrange(64)
        count = generator.choice([1, 1, 1, generator.randint(1, 64 - first)])
        header = "X-Unknown: 1\r\n" if index == fallback_index else ""
        is_invalid = index % 7 == 3
        requests.append(format_request(run, first, 65 - first if is_invalid else count, header=header))
        expected.append(None if is_invalid else (first, count))
    with connect_node(run) as connection, connection.makefile("rb") as stream:
        connection.sendall(b"".join(requests))
        for block_range in expected:
            response = read_response(stream)
            assert response == get_expected_response(*block_range) if block_range else response[0] == 400


def test_demand_overtakes_queued_prefetch_and_says_how_many_requests(run):
    prefetches = [format_request(run, first, 16, suffix="&prefetch=1") for first in range(5)]
    with connect_node(run) as connection, connection.makefile("rb") as stream:
        connection.sendall(b"".join(prefetches) + format_request(run, 40, 1))
        assert b"\r\nPinch-Skip: 5\r\n" in stream.peek().partition(b"\r\n\r\n")[0] + b"\r\n"
        assert read_response(stream) == get_expected_response(40, 1)
        for first in range(5):
            assert read_response(stream) == get_expected_response(first, 16)


def test_request_may_arrive_in_single_bytes(run):
    with connect_node(run) as connection, connection.makefile("rb") as stream:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for byte in format_request(run, 63, 1, suffix="&prefetch=1"):
            connection.send(bytes([byte]))
        assert read_response(stream) == get_expected_response(63, 1)


def test_chunk_outside_the_page_cache_is_served(cluster, run):
    with connect_node(run) as connection, connection.makefile("rb") as stream:
        for first, count in [(0, 64), (30, 1), (10, 20)]:
            for (path,) in cluster.find_chunk_files(run.dataset_id, REFERENCE.digest).values():
                with path.open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            connection.sendall(format_request(run, first, count) + format_request(run, 5, 1))
            assert read_response(stream) == get_expected_response(first, count)
            assert read_response(stream) == get_expected_response(5, 1)


def test_absence_depends_on_the_epoch_and_presence_does_not(cluster, run):
    def request_status(reference, epoch):
        path = create_range_path(run.dataset_id, reference, epoch)
        return send_request(cluster.config, get_address(run, reference), "GET", path, token=run.capability)[0]

    epoch = cluster.wait_until_reconciled().epoch
    assert [request_status(REFERENCE, epoch + offset) for offset in (-1, 0, 1)] == [200, 200, 200]
    assert [request_status(ABSENT, epoch + offset) for offset in (-1, 0, 1)] == [421, 404, 503]


def test_metadata_serves_pages_and_storage_serves_the_map(cluster, run):
    root = run.admission.version.root.chunk
    assert run.request_chunk(cluster.config.metadata_addresses[0], root) == (200, run.admission.root_page)
    _, body = send_request(cluster.config, get_address(run), "GET", "/v1/map", token=run.capability)
    assert msgspec.msgpack.decode(body, type=ClusterMap).owners == run.cluster_map.owners


def test_overload_sheds_prefetch_first_in_bounded_memory(create_cluster):
    cluster = create_cluster(2)
    run = Run(cluster.config, cluster.publish_files({"data": DATA}).label)
    process = psutil.Process(cluster.get_node(run.cluster_map.get_read_nodes(REFERENCE.digest)[0].name).pid)
    idle_bytes, idle_descriptor_count = process.memory_info().rss, process.num_fds()

    def request_status(suffix):
        with connect_node(run) as connection, connection.makefile("rb") as stream:
            connection.sendall(format_request(run, 0, 1, suffix=suffix))
            return read_response(stream)[0]

    with contextlib.ExitStack() as stack:
        for _ in range(MAX_ACTIVE_RESPONSES_FOR_PREFETCH):
            stalled = stack.enter_context(socket.socket())
            stalled.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            stalled.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
            stalled.connect(parse_address(get_address(run)))
            stalled.sendall(format_request(run, 0, 64) * 10)  # 10 GiB in all, and never read.
        wait_until(lambda: request_status("&prefetch=1") == 503, "load shedding")
        assert request_status("") == 200
        assert process.memory_info().rss - idle_bytes < 160 << 20
    wait_until(lambda: request_status("&prefetch=1") == 200, "recovery")
    wait_until(lambda: process.num_fds() < idle_descriptor_count + 20, "the files to close")


@pytest.mark.parametrize(
    "request_bytes",
    [
        b"\x00\xff garbage\r\n\r\n",
        b"GET /" + b"a" * 100_000,
        b"GET /v1/map HTTP/1.1\r\nX: " + b"a" * 100_000,
        b"POST /v1/inventory HTTP/1.1\r\nContent-Length: -1\r\n\r\n",
    ],
    ids=["garbage", "long-line", "long-header", "negative-length"],
)
def test_malformed_request_is_refused(run, request_bytes):
    with connect_node(run) as connection, connection.makefile("rb") as stream:
        with contextlib.suppress(ConnectionError):
            connection.sendall(request_bytes)
        assert read_response(stream)[0] == 400
    assert run.request_chunk(get_address(run), REFERENCE) == (200, DATA)


def test_oversized_body_is_refused_before_it_is_sent(cluster, run):
    epoch = cluster.wait_until_reconciled().epoch
    with connect_node(run) as connection, connection.makefile("rb") as stream:
        connection.sendall(
            f"POST /v1/chunks/{run.dataset_id}/write?epoch={epoch} HTTP/1.1\r\nHost: node\r\n"
            f"Authorization: {SCHEME} {cluster.config.token}\r\nContent-Length: {1 << 40}\r\n\r\n".encode()
        )
        status, body = read_response(stream)
        assert (status, b"Content-Length of at most" in body) == (400, True)
