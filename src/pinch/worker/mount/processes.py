"""The processes that a mount must outlive, from /proc. Zarr reads an absent chunk file as fill values."""

import errno
import os
import signal
import threading
import zlib
from collections.abc import Callable, Iterable, Iterator

from pinch.common.system.procfs import read_process_file
from pinch.worker.mount.fuse.kernel import OperationError

MAX_LISTING_COUNT = 8
PF_EXITING = 4
SHELL_NAMES = frozenset({"ash", "bash", "csh", "dash", "fish", "ksh", "sh", "tcsh", "zsh"})

ProcessTable = dict[int, tuple[int, int]]  # The start time and the `hash_image` value, by process ID.


class ProcessSet:
    """Running processes and their forks. An entry includes the start time, since process IDs are reused."""

    def __init__(self, table: ProcessTable | None = None) -> None:
        self.thread_ids: set[int] = set()  # Those passed to `add_thread` since the last `list_running`.
        self._table = table or {}
        self._on_change: Callable[[ProcessTable], None] = lambda table: None
        self._lock = threading.Lock()
        self._is_sealed = False

    def watch_changes(self, on_change: Callable[[ProcessTable], None]) -> None:
        """Call `on_change` now and after each change, with the set locked."""
        with self._lock:
            self._on_change = on_change
            on_change(self._table)

    def add_thread(self, thread_id: int) -> None:
        """Add the thread's process. Raises OperationError once the set is sealed."""
        status = read_status(thread_id)
        with self._lock:
            if self._is_sealed:
                raise OperationError(errno.ENOTCONN)
            self.thread_ids.add(thread_id)
            if status and not is_interactive_shell(status):
                pid = int(status["Tgid"])
                # A shell keeps no array open, and each command that it runs begins as its fork.
                self._add_process(pid, 0 if status["Name"] in SHELL_NAMES else hash_image(pid))

    def list_running(self) -> list[int]:
        """Replace each member that has exited by its forks, which inherit its arrays without any request."""
        self.thread_ids.clear()
        exited = {pid: entry for pid, entry in self._table.copy().items() if read_start_time(pid) != entry[0]}
        first_start_times = {image: time for time, image in sorted(exited.values(), reverse=True) if image}
        for pid in iterate_pids() if first_start_times else ():
            image = hash_image(pid)
            if image in first_start_times and (read_start_time(pid) or 0) >= first_start_times[image]:
                with self._lock:
                    self._add_process(pid, image)
        with self._lock:
            if exited:
                self._table = {pid: entry for pid, entry in self._table.items() if exited.get(pid) != entry}
                self._on_change(self._table)
            return list(self._table)

    def seal_if_empty(self, ignored_pids: set[int]) -> bool:
        """If only `ignored_pids` are running, refuse later additions and return True."""
        self.list_running()
        with self._lock:
            self._is_sealed = self._table.keys() <= ignored_pids
            return self._is_sealed

    def _add_process(self, pid: int, image: int) -> None:
        # A process that has just exited is added too, for the sake of its forks.
        entry = read_start_time(pid) or -1, image
        if self._table.get(pid) != entry and (image or entry[0] != self._table.get(pid, (-1,))[0]):
            self._table[pid] = entry
            self._on_change(self._table)


def iterate_pids() -> Iterator[int]:
    """Include the processes that start meanwhile, since one may fork and exit before it is examined."""
    seen_names: set[str] = set()
    for _ in range(MAX_LISTING_COUNT):
        names = set(filter(str.isdigit, os.listdir("/proc"))) - seen_names
        if not names:
            break
        seen_names |= names
        yield from map(int, names)


def hash_image(pid: int) -> int:
    """Hash the auxiliary vector, whose randomized addresses survive fork but not exec. 0 if unreadable."""
    return zlib.crc32(read_process_file(pid, "auxv"))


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


def has_fatal_signal(thread_id: int) -> bool:
    """The kernel turns a fatal signal into SIGKILL, unless it dumps core, like SIGQUIT."""
    return bool(get_pending_signals(thread_id)[1] & (1 << signal.SIGKILL - 1 | 1 << signal.SIGQUIT - 1))


def is_exiting(pid: int) -> bool:
    """Whether all threads of the process have begun to exit. The last waits for their asynchronous reads."""
    try:
        thread_ids = os.listdir(f"/proc/{pid}/task")
    except OSError:
        return False
    statuses = [read_process_file(int(name), "stat").rpartition(b")")[2].split() for name in thread_ids]
    return all(fields and int(fields[6]) & PF_EXITING for fields in statuses)


def describe_processes(pids: Iterable[int]) -> str:
    return ", ".join(f"{pid} ({read_status(pid).get('Name', 'exited')})" for pid in pids)
