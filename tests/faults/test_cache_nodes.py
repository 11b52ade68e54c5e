"""Cache nodes that join, die, go silent, return with an old disk or hold corrupt data."""

import hashlib
import re
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from pinch.model.chunk_request import RangeRequest
from pinch.model.digest import create_chunk_reference, hash_blocks
from pinch.server.cache.server import BLOCK_FILE_NAME
from pinch.server.node.settings import load_node_settings
from tests.support import runs
from tests.support.cluster import Cluster
from tests.support.trees import create_random_files
from tests.support.waiting import wait_until
from tests.support.wire import Run, call_metadata, send_request

FILES = create_random_files(20, 300_000, 0)
TOTAL_BYTES = sum(map(len, FILES.values()))
CONTENT = FILES[min(FILES)]
READER = f"""
    import hashlib, sys, pinch
    dataset = pinch.open()
    print("started", flush=True)
    sys.stdin.read()
    print(hashlib.sha256(b"".join(dataset.open(path).read() for path in {list(FILES)})).hexdigest())
"""


class CacheNode:
    def __init__(self, cluster, directory):
        self.cluster, self.directory, self.site = cluster, directory / "cache", directory.name
        self.block_file = self.directory / "data" / BLOCK_FILE_NAME

    def start(self, *options):
        command = [*runs.PINCH_COMMAND, "cache", "serve", self.directory, *options]
        self.process = subprocess.Popen(command, env=self.cluster.environment, stderr=subprocess.PIPE)
        assert any(b"for the site" in line for line in self.process.stderr)
        self.address = load_node_settings(self.directory).address
        self.cluster.wait_for_status(
            lambda status: any(node.site == self.site and node.is_live for node in status.cache_nodes)
        )

    def kill(self):
        self.process.kill()
        self.process.wait()
        self.process.stderr.close()

    def get_metric(self, name):
        body = send_request(self.cluster.config, self.address, "GET", "/metrics")[1].decode()
        return float(re.search(rf"\npinch_{name}\S* (\S+)", body)[1])

    def request_content(self, run, token=None):
        digest = create_chunk_reference(CONTENT).digest.hex()
        request = RangeRequest(run.dataset_id, digest, 0, 5, 1, False, 0, 0, 0, len(CONTENT))
        return send_request(
            run.config, self.address, "GET", request.format_target(), token=token or run.capability
        )

    def count_cached_bytes(self, label, inject_fault=lambda: None):
        options, variables = ["--max-fetch", "100%", "--no-prefetch"], {"PINCH_SITE": self.site}
        analysis = runs.Analysis(
            self.cluster, label, READER, self.directory.parent, options, variables=variables
        )
        assert analysis.process.stdout.readline() == "started\n"
        inject_fault()
        outcome = analysis.finish()
        assert outcome.stdout.strip() == hashlib.sha256(b"".join(FILES.values())).hexdigest()
        return outcome.report["bytes_from_caches"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), revocation_interval_seconds=0.2) as private_cluster:
        yield private_cluster


@pytest.fixture(scope="module")
def label(cluster):
    return cluster.publish_files(FILES).label


@pytest.fixture
def node(cluster, tmp_path):
    cache_node = CacheNode(cluster, tmp_path)
    try:
        cache_node.start("--host", "127.0.0.1", "--size", "16MiB", "--site", cache_node.site)
        yield cache_node
    finally:
        cache_node.kill()


def test_each_block_is_filled_once_and_survives_a_restart(cluster, node, label):
    assert node.count_cached_bytes(label) >= TOTAL_BYTES
    assert node.count_cached_bytes(label) >= TOTAL_BYTES
    assert node.get_metric("read_forwarded_bytes") < 1.01 * TOTAL_BYTES
    assert node.address in str(cluster.run_pinch("cluster", "status"))
    node.kill()
    node.start()
    assert node.count_cached_bytes(label) >= TOTAL_BYTES
    assert node.get_metric("read_forwarded_bytes") == 0
    assert node.block_file.stat().st_size <= 16 << 20


def test_concurrent_requests_share_one_fill_and_need_a_capability(cluster, node, label):
    other_label = cluster.publish_files({"file": b"other"}).label
    with (
        Run(cluster.config, label) as run,
        Run(cluster.config, other_label) as other,
        ThreadPoolExecutor(16) as pool,
    ):
        responses = set(pool.map(lambda _: node.request_content(run), range(16)))
        assert responses == {(200, hash_blocks(CONTENT) + CONTENT)}
        assert node.get_metric("read_forwarded_bytes") == len(hash_blocks(CONTENT) + CONTENT)
        assert node.request_content(run, other.capability)[0] == 403
        assert node.request_content(other)[0] == 502


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_run_survives_a_dead_or_silent_node(node, label, signal_number):
    assert node.count_cached_bytes(label, lambda: node.process.send_signal(signal_number)) < TOTAL_BYTES


def test_corrupt_slots_are_filled_again(node, label):
    node.count_cached_bytes(label)
    with node.block_file.open("r+b") as file:
        for offset in [*range(0, 8000, 52), *range(0, 16 << 20, 30_000)]:
            if offset + 4 < node.block_file.stat().st_size:
                file.seek(offset)
                file.write(b"\xff" * 4)
    assert node.count_cached_bytes(label) >= TOTAL_BYTES
    assert node.get_metric("cache_slot_errors") >= 100


def test_revoked_token_is_refused_also_after_a_return_with_an_old_disk(cluster, node, label, tmp_path):
    config = cluster.credentials.create_admin_config()
    run = Run(config, label)
    assert node.request_content(run)[0] == 200
    shutil.copytree(node.directory, tmp_path / "old")
    revocation = {"token_ids": [], "tokens": [config.token], "subjects": []}
    assert call_metadata(cluster.config, "POST", "/v1/revocations", revocation)[0] == 200
    wait_until(lambda: node.request_content(run)[0] == 401, "the revocation")
    node.kill()
    shutil.rmtree(node.directory)
    (tmp_path / "old").rename(node.directory)
    node.start()
    assert node.request_content(run)[0] == 401
    assert node.count_cached_bytes(label) >= TOTAL_BYTES


def test_node_announces_itself_to_a_replica_that_has_moved(create_cluster, tmp_path):
    """Its configuration has the former address."""
    cluster = create_cluster(2, embedded_metadata=False)
    node = CacheNode(cluster, tmp_path)
    node.start("--host", "127.0.0.1", "--size", "16MiB", "--site", node.site)
    node.kill()
    moved_address, settings_file = cluster.get_node("metadata-0").address, node.directory / "node.toml"
    assert f'"{moved_address}"' in settings_file.read_text()
    settings_file.write_text(settings_file.read_text().replace(f'"{moved_address}"', '"127.0.0.1:1"'))

    def is_listed():
        return node.site.encode() in send_request(cluster.config, moved_address, "GET", "/v1/caches")[1]

    wait_until(lambda: not is_listed(), "the end of the last announcement")
    try:
        node.start()
        wait_until(is_listed, "an announcement")
    finally:
        node.kill()
