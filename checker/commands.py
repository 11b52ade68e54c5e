"""Invokes the `pinch` command under test."""

import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

# Longer than every timeout that the checker passes to Pinch: a command that exceeds it has hung.
HANG_TIMEOUT_SECONDS = 200


def signal_group(process_group_id: int, signal_number: int = signal.SIGKILL) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process_group_id, signal_number)


def wait_until(condition: Callable[[], Any], timeout: float, interval: float = 0.1) -> bool:
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval)
    return True


@dataclass(frozen=True)
class Pinch:
    executable: Path
    config: Path
    environment: dict[str, str] = field(default_factory=dict)

    @property
    def python(self) -> Path:
        return self.executable.with_name("python")

    def start(self, *arguments: object, **options: Any) -> subprocess.Popen:
        return self.start_program(self.executable, *arguments, **options)

    def start_program(
        self, *words: object, environment: dict | None = None, **options: Any
    ) -> subprocess.Popen:
        return subprocess.Popen(
            list(map(str, words)),
            env=os.environ | {"PINCH_CONFIG": str(self.config)} | self.environment | (environment or {}),
            stdin=subprocess.DEVNULL,
            start_new_session=True,
            **options,
        )

    def call(self, *arguments: object, kill_after: float | None = None) -> dict[str, Any]:
        return self.call_program(self.executable, *arguments, kill_after=kill_after)

    def call_program(
        self, program: object, *arguments: object, kill_after: float | None = None, cwd: Path | None = None
    ) -> dict[str, Any]:
        """Run a command to its end, or SIGKILL it after `kill_after` seconds, and describe the result."""
        start_time = time.time()
        process = self.start_program(
            program, *arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, cwd=cwd
        )
        has_timed_out = False
        try:
            stdout, stderr = process.communicate(timeout=kill_after or HANG_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            has_timed_out = True
            signal_group(process.pid)
            stdout, stderr = process.communicate()
        return {
            "arguments": list(map(str, arguments)),
            "start": start_time,
            "end": time.time(),
            "status": process.returncode,
            "stdout": stdout,
            "stderr": stderr[-2000:],
            "was_killed": has_timed_out and kill_after is not None,
            "has_hung": has_timed_out and kill_after is None,
        }

    def call_checked(self, *arguments: object) -> None:
        result = self.call(*arguments)
        if result["status"] != 0:
            raise RuntimeError(f"pinch {' '.join(result['arguments'])} failed: {result['stderr']}")
