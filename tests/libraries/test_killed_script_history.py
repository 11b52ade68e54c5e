"""A script that ends without its exit handlers enters the history once, like one that ends normally."""

import json

import pytest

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
        ("pass", "succeeded"),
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
    run_script(cluster, SCRIPT, tmp_path, label, first_reader, ending)
    runs = json.loads(cluster.run_pinch("runs", "--json").stdout)
    assert [(run["version"], run["status"], run["bytes_read"]) for run in runs] == [
        (label, expected_status, 3)
    ]
