"""Connects to whichever address of a host answers first, as RFC 8305 describes.

`pinch run` imports this module before its first connection, so it imports neither asyncio nor msgspec.
"""

import errno
import itertools
import os
import select
import socket
from collections import deque
from collections.abc import Sequence
from typing import Any, Self

ATTEMPT_DELAY_SECONDS = 0.25


class ConnectionRace:
    """Call `advance` until it returns a socket, and between calls wait for `poller` or `timeout_seconds`."""

    # Only a process's first connections wait for an address family that drops packets.
    _preferred_family: int | None = None

    def __init__(self, addresses: Sequence[tuple[Any, ...]]) -> None:
        """`addresses` is a result of getaddrinfo."""
        first_family = ConnectionRace._preferred_family or addresses[0][0]
        pairs = itertools.zip_longest(
            [item for item in addresses if item[0] == first_family],
            [item for item in addresses if item[0] != first_family],
        )
        self._untried = deque(filter(None, itertools.chain.from_iterable(pairs)))
        self._attempts: dict[int, socket.socket] = {}
        self._error = OSError()
        self.poller = select.epoll()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for connection in self._attempts.values():
            connection.close()
        self.poller.close()

    @property
    def descriptors(self) -> list[int]:
        return [self.poller.fileno(), *self._attempts]

    @property
    def timeout_seconds(self) -> float | None:
        return ATTEMPT_DELAY_SECONDS if self._untried else None

    def advance(self) -> socket.socket | None:
        """Return a connected non-blocking socket, or start the next attempt. Raise once all have failed."""
        for descriptor, _ in self.poller.poll(0):
            self.poller.unregister(descriptor)
            connection = self._attempts.pop(descriptor)
            if not (error_number := connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)):
                ConnectionRace._preferred_family = connection.family
                return connection
            self._error = OSError(error_number, os.strerror(error_number))
            connection.close()
        while self._untried:
            try:
                self._start_attempt(self._untried.popleft())
                break
            except OSError as error:
                self._error = error
        if not self._attempts:
            raise self._error
        return None

    def _start_attempt(self, address: tuple[Any, ...]) -> None:
        connection = socket.socket(*address[:3])
        connection.setblocking(False)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if (error_number := connection.connect_ex(address[4])) not in (0, errno.EINPROGRESS):
            connection.close()
            raise OSError(error_number, os.strerror(error_number))
        self._attempts[connection.fileno()] = connection
        self.poller.register(connection, select.EPOLLOUT)
