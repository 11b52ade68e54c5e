"""Detects a library's lookup of another file beside a handle's name, which would find nothing.

An audit hook sees opens and listings. `os.stat` and `os.lstat` raise no audit event, so they are wrapped.
"""

import fnmatch
import functools
import glob
import os
import pathlib
import sys
import weakref
from collections import defaultdict
from collections.abc import Callable
from types import ModuleType
from typing import Any, NoReturn, Protocol

from pinch.model.manifest import File
from pinch.worker.client.callers import get_module_name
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
            check_lookup(error.filename)
            raise


@functools.cache
def observe_lookups() -> None:
    for name in ("stat", "lstat"):
        observed_function = ObservedFunction(function := getattr(os, name))
        for functions in (os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks):
            if function in functions:
                functions.add(observed_function)
        setattr(os, name, observed_function)
        replace_imported_function(function, observed_function)
    sys.addaudithook(check_audit_event)


def replace_imported_function(function: Callable[..., Any], replacement: ObservedFunction) -> None:
    """Give each module that has imported `function` by name what a later import would give it.

    The module that defines `function` keeps it, since pickle looks for it there.
    """
    for module_name, module in sys.modules.copy().items():
        if issubclass(type(module), ModuleType) and module_name != getattr(function, "__module__", None):
            namespace = object.__getattribute__(module, "__dict__")  # `vars` would load a lazy module.
            for name, value in namespace.copy().items():
                if value is function:
                    namespace[name] = replacement


def check_audit_event(event: str, arguments: tuple[Any, ...]) -> None:
    """Events continue after the interpreter has set the globals of this module, and of others, to None."""
    if (
        event
        not in {"open", "os.listdir", "os.scandir", "glob.glob/2", "pathlib.Path.glob", "pathlib.Path.rglob"}
        or sys is None
        or sys.is_finalizing()
    ):
        return
    if event == "open":
        check_lookup(arguments[0])
    elif event == "glob.glob/2":
        check_pattern(arguments[2], decode_path(arguments[0]))
    elif event.startswith("pathlib."):
        check_pattern(arguments[0], "**/" * event.endswith("rglob") + decode_path(arguments[1]))
    elif get_module_name(sys._getframe().f_back) != "glob":  # Its pattern has been checked.
        check_lookup(arguments[0], name_pattern="*")


def decode_path(argument: object) -> str:
    return os.fsdecode(argument) if isinstance(argument, str | bytes | pathlib.PurePath) else ""


def check_pattern(root_directory: object, pattern: str) -> None:
    """A pattern that has a wildcard above its last component counts as a listing of the first directory."""
    directory, name_pattern = os.path.split(os.path.join(glob.escape(decode_path(root_directory)), pattern))
    while glob.has_magic(directory):
        directory, name_pattern = os.path.dirname(directory), "*"
    check_lookup(directory, name_pattern or "*")


def add_named_handle(handle: NamedHandle, reader: VersionReader, file: File) -> None:
    """Call this before a handle's name or repr is returned."""
    flags = _named_files[reader.label]
    flags.extend(bytes(max(file.ordinal + 1 - len(flags), 0)))
    flags[file.ordinal] = True
    _named_handles[handle] = reader


def check_lookup(argument: object, name_pattern: str = "") -> None:
    """Refuse if a local copy would have a file at the path `argument`, and a handle of that version exists.

    With `name_pattern`, any entry of that directory counts that matches it.
    """
    path = decode_path(argument)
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
        if name_pattern and file.is_directory:
            for ordinal in reader.manifest.get_child_ordinals(file.path):
                if not any(flags[ordinal : ordinal + 1]) and (child := reader.manifest.get_file(ordinal)):
                    name = os.fsdecode(os.path.basename(child.path))
                    if fnmatch.fnmatch(name, name_pattern):
                        handle.refuse_access(f"a library cannot list {relative_path or '.'} beside the name")
        elif not file.is_directory and not any(flags[file.ordinal : file.ordinal + 1]):
            handle.refuse_access(f"a library cannot find {relative_path} beside the name")
        return
