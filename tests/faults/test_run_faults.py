import hashlib
import os
import signal
import time

import pytest

from pinch.model.digest import BLOCK_BYTES, CHUNK_BYTES, create_chunk_reference
from tests.support.runs import Analysis, run_script
from tests.support.trees import create_random_bytes
from tests.support.waiting import wait_until

CONTENT = create_random_bytes(12 * CHUNK_BYTES, 1)
LOST_CHUNK = create_chunk_reference(CONTENT[5 * CHUNK_BYTES : 6 * CHUNK_BYTES])
OPTIONS = ["--cache-budget", "8MiB", "--max-fetch", "100%"]
READ_TWICE = """
    import hashlib, os
    digest = hashlib.sha256()
    with open(os.environ["PINCH_DATA"] + "/data.bin", "rb") as file:
        digest.update(file.read(9_000_000))
        print(flush=True)
        input()
        digest.update(file.read())
    print(digest.hexdigest())
"""
SWALLOWING_READERS = {
    "fromfile": "import numpy, os; numpy.fromfile(os.environ['PINCH_DATA'] + '/data.bin', 'u1')",
    "mmap": "import numpy, os; numpy.memmap(os.environ['PINCH_DATA'] + '/data.bin', 'u1', 'r').sum()",
    "handle": """
        import contextlib, pinch, pytest, sys
        dataset = pinch.open(*sys.argv[1:], max_fetch="100%", stall_timeout=2)
        file = dataset.open("data.bin")
        with contextlib.suppress(Exception):
            file.read()
        for operation in (lambda: file.read(1), dataset.listdir, file.close, dataset.close):
            pytest.raises(pinch.ChunkUnavailableError, operation)
        print("swallowed")
    """,
}


@pytest.fixture
def published(create_cluster):
    cluster = create_cluster(4)
    return cluster, cluster.publish_files({"data.bin": CONTENT})


def start_stalled_analysis(cluster, version, tmp_path, *options):
    analysis = Analysis(cluster, version.label, READ_TWICE, tmp_path, [*OPTIONS, *options])
    analysis.process.stdout.readline()
    cluster.kill_nodes(*cluster.storage_names)
    analysis.process.stdin.write("\n")
    analysis.process.stdin.flush()
    assert "waiting for chunk" in analysis.process.stderr.readline()
    return analysis


def damage_file(path, damage):
    content = bytearray(path.read_bytes())
    if damage == "truncated":
        del content[-20 * BLOCK_BYTES - 7 :]
    elif damage == "flipped":
        content[-20 * BLOCK_BYTES] ^= 1
    else:  # Another chunk's file, consistent with its own block table.
        content = next(
            other
            for other in path.parents[1].glob("*/*")
            if other != path and other.stat().st_size > CHUNK_BYTES
        ).read_bytes()
    path.chmod(0o600)
    path.write_bytes(content)


@pytest.mark.parametrize("fault", ["kill_nodes", "pause_node"])
def test_run_survives_the_loss_of_a_storage_node_and_of_all_metadata(published, tmp_path, fault):
    cluster, version = published
    analysis = Analysis(cluster, version.label, READ_TWICE, tmp_path, OPTIONS)
    analysis.process.stdout.readline()
    for name in (
        next(iter(cluster.find_chunk_files(version.dataset_id, LOST_CHUNK.digest))),
        *cluster.metadata_names,
    ):
        getattr(cluster, fault)(name)
    assert analysis.finish(0, "\n").stdout.strip() == hashlib.sha256(CONTENT).hexdigest()


def test_run_waits_for_both_replicas_to_return(published, tmp_path):
    cluster, version = published
    analysis = start_stalled_analysis(cluster, version, tmp_path)
    cluster.start_nodes()
    assert analysis.finish().stdout.strip() == hashlib.sha256(CONTENT).hexdigest()


def test_suspension_does_not_count_towards_the_stall_timeout(published, tmp_path):
    cluster, version = published
    analysis = start_stalled_analysis(cluster, version, tmp_path, "--stall-timeout", "15")
    agent = analysis.get_children()[0]
    agent.suspend()
    deadline = time.monotonic() + 11
    cluster.start_nodes()
    time.sleep(max(deadline - time.monotonic(), 0))
    agent.resume()
    assert analysis.finish().stdout.strip() == hashlib.sha256(CONTENT).hexdigest()


@pytest.mark.parametrize("damage", ["flipped", "truncated", "misdirected"])
def test_damaged_replica_is_never_read(published, tmp_path, damage):
    cluster, version = published
    for path in cluster.find_chunk_files(version.dataset_id)[cluster.storage_names[0]]:
        if path.stat().st_size > CHUNK_BYTES:
            damage_file(path, damage)
    outcome = Analysis(cluster, version.label, READ_TWICE, tmp_path, OPTIONS).finish(0, "\n")
    assert outcome.stdout.strip() == hashlib.sha256(CONTENT).hexdigest()


@pytest.mark.parametrize("reader", SWALLOWING_READERS)
@pytest.mark.parametrize("fault", ["deleted", "flipped", "killed"])
def test_lost_chunk_fails_the_run_whatever_the_analysis_does(published, tmp_path, reader, fault):
    cluster, version = published
    holders = cluster.find_chunk_files(version.dataset_id, LOST_CHUNK.digest)
    for name, (path,) in holders.items():
        if fault == "killed":
            cluster.kill_nodes(name)
        elif fault == "deleted":
            path.unlink()
        else:
            damage_file(path, fault)
    options = [*OPTIONS, "--stall-timeout", "2"]
    outcome = Analysis(cluster, version.label, SWALLOWING_READERS[reader], tmp_path, options).finish(69)
    chunk = outcome.report["missing_chunks"][0]
    start = chunk["chunk_index"] * CHUNK_BYTES
    assert chunk["digest"] == create_chunk_reference(CONTENT[start : start + CHUNK_BYTES]).digest.hex()
    assert chunk["chunk_index"] == 5 or fault == "killed"
    for text in (version.label, f"chunk {chunk['chunk_index']} of data.bin", chunk["digest"], *holders):
        assert text in outcome.stderr
    assert outcome.stdout == ("swallowed\n" if reader == "handle" else "")


def test_lost_chunk_fails_a_script_without_a_launcher(published, tmp_path):
    cluster, version = published
    for (path,) in cluster.find_chunk_files(version.dataset_id, LOST_CHUNK.digest).values():
        path.unlink()
    result = run_script(cluster, SWALLOWING_READERS["handle"], tmp_path, version.label)
    assert (result.returncode, result.stdout) == (69, "")
    assert LOST_CHUNK.digest.hex() in result.stderr


def test_failed_prefetch_does_not_fail_the_run(published, tmp_path):
    cluster, version = published
    for (path,) in cluster.find_chunk_files(version.dataset_id, LOST_CHUNK.digest).values():
        path.unlink()
    code = f"""
        import pinch, time
        pinch.open().prefetch("data.bin", {5 * CHUNK_BYTES}, 1_000_000)
        time.sleep(1)
        print(len(pinch.open().open("data.bin").read({5 * CHUNK_BYTES})))
    """
    assert Analysis(cluster, version.label, code, tmp_path, OPTIONS).finish().stdout == f"{5 * CHUNK_BYTES}\n"


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_signal_ends_a_stalled_run(published, tmp_path, signal_number):
    cluster, version = published
    analysis = start_stalled_analysis(cluster, version, tmp_path)
    os.kill(analysis.process.pid, signal_number)
    analysis.process.wait(60)
    assert analysis.process.returncode in (69, 128 + signal_number)
    assert analysis.finish(analysis.process.returncode).stdout == ""


def test_run_follows_moved_chunks_without_a_metadata_replica(published, tmp_path):
    cluster, version = published
    analysis = Analysis(cluster, version.label, READ_TWICE, tmp_path, OPTIONS)
    analysis.process.stdout.readline()
    holders = list(cluster.find_chunk_files(version.dataset_id, LOST_CHUNK.digest))
    for name in holders:
        cluster.run_pinch("node", "drain", name)
    wait_until(
        lambda: cluster.find_chunk_files(version.dataset_id, LOST_CHUNK.digest).keys().isdisjoint(holders)
    )
    cluster.kill_nodes(*cluster.metadata_names)
    assert analysis.finish(0, "\n").stdout.strip() == hashlib.sha256(CONTENT).hexdigest()
