"""Waiting on non-blocking sockets, TLS ones included, which asyncio's socket methods refuse."""

import asyncio
import contextlib
import socket
import ssl
from collections.abc import Callable
from typing import Protocol, TypeVar

from pinch.common.transport.connection_race import ConnectionRace

Result = TypeVar("Result")


class HasDescriptor(Protocol):
    def fileno(self) -> int: ...


async def open_socket(host: str, port: int) -> socket.socket:
    """Return a non-blocking TCP connection to any address of `host`."""
    loop, is_ready = asyncio.get_running_loop(), asyncio.Event()
    with ConnectionRace(await loop.getaddrinfo(host, port, type=socket.SOCK_STREAM)) as race:
        loop.add_reader(race.poller.fileno(), is_ready.set)
        try:
            while (connection := race.advance()) is None:
                is_ready.clear()
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(race.timeout_seconds):
                        await is_ready.wait()
        finally:
            loop.remove_reader(race.poller.fileno())
    return connection


async def wait_for_socket(connection: HasDescriptor, is_writing: bool) -> None:
    loop, is_ready, descriptor = asyncio.get_running_loop(), asyncio.Event(), connection.fileno()
    (loop.add_writer if is_writing else loop.add_reader)(descriptor, is_ready.set)
    try:
        await is_ready.wait()
    finally:
        if connection.fileno() == descriptor:  # Whoever closes a socket has removed it from the loop.
            (loop.remove_writer if is_writing else loop.remove_reader)(descriptor)


async def call_when_ready(connection: ssl.SSLSocket, operation: Callable[[], Result]) -> Result:
    while True:
        try:
            return operation()
        except (ssl.SSLWantReadError, ssl.SSLWantWriteError) as error:
            is_writing = isinstance(error, ssl.SSLWantWriteError)
        await wait_for_socket(connection, is_writing)
