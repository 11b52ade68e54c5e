"""Confirms that each chunk file of a dataset is unchanged since it was last hashed, or hashes it.

Every write to a file advances its ctime. So the evidence is one stored time for each dataset, before which
all files have been hashed since their last change, and in memory the status of the files hashed since then.
Damage below the file system leaves a status as it is. The scrub finds it, and so does --verify-base.
"""

import asyncio
import contextlib
import math
import os
import time
from collections import defaultdict
from collections.abc import Iterator
from typing import Literal

import msgspec

from pinch.common.system.files import write_private_file
from pinch.server.storage.chunk_store import ChunkStore
from pinch.server.storage.scrubber import load_scrub_position

DIRECTORY_NAME = "hashed"
# A second change within the file system's timestamp resolution leaves a ctime as it is.
TIMESTAMP_RESOLUTION_SECONDS = 2
THREAD_CALL_SECONDS = 0.1  # A node that stops waits for its threads.


class HashRecord(msgspec.Struct, frozen=True):
    hashed_before: float = 0  # Unix time.
    format_version: Literal[1] = 1


def _get_signature(status: os.stat_result) -> int:
    return hash((status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns))


class Inspector:
    def __init__(self, store: ChunkStore) -> None:
        # By dataset ID, the names that led to no regular file in the last inspection.
        self.unusable_digests: dict[str, list[bytes]] = {}
        self._store = store
        self._directory = store.data_directory / DIRECTORY_NAME
        self._signatures: defaultdict[str, set[int]] = defaultdict(set)  # By dataset ID.
        self._locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        # A hash pass can take hours, so it has its own lock and delays no inspection.
        self._hash_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._hash_thread_lock = asyncio.Lock()  # The passes of all datasets take turns in one thread.
        # By dataset ID, the monotonic start of the last inspection, and of the last hash pass, that finished.
        self._start_times: dict[str, float] = {}
        self._hash_start_times: dict[str, float] = {}
        self._scrub_position = load_scrub_position(store)  # The only evidence of a release without records.
        store.on_write = lambda dataset_id, status: self._signatures[dataset_id].add(_get_signature(status))

    async def inspect_dataset(self, dataset_id: str) -> None:
        """Hash the files whose status has changed, and quarantine the damaged ones."""
        requested_at = time.monotonic()
        async with self._locks[dataset_id]:
            if self._start_times.get(dataset_id, 0) < requested_at:
                started_at, steps = time.monotonic(), self._inspect_files(dataset_id)
                while await asyncio.to_thread(_run_steps, steps):
                    pass
                self._start_times[dataset_id] = started_at

    async def hash_dataset(self, dataset_id: str, since: float) -> float:
        """Return the start of a finished pass that began after `since`. Both times are monotonic.

        A pass hashes every file from the disk, and quarantines the damaged ones.
        """
        if self._hash_start_times.get(dataset_id, -math.inf) < since:
            async with self._hash_locks[dataset_id]:
                if self._hash_start_times.get(dataset_id, -math.inf) < since:
                    started_at, steps, has_steps = time.monotonic(), self._hash_files(dataset_id), True
                    while has_steps:
                        async with self._hash_thread_lock:
                            has_steps = await asyncio.to_thread(_run_steps, steps)
                    self._hash_start_times[dataset_id] = started_at
        return self._hash_start_times[dataset_id]

    def _hash_files(self, dataset_id: str) -> Iterator[None]:
        for digest, status in self._store.iterate_file_statuses(dataset_id):
            if status is not None:
                self._store.read_chunk(dataset_id, digest, is_direct=True)
            yield

    def _inspect_files(self, dataset_id: str) -> Iterator[None]:
        now = time.time()
        hashed_before, next_hashed_before = self._load_time(dataset_id), now - TIMESTAMP_RESOLUTION_SECONDS
        # A time in the future shows that the clock was set back, after which ctimes prove nothing.
        hashed_before = hashed_before if hashed_before <= now else 0
        scrub = self._scrub_position
        scrubbed_before = scrub.started_at - TIMESTAMP_RESOLUTION_SECONDS if scrub.started_at <= now else 0
        signatures = self._signatures[dataset_id]
        obsolete_signatures = signatures.copy()
        unusable_digests: list[bytes] = []
        has_new_file = False
        for digest, status in self._store.iterate_file_statuses(dataset_id):
            if status is None:
                unusable_digests.append(digest)
                self._store.on_missing(digest)
                continue
            if status.st_ctime < min(hashed_before, next_hashed_before):
                yield
                continue
            signature = _get_signature(status)
            has_new_file |= status.st_ctime >= hashed_before
            is_unchanged = (
                status.st_ctime < hashed_before
                or (status.st_ctime < scrubbed_before and digest[0] < scrub.next_first_byte)
                or signature in signatures
            )
            if not is_unchanged and not self._store.read_chunk(dataset_id, digest, is_direct=True):
                continue
            if status.st_ctime >= next_hashed_before:
                signatures.add(signature)
                obsolete_signatures.discard(signature)
            yield
        self.unusable_digests[dataset_id] = sorted(unusable_digests)
        if has_new_file:
            with contextlib.suppress(OSError):  # A full disk only makes a later process hash again.
                self._directory.mkdir(exist_ok=True)
                record = HashRecord(next_hashed_before)
                write_private_file(self._directory / dataset_id, msgspec.json.encode(record))
                signatures -= obsolete_signatures

    def _load_time(self, dataset_id: str) -> float:
        try:
            content = (self._directory / dataset_id).read_bytes()
            return msgspec.json.decode(content, type=HashRecord).hashed_before
        except (OSError, ValueError):
            return 0


def _run_steps(steps: Iterator[None]) -> bool:
    """Return whether steps may remain."""
    deadline = time.monotonic() + THREAD_CALL_SECONDS
    return any(time.monotonic() > deadline for _ in steps)
