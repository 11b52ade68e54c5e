"""An agent or a mount server with an injected hang. The timeouts are shortened in the same way."""

import os
import textwrap

import pytest

from tests.support.runs import Analysis
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.low_load

SHORT_TIMEOUTS = """
    import os, threading, time
    from pinch.worker.agent.reads import ReadTracker
    from pinch.worker.mount.fuse import deadlocks
    from pinch.worker.mount import run_server
    from pinch.worker.client.reader import VersionReader
    from pinch.worker.run import spin_meter

    run_server.SAVE_INTERVAL_SECONDS = 0.1
    deadlocks.MAX_CHECK_COUNT = 20

    def spin(*arguments):
        while True:
            pass
"""
READ = """
    import os
    print(len(open(os.environ["PINCH_DATA"] + "/data.bin", "rb").read()))
"""


def start_analysis(cluster, tmp_path, injected_code):
    label = cluster.publish_files({"data.bin": os.urandom(10_000)}).label
    (site_directory := tmp_path / "site").mkdir()
    code = textwrap.dedent(SHORT_TIMEOUTS) + textwrap.dedent(injected_code)
    (site_directory / "sitecustomize.py").write_text(code)
    options = ["--stall-timeout", "30", "--no-prefetch"]
    return Analysis(cluster, label, READ, tmp_path, options, variables={"PYTHONPATH": str(site_directory)})


@pytest.mark.parametrize(
    ("injected_code", "expected_notice"),
    [
        ("spin_meter.TICKS_PER_SECOND = 5; ReadTracker.add_miss = spin", "the agent was killed"),
        ("spin_meter.TICKS_PER_SECOND = 1; VersionReader.read = spin", "the mount server was killed"),
        ("VersionReader.read = lambda *arguments: threading.Event().wait()", "requests were deadlocked"),
    ],
    ids=["spinning agent", "spinning request", "deadlocked request"],
)
def test_run_ends_after_a_partial_hang(cluster, tmp_path, injected_code, expected_notice):
    assert expected_notice in start_analysis(cluster, tmp_path, injected_code).finish(69).stderr


def test_run_ends_if_its_server_is_killed_during_its_own_open(cluster, tmp_path):
    injected_code = """
        from pinch.worker.mount.filesystem.operations import Operations
        def kill_server(operations, node_id, arguments, thread_id):
            if thread_id in operations._server_thread_ids:
                os.kill(os.getpid(), 9)
            operations._readahead.request_pages(node_id, 0, 1)
            threading.Event().wait()
        Operations._open_file = kill_server
    """
    start_analysis(cluster, tmp_path, injected_code).finish(69)


def test_request_that_waits_for_a_slow_agent_is_no_deadlock(cluster, tmp_path):
    """The delay is several times the timeout for a deadlock."""
    injected_code = """
        from asyncio import get_running_loop
        add_miss = ReadTracker.add_miss
        ReadTracker.add_miss = lambda *arguments: get_running_loop().call_later(8, add_miss, *arguments)
    """
    assert start_analysis(cluster, tmp_path, injected_code).finish().stdout == "10000\n"


def test_run_ends_if_its_agent_spins_with_writes(cluster, tmp_path):
    injected_code = f"""
        from pinch.common.system import watchdog

        def spin_with_writes(*arguments):
            descriptor = os.open({str(tmp_path / "spinning")!r}, os.O_WRONLY | os.O_CREAT)
            while True:
                os.pwrite(descriptor, b"1", 0)

        watchdog.LOOP_CPU_TIMEOUT_SECONDS, ReadTracker.add_miss = 3, spin_with_writes
    """
    analysis = start_analysis(cluster, tmp_path, injected_code)
    wait_until((tmp_path / "spinning").exists)
    agent = analysis.get_children()[0]
    try:
        analysis.process.wait(TIMEOUT_SECONDS)
    finally:
        if agent.is_running():
            agent.kill()
        analysis.finish(69)


def test_agent_that_computes_between_returns_to_its_loop_survives(cluster, tmp_path):
    """It computes for twice the timeout."""
    injected_code = """
        from asyncio import get_running_loop
        from pinch.common.system import watchdog

        def compute_first(*arguments, add_miss=ReadTracker.add_miss):
            sum(range(10**5))
            function = compute_first if time.process_time() < 6 else add_miss
            get_running_loop().call_later(0.001, function, *arguments)

        watchdog.LOOP_CPU_TIMEOUT_SECONDS, ReadTracker.add_miss = 3, compute_first
    """
    assert start_analysis(cluster, tmp_path, injected_code).finish().stdout == "10000\n"
