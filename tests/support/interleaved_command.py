"""Runs `pinch ARGUMENT...`, and a shell command when its publish first reaches a step.

Usage: python -m tests.support.interleaved_command STEP COMMAND ARGUMENT...
STEP is one that a publish reports, or "printing", which follows the commit. $PPID is the publisher.
"""

import contextlib
import runpy
import subprocess
import sys

from pinch.cli import _publishing

if __name__ == "__main__":
    pending_commands = {sys.argv.pop(1): sys.argv.pop(1)}

    def report_step(step, *_):
        if command := pending_commands.pop(step, None):
            subprocess.run(command, shell=True, check=True, stdout=sys.stderr)

    _publishing.show_progress = lambda: contextlib.nullcontext(report_step)
    _publishing.print_skipped_paths = lambda _: report_step("printing")
    runpy.run_module("pinch", run_name="__main__")
