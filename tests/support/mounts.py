"""Starts `pinch mount`, and processes that use it."""

import contextlib
import os
import subprocess
import sys

from pinch.worker.mount.mountpoint import MNT_DETACH, libc
from pinch.worker.mount.processes import read_start_time
from tests.support.cluster import PINCH_COMMAND
from tests.support.runs import list_child_processes
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

MNT_FORCE = 1
PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}


@contextlib.contextmanager
def start_mount(cluster, version, directory, *options, command=PINCH_COMMAND):
    """Mount on `directory`/data, with the output directory `directory`/output."""
    with subprocess.Popen(
        [*command, "mount", version.label, "data", "--output-directory", "output", *options],
        cwd=directory,
        env=cluster.environment,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    ) as process:
        try:
            assert process.stdout.readline() == f"{version.label}\n", process.stderr.read()
            yield process
        finally:
            process.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(TIMEOUT_SECONDS)
            process.kill()


def get_helpers(command):
    """Return the children in the order of their creation: the agent, the mount server and any other."""
    return list_child_processes(command.pid)


def kill_processes(*processes):
    """Suspend them first, so that none reacts to the death of another."""
    for process in processes:
        process.suspend()
    for process in processes:
        process.kill()
    wait_until(lambda: all(read_start_time(process.pid) is None for process in processes))


def unmount_by_force(directory):
    libc.umount2(os.fsencode(directory), MNT_FORCE | MNT_DETACH)


@contextlib.contextmanager
def start_standing_worker():
    """Yield a function that reads a file in a process outside any run."""
    code = "import sys\nfor line in sys.stdin: print(open(line.strip()).read().strip(), flush=True)"
    with subprocess.Popen([sys.executable, "-c", code], text=True, **PIPES) as worker:

        def read_file(path):
            print(path, file=worker.stdin, flush=True)
            return worker.stdout.readline().strip()

        yield read_file


def remove_by_force(cluster, version):
    cluster.run_pinch("delete", version.label, "--force")
    cluster.run_pinch("gc", version.dataset_name)
