"""Confirms that every chunk of a version, uploaded or inherited, is on 2 nodes in one epoch."""

import time

from pinch.common.errors import NotFoundError, UnavailableError
from pinch.common.transport.status import ConflictError
from pinch.common.transport.tasks import capture_error
from pinch.model.messages import Incarnations, ReplicationStatus
from pinch.model.protocol import Version
from pinch.tools.publisher.inherited import MAX_REPETITION_COUNT, wait_for_inherited_chunks
from pinch.tools.publisher.manifest_writer import ManifestWriter
from pinch.tools.publisher.options import PublishOptions
from pinch.tools.publisher.transfer import SourceTransfer
from pinch.tools.publisher.uploader import Confirmation
from pinch.tools.publisher.versions import VersionClient


class RefusalLimit:
    """Ends a publish whose confirmations are outdated at every commit."""

    def __init__(self, timeout_seconds: float) -> None:
        self._timeout_seconds = timeout_seconds
        self._refusal_times: list[float] = []

    def record_refusal(self, error: ConflictError) -> None:
        self._refusal_times.append(now := time.monotonic())
        count, seconds = len(self._refusal_times), now - self._refusal_times[0]
        if count > MAX_REPETITION_COUNT and seconds > self._timeout_seconds:
            raise UnavailableError(f"the commit was refused {count} times in {seconds:.0f} s: {error}")


class ChunkConfirmer:
    def __init__(
        self,
        transfer: SourceTransfer,
        manifest: ManifestWriter,
        versions: VersionClient,
        options: PublishOptions,
    ) -> None:
        self.hashed_since = time.monotonic() if options.verifies_base else None
        self._transfer = transfer
        self._manifest = manifest
        self._versions = versions
        self._options = options
        self._upload_epoch = transfer.uploader.placement.epoch
        self._confirmations: set[Confirmation] = set()
        self._audit: tuple[Version, ReplicationStatus] | None = None  # Of a base.
        self._confirmed_at = time.monotonic()

    def get_age_seconds(self) -> float:
        return time.monotonic() - self._confirmed_at

    def select_incarnations(self) -> Incarnations:
        """An audit precedes the confirmations, so its values are the older ones."""
        incarnations = self._transfer.uploader.select_incarnations(self._manifest.chunks)
        return incarnations | (self._audit[1].incarnations if self._audit else {})

    def invalidate_chunks(self) -> None:
        self._confirmations.clear()
        self._audit = None

    async def confirm_chunks(self, base: Version | None) -> int | None:
        """Return an epoch in which every chunk is on 2 nodes, or None if `base` was deleted."""
        uploader = self._transfer.uploader
        while True:
            if base and not self._is_audited(base):
                try:
                    await self._audit_base(base)
                except NotFoundError:
                    if base in await self._versions.fetch_versions():
                        raise
                    return None
            if not self._confirmations:
                self._confirmed_at = time.monotonic()
            self._options.report_progress("confirming replicas", 0, 0)
            epoch, missing = await uploader.confirm_chunks(
                self._manifest.chunks, self._confirmations, self._upload_epoch
            )
            if missing:
                await self._transfer.upload_missing_chunks(missing)
            elif base is None or self._is_audited(base):
                return epoch

    def _is_audited(self, base: Version) -> bool:
        """A version that the audit has not seen was committed under the audit's incarnations, or later ones.

        A migration keeps the audit valid, since it moves copies only among the nodes that those cover.
        """
        if self._audit is None:
            return False
        version, status = self._audit
        is_covered = base == version or (base.number > version.number and not status.has_later_damage)
        return (
            is_covered and status.incarnations.keys() == self._transfer.uploader.placement.live_holders.keys()
        )

    async def _audit_base(self, base: Version) -> None:
        self._options.report_progress("confirming the base's replicas", 0, 0)
        self.invalidate_chunks()  # An audit may take hours.
        status = await wait_for_inherited_chunks(
            self._versions.metadata,
            base,
            self._manifest.is_inherited,
            self._options.timeout_seconds,
            hashed_since=self.hashed_since,
        )
        self._audit = base, status
        if status.epoch > self._transfer.uploader.placement.epoch:
            await capture_error(self._transfer.uploader.refresh_placement())
