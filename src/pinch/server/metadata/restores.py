"""What a restore from a backup leaves in the catalog. journal/backup-and-restore.md has the safety argument.

Each restore starts a *generation*, whose epochs and version numbers exceed those of all earlier ones.
"""

from pinch.common.transport.status import ConflictError
from pinch.server.metadata.store.interface import KeyValueStore

EPOCHS_PER_GENERATION = 10**9
VERSIONS_PER_GENERATION = 10**6
COLLECTION_HOLD_KEY = "collection-hold"  # Its value is the backup's date, as text.
# Where a recovery from one replica's disk moves the placement. The catalog is then unusable until a restore.
UNCONFIRMED_PLACEMENT_KEY = "unconfirmed-placement"


def get_next_generation_epoch(epoch: int) -> int:
    return (epoch // EPOCHS_PER_GENERATION + 1) * EPOCHS_PER_GENERATION


def get_first_version_number(epoch: int) -> int:
    """Return the lowest number that a version may get in `epoch`: 1, unless the catalog was restored."""
    return epoch // EPOCHS_PER_GENERATION * VERSIONS_PER_GENERATION + 1


async def check_placement_confirmed(store: KeyValueStore) -> None:
    if await store.get(UNCONFIRMED_PLACEMENT_KEY):
        raise ConflictError(
            "the catalog was recovered from one disk, and may lack the last writes: "
            "run `pinch metadata restore` without a file"
        )


async def check_collection_hold(store: KeyValueStore) -> None:
    if hold := await store.get(COLLECTION_HOLD_KEY):
        raise ConflictError(
            f"the metadata was restored from a backup of {hold.value.decode()}, so the chunks of later "
            "versions look like garbage: publish those again, then run `pinch metadata allow-gc`"
        )
