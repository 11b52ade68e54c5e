"""The history has a script's real exit status, also if the interpreter fails after the exit handlers."""

import json
import signal
import subprocess
import sys

import pytest

from tests.support.runs import write_script
from tests.support.waiting import TIMEOUT_SECONDS


def run_and_get_record(cluster, directory, code, stdout):
    label = cluster.publish_files({"number": b"1"}).label
    script = write_script(directory, f"import os, pinch\npinch.open({label!r})\n{code}")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a process's parent gets its exit status")
def test_crash_in_a_finalizer_fails_the_run(cluster, tmp_path):
    code = "class Finalizer:\n    __del__ = staticmethod(os.abort)\nfinalizer = Finalizer()"
    result, run = run_and_get_record(cluster, tmp_path, code, subprocess.DEVNULL)
    if result.returncode != -signal.SIGABRT:
        pytest.fail(f"the script did not crash: {result}")
    assert run["status"] != "succeeded"
