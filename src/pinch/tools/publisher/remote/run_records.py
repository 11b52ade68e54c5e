"""Refuses to import the results of a run that has not succeeded, as a publish of their directory does."""

import os
import re
from collections.abc import Callable, Iterable, Iterator

from pinch.tools.publisher.exclusions import iterate_ancestors
from pinch.tools.publisher.remote.files import ListedPath, RemoteFiles
from pinch.tools.publisher.source import create_source_error
from pinch.worker.outputs.record import RESULTS_RECORD_NAME
from pinch.worker.outputs.results import LOCK_NAME_PREFIX, get_lock_path

RECORD_NAME, LOCK_PREFIX = RESULTS_RECORD_NAME.encode(), LOCK_NAME_PREFIX.encode()
STATUS_PATTERN = re.compile(rb'"exit_status":\s*(-?\d+)')  # It precedes the record's long fields.
UNFINISHED_PROBLEM = (
    "it has the results of a run that was killed or has not ended, as the .pinch-lock-* file beside it "
    "shows: run it again or exclude it. If that file is left from an earlier copy, remove it"
)


def check_outer_records(files: RemoteFiles) -> None:
    """Raise SourceError if the URL is in such a directory."""
    for path in iterate_ancestors(files.get_outer_path()):
        if files.read_outer_header(get_lock_path(path)) is not None:
            raise create_source_error(files.root, b"", UNFINISHED_PROBLEM)
        _check_status(files, b"", files.read_outer_header(os.path.join(os.path.dirname(path), RECORD_NAME)))


def check_listed_records(
    files: RemoteFiles, listing: Iterable[ListedPath], is_skipped: Callable[[bytes], bool]
) -> Iterator[ListedPath]:
    """Yield `listing`, and then raise SourceError if it has such a directory."""
    record_paths = []
    for item in listing:
        directory, name = os.path.split(item.path)
        if name.startswith(LOCK_PREFIX):
            directory = os.path.join(directory, name.removeprefix(LOCK_PREFIX))
            if not any(map(is_skipped, iterate_ancestors(directory))) and files.has_path(directory):
                raise create_source_error(files.root, directory, UNFINISHED_PROBLEM)
        elif name == RECORD_NAME and not any(map(is_skipped, iterate_ancestors(directory))):
            record_paths.append(item.path)
        yield item
    for path, header in zip(record_paths, files.read_headers(record_paths), strict=True):
        _check_status(files, os.path.dirname(path), header)


def _check_status(files: RemoteFiles, path: bytes, header: bytes | None) -> None:
    if (match := STATUS_PATTERN.search(header or b"")) and (status := int(match[1])):
        problem = (
            f"the run that wrote it has failed with status {status}: run it again, exclude it, or accept its "
            "directory with `pinch output adopt` before you copy that"
        )
        raise create_source_error(files.root, path, problem)
