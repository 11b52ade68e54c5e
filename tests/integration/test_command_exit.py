"""A signal after a command's result."""

import signal
import subprocess
import sys

import pytest

PROGRAM = """
import atexit, signal, sys
from pinch.cli import main
from pinch.common.system.interruption import interrupt_on_sigterm

signal.signal(signal.SIGINT, signal.default_int_handler)
interrupt_on_sigterm()
number = int(sys.argv.pop())
atexit.register(lambda: signal.raise_signal(number))
main()
"""


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_signal_during_the_exit_handlers_prints_no_traceback(number):
    command = [sys.executable, "-c", PROGRAM, "--version", str(int(number))]
    result = subprocess.run(command, capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (-number, "") and "version" in result.stdout
