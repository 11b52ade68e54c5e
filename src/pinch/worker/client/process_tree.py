"""Finds the script's main process, so that it and its workers are one run, whichever opens a dataset first.

A worker is a forked process or one that `multiprocessing` has started. Its exit status reports nothing. One
that started before the first `pinch.open` inherits no PINCH_AGENT, so the tree derives the agent's address.
"""

import os
import re
import sys

from blake3 import blake3

from pinch.common.system.procfs import read_process_file

WORKER_COMMAND_PATTERN = rb"\0from multiprocessing\.(spawn|forkserver) import |\.popen_loky_posix\0"


def find_main_pid() -> int:
    """Return the nearest process that is no worker, or the last ancestor that is still running."""
    pid, parent_pid = os.getpid(), get_multiprocessing_parent_pid()
    if parent_pid is not None and is_running(parent_pid):
        pid = parent_pid
    while parent_pid := find_creator_pid(pid):
        pid = parent_pid
    return pid


def find_creator_pid(pid: int) -> int | None:
    """Return the parent of `pid` if `pid` is its worker."""
    if not (status := read_process_file(pid, "stat")):
        return None
    parent_pid = int(status.rpartition(b")")[2].split()[1])
    # The auxiliary vector has randomized addresses, which survive fork but not exec.
    if not (parent_vector := read_process_file(parent_pid, "auxv")):
        return None
    if parent_vector == read_process_file(pid, "auxv"):
        return parent_pid
    return parent_pid if re.search(WORKER_COMMAND_PATTERN, read_process_file(pid, "cmdline")) else None


def get_multiprocessing_parent_pid() -> int | None:
    """Return None unless this process is a multiprocessing worker."""
    parent = sys.modules["multiprocessing"].parent_process() if "multiprocessing" in sys.modules else None
    return None if parent is None else parent.pid


def get_tree_address(main_pid: int) -> str:
    """Other users cannot predict the address, since they cannot read the auxiliary vector."""
    secret = b"%d %b" % (main_pid, read_process_file(main_pid, "auxv") or os.urandom(16))
    return f"pinch-{blake3(secret).hexdigest(16)}"


def is_running(pid: int) -> bool:
    return bool(read_process_file(pid, "cmdline"))


def read_command(pid: int) -> list[str]:
    return os.fsdecode(read_process_file(pid, "cmdline")).removesuffix("\0").split("\0")
