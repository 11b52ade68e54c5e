"""Sends a node's repair requests through a metadata replica while it cannot reach a live peer.

The replicas reach both ends of a cut link, so neither is declared dead, and their groups do not move.
"""

import math
import time
from collections.abc import Sequence
from typing import Any

from pinch.common.errors import PinchError, UnavailableError
from pinch.common.transport.client import REQUEST_TIMEOUT_SECONDS, HttpClient
from pinch.common.transport.status import StaleEpochError
from pinch.model.ownership import Member
from pinch.server.storage.client import ChunkClient

# A peer that has crashed is declared dead in about this time, so its peers send the replicas few requests.
RELAY_DELAY_SECONDS = 10
RELAY_EXPIRY_SECONDS = 600  # The direct link is then tried again.


class PeerRouter:
    def __init__(self, http: HttpClient, replica_addresses: Sequence[str]) -> None:
        self._http = http
        self._replica_addresses = list(replica_addresses)
        # By address, the monotonic start of the first of its consecutive direct requests that have failed.
        self._failure_times: dict[str, float] = {}

    def clear_failures(self) -> None:
        self._failure_times.clear()

    async def send_request(self, peer: Member, path: str, message: object, **options: Any) -> bytes:
        """POST `message`. `options` are those of HttpClient.send_request."""
        started_at = time.monotonic()
        failure_seconds = started_at - self._failure_times.get(peer.address, -math.inf)
        if RELAY_DELAY_SECONDS <= failure_seconds < RELAY_EXPIRY_SECONDS:
            if (body := await self._relay_request(peer, path, message, options)) is not None:
                return body
            self._failure_times[peer.address] = time.monotonic()
        try:
            body = await self._http.send_request(peer.address, "POST", path, message, **options)
        except UnavailableError as error:
            if failure_seconds >= RELAY_EXPIRY_SECONDS and not isinstance(error, StaleEpochError):
                self._failure_times[peer.address] = started_at
            raise
        self._failure_times.pop(peer.address, None)
        return body

    async def _relay_request(
        self, peer: Member, path: str, message: object, options: dict[str, Any]
    ) -> bytes | None:
        """Return None if no replica has relayed it."""
        relay_path = f"/v1/relay/{peer.name}{path.removeprefix('/v1')}"
        for address in self._replica_addresses.copy():
            try:
                body = await self._http.send_request(address, "POST", relay_path, message, **options)
            except StaleEpochError:
                raise
            except PinchError:
                continue
            self._replica_addresses.sort(key=address.__ne__)
            return body
        return None


class RoutedChunkClient(ChunkClient):
    """Only list_chunks and fetch_chunks can be relayed."""

    def __init__(self, http: HttpClient, router: PeerRouter, peer: Member) -> None:
        super().__init__(http, peer.address)
        self._router = router
        self._peer = peer

    async def _post(
        self,
        path: str,
        message: object,
        epoch: int = 0,
        timeout_seconds: float = REQUEST_TIMEOUT_SECONDS,
        **query: int,
    ) -> bytes:
        return await self._router.send_request(
            self._peer, path, message, query={"epoch": epoch, **query}, timeout_seconds=timeout_seconds
        )
