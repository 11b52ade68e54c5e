"""Which processes belong to the run, and access to their memory."""

import contextlib
import os
import socket
import time
from collections import OrderedDict
from collections.abc import Iterable

from pinch.common.system.procfs import (
    has_same_image,
    read_process_status,
    read_status_numbers,
)
from pinch.policy.predictors.lru import touch_entry
from pinch.worker.ipc.memory_access import (
    MemoryScope,
    is_infrastructure,
    is_searchable,
    pin_process,
    request_memory,
)
from pinch.worker.lookahead.memory import ProcessMemory

MAX_OPEN_PROCESS_COUNT = 128
MAX_STREAM_COUNT = 4096
MAX_ANCESTOR_COUNT = 2  # A pool's parent, and the server that forks its workers.
RETRY_SECONDS = 10  # Yama logs each refusal.

ProcessKey = tuple[int, int]  # The process ID and the start time, since IDs are reused.


class RunProcesses:
    def __init__(
        self, scope: MemoryScope | int, owner_descriptor: int | None = None, owner_pid: int = 0
    ) -> None:
        """An integer `scope` means the descendants of that process.

        `owner_descriptor` is a launcher's MemoryBroker, or the memory of `owner_pid`, a process of a script.
        """
        if isinstance(scope, int):
            scope = MemoryScope("launcher", scope, read_process_status(scope).start_ticks)
        self._scope = scope
        self._broker: socket.socket | None = None
        self._offered_descriptors: dict[int, int] = {}
        if owner_descriptor is not None and scope.kind == "launcher":
            self._broker = socket.socket(fileno=owner_descriptor)
            self._broker.setblocking(False)
        elif owner_descriptor is not None:
            self._offered_descriptors[owner_pid] = owner_descriptor
        self.is_readable: bool | None = None  # Whether any open has succeeded. None before the first.
        self._pids: OrderedDict[int, int] = OrderedDict()  # By stream.
        self._readers: OrderedDict[ProcessKey, bool] = OrderedDict()
        self._mount_servers: OrderedDict[ProcessKey, bool] = OrderedDict()
        self._memories: OrderedDict[ProcessKey, tuple[ProcessMemory | None, float]] = OrderedDict()

    def add_misses(self, misses: Iterable[tuple[int, int, float]]) -> None:
        """Each is a stream, the process that has sent its last miss, and that miss's time.

        A handle's stream is a thread ID of its own PID namespace, so only a mount server's are looked up.
        """
        clock_offset = time.clock_gettime(time.CLOCK_BOOTTIME) - time.monotonic()
        for stream, sender_pid, miss_time in misses:
            thread_id = stream if self._is_mount_server(sender_pid) else sender_pid
            key = get_process_key(read_pid(thread_id))
            status = read_process_status(thread_id)
            # A thread that started after the miss has a reused ID.
            is_reader = 0 < status.start_ticks / os.sysconf("SC_CLK_TCK") <= miss_time + clock_offset
            touch_entry(self._pids, stream, int, MAX_STREAM_COUNT)
            if is_reader:
                touch_entry(self._readers, key, lambda: True, MAX_STREAM_COUNT)
                self._pids[stream] = key[0]

    def get_pid(self, stream: int) -> int:
        """Before the stream's first miss this is a guess, which admits no process to the run."""
        return touch_entry(self._pids, stream, lambda: read_pid(stream), MAX_STREAM_COUNT)

    def get_memory(self, pid: int) -> ProcessMemory | None:
        """Return that of a reader, if it may be searched."""
        key = get_process_key(pid)
        return None if self._scope.kind == "mount" and key not in self._readers else self._get_memory(key)

    def list_memories(self, pid: int) -> list[ProcessMemory]:
        """Return a reader's ancestors and then the reader, since a parent has the order of all batches."""
        keys = [get_process_key(pid)]
        if self._scope.kind == "mount" and keys[0] not in self._readers:
            return []
        while len(keys) <= MAX_ANCESTOR_COUNT and (parent := self._find_parent(keys[-1])):
            keys.append(parent)
        return list(filter(None, map(self._get_memory, reversed(keys))))

    def _find_parent(self, key: ProcessKey) -> ProcessKey | None:
        """Under `pinch mount`, a parent is part of the analysis only if the reader is a fork of it."""
        status = read_process_status(key[0])
        parent = get_process_key(status.parent_pid)
        if self._scope.kind == "mount":
            is_member = status.is_fork and has_same_image(key[0], status.parent_pid)
        else:
            is_member = key[0] != self._scope.root_pid
        return parent if is_member and status.parent_pid and status.start_ticks == key[1] else None

    def _is_mount_server(self, pid: int) -> bool:
        def check_process() -> bool:
            return is_infrastructure(pid) and len(read_status_numbers(pid, b"NSpid")) <= 1

        return touch_entry(self._mount_servers, get_process_key(pid), check_process, MAX_OPEN_PROCESS_COUNT)

    def _get_memory(self, key: ProcessKey) -> ProcessMemory | None:
        memory, retry_time = self._memories.pop(key, (None, 0))
        if not memory.is_alive if memory else time.monotonic() >= retry_time:
            memory, retry_time = None, time.monotonic() + RETRY_SECONDS
            with contextlib.suppress(OSError):  # The kernel refuses access, or the process has exited.
                memory = self._open_memory(key)
        touch_entry(self._memories, key, lambda: (memory, retry_time), MAX_OPEN_PROCESS_COUNT)
        return memory

    def _open_memory(self, key: ProcessKey) -> ProcessMemory | None:
        pid = key[0]
        with pin_process(pid) as directory:
            is_member = self._scope.kind == "mount" or self._scope.contains_process(pid)
            if not is_member or get_process_key(pid) != key or not is_searchable(pid):
                return None
            self.is_readable = bool(self.is_readable)
            memory = ProcessMemory(pid, directory, lambda: self._open_descriptor(pid, directory))
        self.is_readable = True
        # An exec between the first check and the open may have changed the environment.
        return memory if is_searchable(pid) and memory.is_alive else None

    def _open_descriptor(self, pid: int, directory: int) -> int:
        if pid in self._offered_descriptors:
            return os.dup(self._offered_descriptors[pid])
        if self._broker and (descriptor := request_memory(self._broker, pid)) is not None:
            return descriptor
        return os.open("mem", os.O_RDONLY, dir_fd=directory)


def read_pid(thread_id: int) -> int:
    """Return 0 if the thread has exited."""
    return next(iter(read_status_numbers(thread_id, b"Tgid")), 0)


def get_process_key(pid: int) -> ProcessKey:
    return pid, read_process_status(pid).start_ticks
