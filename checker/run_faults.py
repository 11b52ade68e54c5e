"""Faults in the processes and caches of one run."""

import contextlib
import json
import math
import os
import random
import signal
import time
from dataclasses import dataclass
from pathlib import Path

import psutil

from checker.allocation import RunObserver, list_children
from checker.commands import Pinch, signal_group
from checker.disks import fill_disk
from checker.firewall import partition_worker

PARTITION_FAULTS = ("partition", "long_partition")
PARTITION_SECONDS = 4
PAUSE_SECONDS = 2
FETCH_FAULT_SHARE = 0.3


@dataclass
class SharedAgent:
    pinch: Pinch
    pid: int
    observer: RunObserver
    kill_time: float = math.inf

    def list_runs(self) -> list[dict] | None:
        result = self.pinch.call("agent", "status", "--json")
        return json.loads(result["stdout"])["runs"] if result["status"] == 0 else None


def damage_cache_file(path: str, start_offset: int) -> None:
    with open(path, "r+b", buffering=0) as file:
        size = os.fstat(file.fileno()).st_size
        for offset in range(start_offset, size - 8, 200_003):
            os.pwrite(file.fileno(), b"damaged!", offset)


@dataclass
class RunFault:
    """The kinds of fault:

    launcher, shared_agent, run_agent (the shared agent's process for this run): SIGKILL.
    child: SIGKILL to the private agent or the mount server.
    fetch_process: SIGKILL, SIGSTOP or SIGCONT to a fetch process, at some calls.
    prediction, prediction_pause: SIGKILL, or SIGSTOP without SIGCONT, to the prediction process.
    pause: SIGSTOP to all of the run's processes, for `PAUSE_SECONDS`.
    partition, long_partition: drops the run's packets for `PARTITION_SECONDS`, or until it has ended.
    full_scratch: fills the file system of the disk tier, until the run has ended.
    disk_cache: overwrites bytes of the disk tier at each call.
    memory_cache: overwrites the bytes that the agent serves to peers for `PAUSE_SECONDS`, then kills the run.
    """

    kind: str | None
    delay: float
    seed: int
    launcher_pid: int
    observer: RunObserver
    shared_agent: SharedAgent | None
    group_id: int | None
    cleanup: contextlib.ExitStack  # It is closed after the run.
    was_injected: bool = False
    call_count: int = 0

    def inject(self, analysis_pid: int) -> None:
        if not self.was_injected or self.kind in ("disk_cache", "fetch_process"):
            with contextlib.suppress(OSError):
                self.was_injected |= self.apply(analysis_pid)

    def list_kill_targets(self, analysis_pid: int) -> list[int]:
        if self.kind == "child":
            return [pid for pid in list_children(self.launcher_pid) if pid != analysis_pid]
        if self.kind == "run_agent":
            runs = self.shared_agent.list_runs() or []
            return [run["agent_pid"] for run in runs if run["owner_pid"] == self.launcher_pid]
        if self.kind == "shared_agent":
            self.shared_agent.kill_time = time.time()
            return [self.shared_agent.pid]
        return [self.launcher_pid]

    def signal_fetch_process(self) -> bool:
        generator = random.Random(f"{self.delay} {self.call_count}")
        self.call_count += 1
        pids = [
            process.pid
            for process in self.observer.list_live_processes()
            if b"pinch.worker.fetch" in Path(f"/proc/{process.pid}/cmdline").read_bytes()
        ]
        if not pids or (self.was_injected and generator.random() > FETCH_FAULT_SHARE):
            return False
        os.kill(generator.choice(pids), generator.choice([signal.SIGKILL, signal.SIGSTOP, signal.SIGCONT]))
        return True

    def apply(self, analysis_pid: int) -> bool:
        """Return whether the fault found its target."""
        observer = self.observer
        if self.kind == "disk_cache":
            for path in list(
                (self.shared_agent.observer if self.shared_agent else observer).disk_cache_paths
            ):
                with contextlib.suppress(FileNotFoundError):
                    damage_cache_file(path, self.seed)
                    return True
            return False
        if self.kind == "fetch_process":
            return self.signal_fetch_process()
        if self.kind in ("prediction", "prediction_pause"):
            for process in observer.list_live_processes():
                with contextlib.suppress(psutil.Error):
                    if "serve_agent" in " ".join(process.cmdline()):
                        process.send_signal(signal.SIGKILL if self.kind == "prediction" else signal.SIGSTOP)
                        return True
            return False
        if self.kind == "partition":
            with partition_worker(self.group_id):
                time.sleep(PARTITION_SECONDS)
            return True
        if self.kind == "long_partition":
            self.cleanup.enter_context(partition_worker(self.group_id))
            return True
        if self.kind == "full_scratch":
            self.cleanup.enter_context(fill_disk(observer.cache_directory))
            return True
        if self.kind == "pause":
            observer.signal_processes(signal.SIGSTOP)
            time.sleep(PAUSE_SECONDS)
            observer.signal_processes(signal.SIGCONT)
            return True
        if self.kind == "memory_cache":
            deadline = time.monotonic() + PAUSE_SECONDS
            with contextlib.suppress(OSError, ValueError):  # The run has ended.
                path, size = max(observer.memory_file_sizes.items(), key=lambda item: item[1])
                while time.monotonic() < deadline:
                    damage_cache_file(path, size // 10)
                    time.sleep(0.003)
            signal_group(self.launcher_pid)
            return True
        if targets := self.list_kill_targets(analysis_pid):
            os.kill(targets[int(self.delay * 1e6) % len(targets)], signal.SIGKILL)
        return bool(targets)
