"""Checks that a sponsor can connect to a joining member's etcd port, before that member's etcd starts."""

import asyncio
import contextlib
import socket
from collections.abc import AsyncIterator

from pinch.common.errors import UnavailableError
from pinch.common.transport.addresses import parse_address
from pinch.server.metadata.store.process import get_listen_address
from pinch.server.metadata.store.settings import MemberSettings

PROBE_TIMEOUT_SECONDS = 3.0  # For each IP address of the host.
# Go binds both IP versions for an unspecified address, and only IPv4 for localhost.
_BOUND_HOSTS = {"0.0.0.0": None, "::": None, "localhost": "127.0.0.1"}


@contextlib.asynccontextmanager
async def listen_on_peer_port(settings: MemberSettings) -> AsyncIterator[bool]:
    """Accept and close connections on the addresses that etcd binds. Yield whether they could be bound."""
    host, port = parse_address(get_listen_address(settings))
    try:
        server = await asyncio.start_server(
            lambda _, writer: writer.close(), _BOUND_HOSTS.get(host, host), port
        )
    except OSError:  # etcd fails in the same way, and its exit names the cause.
        yield False
    else:
        with contextlib.closing(server):
            yield True


async def probe_peer_port(address: str) -> None:
    def open_and_close_connection() -> None:
        socket.create_connection(parse_address(address), PROBE_TIMEOUT_SECONDS).close()

    try:
        await asyncio.to_thread(open_and_close_connection)
    except OSError as error:
        raise UnavailableError(f"cannot connect to the etcd port {address}: {error}") from error
