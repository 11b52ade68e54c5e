"""Ctrl-C ends `pinch run` at any point of its start."""

import signal
import subprocess
import sys

import pytest

from tests.support.waiting import TIMEOUT_SECONDS

# Python ignores a KeyboardInterrupt in a finalizer, such as those that its imports run.
INTERRUPT_IN_FINALIZER = """
import os, runpy, signal, sys
signal.signal(signal.SIGINT, signal.default_int_handler)
launcher_pid, module_name = os.getpid(), sys.argv.pop(1)

class Interrupter:
    def __del__(self):
        signal.raise_signal(signal.SIGINT)

def interrupt_import(event, arguments):
    if event == "import" and arguments[0] == module_name and os.getpid() == launcher_pid:
        Interrupter()

sys.addaudithook(interrupt_import)
runpy.run_module("pinch", run_name="__main__")
"""


@pytest.mark.parametrize("module_name", ["msgspec", "click"])
def test_interrupt_during_an_import_ends_the_run(cluster, module_name):
    version = cluster.publish_files({"file": b"content"})
    command = [sys.executable, "-c", INTERRUPT_IN_FINALIZER, module_name, "run", version.label, "echo", "ran"]
    result = subprocess.run(command, env=cluster.environment, capture_output=True, timeout=TIMEOUT_SECONDS)
    assert (result.returncode, result.stdout, result.stderr) == (-signal.SIGINT, b"", b"")
