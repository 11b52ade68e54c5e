"""Requests to one metadata replica, without failover."""

from pinch.common.errors import UnavailableError
from pinch.common.transport.client import HttpClient, decode_message
from pinch.common.transport.status import DiskFailedError
from pinch.model.messages import ReplicaStatus

REPLICA_PROBE_TIMEOUT_SECONDS = 2


async def probe_replica(http: HttpClient, name: str, address: str) -> ReplicaStatus:
    try:
        body = await http.send_request(
            address, "GET", "/v1/replica/state", timeout_seconds=REPLICA_PROBE_TIMEOUT_SECONDS
        )
    except DiskFailedError as error:
        return ReplicaStatus(name, address, "failed", detail=str(error))
    except UnavailableError as error:
        return ReplicaStatus(name, address, "unreachable", detail=str(error))
    return decode_message(body, ReplicaStatus)
