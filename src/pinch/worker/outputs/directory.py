"""A mount's use of its output directory, which receives all that is written there (docs/mount.md).

The mount's owner calls `acquire`, `prepare_end`, and `accept_writes` or `reject_writes`. Its forked server
calls the methods that write. The writes are unfinished until they are accepted, so a kill of either process
never leaves a valid result.
"""

import contextlib
import errno
import mmap
import os
import signal
from collections.abc import Iterator

import msgspec

from pinch.common.errors import UsageError
from pinch.common.system.notices import print_notice
from pinch.model.protocol import Version
from pinch.worker.ipc.messages import Report
from pinch.worker.outputs import snapshot
from pinch.worker.outputs.locks import LOCK_NAME, lock_directory, lock_file
from pinch.worker.outputs.record import OUTPUT_RECORD_NAME
from pinch.worker.outputs.snapshot import STATE_DIRECTORY_NAME, sync_path
from pinch.worker.outputs.state import (
    FORMAT_VERSION,
    STATE_NAME,
    OutputChange,
    OutputState,
    PendingStep,
    check_complete,
    check_inputs,
    format_adopt_command,
    load_state,
    merge_inputs,
    replace_state,
)

# An analysis passes the first two on from a `pinch` command of its own. SIGKILL leaves files half written.
REJECTED_STATUSES = (os.EX_UNAVAILABLE, os.EX_IOERR, 128 + signal.SIGKILL)


def is_rejected(report: Report) -> bool:
    return bool(report.failure) or report.exit_status in REJECTED_STATUSES


def describe_overlap(path: str, mount_directory: str) -> str:
    return f"neither the output directory {path} nor the mount point {mount_directory} may contain the other"


def roll_back(directory: str, run_description: str) -> str:
    """Return the directory that now has the unfinished writes of `directory`."""
    path = snapshot.restore_snapshot(directory)
    print_notice(
        f"the writes of {run_description} were moved out of {directory}, which is as it was before. "
        f"To accept them, run: {format_adopt_command(path)}"
    )
    return path


class OutputDirectory:
    def __init__(self, path: str | None, mount_directory: str | None, run_id: str) -> None:
        """Without `path`, it is a new directory in the working directory, created by the first write."""
        self._run_id = run_id
        self._is_default = path is None
        if path is None:
            parent = os.readlink("/proc/self/cwd")  # os.getcwd fails if the directory is deleted.
            parent = os.path.dirname(parent) if parent == mount_directory else parent
            path = f"{parent}/pinch-output-{snapshot.create_unique_suffix()}"
        self.path = os.path.realpath(path)
        if mount_directory and os.path.commonpath([self.path, mount_directory]) == self.path:
            raise UsageError(describe_overlap(self.path, mount_directory))
        if mount_directory:
            self.check_outside_mount(mount_directory)
        self.state_directory = f"{self.path}/{STATE_DIRECTORY_NAME}"
        self._existing_ancestor = self.path
        while not os.path.exists(self._existing_ancestor):
            self._existing_ancestor = os.path.dirname(self._existing_ancestor)
        self.locks: list[int] = []  # The descriptors, which a mount's owner shares with its server.
        self.input_versions: dict[str, str] = {}  # As in State, with those of this mount's run.
        self.modes: dict[str, int] = {}  # As in State.
        self._has_unknown_inputs = False
        self._previous_writer_id: str | None = None  # None if this mount has found no state.
        self._expected_writer_id: str | None = None  # While this mount has no state of its own.
        self._has_own_state = mmap.mmap(-1, 1)  # Whether this mount has written it. Shared with the server.

    def check_outside_mount(self, mount_directory: str) -> None:
        """The server would wait for its own mount."""
        if os.path.commonpath([self.path, mount_directory]) == mount_directory:
            raise UsageError(describe_overlap(self.path, mount_directory))

    def load_earlier_state(self) -> OutputState | None:
        """Return the state that this mount continues. The owner and the server each call it once."""
        if state := load_state(self.path):
            self._previous_writer_id = self._expected_writer_id = state.writer_run_id
            self._has_unknown_inputs = state.has_unknown_inputs
        return state

    @property
    def has_earlier_runs(self) -> bool:
        return self._previous_writer_id is not None

    def acquire(self, version: Version) -> None:
        """Lock a named directory, roll back an unfinished run, and check that the rest fits `version`."""
        if self._is_default:
            return
        if snapshot.find_failed_origin(self.path):
            raise UsageError(
                f"{self.path} has the writes of a failed run. To accept them, run: "
                f"{format_adopt_command(self.path)}"
            )
        try:
            self.locks = lock_directory(self.path)
            snapshot.complete_adoption(self.path)
            if snapshot.has_unfinished_writes(self.path):
                roll_back(self.path, "an earlier run or mount that failed or was killed")
            state = self.load_earlier_state()
        except BlockingIOError:
            raise UsageError(f"the output directory {self.path} is in use by another run or mount") from None
        except (OSError, msgspec.DecodeError) as error:
            raise UsageError(self.describe_error(error)) from None
        if state is None:
            if snapshot.list_content(self.path):  # The directory's files would hide the version's.
                raise UsageError(
                    f"the output directory {self.path} is not empty, and no mount has written it"
                )
            return
        if state.manifest_digest != version.manifest_digest:
            raise UsageError(
                f"the output directory {self.path} holds changes to {state.version}, "
                f"whose content differs from that of {version.label}: open {state.version}, or use a new "
                "--output-directory. A directory that looks empty may hold deletions for `pinch save`"
            )
        check_complete(self.path, state)
        self.input_versions = merge_inputs(state.input_versions, {version.label: version.manifest_digest})

    def add_inputs(self, input_versions: dict[str, str]) -> None:
        """Raise UsageError unless the earlier writers have read the same content of those datasets."""
        recorded_inputs = self.input_versions
        # Also before an error, for a rejected run that is adopted.
        self.input_versions = merge_inputs(recorded_inputs, input_versions)
        check_inputs(self.path, recorded_inputs, input_versions)
        if self._has_unknown_inputs and (labels := self.input_versions.keys() - recorded_inputs.keys()):
            options = " ".join(f"--with {label.partition('@')[0]}@N" for label in sorted(labels))
            raise UsageError(
                f"an earlier release has not recorded which other datasets the results in {self.path} come "
                f"from. State each version that its runs have read: {format_adopt_command(self.path)} "
                f"{options}"
            )

    def prepare_end(self, report: Report) -> None:
        """Call this once the server has closed. The snapshot stays. A failure here is added to `report`."""
        try:
            self.add_inputs(report.input_versions)  # Including the datasets of handles.
        except UsageError as error:
            if report.failure is None:
                report.status, report.exit_status, report.failure = "failed", error.exit_status, str(error)
        with self._report_errors(report):
            self._save_inputs()
        if self._has_own_state[0]:
            report.output_directory = self.path.encode(errors="backslashreplace").decode()

    def accept_writes(self, report: Report) -> None:
        """A failure here is added to `report`."""
        with self._report_errors(report):
            self._accept_writes()

    def reject_writes(self, report: Report) -> None:
        if snapshot.has_unfinished_writes(self.path):
            report.output_directory = self._reject_writes().encode(errors="backslashreplace").decode()

    @contextlib.contextmanager
    def _report_errors(self, report: Report) -> Iterator[None]:
        try:
            yield
        except (OSError, msgspec.DecodeError) as error:
            if report.failure is None:
                report.mark_write_failure(
                    self.describe_error(error).encode(errors="backslashreplace").decode()
                )

    def describe_error(self, error: Exception) -> str:
        return f"cannot use the output directory {self.path}: {error}"

    def _save_inputs(self) -> None:
        state = self._check_writer() if self._has_own_state[0] else None
        if state and state.input_versions != self.input_versions:
            self._write_state(state)

    def _accept_writes(self) -> None:
        if self._has_own_state[0]:
            snapshot.delete_snapshot(self.path)
        elif not os.path.exists(f"{self.path}/{STATE_NAME}"):  # Nothing differs from the version.
            snapshot.delete_snapshot(self.path)
            self._remove_state_directory()

    def _reject_writes(self) -> str:
        """Return the directory that has what the failed run wrote."""
        with contextlib.suppress(OSError):  # The disk may be full. The next mount tries again.
            return roll_back(self.path, "this run")
        print_notice(
            f"{self.path} has the writes of this run, which no later mount shows. "
            f"To accept them, run: {format_adopt_command(self.path)}"
        )
        return self.path

    def _check_writer(self) -> OutputState | None:
        """Return the state. Raise OSError if a mount that the locks have not excluded has changed it."""
        state = load_state(self.path)
        expected_id = self._run_id if self._has_own_state[0] else self._expected_writer_id
        if (state and state.writer_run_id) != expected_id:
            if self._has_own_state[0]:  # What this mount has written since then must not pass for a result.
                os.makedirs(f"{self.state_directory}/{snapshot.SNAPSHOT_NAME}", 0o700, exist_ok=True)
            raise OSError(errno.EBUSY, "another mount has used it meanwhile, perhaps on another machine")
        return state

    def unlock(self) -> None:
        while self.locks:
            os.close(self.locks.pop())

    def release(self) -> None:
        """Unlock, and remove a directory that `acquire` has created if it is empty."""
        if self.locks and self._existing_ancestor != self.path:
            with contextlib.suppress(OSError):
                os.rmdir(self.path)
        self.unlock()

    def begin_writes(self, version: Version) -> None:
        """Call this before a mount's first change."""
        self.locks = self.locks or lock_directory(self.path)
        os.makedirs(self.state_directory, 0o700, exist_ok=True)
        if len(self.locks) == 1:
            self.locks += lock_file(self.path)
        state = self._check_writer()
        path = self.path
        while path != self._existing_ancestor:
            with contextlib.suppress(PermissionError):  # The ancestor is not readable.
                sync_path(path := os.path.dirname(path))
        if not snapshot.has_unfinished_writes(self.path):
            snapshot.create_snapshot(self.path)
        self._write_state(state or OutputState(FORMAT_VERSION, version.label, version.manifest_digest, []))
        with contextlib.suppress(FileNotFoundError):  # The record describes the earlier content.
            os.unlink(f"{self.path}/{OUTPUT_RECORD_NAME}")

    def save_state(
        self,
        version: Version,
        changes: list[OutputChange],
        directory_times: dict[str, int],
        pending_step: PendingStep | None = None,
    ) -> None:
        state = OutputState(FORMAT_VERSION, version.label, version.manifest_digest, changes)
        state.directory_times, state.pending_step = directory_times, pending_step
        state.modes = self.modes
        self._check_writer()
        self._write_state(state)

    def _write_state(self, state: OutputState) -> None:
        state.writer_run_id, state.previous_writer_id = self._run_id, self._previous_writer_id
        state.input_versions, state.has_unknown_inputs = self.input_versions, self._has_unknown_inputs
        state.records_results = True
        replace_state(self.path, state)
        self._has_own_state[0] = True
        sync_path(self.state_directory)

    def remove_state(self) -> None:
        """Call this if nothing differs from the version."""
        self._check_writer()
        os.unlink(f"{self.path}/{STATE_NAME}")
        self._has_own_state[0], self._expected_writer_id = False, None
        with contextlib.suppress(OSError):  # The snapshot has earlier content, or a failed run's is kept.
            os.rmdir(f"{self.state_directory}/{snapshot.SNAPSHOT_NAME}")
            self._remove_state_directory()
            if self._is_default:
                os.rmdir(self.path)

    def _remove_state_directory(self) -> None:
        while len(self.locks) > 1:
            os.close(self.locks.pop())
        with contextlib.suppress(OSError):
            os.unlink(f"{self.path}/{LOCK_NAME}")
        with contextlib.suppress(OSError):  # A failed run's output is kept in it.
            os.rmdir(self.state_directory)

    def get_free_bytes(self) -> int:
        for path in (self.path, os.path.dirname(self.path)):
            with contextlib.suppress(OSError):
                statistics = os.statvfs(path)
                return statistics.f_bavail * statistics.f_frsize
        return 0
