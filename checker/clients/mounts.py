"""Readers use `pinch mount` while it is stopped, killed or unmounted, or loses its agent or server."""

import contextlib
import os
import random
import subprocess
from pathlib import Path

import psutil

from checker.load import Load
from checker.sessions import BLOCKED_SECONDS, BUDGET_BYTES, Session

READER_COUNT = 2
FAULTS = ("stop", "detach", "command", "unmount", "agent", "server", "server_and_command")


def has_fuse_device(process: psutil.Process) -> bool:
    for path in Path(f"/proc/{process.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if os.readlink(path) == "/dev/fuse":
                return True
    return False


def inject_fault(session: Session) -> None:
    owner, fault = session.owner, session.fault
    if fault in ("stop", "detach"):
        owner.terminate()
        if fault == "detach" and session.observe_while_owner_runs(lambda: "stays" in session.read_output()):
            owner.terminate()
    elif fault == "unmount":
        command = ["fusermount3", "-u", session.mount_path]
        session.observe_while_owner_runs(lambda: not subprocess.run(command, capture_output=True).returncode)
    elif fault != "command":
        children = psutil.Process(owner.pid).children()
        next(child for child in children if has_fuse_device(child) == (fault != "agent")).kill()
    if fault.endswith("command"):
        owner.kill()


def run_mount(load: Load, generator: random.Random) -> None:
    session = Session(load, "mounts", generator.choice(FAULTS), generator.choice(["mount", "mmap"]))
    options = ("--cache-budget", BUDGET_BYTES, "--max-fetch", "100%")
    session.start_owner(load.pinch.executable, "mount", load.herd_version, session.mount_path, *options)
    if session.observe_while_owner_runs(lambda: load.herd_version in session.read_output().splitlines()):
        for _ in range(READER_COUNT):
            session.start_reader(generator.randrange(3))
        if session.observe_while_owner_runs(lambda: session.count_operations("identity") == READER_COUNT):
            inject_fault(session)
            session.was_injected = True
        timeout = BLOCKED_SECONDS if session.fault.startswith("server") else None
        session.observe_until(lambda: all(reader.poll() is not None for reader in session.readers), timeout)
        for reader in session.readers:
            reader.kill()
        if session.fault == "agent":
            session.owner.terminate()
    session.record_result(READER_COUNT)
