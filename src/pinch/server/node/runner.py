"""Runs one node in the foreground until SIGTERM or SIGINT."""

import asyncio
import contextlib
import gc
import os
import signal
import zlib
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import uvloop

from pinch.common.errors import UsageError
from pinch.common.system.allocator import release_free_memory, retain_large_buffers
from pinch.common.system.files import lock_directory, sync_path, write_private_file
from pinch.common.transport.tasks import gather_all, repeat_forever
from pinch.server.node.logs import configure_logging
from pinch.server.node.settings import NodeSettings

DATA_FORMAT_VERSION = 1
IDENTITY_FILE_NAME = "identity.json"
BOOTSTRAP_FILE_NAME = "bootstrap"  # Acts as --bootstrap, until the replica has served once.
DISK_THREAD_COUNT = 32
MEMORY_RELEASE_INTERVAL_SECONDS = 10


def claim_data_directory(settings: NodeSettings, data_directory: Path) -> None:
    """Refuse the data of another node, cluster or format version."""
    path = data_directory / IDENTITY_FILE_NAME
    identity = {"format_version": DATA_FORMAT_VERSION, "cluster": settings.cluster_id, "name": settings.name}
    expected = msgspec.json.encode(identity)
    actual = path.read_bytes() if path.exists() else expected
    # A checksum tells a damaged file, which is written again, from another node's.
    checksum_path = path.with_suffix(".crc32")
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


def run_node(
    settings: NodeSettings, data_directory: Path, serve: Callable[[], Coroutine[Any, Any, None]]
) -> None:
    async def serve_until_signal() -> None:
        loop = asyncio.get_running_loop()
        loop.set_default_executor(ThreadPoolExecutor(DISK_THREAD_COUNT, "disk"))
        release_memory = partial(asyncio.to_thread, release_free_memory)
        task = asyncio.create_task(
            gather_all([serve(), repeat_forever(release_memory, MEMORY_RELEASE_INTERVAL_SECONDS)])
        )
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            loop.add_signal_handler(signal_number, lambda: task.cancelling() or task.cancel())
        with contextlib.suppress(asyncio.CancelledError):
            await task

    os.umask(0o077)  # The operator may have created data_directory for all to read.
    configure_logging(settings.name)
    retain_large_buffers()
    gc.freeze()
    try:
        with lock_directory(data_directory):
            claim_data_directory(settings, data_directory)
            uvloop.run(serve_until_signal())
    except OSError as error:
        raise UsageError(f"cannot run {settings.name}: {error}") from None
