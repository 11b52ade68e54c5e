"""Zarr returns fill values for chunk files that are absent, so a mount must outlive its readers."""

import contextlib
import os
import shlex
import signal
import subprocess
import sys
import time

import numpy as np
import psutil
import pytest
import zarr

from pinch.worker.mount.mountpoint import is_mounted
from pinch.worker.mount.processes import read_start_time
from pinch.worker.mount.standalone import guard
from tests.integration.test_mount_command import get_helpers, start_mount
from tests.libraries.launching import create_variables
from tests.support.cluster import PINCH_COMMAND
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

VALUES = np.arange(1, 8 * 50_000 + 1).reshape(8, -1)
EXPECTED_OUTPUT = f"{VALUES.sum()}\n"
READER = """
import os, sys, zarr
assert zarr.__version__[0] == ("2" if "/zarr2" in os.environ["PYTHONPATH"] else "3")
array = zarr.open(sys.argv[1] + "/a.zarr", mode="r")
print("ready", flush=True)
input()
print(array[:].sum())
"""
FORKING_READER = READER.replace("input()", "os.fork() and os._exit(0); input()")
for_both_zarr_versions = pytest.mark.parametrize("zarr_version", [2, 3])


@pytest.fixture(scope="module")
def version(cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("source")
    zarr.create_array(directory / "a.zarr", data=VALUES, chunks=(1, 50_000), zarr_format=2, compressors=None)
    return cluster.publish_directory(directory)


@contextlib.contextmanager
def start_process(command, environment, **options):
    pipes = dict.fromkeys(("stdin", "stdout"), subprocess.PIPE)
    with subprocess.Popen(list(map(str, command)), env=environment, text=True, **pipes, **options) as process:
        try:
            yield process
        finally:
            process.kill()


@contextlib.contextmanager
def start_reader(directory, zarr_version, code=READER):
    command = [sys.executable, "-c", code, directory]
    with start_process(command, os.environ | create_variables(zarr_version)) as reader:
        assert reader.stdout.readline() == "ready\n"
        yield reader


def finish_reader(reader):
    assert reader.communicate("\n", TIMEOUT_SECONDS)[0] == EXPECTED_OUTPUT


def kill_process(process):
    process.kill()
    wait_until(lambda: read_start_time(process.pid) is None)


def list_agents(server):
    running_children = [child for child in server.children() if child.status() != "zombie"]
    return [child for child in running_children if guard.__name__ not in child.cmdline()]


@for_both_zarr_versions
def test_dead_agents_are_replaced(cluster, version, tmp_path, zarr_version):
    with start_mount(cluster, version, tmp_path) as mount:
        agent, server = get_helpers(mount)
        for _ in range(2):
            with start_reader(tmp_path / "data", zarr_version) as reader:
                kill_process(agent)
                finish_reader(reader)
            (tmp_path / "data/absent").exists()
            if children := list_agents(server):
                [agent] = children
        mount.terminate()
        assert mount.wait(TIMEOUT_SECONDS) == 0
        assert "reads wait for a new agent" in mount.stderr.read()
    assert not os.listdir(tmp_path)


@pytest.mark.parametrize(
    "zarr_version, signal_number", [(2, signal.SIGHUP), (3, signal.SIGTERM), (2, signal.SIGINT)]
)
def test_stop_waits_for_readers(cluster, version, tmp_path, zarr_version, signal_number):
    with (
        start_mount(cluster, version, tmp_path) as mount,
        start_reader(tmp_path / "data", zarr_version) as reader,
    ):
        mount.send_signal(signal_number)
        assert f"until these processes exit: {reader.pid} (" in mount.stderr.readline()
        mount.send_signal(signal.SIGHUP)
        (tmp_path / "data/result").write_text("saved")
        finish_reader(reader)
        assert mount.wait(TIMEOUT_SECONDS) == 0
    assert os.listdir(tmp_path) == ["output"]


def test_stop_waits_for_the_fork_of_a_reader(cluster, version, tmp_path):
    with (
        start_mount(cluster, version, tmp_path) as mount,
        start_reader(tmp_path / "data", 2, FORKING_READER) as parent,
    ):
        parent.wait(TIMEOUT_SECONDS)
        mount.terminate()
        assert "until these processes exit" in mount.stderr.readline()
        finish_reader(parent)
        assert mount.wait(TIMEOUT_SECONDS) == 0


@for_both_zarr_versions
@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_mount_outlives_its_command(cluster, version, tmp_path, zarr_version, signal_number):
    with (
        start_mount(cluster, version, tmp_path) as mount,
        start_reader(tmp_path / "data", zarr_version) as reader,
    ):
        helpers = get_helpers(mount)
        mount.send_signal(signal_number)
        assert f"{reader.pid} (" in mount.stderr.readline()
        mount.send_signal(signal_number)
        assert mount.wait(TIMEOUT_SECONDS) in (0, -signal.SIGKILL)
        result = cluster.run_pinch("mount", version.label, tmp_path / "data", check=False)
        assert "in use" in result.stderr
        finish_reader(reader)
    wait_until(lambda: all(read_start_time(helper.pid) is None for helper in helpers))
    assert not (tmp_path / "data").exists()


def check_reader_blocks(reader):
    with pytest.raises(subprocess.TimeoutExpired):
        reader.communicate("\n", 1)


@pytest.mark.parametrize("zarr_version, signal_number", [(2, signal.SIGTERM), (3, signal.SIGKILL)])
def test_reads_block_after_the_server_and_the_command_exit(
    cluster, version, tmp_path, zarr_version, signal_number
):
    with (
        start_mount(cluster, version, tmp_path) as mount,
        start_reader(tmp_path / "data", zarr_version) as reader,
    ):
        kill_process(get_helpers(mount)[1])
        assert "the mount server has died" in mount.stderr.readline()
        mount.send_signal(signal_number)
        assert mount.wait(TIMEOUT_SECONDS) in (69, -signal.SIGKILL)
        check_reader_blocks(reader)
    wait_until(lambda: "data" not in os.listdir(tmp_path))


def test_command_fails_once_the_readers_of_a_dead_server_have_exited(cluster, version, tmp_path):
    with start_mount(cluster, version, tmp_path) as mount:
        with start_reader(tmp_path / "data", 2) as reader:
            kill_process(get_helpers(mount)[1])
            check_reader_blocks(reader)
            assert mount.poll() is None
        assert mount.wait(TIMEOUT_SECONDS) == 69
    wait_until(lambda: "data" not in os.listdir(tmp_path))


@pytest.mark.parametrize("code", [READER, FORKING_READER], ids=["reader", "fork"])
def test_unmount_is_refused_under_an_idle_reader(cluster, version, tmp_path, code):
    def try_unmount():
        return subprocess.run(["fusermount3", "-uq", tmp_path / "data"]).returncode == 0

    with start_mount(cluster, version, tmp_path) as mount:
        with start_reader(tmp_path / "data", 2, code) as reader:
            for _ in range(5):
                assert not try_unmount()
                time.sleep(0.1)
            finish_reader(reader)
        wait_until(try_unmount)
        assert mount.wait(TIMEOUT_SECONDS) == 0


def test_interactive_shell_does_not_delay_a_stop(cluster, version, tmp_path):
    command = ["sh", "-c", "trap '' TTOU; echo data/*; read line"]
    with (
        start_mount(cluster, version, tmp_path) as mount,
        start_process(command, os.environ, cwd=tmp_path) as shell,
    ):
        assert shell.stdout.readline() == "data/a.zarr\n"
        mount.terminate()
        assert mount.wait(TIMEOUT_SECONDS) == 0


@for_both_zarr_versions
@pytest.mark.parametrize("opens_late", [False, True])
def test_descendant_reads_after_the_run(cluster, version, tmp_path, zarr_version, opens_late):
    reader = f"{shlex.quote(sys.executable)} -c {shlex.quote(READER)} $PINCH_DATA"
    script = (
        # The subshell that the launcher sees exits before the reader opens the array.
        f"exec 3<&0; (read line <&3; (sleep 0.3; echo | {reader} | tail -1) &) & echo ready"
        if opens_late
        else f"exec 3<&0; mkfifo fifo; {reader} <&3 > fifo & exec 4< fifo; head -1 <&4; cat <&4 &"
    )
    command = [*PINCH_COMMAND, "run", version.label, "--mount-path", "data", "--", "sh", "-c", script]
    with start_process(command, cluster.environment | create_variables(zarr_version), cwd=tmp_path) as run:
        assert run.stdout.readline() == "ready\n"
        assert run.wait(TIMEOUT_SECONDS) == 0
        finish_reader(run)
    wait_until(lambda: not (tmp_path / "data").exists())


def test_descendant_that_reads_as_the_run_ends_has_its_own_max_fetch_count(cluster, tmp_path):
    version = cluster.publish_files({"read.bin": b"r" * (1 << 20), "unread.bin": b"u" * (1 << 20)})
    code = """
import os, time
descriptor = os.open(os.environ["PINCH_DATA"] + "/read.bin", os.O_RDONLY)
os.pread(descriptor, 1 << 20, 0)
if os.fork():
    time.sleep(0.2)
    os._exit(0)
while not os.path.exists("stop"):
    os.pread(descriptor, 1, 0)
print(len(os.pread(descriptor, 1 << 20, 0)))
"""
    options = ["--max-fetch", "1.5MiB", "--mount-path", "data"]
    command = [*PINCH_COMMAND, "run", version.label, *options, "--", sys.executable, "-c", code]
    with start_process(command, cluster.environment, cwd=tmp_path) as run:
        assert run.wait(TIMEOUT_SECONDS) == 0
        (tmp_path / "stop").touch()
        assert run.communicate(timeout=TIMEOUT_SECONDS)[0] == f"{1 << 20}\n"
    wait_until(lambda: "data" not in os.listdir(tmp_path))


@contextlib.contextmanager
def start_forking_run(cluster, version, directory):
    """The analysis opens the array and forks. It exits with the status that the first input line gives."""
    code = READER.replace(
        "input()",
        """
receiver, sender = os.pipe()
if pid := os.fork():
    print(pid, flush=True)
    os._exit(int(input()))
os.close(sender)
os.read(receiver, 1)
sys.stdin.readline()""",
    )
    command = [*PINCH_COMMAND, "run", version.label, "--mount-path", "data", "--", sys.executable, "-c", code]
    with start_process([*command, "{data}"], cluster.environment | create_variables(2), cwd=directory) as run:
        assert run.stdout.readline() == "ready\n"
        child = psutil.Process(int(run.stdout.readline()))
        try:
            yield run, child
        finally:
            with contextlib.suppress(psutil.NoSuchProcess):
                child.kill()
    wait_until(lambda: "data" not in os.listdir(directory))


def test_descendant_reads_after_the_analysis_has_failed(cluster, version, tmp_path):
    with start_forking_run(cluster, version, tmp_path) as (run, _):
        print(3, file=run.stdin, flush=True)
        assert run.wait(TIMEOUT_SECONDS) == 3
        assert subprocess.run(["fusermount3", "-uq", tmp_path / "data"]).returncode
        result = cluster.run_pinch("mount", version.label, tmp_path / "data", check=False)
        assert "in use" in result.stderr
        finish_reader(run)


@pytest.mark.parametrize("victim", ["launcher", "agent", "server"])
def test_descendant_is_killed_if_reads_may_have_failed(cluster, version, tmp_path, victim):
    with start_forking_run(cluster, version, tmp_path) as (run, child):
        agent, server, _ = get_helpers(run)
        kill_process({"launcher": run, "agent": agent, "server": server}[victim])
        if victim != "launcher":
            print(0, file=run.stdin, flush=True)
            assert run.wait(TIMEOUT_SECONDS) == 69
        wait_until(lambda: read_start_time(child.pid) is None)
        assert run.stdout.read() == ""


def test_descendant_blocks_after_the_background_server_dies(cluster, version, tmp_path):
    with start_forking_run(cluster, version, tmp_path) as (run, _):
        server = get_helpers(run)[1]
        print(0, file=run.stdin, flush=True)
        assert run.wait(TIMEOUT_SECONDS) == 0
        wait_until(server.children)  # The guard process.
        kill_process(server)
        check_reader_blocks(run)
        assert "in use" in cluster.run_pinch("mount", version.label, tmp_path / "data", check=False).stderr
        with start_process(["cat", tmp_path / "data/absent"], os.environ) as blocked_process:
            check_reader_blocks(blocked_process)
            blocked_process.terminate()
            assert blocked_process.wait(TIMEOUT_SECONDS) == -signal.SIGTERM


def test_mount_of_a_run_outlives_a_reader_that_is_no_descendant(cluster, version, tmp_path):
    command = [*PINCH_COMMAND, "run", version.label, "--mount-path", "data", "--", "sh", "-c", "echo; read x"]
    with start_process(command, cluster.environment, cwd=tmp_path) as run:
        run.stdout.readline()
        with start_reader(tmp_path / "data", 2) as reader:
            run.communicate("\n", TIMEOUT_SECONDS)
            assert run.returncode == 0
            finish_reader(reader)
    wait_until(lambda: "data" not in os.listdir(tmp_path))


def test_daemon_keeps_only_the_mount_path_in_use(cluster, version, tmp_path):
    options = ["--mount-path", tmp_path / "data", "--output-directory", tmp_path / "output", "--", "sh", "-c"]
    script = "echo saved > {data}/result; sleep 999 <&- >&- 2>&- & echo $!"
    daemon = psutil.Process(int(cluster.run_pinch("run", version.label, *options, script).stdout))
    try:
        [server] = [
            process
            for process in psutil.process_iter(["cmdline"])
            if script in (process.info["cmdline"] or ())
        ]
        wait_until(
            lambda: (
                not any(
                    "memfd:pinch-" in mapping.path and "pinch-infrastructure" not in mapping.path
                    for mapping in server.memory_maps()
                )
            )
        )
        assert not list_agents(server)
        assert subprocess.check_output(["cat", tmp_path / "data/result"]) == b"saved\n"
        assert b"Read-only" in subprocess.run(["touch", tmp_path / "data/new"], capture_output=True).stderr
        assert cluster.run_pinch("run", version.label, *options[2:], "cat {data}/result").stdout == "saved\n"
        assert "in use" in cluster.run_pinch("run", version.label, *options, "true", check=False).stderr
        daemon.kill()
        wait_until(lambda: read_start_time(daemon.pid) is None)
        assert cluster.run_pinch("run", version.label, *options, "cat {data}/result").stdout == "saved\n"
        assert not is_mounted(str(tmp_path / "data"))
        wait_until(lambda: read_start_time(server.pid) is None)
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            daemon.kill()
