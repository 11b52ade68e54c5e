"""A node's TLS transport delivers every byte in order, whatever the sizes of writes and socket buffers."""

import asyncio
import contextlib
import random
import socket
import ssl

import pytest
import uvloop
from hypothesis import given, settings
from hypothesis import strategies as st

from pinch.common.transport import tls_transport
from pinch.common.transport.listener import Listener
from pinch.common.transport.tls_transport import TLS_RECORD_BYTES, create_node_context
from pinch.tools.cluster.ports import reserve_port
from tests.support.waiting import TIMEOUT_SECONDS
from tests.unit.test_listener import HOST, create_contexts

WRITE_SIZES = st.sampled_from([0, 1, TLS_RECORD_BYTES, 17 * TLS_RECORD_BYTES]) | st.integers(0, 1 << 20)


@pytest.fixture(scope="module")
def contexts(tmp_path_factory):
    return create_contexts(tmp_path_factory.mktemp("credentials"))


class EchoProtocol(asyncio.Protocol):
    def connection_made(self, transport):
        self.transport = transport
        transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 64 << 10)

    def data_received(self, data):
        self.transport.write(data)

    def pause_writing(self):
        self.transport.pause_reading()

    def resume_writing(self):
        self.transport.resume_reading()


def run_client(server_context, create_protocol, client_function):
    async def serve_client(port):
        with contextlib.closing(Listener(HOST, port, create_protocol, server_context)):
            await asyncio.wait_for(client_function(port), TIMEOUT_SECONDS)

    with reserve_port(HOST) as reservation:
        uvloop.run(serve_client(reservation.getsockname()[1]))


@settings(max_examples=25, deadline=None, derandomize=True)
@given(st.lists(WRITE_SIZES, max_size=8))
def test_echo_returns_every_byte_in_order(contexts, sizes):
    messages = [random.Random(index).randbytes(size) for index, size in enumerate(sizes)]

    async def exchange_messages(port):
        reader, writer = await asyncio.open_connection(HOST, port, ssl=contexts[1])
        with contextlib.closing(writer):
            for message in messages:
                writer.write(message)
            assert await reader.readexactly(sum(sizes)) == b"".join(messages)

    run_client(contexts[0], EchoProtocol, exchange_messages)


def test_close_sends_buffered_data_and_reports_the_loss_once(contexts):
    data, events = random.Random(0).randbytes(8 << 20), []

    class ClosingProtocol(EchoProtocol):
        def connection_made(self, transport):
            super().connection_made(transport)
            transport.write(data)
            transport.write(b"end")
            transport.close()
            transport.write(b"ignored")

        def pause_writing(self):
            events.append("paused")

        def connection_lost(self, exc):
            events.append("lost")
            self.transport.abort()

    def read_stream(port):
        """uvloop's client drops the rest of a stream that ends while its reading is paused."""
        with (
            socket.create_connection((HOST, port), TIMEOUT_SECONDS) as connection,
            contexts[1].wrap_socket(connection, server_hostname=HOST) as client,
            client.makefile("rb") as stream,
        ):
            return stream.read()

    async def read_all(port):
        assert await asyncio.to_thread(read_stream, port) == data + b"end"

    run_client(contexts[0], ClosingProtocol, read_all)
    assert events == ["paused", "lost"]


@pytest.mark.parametrize("message", [b"", b"GET / HTTP/1.1\r\n\r\n"])
def test_connection_without_a_handshake_is_closed(contexts, monkeypatch, message):
    monkeypatch.setattr(tls_transport, "HANDSHAKE_TIMEOUT_SECONDS", 0.1)

    async def send_plaintext(port):
        reader, writer = await asyncio.open_connection(HOST, port)
        with contextlib.closing(writer), contextlib.suppress(ConnectionResetError):
            writer.write(message)
            assert b"GET" not in await reader.read()

    run_client(contexts[0], EchoProtocol, send_plaintext)


def test_tls_1_2_is_refused(tmp_path):
    server_context, client_context = create_contexts(tmp_path)
    client_context.minimum_version = client_context.maximum_version = ssl.TLSVersion.TLSv1_2

    async def open_connection(port):
        with pytest.raises((ssl.SSLError, ConnectionResetError)):
            await asyncio.open_connection(HOST, port, ssl=client_context)

    run_client(server_context, EchoProtocol, open_connection)


def test_invalid_key_file_is_named(tmp_path):
    create_contexts(tmp_path)
    (tmp_path / "node.key").write_text("invalid")
    with pytest.raises(OSError, match=r"node\.key"):
        create_node_context(tmp_path / "node.pem", tmp_path / "node.key")
