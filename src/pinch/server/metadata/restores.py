"""What a restore from a backup leaves in the catalog. journal/backup-and-restore.md has the safety argument.

Each restore starts a *generation*, whose epochs and version numbers exceed those of all earlier ones.
"""

import time
from collections.abc import Iterable
from typing import Literal

import msgspec

from pinch.common.transport.status import ConflictError
from pinch.common.transport.tokens import CAPABILITY_LIFETIME_SECONDS
from pinch.model.ownership import Placement
from pinch.server.metadata.store.interface import KeyValueStore

EPOCHS_PER_GENERATION = 10**9
VERSIONS_PER_GENERATION = 10**6
WATERMARKS_PER_GENERATION = 10**15
COLLECTION_HOLD_KEY = "collection-hold"  # The record's value is the backup's date, as text.
# Where a recovery from one replica's disk moves the placement. The catalog is then unusable until a restore.
UNCONFIRMED_PLACEMENT_KEY = "unconfirmed-placement"
DELETION_HOLD_KEY = "deletion-hold"
# The backup's date, from the first transaction of a restore from a file until the last one.
PARTIAL_RESTORE_KEY = "partial-restore"
# A random ID of the command that has last begun a restore. Only that command may write its records.
RESTORE_ID_KEY = "restore-id"
NO_PLACEMENT_MESSAGE = (
    "the catalog has no storage nodes: finish `pinch metadata restore` or, in a new cluster, "
    "run `pinch node add`"
)


class DeletionHold(msgspec.Struct, frozen=True):
    """Stands for the registrations that a restore has lost. A backup cannot tell which runs are alive."""

    restored_at: float  # Unix time.
    first_number: int  # No run from before the restore reads this version or a later one.
    format_version: Literal[1] = 1


def get_next_generation_epoch(epoch: int) -> int:
    return (epoch // EPOCHS_PER_GENERATION + 1) * EPOCHS_PER_GENERATION


def decode_generation(placement_record: bytes) -> int:
    return msgspec.msgpack.decode(placement_record, type=Placement).epoch // EPOCHS_PER_GENERATION


def get_first_version_number(epoch: int) -> int:
    """Return the lowest number that a version may get in `epoch`: 1, unless the catalog was restored."""
    return epoch // EPOCHS_PER_GENERATION * VERSIONS_PER_GENERATION + 1


def compute_watermark(epoch: int, next_numbers: Iterable[int]) -> int:
    """Return a number that each new version and each restore raises, and only a rollback lowers."""
    return epoch // EPOCHS_PER_GENERATION * WATERMARKS_PER_GENERATION + sum(item - 1 for item in next_numbers)


async def check_placement_confirmed(store: KeyValueStore) -> None:
    if await store.get(UNCONFIRMED_PLACEMENT_KEY):
        raise ConflictError(
            "the catalog was recovered from one disk, and may lack the last writes: "
            "run `pinch metadata restore` with the latest backup, if there is one"
        )


async def check_collection_hold(store: KeyValueStore) -> None:
    if hold := await store.get(COLLECTION_HOLD_KEY):
        raise ConflictError(
            f"the metadata was restored from a backup of {hold.value.decode()}, so the chunks of later "
            "versions look like garbage: publish those again, then run `pinch metadata allow-gc`"
        )


async def read_deletion_hold(store: KeyValueStore) -> DeletionHold | None:
    record = await store.get(DELETION_HOLD_KEY)
    return msgspec.msgpack.decode(record.value, type=DeletionHold) if record else None


async def check_deletion_hold(store: KeyValueStore, dataset_name: str, number: int, now: float) -> None:
    """A run registers again at its next renewal, but a suspended one only when it resumes."""
    if (hold := await read_deletion_hold(store)) is None:
        return
    expires_at = hold.restored_at + CAPABILITY_LIFETIME_SECONDS
    if number < hold.first_number and now < expires_at:
        restore_date, expiry_date = (
            time.strftime("%Y-%m-%d %H:%M UTC", time.gmtime(item)) for item in (hold.restored_at, expires_at)
        )
        raise ConflictError(
            f"{dataset_name}@{number} has no registered run, but the restore of {restore_date} has lost the "
            "registrations of earlier jobs. A running job registers again within 5 minutes, and a "
            f"suspended one when it resumes: wait until {expiry_date}, or pass --force, after which such "
            "a job may fail"
        )
