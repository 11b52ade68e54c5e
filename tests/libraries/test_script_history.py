"""A script without a launcher has one summary and one history record, however it ends."""

import json
import subprocess
import sys

import pytest

from pinch.worker.reports.history import iterate_runs
from tests.support.runs import run_script

SCRIPT = """
import os, signal, sys, pinch
def read_file():
    pinch.open(sys.argv[1]).open("value").read()
if sys.argv[2] == "main":
    read_file()
elif os.fork():
    os.wait()
else:
    read_file()
    os._exit(0)
exec(sys.argv[3])
"""


@pytest.mark.parametrize("first_reader", ["main", "worker"])
@pytest.mark.parametrize(
    "ending, expected_status",
    [
        ("pass", "unknown"),
        ("sys.exit(3)", "unknown"),
        ("sys.stdout.close()", "unknown"),
        ("os.kill(os.getpid(), signal.SIGTERM)", "unknown"),
        ("os.kill(os.getpid(), signal.SIGKILL)", "unknown"),
        ("os._exit(0)", "unknown"),
    ],
)
def test_script_enters_the_history_once(
    cluster, tmp_path, monkeypatch, first_reader, ending, expected_status
):
    """`run_script` waits for the end of standard error, which the agent holds until it exits."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    label = cluster.publish_files({"value": b"one"}).label
    assert run_script(cluster, SCRIPT, tmp_path, label, first_reader, ending).stderr.count(": fetched") == 1
    runs = json.loads(cluster.run_pinch("runs", "--json").stdout)
    assert [(run["version"], run["status"], run["bytes_read"]) for run in runs] == [
        (label, expected_status, 3)
    ]


@pytest.mark.parametrize(
    "code, status, exit_status",
    [
        ("pinch.open(LABEL)", "unknown", 0),
        ("pinch.open(LABEL); raise ValueError", "failed", 1),
        ("pinch.open(LABEL, max_fetch='100kB', stall_timeout=0.1).open('data').read()", "unavailable", 69),
    ],
)
def test_record_is_written_before_the_script_exits(cluster, tmp_path, monkeypatch, code, status, exit_status):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    label = cluster.publish_files({"data": bytes(1_000_000)}).label
    command = [sys.executable, "-c", f"import pinch; LABEL = {label!r}; {code}"]
    assert subprocess.run(command, env=cluster.environment).returncode == exit_status
    (run,) = iterate_runs()
    assert (run.version, run.status, run.exit_status) == (label, status, exit_status)
