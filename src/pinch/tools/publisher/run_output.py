"""Finds a successful run's output, and what `pinch save` records about the run."""

import contextlib
import fcntl
import json
import os
import shlex
import stat
from collections.abc import AsyncIterator, Collection, Iterator
from pathlib import Path
from typing import NamedTuple
from urllib.parse import unquote_to_bytes

from pinch.common.errors import NotFoundError, UsageError
from pinch.model.manifest import parse_entry_key
from pinch.model.protocol import MAX_COMMAND_CHARACTERS, Provenance
from pinch.tools.datasets.tree import VersionTree, create_entry_ranges
from pinch.tools.publisher.bookkeeping import OutputError, describe_partial_path, load_output_state
from pinch.tools.publisher.derivation import Derivation
from pinch.tools.publisher.exclusions import iterate_ancestors
from pinch.tools.publisher.local_source import LocalSource
from pinch.tools.publisher.path_filter import is_git_repository
from pinch.tools.publisher.source import SourceFile, create_source_error
from pinch.worker.mount.output import FORMAT_VERSION, Change, State
from pinch.worker.mount.snapshot import STATE_DIRECTORY_NAME
from pinch.worker.reports.history import RecordedRun, find_run, get_history_directory, iterate_runs

MAX_CLOCK_SKEW_SECONDS = 2  # Between a worker and its file server.
STORE_MARKER_NAMES = (b".zarray", b"zarr.json", b"_SUCCESS", b"_metadata", b"_common_metadata")


class LockedOutput(NamedTuple):
    path: bytes
    state: State


class RunOutput(LocalSource):
    def __init__(
        self,
        run: RecordedRun,
        directory: Path,
        patterns: Collection[str],
        prefix: bytes,
        output: LockedOutput | None,
    ) -> None:
        """`output` is the output directory that is or contains `directory`, if there is one."""
        super().__init__(directory, patterns, includes_git=False, allows_hard_links=False, prefix=prefix)
        self._run = run
        self._prefix = prefix
        self._output = output
        self._filter.requires_own_targets = output is not None
        self._hidden_paths: set[bytes] = set()  # What the run has deleted or replaced in its own dataset.
        self._removed_paths: frozenset[bytes] = frozenset()  # Those that the save applies.
        self._store_paths: set[bytes] = set()  # See `_is_store_marker`.

    def add_removals(self, derivation: Derivation, dataset_name: str) -> Derivation:
        """Add the paths that runs have deleted or rewritten, if they belong to a version of dataset_name.

        Raises SourceError for any other change to that version, which a save cannot represent.
        """
        if self._output is None or self._prefix or os.path.realpath(self.root) != self._output.path:
            return derivation
        state = self._output.state
        is_same_content = self._run.version and self._run.manifest_digest == state.manifest_digest
        name, _, number = ((is_same_content and self._run.version) or state.version).partition("@")
        if name != dataset_name:
            return derivation
        for change in state.changes:
            path = unquote_to_bytes(change.path)
            if change.source is None:
                self._hidden_paths.add(path)
            elif change.source != change.path or not self._filter.is_path_excluded(path):
                raise create_source_error(self.root, path, _describe_change(change))
        self._removed_paths = frozenset(path for path in self._hidden_paths if not self._is_skipped(path))
        if not self._removed_paths:
            return derivation
        return derivation._replace(
            removed_paths=self._removed_paths, origin=number, origin_digest=state.manifest_digest
        )

    async def check_base(self, base: VersionTree) -> None:
        for root in self._removed_paths:
            if os.path.isdir(os.path.join(self.root, root)):
                async for path in _iterate_files(base, root):
                    if self._is_skipped(path) and os.path.lexists(os.path.join(self.root, path)):
                        problem = f"it is skipped, so replacing {os.fsdecode(root)} would remove it"
                        raise create_source_error(self.root, path, problem)
        for store_path in self._store_paths:
            root = os.path.join(self._prefix, store_path).rstrip(b"/")
            async for path in _iterate_files(base, root):
                source_path = path.removeprefix(self._prefix).lstrip(b"/")
                if not os.path.lexists(os.path.join(self.root, source_path)):
                    problem = (
                        f"{base.version.label} has an earlier result there, whose {os.fsdecode(path)} would "
                        "become a part of this one: choose another --into, or first remove that result "
                        "with `pinch publish --base --remove`"
                    )
                    raise create_source_error(self.root, store_path, problem)

    def _is_skipped(self, path: bytes) -> bool:
        return self._filter.is_path_excluded(path) or any(map(is_git_repository, iterate_ancestors(path)))

    def _is_store_marker(self, path: bytes) -> bool:
        """Return whether the run has created a Zarr array or a partitioned table around the file `path`.

        Readers take every file in such a directory for a part of it, and Zarr writes none for fill values.
        """
        name = os.path.basename(path)
        if name not in STORE_MARKER_NAMES or not self._hidden_paths.isdisjoint(iterate_ancestors(path)):
            return False
        if name != b"zarr.json":
            return True
        with contextlib.suppress(OSError, ValueError, AttributeError):
            return bool(
                json.loads(Path(os.fsdecode(os.path.join(self.root, path))).read_bytes()).get("node_type")
                == "array"
            )
        return False

    def scan_files(self) -> Iterator[SourceFile]:
        ended_at = self._run.started_at + self._run.wall_seconds
        for file in super().scan_files():
            # `cp -p`, `mv` and `chmod` change only the ctime, and the run may have set any mtime.
            if (
                not file.is_directory
                and min(file.mtime_ns, file.ctime_ns) / 1e9 > ended_at + MAX_CLOCK_SKEW_SECONDS
            ):
                problem = (
                    f"it was written after run {self._run.run_id} ended: "
                    "exclude it, or use `pinch publish --base`"
                )
                raise create_source_error(self.root, file.path, problem)
            if stat.S_ISREG(file.mode) and self._is_store_marker(file.path):
                self._store_paths.add(os.path.dirname(file.path))
            yield file


def _describe_change(change: Change) -> str:
    if change.has_patch or change.source != change.path:
        return describe_partial_path(unquote_to_bytes(change.path))
    return (
        "the run has renamed it and renamed it back, or changed its mode, size or time, which a save cannot "
        "represent: exclude it to keep it as it is in the dataset"
    )


async def _iterate_files(tree: VersionTree, root: bytes) -> AsyncIterator[bytes]:
    async for key, entry in tree.iterate_items(create_entry_ranges(root)):
        if not stat.S_ISDIR(entry.mode):
            yield parse_entry_key(key)


def find_successful_run(selector: str) -> RecordedRun:
    """`selector` is an output directory, a report file, or the start of a run ID."""
    run = _find_last_writer(selector) if os.path.isdir(selector) else find_run(selector)
    if run is None:
        raise NotFoundError(
            f"no run in the history {get_history_directory()} has the output directory {selector}: "
            "name the run's ID or its --report file"
        )
    if run.status == "unknown":
        raise UsageError(
            f"cannot save the output of run {run.run_id}: its exit status is unknown. "
            "Start the script with `pinch run`, or use `pinch publish --base`"
        )
    if run.status != "succeeded" or run.exit_status or run.failure:
        raise UsageError(
            f"cannot save the output of run {run.run_id}: it has failed with status {run.exit_status}"
        )
    return run


def get_output_directory(run: RecordedRun) -> str:
    if run.output_directory is None:
        raise UsageError(
            f"run {run.run_id} wrote nothing under {{data}}: pass --from with its results' directory"
        )
    return run.output_directory


@contextlib.contextmanager
def lock_output(run: RecordedRun, directory: str) -> Iterator[LockedOutput | None]:
    """Keep mounts out of the output directory that is or contains `directory`, and check its last writer."""
    paths = iterate_ancestors(os.path.realpath(directory))
    path = next(
        (
            item
            for item in paths
            if item == run.output_directory or os.path.isdir(f"{item}/{STATE_DIRECTORY_NAME}")
        ),
        None,
    )
    if path is None:
        yield None
        return
    with contextlib.ExitStack() as stack:
        try:
            # Network file systems share only the locks of files with other machines.
            for lock_path in filter(os.path.exists, [path, f"{path}/{STATE_DIRECTORY_NAME}/lock"]):
                stack.callback(os.close, descriptor := os.open(lock_path, os.O_RDONLY))
                fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
            state = load_output_state(os.fsencode(path))
        except BlockingIOError:
            raise UsageError(f"the output directory {path} is in use by a run or a mount") from None
        except (OSError, OutputError) as error:
            raise UsageError(f"cannot save {path}: {error}") from None
        # Earlier releases do not record the writer, and may leave a stale ID.
        writer_id = state.writer_run_id if state else ""
        if (last_run := _find_last_writer(path)) and last_run.started_at > run.started_at:
            writer_id = last_run.run_id
        if writer_id not in ("", run.run_id):
            raise UsageError(
                f"the later run or mount {writer_id} has written to {path}, so it is not the output of run "
                f"{run.run_id}: save that run, or use `pinch publish --base`"
            )
        yield LockedOutput(os.fsencode(path), state or State(FORMAT_VERSION, "", "", []))


def create_provenance(run: RecordedRun, output: LockedOutput | None) -> Provenance:
    command = shlex.join(run.command)
    if len(command) > MAX_COMMAND_CHARACTERS:
        command = command[: MAX_COMMAND_CHARACTERS - 1] + "…"
    inputs = {run.version or "": run.manifest_digest or ""} | run.input_versions
    return Provenance(inputs | (output.state.input_versions if output else {}), command)


def _find_last_writer(output_directory: str) -> RecordedRun | None:
    path = os.path.realpath(output_directory)
    return next((run for run in iterate_runs() if run.output_directory == path), None)
