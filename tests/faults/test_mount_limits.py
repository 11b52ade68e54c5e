"""Known cases in which a mount gives no right answer and no failure, or outlives its use."""

import os
import shlex
import subprocess
import sys

import pytest

from pinch.worker.mount.mountpoint import detach_mount, is_mounted
from pinch.worker.mount.processes import read_start_time
from tests.faults.test_living_readers import remove_by_force, start_reader
from tests.integration.test_default_paths import start_shell_run, start_standing_worker
from tests.integration.test_mount_command import start_mount
from tests.support.cluster import PINCH_COMMAND
from tests.support.runs import Analysis
from tests.support.trees import create_random_bytes
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

FAILURE_TIMEOUT_SECONDS = 3  # After the reader has been told that its read cannot complete.


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lazy unmount exposes the empty mount point")
def test_reader_finds_its_files_after_a_lazy_unmount(cluster, tmp_path):
    with start_mount(cluster, cluster.publish_files({"first": b"1", "second": b"2"}), tmp_path):
        (tmp_path / "data/first").read_bytes()
        detach_mount(str(tmp_path / "data"))
        assert os.path.isfile(tmp_path / "data/second")


@pytest.mark.xfail(
    strict=True, raises=subprocess.TimeoutExpired, reason="such a read waits without a timeout"
)
def test_read_of_a_removed_chunk_fails(cluster, tmp_path):
    version = cluster.publish_files({"signal.bin": create_random_bytes(12 << 20, 2)})
    log_file = tmp_path / "reader.log"
    command = [
        sys.executable,
        "-c",
        "import sys; open(sys.argv[1], 'rb').read()",
        tmp_path / "data/signal.bin",
    ]
    with start_mount(cluster, version, tmp_path):
        remove_by_force(cluster, version)
        with start_reader(command, log_file) as reader:
            wait_until(lambda: f"{version.label} was deleted" in log_file.read_text(), "the notice")
            assert reader.wait(FAILURE_TIMEOUT_SECONDS) != 0


@pytest.fixture
def label(cluster):
    return cluster.publish_files({"value": b"one"}).label


def end_run(analysis):
    analysis.process.communicate("\n", timeout=TIMEOUT_SECONDS)
    return analysis.process.returncode


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each mount stays until its readers exit")
def test_standing_worker_keeps_at_most_one_mount(cluster, label, tmp_path):
    paths = set()
    with start_standing_worker() as read_file:
        for index in range(3):
            analysis, path = start_shell_run(cluster, label, tmp_path / str(index))
            read_file(f"{path}/value")
            end_run(analysis)
            paths.add(path)
        assert sum(map(is_mounted, paths)) <= 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the worker may be working for either run")
def test_standing_worker_passes_on_no_changes_of_a_concurrent_run(cluster, label, tmp_path):
    first, path = start_shell_run(cluster, label, tmp_path / "first", "echo changed > $PINCH_DATA/value")
    second, _ = start_shell_run(cluster, label, tmp_path / "second")
    with start_standing_worker() as read_file:
        content = read_file(f"{path}/value")
    statuses = [end_run(second), end_run(first)]
    assert content == "one" or statuses[0] != 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing observes a path without a server")
def test_stored_path_outlasts_the_kill_of_its_server(cluster, label, tmp_path):
    first, path = start_shell_run(cluster, label, tmp_path / "first")
    code = "import os, sys; print(flush=True); input(); print(os.path.isfile(sys.argv[1]))"
    second = Analysis(cluster, label, code, tmp_path, [], [f"{path}/value"])
    second.process.stdout.readline()
    first.get_children()[1].kill()
    end_run(first)
    stdout, _ = second.process.communicate("\n", timeout=TIMEOUT_SECONDS)
    assert second.process.returncode != 0 or stdout == "True\n"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it cannot be told from a daemon that only reads"
)
def test_idle_background_writer_keeps_its_file_or_fails_the_run(cluster, label, tmp_path):
    os.mkfifo(resume := tmp_path / "resume")
    script = f"(read line < {resume}; echo late > $PINCH_DATA/result) > /dev/null 2>&1 & echo $!"
    options = ["--output-directory", tmp_path / "output"]
    result = cluster.run_pinch("run", label, *options, "sh", "-c", script, check=False)
    resume.write_text("\n")
    wait_until(lambda: read_start_time(int(result.stdout)) is None)
    assert result.returncode != 0 or (tmp_path / "output/result").exists()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it gets the errors that end the analysis")
def test_reader_from_outside_finds_its_files_while_a_failed_run_lasts(cluster, label, tmp_path):
    script = (
        f"{shlex.join(PINCH_COMMAND)} run {label} --cache-budget 1000TiB true"  # Its refusal fails the run.
    )
    analysis, path = start_shell_run(cluster, label, tmp_path / "run", script)
    is_present = os.path.isfile(f"{path}/value")
    end_run(analysis)
    assert is_present
