"""Messages about tokens, and a storage node's subscription to revocations."""

import asyncio
import math
import time
from collections.abc import Callable
from typing import Annotated

import msgspec

from pinch.common.errors import PinchError
from pinch.common.transport.client import FAILOVER_DELAY_SECONDS, MetadataClient, decode_message
from pinch.common.transport.tasks import FailureLog, capture_error, gather_all
from pinch.common.transport.tokens import Claims, Revocations, TokenVerifier, get_node_key

MAX_REVOCATION_COUNT = 256  # Of each kind, in one request.
HEDGE_DELAY_SECONDS = 5  # Every node polls, so early hedges would flood a slow replica with handshakes.
# Whatever the interval, these leave time for several rounds before the lease ends.
MAX_OVERDUE_SECONDS = 2
MAX_PEER_INTERVAL_SECONDS = 5
RETRY_SECONDS = 0.25
REPORT_PATH = "/v1/replica/revocation-reports"
MAX_REVOCATIONS_BYTES = 16 << 20
PEER_TIMEOUT_SECONDS = 3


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
    unconfirmed_names: list[str] = []  # The storage nodes that did not confirm the revocation.
    full_names: list[str] = []  # Those among them that have no space to save it.


class RevocationUpdate(msgspec.Struct, frozen=True):
    digest: str
    revocations: Revocations  # Empty if the request had this digest.
    cluster_time: float | None = None  # Unix time.
    has_lease: bool = True  # The sender may serve reads.
    needs_report: bool = False  # The catalog is empty or outdated, and may lack revocations.

    def get_issue_time(self, node_name: str) -> int:
        """Return a time of issue that the next revocation of node_name covers, and no earlier one does."""
        revoked_at = self.revocations.get(get_node_key(node_name), 0)
        return max(int(self.cluster_time or time.time()), revoked_at + 1)


class RevocationFollower:
    """Asks the metadata replicas and, while none answers, storage nodes. Copies merge by union.

    `verifier` accepts reads only under a lease. journal/revocation.md has the argument.
    """

    def __init__(
        self,
        metadata: MetadataClient,
        verifier: TokenVerifier,
        sample_peer_addresses: Callable[[], list[str]] = list,
        lease_seconds: float = math.inf,
        get_copy_count: Callable[[], int] | None = None,
    ) -> None:
        """A replica's response renews the lease, and so does that of a storage node that has one.

        Only a storage node has get_copy_count. Storage nodes would renew each other's lease forever, so they
        need a majority of the sample and themselves, or a copy of every chunk and a replica without a quorum.
        """
        verifier.lease_deadline = -math.inf
        self._metadata = metadata
        self._verifier = verifier
        self._sample_peer_addresses = sample_peer_addresses
        self._lease_seconds = lease_seconds
        self._get_copy_count = get_copy_count
        self._digest = ""
        self._refreshed_at = -math.inf  # The monotonic time of the last request that renewed the lease.

    async def run(self, interval_seconds: float) -> None:
        await gather_all([self._follow_replicas(interval_seconds), self._follow_peers(interval_seconds)])

    async def fetch_revocations(self, hedge_delay_seconds: float = HEDGE_DELAY_SECONDS) -> None:
        requested_at = time.monotonic()
        body = await self._metadata.send_request(
            "GET",
            "/v1/revocations",
            query={"base": self._digest},
            retry_seconds=3 * hedge_delay_seconds,
            hedge_delay_seconds=hedge_delay_seconds,
        )
        update = decode_message(body, RevocationUpdate)
        self._verifier.add_revocations(update.revocations)
        self._renew_lease(requested_at)
        self._digest = update.digest
        if update.cluster_time is not None:
            self._verifier.clock.set_time(update.cluster_time)
        if update.needs_report and self._get_copy_count:
            await self._exchange_with_replicas()

    async def _exchange_with_replicas(self) -> bool:
        """Return whether any has answered. That needs no quorum."""

        async def send_report(address: str) -> None:
            body = await self._metadata.http.send_request(
                address, "POST", REPORT_PATH, self._verifier.revocations, timeout_seconds=PEER_TIMEOUT_SECONDS
            )
            self._verifier.add_revocations(decode_message(body, Revocations))

        return None in await gather_all(capture_error(send_report(item)) for item in self._metadata.addresses)

    async def fetch_missed_revocations(self) -> None:
        """Call this before listening. It returns within a few seconds, even if no node answers."""
        peer_task = asyncio.create_task(self._fetch_from_peers())
        try:
            await self.fetch_revocations(FAILOVER_DELAY_SECONDS)
        except PinchError:
            await peer_task
        finally:
            peer_task.cancel()

    async def _follow_replicas(self, interval_seconds: float) -> None:
        failures = FailureLog("the background task fetch_revocations")
        await asyncio.sleep(self._metadata.get_min_backoff_seconds())
        while True:
            failures.record_outcome(error := await capture_error(self.fetch_revocations()))
            retry_seconds = max(RETRY_SECONDS, self._metadata.get_min_backoff_seconds())
            await asyncio.sleep(retry_seconds if error else interval_seconds)

    async def _follow_peers(self, interval_seconds: float) -> None:
        """Ask storage nodes whenever a poll of the replicas is overdue."""
        overdue_seconds = interval_seconds + min(interval_seconds / 5, MAX_OVERDUE_SECONDS)
        peer_interval_seconds = min(interval_seconds / 2, MAX_PEER_INTERVAL_SECONDS)
        while True:
            age_seconds = time.monotonic() - self._refreshed_at
            if (delay_seconds := overdue_seconds - age_seconds) <= 0:
                await self._fetch_from_peers()
                delay_seconds = peer_interval_seconds if self._verifier.has_lease() else 4 * RETRY_SECONDS
            await asyncio.sleep(delay_seconds)

    async def _fetch_from_peers(self) -> None:
        async def fetch_update(address: str) -> None:
            body = await self._metadata.http.send_request(
                address, "GET", "/v1/revocations", timeout_seconds=PEER_TIMEOUT_SECONDS
            )
            updates.append(update := decode_message(body, RevocationUpdate))
            self._verifier.add_revocations(update.revocations)
            if 2 * (len(updates) + 1) > len(addresses) + 1 if self._get_copy_count else update.has_lease:
                self._renew_lease(requested_at)

        updates: list[RevocationUpdate] = []
        requested_at, addresses = time.monotonic(), self._sample_peer_addresses()
        await gather_all(capture_error(fetch_update(address)) for address in addresses)
        if (
            self._refreshed_at < requested_at
            and self._get_copy_count
            and len(addresses) - len(updates) < self._get_copy_count()
            and await self._exchange_with_replicas()
        ):
            self._renew_lease(requested_at)

    def _renew_lease(self, requested_at: float) -> None:
        self._refreshed_at = max(self._refreshed_at, requested_at)
        self._verifier.lease_deadline = self._refreshed_at + self._lease_seconds
