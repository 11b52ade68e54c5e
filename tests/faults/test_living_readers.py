"""A version is registered for as long as anything can read it, and a forced deletion is explained."""

import contextlib
import os
import signal
import subprocess
import sys
import zlib

import psutil
import pytest

from tests.support.cluster import PINCH_COMMAND
from tests.support.mounts import get_helpers, start_mount
from tests.support.runs import write_script
from tests.support.trees import create_random_bytes
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

CONTENT = create_random_bytes(300_000, 0)
BACKGROUND_READER = """
import os, sys, time, zlib
if pid := os.fork():
    sys.exit(print(pid, flush=True))
os.dup2(os.open("reader.log", os.O_WRONLY | os.O_CREAT), 2)
os.dup2(2, 1)
while not os.path.exists("start"):
    time.sleep(0.05)
print(zlib.crc32(open(os.environ["PINCH_DATA"] + "/signal.bin", "rb").read()))
"""


@pytest.fixture
def version(cluster):
    return cluster.publish_files({"signal.bin": CONTENT})


def try_deletion(cluster, version):
    result = cluster.run_pinch("delete", version.label, check=False)
    assert result.returncode == 0 or "registered run" in result.stderr, result.stderr
    return result.returncode == 0


def remove_by_force(cluster, version):
    cluster.run_pinch("delete", version.label, "--force")
    cluster.run_pinch("gc", version.dataset_name)


@contextlib.contextmanager
def leave_background_reader(cluster, version, directory):
    script = write_script(directory, BACKGROUND_READER)
    options = ["--no-prefetch", "--background-timeout", str(2 * TIMEOUT_SECONDS)]
    command = [*PINCH_COMMAND, "run", version.label, *options, "--", sys.executable, script]
    with subprocess.Popen(command, env=cluster.environment, cwd=directory, stdout=subprocess.PIPE) as run:
        reader = psutil.Process(int(run.stdout.readline()))
        try:
            yield run, directory / "reader.log"
        finally:
            with contextlib.suppress(psutil.NoSuchProcess):
                reader.kill()


def test_background_process_of_a_run_prevents_deletion_until_it_exits(cluster, version, tmp_path):
    with leave_background_reader(cluster, version, tmp_path) as (_, log_file):
        assert not try_deletion(cluster, version)
        (tmp_path / "start").touch()
        wait_until(lambda: log_file.read_text() == f"{zlib.crc32(CONTENT)}\n", "the reader's result")
        wait_until(lambda: try_deletion(cluster, version), "the end of the registration")


def test_background_process_fails_its_run_after_a_forced_deletion(cluster, version, tmp_path, capfd):
    with leave_background_reader(cluster, version, tmp_path) as (run, log_file):
        remove_by_force(cluster, version)
        (tmp_path / "start").touch()
        assert run.wait(TIMEOUT_SECONDS) == 69
    assert f"chunk 0 of signal.bin in {version.label}" in capfd.readouterr().err
    assert str(zlib.crc32(CONTENT)) not in log_file.read_text()


def test_mount_prevents_deletion_across_the_death_of_its_agent(cluster, version, tmp_path):
    with start_mount(cluster, version, tmp_path) as mount:
        assert os.listdir(tmp_path / "data")  # The mount server has attached to the agent.
        get_helpers(mount)[0].send_signal(signal.SIGKILL)
        assert not try_deletion(cluster, version)
        assert (tmp_path / "data/signal.bin").read_bytes() == CONTENT
        assert not try_deletion(cluster, version)
    wait_until(lambda: try_deletion(cluster, version), "the end of both agents' registrations")


@contextlib.contextmanager
def start_reader(command, log_file, **options):
    with log_file.open("w") as log, subprocess.Popen(command, stdout=log, stderr=log, **options) as reader:
        try:
            yield reader
        finally:
            reader.kill()


@pytest.fixture
def large_version(cluster):
    """No prefetch of a small directory reaches the middle of its file."""
    return cluster.publish_files({"signal.bin": create_random_bytes(12 << 20, 1)})


def test_reader_of_a_mount_is_told_of_a_forced_deletion(cluster, large_version, tmp_path):
    log_file = tmp_path / "reader.log"
    with start_mount(cluster, large_version, tmp_path):
        remove_by_force(cluster, large_version)
        with start_reader(["cksum", tmp_path / "data/signal.bin"], log_file) as reader:
            wait_until(lambda: f"{large_version.label} was deleted" in log_file.read_text(), "the notice")
            assert reader.poll() is None
