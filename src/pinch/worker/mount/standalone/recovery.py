"""Replaces the agent of a mount whose read errors no exit status could report."""

import math
import threading
import time
from collections.abc import Callable
from typing import NoReturn, cast

import msgspec

from pinch.common.errors import PinchError, UnavailableError
from pinch.common.system.notices import print_notice
from pinch.worker.client.reader import AgentClient, VersionReader
from pinch.worker.ipc.arena import ArenaReader
from pinch.worker.ipc.channel import AgentLostError, finish_agent
from pinch.worker.ipc.enclosing_run import EnclosingRun
from pinch.worker.ipc.launch import AgentHandle, Launch
from pinch.worker.ipc.settings import AgentSettings
from pinch.worker.mount.standalone.read_counts import CountingReader
from pinch.worker.mount.standalone.registration import MountRegistration
from pinch.worker.reports.history import record_run
from pinch.worker.shared_agent.protocol import launch_shared_run

WAIT_INTERVAL_SECONDS = 0.05
MAX_BACKOFF_SECONDS = 30


class DisconnectedClient(AgentClient):
    """Maps no cache memory. Every use raises AgentLostError."""

    def __init__(self, on_wait: Callable[[], None] | None) -> None:
        self.on_wait = on_wait

    def __getattr__(self, name: str) -> NoReturn:
        raise AgentLostError


class AgentRecovery:
    def __init__(self, reader: CountingReader, settings: AgentSettings, agent: AgentHandle) -> None:
        self.has_started_agent = False
        self.registration = MountRegistration(reader, settings.config)
        self._reader = reader
        self._settings = msgspec.structs.replace(
            settings, trace_query=None, stall_timeout=math.inf, enclosing_run=EnclosingRun()
        )
        self._agent: AgentHandle | None = agent
        self._address: str | None = None  # Of an agent that this process has started.
        self._started_at = 0.0
        self._lock = threading.Lock()
        self._is_replacing = False
        self._next_start_time = 0.0
        self._backoff_seconds = 1

    def wait_for_agent(self, failed_client: AgentClient, error: PinchError) -> None:
        """Return once the reader has a connected client other than `failed_client`."""
        with self._lock:
            is_current = self._reader.client is failed_client or self._is_disconnected()
            if is_current and not self._is_replacing:
                self._is_replacing = True
                threading.Thread(target=self._replace_agent, args=(str(error),), daemon=True).start()
        while self._is_replacing:
            if failed_client.on_wait is not None:
                failed_client.on_wait()
            time.sleep(WAIT_INTERVAL_SECONDS)

    def release_agent(self) -> None:
        """Free the cache. The next request starts another agent."""
        with self._lock:
            if not self._is_replacing:
                self._stop_agent()

    def _is_disconnected(self) -> bool:
        return isinstance(self._reader.client, DisconnectedClient)

    def _stop_agent(self) -> None:
        if not self._is_disconnected():
            self._keep_fetch_count()
        client, self._reader.client = self._reader.client, DisconnectedClient(self._reader.client.on_wait)
        # The cache's memory is freed with its last mapping, and waiting requests still refer to `client`.
        client.arena = cast(ArenaReader, self._reader.client)
        if self._address is not None and (report := finish_agent(self._address, 0)).bytes_read:
            print_notice(report.format_summary().removeprefix("pinch: "))
            # Standard error may be closed by now.
            record_run(report, ["(readers of a mount)", self._reader.version.label], self._started_at)
        if self._agent is not None:
            self._agent.stop()
        self._agent = self._address = None

    def _replace_agent(self, reason: str) -> None:
        self.registration.take_over()
        if self._is_disconnected():
            reason = "a process has used the mount after its command exited"
            self._next_start_time = 0.0
        while True:
            print_notice(f"reads wait for a new agent for {self._reader.version.label}, because: {reason}")
            self._stop_agent()
            if time.monotonic() > self._next_start_time + MAX_BACKOFF_SECONDS:
                self._backoff_seconds = 1
            time.sleep(max(self._next_start_time - time.monotonic(), 0))
            self._next_start_time = time.monotonic() + self._backoff_seconds
            self._backoff_seconds = min(2 * self._backoff_seconds, MAX_BACKOFF_SECONDS)
            try:
                self._start_agent()
                break
            except (PinchError, OSError) as error:
                reason = str(error)
        self._is_replacing = False

    def _keep_fetch_count(self) -> None:
        """Make the next agent continue the current one's --max-fetch count, with its limit."""
        read_bytes, max_fetch_bytes = self._reader.get_fetch_count()
        settings = self._settings
        if max_fetch_bytes is not None:
            # What handles have read counts twice, which must not stall a reader that may read everything.
            is_limited = max_fetch_bytes < self._reader.version.size
            settings = msgspec.structs.replace(
                settings, max_fetch=str(max_fetch_bytes) if is_limited else "100%"
            )
        self._settings = msgspec.structs.replace(
            settings, earlier_read_bytes=max(read_bytes, settings.earlier_read_bytes)
        )

    def _start_agent(self) -> None:
        from pinch.worker.client.script_run import spawn_private_agent

        self.has_started_agent, self._started_at = True, time.time()
        version = self._reader.version
        launch = Launch(self._settings, version.label)
        if shared := launch_shared_run(launch):
            self._agent, self._address = shared
        else:
            self._agent = spawn_private_agent()
            self._address = self._agent.launch(launch)
        reader = VersionReader(AgentClient(self._address, self._reader.client.on_wait), version.label)
        if reader.version.manifest_digest != version.manifest_digest:
            raise UnavailableError(
                f"{version.label} now has the manifest digest {reader.version.manifest_digest}, "
                f"but was mounted with {version.manifest_digest}"
            )
        self._reader.adopt_agent(reader)
