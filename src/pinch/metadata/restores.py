"""What a restore from a backup leaves in the catalog. journal/backup-and-restore.md has the safety argument.

Each restore starts a *generation*, whose epochs and version numbers exceed those of all earlier ones.
"""

from pinch.metadata.store.interface import KeyValueStore
from pinch.transport.status import ConflictError

EPOCHS_PER_GENERATION = 10**9
VERSIONS_PER_GENERATION = 10**6
COLLECTION_HOLD_KEY = "collection-hold"  # Its value is the backup's date, as text.


def get_next_generation_epoch(epoch: int) -> int:
    return (epoch // EPOCHS_PER_GENERATION + 1) * EPOCHS_PER_GENERATION


def get_first_version_number(epoch: int) -> int:
    """Return the lowest number that a version may get in `epoch`: 1, unless the catalog was restored."""
    return epoch // EPOCHS_PER_GENERATION * VERSIONS_PER_GENERATION + 1


async def check_collection_hold(store: KeyValueStore) -> None:
    if hold := await store.get(COLLECTION_HOLD_KEY):
        raise ConflictError(
            f"the metadata was restored from a backup of {hold.value.decode()}, so the chunks of later "
            "versions look like garbage: publish those again, then run `pinch metadata allow-gc`"
        )
