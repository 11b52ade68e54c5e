"""A node executes no request of another protocol, and its clients say what to upgrade."""

import http.client
import http.server
import threading
from contextlib import closing, contextmanager

import pytest

from pinch.common.transport.addresses import parse_address
from pinch.common.transport.protocol_version import PROTOCOL_VERSION, SCHEME
from tests.support.trees import create_random_files, write_tree
from tests.support.waiting import TIMEOUT_SECONDS, wait_until
from tests.support.wire import Run, create_range_path, send_request

FILES = create_random_files(8, 100_000, 0)
OLD_NODE_REMEDY = "the node uses protocol 1: upgrade Pinch on the cluster's nodes"


class Protocol1Handler(http.server.BaseHTTPRequestHandler):
    """Answers as the releases up to commit 9fa215b answer any scheme other than Bearer."""

    protocol_version = "HTTP/1.1"

    def refuse_request(self):
        if self.server.is_stopped:  # The connections outlive the listener.
            self.close_connection = True
            return
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        body = b"the request has no bearer token"
        self.wfile.write(b"HTTP/1.1 401 Unauthorized\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))

    do_GET = do_POST = do_PUT = do_DELETE = refuse_request  # noqa: N815


@contextmanager
def replace_with_protocol_1(cluster, name):
    cluster.kill_nodes(name)
    with http.server.ThreadingHTTPServer(
        parse_address(cluster.get_node(name).address), Protocol1Handler
    ) as server:
        server.is_stopped = False
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            server.is_stopped = True
            server.shutdown()


def send_with_scheme(cluster, name, scheme, method, path):
    address = parse_address(cluster.get_node(name).address)
    with closing(http.client.HTTPConnection(*address, timeout=TIMEOUT_SECONDS)) as connection:
        connection.request(method, path, headers={"Authorization": f"{scheme} {cluster.config.token}"})
        response = connection.getresponse()
        return response.status, response.read()


@pytest.mark.parametrize(
    ("scheme", "remedy"),
    [("Bearer", b"the client's machine"), (f"Pinch-{PROTOCOL_VERSION + 1}", b"the cluster's nodes")],
)
def test_node_refuses_every_request_of_another_protocol(cluster, scheme, remedy):
    """Protocol 1 takes a 404 for a missing chunk, and skips a safety check after a 400 or a 404."""
    version = cluster.publish_files(FILES)
    with Run(cluster.config, version.label) as run:
        chunk_path = create_range_path(run.dataset_id, version.root.chunk, run.cluster_map.epoch)
        storage_name = run.cluster_map.get_read_nodes(version.root.chunk.digest)[0].name
    for request, status in (
        ((storage_name, "GET", chunk_path), 200),  # The fast path.
        ((storage_name, "GET", "/v1/unknown"), 404),
        (("metadata-0", "GET", "/v1/datasets"), 200),
        (("metadata-0", "DELETE", f"/v1/datasets/{version.dataset_name}/versions/1"), 200),
    ):
        name, *target = request
        refusal = send_with_scheme(cluster, name, scheme, *target)
        assert (refusal[0], b"upgrade Pinch on " + remedy in refusal[1]) == (401, True), refusal
        assert cluster.list_versions(version.dataset_name) == [version]
        assert send_with_scheme(cluster, name, SCHEME, *target)[0] == status


def test_prometheus_scrapes_with_a_bearer_token(cluster):
    assert send_with_scheme(cluster, "storage-0", "Bearer", "GET", "/metrics")[0] == 200


def test_commands_refuse_a_cluster_of_protocol_1_without_retrying(create_cluster, tmp_path):
    cluster = create_cluster(2)
    label = cluster.publish_files(FILES).label
    with replace_with_protocol_1(cluster, "metadata-0"):
        for arguments in (
            ["versions"],
            ["run", label, "--no-mount", "--stall-timeout=3600", "--", "true"],
            ["publish", write_tree(tmp_path / "source", FILES), "other", "--timeout=3600"],
        ):
            result = cluster.run_pinch(*arguments, check=False)
            assert (result.returncode, OLD_NODE_REMEDY in result.stderr) == (69, True), result.stderr


def test_storage_node_of_protocol_1_holds_no_copy_and_is_named_by_a_read(create_cluster):
    cluster = create_cluster(2)
    version = cluster.publish_files(FILES)
    name, stored_files = min(FILES), cluster.find_chunk_files(version.dataset_id)
    with replace_with_protocol_1(cluster, "storage-0"):
        assert cluster.run_pinch("cat", f"{version.label}/{name}", text=False).stdout == FILES[name]
        status = cluster.wait_for_status(lambda status: status.under_replicated_group_count)
        assert [node.state for node in status.storage_nodes] == ["unreachable", "live"]
        result = cluster.run_pinch("verify", version.label, "--timeout=3600", check=False)
        assert result.returncode and OLD_NODE_REMEDY in result.stderr, result.stderr
        cluster.run_pinch("gc", check=False)
        assert cluster.find_chunk_files(version.dataset_id) == stored_files
        with replace_with_protocol_1(cluster, "storage-1"):
            result = cluster.run_pinch("cat", f"{version.label}/{name}", check=False)
            assert (result.returncode, result.stdout, OLD_NODE_REMEDY in result.stderr) == (69, "", True)


def test_replica_of_protocol_1_counts_as_down_and_is_named_by_those_that_wait(create_cluster):
    def is_mismatch_reported():
        try:
            response = send_request(
                cluster.config, cluster.get_node("metadata-1").address, "GET", "/v1/replica/state"
            )
        except ConnectionError:
            return False
        return OLD_NODE_REMEDY.encode() in response[1]

    cluster = create_cluster(2, embedded_metadata=False)
    with replace_with_protocol_1(cluster, "metadata-0"):
        version = cluster.publish_files(FILES)
        assert OLD_NODE_REMEDY in cluster.get_status().metadata_replicas[0].detail
        cluster.kill_nodes("metadata-1")
        cluster.start_node("metadata-1")
        wait_until(is_mismatch_reported, "the waiting replica's message")
    cluster.start_nodes()
    assert cluster.read_files(version.label) == FILES
