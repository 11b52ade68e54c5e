"""Fetches and verifies whole chunks of one version, outside any cache budget."""

import asyncio
import contextlib
import os
import random
import time
import uuid
from collections import Counter
from collections.abc import AsyncIterator
from typing import NamedTuple

from pinch.errors import AuthorizationError, ChunkUnavailableError, FormatError, PinchError, UnavailableError
from pinch.model.digest import DIGEST_BYTES, ChunkReference, count_blocks, create_chunk_reference
from pinch.model.names import parse_reference
from pinch.model.placement import ClusterMap
from pinch.model.protocol import RENEWAL_INTERVAL_SECONDS, Admission, AdmissionRequest, Renewal, TraceQuery
from pinch.storage.client import ChunkClient
from pinch.transport.client import HttpClient, MetadataClient, decode_message
from pinch.transport.retries import FINAL_ERROR_GRACE_SECONDS, draw_backoff_seconds
from pinch.transport.status import StaleEpochError
from pinch.transport.tasks import CoalescedCall, capture_error

MIN_ATTEMPT_TIMEOUT_SECONDS = 5
AVOIDANCE_SECONDS = 30
INITIAL_BACKOFF_SECONDS = 0.1


class Registration(NamedTuple):
    """A registered run, which keeps its version from being deleted."""

    admission: Admission
    run_id: str
    timeout_seconds: float

    @property
    def path(self) -> str:
        return f"/v1/runs/{self.admission.version.dataset_id}/{self.run_id}"


class ChunkFetcher:
    def __init__(self, metadata: MetadataClient, registration: Registration) -> None:
        self.registration = registration
        self.version = registration.admission.version
        self._metadata = MetadataClient(
            metadata.http.with_token(registration.admission.capability), metadata.addresses
        )
        self._cluster_map = registration.admission.cluster_map
        self._refresh_map = CoalescedCall(self._fetch_map)
        self._renewed_at = time.monotonic()
        self._request_counts: Counter[str] = Counter()
        self._avoid_until: dict[str, float] = {}
        self._latency_seconds = 0.0

    async def get_http_client(self) -> HttpClient:
        """Return a client that has a current capability."""
        if time.monotonic() - self._renewed_at > RENEWAL_INTERVAL_SECONDS:
            self._renewed_at = time.monotonic()
            with contextlib.suppress(UnavailableError):
                body = await self._metadata.send_request("POST", f"{self.registration.path}/renew")
                self._metadata.http = self._metadata.http.with_token(decode_message(body, Renewal).capability)
        return self._metadata.http

    async def end_run(self) -> None:
        await capture_error(self._metadata.send_request("DELETE", self.registration.path, retry_seconds=10))

    async def fetch_chunk(
        self, chunk: ChunkReference, path: bytes | None, chunk_index: int = 0
    ) -> memoryview:
        """Return the verified data. A manifest page has no path."""
        started_at = time.monotonic()
        round_count = 0
        while True:
            errors: dict[str, PinchError] = {}
            # Requests share the link, so the timeout follows their latency.
            timeout_seconds = max(MIN_ATTEMPT_TIMEOUT_SECONDS, 4 * self._latency_seconds) * (round_count + 1)
            for name, address in self._order_sources(chunk, is_page=path is None):
                try:
                    return await self._request_chunk(address, chunk, timeout_seconds)
                except AuthorizationError:
                    raise
                except PinchError as error:
                    errors[name] = error
                    if isinstance(error, UnavailableError) and not isinstance(error, StaleEpochError):
                        self._avoid_until[address] = time.monotonic() + AVOIDANCE_SECONDS
            is_transient = any(isinstance(error, UnavailableError) for error in errors.values())
            limit_seconds = self.registration.timeout_seconds if is_transient else FINAL_ERROR_GRACE_SECONDS
            if time.monotonic() - started_at > limit_seconds:
                subject = (
                    "a manifest page" if path is None else f"chunk {chunk_index} of {os.fsdecode(path)!r}"
                )
                details = "; ".join(f"{name}: {error}" for name, error in errors.items())
                raise ChunkUnavailableError(
                    f"{subject} in {self.version.label} (digest {chunk.digest.hex()}) is unavailable: "
                    f"{details}"
                )
            await asyncio.sleep(draw_backoff_seconds(INITIAL_BACKOFF_SECONDS, round_count))
            await capture_error(self._refresh_map())
            round_count = min(round_count + 1, 16)

    def _order_sources(self, chunk: ChunkReference, is_page: bool) -> list[tuple[str, str]]:
        """Return names and addresses: the less busy preferred node first, and nodes that have failed last."""
        sources = [(node.name, node.address) for node in self._cluster_map.get_read_nodes(chunk.digest)]
        sources[:2] = sorted(
            sources[:2], key=lambda source: self._request_counts[source[1]] + random.random()
        )
        if is_page:
            sources += [(address, address) for address in self._metadata.addresses]
        now = time.monotonic()
        return sorted(sources, key=lambda source: self._avoid_until.get(source[1], 0) > now)

    async def _request_chunk(self, address: str, chunk: ChunkReference, timeout_seconds: float) -> memoryview:
        http = await self.get_http_client()
        block_count = count_blocks(chunk.size)
        started_at = time.monotonic()
        self._request_counts[address] += 1
        try:
            body = await http.send_request(
                address,
                "GET",
                f"/v1/chunks/{self.version.dataset_id}/{chunk.digest.hex()}",
                query={"first": 0, "count": block_count, "epoch": self._cluster_map.epoch},
                timeout_seconds=timeout_seconds,
            )
        finally:
            self._request_counts[address] -= 1
        self._latency_seconds = max(time.monotonic() - started_at, 0.9 * self._latency_seconds)
        data = memoryview(body)[block_count * DIGEST_BYTES :]
        if len(data) != chunk.size or create_chunk_reference(data) != chunk:
            node = ChunkClient(http, address)
            await capture_error(node.verify_chunks(self.version.dataset_id, [chunk], timeout_seconds))
            raise FormatError("the data does not match the digest")
        return data

    async def _fetch_map(self) -> None:
        body = await self._metadata.send_request("GET", "/v1/map", retry_seconds=1)
        self._cluster_map = max(
            self._cluster_map, decode_message(body, ClusterMap), key=lambda item: item.epoch
        )


@contextlib.asynccontextmanager
async def open_fetcher(
    metadata: MetadataClient, reference: str, timeout_seconds: float, trace_query: TraceQuery | None = None
) -> AsyncIterator[ChunkFetcher]:
    """Resolve NAME[@VERSION] once. A fetch fails when it has been retried for timeout_seconds."""
    request = AdmissionRequest(*parse_reference(reference), uuid.uuid4().hex, trace_query)
    body = await metadata.send_request("POST", "/v1/runs", request, retry_seconds=timeout_seconds)
    fetcher = ChunkFetcher(
        metadata, Registration(decode_message(body, Admission), request.run_id, timeout_seconds)
    )
    try:
        yield fetcher
    finally:
        await fetcher.end_run()
