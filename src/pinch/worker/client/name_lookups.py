"""Detects a library's lookup of another file beside a handle's name, which would find nothing.

`os.path.exists`, `isfile` and their pathlib equivalents all call `os.stat`, which raises no audit event.
"""

import functools
import os
import posix
import weakref
from collections import defaultdict
from typing import Any, NoReturn, Protocol

from pinch.model.manifest import File
from pinch.worker.client.paths import is_path_error, resolve_file
from pinch.worker.client.reader import VersionReader

# Nobody can create this directory, so no path that is derived from a handle's name exists.
NAME_PREFIX = "/proc/pinch"


class NamedHandle(Protocol):
    def refuse_access(self, problem: str) -> NoReturn: ...


_named_handles: "weakref.WeakKeyDictionary[NamedHandle, VersionReader]" = weakref.WeakKeyDictionary()
# By label, a flag for each ordinal. A library may check a handle's own name, also after the handle has gone.
_named_files: dict[str, bytearray] = defaultdict(bytearray)


class ObservedStat:
    """Replaces `os.stat`. Like a builtin function, it does not bind as a method."""

    def __init__(self) -> None:
        self._stat = os.stat
        functools.update_wrapper(self, self._stat)

    def __reduce__(self) -> tuple[Any, ...]:
        return functools.partial, (posix.stat,)

    def __call__(self, path: Any, **options: Any) -> os.stat_result:
        try:
            return self._stat(path, **options)
        except FileNotFoundError as error:
            if isinstance(error.filename, str | bytes):
                check_lookup(os.fsdecode(error.filename))
            raise


@functools.cache
def observe_stat_calls() -> None:
    observed_stat = ObservedStat()
    for functions in (os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks):
        functions.add(observed_stat)
    os.stat = observed_stat


def add_named_handle(handle: NamedHandle, reader: VersionReader, file: File) -> None:
    """Call this before a handle's name or repr is returned."""
    flags = _named_files[reader.label]
    flags.extend(bytes(max(file.ordinal + 1 - len(flags), 0)))
    flags[file.ordinal] = True
    _named_handles[handle] = reader


def check_lookup(path: str) -> None:
    """Refuse if a local copy would have a file at `path`, and a handle of that version is still in use."""
    if not path.startswith(f"{NAME_PREFIX}/"):
        return
    label, _, relative_path = path.removeprefix(f"{NAME_PREFIX}/").partition("/")
    for reference in reversed(_named_handles.keyrefs()):
        if (handle := reference()) is None or (reader := _named_handles[handle]).label != label:
            continue
        try:
            file = resolve_file(reader.manifest, relative_path, True)
        except OSError as error:
            if is_path_error(error):
                return
            raise
        if not file.is_directory and not any(_named_files[label][file.ordinal : file.ordinal + 1]):
            handle.refuse_access(f"a library cannot find {relative_path} beside the name")
        return
