"""Requests for admission. The first is sent while the rest of the agent is still being imported."""

import asyncio
import contextlib
import math
import os
import ssl
import time

from pinch.common.errors import (
    AdmissionError,
    FormatError,
    PinchError,
    ProtocolMismatchError,
    UnavailableError,
    UsageError,
)
from pinch.common.system.notices import print_notice
from pinch.common.transport.connection import Connection
from pinch.common.transport.failover import NoResponseError
from pinch.common.transport.tls import create_client_context
from pinch.model.digest import create_chunk_reference
from pinch.model.manifest import decode_page
from pinch.model.names import LATEST_TAG, parse_reference
from pinch.model.protocol import Admission, AdmissionRequest
from pinch.worker.agent.early_connection import ADMISSION_TARGET, EarlyConnection, EarlyRequest
from pinch.worker.agent.metadata_client import FINAL_TIMEOUT_SECONDS, MetadataClient
from pinch.worker.fetch.tier_settings import create_tier, read_site
from pinch.worker.ipc.enclosing_run import EnclosingRun, PinnedReference
from pinch.worker.ipc.settings import AgentSettings

ADMISSION_TIMEOUT_SECONDS = 20  # Of one attempt. The next one replaces silent connections.


class AdmissionClient:
    first_request: asyncio.Task[tuple[Admission, str]]  # For `first_reference`, if there is one.

    def __init__(
        self, settings: AgentSettings, first_reference: str | None, early_connection: EarlyConnection | None
    ) -> None:
        try:
            self.tls_context = create_client_context(settings.config.ca_certificate)
        except (ssl.SSLError, ValueError, TypeError) as error:
            raise UsageError(f"the client configuration has an invalid ca_certificate: {error}") from None
        self.metadata = MetadataClient(settings.config.metadata_addresses, self.tls_context)
        if early_connection is not None:
            self.metadata.adopt_connection(early_connection)
        self._settings = settings
        self._node_connections: list[Connection] = []
        self._unclaimed: dict[tuple[str, str], asyncio.Task[tuple[Admission, str]]] = {}
        if first_reference is not None:
            reference = parse_reference(first_reference)
            sent_request = early_connection.request if early_connection else None
            self.first_request = asyncio.create_task(self._request_admission(*reference, sent_request))
            self._unclaimed[reference] = self.first_request

    async def get_admission(self, name: str, version: str) -> tuple[Admission, str]:
        """Return the admission and the ID under which the run is registered."""
        task = self._unclaimed.pop((name, version), None)
        return await (task or self._request_admission(name, version))

    def open_node_connections(self, admission: Admission) -> None:
        """Start the handshakes of `Fetcher.open_connections` before the fetcher is imported."""
        tier = create_tier()
        tier.site_addresses = admission.cache_addresses.get(read_site(), [])
        addresses = dict.fromkeys(tier.list_warm_addresses(admission.cluster_map))
        self._node_connections = [Connection(item, self.tls_context, is_bulk=True) for item in addresses]

    def take_node_connections(self) -> list[Connection]:
        connections, self._node_connections = self._node_connections, []
        return connections

    async def withdraw_unclaimed(self) -> None:
        """End the registration of a run that was refused locally or never opened its version."""
        while self._unclaimed:
            with contextlib.suppress(PinchError, TimeoutError):
                async with asyncio.timeout(FINAL_TIMEOUT_SECONDS):
                    admission, run_id = await self._unclaimed.popitem()[1]
                    await self.metadata.end_run(admission.version.dataset_id, run_id, admission.capability)

    async def _request_admission(
        self, name: str, version: str, sent_request: EarlyRequest | None = None
    ) -> tuple[Admission, str]:
        reference = f"{name}@{version or LATEST_TAG}"
        pinned = PinnedReference(reference)
        if (enclosing_run := self._settings.enclosing_run) != EnclosingRun():
            pinned = await asyncio.to_thread(enclosing_run.pin_reference, reference, self._settings.config)
            name, version = parse_reference(pinned.reference)
        run_id = sent_request.run_id if sent_request else os.urandom(16).hex()
        target = sent_request.target if sent_request else ADMISSION_TARGET
        request = AdmissionRequest(name, version, run_id, self._settings.trace_query)
        with pinned.require_version():
            token, stall_timeout = self._settings.config.token, self._settings.stall_timeout
            # A run without a stall timeout belongs to a service or a standalone mount, which retries itself.
            retry_seconds = 0 if math.isinf(stall_timeout) else stall_timeout
            return await request_admission(self.metadata, token, request, retry_seconds, target), run_id


def check_root_page(admission: Admission) -> None:
    """Raises FormatError."""
    if create_chunk_reference(admission.root_page) != admission.version.root.chunk:
        raise FormatError(f"the root page of {admission.version.label} does not match the manifest digest")
    decode_page(admission.root_page)


async def request_admission(
    metadata: MetadataClient,
    token: str,
    request: AdmissionRequest,
    retry_seconds: float = 0,
    target: str = ADMISSION_TARGET,
) -> Admission:
    """While no replica is available, start further attempts for retry_seconds. `target` is the first's."""
    start_time, has_printed_notice = time.monotonic(), False
    while True:
        try:
            return await metadata.call("POST", target, token, request, Admission, ADMISSION_TIMEOUT_SECONDS)
        except UnavailableError as error:
            target = ADMISSION_TARGET
            elapsed_seconds = time.monotonic() - start_time
            if elapsed_seconds >= retry_seconds and isinstance(error, NoResponseError):
                raise AdmissionError(  # In a large burst, replicas are too late even to answer "busy".
                    f"the cluster is overloaded or cut off, and has not answered in {elapsed_seconds:.0f} s "
                    f"({error}): submit the run again later"
                ) from None
            if elapsed_seconds >= retry_seconds or isinstance(error, ProtocolMismatchError):
                raise
            if not has_printed_notice:
                has_printed_notice = True
                print_notice(f"{error}. Waiting for admission up to the stall timeout, {retry_seconds:g} s")
