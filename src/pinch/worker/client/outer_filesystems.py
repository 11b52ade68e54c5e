"""Adds the run's pins to the pickle and the JSON of an fsspec file system that reads through Pinch.

fsspec serializes only the constructor's arguments. Those of an archive, a cache or a reference file system
may name a dataset as text, which the loader would resolve to the latest version.
"""

import functools
import inspect
from types import SimpleNamespace
from typing import Any

from fsspec import AbstractFileSystem, get_filesystem_class

from pinch.worker.client.callers import is_zarr_copy

OUTER_MODULE_NAMES = frozenset(
    f"fsspec.implementations.{name}"
    for name in ("asyn_wrapper", "cached", "dirfs", "libarchive", "reference", "tar", "zip")
)
URL_PREFIX = "pinch://"

Options = dict[str, Any]


@functools.cache
def wrap_serializers() -> None:
    """fsspec has no hook for an inner file system. The results for unrelated file systems are unchanged."""
    reduce, convert_to_dict = AbstractFileSystem.__reduce__, AbstractFileSystem.to_dict

    @functools.wraps(reduce)
    def reduce_with_pins(filesystem: Any) -> Any:
        result = reduce(filesystem)
        arguments = create_pinned_arguments(filesystem)
        return (result[0], (type(filesystem), *arguments), *result[2:]) if arguments else result

    @functools.wraps(convert_to_dict)
    def convert_to_dict_with_pins(filesystem: Any, **options: Any) -> Any:
        result = convert_to_dict(filesystem, **options)
        if not (arguments := create_pinned_arguments(filesystem)):
            return result
        pinned = SimpleNamespace(
            protocol=result["protocol"], storage_args=arguments[0], storage_options=arguments[1]
        )
        return convert_to_dict(pinned, **options) | {"cls": result["cls"]}

    AbstractFileSystem.__reduce__ = reduce_with_pins
    AbstractFileSystem.to_dict = convert_to_dict_with_pins


def is_outer_class(filesystem_type: type[Any]) -> bool:
    """A subclass with a constructor of its own may have no parameter for the inner options."""
    return getattr(filesystem_type.__init__, "__module__", None) in OUTER_MODULE_NAMES


def get_inner_filesystem(filesystem: Any) -> Any:
    """Return the file system below a cache, a directory, an archive or a wrapper, or else None."""
    attributes = object.__getattribute__(filesystem, "__dict__")  # A cache delegates `vars`.
    return attributes.get("fs") or attributes.get("sync_fs") or getattr(attributes.get("of"), "fs", None)


def get_named_arguments(filesystem: Any) -> tuple[list[str], Options]:
    """Return the names of the constructor's positional arguments, and all its arguments by name."""
    names = list(inspect.signature(type(filesystem).__init__).parameters)[1:][: len(filesystem.storage_args)]
    return names, dict(zip(names, filesystem.storage_args, strict=False)) | filesystem.storage_options


def is_pinch_url(url: object) -> bool:
    return isinstance(url, str) and url.rpartition("::")[2].startswith(URL_PREFIX)


def create_pinned_arguments(filesystem: Any) -> tuple[tuple[Any, ...], Options] | None:
    """Return the constructor's positional and keyword arguments with pins, or None if it needs none."""
    if not is_outer_class(type(filesystem)):
        return None
    names, options = get_named_arguments(filesystem)
    if not (changes := pin_filesystem(filesystem, options)):
        return None
    options |= changes
    return tuple(map(options.pop, names)), options


def pin_filesystem(filesystem: Any, options: Options) -> Options:
    """Return the replacements in the `options` of an outer file system that pin all that it reads."""
    if type(filesystem).__init__.__module__.endswith(".reference"):
        return pin_target(options) | ({} if is_zarr_copy() else pin_references(filesystem, options))
    inner, target_options = get_inner_filesystem(filesystem), options.get("target_options") or {}
    changes: Options = {}
    if options.get("target_protocol") and not is_chained_url(options):
        if is_outer_class(type(inner)):
            changes = pin_filesystem(inner, target_options)
        elif type(inner) is get_filesystem_class("pinch") and not (is_archive(filesystem) or is_zarr_copy()):
            changes = create_pin_options(inner)
    return {"target_options": target_options | changes} if changes else pin_target(options)


def is_archive(filesystem: Any) -> bool:
    """An archive opens its file when it is loaded, and takes `dataset_names` from the file's path."""
    return "of" in object.__getattribute__(filesystem, "__dict__")


def create_pin_options(inner: Any) -> Options:
    """With `dataset_names`, a run that pickles the loaded file system again opens their versions."""
    options = inner.create_pickle_options()
    return {"pins": options["pins"], "dataset_names": options["dataset_names"]}


def is_chained_url(options: Options) -> bool:
    """fsspec then ignores `target_protocol`."""
    return isinstance(url := options.get("fo"), str) and "::" in url


def pin_target(options: Options) -> Options:
    """Return the replacements in `options` that pin the file system of `fo` or of `target_protocol`."""
    key = "ref_storage_args" if options.get("ref_storage_args") else "target_options"
    url, target_options = options.get("fo"), options.get(key) or {}
    if options.get("target_protocol") == "pinch" and not (is_chained_url(options) and is_pinch_url(url)):
        return {key: add_pins(target_options)}
    if is_pinch_url(url):
        return {key: target_options | {"pinch": add_pins(target_options.get("pinch", {}))}}
    if "target_protocol" in target_options and (changes := pin_target(target_options)):
        return {key: target_options | changes}
    return {}


def add_pins(options: Options) -> Options:
    """The `pins` of an unpickled object, which are a plain dict, are kept."""
    if type(options.get("pins")) is dict or ("pins" not in options and is_zarr_copy()):
        return options
    pins = get_filesystem_class("pinch")(**options).create_pickle_options()["pins"]
    # A URL sets `dataset_names` again, and fsspec refuses a list from JSON beside its tuple.
    return {key: value for key, value in options.items() if key != "dataset_names"} | {"pins": pins}


def pin_references(filesystem: Any, options: Options) -> Options:
    """Return the replacements in the `options` of a reference file system that pin its references."""
    inner = filesystem.fss.get("pinch")
    inner = getattr(inner, "sync_fs", inner)  # Later releases of fsspec wrap it.
    if inner is None:
        return {}
    if isinstance(filesystem.references, dict):  # Others are loaded lazily.
        urls = {item[0] for item in filesystem.references.values() if isinstance(item, list) and item}
        inner.mention_paths(url for url in urls if isinstance(url, str) and url.startswith(URL_PREFIX))
    pins, remotes = create_pin_options(inner), options.get("fs")
    if isinstance(remotes, dict) and isinstance(remotes.get("pinch"), dict):
        return {"fs": remotes | {"pinch": remotes["pinch"] | pins}}
    if remotes is not None:  # An instance in `fs` has its own pins.
        return {}
    if filesystem.fss.keys() <= {"pinch", None}:
        return {"remote_options": (options.get("remote_options") or {}) | pins}
    return {"fs": dict(filesystem.fss)}  # The file system of another protocol would refuse the option.
