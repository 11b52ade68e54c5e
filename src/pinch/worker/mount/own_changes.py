"""Fails a run whose own change the kernel would hide under another run's path.

A cached `stat` and a mapped page cause no request (journal/bug-F275-stat-misses-own-changes.md). On the
version's path, `Standby` drops the cached attributes instead.
"""

import contextlib
import os
import threading
import time
from collections import Counter

from pinch.common.errors import UnavailableError
from pinch.model.manifest import File
from pinch.worker.mount import kernel
from pinch.worker.mount.attributes import dependent_changes
from pinch.worker.mount.nodes import ROOT_NODE_ID
from pinch.worker.mount.other_runs import RequestSource, report_failure
from pinch.worker.mount.path_locks import POLL_SECONDS, PathLocks

RELEASE_TIMEOUT_SECONDS = 5  # The kernel sends RELEASE after `close` has returned.


class OpenFileLocks:
    """A server holds a lock for each file that a concurrent run has open or mapped in its mount."""

    def __init__(self, locks: PathLocks, own_source: RequestSource) -> None:
        """`own_source` describes this mount's run as the other servers see it."""
        self._locks = locks
        self._own_source = own_source
        self._open_counts: Counter[str] = Counter()
        self._lock = threading.Lock()
        self._has_failed = False

    def count_open_file(self, source: RequestSource, file: File, increment: int) -> None:
        with self._lock:
            self._open_counts[key := get_file_key(source, file)] += increment
            self._locks.set_file_open(key, self._open_counts[key] > 0)
            if not self._open_counts[key]:
                del self._open_counts[key]

    def check_own_change(self, file: File) -> None:
        """Call this before this mount's first change to `file`."""
        deadline = time.monotonic() + RELEASE_TIMEOUT_SECONDS
        while not self._has_failed and self._locks.is_file_open(get_file_key(self._own_source, file)):
            time.sleep(POLL_SECONDS)
            if time.monotonic() > deadline:
                self._has_failed = True
                error = UnavailableError(
                    f"the analysis changed {os.fsdecode(file.path)} while it had that file open or mapped "
                    "in the mount of another run, which does not show the change. "
                    "Use the path under $PINCH_DATA, or start this run after the other has ended"
                )
                report_failure(self._own_source.agent_address, error)


def get_file_key(source: RequestSource, file: File) -> str:
    return f"{source.agent_address} {source.directory} {file.ordinal}"


class AttributeCache:
    """A temporary path caches attributes only until a concurrent run looks up one of its top-level names."""

    def __init__(self, connection: int, entry_count: int) -> None:
        """`connection` is the mount's descriptor of /dev/fuse. `entry_count` is the manifest's."""
        self._entry_count = entry_count
        self._connection = connection
        self._lock = threading.Lock()
        dependent_changes.is_temporary_path = True

    def disable_caching(self) -> None:
        """Call this before answering such a lookup."""
        with self._lock:
            if not dependent_changes.has_all_nodes:
                dependent_changes.has_all_nodes = True
                for node_id in range(ROOT_NODE_ID + 1, self._entry_count + 1):
                    with contextlib.suppress(OSError):  # The kernel has not cached it.
                        os.write(self._connection, kernel.pack_attribute_invalidation(node_id))
