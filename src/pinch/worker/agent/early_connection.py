"""The first connection to a metadata replica and the first request, which overlap the agent's imports."""

import contextlib
import importlib
import os
import socket
import sys
import threading
from collections.abc import Iterator
from typing import NamedTuple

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
    """Call `start_thread`, `send_request` and `wait_for_socket`, in that order."""

    def __init__(self, addresses: list[str]) -> None:
        self.address = addresses[int.from_bytes(os.urandom(4)) % len(addresses)]
        self.request: EarlyRequest | None = None
        self._is_request_known = threading.Event()
        self._race: ConnectionRace | None = None
        self._result: socket.socket | Exception = OSError("not connected")

    @contextlib.contextmanager
    def connect_before_fork(self) -> Iterator[list[int]]:
        """Start the TCP handshake without a thread, and yield the descriptors that the child must keep.

        A host name is left to the thread, since its lookup may block.
        """
        with contextlib.ExitStack() as stack:
            with contextlib.suppress(OSError, ValueError, UsageError):
                race = stack.enter_context(self._create_race(socket.AI_NUMERICHOST))
                race.advance()
                self._race = race
            yield self._race.descriptors if self._race else []

    def start_thread(self, ca_certificate: str) -> None:
        self._ca_certificate = ca_certificate
        self._thread = threading.Thread(target=self._connect, daemon=True)
        with contextlib.suppress(RuntimeError):  # The limit on processes has been reached.
            self._thread.start()
        importlib.import_module("pinch.common.transport.tls")  # During the TCP handshake.

    def send_request(self, request: EarlyRequest | None) -> None:
        """The thread sends it after the handshakes."""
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

    def _create_race(self, flags: int = 0) -> ConnectionRace:
        host, port = parse_address(self.address)
        # As bytes, the ASCII host needs no import of the IDNA codec.
        return ConnectionRace(socket.getaddrinfo(host.encode(), port, type=socket.SOCK_STREAM, flags=flags))

    def _connect(self) -> None:
        default_interval_seconds = sys.getswitchinterval()
        sys.setswitchinterval(SWITCH_INTERVAL_SECONDS)
        try:
            host = parse_address(self.address)[0]
            with self._race or self._create_race() as race:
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
