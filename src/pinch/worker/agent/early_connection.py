"""The first connection to a metadata replica, which a thread opens while the agent is being imported."""

import contextlib
import importlib
import os
import socket
import sys
import threading

from pinch.common.config import ClientConfig
from pinch.common.errors import UsageError
from pinch.common.transport.addresses import parse_address
from pinch.common.transport.connection_race import ConnectionRace

# The thread needs the interpreter lock about ten times, and would wait 5 ms each time by default.
SWITCH_INTERVAL_SECONDS = 0.0002


class EarlyConnection:
    def __init__(self, config: ClientConfig) -> None:
        addresses = config.metadata_addresses
        self.address = addresses[int.from_bytes(os.urandom(4)) % len(addresses)]
        self._ca_certificate = config.ca_certificate
        self._result: socket.socket | Exception = OSError("not connected")
        self._thread = threading.Thread(target=self._connect, daemon=True)
        with contextlib.suppress(RuntimeError):  # The limit on processes has been reached.
            self._thread.start()
        importlib.import_module("pinch.common.transport.tls")  # During the TCP handshake.

    def wait_for_socket(self) -> socket.socket:
        """Block until the handshakes have ended, and return the non-blocking socket or raise their error."""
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

            if requires_tls(host):
                context = create_client_context(self._ca_certificate)
                connection = context.wrap_socket(connection, server_hostname=host.encode())
            connection.setblocking(False)
            self._result = connection
        except (OSError, ValueError, TypeError, UsageError) as error:
            self._result = error
        sys.setswitchinterval(default_interval_seconds)
