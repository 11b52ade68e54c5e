"""Keeps a mount's version registered while the mount has readers and perhaps no agent."""

import contextlib
import threading
import time

from pinch.common.config import ClientConfig
from pinch.common.errors import PinchError
from pinch.worker.client.reader import VersionReader
from pinch.worker.ipc.channel import Channel
from pinch.worker.ipc.messages import Done, KeepRegistration

POLL_SECONDS = 0.5
CHECK_INTERVAL_SECONDS = 10


class MountRegistration:
    """Continues the first agent's registration, so that the version is never without one."""

    def __init__(self, reader: VersionReader, config: ClientConfig) -> None:
        self.deletion_notice = ""  # Set once the version is known to be deleted.
        self._version = reader.version
        self._run_id = reader.run_id
        self._config = config
        self._agent_address: str | None = reader.client.address  # Until the takeover.
        self._lock = threading.Lock()
        self._thread: threading.Thread | None = None
        self._is_check_due = False
        self._is_ending = threading.Event()

    def take_over(self) -> None:
        """Call this before the first agent finishes. It needs no metadata replica."""
        address, self._agent_address = self._agent_address, None
        if address is not None:
            with contextlib.suppress(PinchError):  # An agent that has died leaves its registration.
                channel = Channel(address)
                channel.close_descriptors()
                channel.call(KeepRegistration(self._run_id), Done)
            self._start_thread()

    def request_check(self) -> None:
        """Have deletion_notice updated. Does not block."""
        self._is_check_due = True
        self._start_thread()

    def end(self) -> None:
        self._is_ending.set()
        if self._thread is not None:
            self._thread.join()

    def _start_thread(self) -> None:
        with self._lock:
            if self._thread is None and not self._is_ending.is_set():
                thread = threading.Thread(target=self._run_thread, daemon=True)
                thread.start()
                self._thread = thread

    def _run_thread(self) -> None:
        # Most mounts end with their first agent, and need none of this.
        import asyncio

        from pinch.common.transport.tls import create_client_context
        from pinch.worker.agent.metadata_client import MetadataClient
        from pinch.worker.agent.registration import Registration, describe_deletion

        def record_deletion() -> None:
            self.deletion_notice = describe_deletion(self._version)

        async def keep_registration() -> None:
            config = self._config
            metadata = MetadataClient(config.metadata_addresses, create_client_context(config.ca_certificate))
            registration = Registration(metadata, config.token, self._version, self._run_id)
            registration.request_renewal()
            renewals = asyncio.create_task(registration.renew_forever(record_deletion))
            next_check_time = 0.0
            while not await asyncio.to_thread(self._is_ending.wait, POLL_SECONDS):
                if self._is_check_due and not self.deletion_notice and time.monotonic() >= next_check_time:
                    self._is_check_due, next_check_time = False, time.monotonic() + CHECK_INTERVAL_SECONDS
                    registration.request_renewal()
            renewals.cancel()
            await registration.end()
            metadata.close()

        asyncio.run(keep_registration())
