"""A storage node's copy of the placement, updated by deltas."""

import random

from pinch.model.ownership import Placement
from pinch.model.placement_delta import PlacementDelta, apply_delta
from pinch.transport.client import FAILOVER_DELAY_SECONDS, MetadataClient, decode_message

HEDGE_SECONDS_PER_NODE = 0.003


class PlacementFollower:
    def __init__(self, metadata: MetadataClient) -> None:
        # All nodes ask at once after a change, so they spread over the replicas.
        addresses = random.sample(metadata.addresses, len(metadata.addresses))
        self._metadata = MetadataClient(metadata.http, addresses)
        self._base = ("", Placement())

    async def fetch_placement(self) -> Placement:
        """Return a placement that was current at some time during this call."""
        digest, base = self._base
        # A hedge opens a connection and closes another. From every node, that would overload the replicas.
        hedge_delay_seconds = FAILOVER_DELAY_SECONDS + len(base.members) * HEDGE_SECONDS_PER_NODE
        body = await self._metadata.send_request(
            "GET", "/v1/placement/delta", query={"base": digest}, hedge_delay_seconds=hedge_delay_seconds
        )
        delta = decode_message(body, PlacementDelta)
        if delta.digest != digest:
            self._base = (delta.digest, apply_delta(base, delta))
        return self._base[1]
