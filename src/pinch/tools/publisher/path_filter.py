"""The paths that a publish leaves out of any kind of source."""

import os

from pinch.tools.publisher.exclusions import Exclusions
from pinch.worker.outputs.record import PENDING_RECORD_NAME, RESULTS_RECORD_NAME
from pinch.worker.outputs.results import LOCK_NAME_PREFIX
from pinch.worker.outputs.snapshot import STATE_DIRECTORY_NAME

MAX_LISTED_PATH_COUNT = 5


def is_git_repository(path: bytes) -> bool:
    """A .git holds remote URLs with credentials, deleted files, and a second copy of annexed files."""
    return os.path.basename(path) == b".git"


class PathFilter:
    def __init__(self, exclusions: Exclusions, includes_git: bool) -> None:
        self.exclusions = exclusions
        self._includes_git = includes_git
        self.begin_scan()

    def begin_scan(self) -> None:
        self.excluded_count = 0  # A directory counts once.
        self.first_excluded_paths: list[bytes] = []
        self.skipped_repositories: list[bytes] = []
        self.skipped_state: list[bytes] = []

    def skip_path(self, path: bytes, is_matched: bool) -> bool:
        """Return whether `path` is left out, and record why. `is_matched` is the result of `exclusions`."""
        if is_matched:
            self.excluded_count += 1
            if len(self.first_excluded_paths) < MAX_LISTED_PATH_COUNT:
                self.first_excluded_paths.append(path)
        elif self._is_state(path):
            self.skipped_state.append(path)
        elif self._is_skipped_repository(path):
            self.skipped_repositories.append(path)
        else:
            return False
        return True

    def _is_state(self, path: bytes) -> bool:
        name = os.fsdecode(path.rpartition(b"/")[2])
        own_names = (STATE_DIRECTORY_NAME, RESULTS_RECORD_NAME, PENDING_RECORD_NAME)
        return name in own_names or name.startswith(LOCK_NAME_PREFIX)

    def _is_skipped_repository(self, path: bytes) -> bool:
        return not self._includes_git and is_git_repository(path)
