"""Serves hot blocks to other workers over TLS, in bounded memory, to bearers of a storage node's ticket."""

import asyncio
import contextlib
import hashlib
import os
import random
import re
import socket
import ssl
import time
import weakref
from functools import partial

from pinch.common.errors import NotFoundError
from pinch.common.system.linux import TCP_NOTSENT_LOWAT
from pinch.common.transport.connection import MAX_HEAD_BYTES, TLS_RECORD_BYTES
from pinch.common.transport.protocol_version import SCHEME
from pinch.common.transport.sockets import call_when_ready
from pinch.common.transport.tls import create_server_context_from_pem
from pinch.model.chunk_request import MAX_PEER_REQUEST_BLOCKS, TOO_EARLY_STATUS, Offer, Redirect
from pinch.model.chunk_serving import format_response_head, is_ticket_valid, parse_request_line
from pinch.worker.fetch.shared_blocks import SharedBlocks, copy_blocks

MAX_CONNECTION_COUNT = 64
MAX_RESPONSE_COUNT = 4  # Each holds a copy of at most MAX_PEER_REQUEST_BLOCKS blocks.
MAX_UNSENT_BYTES = 256 << 10  # In the kernel, for each connection.
HANDSHAKE_TIMEOUT_SECONDS = 5
RESPONSE_TIMEOUT_SECONDS = 5
# For blocks that are on their way. Waiting longer would look like silence, and two peers could deadlock.
MAX_WAIT_SECONDS = 0.2

_TICKET = re.compile(rf"\r\nAuthorization: {SCHEME} (\w+)\r\n".encode())


def open_listener(host: str, ports: range) -> socket.socket:
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    for port in random.sample(ports, min(len(ports), 256)):
        with contextlib.suppress(OSError):
            return socket.create_server((host, port), family=family)
    raise OSError(f"no port from {ports[0]} to {ports[-1]} is free on {host}")


class PeerServer:
    def __init__(self, host: str, ports: range, invitation: Redirect) -> None:
        self.blocks = SharedBlocks()
        self._tls_context = create_server_context_from_pem(invitation.certificate_pem + invitation.key_pem)
        self._listener = open_listener(host, ports)
        fingerprint = hashlib.sha256(ssl.PEM_cert_to_DER_cert(invitation.certificate_pem)).digest()
        self.offer = Offer(host, self._listener.getsockname()[1], fingerprint, os.urandom(32))
        self._tasks: dict[ssl.SSLSocket, asyncio.Task[None]] = {}  # Least recently authorized first.
        self._authorized: weakref.WeakSet[ssl.SSLSocket] = weakref.WeakSet()
        self._response_slots = asyncio.Semaphore(MAX_RESPONSE_COUNT)
        self._listener.setblocking(False)
        asyncio.get_running_loop().add_reader(self._listener.fileno(), self._accept_connection)

    def _accept_connection(self) -> None:
        with contextlib.suppress(OSError):
            connection = self._listener.accept()[0]
            connection.setblocking(False)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES)
            connection = self._tls_context.wrap_socket(
                connection, server_side=True, do_handshake_on_connect=False
            )
            if len(self._tasks) == MAX_CONNECTION_COUNT:
                # Connections without a ticket give way first, so that a port scan cuts off no reader.
                self._tasks.pop(min(self._tasks, key=self._authorized.__contains__)).cancel()
            self._tasks[connection] = asyncio.create_task(self._serve_connection(connection))

    async def _serve_connection(self, connection: ssl.SSLSocket) -> None:
        with connection, contextlib.suppress(OSError):
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
                await call_when_ready(connection, connection.do_handshake)
            data = bytearray()
            while len(data) < MAX_HEAD_BYTES and (
                part := await call_when_ready(connection, lambda: connection.recv(TLS_RECORD_BYTES))
            ):
                data += part
                deadline = asyncio.get_running_loop().time() + MAX_WAIT_SECONDS
                while end := data.find(b"\r\n\r\n") + 1:
                    await self._answer_request(connection, data[: end + 3], deadline)
                    del data[: end + 3]
                    await asyncio.sleep(0)  # The worker's own reads come first.
        self._tasks.pop(connection, None)

    async def _answer_request(self, connection: ssl.SSLSocket, head: bytearray, deadline: float) -> None:
        request, _ = parse_request_line(head) or (None, 0)
        ticket = _TICKET.search(head)
        if not (
            request
            and ticket
            and 1 <= request.block_count <= MAX_PEER_REQUEST_BLOCKS
            and is_ticket_valid(self.offer, bytes(ticket[1]), request, time.time())
        ):
            await send_response(connection, 403, [])
            raise PermissionError("the request is malformed, or its ticket is not valid")
        self._tasks[connection] = self._tasks.pop(connection)
        self._authorized.add(connection)
        try:
            async with asyncio.timeout_at(deadline):
                transfers = await self.blocks.wait_for_blocks(request)
                await self._response_slots.acquire()
            try:
                await send_response(connection, 200, copy_blocks(transfers))
            finally:
                self._response_slots.release()
        except NotFoundError:
            await send_response(connection, 404, [])
        except TimeoutError:
            await send_response(connection, TOO_EARLY_STATUS, [])


async def send_response(connection: ssl.SSLSocket, status: int, parts: list[bytes]) -> None:
    head = format_response_head(status, sum(map(len, parts)))
    # OpenSSL writes each record by itself, which would otherwise be a packet and a wake-up of its own.
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
    try:
        async with asyncio.timeout(RESPONSE_TIMEOUT_SECONDS):
            for part in [head + b"".join(parts[:1]), *parts[1:]]:
                view = memoryview(part)
                while view:
                    view = view[await call_when_ready(connection, partial(connection.send, view)) :]
    except TimeoutError:
        raise ConnectionError("the peer has stopped reading") from None
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
