"""A storage node's copy of the placement, updated by deltas."""

import random

from pinch.model.ownership import Placement
from pinch.model.placement_delta import PlacementDelta, apply_delta
from pinch.transport.client import MetadataClient, decode_message


class PlacementFollower:
    def __init__(self, metadata: MetadataClient) -> None:
        # All nodes ask at once after a change, so they spread over the replicas.
        addresses = random.sample(metadata.addresses, len(metadata.addresses))
        self._metadata = MetadataClient(metadata.http, addresses)
        self._base = ("", Placement())

    async def fetch_placement(self) -> Placement:
        """Return a placement that was current at some time during this call."""
        digest, base = self._base
        body = await self._metadata.send_request("GET", "/v1/placement/delta", query={"base": digest})
        delta = decode_message(body, PlacementDelta)
        if delta.digest != digest:
            self._base = (delta.digest, apply_delta(base, delta))
        return self._base[1]
