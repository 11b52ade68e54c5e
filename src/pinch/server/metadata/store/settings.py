"""What a metadata server supplies to its etcd member."""

from collections.abc import Awaitable, Callable
from pathlib import Path

import msgspec

from pinch.common.errors import UsageError

MEMBER_COUNT = 3

PeerCaller = Callable[[str, str, bytes], Awaitable[bytes]]
"""(member name, path, body) -> response body.

POSTs to that member's metadata server with the node token, once, and raises a PinchError on any failure.
The store applies its own timeout by cancellation.
"""

JoinHook = Callable[[], Awaitable[None]]
"""Catches up the replica's other data. Runs before each join, and again if it raises a PinchError.

The local store does not answer while it runs, and after a total outage no replica's does. The hook must
therefore depend only on peer endpoints that work without the store.
"""


class MemberSettings(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    data_directory: Path
    """Used by the store alone, and created if it is missing."""
    cluster_id: str
    """Any string that is the same on all members and unique to the cluster."""
    peer_addresses: dict[str, str]
    """Member name -> `host:port` of its etcd peer listener, for all three members."""
    ca_certificate_file: Path
    certificate_file: Path
    """Issued for this member's host with role `metadata`. Required on loopback too, because etcd's
    peer listener also serves the key-value API."""
    key_file: Path
    listen_host: str | None = None
    """The IP address to bind. By default the member's own, or all addresses if its host is a DNS name."""
    recovery_renames: dict[str, str] = {}
    """Keys to rename before serving from the only log that is left, which may lack acknowledged writes.

    Their values are placements, whose generations order the copies from before and after a restore."""

    def __post_init__(self) -> None:
        if len(self.peer_addresses) != MEMBER_COUNT or self.name not in self.peer_addresses:
            raise UsageError(
                f"peer_addresses must name {MEMBER_COUNT} members, including {self.name!r}; "
                f"got {sorted(self.peer_addresses)}"
            )

    @property
    def peer_names(self) -> list[str]:
        """The names of the two other members."""
        return sorted(self.peer_addresses.keys() - {self.name})

    def get_peer_url(self, name: str) -> str:
        return f"https://{self.peer_addresses[name]}"
