"""Fetches and verifies whole chunks of one version, outside any cache budget."""

import asyncio
import contextlib
import os
import time
import uuid
from collections.abc import AsyncIterator
from functools import cached_property
from typing import NamedTuple

from pinch.common.errors import ChunkUnavailableError, NotFoundError, PinchError, UnavailableError
from pinch.common.transport.client import HttpClient, MetadataClient, decode_message
from pinch.common.transport.tasks import capture_error
from pinch.model.digest import BLOCK_BYTES, ChunkReference, count_blocks
from pinch.model.names import parse_reference
from pinch.model.placement import ClusterMap
from pinch.model.protocol import RENEWAL_INTERVAL_SECONDS, Admission, AdmissionRequest, Renewal, TraceQuery
from pinch.worker.fetch.fetcher import Fetcher
from pinch.worker.fetch.transfer import Transfer

MAP_REFRESH_SECONDS = 0.5
IDLE_SECONDS = 1


class ReaderRegistration(NamedTuple):
    """A registered run, which keeps its version from being deleted."""

    admission: Admission
    run_id: str  # Empty for a publish, whose own registration keeps the chunks.
    timeout_seconds: float

    @property
    def path(self) -> str:
        return f"/v1/runs/{self.admission.version.dataset_id}/{self.run_id}"


class _ChunkReceiver:
    def __init__(
        self, fetcher: Fetcher, origin: "ChunkFetcher", chunk: ChunkReference, extra_addresses: list[str]
    ) -> None:
        self.data = bytearray(chunk.size)
        self.transfer = Transfer(origin, chunk, range(count_blocks(chunk.size)), self, True, extra_addresses)
        self.is_complete: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        self._fetcher = fetcher

    def get_views(self, indexes: range) -> list[memoryview]:
        return [memoryview(self.data)[indexes.start * BLOCK_BYTES :]]

    def complete_blocks(self, indexes: range, block_table: bytes) -> None:
        if not (self.transfer.missing_indexes or self.is_complete.done()):
            self.is_complete.set_result(True)

    def is_awaited(self, indexes: range) -> bool:
        """A request that only waits behind others for the link must neither be hedged nor time out."""
        is_link_busy = time.monotonic() - self._fetcher.progress_time < IDLE_SECONDS
        return not (self.is_complete.done() or (is_link_busy and self.transfer.active_sources))

    def abandon_blocks(self, indexes: range) -> None:
        if not self.is_complete.done():
            self.is_complete.set_result(False)

    def report_stall(self, errors: dict[str, str], is_final: bool) -> None:
        """After a final stall, the blocks are abandoned."""


class ChunkFetcher:
    """The origin of transfers that the agent's fetcher carries out, in this process."""

    def __init__(self, metadata: MetadataClient, registration: ReaderRegistration) -> None:
        self.registration = registration
        self.version = registration.admission.version
        self.dataset_id = self.version.dataset_id
        self.capability = registration.admission.capability
        self.cluster_map = registration.admission.cluster_map
        self._user_metadata = metadata
        self._metadata = MetadataClient(metadata.http.with_token(self.capability), metadata.addresses)
        self._renewed_at = time.monotonic()
        self._fetch_count = 0
        self._map_task: asyncio.Task[None] | None = None

    @cached_property
    def _fetcher(self) -> Fetcher:
        """It needs a running event loop, which a pool's process does not have while it starts."""
        fetcher = Fetcher(
            self._metadata.http.tls_context, self.registration.timeout_seconds, 0, lambda *_: None
        )
        fetcher.open_connections(self.cluster_map)  # Small requests would otherwise stay on the first node.
        return fetcher

    async def get_http_client(self) -> HttpClient:
        """Return a client that has a current capability."""
        if self.registration.run_id and time.monotonic() - self._renewed_at > RENEWAL_INTERVAL_SECONDS:
            self._renewed_at = time.monotonic()
            with contextlib.suppress(UnavailableError):
                self.capability = await self._renew_capability()
                self._metadata.http = self._metadata.http.with_token(self.capability)
        return self._metadata.http

    async def _renew_capability(self) -> str:
        with contextlib.suppress(NotFoundError):  # A restore of the metadata removes registrations.
            body = await self._metadata.send_request("POST", f"{self.registration.path}/renew")
            return decode_message(body, Renewal).capability
        name, number = self.version.dataset_name, self.version.number
        request = AdmissionRequest(name, str(number), self.registration.run_id, None)
        try:
            body = await self._user_metadata.send_request("POST", "/v1/runs", request)
        except NotFoundError:  # The version is deleted, or later than the backup. Its chunks may remain.
            return self.capability
        return decode_message(body, Admission).capability

    async def end_run(self) -> None:
        if "_fetcher" in vars(self):  # Otherwise nothing was fetched.
            await self._fetcher.corruption_reporter.wait_for_reports()
        await capture_error(self._metadata.send_request("DELETE", self.registration.path, retry_seconds=10))

    async def fetch_chunk(self, chunk: ChunkReference, path: bytes | None, chunk_index: int = 0) -> bytearray:
        """Return the verified data. A manifest page has no path."""
        await self.get_http_client()
        receiver = _ChunkReceiver(
            self._fetcher, self, chunk, self._metadata.addresses if path is None else []
        )
        self._fetcher.progress_time = time.monotonic()
        self._fetcher.start_transfer(receiver.transfer)
        self._fetch_count += 1
        try:
            is_complete = await receiver.is_complete
        finally:
            self._fetch_count -= 1
            self._fetcher.end_transfer(receiver.transfer)
        if is_complete:
            data, receiver.data = receiver.data, bytearray()  # The receiver is in a reference cycle.
            return data
        with contextlib.suppress(UnavailableError):  # It raises AuthorizationError if the token is revoked.
            await self._metadata.send_request("GET", "/v1/map", retry_seconds=1)
        subject = "a manifest page" if path is None else f"chunk {chunk_index} of {os.fsdecode(path)!r}"
        details = "; ".join(f"{name}: {error}" for name, error in receiver.transfer.errors.items())
        raise ChunkUnavailableError(
            f"{subject} in {self.version.label} (digest {chunk.digest.hex()}) is unavailable: {details}"
        )

    def refresh_map(self) -> None:
        # A request can fail after the last fetch, while the event loop shuts down and runs no new task.
        if self._fetch_count and (self._map_task is None or self._map_task.done()):
            self._map_task = asyncio.create_task(self._fetch_map())

    async def _fetch_map(self) -> None:
        with contextlib.suppress(PinchError):
            body = await self._metadata.send_request("GET", "/v1/map", retry_seconds=1)
            self.cluster_map = max(
                self.cluster_map, decode_message(body, ClusterMap), key=lambda item: item.epoch
            )
        await asyncio.sleep(MAP_REFRESH_SECONDS)


@contextlib.asynccontextmanager
async def open_fetcher(
    metadata: MetadataClient, reference: str, timeout_seconds: float, trace_query: TraceQuery | None = None
) -> AsyncIterator[ChunkFetcher]:
    """Resolve NAME[@VERSION] once. A fetch fails when it has been retried for timeout_seconds."""
    request = AdmissionRequest(*parse_reference(reference), uuid.uuid4().hex, trace_query)
    body = await metadata.send_request(
        "POST", "/v1/runs", request, retry_seconds=timeout_seconds, waits_for_start=True
    )
    fetcher = ChunkFetcher(
        metadata, ReaderRegistration(decode_message(body, Admission), request.run_id, timeout_seconds)
    )
    try:
        yield fetcher
    finally:
        await fetcher.end_run()
