"""Backs up and restores the catalog. journal/backup-and-restore.md has the safety argument."""

from collections.abc import Collection, Iterator, Mapping

import msgspec

from pinch.common.errors import PinchError, UnavailableError, UsageError
from pinch.common.transport.client import HttpClient, MetadataClient, decode_message
from pinch.common.transport.status import ConflictError
from pinch.common.transport.tasks import run_for_each
from pinch.common.transport.tokens import Revocations
from pinch.model.ownership import Member, Placement
from pinch.server.metadata.backup import Backup
from pinch.server.metadata.catalog import PLACEMENT_KEY, DatasetRecord
from pinch.server.metadata.restores import (
    COLLECTION_HOLD_KEY,
    UNCONFIRMED_PLACEMENT_KEY,
    get_next_generation_epoch,
)
from pinch.server.metadata.store.interface import MAX_TRANSACTION_BYTES, MAX_TRANSACTION_KEYS
from pinch.server.metadata.token_endpoints import (
    REVOCATION_PREFIX,
    REVOCATION_REVISION_KEY,
    TOKEN_PREFIX,
    encode_revocations,
    wait_for_lease_expiry,
)
from pinch.server.storage.checkpoint import Checkpoint

CHECKPOINT_CONCURRENCY = 64
CHECKPOINT_TIMEOUT_SECONDS = 10
EXPORT_TIMEOUT_SECONDS = 120


async def fetch_backup(metadata: MetadataClient) -> Backup:
    body = await metadata.send_request(
        "GET",
        "/v1/records",
        retry_seconds=EXPORT_TIMEOUT_SECONDS,
        hedge_delay_seconds=EXPORT_TIMEOUT_SECONDS / 4,
    )
    return decode_message(body, Backup)


async def restore_backup(
    metadata: MetadataClient, backup: Backup | None, lost_names: Collection[str]
) -> tuple[Backup, Placement]:
    """Fill a catalog that has no placement. The placement is written last, so a retry is safe.

    Without `backup`, use the records that a recovery from one disk left. The storage nodes in lost_names need
    not answer.
    """
    current = await fetch_backup(metadata)
    backup = backup or current
    if current.cluster_id != backup.cluster_id:
        raise UsageError("the backup is of another cluster")
    if PLACEMENT_KEY in current.records:
        raise ConflictError("the catalog is in use: a restore needs replicas with empty data directories")
    if backup is not current and UNCONFIRMED_PLACEMENT_KEY in current.records:
        raise ConflictError(
            "the catalog has the records of a surviving disk: omit FILE to keep them, "
            "or start again with three empty data directories"
        )
    if not (
        saved_placement := backup.records.get(PLACEMENT_KEY) or backup.records.get(UNCONFIRMED_PLACEMENT_KEY)
    ):
        raise UsageError("no replica's disk has survived: pass a backup as FILE")
    revocations = {
        key.removeprefix(REVOCATION_PREFIX): decode_message(value, int)
        for source in (backup, current)
        for key, value in source.select_records(REVOCATION_PREFIX).items()
    }
    latest = await collect_checkpoints(
        metadata.http,
        Checkpoint(decode_message(saved_placement, Placement), revocations),
        lost_names,
    )
    placement = msgspec.structs.replace(
        latest.placement, epoch=get_next_generation_epoch(latest.placement.epoch)
    )
    datasets = {
        key: _fence_publishes(value, placement.epoch)
        for key, value in backup.select_records("datasets/").items()
    }
    records: dict[str, bytes | None] = {
        # An interrupted restore of another backup may have left records.
        **{key: None for key in current.records if not key.startswith(TOKEN_PREFIX)},
        **backup.records,
        **encode_revocations(latest.revocations),
        COLLECTION_HOLD_KEY: backup.date.encode(),
    }
    # Replicas cache versions and revocations by the revisions of these keys, which therefore follow them.
    indexes = {**datasets, REVOCATION_REVISION_KEY: b""}
    contents = {key: value for key, value in records.items() if key != PLACEMENT_KEY and key not in indexes}
    last_batch = {PLACEMENT_KEY: msgspec.msgpack.encode(placement), UNCONFIRMED_PLACEMENT_KEY: None}
    for batch in (*_split_into_transactions(contents), *_split_into_transactions(indexes)):
        await metadata.send_request("POST", "/v1/records", batch)
    await wait_for_lease_expiry()
    await metadata.send_request("POST", "/v1/records", last_batch)
    return backup, placement


async def collect_checkpoints(
    http: HttpClient, initial: Checkpoint, lost_names: Collection[str]
) -> Checkpoint:
    """Return the newest placement and all revocations that the storage nodes know.

    Each placement names further nodes to ask. Every live member of the newest one must answer.
    """
    placement = initial.placement
    revocations: Revocations = dict(initial.revocations)
    errors: dict[str, PinchError | None] = {}  # By address.

    async def fetch_checkpoint(member: Member) -> None:
        nonlocal placement
        try:
            body = await http.send_request(
                member.address,
                "GET",
                "/v1/checkpoint",
                query={"epoch": placement.epoch},
                timeout_seconds=CHECKPOINT_TIMEOUT_SECONDS,
            )
            checkpoint = decode_message(body, Checkpoint)
        except PinchError as error:
            errors[member.address] = error
            return
        errors[member.address] = None
        placement = max(placement, checkpoint.placement, key=lambda item: item.epoch)
        revocations.update(
            {key: max(at, revocations.get(key, 0)) for key, at in checkpoint.revocations.items()}
        )

    while members := [member for member in placement.members if member.address not in errors]:
        await run_for_each(fetch_checkpoint, members, CHECKPOINT_CONCURRENCY)
    for member in placement.members:
        if (error := errors[member.address]) and member.is_live and member.name not in lost_names:
            raise UnavailableError(
                f"{member.name} may know a later placement, but did not answer ({error}): "
                f"start it, or pass --lost-node {member.name}"
            )
    if all(errors.values()):
        raise UnavailableError("no storage node of the backup answered: start them, or use a later backup")
    return Checkpoint(placement, revocations)


def _fence_publishes(value: bytes, epoch: int) -> bytes:
    """A collection may have run since the backup, so every publish has to register and confirm again."""
    record = decode_message(value, DatasetRecord)
    return msgspec.msgpack.encode(
        msgspec.structs.replace(record, collection_epoch=epoch - 1, publishes={}, evicted_publishes={})
    )


def _split_into_transactions(records: Mapping[str, bytes | None]) -> Iterator[dict[str, bytes | None]]:
    batch: dict[str, bytes | None] = {}
    size = 0
    for key, value in records.items():
        record_size = len(key.encode()) + len(value or b"")
        if batch and (
            size + record_size > MAX_TRANSACTION_BYTES // 2 or len(batch) == MAX_TRANSACTION_KEYS - 1
        ):
            yield batch
            batch, size = {}, 0
        batch[key] = value
        size += record_size
    yield batch
