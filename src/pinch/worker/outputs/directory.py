"""The output directory, which receives everything that is written through a mount (docs/mount.md)."""

import contextlib
import errno
import fcntl
import mmap
import os
import stat
import time
from collections.abc import Iterator
from urllib.parse import unquote_to_bytes

import msgspec

from pinch.common.errors import UsageError
from pinch.common.system.notices import print_notice
from pinch.model.protocol import Version
from pinch.worker.outputs import snapshot
from pinch.worker.outputs.chunk_digests import compute_chunk_digests
from pinch.worker.outputs.deleted_outputs import update_deleted_paths
from pinch.worker.outputs.snapshot import STATE_DIRECTORY_NAME, sync_path

FORMAT_VERSION = 1
SAVE_MARKER_PREFIX = "saved-"
LOCK_TIMEOUT_SECONDS = 2  # The mount server of a killed run holds the lock until it has saved its changes.
LOCK_POLL_SECONDS = 0.02


class Change(msgspec.Struct, omit_defaults=True):
    """A path that differs from the version in a way that ordinary files cannot show.

    Paths are percent-encoded, since they need not be UTF-8.
    """

    path: str
    source: str | None = None  # The version's entry that is now at `path`. None if `path` is deleted.
    mode: int = 0
    size: int = 0
    mtime_ns: int = 0
    inherited: list[int] = []  # Start and end offsets of the ranges that still come from `source`.
    has_patch: bool = False
    chunk_digests: dict[str, str] = {}  # Of a directory that replaces `path`, when its writer ended.


class PendingStep(msgspec.Struct):
    """A change that takes effect with one rename or deletion in the output directory."""

    removed_path: (
        str  # Relative and percent-encoded. Once it is absent, the other fields replace the state's.
    )
    changes: list[Change]
    directory_times: dict[str, int]


class State(msgspec.Struct, omit_defaults=True):
    """Earlier releases ignore the fields that have defaults, and drop them when they rewrite the state."""

    format_version: int
    version: str
    manifest_digest: str
    changes: list[Change]
    writer_run_id: str = ""  # Of the last run or `pinch mount` that has changed anything.
    input_versions: dict[str, str] = {}  # The manifest digest by label, for each dataset of any writer.
    directory_times: dict[str, int] = {}  # The changed mtime_ns of the version's directories, by path.
    pending_step: PendingStep | None = None
    late_writes_ended_at: float = 0  # Unix time, if a background process has written after its run's end.
    deleted_paths: dict[str, int] = {}  # The mtime_ns of what one mount has stored and a later one deleted.


def remove_replacement_modes(state: State) -> State:
    """For a mount that is writing: after its kill, a replacement that it has deleted must not seem lost."""
    for change in (*state.changes, *(state.pending_step.changes if state.pending_step else ())):
        if change.source is None:
            change.mode, change.chunk_digests = 0, {}
    return state


def describe_overlap(path: str, mount_directory: str) -> str:
    return f"neither the output directory {path} nor the mount point {mount_directory} may contain the other"


def iterate_content(directory: str) -> Iterator[str]:
    """Yield the absolute paths of `snapshot.list_content`, and those below them."""
    for name in snapshot.list_content(directory):
        yield (path := f"{directory}/{name}")
        for parent, directories, files in () if os.path.islink(path) else os.walk(path):
            yield from (f"{parent}/{child}" for child in directories + files)


def find_recorded_inputs(path: str, manifest_digest: str) -> dict[str, str]:
    """Return the history's `input_versions` for a directory of an earlier release, whose state has none.

    A run counts only if an entry has an mtime from its duration, since the history also lists readers.
    """
    from pinch.worker.reports.history import iterate_runs

    mtimes = {os.lstat(entry_path).st_mtime for entry_path in iterate_content(path)}
    inputs: dict[str, tuple[str, str]] = {}  # By dataset. The latest run counts.
    for run in iterate_runs():
        if (run.output_directory, run.manifest_digest, run.failure) == (path, manifest_digest, None) and any(
            0 < mtime - run.started_at <= run.wall_seconds for mtime in mtimes
        ):
            for label, digest in run.input_versions.items():
                inputs.setdefault(label.partition("@")[0], (label, digest))
    return dict(inputs.values())


def is_replacement_discarded(directory: str, change: Change, writer_run_id: str) -> bool:
    """Return whether the entry that `change` records in `directory` was removed outside a mount.

    A run of an earlier release removes it without a write of the state, which leaves the parent's mtime.
    """
    path = os.path.join(directory, os.fsdecode(unquote_to_bytes(change.path)))
    if change.source is not None or not change.mode or os.path.lexists(path):
        return False
    from pinch.worker.reports.history import iterate_runs

    while not os.path.lexists(path):
        path = os.path.dirname(path)
    mtime = os.lstat(path).st_mtime
    return not any(
        run.output_directory == directory
        and run.run_id != writer_run_id
        and 0 < mtime - run.started_at <= run.wall_seconds
        for run in iterate_runs()
    )


class OutputDirectory:
    def __init__(
        self, path: str | None, mount_directory: str | None, is_standalone: bool, run_id: str = ""
    ) -> None:
        """Without `path`, the directory is a new one in the working directory, created by the first write.

        No read of a standalone mount fails, so its writes are valid, even after a crash, unless one fails.
        """
        self.is_standalone = is_standalone
        self.mount_directory = mount_directory  # The server sets it for a default path.
        self._run_id = run_id
        self.input_versions: dict[str, str] = {}  # As in State, with those of this mount's run.
        self._has_snapshot = False
        self._is_resumed = False
        self._has_write_failure = False
        self.is_closing = False  # Whether the server has made its last change.
        self._has_replacement_modes = False  # Whether this server's last `save_state` has written any.
        self._has_unknown_inputs = False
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
        self._state_path = f"{self.state_directory}/changes.json"
        self._existing_ancestor = self.path
        while not os.path.exists(self._existing_ancestor):
            self._existing_ancestor = os.path.dirname(self._existing_ancestor)
        self._existed = self._existing_ancestor == self.path
        self._lock_path = f"{self.state_directory}/lock"
        self.locks: list[int] = []  # The descriptors, which a mount's owner shares with its server.
        self._has_own_state = mmap.mmap(-1, 1)  # Whether this mount has written it. Shared with the server.
        self.restored_writer_id: str | None = None  # None if the server has found no state.

    def check_outside_mount(self, mount_directory: str) -> None:
        """The server would wait for its own mount."""
        if os.path.commonpath([self.path, mount_directory]) == mount_directory:
            raise UsageError(describe_overlap(self.path, mount_directory))

    @property
    def has_state(self) -> bool:
        return os.path.exists(self._state_path)

    @property
    def is_saved(self) -> bool:
        """Whether a save has added results to the run's own dataset, from which another may remove them."""
        return any(name.startswith(SAVE_MARKER_PREFIX) for name in os.listdir(self.state_directory))

    def acquire(self, version: Version) -> None:
        """Lock a named directory, roll back an unfinished run, and check that the rest fits `version`."""
        if self._is_default:
            return
        try:
            self._lock_directory()
            if snapshot.has_unfinished_writes(self.path):
                self._roll_back("an earlier run that failed or was killed")
            state = self.load_state()
        except BlockingIOError:
            raise UsageError(f"the output directory {self.path} is in use by another run or mount") from None
        except (OSError, msgspec.DecodeError) as error:
            raise UsageError(f"cannot use the output directory {self.path}: {error}") from None
        if state is None:
            if snapshot.list_content(self.path):  # Its files would hide the version's.
                raise UsageError(
                    f"the output directory {self.path} is not empty, and no mount has written it"
                )
        elif state.format_version != FORMAT_VERSION:
            raise UsageError(f"{self._state_path} has the unsupported format version {state.format_version}")
        elif state.manifest_digest != version.manifest_digest:
            raise UsageError(
                f"the output directory {self.path} holds changes to {state.version}, "
                f"whose content differs from that of {version.label}: open {state.version}, or use a new "
                "--output-directory. A directory that looks empty may hold deletions for `pinch save`"
            )
        elif state.writer_run_id:
            self.input_versions = state.input_versions
        else:
            self.input_versions = find_recorded_inputs(self.path, state.manifest_digest)
            self._has_unknown_inputs = not self.input_versions
        if state:
            self._check_replacements(state)

    def _check_replacements(self, state: State) -> None:
        """Without its replacement, the version's entry would be absent, and Zarr would give fill values."""
        for change in state.changes:
            if is_replacement_discarded(self.path, change, state.writer_run_id):
                path = os.path.join(self.path, os.fsdecode(unquote_to_bytes(change.path)))
                raise UsageError(
                    f"{path}, which replaces an entry of the version, was removed outside a mount. "
                    f"Restore it, or start again by deleting {self.path} with its {STATE_DIRECTORY_NAME}"
                )

    def add_inputs(self, input_versions: dict[str, str]) -> None:
        """Raise UsageError if an earlier writer has read other content of a dataset in `input_versions`."""
        if self._has_unknown_inputs and len(input_versions) > 1:
            self._has_unknown_inputs = False
            print_notice(
                f"neither {self.path} nor this machine's history records the versions that its earlier "
                f"writer has read. Check that they agree with {', '.join(input_versions)}"
            )
        earlier_labels = {label.partition("@")[0]: label for label in self.input_versions}
        for label, digest in input_versions.items():
            earlier_label = earlier_labels.get(label.partition("@")[0])
            if earlier_label is None:
                self.input_versions[label] = digest
            elif self.input_versions[earlier_label] != digest:
                raise UsageError(
                    f"the output directory {self.path} holds results from {earlier_label}, whose content "
                    f"differs from that of {label}: open {earlier_label}, or use a new --output-directory"
                )

    def save_inputs(self) -> None:
        """Record the versions that the run has opened since its start, if it is the last writer."""
        state = self.load_state()
        if state and state.writer_run_id == self._run_id and state.input_versions != self.input_versions:
            self._write_state(state)

    def is_last_writer(self) -> bool:
        with contextlib.suppress(OSError, msgspec.DecodeError):
            return bool((state := self.load_state()) and state.writer_run_id == self._run_id)
        return False

    def _lock_directory(self, timeout_seconds: float = LOCK_TIMEOUT_SECONDS) -> None:
        deadline = time.monotonic() + timeout_seconds
        while not self.locks:
            os.makedirs(self.path, 0o700, exist_ok=True)  # The lock's holder may remove it.
            self.locks = [os.open(self.path, os.O_RDONLY | os.O_DIRECTORY)]
            try:
                fcntl.flock(self.locks[0], fcntl.LOCK_EX | fcntl.LOCK_NB)
                if os.path.isdir(self.state_directory):
                    self._lock_file()
            except OSError as error:
                self.unlock()
                if not isinstance(error, BlockingIOError) or time.monotonic() >= deadline:
                    raise
                time.sleep(LOCK_POLL_SECONDS)

    def _lock_file(self) -> None:
        """Network file systems share the locks of files with other machines, but not those of directories."""
        try:
            self.locks.append(os.open(self._lock_path, os.O_RDWR | os.O_CREAT, 0o600))
            fcntl.flock(self.locks[-1], fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise
        except OSError:  # The directory is read-only, or has no locks. `_check_writer` remains.
            pass

    def _check_writer(self) -> None:
        """Raise OSError if a mount that the locks have not excluded has changed the directory."""
        state = self.load_state()
        expected_id = self._run_id if self._has_own_state[0] else self.restored_writer_id
        if (state and state.writer_run_id) != expected_id:
            if self._has_own_state[0]:  # What this mount has written since then must not pass for a result.
                os.makedirs(f"{self.state_directory}/{snapshot.SNAPSHOT_NAME}", 0o700, exist_ok=True)
            raise OSError(errno.EBUSY, "another mount has used it meanwhile, perhaps on another machine")

    def check_own_writes(self) -> None:
        """Raise OSError if another mount has replaced or rolled back what this one has written."""
        if self._has_own_state[0]:
            self._check_writer()

    def unlock(self) -> None:
        while self.locks:
            os.close(self.locks.pop())

    def release(self) -> None:
        """Unlock, and remove a directory that `acquire` has created if it is empty."""
        if self.locks and not self._existed:
            with contextlib.suppress(OSError):
                os.rmdir(self.path)
        self.unlock()

    def begin_writes(self) -> None:
        """Call this before a mount's first change."""
        self.is_closing = False
        self._lock_directory()
        os.makedirs(self.state_directory, 0o700, exist_ok=True)
        if len(self.locks) == 1:
            self._lock_file()
        self._check_writer()
        path = self.path
        while path != self._existing_ancestor:
            with contextlib.suppress(PermissionError):  # It cannot be listed.
                sync_path(path := os.path.dirname(path))
        if not snapshot.has_unfinished_writes(self.path):
            snapshot.create_snapshot(self.path)
            self._has_snapshot = True
            if not self.is_standalone or self._is_resumed:
                snapshot.mark_unfinished(self.path)

    def record_write_failure(self) -> None:
        if self._has_snapshot:
            self._has_write_failure = True
            with contextlib.suppress(OSError):  # It is marked already.
                snapshot.mark_unfinished(self.path)

    def end_writes(self) -> None:
        """The server's last step. Under a launcher, the run's final record decides about the writes."""
        self.check_own_writes()
        is_finished = self._is_resumed and self._has_snapshot and not self._has_write_failure
        if is_finished or (self.is_standalone and not snapshot.has_unfinished_writes(self.path)):
            if self._is_resumed and self._has_own_state[0] and (state := self.load_state()):
                state.late_writes_ended_at = time.time()
                self._write_state(state)
            self.accept_writes()

    def accept_writes(self) -> None:
        if self._has_own_state[0]:
            self._record_deletions()
            snapshot.delete_snapshot(self.path)
        elif not self.has_state:  # Nothing differs from the version.
            snapshot.delete_snapshot(self.path)
            self._remove_state_directory()
        else:  # A killed `pinch mount` leaves it.
            snapshot.remove_tree(f"{self.state_directory}/{snapshot.TEMPORARY_NAME}")

    def record_killed_server(self) -> None:
        """A standalone mount's writes stay after its server's death, and so must its deletions."""
        if self.is_standalone and self._has_own_state[0] and not snapshot.has_unfinished_writes(self.path):
            self._record_deletions()

    def _record_deletions(self) -> None:
        """Set the state's `deleted_paths`. The snapshot has the earlier content and the earlier state."""
        for name in (snapshot.SNAPSHOT_NAME, snapshot.TEMPORARY_NAME):
            directory = f"{self.state_directory}/{name}"
            earlier_state = OutputDirectory(directory, None, False).load_state()
            if earlier_state and (state := self.load_state()):
                # A server may have recorded them, and died while it was removing the snapshot.
                known_paths = earlier_state.deleted_paths | state.deleted_paths
                paths = update_deleted_paths(known_paths, os.fsencode(directory), os.fsencode(self.path))
                if paths != state.deleted_paths:
                    state.deleted_paths = paths
                    self._write_state(state)
                return

    def _remove_state_directory(self) -> None:
        while len(self.locks) > 1:
            os.close(self.locks.pop())
        with contextlib.suppress(OSError):
            os.unlink(self._lock_path)
        with contextlib.suppress(OSError):  # A failed run's output is kept in it.
            os.rmdir(self.state_directory)

    def reject_writes(self) -> str | None:
        """Return the directory that has what the failed run wrote, or None if it wrote nothing."""
        if not snapshot.has_unfinished_writes(self.path):
            return None
        if not self._is_default:
            with contextlib.suppress(OSError):  # The disk may be full. The next mount tries again.
                return self._roll_back("this failed run")
        print_notice(f"{self.path} has the writes of a failed run, which no later mount shows")
        return self.path

    def _roll_back(self, run_description: str) -> str:
        path = snapshot.restore_snapshot(self.path)
        print_notice(
            f"the output of {run_description} was moved to {path}, "
            f"and {self.path} is as it was before that run"
        )
        return path

    def get_free_bytes(self) -> int:
        for path in (self.path, os.path.dirname(self.path)):
            with contextlib.suppress(OSError):
                statistics = os.statvfs(path)
                return statistics.f_bavail * statistics.f_frsize
        return 0

    def load_state(self) -> State | None:
        if not self.has_state:
            return None
        with open(self._state_path, "rb") as file:
            state = msgspec.json.decode(file.read(), type=State)
        step, state.pending_step = state.pending_step, None
        if step and not os.path.lexists(os.fsencode(f"{self.path}/") + unquote_to_bytes(step.removed_path)):
            state.changes, state.directory_times = step.changes, step.directory_times
        return state

    def save_state(
        self,
        version: Version,
        changes: list[Change],
        directory_times: dict[str, int],
        pending_step: PendingStep | None = None,
    ) -> None:
        state = State(FORMAT_VERSION, version.label, version.manifest_digest, changes)
        state.directory_times, state.pending_step = directory_times, pending_step
        if pending_step or not (self.is_closing or self.is_standalone):
            remove_replacement_modes(state)
        has_modes = any(change.source is None and change.mode for change in changes)
        for change in changes if self.is_closing else ():
            if change.source is None and stat.S_ISDIR(change.mode):
                root = unquote_to_bytes(change.path)
                change.chunk_digests = compute_chunk_digests(os.fsencode(self.path), root)
        self._has_replacement_modes |= has_modes  # `_write_state` can fail after its rename.
        self._write_state(state)
        self._has_replacement_modes = has_modes

    def clear_replacement_modes(self) -> None:
        """Call this before a replacement leaves its path on disk."""
        if self._has_replacement_modes and (state := self.load_state()):
            self._write_state(remove_replacement_modes(state))
            self._has_replacement_modes = False

    def record_writer(self, version: Version) -> None:
        """Call this after `begin_writes`, so that a rollback restores the earlier writer."""
        empty_state = State(FORMAT_VERSION, version.label, version.manifest_digest, [])
        self._write_state(remove_replacement_modes(self.load_state() or empty_state))

    def _write_state(self, state: State) -> None:
        self._check_writer()
        state.writer_run_id, state.input_versions = self._run_id, self.input_versions
        with open(f"{self._state_path}.new", "wb") as file:
            file.write(msgspec.json.encode(state) + b"\n")
            file.flush()
            os.fsync(file.fileno())
        os.replace(file.name, self._state_path)
        self._has_own_state[0] = True
        sync_path(self.state_directory)

    def remove_state(self) -> None:
        self._check_writer()
        os.unlink(self._state_path)
        self._has_own_state[0], self.restored_writer_id = False, None
        with contextlib.suppress(OSError):  # The snapshot has earlier content, or a failed run's is kept.
            is_marked = self._is_resumed or not self.is_standalone
            name = snapshot.SNAPSHOT_NAME if is_marked else snapshot.TEMPORARY_NAME
            os.rmdir(f"{self.state_directory}/{name}")
            self._remove_state_directory()
            if self._is_default:
                os.rmdir(self.path)
