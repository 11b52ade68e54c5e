"""Detects a library's lookup of another file beside a handle's name, which would find nothing.

The functions are wrapped, since `os.stat` raises no audit event, and an audit hook slows other calls.
"""

import builtins
import functools
import os
import pathlib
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

    def __init__(self, function: Callable[..., Any], is_listing: bool = False) -> None:
        self._function, self._is_listing = function, is_listing
        functools.update_wrapper(self, function)

    def __reduce__(self) -> tuple[Any, ...]:
        return functools.partial, (self._function,)

    def __call__(self, /, *arguments: Any, **options: Any) -> Any:
        try:
            return self._function(*arguments, **options)
        except FileNotFoundError as error:
            if isinstance(error.filename, str | bytes):
                check_lookup(os.fsdecode(error.filename), self._is_listing)
            raise


@functools.cache
def observe_lookups() -> None:
    """`io.open` stays as it is, since pickle finds the original `open` under that name."""
    for name in ("stat", "lstat", "open", "listdir", "scandir"):
        function = getattr(os, name)
        observed_function = ObservedFunction(function, is_listing=name in ("listdir", "scandir"))
        for functions in (os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks):
            if function in functions:
                functions.add(observed_function)
        setattr(os, name, observed_function)
    builtins.open = ObservedFunction(builtins.open)
    for name in ("open", "glob", "rglob"):
        observe_path_method(name, is_listing=name != "open")


def observe_path_method(name: str, is_listing: bool) -> None:
    method = getattr(pathlib.Path, name)

    @functools.wraps(method)
    def call_method(path: pathlib.Path, *arguments: Any, **options: Any) -> Any:
        check_lookup(str(path), is_listing)
        return method(path, *arguments, **options)

    setattr(pathlib.Path, name, call_method)


def add_named_handle(handle: NamedHandle, reader: VersionReader, file: File) -> None:
    """Call this before a handle's name or repr is returned."""
    flags = _named_files[reader.label]
    flags.extend(bytes(max(file.ordinal + 1 - len(flags), 0)))
    flags[file.ordinal] = True
    _named_handles[handle] = reader


def check_lookup(path: str, is_listing: bool) -> None:
    """Refuse if a local copy would have a file at `path`, and a handle of that version is still in use.

    With `is_listing`, any entry of the directory `path` counts.
    """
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
