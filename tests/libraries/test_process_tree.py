"""A script without a launcher and its multiprocessing workers are one run."""

import fcntl
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from tests.libraries.launching import REPOSITORY_DIRECTORY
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
def label(cluster):
    return cluster.publish_files({"data.bin": bytes(1_000_000)}).label


@pytest.mark.parametrize("method", START_METHODS)
def test_workers_that_open_first_share_one_agent(cluster, label, tmp_path, method):
    code = """
        with context.Pool(3) as pool:
            results = pool.map(read_file, range(3))
        with context.Pool(3) as pool:
            results += pool.map(read_file, range(3))
        print(len({*results, read_file()}), results[0][0])
    """
    result = run_script(cluster, PREAMBLE + code, tmp_path, label, method, "100%", 300)
    assert (result.returncode, result.stdout) == (0, f"1 {label}\n"), result.stderr
    assert result.stderr.count("fetched") == 1


@pytest.mark.parametrize("method", START_METHODS)
def test_workers_that_open_on_import_keep_the_resolved_version(cluster, label, tmp_path, method):
    code = """
        import multiprocessing, os, subprocess, sys, pinch

        dataset = pinch.open(pinch.resolve(sys.argv[1]))

        def get_version():
            return dataset.version

        if __name__ == "__main__":
            command = [sys.executable, "-m", "pinch", "publish", "--allow-removal", "--processes=1"]
            subprocess.run([*command, os.path.dirname(__file__), sys.argv[1]])
            for _ in range(2):
                with multiprocessing.get_context(sys.argv[2]).Pool(1) as pool:
                    print(pool.apply(get_version))
    """
    name = label.partition("@")[0]
    result = run_script(cluster, code, tmp_path, name, method)
    assert (result.returncode, result.stdout.split()) == (0, [f"{name}@2", label, label]), result.stderr
    assert result.stderr.count("fetched") == 1


@pytest.mark.parametrize("kills_agent", [False, True])
def test_pools_resolve_one_version_although_the_main_process_opens_none(
    cluster, label, tmp_path, monkeypatch, kills_agent
):
    code = """
        import multiprocessing, os, subprocess, sys, pinch
        from checker.allocation import find_script_agent

        def open_version():
            return pinch.open(pinch.resolve(sys.argv[1])).version

        def run_pool():
            with multiprocessing.get_context("fork").Pool(1) as pool:
                print(pool.apply(open_version), flush=True)

        run_pool()
        if sys.argv[2] == "True":
            find_script_agent(os.getpid()).kill()
        command = [sys.executable, "-m", "pinch", "publish", "--allow-removal", "--processes=1"]
        subprocess.run([*command, os.path.dirname(__file__), sys.argv[1]], stdout=sys.stderr, check=True)
        run_pool()
        print(pinch.resolve(sys.argv[1]))
    """
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY_DIRECTORY))
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    result = run_script(cluster, code, tmp_path, label.partition("@")[0], kills_agent)
    expected_outcome = (-signal.SIGKILL, [label]) if kills_agent else (0, [label] * 3)
    assert (result.returncode, result.stdout.split()) == expected_outcome, result.stderr
    assert len(list(tmp_path.glob("pinch-script-*"))) == kills_agent


def test_thread_resolves_a_name_after_the_main_thread_has_returned(cluster, label, tmp_path):
    code = """
        import sys, threading, pinch

        def print_version():
            threading.main_thread().join()
            print(pinch.open(pinch.resolve(sys.argv[1])).version)

        threading.Thread(target=print_version).start()
    """
    result = run_script(cluster, code, tmp_path, label.partition("@")[0])
    assert result.stdout == f"{label}\n", result.stderr


def test_run_lasts_until_unjoined_workers_have_exited(cluster, label, tmp_path):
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
    result = run_script(cluster, PREAMBLE + code, tmp_path, label, "fork")
    assert (result.returncode, result.stdout) == (0, "1000000\n"), result.stderr


def test_agent_survives_the_kill_of_the_workers_and_their_descendants(cluster, label, tmp_path):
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
    result = run_script(cluster, PREAMBLE + code, tmp_path, label, "fork", "100%", 300)
    assert (result.returncode, result.stdout) == (0, "True\n"), result.stderr


def test_agent_is_no_child_to_wait_for(cluster, label, tmp_path):
    code = """
        import pytest
        read_file()
        with pytest.raises(ChildProcessError):
            os.waitpid(-1, os.WNOHANG)
    """
    result = run_script(cluster, PREAMBLE + code, tmp_path, label, "fork", "100%", 300)
    assert result.returncode == 0, result.stderr


def test_exit_of_an_orphaned_fork_does_not_end_the_run(cluster, label, tmp_path):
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
    result = run_script(cluster, PREAMBLE + code, tmp_path, label, "fork")
    assert (result.returncode, result.stdout) == (0, "1000000\n"), result.stderr
    assert result.stderr.count("fetched") == 1


def test_summary_is_printed_if_only_a_worker_imports_pinch(cluster, label, tmp_path):
    code = """
        import os, sys
        if os.fork():
            os.wait()
        else:
            import pinch
            print(bool(pinch.open(sys.argv[1]).open("data.bin").read()), flush=True)
    """
    result = run_script(cluster, code, tmp_path, label)
    assert (result.returncode, result.stdout) == (0, "True\n"), result.stderr
    assert result.stderr.count(": fetched") == 1
    runs = json.loads(cluster.run_pinch("runs", "--json").stdout)
    (run,) = (run for run in runs if run["version"] == label)
    assert (run["status"], run["command"][-1], run["bytes_read"]) == ("unknown", label, 1_000_000)


def test_run_of_a_killed_script_ends_although_its_forked_workers_remain(cluster, label, tmp_path):
    code = """
        import concurrent.futures, multiprocessing, os, signal, sys, pinch
        pinch.open(sys.argv[1])
        executor = concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("fork"))
        print(executor.submit(os.getpid).result(), os.environ["PINCH_AGENT"], flush=True)
        os.kill(os.getpid(), signal.SIGKILL)
    """
    command = [sys.executable, write_script(tmp_path, code), label]
    with subprocess.Popen(command, env=cluster.environment, stdout=subprocess.PIPE, text=True) as script:
        worker_pid, address = script.stdout.readline().split()
    try:
        wait_until(lambda: f"@{address}" not in Path("/proc/net/unix").read_text())
    finally:
        os.kill(int(worker_pid), signal.SIGKILL)


def test_plain_fork_keeps_the_run_of_a_killed_script_as_it_keeps_a_lock(cluster, label, tmp_path):
    """The fork can still read, so its version stays registered. A local `flock` lasts as long."""
    code = """
        import fcntl, os, signal, sys, pinch
        dataset, lock_file = pinch.open(sys.argv[1]), open(__file__)
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if os.fork():
            os.kill(os.getpid(), signal.SIGKILL)
        print(os.environ["PINCH_AGENT"], flush=True)
        input()
        print(len(dataset.open("data.bin").read()), flush=True)
        input()
    """
    script = write_script(tmp_path, code)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with (
        subprocess.Popen([sys.executable, script, label], env=cluster.environment, **pipes) as process,
        script.open() as lock_file,
    ):
        address = process.stdout.readline().strip()
        assert process.wait() == -signal.SIGKILL
        print(file=process.stdin, flush=True)
        assert process.stdout.readline() == "1000000\n"
        with pytest.raises(BlockingIOError):
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        print(file=process.stdin, flush=True)
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        wait_until(lambda: f"@{address}" not in Path("/proc/net/unix").read_text())
