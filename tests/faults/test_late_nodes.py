"""One node or machine that is late, unreachable or in a crash loop fails no publish or append."""

import asyncio
import contextlib
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from pinch.common.errors import UnavailableError
from pinch.common.transport.client import HttpClient
from pinch.model.digest import create_chunk_reference
from pinch.server.storage.crash_loop import FILE_NAME, compute_probation_seconds
from pinch.tools.cluster.processes import stop_processes
from pinch.tools.publisher import confirmation, drafts, uploader
from pinch.tools.publisher.derivation import Derivation
from tests.faults.test_append_faults import run_before_commit
from tests.faults.test_bypassed_nodes import cut_link
from tests.faults.test_unknown_health import corrupt_file
from tests.support.faults import Partition, count_replicas, list_chunks, set_machine_ids, wait_for_node_state
from tests.support.trees import create_random_files
from tests.support.waiting import wait_until

FILES = create_random_files(60, 5000, 0)
NEW_FILES = {f"new/{path}": content for path, content in create_random_files(60, 5000, 1).items()}


class DelayingProxy(Partition):
    """Delays a node's responses by delay_seconds, without limiting their rate."""

    delay_seconds = 0

    def _forward_bytes(self, source, destination):
        is_response = source.getpeername()[0] == "127.0.0.2"

        def send_bytes(data, due_time):
            time.sleep(max(due_time - time.monotonic(), 0))
            destination.sendall(data) if data else destination.shutdown(socket.SHUT_RDWR)

        with ThreadPoolExecutor(1) as sender, contextlib.suppress(OSError):
            data = True
            while data:
                data = source.recv(1 << 16)
                sender.submit(send_bytes, data, time.monotonic() + self.delay_seconds * is_response)


def append_files(cluster, name, **options):
    version = cluster.publish_files(NEW_FILES, name, derivation=Derivation(), **options)
    assert min(count_replicas(cluster, version, list_chunks(cluster, version))) >= 2
    return version


def test_append_waits_for_a_node_that_misses_every_probe(create_cluster):
    cluster = create_cluster(3, failure_timeout_seconds=10)
    name = cluster.publish_files(FILES).dataset_name
    with contextlib.closing(DelayingProxy(cluster, "storage-0", True, False)) as proxy:
        proxy.delay_seconds = 3
        wait_for_node_state(cluster, "storage-0", "unreachable")
        append_files(cluster, name, timeout_seconds=20)
    assert "is dead" not in (cluster.directory / "logs/metadata-0.log").read_text()


def test_append_reports_a_node_again_after_its_avoidance_has_expired(create_cluster, monkeypatch):
    cluster = create_cluster(4)
    name = cluster.publish_files(FILES).dataset_name
    wait_for_audit = confirmation.wait_for_inherited_chunks

    async def outlast_avoidance(*arguments, **options):
        await asyncio.to_thread(cluster.wait_for_status, lambda status: "bypass" not in str(status.warnings))
        return await wait_for_audit(*arguments, **options)

    monkeypatch.setattr(uploader, "MIN_AVOIDANCE_SECONDS", 5)
    monkeypatch.setattr(confirmation, "wait_for_inherited_chunks", outlast_avoidance)
    cut_link(monkeypatch, cluster.get_node("storage-0").address, False)
    append_files(cluster, name, timeout_seconds=30)


@pytest.mark.parametrize("file_count", [1, 60])
def test_publish_bypasses_all_nodes_of_an_unreachable_machine(create_cluster, monkeypatch, file_count):
    cluster = create_cluster(6)
    set_machine_ids(cluster, {f"storage-{index}": f"machine-{index // 2}" for index in range(6)})
    cluster.wait_until_healthy()
    for name in ("storage-0", "storage-1"):
        cut_link(monkeypatch, cluster.get_node(name).address, False)
    version = cluster.publish_files(dict(list(FILES.items())[:file_count]), timeout_seconds=30)
    assert min(count_replicas(cluster, version, list_chunks(cluster, version))) >= 2


def test_node_that_crashes_before_every_commit_is_replaced(create_cluster):
    cluster = create_cluster(3, failure_timeout_seconds=4)
    name = cluster.publish_files(FILES).dataset_name

    def crash_node():
        cluster.kill_nodes("storage-0")
        cluster.start_node("storage-0")
        wait_for_node_state(cluster, "storage-0", "live", "dead")

    append_files(cluster, name, check_commit=lambda: run_before_commit(crash_node)(), timeout_seconds=60)
    cluster.wait_until_healthy()
    stop_processes([cluster.get_node("storage-0")], signal.SIGTERM)
    assert not (cluster.get_data_directory("storage-0") / FILE_NAME).exists()


def test_publish_whose_every_commit_is_refused_ends_after_its_timeout(create_cluster):
    cluster = create_cluster(2)

    def restart_node():
        cluster.kill_nodes("storage-0")
        cluster.start_nodes()

    with pytest.raises(UnavailableError, match=r"refused 4 times.*storage-0"):
        cluster.publish_files(
            FILES, check_commit=lambda: run_before_commit(restart_node)(), timeout_seconds=1
        )


def test_repaired_corruption_before_every_commit_outdates_no_audit(create_cluster):
    cluster = create_cluster(2)
    base = cluster.publish_files(FILES)
    (path,) = cluster.find_chunk_files(base.dataset_id, create_chunk_reference(FILES["file-00007"]).digest)[
        "storage-0"
    ]
    content, calls = path.read_bytes(), []

    def corrupt_and_repair():
        calls.append(None)
        corrupt_file(path)
        cluster.run_pinch("verify", base.label, check=False)
        quarantine = cluster.get_data_directory("storage-0") / "quarantine"
        wait_until(lambda: not any(quarantine.iterdir()) and path.read_bytes() == content, "the repair")

    append_files(cluster, base.dataset_name, check_commit=corrupt_and_repair)
    assert len(calls) <= 2  # The periodic audit may see the single copy once.


@pytest.mark.parametrize(
    ("start_times", "expected_seconds"),
    [
        ([0], 0),
        ([0, 15], 0),
        ([0, 2, 4], 0),
        ([0, 15, 46], 0),
        ([0, 15, 25], 20),
        ([0, 15, 25, 70], 50),
        ([0, 15, 25, 80], 0),
        ([0, 2, 4, 6, 8, 10], 7),
    ],
)
def test_probation_needs_three_starts_that_span_the_failure_timeout(start_times, expected_seconds):
    assert compute_probation_seconds(start_times, 10) == expected_seconds


def test_comparison_is_not_repeated_for_each_new_epoch(create_cluster, monkeypatch):
    """Each comparison outlasts an epoch, as a large one does during a migration."""
    cluster = create_cluster(4)
    name = cluster.publish_files(FILES).dataset_name
    summarize_changes, calls = drafts.summarize_changes, []

    async def summarize_across_epochs(*arguments):
        assert len(calls) < 3
        calls.append(
            await asyncio.to_thread(
                cluster.run_pinch, "node", "drain", "storage-0", *["--cancel"] * (len(calls) % 2)
            )
        )
        return await summarize_changes(*arguments)

    monkeypatch.setattr(drafts, "summarize_changes", summarize_across_epochs)
    append_files(cluster, name)
    assert len(calls) == 1


def test_long_failure_timeout_makes_no_loop_of_rare_crashes():
    assert compute_probation_seconds([0, 400, 800], 300) == 0


BUSY_DISK_THREADS = """
import asyncio, os

to_thread = asyncio.to_thread

async def queue_behind_writes(*arguments):
    while os.path.exists(os.environ["BUSY_FILE"]):
        await asyncio.sleep(0.05)
    return await to_thread(*arguments)

asyncio.to_thread = queue_behind_writes
"""


def test_commit_does_not_queue_behind_the_writes_of_a_busy_node(create_cluster, tmp_path):
    cluster, marker = create_cluster(2), tmp_path / "busy"
    (tmp_path / "sitecustomize.py").write_text(BUSY_DISK_THREADS)
    cluster.kill_nodes("storage-0")
    cluster.start_node("storage-0", ["env", f"PYTHONPATH={tmp_path}", f"BUSY_FILE={marker}"])
    cluster.wait_until_healthy()
    send_request = HttpClient.send_request

    async def block_threads_at_commit(client, address, method, path, *arguments, **options):
        if method == "POST" and path.endswith("/versions"):
            marker.touch()
        return await send_request(client, address, method, path, *arguments, **options)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(HttpClient, "send_request", block_threads_at_commit)
        cluster.publish_files(FILES, timeout_seconds=20)
    assert marker.exists()
