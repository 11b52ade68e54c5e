"""Finds the requests that a client has left without their data, which it may have taken for absent."""

from collections.abc import Callable

from aiohttp import web

from pinch.worker.gateway.connections import get_connection_state
from pinch.worker.gateway.exchange import Exchange

ZARR_2_METADATA_NAMES = (".zarray", ".zmetadata")


class AbandonmentTracker:
    def __init__(self, on_abandoned: Callable[[Exchange], None]) -> None:
        self._on_abandoned = on_abandoned
        self._latest_exchanges: dict[web.RequestHandler, Exchange] = {}  # Of each open connection.
        # The last attempt of each call that is open or was abandoned. Of the abandoned ones without an
        # ID, only the first is kept, under the key None.
        self._last_attempts: dict[str | None, Exchange] = {}
        # aiohttp connects only to send a request, so it has timed out if it closes a connection without one.
        self.has_unsent_request = self._is_zarr_client_aiohttp = False
        self._zarr_directories: set[str] = set()  # The URL paths whose Zarr 2 metadata was requested.

    def add_exchange(self, exchange: Exchange) -> None:
        """A connection's next request shows that its client has read the previous response."""
        if previous := self._latest_exchanges.get(exchange.request.protocol):
            self._forget_attempt(previous)
        self._latest_exchanges[exchange.request.protocol] = exchange
        if call_id := get_call_id(exchange):
            self._last_attempts[call_id] = exchange

    def classify_file(self, exchange: Exchange) -> None:
        """A total timeout can expire while data is unread, and Zarr 2 reads its chunks without a range."""
        directory, _, name = exchange.request.path.rpartition("/")
        if name in ZARR_2_METADATA_NAMES:
            self._zarr_directories.add(directory)
            user_agent = exchange.request.headers.get("User-Agent", "")
            self._is_zarr_client_aiohttp |= "aiohttp/" in user_agent or "aiobotocore/" in user_agent
        elif self._zarr_directories and not name.startswith("."):
            while directory and directory not in self._zarr_directories:
                directory = directory.rpartition("/")[0]
            exchange.needs_all |= bool(directory)

    def end_connection(self, connection: web.RequestHandler) -> None:
        """Call this before the socket is closed."""
        if exchange := self._latest_exchanges.pop(connection, None):
            if not exchange.is_abandoned():
                return self._forget_attempt(exchange)
            if not get_call_id(exchange):
                self._last_attempts.setdefault(None, exchange)
            self._on_abandoned(exchange)
        elif self._is_zarr_client_aiohttp:  # A FIN counts as one byte.
            self.has_unsent_request |= get_connection_state(connection.transport).received_bytes == 1

    def is_retried(self, exchange: Exchange) -> bool:
        call_id = get_call_id(exchange)
        return call_id is not None and self._last_attempts.get(call_id) is not exchange

    def list_open_exchanges(self) -> list[Exchange]:
        """Return the latest one of each connection."""
        return list(self._latest_exchanges.values())

    def has_zarr_2_client(self) -> bool:
        """Whether Zarr 2's metadata was requested, and a client is still connected."""
        return bool(self._zarr_directories and self._latest_exchanges)

    def find_abandoned_exchange(self) -> Exchange | None:
        """End all connections, and return an abandoned request that no retry has completed."""
        for connection in list(self._latest_exchanges):
            self.end_connection(connection)
        return next(iter(self._last_attempts.values()), None)

    def _forget_attempt(self, exchange: Exchange) -> None:
        if self._last_attempts.get(call_id := get_call_id(exchange)) is exchange:
            del self._last_attempts[call_id]


def get_call_id(exchange: Exchange) -> str | None:
    """AWS's SDKs send one ID with all attempts of a call. No other retry differs from a separate read."""
    return exchange.request.headers.get("amz-sdk-invocation-id") or None
