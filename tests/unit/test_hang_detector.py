"""Only a process that is stopped, deadlocked or spinning is killed. Each check stands for one second."""

import contextlib
import fcntl
import os
import pty
import signal
import subprocess
import sys
import termios

import psutil
import pytest

from pinch.common.system.procfs import read_process_file, read_thread_state
from pinch.worker.run import hang_detector, spin_meter
from pinch.worker.run.hang_detector import HangDetector
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

DEADLOCK = "import threading; threading.Event().wait()"
LONGEST_TIMEOUT_SECONDS = 300


@pytest.fixture
def notices(monkeypatch):
    texts = []
    monkeypatch.setattr(hang_detector, "print_notice", texts.append)
    return texts


def wait_for_state(process, state):
    """A process gets its wait channel only after its last context switch."""
    pid = process.pid
    wait_until(lambda: read_thread_state(pid) == state and read_process_file(pid, "wchan") != b"0")


@contextlib.contextmanager
def start_sleeping_process(code, *arguments):
    command = [sys.executable, "-c", f"import os, sys; print(flush=True); {code}", *map(str, arguments)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            process.stdout.readline()
            wait_for_state(process, b"S")
            yield process
        finally:
            process.kill()


def create_detector(process, role):
    return HangDetector(process.pid, [], 30) if role == "agent" else HangDetector(0, [process.pid], 30)


def run_checks(detector, count):
    for _ in range(count):
        detector.check_processes()


def assert_never_killed(process, role, notices):
    detector = create_detector(process, role)
    detector.record_signal()
    run_checks(detector, 2 * LONGEST_TIMEOUT_SECONDS)
    assert not notices
    assert process.poll() is None


@contextlib.contextmanager
def block_standard_error(kind):
    read_end, write_end = pty.openpty() if kind == "terminal" else os.pipe()
    if kind == "terminal":
        termios.tcflow(write_end, termios.TCOOFF)
    else:
        os.write(write_end, bytes(fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ)))
    original_descriptor = os.dup(2)
    os.dup2(write_end, 2)
    try:
        yield
    finally:
        os.dup2(original_descriptor, 2)
        for descriptor in (original_descriptor, read_end, write_end):
            os.close(descriptor)


@pytest.mark.parametrize("role", ["agent", "mount server"])
@pytest.mark.parametrize("kind", ["terminal", "pipe"])
def test_blocked_write_to_standard_error_is_no_hang(role, kind, notices):
    with block_standard_error(kind), start_sleeping_process("os.write(2, b'notice')") as process:
        assert_never_killed(process, role, notices)


def test_stopped_process_is_killed_while_standard_error_is_blocked(notices):
    with block_standard_error("pipe"), start_sleeping_process(DEADLOCK) as process:
        process.send_signal(signal.SIGSTOP)
        wait_for_state(process, b"T")
        run_checks(create_detector(process, "mount server"), 40)
        assert process.wait(TIMEOUT_SECONDS) == -signal.SIGKILL


@pytest.mark.parametrize("role", ["agent", "mount server"])
def test_wait_for_a_file_lock_is_no_hang(role, tmp_path, notices):
    with open(tmp_path / "lock", "w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        code = "import fcntl; fcntl.flock(open(sys.argv[1]), fcntl.LOCK_EX)"
        with start_sleeping_process(code, file.name) as process:
            assert_never_killed(process, role, notices)


@pytest.mark.parametrize(
    ("wait_channel", "is_killed"),
    [(b"request_wait_answer", False), (b"fuse_dev_do_read", True), (b"0", True)],
)
def test_wait_for_a_fuse_reply_is_no_hang(monkeypatch, notices, wait_channel, is_killed):
    monkeypatch.setattr(
        hang_detector,
        "read_process_file",
        lambda pid, name: wait_channel if name == "wchan" else read_process_file(pid, name),
    )
    with start_sleeping_process(DEADLOCK) as process:
        run_checks(create_detector(process, "mount server"), 2 * LONGEST_TIMEOUT_SECONDS)
        assert bool(notices) == is_killed


@pytest.mark.parametrize(("role", "timeout_seconds"), [("agent", 10), ("mount server", 100)])
def test_signal_shortens_the_timeout_of_a_deadlock(role, timeout_seconds, notices):
    with start_sleeping_process(DEADLOCK) as process:
        detector = create_detector(process, role)
        detector.record_signal()
        run_checks(detector, timeout_seconds + 5)
        assert notices[0] == f"the {role} was killed after hanging for {timeout_seconds} s"


def test_signal_does_not_shorten_the_timeout_of_a_later_hang(notices):
    with start_sleeping_process(DEADLOCK) as process:
        detector = create_detector(process, "agent")
        detector.record_signal()
        for _ in range(10):  # Each stop is a context switch, which counts as progress.
            for number, state in (signal.SIGSTOP, b"T"), (signal.SIGCONT, b"S"):
                process.send_signal(number)
                wait_for_state(process, state)
            run_checks(detector, 1)
        run_checks(detector, 40)
        assert notices[0] == "the agent was killed after hanging for 30 s"


@contextlib.contextmanager
def start_busy_process(code, monkeypatch):
    """Each tick of its CPU time stands for ten seconds."""
    monkeypatch.setattr(spin_meter, "TICKS_PER_SECOND", 0.1)
    command = [sys.executable, "-c", f"import os, threading, time; print(flush=True)\n{code}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            process.stdout.readline()
            yield process
        finally:
            process.kill()


def wait_for_user_time(process, seconds):
    get_times = psutil.Process(process.pid).cpu_times
    end_seconds = get_times().user + seconds
    wait_until(lambda: get_times().user >= end_seconds)


@pytest.mark.parametrize(
    ("role", "code"),
    [
        ("agent", "while True: pass"),
        ("mount server", "while True: pass"),
        ("mount server", "threading.Thread(target=threading.Event().wait).start()\nwhile True: pass"),
        (
            "mount server",
            "threading.Thread(target=exec, args=['while True: pass', {}]).start()\n"
            "while True: time.sleep(0.2); open('/proc/self/stat').read()",
        ),
    ],
    ids=["spinning agent", "spinning server", "partly deadlocked server", "spinning request"],
)
def test_hung_process_with_a_running_thread_is_killed(role, code, notices, monkeypatch):
    with start_busy_process(code, monkeypatch) as process:
        detector = create_detector(process, role)
        wait_until(lambda: run_checks(detector, 1) or notices)
        assert process.wait(TIMEOUT_SECONDS) == -signal.SIGKILL


@pytest.mark.parametrize(
    ("role", "statement"),
    [
        ("agent", "os.read(descriptor, 1)"),
        ("mount server", "os.write(descriptor, b'reply')"),
        ("mount server", "[os.stat('/proc/self/fd/0') for _ in range(1000)]"),
    ],
)
def test_saturated_process_that_does_io_is_no_hang(role, statement, notices, monkeypatch):
    code = f"descriptor = os.open(os.devnull, os.O_RDWR)\nwhile True: sum(range(10_000)); {statement}"
    with start_busy_process(code, monkeypatch) as process:
        detector = create_detector(process, role)
        for _ in range(3):
            wait_for_user_time(process, 0.4)
            run_checks(detector, 1)
    assert not notices


def test_runnable_process_that_gets_no_cpu_time_is_no_hang(notices, monkeypatch):
    monkeypatch.setattr(hang_detector, "read_thread_state", lambda thread_id: b"R")
    with start_sleeping_process(DEADLOCK) as process:
        assert_never_killed(process, "agent", notices)
