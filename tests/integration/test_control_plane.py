"""Live traces, duplicate traces, an unchanged map and a busy replica, as workers see them."""

import http.server
import random
import subprocess
import sys
import threading

import msgspec
import pytest

from pinch.model.live_trace import LiveReply, LiveRequest, LiveUpload
from pinch.model.protocol import TraceQuery, TraceSummary, TraceUpload
from pinch.server.metadata.trace_endpoints import MAX_DUPLICATE_COUNT
from pinch.worker.agent.identity import create_key
from tests.support.runs import Analysis
from tests.support.waiting import wait_until
from tests.support.wire import Run, send_request

READ_COUNT = 150
# It ends only when its standard input does.
ANALYSIS = f"""
    import hashlib, random, sys, time, pinch
    dataset, digest = pinch.open(sys.argv[1]), hashlib.sha256()
    for name in random.Random(1).sample(range(1000), {READ_COUNT}):
        digest.update(dataset.open(str(name)).read())
        time.sleep(0.02)
    print(digest.hexdigest())
    sys.stdin.read()
"""


@pytest.mark.parametrize("has_lookahead", [False, True])
def test_a_follower_replays_the_trace_of_a_run_that_has_not_ended(
    create_cluster, tmp_path, monkeypatch, has_lookahead
):
    if not has_lookahead:  # By default it finds the list of names, and may predict a read before the replay.
        monkeypatch.setenv("PINCH_LOOKAHEAD", "off")
    cluster = create_cluster(2, embedded_metadata=False)
    label = cluster.publish_files(
        dict.fromkeys(map(str, range(1000)), random.Random(0).randbytes(20_000))
    ).label
    (tmp_path / "follower").mkdir()
    options = ["--no-mount", "--max-fetch", "100%"]
    leader = Analysis(cluster, label, ANALYSIS, tmp_path, options, [label])
    with Run(cluster.config, label) as run:
        request = LiveRequest(LiveUpload(b"", create_key(b"analysis.py"), []), {0: READ_COUNT - 1}, False, [])
        target = f"/v1/traces/{run.dataset_id}/{run.run_id}/live"
        for address in cluster.config.metadata_addresses:

            def has_all_reads(address=address):
                _, body = send_request(run.config, address, "POST", target, request, run.capability)
                return msgspec.msgpack.decode(body, type=LiveReply).segments

            wait_until(has_all_reads, f"the live trace on {address}")
    follower = Analysis(cluster, label, ANALYSIS, tmp_path / "follower", options, [label]).finish()
    assert follower.stdout == leader.finish().stdout
    used_counts = {name: item["used_blocks"] for name, item in follower.report["predictors"].items()}
    assert used_counts["replay"] + used_counts.get("lookahead", 0) >= READ_COUNT // 2
    assert follower.report["bytes_fetched"] < 2 * follower.report["distinct_bytes_read"]


def test_only_a_few_of_many_identical_traces_are_stored(cluster):
    label = cluster.publish_files({}).label

    def upload_trace(file_key):
        with Run(cluster.config, label) as run:
            summary = TraceSummary(run.run_id, TraceQuery(b"c", b"p", [], [file_key]), 1, 1, 0, True)
            target, address = f"/v1/traces/{run.dataset_id}/{run.run_id}", run.config.metadata_addresses[0]
            _, body = send_request(
                run.config, address, "PUT", target, TraceUpload(summary, b"x"), run.capability
            )
            status, _ = send_request(run.config, address, "GET", f"{target}/0", None, run.capability)
            return msgspec.msgpack.decode(body), status

    # The limiter's window may end once during the test.
    results = [upload_trace(b"file") for _ in range(2 * MAX_DUPLICATE_COUNT + 1)]
    assert results[:MAX_DUPLICATE_COUNT] == [(True, 200)] * MAX_DUPLICATE_COUNT
    assert (False, 404) in results
    assert upload_trace(b"other file") == (True, 200)


def test_an_unchanged_map_is_not_sent(cluster):
    def fetch_map(epoch):
        address = cluster.config.metadata_addresses[0]
        return msgspec.msgpack.decode(
            send_request(cluster.config, address, "GET", f"/v1/map?epoch={epoch}")[1]
        )

    cluster_map = fetch_map(0)
    assert fetch_map(cluster_map["epoch"]) is None
    assert fetch_map(cluster_map["epoch"] - 1) == cluster_map


class BusyHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.wfile.write(b"HTTP/1.1 429 Busy\r\nRetry-After: 1\r\nContent-Length: 10\r\n\r\nqueue full")


def test_a_run_that_is_never_admitted_exits_with_status_75(cluster, tmp_path):
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), BusyHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        config = msgspec.structs.replace(
            cluster.config, metadata_addresses=[f"127.0.0.1:{server.server_port}"]
        )
        (tmp_path / "client.toml").write_bytes(msgspec.toml.encode(config))
        code = (
            "import runpy, pinch.common.transport.failover as failover; failover.MAX_BUSY_SECONDS = 1; "
            "runpy.run_module('pinch', run_name='__main__')"
        )
        result = subprocess.run(
            [sys.executable, "-c", code, "run", "study", "--no-mount", "--", "echo", "started"],
            env=cluster.environment | {"PINCH_CONFIG": str(tmp_path / "client.toml")},
            capture_output=True,
            text=True,
        )
        server.shutdown()
    assert (result.returncode, result.stdout) == (75, "")
    assert result.stderr.count("the cluster is busy") == 1
    assert "has not admitted the run in 1 s (queue full)" in result.stderr
