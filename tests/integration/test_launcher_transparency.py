"""The analysis gets the environment and the signals that it would get without Pinch."""

import contextlib
import fcntl
import json
import os
import pty
import select
import shlex
import signal
import subprocess
import sys
import termios

import pytest

from tests.support.cluster import PINCH_COMMAND, create_dataset_name
from tests.support.jobs import PINCH, run_job
from tests.support.trees import create_random_bytes
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

# Arguments: a file that shows that it has started, and whether it leaves the launcher's process group.
WAIT_FOR_SIGNAL = f"""
import os, signal, sys
signals = {{signal.SIGINT, signal.SIGHUP, signal.SIGALRM}}
signal.pthread_sigmask(signal.SIG_BLOCK, signals)
if sys.argv[2] == "True":
    os.setpgid(0, 0)
open(sys.argv[1], "w").close()
sys.exit(signal.sigtimedwait(signals, {TIMEOUT_SECONDS / 2}).si_signo + 10)
"""


@pytest.fixture(scope="module")
def label(cluster):
    return cluster.publish_files({"value": b"1"}).label


@pytest.mark.parametrize("variables", [{}, {"LANG": "C"}, {"LC_CTYPE": "POSIX"}, {"LC_CTYPE": "C.UTF-8"}])
def test_locale_is_unchanged(cluster, label, variables):
    environment = {
        key: value for key, value in cluster.environment.items() if not key.startswith(("LC_", "LANG"))
    }
    command = [*PINCH_COMMAND, "run", label, "sh", "-c", "env | grep -E '^(LC_|LANG)'; true"]
    lines = subprocess.check_output(command, env=environment | variables, text=True).split()
    assert dict(line.split("=") for line in lines) == variables


@pytest.mark.parametrize("has_own_group", [False, True])
@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGHUP])
def test_terminal_signal_reaches_the_analysis(cluster, label, tmp_path, number, has_own_group):
    terminal, process_end = pty.openpty()
    analysis = [sys.executable, "-c", WAIT_FOR_SIGNAL, tmp_path / "started", str(has_own_group)]
    with (
        subprocess.Popen(
            [*PINCH_COMMAND, "run", label, *analysis],
            env=cluster.environment,
            stdin=process_end,
            start_new_session=True,
            preexec_fn=lambda: fcntl.ioctl(0, termios.TIOCSCTTY),
        ) as launcher,
        open(terminal, "wb", buffering=0) as keyboard,
    ):
        os.close(process_end)
        wait_until((tmp_path / "started").exists)
        keyboard.write(b"\x03") if number == signal.SIGINT else keyboard.close()
        assert launcher.wait(TIMEOUT_SECONDS) == number + 10


@contextlib.contextmanager
def start_job_control_shell(cluster, script):
    """Yield the shell, and the other end of its terminal."""
    terminal, process_end = pty.openpty()
    with (
        subprocess.Popen(
            ["timeout", "--foreground", "-sHUP", str(TIMEOUT_SECONDS), "bash", "-mc", script],
            env=cluster.environment,
            stdin=process_end,
            stdout=subprocess.PIPE,
            stderr=process_end,
            start_new_session=True,
            preexec_fn=lambda: fcntl.ioctl(0, termios.TIOCSCTTY),
        ) as shell,
        open(terminal, "wb", buffering=0) as keyboard,
    ):
        os.close(process_end)
        yield shell, keyboard


@pytest.mark.parametrize("option", ["", "--foreground"])
def test_command_in_its_own_process_group_reads_the_terminal(cluster, label, option):
    analysis = f"timeout {option} {TIMEOUT_SECONDS} sh -c 'echo; read answer; echo \"[$answer]\"'"
    with start_job_control_shell(cluster, f"{PINCH} run {label} -- {analysis}; echo $?") as (shell, keyboard):
        shell.stdout.readline()
        keyboard.write(b"yes\n")
        assert shell.communicate(timeout=TIMEOUT_SECONDS)[0] == b"[yes]\n0\n"


@pytest.mark.parametrize("prefix", ["", f"timeout {TIMEOUT_SECONDS}"])
def test_stopped_command_returns_the_prompt_and_continues(cluster, label, prefix):
    """The first stop is the command's own, and the second follows Ctrl-Z."""
    script = f"kill -STOP {'0' if prefix else '$$'}; read first; echo $first; read second; echo $second"
    job = f"{PINCH} run {label} -- {prefix} sh -c '{script}'"
    script = f"{job}; echo stopped; fg > /dev/null; echo stopped; fg > /dev/null; echo $?"
    with start_job_control_shell(cluster, script) as (shell, keyboard):
        for keys, expected in ((b"", b"stopped"), (b"a\n", b"a"), (b"\x1a", b"stopped"), (b"b\n", b"b")):
            keyboard.write(keys)
            assert select.select([shell.stdout], [], [], TIMEOUT_SECONDS)[0]
            assert shell.stdout.readline().strip() == expected
        assert shell.stdout.read() == b"0\n"


def test_caller_sees_the_streams_that_the_analysis_closes(cluster, label, tmp_path):
    os.mkfifo(tmp_path / "resume")
    command = [*PINCH_COMMAND, "run", label, "sh", "-c", f"exec <&- >&-; read line < {tmp_path}/resume"]
    pipes = dict.fromkeys(("stdin", "stdout"), subprocess.PIPE)
    with subprocess.Popen(command, env=cluster.environment, bufsize=0, **pipes) as process:
        try:
            assert select.select([process.stdout], [], [], TIMEOUT_SECONDS)[0] and not process.stdout.read()
            with pytest.raises(BrokenPipeError):
                process.stdin.write(b"1")
        finally:
            (tmp_path / "resume").write_text("\n")
    assert process.returncode == 0


def test_report_follows_a_closed_standard_output(cluster, label):
    result = cluster.run_pinch("run", label, "--report", "-", "sh", "-c", "exec >&-; sleep 1")
    assert json.loads(result.stdout)["exit_status"] == 0


def test_end_of_standard_output_follows_the_outcome(cluster, label, tmp_path):
    run = f"{PINCH} run {label} --report {tmp_path}/report true"
    subprocess.run(
        f"{run} | (cat; test -s {tmp_path}/report)", shell=True, env=cluster.environment, check=True
    )


def test_interrupt_ends_the_shell_script_of_a_user(cluster, label, on_node, job_directory):
    script = f"""setsid --wait env --default-signal=INT bash -c "
        pinch run {label} -- sh -c 'kill -INT 0'; echo continued" || true"""
    assert run_job(cluster, on_node, job_directory, "user", script).stdout == ""


def test_inherited_alarm_reaches_the_analysis(cluster, label, tmp_path):
    """The signal stays pending until the launcher waits for it."""

    def set_alarm():
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
        signal.setitimer(signal.ITIMER_REAL, 0.01)

    analysis = [sys.executable, "-c", WAIT_FOR_SIGNAL, tmp_path / "started", "False"]
    result = cluster.run_pinch("run", label, *analysis, check=False, preexec_fn=set_alarm)
    assert result.returncode == signal.SIGALRM + 10


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Python ignores SIGPIPE before Pinch starts")
def test_analysis_inherits_an_ignored_sigpipe(cluster, label):
    run = shlex.join([*PINCH_COMMAND, "run", label, "--", "sh", "-c", "kill -PIPE $$"])
    assert not subprocess.run(["sh", "-c", f"trap '' PIPE; {run}"], env=cluster.environment).returncode


@pytest.mark.parametrize("options", [[], ["--no-mount"]])
def test_analysis_has_the_process_state_of_a_direct_child(cluster, label, options):
    """The supervisor leaves no trace in the signals, descriptors, limits, session or process group."""
    script = """grep -E '^(SigBlk|SigIgn|NoNewPrivs|CapBnd|Umask|NSpgid|NSsid)' /proc/self/status
        ls /proc/self/fd; cat /proc/self/limits"""

    def prepare_process():
        signal.signal(signal.SIGHUP, signal.SIG_IGN)
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])

    command = ["sh", "-c", script]
    expected = subprocess.check_output(command, text=True, preexec_fn=prepare_process)
    assert cluster.run_pinch("run", label, *options, *command, preexec_fn=prepare_process).stdout == expected


@pytest.mark.parametrize("kind", ["full", "broken pipe"])
@pytest.mark.parametrize(("analysis", "expected_status"), [("true", 0), ("absent-program", 127)])
def test_unwritable_standard_error_changes_no_status(
    cluster, label, tmp_path, kind, analysis, expected_status
):
    read_end, write_end = os.pipe()
    os.close(read_end)
    with open("/dev/full", "wb") as full, open(write_end, "wb") as pipe:
        options = {"capture_output": False, "stderr": full if kind == "full" else pipe, "check": False}
        result = cluster.run_pinch("run", label, "--report", tmp_path / "report", analysis, **options)
    assert (
        result.returncode == json.loads((tmp_path / "report").read_text())["exit_status"] == expected_status
    )


def test_interrupt_ends_the_shell_script_that_has_started_the_run(cluster):
    label = cluster.publish_files({"value": b"1"}).label
    run = shlex.join([*PINCH_COMMAND, "run", label, "--", "sh", "-c", "echo started; exec cat"])
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    command = ["bash", "-c", f"{run}; echo continued"]
    with subprocess.Popen(command, env=cluster.environment, start_new_session=True, **pipes) as script:
        assert script.stdout.readline() == b"started\n"
        os.killpg(script.pid, signal.SIGINT)
        assert script.wait(TIMEOUT_SECONDS) == -signal.SIGINT
        assert script.stdout.read() == b""


def interrupt_script(cluster, command, wait_for_start, is_from_terminal=True):
    """Send SIGINT to a script's process group, and return its status, output and error output."""
    terminal, process_end = pty.openpty()
    with (
        subprocess.Popen(
            ["bash", "-c", f"{command}; echo continued $?"],
            env=cluster.environment,
            stdin=process_end,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            start_new_session=True,
            preexec_fn=lambda: fcntl.ioctl(0, termios.TIOCSCTTY),
        ) as script,
        open(terminal, "wb", buffering=0) as keyboard,
    ):
        os.close(process_end)
        wait_for_start(script)
        keyboard.write(b"\x03") if is_from_terminal else os.killpg(script.pid, signal.SIGINT)
        output, errors = script.communicate(timeout=TIMEOUT_SECONDS)
    return script.returncode, output, errors


@pytest.mark.parametrize("is_from_terminal", [True, False])
def test_terminal_interrupt_of_a_stalled_run_ends_the_shell_script(cluster, tmp_path, is_from_terminal):
    label = cluster.publish_files({"large": create_random_bytes(40 << 20, 1)}).label
    options = ["--max-fetch", "8MiB", "--report", str(tmp_path / "report")]
    # A fatal signal could withdraw the read before the launcher has failed it.
    script = """
import signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
try:
    open(sys.argv[1], "rb").read()
finally:
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGINT])
"""
    command = shlex.join(
        [*PINCH_COMMAND, "run", label, *options, sys.executable, "-c", script, "{data}/large"]
    )

    def wait_for_stall(script):
        assert any(b"pinch limit" in line for line in script.stderr)

    status, output, _ = interrupt_script(cluster, command, wait_for_stall, is_from_terminal)
    assert (status, output) == ((-signal.SIGINT, b"") if is_from_terminal else (0, b"continued 69\n"))
    assert json.loads((tmp_path / "report").read_text())["exit_status"] == 69


BLOCKED_UPLOAD = """import runpy, signal, sys, pinch.tools.studies.upload as module
module.upload_results = lambda *_: (print("the upload waits", file=sys.stderr, flush=True), signal.pause())
runpy.run_module("pinch", run_name="__main__")"""


@pytest.mark.parametrize("script", ["true", "sleep 999 &"], ids=["upload", "wait for a job"])
def test_terminal_interrupt_after_the_command_s_exit_ends_the_shell_script(cluster, label, tmp_path, script):
    options = ["--study", create_dataset_name(), "--task", "a", "--report", str(tmp_path / "report")]
    command = shlex.join([sys.executable, "-c", BLOCKED_UPLOAD, "run", label, *options, "sh", "-c", script])

    def wait_for_notice(script):
        assert any(b" waits" in line for line in script.stderr)

    assert interrupt_script(cluster, command, wait_for_notice)[:2] == (-signal.SIGINT, b"")
    assert json.loads((tmp_path / "report").read_text())["exit_status"] == 74


def test_interrupt_of_another_command_ends_the_shell_script(cluster):
    label = cluster.publish_files({"large": create_random_bytes(4 << 20, 2)}).label
    command = shlex.join([*PINCH_COMMAND, "cat", label, "large"])
    status, output, errors = interrupt_script(cluster, command, lambda script: script.stdout.read(1))
    assert status == -signal.SIGINT and b"continued" not in output
    assert b"Aborted!" in errors and b"Traceback" not in errors
