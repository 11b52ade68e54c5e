"""The directory {results}, which belongs to one run, and the records that a run writes when it ends."""

import contextlib
import fcntl
import os
import re
import time
from collections.abc import Callable, Iterator, Sequence
from urllib.parse import quote_from_bytes

from pinch.common.errors import UsageError
from pinch.common.system.notices import print_notice
from pinch.worker.ipc.messages import Report
from pinch.worker.outputs.locks import mark_results_directory
from pinch.worker.outputs.record import (
    OUTPUT_RECORD_NAME,
    PENDING_RECORD_NAME,
    RESULTS_RECORD_NAME,
    RunLocations,
    RunSummary,
    commit_pending_record,
    write_pending_record,
    write_record,
)
from pinch.worker.outputs.snapshot import STATE_DIRECTORY_NAME, create_unique_suffix
from pinch.worker.reports.history import get_history_directory

LOCK_NAME_PREFIX = ".pinch-lock-"
MAX_NAME_BYTES = 255
UNAVAILABLE_PATH = "/dev/null/pinch-needs-the-option-results-directory"


def decode_report_path(text: str) -> str:
    """A report has a backslash escape for each byte of a path that is not UTF-8."""
    return re.sub(r"\\u(dc[89a-f][0-9a-f])", lambda match: chr(int(match[1], 16)), text)


def _escape_text(text: str) -> str:
    return text.encode(errors="backslashreplace").decode()


def get_lock_path(directory: bytes) -> bytes:
    parent, name = os.path.split(directory)
    return os.path.join(parent, (os.fsencode(LOCK_NAME_PREFIX) + name)[:MAX_NAME_BYTES])


def has_entries(directory: str | bytes) -> bool:
    """A directory that cannot be listed may have some."""
    try:
        with os.scandir(directory) as entries:
            return any(entries)
    except OSError:
        return os.path.isdir(directory)


@contextlib.contextmanager
def _report_errors(report: Report, directory: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if not report.exit_status:
            report.mark_write_failure(_escape_text(f"cannot record the results in {directory}: {error}"))


class ResultsDirectory:
    def __init__(
        self, path: str | None, run_id: str, command: Sequence[str] = (), mount_paths: Sequence[str] = ()
    ) -> None:
        """Raise UsageError unless `path` is empty or absent, and no other run has it.

        The default is not in the working directory, which may be read-only, a mount, or the analysis's input.
        """
        self._run_id = run_id
        self._command = command
        self._is_default = path is None
        self._owner_pid = os.getpid()
        self._locks: list[int] = []
        self._lock_path: bytes | None = None
        self._is_unfinished = False  # A run without a record may have written to the directory.
        self._ended_at = 0.0
        self.earlier_inputs: dict[str, str] | None = (
            None  # Those of the output directory, if it is continued.
        )
        if path is None:
            self.path = _create_default_directory()
            with contextlib.suppress(OSError):
                self._lock_sibling_file()
        elif not path:
            raise UsageError("invalid --results-directory: the path is empty")
        else:
            try:
                self.path = os.path.realpath(path)
                self._acquire_directory()
            except (OSError, UsageError) as error:
                self.close()
                problem = "another run is using it" if isinstance(error, BlockingIOError) else error
                raise UsageError(
                    f"cannot use the results directory {path}: {problem}. "
                    "Give each run an empty or absent --results-directory of its own"
                ) from None
        paths = [self.path, working_directory := os.readlink("/proc/self/cwd")]
        paths += (os.path.join(working_directory, item) for item in mount_paths)
        quoted_paths = [quote_from_bytes(os.fsencode(item)) for item in paths]
        self._locations = RunLocations(quoted_paths[0], quoted_paths[1], quoted_paths[2:])

    def _acquire_directory(self) -> None:
        os.makedirs(self.path, exist_ok=True)
        self._locks.append(os.open(self.path, os.O_RDONLY | os.O_DIRECTORY))
        lock_descriptor(self._locks[0])
        mark_results_directory(self._locks[0])
        self._lock_sibling_file()
        names = os.listdir(self.path)
        if other_names := set(names) - {RESULTS_RECORD_NAME, PENDING_RECORD_NAME}:
            raise UsageError(f"it is not empty, since it has {min(other_names)!r}")
        for name in names:
            os.unlink(f"{self.path}/{name}")

    def _lock_sibling_file(self) -> None:
        """A directory's lock holds only on one machine, and only until the analysis recreates the directory.

        The file is not inside, where the analysis expects nothing. It stays until the run is recorded, and
        so also shows that the files are those of a killed run.
        """
        path = get_lock_path(os.fsencode(self.path))
        while self._lock_path is None and os.access(os.path.dirname(path), os.W_OK):
            self._is_unfinished = os.path.lexists(path)
            self._locks.append(descriptor := os.open(path, os.O_RDWR | os.O_CREAT, 0o666))
            lock_descriptor(descriptor)
            with contextlib.suppress(FileNotFoundError):  # The lock's last holder has removed `path`.
                if os.path.samestat(os.fstat(descriptor), os.stat(path)):
                    self._lock_path = path

    def mark_started(self, agent_address: str) -> None:
        """Call this before the analysis starts. With the address, the run's own commands recognize it."""
        self._is_unfinished = True
        if self._lock_path:
            with contextlib.suppress(OSError):
                os.ftruncate(self._locks[-1], os.write(self._locks[-1], agent_address.encode()))

    def name_directory(self, report: Report) -> None:
        """Call this, and the methods that record, once all processes and mounts have ended."""
        self._ended_at = time.time()
        if not self._remove_empty_default():
            report.results_directory = _escape_text(self.path)
            if self._is_default:
                print_notice(f"results are in {self.path}")

    def summarize_run(self, report: Report) -> RunSummary:
        version, digest = report.version or "", report.manifest_digest or ""
        inputs = {version: digest} | report.input_versions | (self.earlier_inputs or {})
        command = list(map(_escape_text, self._command))
        run = RunSummary(self._run_id, report.exit_status, version, digest, inputs, command, self._ended_at)
        run.has_earlier_runs, run.locations = self.earlier_inputs is not None, self._locations
        return run

    def prepare_records(self, report: Report) -> None:
        """After status 0, hash the files. If that fails, 0 becomes 74.

        The output directory's record counts only once its writes are accepted.
        """
        if not report.exit_status:
            self._write_records(report, write_pending_record)

    def commit_record(self, report: Report) -> None:
        """If that fails, 0 becomes 74."""
        if report.results_directory:
            with _report_errors(report, self.path):
                commit_pending_record(self.path, RESULTS_RECORD_NAME)
                self._is_unfinished = False

    def record_failure(self, report: Report) -> None:
        self._is_unfinished = not self._write_records(report, write_record)

    def _write_records(self, report: Report, write_results: Callable[[str, str, RunSummary], None]) -> bool:
        """Return whether the results directory's record has been written."""
        run, output = self.summarize_run(report), decode_report_path(report.output_directory or "")
        if output and os.path.isdir(f"{output}/{STATE_DIRECTORY_NAME}"):
            with _report_errors(report, output):
                write_record(output, OUTPUT_RECORD_NAME, run)
        if report.results_directory:
            with _report_errors(report, self.path):
                os.makedirs(self.path, exist_ok=True)  # The analysis may have removed it.
                write_results(self.path, RESULTS_RECORD_NAME, run)
                return True
        return False

    def _remove_empty_default(self) -> bool:
        """Return whether this is a default directory that no longer exists."""
        if self._is_default:
            with contextlib.suppress(OSError):
                os.rmdir(self.path)
        return self._is_default and not os.path.lexists(self.path)

    def close(self) -> None:
        """Unlock the directory. Further calls do nothing, and a forked child only closes its descriptors."""
        if os.getpid() == self._owner_pid:
            self._remove_empty_default()
            if self._lock_path and not (self._is_unfinished and has_entries(self.path)):
                with contextlib.suppress(OSError):
                    os.unlink(self._lock_path)
        self._lock_path = None
        while self._locks:
            os.close(self._locks.pop())


def _create_default_directory() -> str:
    name = create_unique_suffix()
    for path in (
        f"{os.path.dirname(get_history_directory())}/results/{name}",
        f"{os.environ.get('TMPDIR') or '/tmp'}/pinch-results-{name}",
    ):
        with contextlib.suppress(OSError):
            os.makedirs(path := os.path.abspath(path), 0o700)
            return path
    return UNAVAILABLE_PATH  # Most runs write nothing there.


def lock_descriptor(descriptor: int, operation: int = fcntl.LOCK_EX) -> None:
    """Raises BlockingIOError. Any other error means that the file system has no locks of this kind."""
    try:
        fcntl.flock(descriptor, operation | fcntl.LOCK_NB)
    except BlockingIOError:
        raise
    except OSError:
        pass
