"""Confirms that every chunk of a version, uploaded or inherited, is on 2 nodes in one epoch."""

import time

from pinch.common.errors import NotFoundError
from pinch.common.transport.tasks import capture_error
from pinch.model.protocol import Version
from pinch.tools.publisher.inherited import wait_for_inherited_chunks
from pinch.tools.publisher.manifest_writer import ManifestWriter
from pinch.tools.publisher.options import PublishOptions
from pinch.tools.publisher.transfer import SourceTransfer
from pinch.tools.publisher.uploader import Confirmation
from pinch.tools.publisher.versions import VersionClient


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
        self._inherited_epoch = 0  # The last epoch in which the base's chunks were confirmed.
        self._confirmed_at: float | None = None  # Monotonic: when all chunks were first confirmed.

    def get_age_seconds(self) -> float:
        return time.monotonic() - (self._confirmed_at or 0)

    def invalidate_inherited_chunks(self) -> None:
        self._inherited_epoch = 0

    def invalidate_chunks(self) -> None:
        self._confirmations.clear()
        self._inherited_epoch, self._confirmed_at = 0, None

    async def confirm_chunks(self, base: Version | None) -> int | None:
        """Return an epoch in which every chunk is on 2 nodes, or None if `base` was deleted."""
        uploader = self._transfer.uploader
        while True:
            self._options.report_progress("confirming replicas", 0, 0)
            epoch, missing = await uploader.confirm_chunks(
                self._manifest.chunks, self._confirmations, self._upload_epoch
            )
            if missing:
                await self._transfer.upload_missing_chunks(missing)
            # What a later base adds in the same epoch was confirmed by its own publisher.
            elif base is None or epoch == self._inherited_epoch:
                self._confirmed_at = self._confirmed_at or time.monotonic()
                return epoch
            else:
                self._options.report_progress("confirming the base's replicas", 0, 0)
                try:
                    self._inherited_epoch = await wait_for_inherited_chunks(
                        self._versions.metadata,
                        base,
                        self._manifest.is_inherited,
                        self._options.timeout_seconds,
                        hashed_since=self.hashed_since,
                    )
                except NotFoundError:
                    if base in await self._versions.fetch_versions():
                        raise
                    return None
                if self._inherited_epoch != epoch:
                    await capture_error(uploader.refresh_placement())
