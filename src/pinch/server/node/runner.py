"""Runs one node in the foreground until SIGTERM or SIGINT."""

import asyncio
import contextlib
import gc
import logging
import os
import signal
import time
import zlib
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import uvloop

from pinch.common.errors import PinchError, UsageError
from pinch.common.system.allocator import release_free_memory, retain_large_buffers
from pinch.common.system.files import lock_directory, sync_path, write_private_file
from pinch.common.transport.loop_exceptions import log_loop_exception
from pinch.common.transport.tasks import clear_task_failures, repeat_forever
from pinch.common.transport.timeouts import scale_timeout
from pinch.server.node.disk import PROBES_PER_TIMEOUT, DiskMonitor, ignore_full_disk, is_disk_full
from pinch.server.node.logs import configure_logging
from pinch.server.node.settings import NodeSettings

# Raise it with each stored field that an earlier release would drop or misread.
DATA_FORMAT_VERSION = 2
IDENTITY_FILE_NAME = "identity.json"
BOOTSTRAP_FILE_NAME = "bootstrap"  # Acts as --bootstrap, until the replica has served once.
DISK_THREAD_COUNT = 32
MEMORY_RELEASE_INTERVAL_SECONDS = 10
GC_THRESHOLD = 10_000  # With the default, a burst of connections causes repeated full collections.

ServeFunction = Callable[[DiskMonitor], Coroutine[Any, Any, None]]
"""Returns once the disk has failed and recovered."""

logger = logging.getLogger(__name__)


def claim_data_directory(settings: NodeSettings, data_directory: Path) -> None:
    """Refuse the data of another node, cluster or later format version, and raise an earlier version."""
    path = data_directory / IDENTITY_FILE_NAME
    *earlier_identities, expected = (
        msgspec.json.encode(
            {"format_version": version, "cluster": settings.cluster_id, "name": settings.name}
        )
        for version in range(1, DATA_FORMAT_VERSION + 1)
    )
    actual = path.read_bytes() if path.exists() else expected
    # A checksum tells a damaged file, which is written again, from another node's.
    checksum_path = path.with_suffix(".crc32")
    if actual in earlier_identities:
        # A crash never leaves a wrong checksum, and on a full disk this frees a block for the new file.
        checksum_path.unlink(missing_ok=True)
        write_private_file(path, actual := expected)
    is_intact = not checksum_path.exists() or checksum_path.read_bytes() == b"%08x" % zlib.crc32(actual)
    if actual != expected and is_intact:
        raise UsageError(
            f"{data_directory} belongs to another node, cluster or format version: "
            f"{path.name} has {actual.decode(errors='replace')}, expected {expected.decode()}"
        )
    if not (is_intact and path.exists() and checksum_path.exists()):
        write_private_file(checksum_path, b"%08x" % zlib.crc32(expected))
        write_private_file(path, expected)
        sync_path(data_directory.parent)


class _Identity:
    def __init__(self, settings: NodeSettings, data_directory: Path) -> None:
        self._settings = settings
        self._directory = data_directory
        self._has_file = False

    def check_directory(self) -> None:
        """Claim the directory, or on a full disk leave that to a later call.

        Once a node has had an identity file, it never adopts an empty directory, which may be a mount point.
        """
        path = self._directory / IDENTITY_FILE_NAME
        if self._has_file:
            try:
                os.stat(path)
            except FileNotFoundError:
                raise UsageError(
                    f"{self._directory} was unmounted or replaced, and has no {IDENTITY_FILE_NAME}: "
                    "restore it, or restart the node to use an empty disk"
                ) from None
        with ignore_full_disk():
            claim_data_directory(self._settings, self._directory)
        self._has_file = self._has_file or path.exists()


async def _serve_until_signal(serve: Coroutine[Any, Any, None]) -> bool:
    """Return whether a signal ended it."""
    clear_task_failures()  # Of the start before a disk failure.
    loop = asyncio.get_running_loop()
    loop.set_exception_handler(log_loop_exception)
    loop.set_default_executor(ThreadPoolExecutor(DISK_THREAD_COUNT, "disk"))
    release_memory = partial(asyncio.to_thread, release_free_memory)
    release_task = asyncio.create_task(repeat_forever(release_memory, MEMORY_RELEASE_INTERVAL_SECONDS))
    task = asyncio.create_task(serve)
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(signal_number, lambda: task.cancelling() or task.cancel())
    with contextlib.suppress(asyncio.CancelledError):
        await task
    release_task.cancel()
    if task.cancelling():
        return True
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        loop.remove_signal_handler(signal_number)
    return False


def run_node(settings: NodeSettings, data_directory: Path, serve: ServeFunction) -> None:
    """After a disk has recovered, start again with no state: it may have lost what it acknowledged.

    Each start has its own event loop, whose end waits for the threads that write or delete.
    """
    os.umask(0o077)  # The operator may have created data_directory for all to read.
    configure_logging(settings.name)
    retain_large_buffers()
    gc.freeze()
    gc.set_threshold(GC_THRESHOLD)
    timeout_seconds = scale_timeout(settings.tuning.disk_timeout_seconds)
    check_identity = _Identity(settings, data_directory).check_directory
    failure_count = 0

    def start_node() -> DiskMonitor | None:
        """Return None after a signal."""
        with contextlib.ExitStack() as stack:
            stack.enter_context(lock_directory(data_directory))
            check_identity()
            disk = DiskMonitor(data_directory, settings.name, timeout_seconds, check_identity, failure_count)
            disk.resources.enter_context(stack.pop_all())
        with disk.resources:
            disk.watch_directory(data_directory)
            return None if uvloop.run(_serve_until_signal(serve(disk))) else disk

    while True:
        try:
            recovered_disk = start_node()
            break
        except OSError as error:
            if not is_disk_full(error):
                raise UsageError(f"cannot run {settings.name}: {error}") from None
            logger.error("waiting for free space in %s: %s", data_directory, error)
            time.sleep(timeout_seconds / PROBES_PER_TIMEOUT)
    while recovered_disk is not None:
        failure_count = recovered_disk.failure_count
        try:
            check_identity()
            recovered_disk = start_node()
        except (OSError, PinchError) as error:
            logger.error("cannot start after the recovery of the disk: %s", error)
            time.sleep(timeout_seconds)
