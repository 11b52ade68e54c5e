"""The recorded files of a run's directory, as the source of a publish."""

import os
import stat
from collections.abc import Collection, Iterator
from pathlib import Path

from pinch.common.errors import UsageError
from pinch.model.manifest import MAX_FILE_BYTES, MAX_PATH_BYTES, join_path
from pinch.model.symlinks import is_target_contained
from pinch.tools.publisher.exclusions import Exclusions
from pinch.tools.publisher.local_source import LocalSource
from pinch.tools.publisher.path_filter import is_git_repository
from pinch.tools.publisher.source import TIME_RANGE_NS, SourceFile, create_directory, describe_file
from pinch.tools.saving.run_directory import RunDirectory
from pinch.tools.saving.selection import SaveScope
from pinch.worker.outputs.record import RecordedFile, compute_data_digest, iterate_entries

CHANGED_PROBLEM = "it was changed after the run had ended: restore it, run the analysis again, or exclude it"


def create_file_error(root: bytes, path: bytes, problem: str) -> UsageError:
    text = f"cannot save {os.fsdecode(os.path.join(root, path))}: {problem}"
    return UsageError(text.encode(errors="backslashreplace").decode())


class RecordedSource(LocalSource):
    """The scan compares names, types and sizes with the record. The upload compares the digests."""

    def __init__(
        self, directory: RunDirectory, patterns: Collection[bytes], exclusions: Collection[str], prefix: bytes
    ) -> None:
        """`patterns` selects paths of the version, in which `directory` is at `prefix`."""
        super().__init__(Path(directory.path), (), False, False, prefix)
        # Unlike a publish, a save follows no symlink.
        self.path_filter.exclusions = Exclusions(exclusions, self.root, prefix=prefix)
        self.directory = directory
        self.prefix = prefix
        self.selection = SaveScope(patterns, self._matches_exclusion)

    def get_relative_path(self, version_path: bytes) -> bytes:
        return version_path.removeprefix(self.prefix).lstrip(b"/")

    def _matches_exclusion(self, version_path: bytes) -> bool:
        is_below_prefix = not self.prefix or version_path.startswith(self.prefix + b"/")
        return is_below_prefix and self.path_filter.exclusions.is_excluded(
            self.get_relative_path(version_path)
        )

    def _skip_excluded(self, path: bytes) -> bool:
        if is_excluded := self.path_filter.exclusions.is_excluded(path):
            self.path_filter.skip_path(path, True)
            self._filter.excluded_files.add_path(path)
        return is_excluded

    def scan_files(self) -> Iterator[SourceFile]:
        self.path_filter.begin_scan()
        recorded_files, found_paths = self.directory.files, set()
        yield create_directory(b"")
        try:
            for path, status in iterate_entries(self.root, self.directory.record_name, self._skip_excluded):
                found_paths.add(path)
                is_link = stat.S_ISLNK(status.st_mode)
                file = describe_file(path, status, os.readlink(self.root + b"/" + path) if is_link else b"")
                is_selected = self.selection.is_selected(join_path(self.prefix, path))
                if problem := _compare_with_record(file, recorded_files.get(path)) or (
                    is_selected and self._find_problem(file, recorded_files[path])
                ):
                    raise create_file_error(self.root, path, problem)
                if is_selected:
                    yield file
        except OSError as error:
            raise UsageError(f"cannot save {self.directory.path}: {error}") from None
        for path in sorted(recorded_files.keys() - found_paths):
            if not self.selection.is_excluded(join_path(self.prefix, path)):
                problem = "it was removed after the run had ended: put it back, or exclude it"
                raise create_file_error(self.root, path, problem)

    def _find_problem(self, file: SourceFile, recorded: RecordedFile) -> str | None:
        if recorded.digest is None:
            return "it is a special file, or was unreadable when the run ended: exclude it"
        if is_git_repository(file.path):
            return "it is a Git repository, which may hold credentials: exclude it"
        if os.path.basename(file.path).startswith(b".pinch-"):
            return "it shows that another run or export has written to its directory: exclude that directory"
        if file.link_target and not is_target_contained(file.path, file.link_target):
            return (
                "it is a symlink that leaves the results: "
                "have the run write a relative symlink or a copy, or exclude it"
            )
        if len(join_path(self.prefix, file.path)) > MAX_PATH_BYTES or file.size > MAX_FILE_BYTES:
            return f"the limits are {MAX_PATH_BYTES} bytes of path and {MAX_FILE_BYTES} of data: exclude it"
        if recorded.mtime_ns not in TIME_RANGE_NS or file.mtime_ns not in TIME_RANGE_NS:
            return "its time is outside the years 1678 to 2553: exclude it"
        return None


def _compare_with_record(file: SourceFile, recorded: RecordedFile | None) -> str | None:
    """A copy may have other permissions and times. The recorded ones are saved."""
    if recorded is None:
        return "it was added after the run had ended: remove it, or exclude it"
    if (stat.S_IFMT(file.mode), file.size) != (stat.S_IFMT(recorded.mode), recorded.size):
        return CHANGED_PROBLEM
    if file.link_target and compute_data_digest(file.link_target) != recorded.digest:
        return CHANGED_PROBLEM
    return None
