"""Confirms the chunks that a version inherits from its base, through an audit of its dataset."""

import asyncio
import time
from collections.abc import Callable
from typing import Literal

from pinch.common.errors import ChunkUnavailableError, UnavailableError
from pinch.common.system.notices import print_notice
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
MAX_REPETITION_COUNT = 3  # So many audits or confirmations may be outdated, however long each takes.

WaitReason = Literal["node", "audit", "repair"]


async def wait_for_inherited_chunks(
    metadata: MetadataClient,
    base: Version,
    is_inherited: Callable[[bytes], bool],
    timeout_seconds: float,
    hashed_since: float | None = None,
) -> ReplicationStatus:
    """Return the result of an audit that has found two files of each inherited chunk.

    Files that have changed since they were hashed are hashed again. With hashed_since, a monotonic time, all
    files are hashed after it, so that repeated audits share that work. timeout_seconds limits the waits for
    nodes and for repair, but not the first audit.
    """
    return await _wait_for_audit(metadata, base, is_inherited, timeout_seconds, hashed_since)


async def list_lost_paths(
    metadata: MetadataClient, base: Version, timeout_seconds: float, hashed_since: float | None
) -> list[bytes]:
    """Return the files of `base` with a chunk that no node has, once no repair can restore one."""
    status = await _wait_for_audit(metadata, base, None, timeout_seconds, hashed_since)
    return [status.encoded_paths.get(path, path.encode()) for path in status.lost.paths]


async def _wait_for_audit(
    metadata: MetadataClient,
    base: Version,
    is_inherited: Callable[[bytes], bool] | None,
    timeout_seconds: float,
    hashed_since: float | None,
) -> ReplicationStatus:
    deadlines: dict[WaitReason, float] = {}
    since, repetition_count, is_running = time.monotonic(), 0, False
    max_audit_age_ms, max_path_count = 0, MAX_DAMAGED_PATH_COUNT
    while True:
        sent_at = time.monotonic()
        query = {"max_audit_age_ms": max_audit_age_ms, "max_path_count": max_path_count}
        if hashed_since is not None:
            query["max_hash_age_ms"] = int(1000 * (sent_at - hashed_since))
        path = f"/v1/datasets/{base.dataset_name}/versions/{base.number}/replication"
        body = await metadata.send_request("GET", path, query=query, retry_seconds=timeout_seconds)
        status = decode_message(body, ReplicationStatus)
        max_audit_age_ms = int(1000 * (time.monotonic() - since))
        was_running, is_running = is_running, status.is_audit_running
        if is_running:
            deadlines.pop("node", None)  # Each restart of a node during a long audit gets the whole timeout.
            # A restarted node hashes again, which may exceed timeout_seconds.
            if "audit" in deadlines and repetition_count <= MAX_REPETITION_COUNT:
                deadlines["audit"] += time.monotonic() - sent_at
            continue
        repetition_count += was_running
        if wait := _find_wait(status, base, is_inherited):
            reason, problem = wait
        elif max(len(status.lost.paths), len(status.single_copy.paths)) < status.max_path_count:
            return status
        elif status.max_path_count == max_path_count < MAX_REQUESTED_PATH_COUNT:
            max_path_count *= PATH_COUNT_FACTOR
            continue
        else:
            reason, problem = "repair", f"over {status.max_path_count} files are damaged: see `pinch verify`"
        if reason not in deadlines:
            deadlines[reason] = time.monotonic() + timeout_seconds
            if reason == "repair":
                print_notice(f"waiting up to {timeout_seconds:g} s for the repair of {base.label}: {problem}")
        elif sent_at > deadlines[reason]:
            raise UnavailableError(
                f"the chunks of {base.label} are not on 2 nodes after {timeout_seconds:g} s: {problem}. "
                "Run the command again, or pass a larger --timeout"
            )
        # Only this replica may be cut off from a storage node, or unable to read the manifest.
        if reason != "repair":
            metadata.addresses.append(metadata.addresses.pop(0))
        # Audits that follow a repair take at most half of the time, since they use the same disks.
        audit_seconds = min(time.monotonic() - since, deadlines[reason] - time.monotonic())
        await asyncio.sleep(max(POLL_INTERVAL_SECONDS, audit_seconds if reason == "repair" else 0))
        since, max_audit_age_ms = time.monotonic(), 0


def _find_wait(
    status: ReplicationStatus, base: Version, is_inherited: Callable[[bytes], bool] | None
) -> tuple[WaitReason, str] | None:
    """Return why the caller must wait. Without is_inherited, it waits for a final list of lost files."""

    def find_inherited_path(damage: ChunkDamage) -> str | None:
        """Manifest pages have no path, and are on the metadata replicas too."""
        paths = ((path, status.encoded_paths.get(path, path.encode())) for path in damage.paths)
        return next((path for path, encoded in paths if is_inherited and is_inherited(encoded)), None)

    group_count = status.under_replicated_group_count
    repair = f"{group_count} placement groups await repair"
    remedy = (
        f"replace or remove every damaged file that `pinch verify {base.label}` lists, with one "
        "`pinch publish --base` and its --overwrite or --remove"
    )
    if not status.is_audit_current:
        return (
            "node" if group_count else "audit",
            "no audit has confirmed them: a storage node is silent or restarts",
        )
    if status.error:
        return "audit", f"its manifest cannot be audited: {status.error}"
    if (path := find_inherited_path(status.lost)) and not group_count:
        raise ChunkUnavailableError(
            f"cannot derive a version from {base.label}: no storage node has a chunk of {path!r}: {remedy}, "
            "or pass --remove-damaged"
        )
    if path := path or find_inherited_path(status.single_copy):
        return (
            "repair",
            f"a chunk of {path!r} has under 2 copies: {repair if group_count else 'see `pinch verify`'}",
        )
    if is_inherited is None and status.lost.paths and group_count:
        return "repair", repair
    return None
