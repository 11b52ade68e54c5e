"""What the agent knows about the processes whose memory lookahead may read."""

import os
import socket
from collections.abc import Iterable

from pinch.common.system.procfs import read_process_link
from pinch.model.timeline import LookaheadState
from pinch.worker.ipc.credentials import get_peer_credentials
from pinch.worker.ipc.memory_access import MemoryScope, is_lookahead_enabled

MAX_STREAM_COUNT = 4096


class LookaheadAccess:
    def __init__(self, scope: MemoryScope | None, listener: socket.socket, descriptor: int | None) -> None:
        """`descriptor` is the Launch's. A shared agent's own PINCH_LOOKAHEAD is its runs' default."""
        self._scope = scope if is_lookahead_enabled() else None
        self.state: LookaheadState = "unused" if self._scope else "off"
        self.descriptor = descriptor
        # A listening socket has the credentials of the process that created it.
        self.owner_pid = get_peer_credentials(listener)[0]
        self._owner_namespace = read_process_link(self.owner_pid, "ns/pid")
        self._misses: dict[int, tuple[int, int, float]] = {}

    def resolve_scope(self) -> MemoryScope | None:
        """Return None unless a process ID means the same to the owner, to this process and to /proc."""
        has_own_procfs = os.path.realpath("/proc/self") == f"/proc/{os.getpid()}"
        if self._scope and not (
            has_own_procfs and self._owner_namespace == read_process_link(os.getpid(), "ns/pid")
        ):
            self._scope, self.state = None, "refused"
        return self._scope

    def record_access(self, is_readable: bool) -> None:
        if self.state != "searched":
            self.state = "searched" if is_readable else "refused"

    def add_miss(self, stream: int, sender_pid: int, miss_time: float) -> None:
        if len(self._misses) >= MAX_STREAM_COUNT:
            self._misses.clear()
        self._misses[stream] = stream, sender_pid, miss_time

    def list_misses(self, streams: Iterable[int]) -> list[tuple[int, int, float]]:
        """Return the last miss of each of `streams`, for RunProcesses.add_misses."""
        return [self._misses[stream] for stream in self._misses.keys() & streams]
