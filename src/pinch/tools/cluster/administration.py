"""An administrator's requests to a running cluster."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

import uvloop

from pinch.common.config import ClientConfig, load_client_config
from pinch.common.errors import UnavailableError, UsageError
from pinch.common.system.interruption import cancel_on_sigterm, defer_interrupts
from pinch.common.system.notices import print_notice
from pinch.common.transport.client import MetadataClient, connect_cluster, decode_message
from pinch.common.transport.loop_exceptions import log_loop_exception
from pinch.common.transport.revocations import RevocationUpdate
from pinch.common.transport.tasks import gather_all
from pinch.common.transport.timeouts import scale_timeout
from pinch.common.transport.tokens import create_token_id
from pinch.model.messages import ClusterStatus, TokenRequest
from pinch.model.names import LATEST_TAG, parse_reference
from pinch.model.protocol import Version
from pinch.server.metadata.client import probe_replica

STATUS_TIMEOUT_SECONDS = 15  # Probing 2,048 nodes takes up to 9 s if some are silent.
AUDIT_POLL_SECONDS = 1

T = TypeVar("T")


def parse_dataset_name(text: str) -> str:
    name, version = parse_reference(text)
    if version:
        raise UsageError(f"invalid dataset name {text!r}: expected a name without @VERSION")
    return name


def call_cluster(function: Callable[[MetadataClient], Awaitable[T]], config: ClientConfig | None = None) -> T:
    """Run `function` on a new event loop, connected to the cluster of `config` or $PINCH_CONFIG."""
    client_config = config or load_client_config()

    async def call_function() -> T:
        asyncio.get_running_loop().set_exception_handler(log_loop_exception)
        try:
            with cancel_on_sigterm():
                async with connect_cluster(client_config) as metadata:
                    return await function(metadata)
        finally:
            start_deferring()

    with defer_interrupts() as start_deferring:  # While the event loop closes.
        return uvloop.run(call_function())


async def fetch_status(
    metadata: MetadataClient, retry_seconds: float = STATUS_TIMEOUT_SECONDS, max_audit_age_seconds: float = 0
) -> ClusterStatus:
    body = await metadata.send_request(
        "GET",
        "/v1/status",
        query={"max_audit_age_ms": int(1000 * max_audit_age_seconds)},
        retry_seconds=scale_timeout(retry_seconds),
    )
    return decode_message(body, ClusterStatus)


async def probe_cluster(
    metadata: MetadataClient, audit_timeout_seconds: float = 0
) -> tuple[ClusterStatus, UnavailableError | None]:
    """Return the status and None or, without a quorum, only the replicas' states and the error.

    Wait up to audit_timeout_seconds for an audit that began during this call.
    """
    replicas = await gather_all(probe_replica(metadata.http, "?", address) for address in metadata.addresses)
    error = UnavailableError("the metadata replicas have no quorum")
    if any(replica.has_quorum for replica in replicas):
        try:
            started_at = time.monotonic()
            status = await fetch_status(metadata)
            if audit_timeout_seconds > 0 and status.is_audit_running:
                print_notice("waiting for a new audit of the chunks")
            while status.is_audit_running and time.monotonic() - started_at < audit_timeout_seconds:
                await asyncio.sleep(AUDIT_POLL_SECONDS)
                status = await fetch_status(metadata, max_audit_age_seconds=time.monotonic() - started_at)
            return status, None
        except UnavailableError as status_error:
            error = status_error
    return ClusterStatus(False, 0, 0, 0, 0, replicas, []), error


async def create_token(metadata: MetadataClient, request: TokenRequest) -> str:
    body = await metadata.send_request("POST", "/v1/tokens", request, query={"id": create_token_id()})
    return decode_message(body, str)


async def fetch_revocations(metadata: MetadataClient) -> RevocationUpdate:
    return decode_message(await metadata.send_request("GET", "/v1/revocations"), RevocationUpdate)


async def fetch_datasets(metadata: MetadataClient) -> dict[str, list[Version]]:
    return decode_message(await metadata.send_request("GET", "/v1/datasets"), dict[str, list[Version]])


async def resolve_version(metadata: MetadataClient, reference: str, timeout_seconds: float = 30) -> Version:
    name, version = parse_reference(reference)
    path = f"/v1/datasets/{name}/versions/{version or LATEST_TAG}"
    return decode_message(await metadata.send_request("GET", path, retry_seconds=timeout_seconds), Version)


async def fetch_versions(metadata: MetadataClient, name: str) -> list[Version]:
    return decode_message(await metadata.send_request("GET", f"/v1/datasets/{name}/versions"), list[Version])
