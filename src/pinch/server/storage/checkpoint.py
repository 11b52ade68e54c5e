"""The latest placement and the revocations that a node knows, saved in its data directory.

The revocations apply after a restart without metadata replicas. The placement serves a restore, and
its epoch and the watermark reveal metadata that has been rolled back.
"""

import asyncio
import logging
from typing import Literal

import msgspec

from pinch.common.errors import FormatError
from pinch.common.system.files import read_checked_file, write_checked_file
from pinch.common.transport.tasks import repeat_forever
from pinch.common.transport.tokens import Revocations, TokenVerifier
from pinch.model.ownership import Placement
from pinch.server.node.disk import DiskMonitor
from pinch.server.storage.epoch import EpochFence

CHECKPOINT_FILE_NAME = "checkpoint.bin"
SAVE_INTERVAL_SECONDS = 1

logger = logging.getLogger(__name__)


class Checkpoint(msgspec.Struct, frozen=True):
    placement: Placement
    revocations: Revocations
    format_version: Literal[1] = 1
    watermark: int = 0


class CheckpointFile:
    def __init__(self, disk: DiskMonitor, fence: EpochFence, verifier: TokenVerifier) -> None:
        """Add the saved revocations to `verifier`, and make `fence` refuse an epoch below the saved one."""
        self._disk = disk
        self._fence = fence
        self._verifier = verifier
        self._lock = asyncio.Lock()
        self._saved = Checkpoint(Placement(), {})
        try:
            self._saved = read_checked_file(disk.data_directory / CHECKPOINT_FILE_NAME, Checkpoint)
        except FileNotFoundError:
            pass
        except (OSError, FormatError) as error:
            logger.warning("the checkpoint will be replaced: %s", error)
        self.watermark = self._saved.watermark  # As in Heartbeat.
        fence.min_epoch = self._saved.placement.epoch
        verifier.add_revocations(self._saved.revocations)
        self._saved = self.get_checkpoint()

    def get_checkpoint(self) -> Checkpoint:
        placement = max(self._saved.placement, self._fence.placement, key=lambda item: item.epoch)
        return Checkpoint(placement, self._verifier.revocations, watermark=self.watermark)

    async def run(self) -> None:
        await repeat_forever(self.save_changes, SAVE_INTERVAL_SECONDS)

    async def save_changes(self) -> None:
        async with self._lock:
            checkpoint = self.get_checkpoint()
            if (
                checkpoint.placement is not self._saved.placement
                or checkpoint.revocations is not self._saved.revocations
                or checkpoint.watermark != self._saved.watermark
            ):
                await asyncio.to_thread(self._write_checkpoint, checkpoint)
                self._saved = checkpoint

    def _write_checkpoint(self, checkpoint: Checkpoint) -> None:
        with self._disk.open_data_directory() as directory:
            write_checked_file(directory / CHECKPOINT_FILE_NAME, checkpoint)
