"""A script without a launcher and its multiprocessing workers are one run."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.runs import run_script, write_script
from tests.support.waiting import wait_until

PREAMBLE = """
    import contextlib, multiprocessing, os, sys
    import pinch

    def read_file(_=None):
        dataset = pinch.open(sys.argv[1], max_fetch=sys.argv[3], stall_timeout=int(sys.argv[4]))
        with contextlib.suppress(Exception):
            dataset.open("data.bin").read()
        return dataset.version, os.environ["PINCH_AGENT"]

    if __name__ == "__main__":
        context = multiprocessing.get_context(sys.argv[2])
"""
START_METHODS = ["fork", "spawn", "forkserver"]


@pytest.fixture
def name(cluster):
    return cluster.publish_files({"data.bin": bytes(1_000_000)}).dataset_name


@pytest.mark.parametrize("method", START_METHODS)
def test_workers_that_open_first_share_one_agent_and_version(cluster, name, tmp_path, method):
    code = """
        import subprocess
        with context.Pool(3) as pool:
            results = pool.map(read_file, range(3))
        command = [sys.executable, "-m", "pinch", "publish", "--allow-removal"]
        subprocess.run([*command, os.path.dirname(__file__), sys.argv[1]])
        with context.Pool(3) as pool:
            results += pool.map(read_file, range(3))
        print(len({*results, read_file()}), results[0][0])
    """
    result = run_script(cluster, PREAMBLE + code, tmp_path, name, method, "100%", 300)
    assert (result.returncode, result.stdout) == (0, f"{name}@2\n1 {name}@1\n"), result.stderr
    assert result.stderr.count("fetched") == 1


@pytest.mark.parametrize("method", START_METHODS)
def test_failure_that_a_worker_swallows_fails_the_script(cluster, name, tmp_path, method):
    code = """
        with context.Pool(1) as pool:
            pool.apply(read_file)
    """
    result = run_script(cluster, PREAMBLE + code, tmp_path, name, method, "100kB", 1)
    assert result.returncode == 69, result.stderr
    assert "chunk 0 of data.bin" in result.stderr


def test_run_lasts_until_unjoined_workers_have_exited(cluster, name, tmp_path):
    code = """
        def read_late():
            exit_event.wait()
            print(len(dataset.open("data.bin").read()))

        import multiprocessing.util
        exit_event = context.Event()
        multiprocessing.util.Finalize(None, exit_event.set, exitpriority=1)
        dataset = pinch.open(sys.argv[1])
        context.Process(target=read_late).start()
    """
    result = run_script(cluster, PREAMBLE + code, tmp_path, name, "fork")
    assert (result.returncode, result.stdout) == (0, "1000000\n"), result.stderr


def test_refusal_reaches_a_worker(cluster, name, tmp_path):
    code = """
        import functools, pytest
        with context.Pool(1) as pool, pytest.raises(pinch.AdmissionError):
            pool.apply(functools.partial(pinch.open, sys.argv[1], cache_budget="1kB"))
    """
    result = run_script(cluster, PREAMBLE + code, tmp_path, name, "fork")
    assert result.returncode == 75, result.stderr
    assert "Traceback" not in result.stderr


def test_agent_survives_the_kill_of_the_workers_and_their_descendants(cluster, name, tmp_path):
    """joblib does that after a task has raised."""
    code = """
        import psutil
        with context.Pool(1) as pool:
            first_result = pool.apply(read_file)
            for worker in psutil.Process().children():
                for descendant in worker.children(recursive=True):
                    descendant.kill()
        with context.Pool(1) as pool:
            print(pool.apply(read_file) == first_result)
    """
    result = run_script(cluster, PREAMBLE + code, tmp_path, name, "fork", "100%", 300)
    assert (result.returncode, result.stdout) == (0, "True\n"), result.stderr


def test_agent_is_no_child_to_wait_for(cluster, name, tmp_path):
    code = """
        import pytest
        read_file()
        with pytest.raises(ChildProcessError):
            os.waitpid(-1, os.WNOHANG)
    """
    result = run_script(cluster, PREAMBLE + code, tmp_path, name, "fork", "100%", 300)
    assert result.returncode == 0, result.stderr


def test_exit_of_an_orphaned_fork_does_not_end_the_run(cluster, name, tmp_path):
    code = """
        file = pinch.open(sys.argv[1]).open("data.bin")
        (exit_reader, exit_writer), (start_reader, start_writer) = os.pipe(), os.pipe()
        if os.fork() == 0:
            if os.fork():
                os._exit(0)
            os.read(start_reader, 1)
            sys.exit(0)
        os.close(exit_writer)
        os.wait()
        os.write(start_writer, b"x")
        os.read(exit_reader, 1)
        print(len(file.read()))
    """
    result = run_script(cluster, PREAMBLE + code, tmp_path, name, "fork")
    assert (result.returncode, result.stdout) == (0, "1000000\n"), result.stderr
    assert result.stderr.count("fetched") == 1


def test_summary_is_printed_if_only_a_worker_imports_pinch(cluster, name, tmp_path):
    code = """
        import os, sys
        if os.fork():
            os.wait()
        else:
            import pinch
            print(bool(pinch.open(sys.argv[1]).open("data.bin").read()), flush=True)
    """
    result = run_script(cluster, code, tmp_path, name)
    assert (result.returncode, result.stdout) == (0, "True\n"), result.stderr
    assert result.stderr.count(": fetched") == 1
    runs = json.loads(cluster.run_pinch("runs", "--json").stdout)
    (run,) = (run for run in runs if run["version"] == f"{name}@1")
    assert (run["status"], run["command"][-1], run["bytes_read"]) == ("unknown", name, 1_000_000)


def test_run_of_a_killed_script_ends_although_its_forked_workers_remain(cluster, name, tmp_path):
    code = """
        import concurrent.futures, multiprocessing, os, signal, sys, pinch
        pinch.open(sys.argv[1])
        executor = concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("fork"))
        print(executor.submit(os.getpid).result(), os.environ["PINCH_AGENT"], flush=True)
        os.kill(os.getpid(), signal.SIGKILL)
    """
    command = [sys.executable, write_script(tmp_path, code), name]
    with subprocess.Popen(command, env=cluster.environment, stdout=subprocess.PIPE, text=True) as script:
        worker_pid, address = script.stdout.readline().split()
    try:
        wait_until(lambda: f"@{address}" not in Path("/proc/net/unix").read_text())
    finally:
        os.kill(int(worker_pid), signal.SIGKILL)


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="the fork cannot be told from a daemon")
def test_run_of_a_killed_script_ends_although_a_plain_fork_remains(cluster, name, tmp_path):
    code = """
        import os, signal, sys, pinch
        pinch.open(sys.argv[1])
        if not (pid := os.fork()):
            signal.pause()
        print(pid, os.environ["PINCH_AGENT"], flush=True)
        os.kill(os.getpid(), signal.SIGKILL)
    """
    command = [sys.executable, write_script(tmp_path, code), name]
    with subprocess.Popen(command, env=cluster.environment, stdout=subprocess.PIPE, text=True) as script:
        fork_pid, address = script.stdout.readline().split()
    try:
        wait_until(lambda: f"@{address}" not in Path("/proc/net/unix").read_text(), timeout_seconds=5)
    finally:
        os.kill(int(fork_pid), signal.SIGKILL)
