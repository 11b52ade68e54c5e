"""Refuses a run whose identical earlier run read more than --max-fetch (journal/identical-runs.md).

A command line alone does not determine what a run reads. Where an input may differ, the run is admitted, and
the limit applies to its actual reads.
"""

import contextlib
import fcntl
import itertools
import os
import sys
import termios
import time
from collections.abc import Iterable

from pinch.common.config import ClientConfig
from pinch.common.errors import AdmissionError
from pinch.model.names import format_size
from pinch.model.protocol import TraceQuery, TraceSummary
from pinch.worker.agent.identity import create_key, find_program
from pinch.worker.agent.mentioned_inputs import (
    get_change_time,
    list_mentioned_paths,
    mentions_client,
    read_source,
)
from pinch.worker.ipc.mount_root import is_version_path
from pinch.worker.ipc.settings import RunInputs
from pinch.worker.reports.history import get_history_directory

IGNORED_VARIABLES = {b"PINCH_CACHE_DIR", b"PINCH_CONFIG", b"TMPDIR", b"OLDPWD", b"SHLVL", b"_"}
LOG_SUFFIXES = (b".log", b".out", b".err")
# What the installation of a Python, conda, R or Debian package writes, relative to a prefix.
PACKAGE_PATTERNS = (
    b"*.dist-info",
    b"lib/python*/*-packages/*.dist-info",
    b"conda-meta",
    b"lib/R/*library",
    b"var/lib/dpkg/status",
)
MAX_ENTRY_COUNT = 10_000
SCAN_TIMEOUT_SECONDS = 30
MAX_PATH_BYTES, MAX_TOTAL_PATH_BYTES = 512, 32 << 10  # So that the settings fit into one packet.


def describe_inputs(command: list[str], config: ClientConfig) -> RunInputs | None:
    """Return None if this run has an input that cannot be compared with another run's."""
    with contextlib.suppress(OSError):  # Standard input is closed, or a device.
        if any(fcntl.ioctl(0, termios.FIONREAD, bytes(4))):
            return None
    try:
        directory = os.getcwdb()
    except OSError:
        return None
    variables = sorted(b"%b=%b" % item for item in os.environb.items() if item[0] not in IGNORED_VARIABLES)
    if mentions_client(text := os.fsencode(" ".join(command))):
        return None
    words = dict.fromkeys([*map(os.fsencode, command), *list_mentioned_paths(text), *variables])
    paths = [path for word in words if len(path := word.rpartition(b"=")[2]) <= MAX_PATH_BYTES]
    if sum(len(path) + 3 for path in paths) > MAX_TOTAL_PATH_BYTES:
        return None
    return RunInputs(
        # With the token in it, the key tells other users nothing about the environment.
        create_key(config.token.encode(), os.fsencode(os.uname().nodename), directory, *variables),
        time.time(),
        directory,
        os.fsencode(find_program(command))[:MAX_PATH_BYTES],
        paths,
        os.fsencode(get_history_directory()),
    )


def list_exceeding_traces(
    traces: list[TraceSummary],
    query: TraceQuery | None,
    inputs: RunInputs | None,
    version_number: int,
    limit_bytes: int,
) -> list[TraceSummary]:
    """Return the traces with this run's command, environment and version that read over `limit_bytes`."""
    if query is None or inputs is None:
        return []
    return [
        trace
        for trace in traces
        if (trace.query.command_key, trace.input_key) == (query.command_key, inputs.key)
        and trace.version_number == version_number
        and trace.distinct_bytes > limit_bytes
    ]


def check_earlier_runs(
    traces: list[TraceSummary],
    query: TraceQuery | None,
    inputs: RunInputs | None,
    version_number: int,
    limit_bytes: int,
) -> None:
    for trace in list_exceeding_traces(traces, query, inputs, version_number, limit_bytes):
        assert inputs
        if are_files_unchanged(inputs, trace.started_at) and are_packages_unchanged(inputs, trace.started_at):
            raise AdmissionError(
                f"an identical earlier run read at least {format_size(trace.distinct_bytes)}, more than the "
                f"--max-fetch limit of {format_size(limit_bytes)}: pass --max-fetch {trace.distinct_bytes} "
                "or more, such as --max-fetch 100%"
            )


def are_files_unchanged(inputs: RunInputs, unix_time: float) -> bool:
    """Whether no file that may be code or parameters has changed since `unix_time`. False if unknown."""
    program, *named_paths = (
        os.path.normpath(os.path.join(inputs.directory, path)) for path in (inputs.program, *inputs.paths)
    )
    if is_version_path(program):
        return False
    paths = [
        *filter(os.path.isfile, omit_versions(named_paths)),
        *{inputs.directory, os.path.dirname(program)},
    ]
    mentioned_paths: set[bytes] = set()
    try:
        source_devices = {
            os.stat(path).st_dev for path in (inputs.directory, program) if os.path.exists(path)
        }
        for path in paths:
            if os.path.isfile(path):
                status = os.stat(path)
                # The command key covers the program's content. An empty file is a new report or a marker.
                if status.st_ctime >= unix_time and status.st_size and path != program:
                    return False
                # A read elsewhere might be one from a mount, and count as the analysis's own.
                text = read_source(path, path == program) if status.st_dev in source_devices else b""
                candidates = {
                    os.path.normpath(match)
                    for mentioned_path in list_mentioned_paths(text)
                    for directory in (inputs.directory, os.path.dirname(path))
                    for match in expand_pattern(os.path.join(directory, mentioned_path))
                }
                change_times = map(get_change_time, candidates - mentioned_paths - {program})
                if mentions_client(text) or any(change_time >= unix_time for change_time in change_times):
                    return False
                paths += filter(os.path.isfile, candidates - mentioned_paths)
                mentioned_paths |= candidates
            elif os.path.isdir(path) and path != inputs.history_directory:
                paths += omit_versions(list_possible_inputs(path))
            if max(len(paths), len(mentioned_paths)) > MAX_ENTRY_COUNT:
                return False
    except OSError:
        return False
    return True


def omit_versions(paths: Iterable[bytes]) -> list[bytes]:
    """A version never changes, and a lookup of its path from the agent would fail its active runs."""
    return [path for path in paths if not is_version_path(path)]


def expand_pattern(path: bytes) -> list[bytes]:
    """Expand wildcards in the last component only, and not in `/`, so that one directory at most is read."""
    import glob  # Most runs have no identical earlier one.

    directory, name = os.path.split(os.path.normpath(path))
    if is_version_path(directory):
        return []
    names = glob.iglob(name, root_dir=directory) if directory.strip(b"/") else []
    matches = (os.path.join(directory, item) for item in names)
    return omit_versions(list(itertools.islice(matches, MAX_ENTRY_COUNT + 1)) or [path])


def are_packages_unchanged(inputs: RunInputs, unix_time: float) -> bool:
    """Whether no package has been installed since `unix_time` in the environments that the run may use."""
    import glob  # Most runs have no identical earlier one.

    prefixes = {sys.prefix.encode(), os.path.expanduser(b"~/.local")}
    for value in inputs.paths:  # They include the interpreter, $PATH and $PYTHONPATH.
        for path in value.split(b":"):
            path = os.path.normpath(os.path.join(inputs.directory, path))
            prefixes |= {path, os.path.dirname(path), os.path.dirname(os.path.dirname(path))}
    try:
        return not any(
            os.stat(os.path.join(prefix, path)).st_ctime >= unix_time
            for prefix in omit_versions(prefixes)
            for pattern in PACKAGE_PATTERNS
            for path in glob.iglob(pattern, root_dir=prefix)
        )
    except OSError:
        return False


def list_possible_inputs(directory: bytes) -> list[bytes]:
    """Omit logs, caches, and the directory of a local cluster, all of which every run changes."""
    with os.scandir(directory) as iterator:
        entries = list(itertools.islice(iterator, MAX_ENTRY_COUNT + 1))
    if any(entry.name == b"cluster.json" for entry in entries) and os.path.isdir(directory + b"/logs"):
        return []
    return [
        entry.path
        for entry in entries
        if not entry.name.endswith(LOG_SUFFIXES)
        and not (entry.name.startswith((b".", b"__pycache__")) and entry.is_dir())
    ]
