"""Forwards a distant worker's chunk request to a replica, as its proxy (journal/proxies.md).

The request keeps the worker's capability and offer, so the replica authorizes and redirects it as usual.
Nothing is cached or verified here.
"""

import asyncio
import ssl
import time
from collections.abc import Callable

from pinch.common.transport.connection import BufferedResponse, ResponseError
from pinch.common.transport.sources import SourcePool
from pinch.model.chunk_request import (
    BAD_GATEWAY_STATUS,
    MAX_PEER_REQUEST_BLOCKS,
    REDIRECT_STATUS,
    Offer,
    RangeRequest,
)
from pinch.model.digest import BLOCK_BYTES
from pinch.model.placement import ClusterMap

# The worker's later requests wait behind this one.
TIMEOUT_SECONDS = 0.5
MAX_RESPONSE_BYTES = (MAX_PEER_REQUEST_BLOCKS + 1) * BLOCK_BYTES  # With the block table.


class Forwarder:
    def __init__(self, tls_context: ssl.SSLContext, get_cluster_map: Callable[[], ClusterMap]) -> None:
        self._sources = SourcePool(tls_context)
        self._get_cluster_map = get_cluster_map

    async def forward_request(
        self, request: RangeRequest, authorization: str, offer: Offer | None
    ) -> tuple[int, bytes]:
        """Return the status and body of the replica's blocks or redirect, or BAD_GATEWAY_STATUS."""
        cluster_map = self._get_cluster_map()
        nodes = cluster_map.get_read_nodes(bytes.fromhex(request.digest_hex)) if cluster_map.nodes else []
        if request.replica_index is None or request.replica_index >= len(nodes):
            return BAD_GATEWAY_STATUS, f"the chunk has no replica {request.replica_index}".encode()
        node = nodes[request.replica_index]
        connection = self._sources.get_connection(self._sources.get_source(node.address))
        response = BufferedResponse(MAX_RESPONSE_BYTES)
        target = request._replace(replica_index=None).format_target()
        token = authorization.partition(" ")[2]
        connection.send("GET", target, token, None, response, offer.format_header() if offer else "")
        connection.flush()
        try:
            async with asyncio.timeout(TIMEOUT_SECONDS):
                status, body = await response.future
            if status in (200, REDIRECT_STATUS):
                return status, body
            reason = f"status {status}"
        except ResponseError as error:
            reason = str(error)
        except TimeoutError:
            reason = "timed out"
            if time.monotonic() - connection.last_activity > TIMEOUT_SECONDS / 2:
                connection.close(reason)
        return BAD_GATEWAY_STATUS, f"{node.name}: {reason}".encode()
