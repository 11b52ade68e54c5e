"""Which processes belong to the run, and access to their memory."""

import functools
import os
from collections import OrderedDict

from pinch.common.system.procfs import read_process_file
from pinch.worker.lookahead.memory import ProcessMemory

MAX_OPEN_PROCESS_COUNT = 128
MAX_ANCESTOR_COUNT = 2  # A pool's parent, and the server that forks its workers.
HANDLES_MAPPING = b"/memfd:pinch-access-logs"


def read_status(thread_id: int) -> dict[bytes, list[bytes]]:
    """Return no fields if the thread has exited."""
    rows = map(bytes.split, read_process_file(thread_id, "status").splitlines())
    return {row[0]: row[1:] for row in rows if row}


class RunProcesses:
    """A process belongs to the run if it reads through the agent, or descends from the run's owner."""

    def __init__(self, owner_pid: int) -> None:
        self._owner_pid = owner_pid
        self._memories: OrderedDict[int, ProcessMemory | None] = OrderedDict()
        self.get_pid = functools.lru_cache(4096)(self._read_pid)

    def list_memories(self, pid: int) -> list[ProcessMemory]:
        """Return a reader's ancestors and then the reader, since a parent has the order of all batches."""
        pids = [pid]
        while pids[-1] not in (0, self._owner_pid):
            pids.append(int(read_status(pids[-1]).get(b"PPid:", [0])[0]))
        if not pids[-1]:
            pids = [pid]
        elif HANDLES_MAPPING not in read_process_file(self._owner_pid, "maps"):
            pids.pop()  # The owner is a launcher, and not a script that uses handles.
        memories = map(self._open_memory, pids[: 1 + MAX_ANCESTOR_COUNT][::-1])
        return list(filter(None, memories))

    @staticmethod
    def _read_pid(thread_id: int) -> int:
        return int(read_status(thread_id).get(b"Tgid:", [0])[0])

    def _open_memory(self, pid: int) -> ProcessMemory | None:
        memory = self._memories.pop(pid, None)
        if memory is None or not memory.is_alive:
            memory = None
            if set(read_status(pid).get(b"Uid:", ())) == {b"%d" % os.geteuid()}:
                try:
                    memory = ProcessMemory(pid, os.open(f"/proc/{pid}/mem", os.O_RDONLY))
                except OSError:  # The kernel refuses access, or the process has exited.
                    return None
        self._memories[pid] = memory
        if len(self._memories) > MAX_OPEN_PROCESS_COUNT:
            self._memories.popitem(last=False)
        return memory
