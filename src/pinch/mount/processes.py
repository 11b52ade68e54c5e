"""The processes that a mount must outlive, from /proc. Zarr reads an absent chunk file as fill values."""

import contextlib
import errno
import os
import signal
import threading
from collections.abc import Iterable

from pinch.mount.kernel import OperationError

SHELL_NAMES = frozenset({"ash", "bash", "csh", "dash", "fish", "ksh", "sh", "tcsh", "zsh"})


class ProcessSet:
    """Running processes. An entry includes the start time, since process IDs are reused."""

    def __init__(self) -> None:
        self.thread_ids: set[int] = set()  # Those passed to `add_thread` since the last `list_running`.
        self._start_times: dict[int, int] = {}
        self._image_start_times: dict[int, int] = {}  # The first start time for each `hash_image` value.
        self._lock = threading.Lock()
        self._is_sealed = False

    def add_thread(self, thread_id: int) -> None:
        """Add the thread's process. Raises OperationError once the set is sealed."""
        status = read_status(thread_id)
        with self._lock:
            if self._is_sealed:
                raise OperationError(errno.ENOTCONN)
            self.thread_ids.add(thread_id)
            if status and not is_interactive_shell(status):
                pid = int(status["Tgid"])
                if (start_time := read_start_time(pid)) is not None:
                    is_new = self._start_times.get(pid) != start_time
                    self._start_times[pid] = start_time
                    if is_new and status["Name"] not in SHELL_NAMES and (image_hash := hash_image(pid)):
                        self._image_start_times.setdefault(image_hash, start_time)

    def add_forks(self, ignored_pids: set[int]) -> None:
        """Add the forks of past members, which inherit their open arrays without sending any request."""
        for pid in ignored_pids:
            self._image_start_times.pop(hash_image(pid), None)
        for pid in list_pids() if self._image_start_times else ():
            first_start_time = self._image_start_times.get(hash_image(pid))
            if first_start_time is not None and (read_start_time(pid) or 0) >= first_start_time:
                self.add_thread(pid)

    def list_running(self) -> list[int]:
        with self._lock:
            self.thread_ids.clear()
            self._start_times = {
                pid: start_time
                for pid, start_time in self._start_times.items()
                if read_start_time(pid) == start_time
            }
            return list(self._start_times)

    def seal_if_empty(self, ignored_pids: set[int]) -> bool:
        """If only `ignored_pids` are running, refuse later additions and return True."""
        self.list_running()
        with self._lock:
            self._is_sealed = self._start_times.keys() <= ignored_pids
            return self._is_sealed


def read_process_file(pid: int, name: str) -> bytes:
    """Return b"" if the process has exited or belongs to another user."""
    with contextlib.suppress(OSError), open(f"/proc/{pid}/{name}", "rb", buffering=0) as file:
        return file.read()
    return b""


def list_pids() -> list[int]:
    return [int(name) for name in os.listdir("/proc") if name.isdigit()]


def hash_image(pid: int) -> int:
    """Hash the auxiliary vector, whose randomized addresses survive fork but not exec. 0 if unreadable."""
    return hash(read_process_file(pid, "auxv"))


def read_status(thread_id: int) -> dict[str, str]:
    lines = read_process_file(thread_id, "status").decode(errors="replace").split("\n")
    return {name: value for name, _, value in (line.partition(":\t") for line in lines) if value}


def read_start_time(pid: int) -> int | None:
    """Return None if all threads of the process have exited."""
    fields = read_process_file(pid, "stat").rpartition(b")")[2].split()
    if not fields or (fields[0] in b"ZX" and int(fields[17]) <= 1):  # state, num_threads.
        return None
    return int(fields[19])


def is_interactive_shell(status: dict[str, str]) -> bool:
    """A shell with job control ignores SIGTTOU. It lists directories for completion, and does not exit."""
    return status["Name"] in SHELL_NAMES and bool(int(status["SigIgn"], 16) & 1 << signal.SIGTTOU - 1)


def get_pending_signals(thread_id: int) -> tuple[int, int]:
    """Return masks of the deliverable signals and of those without a handler. Bit N - 1 is signal N."""
    status = read_status(thread_id)
    private, shared, blocked, caught = (
        int(status.get(name, "0"), 16) for name in ("SigPnd", "ShdPnd", "SigBlk", "SigCgt")
    )
    pending = (private | shared) & ~blocked
    return pending, pending & ~caught


def find_processes(variable: str, value: str) -> list[int]:
    """Return the processes that were started with `value` in the environment variable `variable`."""
    entry = os.fsencode(f"{variable}={value}")
    return [pid for pid in list_pids() if entry in read_process_file(pid, "environ").split(b"\0")]


def describe_processes(pids: Iterable[int]) -> str:
    return ", ".join(f"{pid} ({read_status(pid).get('Name', 'exited')})" for pid in pids)
