"""The history has a script's real exit status, also if the interpreter fails after the exit handlers."""

import json
import signal
import subprocess
import sys

import pytest

from tests.support.runs import write_script
from tests.support.waiting import TIMEOUT_SECONDS

FINALIZER = "class Finalizer:\n    __del__ = staticmethod({})\nfinalizer = Finalizer()"


def run_and_get_record(cluster, directory, code, stdout, preamble="import os, pinch\npinch.open(LABEL)"):
    label = cluster.publish_files({"number": b"1"}).label
    script = write_script(directory, f"LABEL = {label!r}\n{preamble}\n{code}")
    environment = {key: value for key, value in cluster.environment.items() if key != "PYTHONUNBUFFERED"}
    result = subprocess.run(
        [sys.executable, script],
        env=environment,
        cwd=directory,
        stdout=stdout,
        stderr=subprocess.PIPE,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )
    (run,) = (
        run for run in json.loads(cluster.run_pinch("runs", "--json").stdout) if run["version"] == label
    )
    return result, run


@pytest.mark.parametrize("size", [10, 6000])
def test_failed_flush_of_standard_output_fails_the_run(cluster, tmp_path, size):
    """After the larger write has failed, a second flush would succeed."""
    code = "file = open('unclosed', 'w'); file.write('text')\n"
    code += f"import atexit; atexit.register(print, 'x' * {size})"
    with open("/dev/full", "w") as stdout:
        result, run = run_and_get_record(cluster, tmp_path, code, stdout)
    assert result.returncode == 120 and "No space left" in result.stderr, result.stderr
    assert (run["status"], run["exit_status"]) == ("failed", 120)
    assert (tmp_path / "unclosed").read_text() == "text"


@pytest.mark.parametrize("code", ["import sys; sys.stdout.close()", "import sys; sys.stdout = None"])
def test_script_without_standard_output_succeeds(cluster, tmp_path, code):
    result, run = run_and_get_record(cluster, tmp_path, code, subprocess.DEVNULL)
    assert (result.returncode, run["status"]) == (0, "succeeded"), result.stderr


@pytest.mark.parametrize(
    ("code", "exit_status"),
    [
        (FINALIZER.format("os.abort"), -signal.SIGABRT),
        (FINALIZER.format("lambda exit=os._exit: exit(3)"), 3),
        (FINALIZER.format("lambda exit=os._exit, open=open, path=__file__: [open(path), exit(3)]"), 3),
        ("import ctypes; libc = ctypes.CDLL(None); libc.on_exit(libc.abort, None)", -signal.SIGABRT),
    ],
)
def test_crash_after_the_exit_handlers_is_not_recorded_as_a_success(cluster, tmp_path, code, exit_status):
    result, run = run_and_get_record(cluster, tmp_path, code, subprocess.DEVNULL)
    assert (result.returncode, run["status"]) == (exit_status, "unknown"), result.stderr
    result = cluster.run_pinch("save", run["run_id"], "results", "--from", tmp_path, check=False)
    assert result.returncode == 2 and "exit status is unknown" in result.stderr, result.stderr


@pytest.mark.parametrize(
    ("code", "exit_status"),
    [
        ("def main():\n read()\n try: sys.exit(0)\n except SystemExit: pass\n exit(3)\nmain()", 3),
        ("sys.exit(read())", 0),
        ("read(); raise SystemExit(0)", 0),
        ("read(); raise SystemExit(256 + 7)", 7),
    ],
)
def test_history_has_the_real_exit_status(cluster, tmp_path, code, exit_status):
    """fsspec imports pinch during `read`, after `sys.exit(read())` has looked up `sys.exit`."""
    preamble = "import sys, fsspec\ndef read(): fsspec.open(f'pinch://{LABEL}/number').open().read()"
    result, run = run_and_get_record(cluster, tmp_path, code, subprocess.DEVNULL, preamble)
    assert (result.returncode, run["exit_status"]) == (exit_status, exit_status), result.stderr
    assert run["status"] == ("failed" if exit_status else "succeeded")
