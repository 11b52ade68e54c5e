"""Known cases in which a mount gives no right answer and no failure, or outlives its use."""

import os
import shlex
import subprocess
import sys

import pytest

from pinch.worker.mount.mountpoint import is_mounted
from pinch.worker.mount.processes import read_start_time
from tests.faults.test_living_readers import remove_by_force, start_reader
from tests.integration.test_default_paths import start_shell_run, start_standing_worker
from tests.integration.test_mount_command import start_mount
from tests.integration.test_mount_server import unmount_by_force
from tests.support.cluster import PINCH_COMMAND
from tests.support.runs import Analysis
from tests.support.trees import create_random_bytes
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

FAILURE_TIMEOUT_SECONDS = 3  # After the reader has been told that its read cannot complete.


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the kernel has aborted the connection")
def test_reader_finds_its_files_after_a_forced_unmount(cluster, tmp_path):
    with start_mount(cluster, cluster.publish_files({"first": b"1", "second": b"2"}), tmp_path):
        (tmp_path / "data/first").read_bytes()
        unmount_by_force(tmp_path / "data")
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
def test_standing_worker_passes_on_no_new_file_of_a_concurrent_run(cluster, label, tmp_path):
    first, path = start_shell_run(cluster, label, tmp_path / "first", "echo first > $PINCH_DATA/new")
    second, _ = start_shell_run(cluster, label, tmp_path / "second", "echo second > $PINCH_DATA/new")
    with start_standing_worker() as read_file:
        content = read_file(f"{path}/new")
    statuses = [end_run(second), end_run(first)]
    assert content == "second" or statuses[0] != 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no other run holds that path's connection")
def test_temporary_path_of_a_killed_run_has_no_absent_files(cluster, label, tmp_path):
    first, _ = start_shell_run(cluster, label, tmp_path / "first")
    second, path = start_shell_run(cluster, label, tmp_path / "second")
    code = (
        "import os, sys; print(flush=True); input(); print(os.path.isfile(sys.argv[1]), flush=True); input()"
    )
    third = Analysis(cluster, label, code, tmp_path, [], [f"{path}/value"])
    third.process.stdout.readline()
    (server := second.get_children()[1]).kill()
    wait_until(lambda: read_start_time(server.pid) is None)
    print(file=third.process.stdin, flush=True)
    output = third.process.stdout.readline()
    statuses = [end_run(third), end_run(second), end_run(first)]
    assert statuses[0] != 0 or output == "True\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the directory belongs to the later run")
def test_idle_background_writer_keeps_its_file_after_a_later_run(cluster, label, tmp_path):
    os.mkfifo(resume := tmp_path / "resume")
    script = f"(read line < {resume}; echo late > $PINCH_DATA/result) > /dev/null 2>&1 & echo $!"
    options = ["--output-directory", tmp_path / "output"]
    result = cluster.run_pinch("run", label, *options, "sh", "-c", script, check=False)
    cluster.run_pinch("run", label, *options, "touch", "{data}/other")
    resume.write_text("\n")
    wait_until(lambda: read_start_time(int(result.stdout)) is None)
    assert result.returncode != 0 or (tmp_path / "output/result").exists()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the analysis may be waiting for that reader")
def test_reader_from_outside_reads_while_a_failed_run_lasts(cluster, label, tmp_path):
    refused_run = f"{shlex.join(PINCH_COMMAND)} run {label} --cache-budget 1000TiB true"
    analysis, path = start_shell_run(cluster, label, tmp_path / "run", refused_run)
    result = subprocess.run(
        ["cat", f"{path}/value"], capture_output=True, timeout=TIMEOUT_SECONDS, check=False
    )
    end_run(analysis)
    assert result.stdout == b"one"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the kernel refuses it without a request")
def test_process_with_another_group_finds_its_files_under_a_mount_path(cluster, label, tmp_path):
    command = ["setpriv", "--regid=1", "--clear-groups", "sh", "-c", "ls {data}; true"]
    result = cluster.run_pinch("run", label, "--mount-path", tmp_path / "data", "--", *command, check=False)
    assert result.returncode != 0 or result.stdout == "value\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Python ignores SIGPIPE before Pinch starts")
def test_analysis_inherits_an_ignored_sigpipe(cluster, label):
    run = shlex.join([*PINCH_COMMAND, "run", label, "--", "sh", "-c", "kill -PIPE $$"])
    assert not subprocess.run(
        ["sh", "-c", f"trap '' PIPE; {run}"], env=cluster.environment, check=False
    ).returncode
