"""A descendant that writes after the run has ended continues the run's output."""

import contextlib
import fcntl
import os
import signal
import subprocess

import pytest

from pinch.tools.publisher.run_output import MAX_CLOCK_SKEW_SECONDS
from pinch.worker.mount.descendants import add_children
from pinch.worker.mount.processes import read_start_time
from tests.support.cluster import PINCH_COMMAND
from tests.support.waiting import TIMEOUT_SECONDS, wait_until


@pytest.fixture
def label(cluster):
    return cluster.publish_files({"value": b"one\n", "large": b"l" * 10_000, "sessions/notes": b""}).label


@pytest.fixture
def run_shell(cluster, label, tmp_path):
    def run_script(script, **options):
        arguments = ["--output-directory", tmp_path / "output", "bash", "-ec", f"cd $PINCH_DATA; {script}"]
        return cluster.run_pinch("run", label, *arguments, **options)

    return run_script


@pytest.fixture
def start_late_writer(run_shell, tmp_path):
    """Return a function that resumes the background process, and returns its status."""

    def start_run(early_script, late_script):
        os.mkfifo(resume := tmp_path / "resume")
        background = f"read line < {resume}; bash -ec '{late_script}' || echo $? > {tmp_path}/status"
        pid = int(run_shell(f"{early_script}; ({background}) &> /dev/null & echo $!").stdout)

        def finish_writer():
            resume.write_text("\n")
            wait_until(lambda: read_start_time(pid) is None and not is_locked(tmp_path / "output"))
            return int(path.read_text()) if (path := tmp_path / "status").exists() else 0

        return finish_writer

    return start_run


def is_locked(directory):
    with contextlib.suppress(FileNotFoundError), contextlib.ExitStack() as stack:
        stack.callback(os.close, descriptor := os.open(directory, os.O_RDONLY))
        try:
            fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


@pytest.mark.parametrize(
    "early_script, expected",
    [
        ("true", "late"),
        ("touch sessions/temporary; rm sessions/temporary", "late"),
        ("echo early > sessions/result; printf E | dd of=large conv=notrunc", "early late"),
    ],
)
def test_idle_background_writer_keeps_its_changes(
    start_late_writer, run_shell, tmp_path, early_script, expected
):
    late_script = "echo late >> sessions/result; rm value; printf L | dd of=large seek=1 bs=1 conv=notrunc"
    assert start_late_writer(early_script, late_script)() == 0
    assert (tmp_path / "output/sessions/result").read_text().split() == expected.split()
    result = run_shell("echo $(ls; head -c 3 large)")
    assert result.stdout == f"large sessions {'E' if 'early' in expected else 'l'}Ll\n"


def test_late_writer_leaves_a_later_run_s_output_alone(start_late_writer, run_shell):
    finish_writer = start_late_writer("echo first > result", "echo late > result")
    run_shell("echo second > result")
    assert finish_writer() == 1
    assert run_shell("cat result").stdout == "second\n"


@pytest.mark.parametrize("writes_output", [True, False])
def test_pipe_consumer_that_is_still_computing_keeps_the_output_directory(run_shell, tmp_path, writes_output):
    os.mkfifo(ready := tmp_path / "ready")
    target = "late" if writes_output else tmp_path / "late"
    consumer = f"exec &> /dev/null; echo > {ready}; until [ -e {tmp_path}/stop ]; do :; done; cat > {target}"
    try:
        result = run_shell(f"echo 0 > early; echo 1 > >({consumer}); read line < {ready}")
        assert "stays in use" in result.stderr
        assert "in use" in run_shell("true", check=False).stderr
    finally:
        (tmp_path / "stop").touch()
    wait_until(lambda: not is_locked(tmp_path / "output"))
    assert run_shell(f"cat early {target}").stdout == "0\n1\n"


@pytest.mark.parametrize("early_script", ["true", "echo early > early"])
def test_late_writer_waits_for_a_run_that_only_reads(cluster, label, run_shell, tmp_path, early_script):
    os.mkfifo(resume := tmp_path / "resume")
    script = f"cd $PINCH_DATA; {early_script}; (read line < {resume}; echo late > late) & echo $!"
    command = [*PINCH_COMMAND, "run", label, "--output-directory", tmp_path / "output", "sh", "-c", script]
    with (log_path := tmp_path / "log").open("w") as log, (tmp_path / "pid").open("w") as pid_file:
        subprocess.run(
            command, env=cluster.environment, stdout=pid_file, stderr=log, timeout=TIMEOUT_SECONDS, check=True
        )
    run_shell(f"echo > {resume}; until grep -q 'background process' {log_path}; do sleep 0.05; done")
    pid = int((tmp_path / "pid").read_text())
    wait_until(lambda: read_start_time(pid) is None and not is_locked(tmp_path / "output"))
    assert run_shell("cat late").stdout == "late\n"


def test_late_writer_does_not_wait_for_a_run_that_has_written(start_late_writer, run_shell, tmp_path):
    start_late_writer("echo first > result", "echo late > result")
    wait_script = f"echo > {tmp_path}/resume; until [ -s {tmp_path}/status ]; do sleep 0.05; done"
    assert run_shell(f"echo second > result; {wait_script}; cat result").stdout == "second\n"


@pytest.mark.parametrize("selector", ["output", "report.json"])
@pytest.mark.parametrize("early_script", ["true", "echo early > early"])
def test_save_includes_late_writes(cluster, label, run_shell, tmp_path, selector, early_script):
    run_shell("echo earlier > earlier")
    os.mkfifo(resume := tmp_path / "resume")
    # The sleep puts the file's times beyond those that `save` attributes to the run itself.
    background = f"read line < {resume}; sleep {MAX_CLOCK_SKEW_SECONDS + 0.1}; echo late > late"
    script = f"cd $PINCH_DATA; {early_script}; ({background}) > /dev/null 2>&1 & echo $!"
    options = ["--output-directory", tmp_path / "output", "--report", tmp_path / "report.json"]
    pid = int(cluster.run_pinch("run", label, *options, "sh", "-c", script).stdout)
    resume.write_text("\n")
    wait_until(lambda: read_start_time(pid) is None and not is_locked(tmp_path / "output"))
    name = f"{label.partition('@')[0]}-results"
    saved_label = cluster.run_pinch("save", tmp_path / selector, name).stdout.strip()
    assert cluster.run_pinch("cat", saved_label, "late").stdout == "late\n"


def test_waiting_late_writer_does_not_block_the_run_that_it_waits_for(cluster, label, run_shell, tmp_path):
    os.mkfifo(resume := tmp_path / "resume")
    background = f"(read line < {resume}; echo late > late) > /dev/null 2>&1 &"
    script = f"cd $PINCH_DATA; echo $PINCH_DATA/value > stored_path; {background}"
    command = [*PINCH_COMMAND, "run", label, "--output-directory", tmp_path / "output", "sh", "-c", script]
    with (log_path := tmp_path / "log").open("w") as log:
        subprocess.run(command, env=cluster.environment, stderr=log, timeout=TIMEOUT_SECONDS, check=True)
    wait_script = f"echo > {resume}; until grep -q 'background process' {log_path}; do sleep 0.05; done"
    assert run_shell(f"{wait_script}; cat $(cat stored_path)").stdout == "one\n"


def test_late_writes_do_not_deadlock_a_run_that_waits_for_a_standing_worker(
    cluster, label, run_shell, tmp_path
):
    for name in ("resume", "request", "reply"):
        os.mkfifo(tmp_path / name)
    # One timeout covers all of these writes. With one for each, the writer would outlast TIMEOUT_SECONDS.
    writer = f"read line < {tmp_path}/resume; for i in $(seq 100); do touch late; done; touch {tmp_path}/done"
    script = f"cd $PINCH_DATA; echo $PINCH_DATA/value > stored_path; ({writer}) > /dev/null 2>&1 & echo $!"
    command = [*PINCH_COMMAND, "run", label, "--output-directory", tmp_path / "output", "sh", "-c", script]
    with (log_path := tmp_path / "log").open("w") as log, (tmp_path / "pid").open("w") as pid_file:
        subprocess.run(
            command, env=cluster.environment, stdout=pid_file, stderr=log, timeout=TIMEOUT_SECONDS, check=True
        )
    worker = subprocess.Popen(["sh", "-c", 'read path < request; exec cat "$path" > reply'], cwd=tmp_path)
    try:
        result = run_shell(
            f"path=$(cat stored_path); cd {tmp_path}; echo > resume; "
            f"until grep -q 'background process' {log_path}; do sleep 0.05; done; "
            "echo $path > request; cat reply; until [ -e done ]; do sleep 0.05; done"
        )
    finally:
        worker.kill()
        if not (tmp_path / "done").exists():  # Only the writer's death ends a deadlock.
            for pid in add_children([int((tmp_path / "pid").read_text())]):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
        worker.wait()
    assert result.stdout == "one\n"
    assert "cannot write" in log_path.read_text()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a late write's wait has a timeout")
def test_late_write_outlasts_a_long_run_that_only_reads(start_late_writer, run_shell, tmp_path):
    start_late_writer("echo early > early", f"echo late > late; echo 0 > {tmp_path}/status")
    wait_script = (
        f"until [ -s {tmp_path}/status ] || ((SECONDS > {TIMEOUT_SECONDS // 2})); do sleep 0.1; done"
    )
    run_shell(f"echo > {tmp_path}/resume; {wait_script}")
    wait_until(lambda: (tmp_path / "status").exists() and (tmp_path / "status").read_text())
    assert (tmp_path / "status").read_text() == "0\n"
