"""Zarr returns fill values for chunk files that are absent, so a mount must outlive its readers."""

import contextlib
import os
import signal
import subprocess
import sys
import time

import numpy as np
import pytest
import zarr

from pinch.worker.mount.processes import read_start_time
from pinch.worker.mount.standalone import guard
from tests.libraries.launching import create_variables
from tests.support.mounts import get_helpers, start_mount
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


def test_unmount_succeeds_after_the_reader_of_a_mapping_has_exited(cluster, tmp_path):
    """The server opens a mapped file through its own mount, and must close it again."""
    version = cluster.publish_files({"mapped.bin": VALUES.tobytes()})
    code = "import numpy, sys; print(numpy.memmap(sys.argv[1], int, 'r').sum())"
    with start_mount(cluster, version, tmp_path) as mount:
        command = [sys.executable, "-c", code, tmp_path / "data" / "mapped.bin"]
        assert subprocess.check_output(command, text=True) == EXPECTED_OUTPUT
        wait_until(lambda: subprocess.run(["fusermount3", "-uq", tmp_path / "data"]).returncode == 0)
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
