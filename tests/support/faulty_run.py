"""Runs `pinch run ARGUMENT...`, and injects a fault before one step of the run's end.

Usage: python -m tests.support.faulty_run STEP FAULT run ARGUMENT...
STEP is a key of STEPS. FAULT is the name of a signal for the launcher, or "error" for ENOSPC in that step.
"""

import errno
import os
import pkgutil
import runpy
import signal
import sys

# In their order. Each has the function that starts it, and a function that can fail in it.
STEPS = {
    "unmount": ("pinch.worker.run.mounts:RunMounts.detach", None),
    "inputs": (
        "pinch.worker.run.mounts:RunMounts.prepare_end",
        "pinch.worker.outputs.directory:OutputDirectory._save_inputs",
    ),
    "hashing": (
        "pinch.worker.outputs.results:ResultsDirectory.prepare_records",
        "pinch.worker.outputs.record:describe_files",
    ),
    "upload": ("pinch.tools.studies.upload:upload_results", "pinch.tools.studies.upload:upload_results"),
    "report": ("pinch.cli._run_report:RunReporter.write_report", None),
    "record": (
        "pinch.worker.outputs.results:ResultsDirectory.commit_record",
        "pinch.worker.outputs.results:commit_pending_record",
    ),
    "acceptance": (
        "pinch.worker.outputs.directory:OutputDirectory.accept_writes",
        "pinch.worker.outputs.snapshot:delete_snapshot",
    ),
    "exit": ("pinch.cli._run_report:RunReporter.add_to_history", None),
}


def inject_fault(step, fault):
    launcher_pid, path = os.getpid(), STEPS[step][fault == "error"]
    function, (module_name, _, name) = pkgutil.resolve_name(path), path.partition(":")
    class_name, _, name = name.rpartition(".")

    def call_after_fault(*arguments):
        if fault == "error":
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        os.kill(launcher_pid, signal.Signals[fault])
        while step == "upload":  # It lasts until another thread has ended the attempt.
            signal.pause()
        return function(*arguments)

    setattr(pkgutil.resolve_name(f"{module_name}:{class_name}"), name, call_after_fault)


if __name__ == "__main__":
    inject_fault(sys.argv.pop(1), sys.argv.pop(1))
    runpy.run_module("pinch", run_name="__main__")
