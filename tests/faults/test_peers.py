"""Hot-chunk distribution on a real cluster, with honest, dead, slow and lying peers."""

import contextlib
import hashlib
import http.client
import random
import socketserver
import ssl
import threading
import time

import msgspec
import pytest

from pinch.common.transport.addresses import parse_address
from pinch.common.transport.certificates import create_peer_certificate
from pinch.common.transport.protocol_version import SCHEME
from pinch.common.transport.tls import create_pinning_context, create_server_context_from_pem
from pinch.model.chunk_request import (
    ACCEPTS_CACHES,
    ACCEPTS_PEERS,
    IS_REDIRECTED,
    Offer,
    RangeRequest,
    Redirect,
)
from pinch.model.chunk_serving import format_response_head, parse_request_line
from pinch.model.digest import BLOCK_BYTES, create_chunk_reference, hash_blocks
from pinch.server.storage.hot_chunks import HOT_RUN_COUNT
from tests.support.faults import wait_for_replica_errors
from tests.support.runs import Analysis
from tests.support.waiting import wait_until
from tests.support.wire import Run

CONTENT = random.Random(0).randbytes(16 * BLOCK_BYTES)
CHUNK = create_chunk_reference(CONTENT)
RESPONSE = hash_blocks(CONTENT) + CONTENT
READ_CODE = """
    import hashlib, os, sys
    print(hashlib.sha256(open(os.environ["PINCH_DATA"] + "/hot", "rb").read()).hexdigest(), flush=True)
    sys.stdin.read()
"""
EXPECTED_OUTPUT = hashlib.sha256(CONTENT).hexdigest() + "\n"


def send_range_request(address, request, token, offer=None, is_peer=False):
    if is_peer:
        connection = http.client.HTTPSConnection(*parse_address(address), context=create_pinning_context())
    else:
        connection = http.client.HTTPConnection(*parse_address(address))
    headers = {"Authorization": f"{SCHEME} {token}"}
    if offer is not None:
        headers["Pinch-Offer"] = msgspec.json.encode(offer)
    with contextlib.closing(connection):
        connection.request("GET", request.format_target(), headers=headers)
        response = connection.getresponse()
        return response.status, response.read()


class Herd:
    """Runs that keep the chunk hot on both replicas, and keep `offer` registered as its only holder."""

    def __init__(self, runs, label):
        self.label = label
        self.runs = runs
        self.offer = None
        epoch = runs[0].cluster_map.epoch  # On the shared cluster, a publish after a `gc` advances it.
        self.request = RangeRequest(runs[0].dataset_id, CHUNK.digest.hex(), 0, 16, epoch, False)
        self.replicas = [node.address for node in runs[0].cluster_map.get_read_nodes(CHUNK.digest)]

    def send_requests(self):
        request = self.request._replace(sharing=ACCEPTS_PEERS, hold_milliseconds=600_000)
        for address in self.replicas:
            for run in self.runs:
                send_range_request(address, request, run.capability, self.offer)


@pytest.fixture
def herd(cluster):
    label = cluster.publish_files({"hot": CONTENT}).label
    is_stopped = threading.Event()
    with contextlib.ExitStack() as stack:
        herd = Herd([stack.enter_context(Run(cluster.config, label)) for _ in range(HOT_RUN_COUNT)], label)

        def keep_hot():
            while not is_stopped.wait(0.5):
                herd.send_requests()

        herd.send_requests()
        thread = threading.Thread(target=keep_hot)
        thread.start()
        yield herd
        is_stopped.set()
        thread.join()


def test_worker_serves_only_the_bearers_of_a_ticket_for_that_chunk(cluster, herd, tmp_path):
    # A worker promises to hold blocks for as long as it has been running, and at least 2 s.
    code = f"import time; time.sleep(5)\nif True:{READ_CODE}"
    analysis = Analysis(cluster, herd.label, code, tmp_path, ["--max-fetch", "100%", "--no-prefetch"])
    assert analysis.process.stdout.readline() == EXPECTED_OUTPUT
    request = herd.request._replace(first_block=3, block_count=3, sharing=ACCEPTS_PEERS)
    offer = Offer("127.0.0.1", 1, bytes(32), bytes(32))
    responses = [send_range_request(node, request, herd.runs[0].capability, offer) for node in herd.replicas]
    [holder] = msgspec.msgpack.decode(
        next(body for status, body in responses if status == 307), type=Redirect
    ).holders

    def ask_peer(token, **changes):
        return send_range_request(holder.address, request._replace(**changes), token, is_peer=True)

    assert ask_peer(holder.ticket) == (200, hash_blocks(CONTENT) + CONTENT[3 * BLOCK_BYTES : 6 * BLOCK_BYTES])
    assert ask_peer(holder.ticket, first_block=40) == (404, b"")
    assert ask_peer(holder.ticket, digest_hex="0" * 64) == (403, b"")
    assert ask_peer(holder.ticket, block_count=64) == (403, b"")
    assert ask_peer("0" * 32) == (403, b"")
    analysis.finish()


def test_workers_of_a_study_serve_each_other(cluster, herd, tmp_path):
    def run_workers():
        analyses = []
        for index in range(3):
            (directory := tmp_path / str(index)).mkdir(exist_ok=True)
            analyses.append(Analysis(cluster, herd.label, READ_CODE, directory, ["--max-fetch", "100%"]))
        assert [analysis.process.stdout.readline() for analysis in analyses] == [EXPECTED_OUTPUT] * 3
        return sum(analysis.finish().report["bytes_from_peers"] for analysis in analyses)

    assert wait_until(run_workers, "workers that read within seconds of each other") <= 2 * len(CONTENT)


@pytest.mark.parametrize(
    "fault", ["dead", "silent", "never ready", "corrupt", "truncated", "slow", "impostor"]
)
def test_faulty_peer_costs_only_time(cluster, herd, tmp_path, fault):
    credentials = create_peer_certificate()
    context = create_server_context_from_pem(credentials.certificate_pem + credentials.key_pem)
    connections, heads = [], []

    def answer_request(connection, head):
        request, _ = parse_request_line(head)
        start = request.first_block * BLOCK_BYTES
        body = hash_blocks(CONTENT) + CONTENT[start : start + request.block_count * BLOCK_BYTES]
        if fault == "never ready":
            time.sleep(0.05)
            connection.sendall(format_response_head(425, 0))
            return
        connection.sendall(format_response_head(200, len(body)) + body[:-1000])
        if fault == "truncated":
            raise ConnectionError
        for byte in body[-1000:] if fault == "slow" else ():
            time.sleep(0.1)
            connection.sendall(bytes([byte]))
        connection.sendall(bytes(1000))

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            connections.append(self.request)
            with contextlib.suppress(OSError):
                while fault == "silent" and self.request.recv(4096):
                    pass
                if fault != "dead":
                    with context.wrap_socket(self.request, server_side=True) as connection:
                        lines = connection.makefile("rb")
                        while head := b"".join(iter(lambda: lines.readline().removeprefix(b"\r\n"), b"")):
                            heads.append(head)
                            answer_request(connection, head)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        fingerprint = hashlib.sha256(ssl.PEM_cert_to_DER_cert(credentials.certificate_pem)).digest()
        herd.offer = Offer(
            *server.server_address, bytes(32) if fault == "impostor" else fingerprint, bytes(32)
        )
        herd.send_requests()
        options = ["--max-fetch", "100%", "--stall-timeout", "30"]
        outcome = Analysis(cluster, herd.label, READ_CODE, tmp_path, options).finish()
        server.shutdown()
    assert outcome.stdout == EXPECTED_OUTPUT
    assert connections
    assert not (fault == "impostor" and heads)
    assert not any(b" ey" in head or b"offer" in head.lower() for head in heads)


def test_another_node_caches_a_hot_chunk_for_authorized_readers(cluster, herd, tmp_path):
    capability = herd.runs[0].capability
    [cache] = {node.address for node in herd.runs[0].cluster_map.nodes} - set(herd.replicas)
    request = herd.request._replace(sharing=IS_REDIRECTED, chunk_size=CHUNK.size)
    assert send_range_request(cache, request, capability) in ((425, b""), (200, RESPONSE))
    wait_until(lambda: send_range_request(cache, request, capability) == (200, RESPONSE), "the cached chunk")
    small = request._replace(first_block=14, block_count=2)
    expected = (200, hash_blocks(CONTENT) + CONTENT[14 * BLOCK_BYTES :])
    wait_until(lambda: send_range_request(cache, small, capability) == expected, "the cached range")
    assert send_range_request(cache, request, cluster.config.token[:-4])[0] == 401
    assert send_range_request(cache, request._replace(dataset_id="0" * 32), capability)[0] == 403
    absent = request._replace(digest_hex="1" * 64)
    names = [node.name for node in herd.runs[0].cluster_map.get_read_nodes(bytes.fromhex(absent.digest_hex))]
    wait_for_replica_errors(lambda: send_range_request(cache, absent, capability), names, "status 404")
    assert cluster.find_chunk_files(request.dataset_id, CHUNK.digest).keys() == {
        node.name for node in cluster.nodes if node.address in herd.replicas
    }

    def run_redirected_worker():
        for address in herd.replicas:
            for run in herd.runs * 20:
                send_range_request(address, request._replace(sharing=ACCEPTS_CACHES), run.capability)
        analysis = Analysis(
            cluster,
            herd.label,
            READ_CODE,
            tmp_path,
            ["--max-fetch", "100%"],
            variables={"PINCH_SHARING": "caches"},
        )
        outcome = analysis.finish()
        assert outcome.stdout == EXPECTED_OUTPUT
        return outcome.report["bytes_from_caches"]

    assert wait_until(run_redirected_worker, "a worker that is sent to the cache") <= len(CONTENT)
