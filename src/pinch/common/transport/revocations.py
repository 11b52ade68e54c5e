"""Messages about tokens, and a storage node's subscription to revocations."""

from typing import Annotated

import msgspec

from pinch.common.transport.client import MetadataClient, decode_message
from pinch.common.transport.tokens import Claims, Revocations, TokenVerifier

MAX_REVOCATION_COUNT = 256  # Of each kind, in one request.
HEDGE_DELAY_SECONDS = 5  # Every node polls, so early hedges would flood a slow replica with handshakes.


class TokenStatus(msgspec.Struct, frozen=True):
    claims: Claims
    is_revoked: bool


class RevocationRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    token_ids: Annotated[list[str], msgspec.Meta(max_length=MAX_REVOCATION_COUNT)]  # Of listed tokens.
    tokens: Annotated[list[str], msgspec.Meta(max_length=MAX_REVOCATION_COUNT)]
    subjects: Annotated[
        list[Annotated[str, msgspec.Meta(max_length=128)]], msgspec.Meta(max_length=MAX_REVOCATION_COUNT)
    ]


class RevocationResult(msgspec.Struct, frozen=True):
    token_ids: list[str]  # Of the listed and presented tokens that the request selects.
    unlisted_subjects: list[str]
    storage_node_subjects: list[str] = []  # They name storage nodes, whose own tokens stay valid.


class RevocationUpdate(msgspec.Struct, frozen=True):
    digest: str
    revocations: Revocations  # Empty if the request had this digest.
    cluster_time: float | None = None  # Unix time.


class RevocationFollower:
    def __init__(self, metadata: MetadataClient, verifier: TokenVerifier) -> None:
        self._metadata = metadata
        self._verifier = verifier
        self._digest = ""

    async def fetch_revocations(self) -> None:
        body = await self._metadata.send_request(
            "GET",
            "/v1/revocations",
            query={"base": self._digest},
            retry_seconds=3 * HEDGE_DELAY_SECONDS,
            hedge_delay_seconds=HEDGE_DELAY_SECONDS,
        )
        update = decode_message(body, RevocationUpdate)
        self._verifier.add_revocations(update.revocations)
        self._digest = update.digest
        if update.cluster_time is not None:
            self._verifier.clock.set_time(update.cluster_time)
