import contextlib
import re
import signal
import subprocess
import time

import psutil
import pytest

from pinch.model.digest import BLOCK_BYTES, CHUNK_BYTES
from tests.support.runs import Analysis
from tests.support.trees import create_random_bytes
from tests.support.waiting import wait_until

CONTENT = create_random_bytes(12 * CHUNK_BYTES, 1)
# Slots are reused within milliseconds, so a late write would reach a reader.
TIERS = {"memory": ("8MiB", {}), "disk": ("40MiB", {"SLURM_MEM_PER_NODE": "32"})}
READ_UNTIL_INPUT_ENDS = """
    import pathlib, pinch, random, sys, threading
    from concurrent.futures import ThreadPoolExecutor
    content, is_finished = pathlib.Path(sys.argv[1]).read_bytes(), threading.Event()

    def compare_ranges(seed):
        file, generator = pinch.open().open("data.bin"), random.Random(seed)
        while not is_finished.is_set():
            offset, length = generator.randrange(len(content)), generator.choice([100, 300_000, 3_000_000])
            file.seek(offset)
            assert file.read(length) == content[offset : offset + length], offset

    with ThreadPoolExecutor(4) as pool:
        results = pool.map(compare_ranges, range(4))
        print(flush=True)
        sys.stdin.read()
        is_finished.set()
        list(results)
"""


def start_analysis(cluster, tmp_path, tier="memory"):
    version = cluster.publish_files({"data.bin": CONTENT})
    (tmp_path / "data.bin").write_bytes(CONTENT)
    budget, variables = TIERS[tier]
    analysis = Analysis(
        cluster,
        version.label,
        READ_UNTIL_INPUT_ENDS,
        tmp_path,
        ["--cache-budget", budget, "--max-fetch", "100%", "--no-mount"],
        [tmp_path / "data.bin"],
        variables={"PINCH_FETCH_PROCESSES": "2", **variables},
    )
    analysis.process.stdout.readline()
    return analysis


def count_received_bytes(process):
    """Return how many bytes `process` has read from its open TCP connections."""
    conditions = [
        f"( sport = :{item.laddr.port} and dport = :{item.raddr.port} )"
        for item in process.net_connections("tcp")
        if item.raddr
    ]
    if not conditions:
        return 0
    table = subprocess.check_output(["ss", "-Htin", " or ".join(conditions)], text=True)
    unread_bytes = sum(map(int, re.findall(r"^ESTAB +(\d+)", table, re.MULTILINE)))
    return sum(map(int, re.findall(r"bytes_received:(\d+)", table))) - unread_bytes


def wait_for_writer(analysis, excluded_processes=()):
    """Return a fetch process that has written blocks to the cache."""

    def find_writer():
        assert analysis.process.poll() is None, analysis.process.stderr.read()
        for process in analysis.get_children()[0].children():
            with contextlib.suppress(psutil.Error):
                is_candidate = process not in excluded_processes and "fetch" in " ".join(process.cmdline())
                if is_candidate and count_received_bytes(process) > 8 * BLOCK_BYTES:
                    return process
        return None

    return wait_until(find_writer)


def has_exited(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() == psutil.STATUS_ZOMBIE
    return True


@pytest.mark.parametrize("tier", TIERS)
def test_killed_and_paused_fetch_processes_are_replaced_without_a_wrong_byte(cluster, tmp_path, tier):
    analysis, victims = start_analysis(cluster, tmp_path, tier), []
    for signal_number in [signal.SIGKILL, signal.SIGSTOP] * 2:
        victims.append(victim := wait_for_writer(analysis, victims))
        with contextlib.suppress(psutil.NoSuchProcess):
            for pause_seconds in (0.01, 0.1, 0.4):  # The last one outlasts the hedge delay.
                victim.suspend()
                time.sleep(pause_seconds)
                victim.resume()
                time.sleep(0.05)
            victim.send_signal(signal_number)
        wait_until(lambda: has_exited(victims[-1]))
    survivor = wait_for_writer(analysis, victims)
    assert "failed" not in analysis.finish().stderr
    assert has_exited(survivor)


@pytest.mark.parametrize("fault", ["kill_nodes", "pause_node"])
def test_fetch_processes_survive_the_loss_of_a_storage_node(create_cluster, tmp_path, fault):
    cluster = create_cluster(4)
    analysis = start_analysis(cluster, tmp_path)
    writer = wait_for_writer(analysis)
    getattr(cluster, fault)(cluster.storage_names[0])
    time.sleep(1)
    with contextlib.suppress(psutil.NoSuchProcess):
        writer.kill()
    wait_for_writer(analysis, [writer])
    analysis.finish()


def test_paused_fetch_process_ends_with_its_agent(cluster, tmp_path):
    analysis = start_analysis(cluster, tmp_path)
    writer = wait_for_writer(analysis)
    writer.suspend()
    analysis.get_children()[0].kill()
    wait_until(lambda: has_exited(writer))
    analysis.finish(69)
