"""A publisher's view of its dataset's versions, and its position in the queue for the next one."""

from collections.abc import Awaitable, Callable
from typing import TypeVar

from pinch.common.errors import ChunkUnavailableError, NotFoundError
from pinch.common.transport.client import FAILOVER_DELAY_SECONDS, MetadataClient, decode_message
from pinch.model.messages import LEASE_POLL_SECONDS, hash_versions
from pinch.model.protocol import Version
from pinch.tools.cluster.administration import resolve_version

T = TypeVar("T")


class VersionClient:
    def __init__(self, metadata: MetadataClient, dataset_name: str, timeout_seconds: float) -> None:
        self.metadata = metadata
        self.dataset_name = dataset_name
        self._timeout_seconds = timeout_seconds
        self._versions: list[Version] = []

    async def fetch_versions(self) -> list[Version]:
        """Return all versions in order. Only new ones are transferred, unless one was deleted."""
        known = self._versions
        try:
            body = await self.metadata.send_request(
                "GET",
                f"/v1/datasets/{self.dataset_name}/versions",
                query={"count": len(known), "digest": hash_versions(known)},
                retry_seconds=self._timeout_seconds,
            )
        except NotFoundError:
            return []
        items = decode_message(body, list[Version | None])
        self._versions = [version for item in items for version in (known if item is None else [item])]
        return self._versions

    async def call_with_versions(self, function: Callable[[list[Version]], Awaitable[T]]) -> T:
        """Repeat the call if it lacks the manifest of a version that was deleted and collected meanwhile."""
        versions = await self.fetch_versions()
        while True:
            try:
                return await function(versions)
            except ChunkUnavailableError:
                if versions == (versions := await self.fetch_versions()):
                    raise

    async def find_version(self, versions: list[Version], name: str) -> Version:
        """`name` is a number, a tag or a manifest digest."""
        if name.isdigit() and len(name) < 19:
            number = int(name)
        else:
            reference = f"{self.dataset_name}@{name}"
            number = (await resolve_version(self.metadata, reference, self._timeout_seconds)).number
        if version := next((version for version in versions if version.number == number), None):
            return version
        raise NotFoundError(f"the version {self.dataset_name}@{name} does not exist")

    async def acquire_lease(self, registration_path: str, lease_seconds: float) -> None:
        """Wait until the replica holds back other publishers, until the commit or for lease_seconds."""
        is_granted = False
        while not is_granted:
            body = await self.metadata.send_request(
                "GET",
                f"{registration_path}/lease",
                query={"lease_ms": int(1000 * lease_seconds)},
                retry_seconds=self._timeout_seconds,
                hedge_delay_seconds=LEASE_POLL_SECONDS + FAILOVER_DELAY_SECONDS,
            )
            is_granted = decode_message(body, bool)
