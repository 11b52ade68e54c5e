"""A client that disconnects at any point of a request is no error of the node."""

import asyncio
from unittest.mock import Mock

import pytest
from aiohttp import web

from pinch.common.transport.metrics import NodeMetrics
from pinch.common.transport.protocol_version import format_authorization
from pinch.common.transport.server import create_application, create_response, logger, read_message
from pinch.common.transport.tokens import Claims, TokenSigner, TokenVerifier, create_signing_key

BODY_BYTES = 1000


async def read_body(request):
    return create_response(await read_message(request, bytes))


async def ignore_body(request):
    return create_response()


async def stream_response(request):
    response = web.StreamResponse()
    await response.prepare(request)
    for _ in range(3):
        await asyncio.sleep(0)
        await response.write(b"part")
    return response


async def raise_bug(request):
    raise RuntimeError("a bug")


async def serve_incomplete_request(handler, iteration_count):
    """Deliver a request's head, and iteration_count iterations later a partial body and a disconnect."""
    signer = TokenSigner(create_signing_key())
    application = create_application("node", TokenVerifier(signer.public_key), NodeMetrics([]))
    application.add_routes([web.post("/", handler)])
    runner = web.AppRunner(application, logger=logger, access_log=None, lingering_time=0.01)
    await runner.setup()
    protocol = runner.server()
    protocol.connection_made(
        Mock(asyncio.Transport, get_extra_info=lambda *_: None, is_closing=lambda: False)
    )
    await asyncio.sleep(0)
    authorization = format_authorization(signer.sign_claims(Claims("admin")))
    head = f"POST / HTTP/1.1\r\nHost: node\r\nAuthorization: {authorization}\r\nContent-Length: {BODY_BYTES}"
    protocol.data_received(f"{head}\r\n\r\n".encode())
    for _ in range(iteration_count):
        await asyncio.sleep(0)
    protocol.data_received(b"part")
    protocol.connection_lost(None)
    await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()}, return_exceptions=True)
    await runner.cleanup()


@pytest.mark.parametrize("handler", [read_body, ignore_body, stream_response])
async def test_disconnect_logs_no_exception(handler, caplog):
    for iteration_count in range(10):
        await serve_incomplete_request(handler, iteration_count)
    assert [record.exc_info[1] for record in caplog.records if record.exc_info] == []


async def test_bug_in_a_handler_is_logged_although_its_client_has_disconnected(caplog):
    await serve_incomplete_request(raise_bug, 1)
    assert [str(record.exc_info[1]) for record in caplog.records if record.exc_info] == ["a bug"]
