"""Decides that a node's disk has failed, and that it has recovered. journal/disk-faults.md has the reasons.

A failure is final for one DiskMonitor. After the recovery the node starts again, with a new one.
"""

import asyncio
import contextlib
import errno
import logging
import os
import shutil
import time
from collections.abc import Callable, Coroutine, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from pinch.common.errors import PinchError
from pinch.common.system.files import write_private_file
from pinch.common.transport.status import DISK_FAILURE_PREFIX, DiskFailedError
from pinch.common.transport.tasks import gather_all, repeat_forever
from pinch.server.node.settings import Tuning
from pinch.server.node.stall_detector import Access, StallDetector

PROBE_FILE_NAME = "probe"
PROBE_BYTES = 4096
PROBES_PER_TIMEOUT = 3
TICKS_PER_TIMEOUT = 15
RECOVERY_PROBE_COUNT = 5  # Consecutive, one in each tick.
# A disk that fails again within RELAPSE_TIMEOUT_COUNT timeouts stays out for about twice as long as before.
RELAPSE_TIMEOUT_COUNT = 4
MAX_DELAY_TIMEOUT_COUNT = 40
MAX_UNREADABLE_FILE_COUNT = 2  # Within the window. So few are bad sectors, and are repaired as damaged files.
UNREADABLE_FILE_WINDOW_SECONDS = 600
MIN_BUSY_BYTES_PER_SECOND = 256 << 10  # Far more than probes write.
SECTOR_BYTES = 512
# A working disk returns these too.
_ORDINARY_ERRORS = {
    *(errno.ENOENT, errno.ENOSPC, errno.EDQUOT),
    *(errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.EAGAIN),
}

logger = logging.getLogger(__name__)


def is_disk_fault(error: OSError) -> bool:
    return error.errno not in _ORDINARY_ERRORS


def is_disk_full(error: BaseException) -> bool:
    return isinstance(error, OSError) and error.errno in (errno.ENOSPC, errno.EDQUOT)


@contextlib.contextmanager
def ignore_full_disk() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if not is_disk_full(error):
            raise


class DiskMonitor:
    """The methods that are not coroutines are safe to call from several threads."""

    def __init__(
        self,
        data_directory: Path,
        node_name: str = "the node",
        timeout_seconds: float = Tuning().disk_timeout_seconds,
        check_identity: Callable[[], None] = lambda: None,
        failure_count: int = 0,
    ) -> None:
        """check_identity raises unless the directory is this node's."""
        self.data_directory = data_directory
        self.failure = ""
        self.failure_count = failure_count  # Of this process, since the disk last worked for a long time.
        self.usage = shutil.disk_usage(data_directory)
        self.has_refused_write = False  # For lack of space. storage/space.py clears it.
        self.resources = contextlib.ExitStack()  # Closed on a failure, so that the disk can be unmounted.
        self.probe_interval_seconds = timeout_seconds / PROBES_PER_TIMEOUT
        self._node_name = node_name
        self._timeout_seconds = timeout_seconds
        self._tick_seconds = timeout_seconds / TICKS_PER_TIMEOUT
        self._check_identity = check_identity
        self._started_at = time.monotonic()
        self._stalls = StallDetector(timeout_seconds)
        self._directories: dict[str, os.stat_result] = {}
        self._unreadable_times: dict[str, float] = {}  # By path.
        self._failed_operations: set[tuple[Access, str]] = set()
        self._executor = ThreadPoolExecutor(1, "probe")  # A probe never queues behind requests.
        self._device = os.stat(data_directory).st_dev

    def watch_directory(self, path: Path) -> None:
        """Make it a failure if `path` ever names another directory."""
        descriptor = os.open(path, os.O_PATH)  # While it is open, the inode number is not reused.
        self.resources.callback(os.close, descriptor)
        self._directories = self._directories | {str(path): os.fstat(descriptor)}

    def check_health(self) -> None:
        """Does not block."""
        if self.failure:
            raise DiskFailedError(self.failure)

    def check_directories(self) -> None:
        """Call this after an operation, before reporting that a file is absent or stored."""
        self.check_health()
        for path, status in self._directories.items():
            with self.track_operation("read", path):
                try:
                    if os.path.samestat(status, os.stat(path)):
                        continue
                    cause = f"{path} was unmounted or replaced"
                except OSError as error:
                    if not (is_disk_fault(error) or isinstance(error, FileNotFoundError)):
                        raise
                    cause = f"cannot access {path}: {error.strerror}"
            self._record_failure(cause)
            self.check_health()

    @contextlib.contextmanager
    def open_data_directory(self) -> Iterator[Path]:
        """Yield a path of the data directory that an unmount does not redirect to the empty mount point."""
        descriptor = os.open(self.data_directory, os.O_PATH)
        try:
            self.check_directories()
            yield Path(f"/proc/self/fd/{descriptor}")
        finally:
            os.close(descriptor)

    @contextlib.contextmanager
    def track_operation(self, access: Access, path: str) -> Iterator[None]:
        """Detect a hang. One operation covers one file, one directory, a few stats or one sync."""
        operation, started_at = self._stalls.start_operation(access, path), time.monotonic()
        try:
            yield
        finally:
            self._stalls.end_operation(operation, time.monotonic() - started_at)

    @contextlib.contextmanager
    def guard_operation(self, access: Access, path: str) -> Iterator[None]:
        """Like track_operation, but a fault is the disk's failure. Nothing starts after a failure."""
        self.check_health()
        try:
            with self.track_operation(access, path):
                yield
        except OSError as error:
            if is_disk_full(error):
                self.has_refused_write = True
            elif is_disk_fault(error):
                self._failed_operations.add((access, path))
                self._record_failure(f"cannot {access} {path}: {error.strerror}")
            self.check_directories()
            raise

    def record_unreadable_file(self, path: str, error: OSError) -> None:
        """Raise DiskFailedError unless the fault is isolated."""
        now = time.monotonic()
        self._unreadable_times[path] = now
        times = self._unreadable_times.copy()
        paths = [path for path in times if now - times[path] < UNREADABLE_FILE_WINDOW_SECONDS]
        if len(paths) > MAX_UNREADABLE_FILE_COUNT:
            self._failed_operations.update(("read", path) for path in paths)
            self._record_failure(f"cannot read {len(paths)} files, such as {path}: {error.strerror}")
        self.check_health()

    async def run_until_failure(self, coroutines: Iterable[Coroutine[Any, Any, object]]) -> None:
        probes = repeat_forever(self._run_probe, self.probe_interval_seconds)
        try:
            await gather_all([*coroutines, probes, self._watch_operations()])
        except DiskFailedError:
            if not self.failure:
                raise
        logger.error("%s", self.failure)
        is_relapse = time.monotonic() - self._started_at < RELAPSE_TIMEOUT_COUNT * self._timeout_seconds
        self.failure_count = self.failure_count + 1 if is_relapse else 1

    async def wait_for_recovery(self) -> None:
        """Return once no operation is stalled, and probes and the failed operations succeed."""
        loop = asyncio.get_running_loop()
        timeout_count = min(2 ** (self.failure_count - 1) - 1, MAX_DELAY_TIMEOUT_COUNT)
        earliest_time = time.monotonic() + timeout_count * self._timeout_seconds
        await loop.run_in_executor(self._executor, self.resources.close)
        success_count = 0
        while success_count < RECOVERY_PROBE_COUNT or time.monotonic() < earliest_time:
            await asyncio.sleep(self._tick_seconds)
            self._stalls.advance_time(self._tick_seconds)
            try:
                await loop.run_in_executor(self._executor, self._probe_failed_disk)
                is_stalled = bool(self._stalls.list_operations(self._timeout_seconds))
                success_count = 0 if is_stalled else success_count + 1
            except (OSError, PinchError) as error:
                success_count = 0
                self.failure = self._format_failure(str(error))
        logger.info("the disk has recovered")

    def _format_failure(self, cause: str) -> str:
        return f"{DISK_FAILURE_PREFIX}{self._node_name}: {cause}"

    def _record_failure(self, cause: str) -> None:
        self.failure = self.failure or self._format_failure(cause)

    async def _watch_operations(self) -> None:
        written_bytes = _read_written_bytes(self._device)
        while not self.failure:
            await asyncio.sleep(self._tick_seconds)
            self._stalls.advance_time(self._tick_seconds)
            previous_bytes, written_bytes = written_bytes, _read_written_bytes(self._device)
            if written_bytes - previous_bytes >= MIN_BUSY_BYTES_PER_SECOND * self._tick_seconds:
                self._stalls.record_device_writes()
            if hung := self._stalls.find_hung_operation():
                self._failed_operations.add((hung.access, hung.path))
                self._record_failure(
                    f"a {hung.access} of {hung.path} has hung for over {self._timeout_seconds:g} s"
                )
        self.check_health()

    async def _run_probe(self) -> None:
        def probe_disk() -> None:
            self.check_directories()
            try:
                self._probe_disk(self.guard_operation)
            except PinchError as error:
                self._record_failure(str(error))

        with contextlib.suppress(DiskFailedError):
            await asyncio.get_running_loop().run_in_executor(self._executor, probe_disk)

    def _probe_disk(self, guard: Callable[[Access, str], contextlib.AbstractContextManager[None]]) -> None:
        """Overwrite one block, which needs no free space and no journal commit, and read it from the disk."""
        path = str(self.data_directory / PROBE_FILE_NAME)
        with guard("read", path):
            self._check_identity()
            self.usage = shutil.disk_usage(self.data_directory)
        with _ignore_ordinary_errors():
            with guard("write", path), open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                file.write(os.urandom(PROBE_BYTES))
                file.flush()
                os.fdatasync(file.fileno())
            with guard("read", path):
                _read_from_disk(path)

    def _probe_failed_disk(self) -> None:
        """A fault may affect only some files, so the operations that failed are repeated too."""
        self._probe_disk(self.track_operation)
        for access, path in self._failed_operations.copy():
            with _ignore_ordinary_errors():
                if access == "read":
                    os.listdir(path) if os.path.isdir(path) else _read_from_disk(path)
                else:
                    probe_path = Path(path if os.path.isdir(path) else os.path.dirname(path), ".probe")
                    write_private_file(probe_path, bytes(PROBE_BYTES))
                    probe_path.unlink()


@contextlib.contextmanager
def _ignore_ordinary_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if is_disk_fault(error):
            raise


def _read_from_disk(path: str) -> None:
    with open(path, "rb", buffering=0) as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        file.readall()


def _read_written_bytes(device: int) -> int:
    """Return what the block device has written since boot, or 0 if the file system does not have one."""
    try:
        fields = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    except OSError:
        return 0
    return int(fields[6]) * SECTOR_BYTES
