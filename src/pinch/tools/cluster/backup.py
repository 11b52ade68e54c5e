"""Backs up and restores the catalog. journal/backup-and-restore.md has the safety argument."""

import contextlib
import math
import secrets
import time
import uuid
from collections.abc import Collection, Iterator, Mapping
from typing import NamedTuple

import msgspec

from pinch.common.errors import NotFoundError, PinchError, UnavailableError, UsageError
from pinch.common.transport.client import HttpClient, MetadataClient, decode_message
from pinch.common.transport.status import ConflictError
from pinch.common.transport.tasks import run_for_each
from pinch.common.transport.timeouts import scale_timeout
from pinch.common.transport.tokens import Revocations
from pinch.model.ownership import Member, Placement
from pinch.server.metadata.backup import Backup, BackupPage
from pinch.server.metadata.catalog import PLACEMENT_KEY, DatasetRecord, VersionRecord
from pinch.server.metadata.restores import (
    COLLECTION_HOLD_KEY,
    DELETION_HOLD_KEY,
    PARTIAL_RESTORE_KEY,
    RESTORE_ID_KEY,
    UNCONFIRMED_PLACEMENT_KEY,
    DeletionHold,
    decode_generation,
    get_first_version_number,
    get_next_generation_epoch,
)
from pinch.server.metadata.store.interface import MAX_TRANSACTION_BYTES, MAX_TRANSACTION_KEYS, Cursor
from pinch.server.metadata.task_packs import pack_backup_records
from pinch.server.metadata.token_endpoints import (
    REVOCATION_PREFIX,
    REVOCATION_REVISION_KEY,
    TOKEN_PREFIX,
    encode_revocations,
    wait_for_lease_expiry,
)
from pinch.server.storage.checkpoint import Checkpoint
from pinch.tools.cluster.administration import fetch_revocations

CHECKPOINT_CONCURRENCY = 64
CHECKPOINT_TIMEOUT_SECONDS = 10
EXPORT_TIMEOUT_SECONDS = 120  # For one page.
EXPORT_HEDGE_DELAY_SECONDS = 10
MAX_EXPORT_ATTEMPT_COUNT = 3
MAX_BATCH_RECORD_COUNT = MAX_TRANSACTION_KEYS // 4  # The replica adds keys and conditions of its own.


class RestoreResult(NamedTuple):
    backup: Backup
    placement: Placement
    was_complete: bool = False
    """An earlier call has completed this restore, and this one has changed nothing."""


async def fetch_backup(metadata: MetadataClient) -> Backup:
    """Start again if the store compacts the snapshot, which it does every 5 minutes."""
    for _ in range(MAX_EXPORT_ATTEMPT_COUNT - 1):
        with contextlib.suppress(NotFoundError):
            return await _fetch_snapshot(metadata)
    return await _fetch_snapshot(metadata)


async def _fetch_snapshot(metadata: MetadataClient) -> Backup:
    pages: list[BackupPage] = []
    cursor: Cursor | None = Cursor()
    while cursor:
        body = await metadata.send_request(
            "GET",
            "/v1/records",
            query={
                "first_key": cursor.first_key.encode().hex(),
                "revision": cursor.revision,
                "limit": cursor.limit,
            },
            retry_seconds=EXPORT_TIMEOUT_SECONDS,
            hedge_delay_seconds=EXPORT_HEDGE_DELAY_SECONDS,
        )
        pages.append(decode_message(body, BackupPage))
        cursor = pages[-1].next_cursor
    records = {key: value for page in pages for key, value in page.records.items()}
    recovered_pages = [page for page in pages if UNCONFIRMED_PLACEMENT_KEY in page.records]
    revision = max(page.revision for page in recovered_pages or pages)
    return Backup(pages[0].cluster_id, pages[0].created_at, records, revision=revision)


async def restore_backup(
    metadata: MetadataClient, backup: Backup | None, lost_names: Collection[str]
) -> RestoreResult:
    """Fill a catalog that has no placement. The placement is written last, so a retry is safe.

    Without `backup`, use the records that a recovery from one disk left, dated by their newest version. The
    storage nodes in lost_names need not answer.
    """
    current = await fetch_backup(metadata)
    if backup is not None and current.cluster_id != backup.cluster_id:
        raise UsageError("the backup is of another cluster")
    if PLACEMENT_KEY in current.records:
        return RestoreResult(*_find_completed_restore(current, backup), was_complete=True)
    partial_date = current.records.get(PARTIAL_RESTORE_KEY, b"").decode()
    marker = {PARTIAL_RESTORE_KEY: backup.date.encode()} if backup else {}
    if backup is None:
        if partial_date:
            raise ConflictError(
                f"an interrupted restore has written a part of the backup of {partial_date}: pass that "
                "backup as FILE again, or start again from the copy of the surviving data directory"
            )
        backup = msgspec.structs.replace(current, created_at=_get_last_publish_time(current))
    if not (saved_placement := _get_placement_record(backup)):
        raise UsageError("no replica's disk has survived: pass a backup as FILE")
    if UNCONFIRMED_PLACEMENT_KEY in current.records and partial_date != backup.date:
        _check_surviving_disk(current, backup)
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
    backup = msgspec.structs.replace(backup, records=pack_backup_records(backup.records))
    datasets = {
        key: _fence_publishes(value, placement.epoch)
        for key, value in backup.select_records("datasets/").items()
    }
    query = {"restore_id": uuid.uuid4().hex}
    await metadata.send_request("POST", "/v1/records", {RESTORE_ID_KEY: query["restore_id"].encode()})
    current = await fetch_backup(metadata)  # A concurrent restore has been able to write until now.
    records: dict[str, bytes | None] = {
        # An interrupted restore of another backup may have left records.
        **{key: None for key in current.records if not key.startswith((TOKEN_PREFIX, REVOCATION_PREFIX))},
        **backup.records,
        # The deletion hold stands for all runs, and those of the backup have mostly ended.
        **dict.fromkeys(backup.select_records("runs/")),
        **encode_revocations(latest.revocations),
        COLLECTION_HOLD_KEY: backup.date.encode(),
    }
    # Replicas cache versions and revocations by the revisions of these keys, which therefore follow them.
    indexes = {**datasets, REVOCATION_REVISION_KEY: b""}
    last_batch = {
        PLACEMENT_KEY: msgspec.msgpack.encode(placement),
        UNCONFIRMED_PLACEMENT_KEY: None,
        PARTIAL_RESTORE_KEY: None,
    }
    separate_keys = {*last_batch, *indexes, RESTORE_ID_KEY}
    contents = {key: value for key, value in records.items() if key not in separate_keys}
    for batch in (*_split_into_transactions(marker | contents), *_split_into_transactions(indexes)):
        await metadata.send_request("POST", "/v1/records", batch, query=query)
    await wait_for_lease_expiry()
    now = (await fetch_revocations(metadata)).cluster_time or time.time()
    hold = DeletionHold(now, get_first_version_number(placement.epoch))
    last_batch[DELETION_HOLD_KEY] = msgspec.msgpack.encode(hold)
    await metadata.send_request("POST", "/v1/records", last_batch, query=query)
    return RestoreResult(backup, placement)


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
                timeout_seconds=scale_timeout(CHECKPOINT_TIMEOUT_SECONDS),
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


def _get_placement_record(backup: Backup) -> bytes:
    return backup.records.get(PLACEMENT_KEY) or backup.records.get(UNCONFIRMED_PLACEMENT_KEY, b"")


def _find_completed_restore(current: Backup, backup: Backup | None) -> tuple[Backup, Placement]:
    """Return the result of the same restore, whose last response may have been lost, or raise."""
    placement = decode_message(current.records[PLACEMENT_KEY], Placement)
    if (restored_date := current.records.get(COLLECTION_HOLD_KEY, b"").decode()) == "":
        raise ConflictError("the catalog is in use: a restore needs replicas with empty data directories")
    if backup is None:
        created_at = _get_last_publish_time(current, get_first_version_number(placement.epoch))
        backup = msgspec.structs.replace(current, created_at=created_at)
    if backup.date != restored_date:
        raise ConflictError(
            f"the catalog is in use: a restore of the records as of {restored_date} is complete. "
            "A different restore needs replicas with empty data directories"
        )
    return backup, placement


def _get_last_publish_time(backup: Backup, end_number: float = math.inf) -> int:
    """A surviving disk may have been down for any time, and its newest version is its last dated write."""
    records = (decode_message(value, VersionRecord) for value in backup.select_records("versions/").values())
    return int(
        max((item.version.published_at for item in records if item.version.number < end_number), default=0)
    )


def _check_surviving_disk(survivor: Backup, backup: Backup) -> None:
    """Raise ConflictError if survivor may have a write that backup lacks."""
    if (is_later := _has_later_writes(survivor, backup)) is None:
        raise ConflictError(
            "the catalog has the records of a surviving disk, whose tags differ from the backup's. An "
            f"earlier release does not record which is later: if that replica ran after {backup.date}, omit "
            "FILE to keep its records. Otherwise start again with three empty data directories"
        )
    if is_later:
        raise ConflictError(
            "the catalog has the records of a surviving disk, which are later than the backup: omit FILE to "
            "keep them, or start again with three empty data directories"
        )


def _has_later_writes(survivor: Backup, backup: Backup) -> bool | None:
    """Return whether survivor has a write that backup lacks, or None if unknown. Clocks are not compared."""
    survivor_generation, generation = (
        decode_generation(_get_placement_record(item)) for item in (survivor, backup)
    )
    if survivor_generation != generation:
        return survivor_generation > generation
    if survivor.revision and backup.revision:
        return survivor.revision > backup.revision
    survivor_datasets, datasets = (
        {key: decode_message(value, DatasetRecord) for key, value in item.select_records("datasets/").items()}
        for item in (survivor, backup)
    )
    survivor_numbers, numbers = (
        {key: record.next_number for key, record in item.items()} for item in (survivor_datasets, datasets)
    )
    if survivor_numbers != numbers:
        return any(number > numbers.get(key, 0) for key, number in survivor_numbers.items())
    # Both have the same publishes, so the one that lacks a version has deleted it.
    survivor_versions, versions = (item.select_records("versions/").keys() for item in (survivor, backup))
    if survivor_versions != versions:
        return bool(versions - survivor_versions)
    return None if any(survivor_datasets[key].tags != item.tags for key, item in datasets.items()) else False


def _fence_publishes(value: bytes, epoch: int) -> bytes:
    """A collection may have run since the backup, so every publish has to register and confirm again."""
    record = decode_message(value, DatasetRecord)
    study = msgspec.structs.replace(record.study, change_count=epoch)  # No earlier seal has that value.
    return msgspec.msgpack.encode(
        msgspec.structs.replace(
            record,
            collection_epoch=epoch - 1,
            publishes={},
            evicted_publishes={},
            study=study,
            deletion_count=secrets.randbits(62),
            recent_deletions=(),
        )
    )


def _split_into_transactions(records: Mapping[str, bytes | None]) -> Iterator[dict[str, bytes | None]]:
    batch: dict[str, bytes | None] = {}
    size = 0
    for key, value in records.items():
        record_size = len(key.encode()) + len(value or b"")
        if batch and (
            size + record_size > MAX_TRANSACTION_BYTES // 2 or len(batch) == MAX_BATCH_RECORD_COUNT
        ):
            yield batch
            batch, size = {}, 0
        batch[key] = value
        size += record_size
    yield batch
