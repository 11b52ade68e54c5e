"""Runs readers that no launcher supervises, and records what they returned."""

import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import psutil

from checker import analysis
from checker.allocation import RunObserver
from checker.commands import HANG_TIMEOUT_SECONDS, wait_until
from checker.load import Load
from checker.runs import CLEANUP_TIMEOUT_SECONDS, SAMPLE_INTERVAL_SECONDS, read_operations

BUDGET_BYTES = 8 << 20
# How long a reader that must wait is watched for an error, before it is killed.
BLOCKED_SECONDS = 3


class Session:
    """One command, the `owner`, and its readers. All of them swallow errors, and share one log."""

    def __init__(self, load: Load, client: str, fault: str | None, interface: str) -> None:
        self.load, self.client, self.fault, self.interface = load, client, fault, interface
        self.directory = Path(tempfile.mkdtemp(prefix=f"{client}-", dir=load.work_directory))
        self.mount_path = self.directory / "data"
        self.was_injected = self.has_hung = self.is_agent_missing = False
        self.readers: list[subprocess.Popen] = []
        self._start_time = time.time()
        (self.directory / "cache").mkdir()

    def start_owner(self, *words: object) -> None:
        self.owner = self._start_program(words, {})
        self.observer = RunObserver(self.owner.pid, self.directory / "cache")

    def start_reader(self, seed: int) -> None:
        environment = {"PINCH_DATA": str(self.mount_path)}
        self.readers.append(self._start_program(self.build_reader_command(seed), environment))

    def build_reader_command(self, seed: int) -> list[object]:
        return [self.load.pinch.python, "-P", analysis.__file__, self.interface, "passes", seed, "swallow"]

    def count_operations(self, name: str) -> int:
        return sum(operation[0] == name for operation in read_operations(self.directory / "log"))

    def read_output(self) -> str:
        return (self.directory / "output").read_text(errors="replace")

    def list_helpers(self) -> list[psutil.Process]:
        """Return the owner's running descendants, oldest first."""
        return [process for process in self.observer.list_live_processes() if process.pid != self.owner.pid]

    def observe_until(self, condition: Callable[[], object], timeout: float | None = None) -> None:
        """Sample the cache meanwhile. Without a `timeout`, `condition` must become true."""

        def is_finished() -> object:
            self.observer.sample_allocation()
            return self.has_hung or condition()

        is_met = wait_until(is_finished, timeout or HANG_TIMEOUT_SECONDS, SAMPLE_INTERVAL_SECONDS)
        self.has_hung |= not is_met and timeout is None

    def observe_while_owner_runs(self, end_condition: Callable[[], object]) -> bool:
        """Return whether the owner is still running."""
        self.observe_until(lambda: self.owner.poll() is not None or end_condition())
        return self.owner.poll() is None

    def record_result(self, reader_count: int) -> None:
        """Wait for the owner and the readers, and then for the cleanup."""
        self.observe_until(lambda: all(process.poll() is not None for process in [self.owner, *self.readers]))
        end_time, mount_path = time.time(), str(self.mount_path)
        self.observe_until(lambda: not self.observer.list_leftovers(mount_path), CLEANUP_TIMEOUT_SECONDS)
        leftovers = self.observer.list_leftovers(mount_path)
        for reader in self.readers:
            reader.kill()
        self.observer.signal_processes(signal.SIGKILL)
        self.load.history.append(
            "session",
            client=self.client,
            fault=self.fault,
            interface=self.interface,
            pattern="passes",
            is_buffered=False,
            reader_count=reader_count,
            was_injected=self.was_injected,
            is_agent_missing=self.is_agent_missing,
            start=self._start_time,
            end=end_time,
            status=self.owner.wait(),
            has_hung=self.has_hung,
            stderr=self.read_output()[-6000:],
            budget_bytes=BUDGET_BYTES,
            peak_allocated_bytes=self.observer.peak_allocated_bytes,
            leftovers=leftovers,
            operations=read_operations(self.directory / "log"),
        )
        if not leftovers:
            shutil.rmtree(self.directory)

    def _start_program(self, words: list | tuple, environment: dict[str, str]) -> subprocess.Popen:
        environment = environment | {
            "CHECKER_LOG": str(self.directory / "log"),
            "CHECKER_VERSION": self.load.herd_version,
            "PINCH_CACHE_DIR": str(self.directory / "cache"),
            "XDG_STATE_HOME": str(self.directory),
        }
        with (self.directory / "output").open("a") as output:
            return self.load.pinch.start_program(
                *words, environment=environment, stdout=output, stderr=output, cwd=self.directory
            )
