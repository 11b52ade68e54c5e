"""The first connection to a metadata replica and the first request, which overlap the agent's imports."""

import contextlib
import importlib
import os
import socket
import sys
import threading
from typing import NamedTuple

from pinch.common.config import ClientConfig
from pinch.common.errors import UsageError
from pinch.common.transport.addresses import parse_address
from pinch.common.transport.connection_race import ConnectionRace
from pinch.common.transport.protocol_version import format_request

ADMISSION_TARGET = "/v1/runs"
# The thread needs the interpreter lock about ten times, and would wait 5 ms each time by default.
SWITCH_INTERVAL_SECONDS = 0.0002


class EarlyRequest(NamedTuple):
    """A POST request for admission."""

    target: str  # With a request ID, which its copies for other replicas must have too.
    token: str
    body: bytes
    run_id: str


class EarlyConnection:
    """A thread connects at once, and then waits for `send_request`."""

    def __init__(self, config: ClientConfig) -> None:
        addresses = config.metadata_addresses
        self.address = addresses[int.from_bytes(os.urandom(4)) % len(addresses)]
        self.request: EarlyRequest | None = None
        self._is_request_known = threading.Event()
        self._ca_certificate = config.ca_certificate
        self._result: socket.socket | Exception = OSError("not connected")
        self._thread = threading.Thread(target=self._connect, daemon=True)
        with contextlib.suppress(RuntimeError):  # The limit on processes has been reached.
            self._thread.start()
        importlib.import_module("pinch.common.transport.tls")  # During the TCP handshake.

    def send_request(self, request: EarlyRequest | None) -> None:
        """Call this once, before `wait_for_socket`. It does not block."""
        self.request = request
        self._is_request_known.set()

    def wait_for_socket(self) -> socket.socket:
        """Block until the request is sent, and return the non-blocking socket. Raises the thread's error."""
        if self._thread.ident is None:
            self._connect()
        else:
            self._thread.join()
        if isinstance(self._result, Exception):
            raise self._result
        return self._result

    def _connect(self) -> None:
        default_interval_seconds = sys.getswitchinterval()
        sys.setswitchinterval(SWITCH_INTERVAL_SECONDS)
        try:
            host, port = parse_address(self.address)
            # As bytes, the ASCII host needs no import of the IDNA codec.
            with ConnectionRace(socket.getaddrinfo(host.encode(), port, type=socket.SOCK_STREAM)) as race:
                while (connection := race.advance()) is None:
                    race.poller.poll(race.timeout_seconds)
            connection.setblocking(True)
            from pinch.common.transport.tls import create_client_context, requires_tls

            context = create_client_context(self._ca_certificate)  # An invalid one refuses the run.
            if requires_tls(host):
                connection = context.wrap_socket(connection, server_hostname=host.encode())
            self._is_request_known.wait()
            if request := self.request:
                connection.sendall(
                    format_request(self.address, "POST", request.target, request.token, request.body)
                )
            connection.setblocking(False)
            self._result = connection
        except (OSError, ValueError, TypeError, UsageError) as error:
            self._result = error
        sys.setswitchinterval(default_interval_seconds)
