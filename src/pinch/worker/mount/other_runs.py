"""Attributes a request to the mount's own run, to another run, or to a process outside any run."""

import itertools
import os
import socket
import time
from collections.abc import Callable
from typing import NamedTuple

from pinch.common.errors import PinchError, UnavailableError
from pinch.common.system.procfs import iterate_ancestor_pids
from pinch.worker.ipc.channel import Channel
from pinch.worker.ipc.credentials import is_same_user
from pinch.worker.ipc.messages import Done, Failure, ReportFailure
from pinch.worker.ipc.run_marker import has_run_marker
from pinch.worker.mount.descendants import (
    is_mount_server,
    parse_agent_addresses,
    read_environment,
    read_inherited_environment,
)
from pinch.worker.mount.path_locks import get_version_path
from pinch.worker.mount.processes import read_status

NO_LAUNCHER_PID = -1
CACHE_SECONDS = 1  # Thread IDs are reused.


class RequestSource(NamedTuple):
    """No field is set for the mount's own run and for mount servers."""

    is_outside: bool = False  # It belongs to no running run, or to the one around the mount's run.
    agent_address: str = ""  # Of another run.
    directory: str = ""  # That run's mount, if both are on default paths of one version.


class OtherRuns:
    """Their exit status would not report a failed read of this mount, its version, or its writes.

    Their reads are still served, since they may be workers that compute this run's result.
    """

    def __init__(
        self,
        directory: str,
        launcher_pid: int,
        agent_address: str,
        enclosing_address: str,
        pass_lead: Callable[[], None],
    ) -> None:
        self._directory = directory
        self._launcher_pid = launcher_pid
        self._agent_address = agent_address
        self._enclosing_address = enclosing_address  # This run's failure fails that run.
        self._pass_lead = pass_lead
        self._sources: dict[int, RequestSource] = {}
        self._expiry_time = 0.0

    def get_own_source(self) -> RequestSource:
        """Return what the server of a concurrent run finds for a process of this mount's run."""
        return RequestSource(False, self._agent_address, self._directory)

    def has_launcher(self) -> bool:
        return os.getppid() == self._launcher_pid

    def is_descendant(self, thread_id: int) -> bool:
        return self.has_launcher() and self._launcher_pid in iterate_ancestor_pids(thread_id)

    def find_source(self, thread_id: int) -> RequestSource:
        if time.monotonic() > self._expiry_time:
            self._sources, self._expiry_time = {}, time.monotonic() + CACHE_SECONDS
        if (source := self._sources.get(thread_id)) is None:
            source = self._sources[thread_id] = self._identify_source(thread_id)
        return source

    def fail_run_of_thread(self, thread_id: int) -> bool:
        """Return False, and do nothing, unless the thread belongs to another run that has not ended."""
        source = self.find_source(thread_id)
        return bool(source.agent_address) and self.fail_run(source)

    def fail_run(self, source: RequestSource) -> bool:
        """Return False if the run has ended."""
        self._pass_lead()
        reason = (
            "and wrote there, got an error, or used an entry that one of the two runs has changed"
            if source.directory
            else "whose failures this run cannot detect"
        )
        error = UnavailableError(
            f"the analysis used a file under {self._directory}, the mount of another run, {reason}. "
            "Use the path under $PINCH_DATA, or start this run after the other has ended"
        )
        return report_failure(source.agent_address, error)

    def _identify_source(self, thread_id: int) -> RequestSource:
        if not thread_id or has_run_marker(thread_id, self._agent_address) or self.is_descendant(thread_id):
            return RequestSource()
        self._pass_lead()  # Reading `environ` can wait for a page fault on this mount.
        pid = int(read_status(thread_id).get("Tgid", thread_id))
        # A process that has started with an empty environment belongs to the run of its ancestors.
        inherited = map(read_inherited_environment, iterate_ancestor_pids(thread_id))
        for environment in itertools.chain([read_environment(thread_id)], inherited):
            if addresses := parse_agent_addresses(environment):
                break
        if (
            self._agent_address in addresses
            or pid in (os.getpid(), self._launcher_pid)
            or is_mount_server(pid)
        ):
            return RequestSource()
        if not addresses or addresses[-1] == self._enclosing_address:
            return RequestSource(is_outside=True)
        if not is_agent_listening(addresses[-1]):  # Its run has ended.
            return RequestSource(is_outside=True)
        return RequestSource(False, addresses[-1], self._find_own_directory(environment))

    def _find_own_directory(self, environment: bytes) -> str:
        version_path = get_version_path(self._directory)
        for entry in environment.split(b"\0") if version_path else ():
            name, _, path = os.fsdecode(entry).partition("=")
            is_sibling = get_version_path(path) == version_path and path != self._directory
            if name.startswith("PINCH_DATA") and is_sibling and not os.path.islink(path):
                return path
        return ""


def report_failure(agent_address: str, error: PinchError) -> bool:
    """Return False if the run has ended, or has lost its agent."""
    try:
        connect_agent(agent_address).call(ReportFailure(Failure.from_error(error)), Done)
    except PinchError:
        return False
    return True


def is_agent_listening(address: str) -> bool:
    """Wait for no greeting, which the agent of a suspended run would not send."""
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as probe:
        probe.settimeout(None)
        return not probe.connect_ex("\0" + address) and is_same_user(probe)


def connect_agent(address: str) -> Channel:
    channel = Channel(address)
    channel.close_descriptors()
    return channel
