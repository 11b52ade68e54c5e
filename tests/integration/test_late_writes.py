"""A descendant that writes after the run has ended continues the run's output."""

import contextlib
import fcntl
import os
import signal
import subprocess
import sys

import pytest
from pinch.worker.mount.descendants import add_children

from pinch.tools.publisher.run_output import MAX_CLOCK_SKEW_SECONDS
from pinch.worker.mount.processes import read_start_time
from tests.support.cluster import PINCH_COMMAND
from tests.support.waiting import TIMEOUT_SECONDS, wait_until
from tests.support.writeback import DELAYED_WRITEBACK


def create_pinch_command(lock_timeout_seconds):
    """The forked mount server inherits the value, so no result depends on how long the next run takes."""
    code = f"""
import runpy
from pinch.worker.mount import late_writes
late_writes.LOCK_WAIT_TIMEOUT_SECONDS = float("{lock_timeout_seconds}")
runpy.run_module("pinch", run_name="__main__")
"""
    return [sys.executable, "-c", code]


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


@pytest.fixture
def start_writer_without_timeout(cluster, label, tmp_path):
    """Return a function that returns the background process's ID. It logs to `log` and `error`."""

    def start_run(early_script):
        os.mkfifo(resume := tmp_path / "resume")
        writer = f"read line < {resume}; (echo late > late) 2> {tmp_path}/error; echo $? > {tmp_path}/status"
        script = f"cd $PINCH_DATA; {early_script}; ({writer}) & echo $!"
        options = ["--output-directory", tmp_path / "output"]
        command = [
            *create_pinch_command(lock_timeout_seconds="inf"),
            "run",
            label,
            *options,
            "sh",
            "-c",
            script,
        ]
        with (tmp_path / "log").open("w") as log, (tmp_path / "pid").open("w") as pid_file:
            streams = {"stdout": pid_file, "stderr": log}
            subprocess.run(command, env=cluster.environment, timeout=TIMEOUT_SECONDS, check=True, **streams)
        return int((tmp_path / "pid").read_text())

    return start_run


@pytest.mark.parametrize("early_script", ["true", "echo early > early"])
def test_late_writer_waits_for_a_run_that_only_reads(
    start_writer_without_timeout, run_shell, tmp_path, early_script
):
    pid = start_writer_without_timeout(early_script)
    wait_script = f"until grep -q 'background process waits to write' {tmp_path}/log; do sleep 0.05; done"
    run_shell(f"echo > {tmp_path}/resume; {wait_script}; [ ! -e {tmp_path}/status ]")
    wait_until(lambda: read_start_time(pid) is None and not is_locked(tmp_path / "output"))
    assert (tmp_path / "status").read_text() == "0\n"
    assert run_shell("cat late").stdout == "late\n"


def test_late_writer_does_not_wait_for_a_run_that_has_written(
    start_writer_without_timeout, run_shell, tmp_path
):
    """A writer that waited would never end, since the second run waits for its status."""
    start_writer_without_timeout("echo first > late")
    wait_script = f"echo > {tmp_path}/resume; until [ -s {tmp_path}/status ]; do sleep 0.05; done"
    assert run_shell(f"echo second > late; {wait_script}; cat late").stdout == "second\n"
    assert (tmp_path / "status").read_text() != "0\n"
    assert "Read-only file system" in (tmp_path / "error").read_text()
    assert "another run or mount is writing there" in (tmp_path / "log").read_text()
    assert (tmp_path / "output/late").read_text() == "second\n"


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


OPEN_FILE_WRITER = """
import mmap, os, signal, sys
directory, method, ending = sys.argv[1:]
os.chdir(os.environ["PINCH_DATA"])
descriptor = os.open("large" if method == "patch" else "result", os.O_RDWR | os.O_CREAT)
os.write(descriptor, b"early")
mapping = mmap.mmap(descriptor, 5)
if pid := os.fork():
    print(pid, flush=True)
    os.kill(os.getpid(), signal.SIGTERM) if ending == "signal" else os._exit(int(ending))
os.closerange(0, 3)
open(f"{directory}/resume").read()
if method == "write":
    os.pwrite(descriptor, b"later", 0)
else:
    mapping[:] = b"later"
mapping.close()
os.close(descriptor)
open(f"{directory}/written", "w").close()
if os.path.exists(f"{directory}/pause"):
    open(f"{directory}/pause").read()
open("marker", "w").close()
"""


@pytest.fixture
def start_open_file_writer(cluster, label, tmp_path):
    def start_run(method, ending, pinch_command=PINCH_COMMAND):
        os.mkfifo(tmp_path / "resume")
        analysis = [sys.executable, "-c", OPEN_FILE_WRITER, tmp_path, method, ending]
        command = [*pinch_command, "run", label, "--output-directory", tmp_path / "output", "--", *analysis]
        result = subprocess.run(
            command, env=cluster.environment, capture_output=True, timeout=TIMEOUT_SECONDS, check=False
        )
        assert result.returncode == (143 if ending == "signal" else int(ending)), result.stderr
        return int(result.stdout)

    return start_run


@pytest.mark.parametrize(
    "method, ending", [("write", "signal"), ("mapping", "signal"), ("patch", "signal"), ("mapping", "1")]
)
def test_file_that_is_open_at_the_run_s_end_keeps_its_later_writes(
    start_open_file_writer, run_shell, tmp_path, method, ending
):
    pid = start_open_file_writer(method, ending)
    (tmp_path / "resume").write_text("")
    wait_until(lambda: read_start_time(pid) is None and not is_locked(tmp_path / "output"))
    name = "large" if method == "patch" else "result"
    assert run_shell(f"head -c 5 {name}; ls marker").stdout == "latermarker\n"


def test_no_late_write_follows_a_refused_write_to_a_mapping(start_open_file_writer, run_shell, tmp_path):
    """The writer sees no error, so its marker would vouch for data that is absent."""
    os.mkfifo(tmp_path / "pause")
    pid = start_open_file_writer("mapping", "signal", create_pinch_command(lock_timeout_seconds="0"))
    run_shell(f"echo > {tmp_path}/resume; until [ -e {tmp_path}/written ]; do sleep 0.05; done")
    wait_until(lambda: not is_locked(tmp_path / "output"))
    (tmp_path / "pause").write_text("")
    wait_until(lambda: read_start_time(pid) is None and not is_locked(tmp_path / "output"))
    assert run_shell("cat result; [ ! -e marker ]").stdout == "early"


def test_failed_run_kills_a_writer_whose_mapping_is_dirty(cluster, label, tmp_path):
    """The writer's exit waits for its writeback, which must not wait for the launcher."""
    code = """
import mmap, os, shlex, sys
descriptor = os.open(os.environ["PINCH_DATA"] + "/large", os.O_RDWR)
mapping = mmap.mmap(descriptor, 5)
mapping[0] = 0
if not os.fork():
    os.closerange(0, 3)
    while True:
        mapping[0] = 1
os.system(shlex.join(sys.argv[1:]))
"""
    refused_run = [*PINCH_COMMAND, "run", label, "--cache-budget", "1000TiB", "true"]
    options = ["--output-directory", tmp_path / "output", "--", sys.executable, "-c", code, *refused_run]
    command = [*create_pinch_command(lock_timeout_seconds="inf"), "run", label, *options]
    assert (
        subprocess.run(command, env=cluster.environment, timeout=TIMEOUT_SECONDS, check=False).returncode
        == 69
    )


@pytest.mark.parametrize("has_written", [False, True])
def test_no_late_write_follows_a_failed_read_through_a_handle(
    cluster, label, run_shell, tmp_path, has_written
):
    (tmp_path / "step.py").write_text(f"""
import os, pinch
file = pinch.open("{label}").open("large")
open("{tmp_path}/ready", "w").close()
open("{tmp_path}/resume").read()
if {has_written}:
    result = open("result", "wb", buffering=0)
    result.write(b"first row")
try:
    content = file.read()
except Exception:
    open("{tmp_path}/swallowed", "w").close()
    content = b"fill values"
if not {has_written}:
    open("result", "wb", buffering=0).write(content)
""")
    for name in ("ready", "resume"):
        os.mkfifo(tmp_path / name)
    step = f"{sys.executable} {tmp_path}/step.py &> /dev/null & echo $!"
    pid = int(run_shell(f"echo early > early; {step}; cat {tmp_path}/ready").stdout)
    (tmp_path / "resume").write_text("")
    wait_until(lambda: read_start_time(pid) is None and not is_locked(tmp_path / "output"))
    assert (tmp_path / "swallowed").exists()
    assert run_shell("cat early; [ ! -e result ]").stdout == "early\n"


@pytest.mark.parametrize("size", [1, 10_000])
def test_background_process_reads_an_open_file_that_was_changed_and_deleted(run_shell, tmp_path, size):
    os.mkfifo(resume := tmp_path / "resume")
    reader = f"(read line < {resume}; cat <&3 > {tmp_path}/content) &> /dev/null & echo $!"
    change = f"head -c {size} /dev/zero | dd of=large conv=notrunc; rm large"
    pid = int(run_shell(f"exec 3< large; {reader}; {change}").stdout)
    resume.write_text("\n")
    wait_until(lambda: read_start_time(pid) is None)
    assert (tmp_path / "content").read_bytes() == bytes(size).ljust(10_000, b"l")


def test_late_writes_of_a_killed_server_are_moved_aside(cluster, run_shell, tmp_path):
    """The kill also drops dirty pages, for which a late marker may vouch."""
    os.mkfifo(resume := tmp_path / "resume")
    writer = f"(read line < {resume}; exec 3> marker; touch {tmp_path}/written; read line < {resume})"
    script = f"echo early > early; {writer} &> /dev/null & echo $! $(cat /proc/$PPID/task/$PPID/children)"
    pid, _, server_pid, *_ = map(int, run_shell(script).stdout.split())
    resume.write_text("\n")
    wait_until((tmp_path / "written").exists)
    for killed_pid in (server_pid, pid):
        os.kill(killed_pid, signal.SIGKILL)
    wait_until(lambda: not is_locked(tmp_path / "output"))
    result = cluster.run_pinch("save", tmp_path / "output", "late-result", check=False)
    assert result.returncode == 2 and "--output-directory DIRECTORY true" in result.stderr
    assert run_shell("cat early; [ ! -e marker ]").stdout == "early\n"
    assert list(tmp_path.glob("output/.pinch-overlay/failed-*/marker"))
    cluster.run_pinch("save", tmp_path / "output", "late-result")
    assert cluster.read_files("late-result") == {"early": b"early\n"}


def test_no_late_write_follows_a_refused_late_open(label, start_late_writer, tmp_path):
    (tmp_path / "step.py").write_text(f"""
import pinch
from pinch.common.errors import AdmissionError
try:
    pinch.open("{label}", cache_budget="1KiB")
except AdmissionError:
    open("{tmp_path}/swallowed", "w").close()
    open("result", "w").close()
""")
    start_late_writer("echo early > early", f"{sys.executable} {tmp_path}/step.py")()
    assert (tmp_path / "swallowed").exists() and not (tmp_path / "output/result").exists()


@pytest.mark.parametrize("has_other_refusal", [False, True])
def test_late_write_follows_a_handled_refusal(label, start_late_writer, tmp_path, has_other_refusal):
    (tmp_path / "refused.py").write_text(f"""
import contextlib, pinch
with contextlib.suppress(pinch.AdmissionError):
    pinch.open("{label}", cache_budget="1KiB")
""")
    (tmp_path / "step.py").write_text(f"""
import runpy, subprocess, sys, pinch
if {has_other_refusal}:
    subprocess.run([sys.executable, "{tmp_path}/refused.py"])
runpy.run_path("{tmp_path}/refused.py")
pinch.open("{label}", cache_budget="64MiB")
open("{tmp_path}/opened", "w").close()
open("result", "w").close()
""")
    start_late_writer("echo early > early", f"{sys.executable} {tmp_path}/step.py")()
    assert (tmp_path / "opened").exists()
    assert (tmp_path / "output/result").exists() != has_other_refusal


def test_no_late_write_follows_a_failure_of_a_handle_that_is_opened_late(label, start_late_writer, tmp_path):
    (tmp_path / "step.py").write_text(f"""
import pinch
from pinch.common.errors import UnavailableError
from pinch.worker.client.failures import fail_run
pinch.open("{label}").open("large").read()
fail_run(UnavailableError("a chunk is lost"))
open("{tmp_path}/swallowed", "w").close()
open("result", "w").close()
""")
    start_late_writer("echo early > early", f"{sys.executable} {tmp_path}/step.py")()
    assert (tmp_path / "swallowed").exists() and not (tmp_path / "output/result").exists()


def test_refusal_names_the_logger_of_a_failed_run(run_shell, tmp_path):
    for name in ("resume", "written", "stop"):
        os.mkfifo(tmp_path / name)
    reader = f"(exec cat {tmp_path}/stop 3< value) &> /dev/null &"
    logger = f"cat {tmp_path}/resume; echo > {tmp_path}/written; read line < {tmp_path}/stop"
    first = run_shell(f"{reader} exec 3> log; ({logger}) >&3 2>&3 & echo $!; kill $$", check=False)
    pid = int(first.stdout)
    (tmp_path / "resume").write_text("line")
    (tmp_path / "written").read_text()
    try:
        result = run_shell("true", check=False)
        assert result.returncode == 2
        assert f": {pid} (bash). " in result.stderr and f"`kill {pid}`" in result.stderr
        os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not is_locked(tmp_path / "output"))
        assert run_shell("cat log").stdout == "line"
    finally:
        (tmp_path / "stop").write_text("")


def test_refusal_omits_the_writer_of_a_deleted_local_file_at_the_mount_s_path(cluster, label, tmp_path):
    for name in ("resume", "written", "stop"):
        os.mkfifo(tmp_path / name)
    (data := tmp_path / "data").mkdir()
    run = ["run", label, "--mount-path", data, "--output-directory", tmp_path / "output"]
    logger = f"cat {tmp_path}/resume; echo > {tmp_path}/written; read line < {tmp_path}/stop"
    with open(data / "local", "w"):
        (data / "local").unlink()
        script = f"exec 3> {data}/log; ({logger}) >&3 2>&3 & echo $!; kill $$"
        pid = int(cluster.run_pinch(*run, "bash", "-c", script, check=False).stdout)
        (tmp_path / "resume").write_text("line")
        (tmp_path / "written").read_text()
        result = cluster.run_pinch(*run[:2], *run[4:], "true", check=False)
    (tmp_path / "stop").write_text("")
    assert f"`kill {pid}`" in result.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the open file may be an unfinished result")
def test_retry_starts_beside_the_logger_of_a_failed_run(run_shell, tmp_path):
    for name in ("resume", "written", "stop"):
        os.mkfifo(tmp_path / name)
    logger = f"cat {tmp_path}/resume; echo > {tmp_path}/written; cat {tmp_path}/stop"
    run_shell(f"exec 3> log; ({logger}) >&3 2>&3 & kill $$", check=False)
    (tmp_path / "resume").write_text("line")
    (tmp_path / "written").read_text()
    status = run_shell("true", check=False).returncode
    (tmp_path / "stop").write_text("")
    assert status == 0


# Between the final writeback and the close, the server resumes the worker until its marker is done or waits.
PAUSED_WRITEBACK = """
import os, runpy, threading
from pinch.worker.mount.server import FuseServer
invalidate_open_files = FuseServer.invalidate_open_files
def pause_after_writeback(server):
    invalidate_open_files(server)
    if not os.path.exists("paused"):
        open("paused", "w").close()
        wait, is_waiting = server._writeback_end.wait, threading.Event()
        server._writeback_end.wait = lambda timeout: is_waiting.set() or wait()
        open("resume", "w").close()
        while not (os.path.exists("marked") or is_waiting.wait(0.01)):
            pass
FuseServer.invalidate_open_files = pause_after_writeback
runpy.run_module("pinch", run_name="__main__")
"""
MAPPED_WRITER = """
import mmap, os, signal, sys
data = os.environ["PINCH_DATA"]
os.ftruncate(descriptor := os.open(f"{data}/rows", os.O_RDWR | os.O_CREAT), 1)
rows, progress = mmap.mmap(descriptor, 1), open(f"{data}/progress", "wb", buffering=0)
if pid := os.fork():
    print(pid, open(f"/proc/{os.getppid()}/task/{os.getppid()}/children").read(), flush=True)
    os.kill(os.getpid(), signal.SIGTERM)
open("resume").read()
rows[0] = ord("1")
if sys.argv[1] == "new file":
    progress = open(f"{data}/marker", "wb", buffering=0)
progress.write(b"done")
open("marked", "w").close()
signal.pause()
"""


@pytest.mark.parametrize(
    "marker_kind",
    [
        "new file",
        pytest.param(
            "open file",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="a WRITE is not delayed"),
        ),
    ],
)
def test_output_at_the_run_s_end_has_no_marker_without_its_mapped_row(
    cluster, label, run_shell, tmp_path, marker_kind
):
    os.mkfifo(tmp_path / "resume")
    run = ["run", label, "--output-directory", "output", sys.executable, "-c", MAPPED_WRITER, marker_kind]
    with open(tmp_path / "pids", "w") as file:
        command = [sys.executable, "-c", DELAYED_WRITEBACK + PAUSED_WRITEBACK, *run]
        options = {"env": cluster.environment, "cwd": tmp_path, "timeout": TIMEOUT_SECONDS}
        subprocess.run(command, stdout=file, stderr=subprocess.DEVNULL, check=False, **options)
    pid, _, server_pid, *_ = map(int, (tmp_path / "pids").read_text().split())
    wait_until((tmp_path / "marked").exists)
    for killed_pid in (server_pid, pid):
        os.kill(killed_pid, signal.SIGKILL)
    wait_until(lambda: not is_locked(tmp_path / "output"))
    result = run_shell("cat rows progress; [ ! -e marker ] || cat marker")
    assert result.stdout in ("\0", "1", "1done")
