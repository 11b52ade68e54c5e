"""A storage node's copy of the placement, updated by deltas."""

from pinch.common.transport.client import FAILOVER_DELAY_SECONDS, MetadataClient, decode_message
from pinch.model.ownership import Placement
from pinch.model.placement_delta import PlacementDelta, apply_delta


class PlacementFollower:
    def __init__(self, metadata: MetadataClient) -> None:
        self._metadata = metadata
        self._base = ("", Placement())

    async def fetch_placement(self) -> Placement:
        """Return a placement that was current at some time during this call."""
        digest, base = self._base
        # A hedge opens a connection and closes another. From every node, that would overload the replicas.
        hedge_delay_seconds = FAILOVER_DELAY_SECONDS + self._metadata.get_min_backoff_seconds()
        body = await self._metadata.send_request(
            "GET", "/v1/placement/delta", query={"base": digest}, hedge_delay_seconds=hedge_delay_seconds
        )
        delta = decode_message(body, PlacementDelta)
        if delta.digest != digest:
            self._base = (delta.digest, apply_delta(base, delta))
        return self._base[1]
