"""Detects a library's lookup of another file beside a handle's name, which would find nothing.

An audit hook sees opens and listings. `os.stat` and `os.lstat` raise no audit event, so they are wrapped.
"""

import functools
import os
import pathlib
import sys
import weakref
from collections import defaultdict
from collections.abc import Callable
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


class ObservedFunction:
    """Replaces a builtin function that takes a path. Like that, it does not bind as a method."""

    def __init__(self, function: Callable[..., Any]) -> None:
        self._function = function
        functools.update_wrapper(self, function)

    def __reduce__(self) -> tuple[Any, ...]:
        return functools.partial, (self._function,)

    def __call__(self, /, *arguments: Any, **options: Any) -> Any:
        try:
            return self._function(*arguments, **options)
        except FileNotFoundError as error:
            check_lookup(error.filename, is_listing=False)
            raise


@functools.cache
def observe_lookups() -> None:
    for name in ("stat", "lstat"):
        observed_function = ObservedFunction(function := getattr(os, name))
        for functions in (os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks):
            if function in functions:
                functions.add(observed_function)
        setattr(os, name, observed_function)
    sys.addaudithook(check_audit_event)


def check_audit_event(event: str, arguments: tuple[Any, ...]) -> None:
    """Events continue after the interpreter has set the globals of this module, and of others, to None."""
    if (
        event in {"open", "os.listdir", "os.scandir", "pathlib.Path.glob", "pathlib.Path.rglob"}
        and sys is not None
        and not sys.is_finalizing()
    ):
        check_lookup(arguments[0], is_listing=event != "open")


def add_named_handle(handle: NamedHandle, reader: VersionReader, file: File) -> None:
    """Call this before a handle's name or repr is returned."""
    flags = _named_files[reader.label]
    flags.extend(bytes(max(file.ordinal + 1 - len(flags), 0)))
    flags[file.ordinal] = True
    _named_handles[handle] = reader


def check_lookup(argument: object, is_listing: bool) -> None:
    """Refuse if a local copy would have a file at the path `argument`, and a handle of that version exists.

    With `is_listing`, any entry of that directory counts.
    """
    path = os.fsdecode(argument) if isinstance(argument, str | bytes | pathlib.PurePath) else ""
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
        flags = _named_files[label]
        if is_listing and file.is_directory:
            ordinals = reader.manifest.get_child_ordinals(file.path)
            if not all(any(flags[ordinal : ordinal + 1]) for ordinal in ordinals):
                handle.refuse_access(f"a library cannot list {relative_path or '.'} beside the name")
        elif not file.is_directory and not any(flags[file.ordinal : file.ordinal + 1]):
            handle.refuse_access(f"a library cannot find {relative_path} beside the name")
        return
