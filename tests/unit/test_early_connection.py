"""The agent's first connection is verified like any other, and its failure costs only a failover."""

import asyncio
import contextlib
import socket

import pytest

from pinch.common.transport import connection, tls
from pinch.common.transport.certificates import create_certificate_authority, issue_node_certificate
from pinch.worker.agent.early_connection import EarlyConnection, EarlyRequest
from pinch.worker.agent.metadata_client import MetadataClient
from tests.support.certificates import write_credentials

HOST = "127.0.0.1"
TARGET = "/?request_id=1"


@pytest.fixture(autouse=True)
def require_tls_on_loopback(monkeypatch):
    for module in (connection, tls):
        monkeypatch.setattr(module, "requires_tls", lambda host: True)


@contextlib.asynccontextmanager
async def serve_replica(directory, authority, certificate_host=HOST):
    """Yield the address, and a list that gets the request of each connection."""
    requests = []

    async def answer_request(reader, writer):
        requests.append(await reader.readuntil(b"\r\n\r\n"))
        writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok")
        writer.close()

    files = directory / "node.pem", directory / "node.key"
    write_credentials(issue_node_certificate(authority, certificate_host, "metadata"), *files)
    async with await asyncio.start_server(
        answer_request, HOST, 0, ssl=tls.create_server_context(*files)
    ) as server:
        yield f"{HOST}:{server.sockets[0].getsockname()[1]}", requests


async def send_request(authority, early_address, *other_addresses):
    early_connection = EarlyConnection([early_address])
    early_connection.start_thread(authority.certificate_pem)
    early_connection.send_request(EarlyRequest(TARGET, "token", b"", ""))
    context = tls.create_client_context(authority.certificate_pem)
    with contextlib.closing(MetadataClient([*other_addresses, early_address], context)) as client:
        client.adopt_connection(early_connection)
        return await client.request("POST", TARGET, "token", None, 30, hedge_delay=0.05)


async def test_request_uses_the_early_connection(tmp_path, monkeypatch):
    monkeypatch.delattr(connection, "open_socket")
    authority = create_certificate_authority()
    async with serve_replica(tmp_path, authority) as (address, requests):
        assert await send_request(authority, address) == b"ok"
    assert len(requests) == 1


@pytest.mark.parametrize("defect", ["authority", "host"])
async def test_token_is_not_sent_to_a_replica_with_a_wrong_certificate(tmp_path, defect):
    authority = create_certificate_authority()
    wrong = (create_certificate_authority(), HOST) if defect == "authority" else (authority, "node0")
    async with (
        serve_replica(tmp_path, *wrong) as (wrong_address, wrong_requests),
        serve_replica(tmp_path, authority) as (address, requests),
    ):
        assert await send_request(authority, wrong_address, address) == b"ok"
    assert (len(wrong_requests), len(requests)) == (0, 1)


@pytest.mark.parametrize("is_listening", [False, True], ids=["refused", "silent"])
async def test_another_replica_answers_if_the_early_one_does_not(tmp_path, is_listening):
    authority = create_certificate_authority()
    with socket.socket() as replica:
        replica.bind((HOST, 0))
        if is_listening:
            replica.listen()
        async with serve_replica(tmp_path, authority) as (address, requests):
            assert await send_request(authority, f"{HOST}:{replica.getsockname()[1]}", address) == b"ok"
    assert requests[0].startswith(f"POST {TARGET} ".encode())  # With the same request ID, it has one effect.
