"""A reader's registration, which keeps its version from being deleted."""

import asyncio
import contextlib
import random
from collections.abc import Callable

from pinch.common.errors import NotFoundError, PinchError
from pinch.model.protocol import RENEWAL_INTERVAL_SECONDS, Admission, AdmissionRequest, Renewal, Version
from pinch.worker.agent.metadata_client import FINAL_TIMEOUT_SECONDS, MetadataClient

RENEWAL_TIMEOUT_SECONDS = 10


def describe_deletion(version: Version) -> str:
    return (
        f"{version.label} was deleted while it was in use, so a read of data that `pinch gc` has removed "
        "cannot complete: end the reader, and use another version"
    )


class Registration:
    def __init__(
        self, metadata: MetadataClient, token: str, version: Version, run_id: str, capability: str = ""
    ) -> None:
        """`token` is the user's. Without a capability, the first request obtains one for run_id."""
        self.run_id = run_id
        self.capability = capability
        self._metadata = metadata
        self._token = token
        self._version = version
        self._is_renewal_due = asyncio.Event()

    def request_renewal(self) -> None:
        """Find out at once whether the version still exists."""
        self._is_renewal_due.set()

    async def renew_forever(self, on_deletion: Callable[[], None]) -> None:
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(RENEWAL_INTERVAL_SECONDS * random.uniform(0.8, 1)):
                    await self._is_renewal_due.wait()
            self._is_renewal_due.clear()
            try:
                await self._renew()
            except NotFoundError:
                on_deletion()
            except PinchError:
                pass

    async def end(self) -> None:
        """Cancel renew_forever first, or it may register the run again."""
        with contextlib.suppress(PinchError):
            if not self.capability:
                await self._register(FINAL_TIMEOUT_SECONDS)
            await self._metadata.end_run(self._version.dataset_id, self.run_id, self.capability)

    async def _renew(self) -> None:
        if not self.capability:
            await self._register(RENEWAL_TIMEOUT_SECONDS)
        target = f"/v1/runs/{self._version.dataset_id}/{self.run_id}/renew"
        try:
            renewal = await self._metadata.call(
                "POST", target, self.capability, None, Renewal, RENEWAL_TIMEOUT_SECONDS
            )
            self.capability = renewal.capability
        except NotFoundError:  # A restore of the metadata also removes registrations.
            await self._register(RENEWAL_TIMEOUT_SECONDS)

    async def _register(self, timeout_seconds: float) -> None:
        request = AdmissionRequest(self._version.dataset_name, str(self._version.number), self.run_id, None)
        admission = await self._metadata.call(
            "POST", "/v1/runs", self._token, request, Admission, timeout_seconds
        )
        self.capability = admission.capability
