"""Promises 2 and 3: every result, even in a run that fails later, equals the pinned version's."""

import signal
import zlib

from checker.analysis import FORKED_PATTERNS
from checker.history import Event, select_events
from checker.promises.queries import (
    Violations,
    get_identity,
    get_pinned_version,
    select_acknowledged,
    was_launcher_killed,
)
from checker.promises.sessions import FATAL_FAULTS
from checker.trees import File, TreeKey, generate_tree, list_directory


def compute_expected_operation(operation: list, files: dict[str, File]) -> list | None:
    """Return what the analysis logs for `operation` on a local copy, or None if the path is absent."""
    match operation:
        case ["read" | "stat", path, *_] if path not in files:
            return None
        case ["read", path, offset, length, *_]:
            data = memoryview(files[path].content)[offset : offset + length]
            return ["read", path, offset, length, len(data), zlib.crc32(data)]
        case ["stat", path, *_]:
            return [
                "stat",
                path,
                len(files[path].content),
                files[path].mode,
                files[path].modification_time_ns,
            ]
        case ["objects", _]:
            return ["objects", {path: len(file.content) for path, file in files.items()}]
        case ["list", path, _]:
            return ["list", path, list_directory(files, path)]
    return operation


def is_permitted_short_read(run: Event, index: int, files: dict[str, File]) -> bool:
    """The documented limit: once the run has failed, a mount read may return a correct prefix."""
    operation, *later_operations = run["operations"][index:]
    has_failed = run["status"] == 69 or (run["status"] == -signal.SIGKILL and was_launcher_killed(run))
    if run["kind"] == "session" and (run["client"], run["fault"]) not in FATAL_FAULTS:
        return False
    if operation[0] != "read" or run["interface"] != "mount" or not has_failed:
        return False
    # After the failure, only other threads and the page cache can still complete a read.
    may_continue = run["pattern"] in ("threaded", *FORKED_PATTERNS) or run["is_buffered"]
    if not may_continue and any(later[0] == "read" and later[4] for later in later_operations):
        return False
    _, path, offset, length, received_length, checksum = operation
    expected = compute_expected_operation(["read", path, offset, received_length], files)
    return 0 < received_length < length and expected[4:] == [received_length, checksum]


def check_content(events: list[Event]) -> Violations:
    trees = {publish["version"]: publish["tree"] for publish in select_acknowledged(events)}
    attempted_trees = {publish["tree"] for publish in select_events(events, "publish")}
    runs = [
        (trees.get(get_pinned_version(run)) or get_identity(run), run)
        for run in select_events(events, "run", "session")
    ]
    for tree, run in sorted((item for item in runs if item[0] in attempted_trees), key=lambda item: item[0]):
        files = generate_tree(TreeKey.parse(tree))
        for index, operation in enumerate(run["operations"]):
            expected = compute_expected_operation(operation, files)
            if operation != expected and not (expected and is_permitted_short_read(run, index, files)):
                yield (
                    run,
                    f"{run['interface']} on {get_pinned_version(run)}: {operation}, expected {expected}",
                )
                break
