"""Runs Python code as an analysis."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import textwrap
import weakref
from dataclasses import dataclass
from pathlib import Path

import psutil

from pinch.worker.mount.mountpoint import detach_mount, list_mounts
from tests.support.cluster import PINCH_COMMAND
from tests.support.waiting import TIMEOUT_SECONDS


@dataclass
class Outcome:
    exit_status: int
    stdout: str
    stderr: str
    report: dict


class Analysis:
    """A script under `pinch run`, with private temporary and cache directories."""

    def __init__(
        self, cluster, reference, code, directory, options=(), arguments=(), prefix=(), variables=None
    ):
        self.directory = Path(directory)
        # Below tmp_path, the paths of multiprocessing's sockets would be too long.
        self.temporary_directory = Path(tempfile.mkdtemp(prefix="pinch-test-"))
        weakref.finalize(self, remove_temporary_directory, self.temporary_directory)
        self.report_file = self.directory / "report.json"
        script = write_script(self.directory, code)
        command = [*prefix, *PINCH_COMMAND, "run", reference, "--report", self.report_file, *options, "--"]
        environment = cluster.environment | dict.fromkeys(
            ("TMPDIR", "PINCH_CACHE_DIR"), str(self.temporary_directory)
        )
        self.process = subprocess.Popen(
            list(map(str, [*command, sys.executable, script, *arguments])),
            env=environment | (variables or {}),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            start_new_session=True,
        )

    def get_children(self):
        """Return the agent, the mount servers (if any) and the analysis, in that order."""
        children = list_child_processes(self.process.pid)
        if children and is_supervisor(children[-1]):
            children += list_child_processes(children.pop().pid)[:1]
        return children

    def get_supervisor(self):
        (supervisor,) = filter(is_supervisor, list_child_processes(self.process.pid))
        return supervisor

    def list_leftovers(self):
        return [path for path in os.listdir(self.temporary_directory) if not path.startswith("pymp")]

    def finish(self, expected_status=0, text=""):
        try:
            stdout, stderr = self.process.communicate(text, timeout=2 * TIMEOUT_SECONDS)
        finally:
            self.process.kill()
        assert self.process.returncode == expected_status, stderr
        assert not self.list_leftovers()
        assert "a predictor failed" not in stderr
        return Outcome(
            self.process.returncode, stdout, stderr, json.loads(self.report_file.read_text() or "{}")
        )


def list_child_processes(pid):
    """Return them in the order of their start."""
    children = Path(f"/proc/{pid}/task/{pid}/children").read_text()
    return [psutil.Process(int(child_pid)) for child_pid in children.split()]


def is_supervisor(process):
    return Path(f"/proc/{process.pid}/comm").read_text() == "run-supervisor\n"


def remove_temporary_directory(directory):
    """Deleting through the mount of an unfinished run would create ./pinch-output-*."""
    for mount_directory in list_mounts():
        if Path(mount_directory).parent == directory.resolve():
            detach_mount(mount_directory)
    shutil.rmtree(directory, ignore_errors=True)


def write_script(directory, code):
    script = Path(directory, "analysis.py")
    script.write_text(textwrap.dedent(code))
    return script


def run_script(cluster, code, directory, *arguments):
    """Run a script without a launcher."""
    command = [sys.executable, write_script(directory, code), *map(str, arguments)]
    return subprocess.run(
        command, env=cluster.environment, capture_output=True, text=True, timeout=2 * TIMEOUT_SECONDS
    )
