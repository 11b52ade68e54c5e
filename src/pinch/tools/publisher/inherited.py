"""Confirms the chunks that a version inherits from its base, through an audit of its dataset."""

import asyncio
import math
import time
from collections.abc import Callable

from pinch.common.errors import ChunkUnavailableError, UnavailableError
from pinch.common.transport.client import MetadataClient, decode_message
from pinch.model.messages import (
    MAX_DAMAGED_PATH_COUNT,
    MAX_REQUESTED_PATH_COUNT,
    ChunkDamage,
    ReplicationStatus,
)
from pinch.model.protocol import Version

POLL_INTERVAL_SECONDS = 0.5
PATH_COUNT_FACTOR = 100


async def wait_for_inherited_chunks(
    metadata: MetadataClient,
    base: Version,
    is_inherited: Callable[[bytes], bool],
    timeout_seconds: float,
    started_at: float = math.inf,
) -> int:
    """Return an epoch in which the dataset's groups have 2 replicas, and an audit finds no inherited damage.

    Every file is hashed after started_at, the command's monotonic start, so repeated audits share that work.
    timeout_seconds limits the wait for a repair that makes no progress, but not the audit itself.
    """
    return (await _wait_for_audit(metadata, base, is_inherited, timeout_seconds, started_at)).epoch


async def list_lost_paths(
    metadata: MetadataClient, base: Version, timeout_seconds: float, started_at: float
) -> list[bytes]:
    """Return the files of `base` with a chunk that no node has, by an audit that every node has answered."""
    status = await _wait_for_audit(metadata, base, lambda path: False, timeout_seconds, started_at)
    return [status.encoded_paths.get(path, path.encode()) for path in status.lost.paths]


async def _wait_for_audit(
    metadata: MetadataClient,
    base: Version,
    is_inherited: Callable[[bytes], bool],
    timeout_seconds: float,
    started_at: float,
) -> ReplicationStatus:
    def list_inherited_paths(damage: ChunkDamage) -> list[str]:
        """Manifest pages have no path, and are on the metadata replicas too."""
        return [path for path in damage.paths if is_inherited(status.encoded_paths.get(path, path.encode()))]

    # The deadline and the lowest remaining count, by whether the wait is for groups or for an audit's result.
    waits: dict[bool, tuple[float, float]] = {}
    since = time.monotonic()
    started_at = min(started_at, since)
    max_audit_age_ms, max_path_count = 0, MAX_DAMAGED_PATH_COUNT
    while True:
        sent_at = time.monotonic()
        body = await metadata.send_request(
            "GET",
            f"/v1/datasets/{base.dataset_name}/versions/{base.number}/replication",
            query={
                "max_audit_age_ms": max_audit_age_ms,
                "max_hash_age_ms": int(1000 * (sent_at - started_at)),
                "max_path_count": max_path_count,
            },
            retry_seconds=timeout_seconds,
        )
        status = decode_message(body, ReplicationStatus)
        remedy = (
            f"replace or remove every damaged file that `pinch verify {base.label}` lists, with one "
            "`pinch publish --base` and its --overwrite or --remove"
        )
        if not (count := status.under_replicated_group_count):
            waits.pop(True, None)  # Each restart of a node during a long audit gets the whole timeout.
        if count:
            problem = f"{count} placement groups await repair"
        elif status.is_audit_running:
            if wait := waits.get(False):  # A restarted node hashes again, which may exceed timeout_seconds.
                waits[False] = wait[0] + time.monotonic() - sent_at, wait[1]
            max_audit_age_ms = int(1000 * (time.monotonic() - since))
            continue
        elif status.error:
            problem = f"its manifest cannot be audited: {status.error}"
        elif paths := list_inherited_paths(status.lost):
            problem = f"no storage node has a chunk of {paths[0]!r}: {remedy}, or pass --remove-damaged"
            if status.is_audit_current:
                raise ChunkUnavailableError(f"cannot derive a version from {base.label}: {problem}")
        elif paths := list_inherited_paths(status.single_copy):
            problem = f"a chunk of {paths[0]!r} has one copy: {remedy}"
        elif max(len(status.lost.paths), len(status.single_copy.paths)) >= status.max_path_count:
            if status.max_path_count == max_path_count < MAX_REQUESTED_PATH_COUNT:
                max_audit_age_ms = int(1000 * (time.monotonic() - since))
                max_path_count *= PATH_COUNT_FACTOR
                continue
            problem = (
                f"over {status.max_path_count} files are damaged, and may be inherited: see `pinch verify`"
            )
        elif not status.is_audit_current:
            problem = "no audit has confirmed them: a storage node is silent"
        else:
            return status
        deadline, least_count = waits.get(count > 0, (math.inf, math.inf))
        if (remaining_count := count + status.single_copy.chunk_count) < least_count:
            waits[count > 0] = time.monotonic() + timeout_seconds, remaining_count
        elif sent_at > deadline:
            raise UnavailableError(
                f"the chunks of {base.label} are not on 2 nodes after {timeout_seconds:g} s: {problem}"
            )
        # Only this replica may be cut off from a storage node, or unable to read the manifest.
        if count or status.error or not status.is_audit_current:
            metadata.addresses.append(metadata.addresses.pop(0))
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
        since, max_audit_age_ms = time.monotonic(), 0
