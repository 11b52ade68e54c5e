"""A client of one etcd member's JSON gateway. It never retries."""

import asyncio
import ssl
from typing import Any, TypeVar

import aiohttp
import msgspec

from pinch.common.errors import UnavailableError
from pinch.common.transport.timeouts import scale_timeout
from pinch.server.metadata.store.interface import CompactedRevisionError

DEFAULT_TIMEOUT_SECONDS = 2.0
LONG_TIMEOUT_SECONDS = 30.0  # For a read that is not repeated. Its caller's own limit then applies.

T = TypeVar("T")


class MessageTooLargeError(UnavailableError):
    """The gateway of etcd 3.4.16 passes on no response above 4 MiB."""


# The gateway omits zero values, sends 64-bit integers as strings, and bytes as base64.
class Header(msgspec.Struct):
    member_id: int = 0
    revision: int = 0


class EtcdStatus(msgspec.Struct):
    header: Header
    leader: int = 0
    term: int = msgspec.field(default=0, name="raftTerm")
    committed_index: int = msgspec.field(default=0, name="raftIndex")
    applied_index: int = msgspec.field(default=0, name="raftAppliedIndex")
    is_learner: bool = msgspec.field(default=False, name="isLearner")
    database_bytes: int = msgspec.field(default=0, name="dbSize")
    errors: list[str] = []  # Includes the alarms of all members.


class EtcdMember(msgspec.Struct):
    id: int = msgspec.field(name="ID")
    peer_urls: list[str] = msgspec.field(name="peerURLs")
    is_learner: bool = msgspec.field(default=False, name="isLearner")


class _MemberList(msgspec.Struct):
    members: list[EtcdMember] = []


class EtcdGateway:
    def __init__(self, url: str, tls_context: ssl.SSLContext) -> None:
        self._url = url
        self._session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=tls_context, limit=0))

    async def close(self) -> None:
        await self._session.close()

    async def call(
        self,
        method: str,
        request: dict[str, Any],
        response_type: type[T],
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> T:
        """POST request to /v3/<method>. Raises UnavailableError on any failure."""
        timeout_seconds = scale_timeout(timeout_seconds)
        try:
            # aiohttp's own timeout swallows a cancellation that coincides with it, as after a pause.
            async with (
                asyncio.timeout(timeout_seconds),
                self._session.post(
                    f"{self._url}/v3/{method}",
                    data=msgspec.json.encode(request),
                    timeout=aiohttp.ClientTimeout(),
                ) as response,
            ):
                body = await response.read()
        except TimeoutError as error:
            raise UnavailableError(f"etcd {method}: no response in {timeout_seconds:.1f} s") from error
        except aiohttp.ClientError as error:
            raise UnavailableError(f"etcd {method}: {error}") from error
        if response.status != 200:
            error_type = MessageTooLargeError if b"message larger than max" in body else UnavailableError
            if b"has been compacted" in body:
                error_type = CompactedRevisionError
            raise error_type(f"etcd {method}: {body[:300].decode(errors='replace')}")
        return msgspec.json.decode(body, type=response_type, strict=False)

    async def get_status(self, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> EtcdStatus:
        return await self.call("maintenance/status", {}, EtcdStatus, timeout_seconds)

    async def list_members(self) -> list[EtcdMember]:
        """Return the membership that this member has applied, which may be out of date."""
        return (await self.call("cluster/member/list", {}, _MemberList)).members

    async def add_learner(self, peer_url: str) -> list[EtcdMember]:
        """Add a non-voting member with a new ID, and return the new membership."""
        request = {"peerURLs": [peer_url], "isLearner": True}
        return (await self.call("cluster/member/add", request, _MemberList)).members

    async def remove_member(self, member_id: int) -> None:
        await self.call("cluster/member/remove", {"ID": str(member_id)}, _MemberList)

    async def transfer_leadership(self, member_id: int) -> None:
        await self.call("maintenance/transfer-leadership", {"targetID": str(member_id)}, dict)

    async def promote_learner(self, member_id: int) -> None:
        await self.call("cluster/member/promote", {"ID": str(member_id)}, _MemberList)
