"""The request for a range of blocks, and the redirect that may answer it. See `protocol` for the endpoint."""

import ipaddress
from typing import Annotated, NamedTuple

import msgspec
from blake3 import blake3

from pinch.model.digest import Digest

REDIRECT_STATUS = 307
TOO_EARLY_STATUS = 425
BAD_GATEWAY_STATUS = 502
TICKET_LIFETIME_SECONDS = 10  # With a node's revocation interval, the 20 s in which a revocation applies.
MAX_HOLDER_COUNT = 3
SMALL_REQUEST_BLOCKS = 2
MAX_PEER_REQUEST_BLOCKS = 16
MAX_LOAD_PERCENT = 100
OFFER_HEADER = "pinch-offer"

# The bits of the `share` parameter.
ACCEPTS_PEERS = 1
ACCEPTS_CACHES = 2
IS_REDIRECTED = 4


class RangeRequest(NamedTuple):
    dataset_id: str
    digest_hex: str
    first_block: int
    block_count: int
    epoch: int
    is_prefetch: bool
    sharing: int = 0
    hold_milliseconds: int = 0  # How long the worker expects to keep the blocks in memory.
    replica_index: int | None = None  # For a cache: which of the chunk's read nodes it is to ask first.
    chunk_size: int = 0  # For a cache that is to verify and keep the blocks.

    @property
    def is_for_cache(self) -> bool:
        return self.replica_index is not None or self.sharing == IS_REDIRECTED

    @property
    def is_small(self) -> bool:
        """Whether the request costs less to serve than a redirect and a new connection do."""
        return self.block_count <= SMALL_REQUEST_BLOCKS

    @property
    def block_mask(self) -> int:
        return (1 << self.block_count) - 1 << self.first_block

    def format_target(self) -> str:
        return (
            f"/v1/chunks/{self.dataset_id}/{self.digest_hex}?first={self.first_block}&count={self.block_count}"
            f"&epoch={self.epoch}{'&prefetch=1' if self.is_prefetch else ''}"
            f"{f'&share={self.sharing}&hold={self.hold_milliseconds}' if self.sharing else ''}"
            f"{'' if self.replica_index is None else f'&replica={self.replica_index}'}"
            f"{f'&size={self.chunk_size}' if self.chunk_size else ''}"
        )


class Offer(msgspec.Struct, frozen=True, array_like=True):
    """A worker's peer server. Only storage nodes see it, as JSON in OFFER_HEADER."""

    host: str  # An IP address.
    port: Annotated[int, msgspec.Meta(ge=1, le=65535)]
    fingerprint: Digest  # The SHA-256 of its certificate.
    ticket_key: Digest

    def __post_init__(self) -> None:
        if "%" in self.host:
            raise ValueError(f"the host {self.host!r} has a scope ID")
        ipaddress.ip_address(self.host)

    def format_header(self) -> str:
        return f"{OFFER_HEADER}: {msgspec.json.encode(self).decode()}\r\n"

    def create_ticket(self, request: RangeRequest, issued_at: int) -> str:
        """Return the token that lets its bearer read the request's chunk, and no other, from this worker.

        It is valid for TICKET_LIFETIME_SECONDS from the Unix time issued_at.
        """
        subject = f"{request.dataset_id}/{request.digest_hex}_{issued_at}"
        return f"{blake3(subject.encode(), key=self.ticket_key).hexdigest(16)}_{issued_at}"


class Holder(msgspec.Struct, frozen=True, array_like=True):
    """A worker that has or is fetching the blocks or, without a fingerprint, a caching storage node."""

    address: str
    fingerprint: bytes = b""
    ticket: str = ""


class Redirect(msgspec.Struct, frozen=True, array_like=True):
    """Holders to try in order or, for a worker that has made no offer, the credentials to serve with."""

    holders: Annotated[list[Holder], msgspec.Meta(max_length=MAX_HOLDER_COUNT)]
    certificate_pem: str = ""
    key_pem: str = ""
