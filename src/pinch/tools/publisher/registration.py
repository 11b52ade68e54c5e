"""A publish's registration, which excludes garbage collection, and the commits attempted under it."""

from pinch.common.transport.client import MetadataClient, decode_message
from pinch.common.transport.tasks import capture_error
from pinch.model.messages import Incarnations, PublishRegistration
from pinch.model.protocol import Version
from pinch.tools.publisher.digest_cache import CommitAttempt, DigestCache
from pinch.tools.publisher.publish_id import PublishIds

END_TIMEOUT_SECONDS = 10


def get_registration_path(dataset_name: str, publish_id: str) -> str:
    return f"/v1/datasets/{dataset_name}/publishes/{publish_id}"


class RegistrationClient:
    registration: PublishRegistration  # The last response to register_publish.

    def __init__(
        self,
        metadata: MetadataClient,
        dataset_name: str,
        publish_id: str,
        timeout_seconds: float,
        base: str | None = None,
    ) -> None:
        """`base` names a version that must not be deleted meanwhile. If it is empty, any one suffices."""
        self._query = {} if base is None else {"base": base}
        self.dataset_name = dataset_name
        self.publish_id = publish_id
        self.path = get_registration_path(dataset_name, publish_id)
        self._metadata = metadata
        self._timeout_seconds = timeout_seconds

    async def register_publish(self) -> None:
        body = await self._metadata.send_request(
            "PUT", self.path, query=self._query, retry_seconds=self._timeout_seconds, waits_for_start=True
        )
        self.registration = decode_message(body, PublishRegistration)

    async def complete_publish(self, incarnations: Incarnations) -> None:
        """Nobody reruns a publish that has succeeded, so its registration must stop excluding `gc` first.

        Like a commit, it raises ConflictError if one of `incarnations` has changed.
        """
        path = f"{self.path}/completion"
        await self._metadata.send_request("POST", path, incarnations, retry_seconds=self._timeout_seconds)

    async def end_publish(self) -> None:
        await self._end_registration(self.publish_id)

    async def end_abandoned_publishes(self, publish_ids: PublishIds) -> None:
        """End the registrations of this command's killed attempts that overlapped another."""
        if other_ids := set(self.registration.registered_ids) - {self.publish_id}:
            with publish_ids.reserve_abandoned_ids(other_ids) as abandoned_ids:
                for publish_id in abandoned_ids:
                    if not await self._end_registration(publish_id):
                        break

    async def _end_registration(self, publish_id: str) -> bool:
        """Return whether a replica has confirmed the end."""
        path = get_registration_path(self.dataset_name, publish_id)
        request = self._metadata.send_request("DELETE", path, retry_seconds=END_TIMEOUT_SECONDS)
        return isinstance(await capture_error(request), bytes)


class AttemptLog:
    """The commit requests that this command and its killed predecessors have sent under one registration."""

    def __init__(self, cache: DigestCache, registration_path: str, first_number: int) -> None:
        self.first_number = first_number  # Versions with a lower number precede the registration.
        self.attempts = cache.list_attempts(registration_path)
        self.unattributed_versions: list[Version] = []  # An unrecorded attempt may have committed one.
        self._cache = cache
        self._attempts_key = registration_path
        # `cache` has an entry for this key if it lists every commit attempt of the registration.
        self._tracking_key = f"{registration_path} {first_number}"

    def begin_tracking(self, versions: list[Version]) -> None:
        if not self._cache.list_attempts(self._tracking_key):
            self.unattributed_versions = [item for item in versions if item.number >= self.first_number]
            if not self.unattributed_versions:
                self._cache.set_attempts(self._tracking_key, [CommitAttempt(b"", self.first_number, 0)])

    def add_attempt(self, attempt: CommitAttempt) -> None:
        self.attempts.append(attempt)
        self._cache.set_attempts(self._attempts_key, self.attempts)

    def delete_attempts(self) -> None:
        self._cache.set_attempts(self._attempts_key, [])
        self._cache.set_attempts(self._tracking_key, [])

    def list_earlier_versions(self, versions: list[Version]) -> list[Version]:
        """Return the versions that no interrupted attempt can have committed."""
        return [version for version in versions if version.number < self.first_number]

    def list_possible_results(self, versions: list[Version]) -> list[Version]:
        """Return the versions that an interrupted attempt may have committed."""
        return [
            version
            for version in versions
            if version in self.unattributed_versions
            or any(
                item.root_digest == version.root.chunk.digest and item.number <= version.number
                for item in self.attempts
            )
        ]

    def get_first_number(self, latest: Version, root_digest: bytes) -> int:
        """Return the lowest number of a version with root_digest that can be this publish's result.

        An earlier version than `latest` can only if this command has sent its commit, because a registration
        may remain from other content.
        """
        numbers = [item.number for item in self.attempts if item.root_digest == root_digest]
        return max(self.first_number, min(numbers, default=latest.number))
