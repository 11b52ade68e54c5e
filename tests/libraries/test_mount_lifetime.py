"""Zarr returns fill values for chunk files that are absent, so a mount must outlive its readers."""

import contextlib
import os
import shlex
import signal
import subprocess
import sys

import numpy as np
import psutil
import pytest
import zarr

from pinch.mount.mountpoint import detach_mount, is_mounted
from pinch.mount.processes import read_start_time
from tests.integration.test_mount_command import start_mount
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
def start_reader(directory, zarr_version):
    command = [sys.executable, "-c", READER, directory]
    with start_process(command, os.environ | create_variables(zarr_version)) as reader:
        assert reader.stdout.readline() == "ready\n"
        yield reader


def finish_reader(reader):
    assert reader.communicate("\n", TIMEOUT_SECONDS)[0] == EXPECTED_OUTPUT


def kill_process(process):
    process.kill()
    wait_until(lambda: read_start_time(process.pid) is None)


def get_helpers(mount):
    """Return the agent and the mount server."""
    with open(f"/proc/{mount.pid}/task/{mount.pid}/children") as file:
        return [psutil.Process(int(pid)) for pid in file.read().split()]


@for_both_zarr_versions
def test_dead_agents_are_replaced(cluster, version, tmp_path, zarr_version):
    with start_mount(cluster, version, tmp_path) as mount:
        agent, server = get_helpers(mount)
        for _ in range(2):
            with start_reader(tmp_path / "data", zarr_version) as reader:
                kill_process(agent)
                finish_reader(reader)
            (tmp_path / "data/absent").exists()
            if children := [child for child in server.children() if child.status() != "zombie"]:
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
    command = [
        sys.executable,
        "-c",
        READER.replace("input()", "os.fork() and os._exit(0); input()"),
        tmp_path / "data",
    ]
    with (
        start_mount(cluster, version, tmp_path) as mount,
        start_process(command, os.environ | create_variables(2)) as parent,
    ):
        assert parent.stdout.readline() == "ready\n"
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


@for_both_zarr_versions
def test_reads_block_after_the_server_dies(cluster, version, tmp_path, zarr_version):
    with start_mount(cluster, version, tmp_path) as mount:
        with start_reader(tmp_path / "data", zarr_version) as reader:
            kill_process(get_helpers(mount)[1])
            assert "the mount server has died" in mount.stderr.readline()
            with pytest.raises(subprocess.TimeoutExpired):
                reader.communicate("\n", 1)
        mount.terminate()
        assert mount.wait(TIMEOUT_SECONDS) == 69
    with pytest.raises(OSError, match="not connected"):
        (tmp_path / "data/absent").stat()
    detach_mount(str(tmp_path / "data"))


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


def test_daemon_keeps_no_run_stream_cache_or_directory_in_use(cluster, version, tmp_path):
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
                    "pinch-" in mapping.path and "memfd" in mapping.path for mapping in server.memory_maps()
                )
            )
        )
        assert not server.children()
        assert subprocess.check_output(["cat", tmp_path / "data/result"]) == b"saved\n"
        assert b"Read-only" in subprocess.run(["touch", tmp_path / "data/new"], capture_output=True).stderr
        assert cluster.run_pinch("run", version.label, *options, "cat {data}/result").stdout == "saved\n"
        assert not is_mounted(str(tmp_path / "data"))
        wait_until(lambda: read_start_time(server.pid) is None)
    finally:
        daemon.kill()
