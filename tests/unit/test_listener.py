"""A listener ends its connections when it closes, and retains none that has ended."""

import asyncio
import contextlib
import gc
import socket
import weakref

import pytest
import uvloop

from pinch.common.transport.certificates import create_certificate_authority, issue_node_certificate
from pinch.common.transport.listener import Listener
from pinch.common.transport.tls import create_client_context
from pinch.common.transport.tls_transport import create_node_context
from pinch.tools.cluster.ports import reserve_port
from tests.support.certificates import write_credentials
from tests.support.waiting import TIMEOUT_SECONDS

HOST = "127.0.0.1"


def create_contexts(directory):
    """Return a server's TLS context, and that of a client that trusts it."""
    authority = create_certificate_authority()
    files = directory / "node.pem", directory / "node.key"
    write_credentials(issue_node_certificate(authority, HOST, "storage"), *files)
    return create_node_context(*files), create_client_context(authority.certificate_pem)


@pytest.mark.parametrize("uses_tls", [False, True])
def test_connections_end_with_the_listener_and_are_not_retained(tmp_path, uses_tls):
    server_context, client_context = create_contexts(tmp_path) if uses_tls else (None, None)
    protocols = weakref.WeakSet()

    class EchoProtocol(asyncio.Protocol):
        def connection_made(self, transport):
            self.transport = transport
            protocols.add(self)

        def data_received(self, data):
            self.transport.write(data)

    async def open_connection(port):
        reader, writer = await asyncio.open_connection(HOST, port, ssl=client_context)
        writer.write(b"a")
        assert await reader.read(1) == b"a"
        return reader, writer

    async def check_listener(port):
        listener = Listener(HOST, port, EchoProtocol, server_context)
        (await open_connection(port))[1].close()
        while protocols:
            await asyncio.sleep(0.01)
            gc.collect()
        reader, writer = await open_connection(port)
        listener.close()
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            writer.write(b"b")
            assert await reader.read(1) == b""

    with reserve_port(HOST) as reservation:
        uvloop.run(asyncio.wait_for(check_listener(reservation.getsockname()[1]), TIMEOUT_SECONDS))


@pytest.mark.parametrize("iteration_count", range(8))
def test_connection_that_is_being_accepted_ends_properly_with_the_listener(iteration_count):
    """A protocol that is not told of the end would write its response to a closed transport."""
    open_protocols = set()

    class RecordingProtocol(asyncio.Protocol):
        def connection_made(self, transport):
            open_protocols.add(self)

        def connection_lost(self, error):
            open_protocols.remove(self)

    async def run_iterations(count):
        for _ in range(count):
            await asyncio.sleep(0)

    async def check_listener(port):
        listener = Listener(HOST, port, RecordingProtocol, None)
        with socket.create_connection((HOST, port), TIMEOUT_SECONDS) as client:
            await run_iterations(iteration_count)
            listener.close()
            await run_iterations(20)
            assert not open_protocols
            with contextlib.suppress(ConnectionError):
                assert client.recv(1) == b""

    with reserve_port(HOST) as reservation:
        uvloop.run(check_listener(reservation.getsockname()[1]))
