"""Both TLS clients of `Connection` accept and refuse the same servers, and deliver the same bytes."""

import asyncio
import contextlib
import fcntl
import hashlib
import random
import socket
import ssl
import termios

import pytest

from pinch.common.transport import connection, tls_socket
from pinch.common.transport.certificates import (
    create_certificate_authority,
    create_peer_certificate,
    issue_node_certificate,
)
from pinch.common.transport.connection import BufferedResponse, Connection, ResponseError
from pinch.common.transport.sockets import open_socket
from pinch.common.transport.tls import create_client_context, create_server_context_from_pem

AUTHORITY = create_certificate_authority()
CLIENT_CONTEXT = create_client_context(AUTHORITY.certificate_pem)
pytestmark = pytest.mark.parametrize("is_bulk", [False, True], ids=["ssl", "cryptography"])


@pytest.fixture(autouse=True)
def resolve_every_host_to_loopback(monkeypatch):
    monkeypatch.setattr(connection, "open_socket", lambda host, port: open_socket("127.0.0.1", port))


def format_response(body, headers=b""):
    return b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n%b\r\n%b" % (len(body), headers, body)


def create_context(credentials):
    return create_server_context_from_pem(credentials.certificate_pem + credentials.key_pem)


def create_node_context(host="node0", authority=AUTHORITY):
    return create_context(issue_node_certificate(authority, host, "storage"))


@contextlib.asynccontextmanager
async def serve(context, answer_requests):
    async def serve_connection(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.IncompleteReadError):
            await answer_requests(reader, writer)
            await reader.read()

    with contextlib.closing(
        await asyncio.start_server(serve_connection, "127.0.0.1", 0, ssl=context)
    ) as server:
        yield server.sockets[0].getsockname()[1]


def send_request(client, body=None):
    response = BufferedResponse(4 << 20)
    client.send("GET", "/", "token", body, response)
    return response.future


async def request_once(context, host, is_bulk, fingerprint=b""):
    """Return the body or the error's text. A refused server must not have got the token."""
    requests = []

    async def answer_request(reader, writer):
        requests.append(await reader.readuntil(b"\r\n\r\n"))
        writer.write(format_response(b"ok"))

    async with serve(context, answer_request) as port:
        client = Connection(f"{host}:{port}", CLIENT_CONTEXT, fingerprint, is_bulk=is_bulk)
        try:
            body = (await send_request(client))[1]
            assert isinstance(client._socket, tls_socket.TlsSocket) == (is_bulk and tls_socket.IS_SUPPORTED)
            return body
        except ResponseError as error:
            assert not requests
            return str(error)
        finally:
            client.close("closed")


@pytest.mark.parametrize("host", ["192.0.2.1", "[2001:db8::1]", "node0", "Storage.lab.example"])
async def test_certificate_of_the_host_is_accepted(is_bulk, host):
    assert await request_once(create_node_context(host), host, is_bulk) == b"ok"


@pytest.mark.parametrize(
    ("issued_host", "host"),
    [
        ("node0", "node1"),
        ("node0.lab.example", "lab.example"),
        ("node*.lab.example", "node0.lab.example"),
        ("192.0.2.1", "192.0.2.2"),
        ("node0", "192.0.2.1"),
        ("[2001:db8::1]", "[2001:db8::2]"),
        ("192.0.2.1", "pinch-storage"),  # The certificate's common name.
    ],
)
async def test_certificate_of_another_host_is_refused(is_bulk, issued_host, host):
    error = await request_once(create_node_context(issued_host), host, is_bulk)
    assert "certificate verify failed" in error and "mismatch" in error


@pytest.mark.parametrize("host", ["", ".lab.example", "node0.lab.example\0"])
async def test_name_that_would_disable_the_check_is_refused(is_bulk, host):
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as plain_socket,
        pytest.raises((ValueError, TypeError)),
    ):
        connection.wrap_socket(plain_socket, CLIENT_CONTEXT, host, is_bulk)


@pytest.mark.parametrize("issuer", ["another cluster", "itself", "a node"])
async def test_certificate_of_another_issuer_is_refused(is_bulk, issuer):
    if issuer == "a node":
        node = issue_node_certificate(AUTHORITY, "node1", "storage")
        forged = issue_node_certificate(node, "node0", "storage")
        context = create_server_context_from_pem(
            forged.certificate_pem + node.certificate_pem + forged.key_pem
        )
    elif issuer == "itself":
        context = create_context(create_peer_certificate())
    else:
        context = create_node_context(authority=create_certificate_authority())
    assert "certificate verify failed" in await request_once(context, "node0", is_bulk)


async def test_tls_1_2_is_refused(is_bulk):
    context = create_node_context()
    context.minimum_version = context.maximum_version = ssl.TLSVersion.TLSv1_2
    assert await request_once(context, "node0", is_bulk) != b"ok"


async def test_peer_must_have_the_stated_fingerprint(is_bulk):
    credentials = create_peer_certificate()
    fingerprint = hashlib.sha256(ssl.PEM_cert_to_DER_cert(credentials.certificate_pem)).digest()
    assert await request_once(create_context(credentials), "192.0.2.1", is_bulk, fingerprint) == b"ok"
    for context in create_context(create_peer_certificate()), create_node_context("192.0.2.1"):
        assert "fingerprint" in await request_once(context, "192.0.2.1", is_bulk, fingerprint)


async def test_ssl_replaces_a_binding_without_host_checks(is_bulk, monkeypatch):
    assert tls_socket.IS_SUPPORTED
    monkeypatch.setattr(tls_socket, "IS_SUPPORTED", False)
    assert await request_once(create_node_context(), "node0", is_bulk) == b"ok"
    assert "mismatch" in await request_once(create_node_context(), "node1", is_bulk)


async def test_concurrent_connections_deliver_pipelined_responses_in_any_pieces(is_bulk):
    generator = random.Random(1)
    bodies = [generator.randbytes(size) for size in [0, 1, 4000, 16384, 3, 0, 700_000, 65536, 5] * 2]
    data = b"".join(map(format_response, bodies))

    async def answer_requests(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        start = 0
        while start < len(data):
            writer.write(data[start : (start := start + generator.choice([1, 30, 5000, 16384, 300_000]))])
            await asyncio.sleep(0)

    async with serve(create_node_context(), answer_requests) as port:
        clients = [Connection(f"node0:{port}", CLIENT_CONTEXT, is_bulk=is_bulk) for _ in range(4)]
        results = await asyncio.gather(*(send_request(client) for client in clients for _ in bodies))
        for client in clients:
            client.close("closed")
    assert results == [(200, body) for body in bodies] * len(clients)


async def test_request_larger_than_the_socket_buffers_arrives_intact(is_bulk):
    body = random.Random(2).randbytes(16 << 20)

    async def answer_request(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(format_response(hashlib.sha256(await reader.readexactly(len(body))).digest()))

    async with serve(create_node_context(), answer_request) as port:
        client = Connection(f"node0:{port}", CLIENT_CONTEXT, is_bulk=is_bulk)
        assert await send_request(client, body) == (200, hashlib.sha256(body).digest())
        client.close("closed")


@pytest.mark.parametrize("fault", ["close", "abort", "invalid record"])
async def test_torn_response_fails(is_bulk, fault):
    async def answer_request(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(format_response(bytes(1000))[:500])
        if fault == "invalid record":
            with writer.get_extra_info("socket").dup() as plain_socket:
                plain_socket.send(b"\x17\x03\x03\x04\x00" + bytes(1024))
        else:
            getattr(writer.transport, fault)()

    async with serve(create_node_context(), answer_request) as port:
        with pytest.raises(ResponseError):
            await send_request(Connection(f"node0:{port}", CLIENT_CONTEXT, is_bulk=is_bulk))
    assert await request_once(create_node_context(), "node0", is_bulk) == b"ok"


@pytest.mark.parametrize("skip_count", [2, 3, -1])
async def test_response_may_overtake_only_pending_requests(is_bulk, skip_count):
    async def answer_requests(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(format_response(b"c", b"pinch-skip: %d\r\n" % skip_count))
        writer.write(format_response(b"a") + format_response(b"b"))

    async with serve(create_node_context(), answer_requests) as port:
        client = Connection(f"node0:{port}", CLIENT_CONTEXT, is_bulk=is_bulk)
        results = await asyncio.gather(*(send_request(client) for _ in range(3)), return_exceptions=True)
        client.close("closed")
    if skip_count == 2:
        assert results == [(200, b"a"), (200, b"b"), (200, b"c")]
    else:
        assert all(isinstance(result, ResponseError) for result in results)


async def test_bytes_below_the_watermark_are_not_silence(is_bulk):
    body, may_continue = bytes(1 << 20), asyncio.Semaphore(0)
    data = format_response(body)

    async def answer_request(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        for part in data[:1000], data[1000:2000], data[2000:]:
            writer.write(part)
            await may_continue.acquire()

    async with serve(create_node_context(), answer_request) as port:
        client = Connection(f"node0:{port}", CLIENT_CONTEXT, is_bulk=is_bulk)
        response = BufferedResponse(len(body))
        response.is_deferrable = True
        client.send("GET", "/", "token", None, response)
        while not client.received_bytes:
            await asyncio.sleep(0.001)
        may_continue.release()
        while not any(fcntl.ioctl(client._socket.fileno(), termios.FIONREAD, bytes(4))):
            await asyncio.sleep(0.001)
        assert client.received_bytes == 1000
        assert client.measure_silence(client.last_activity + 5) == 0
        while client.received_bytes < 2000:
            await asyncio.sleep(0.001)
        assert client.measure_silence(client.last_activity + 5) == pytest.approx(5)
        may_continue.release()
        assert await response.future == (200, body)
        client.close("closed")
