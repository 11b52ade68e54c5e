"""Requests to one metadata replica, without failover."""

import time

from pinch.common.errors import UnavailableError
from pinch.common.transport.client import HttpClient, decode_message
from pinch.common.transport.clock import ClusterClock
from pinch.common.transport.status import DiskFailedError
from pinch.common.transport.tasks import capture_error, gather_all
from pinch.common.transport.timeouts import scale_timeout
from pinch.model.messages import ReplicaStatus

REPLICA_PROBE_TIMEOUT_SECONDS = 2


async def probe_replica(http: HttpClient, name: str, address: str) -> ReplicaStatus:
    try:
        body = await http.send_request(
            address, "GET", "/v1/replica/state", timeout_seconds=scale_timeout(REPLICA_PROBE_TIMEOUT_SECONDS)
        )
    except DiskFailedError as error:
        return ReplicaStatus(name, address, "failed", detail=str(error))
    except UnavailableError as error:
        return ReplicaStatus(name, address, "unreachable", detail=str(error))
    return decode_message(body, ReplicaStatus)


async def list_reachable_replicas(http: HttpClient, addresses: list[str]) -> list[str]:
    results = await gather_all(capture_error(probe_replica(http, "", address)) for address in addresses)
    return [
        item.address for item in results if isinstance(item, ReplicaStatus) and item.phase != "unreachable"
    ]


async def synchronize_clock(clock: ClusterClock, http: HttpClient, peer_addresses: list[str]) -> None:
    """Set `clock` to the median of the replicas' machine clocks."""

    async def fetch_offset(address: str) -> float:
        body = await http.send_request(
            address, "GET", "/v1/replica/clock", timeout_seconds=REPLICA_PROBE_TIMEOUT_SECONDS
        )
        return decode_message(body, int) / 1000 - time.monotonic()

    offsets = await gather_all(capture_error(fetch_offset(address)) for address in peer_addresses)
    answering = [
        address for address, item in zip(peer_addresses, offsets, strict=True) if isinstance(item, float)
    ]
    if len(answering) == 1 and not clock.is_confirmed:
        await capture_error(_adopt_cluster_time(clock, http, answering[0]))
    peer_times = [time.monotonic() + offset for offset in offsets if isinstance(offset, float)]
    if peer_times:
        clock.set_median(peer_times)


async def _adopt_cluster_time(clock: ClusterClock, http: HttpClient, address: str) -> None:
    """Let the peer's last median of three break the tie between its machine's clock and this one's."""
    body = await http.send_request(
        address, "GET", "/v1/replica/cluster-time", timeout_seconds=REPLICA_PROBE_TIMEOUT_SECONDS
    )
    if cluster_time := decode_message(body, float):
        clock.set_time(cluster_time)
        clock.is_confirmed = True
