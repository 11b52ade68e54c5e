"""Adds the run's pins to the pickle and the JSON of an fsspec file system that reads through Pinch.

fsspec serializes only the constructor's arguments. Those of an archive, a cache or a reference file system
may name a dataset as text, which the loader would resolve to the latest version.
"""

import functools
import inspect
from types import SimpleNamespace
from typing import Any

from fsspec import AbstractFileSystem, get_filesystem_class

OUTER_MODULE_NAMES = frozenset(
    f"fsspec.implementations.{name}" for name in ("cached", "dirfs", "libarchive", "reference", "tar", "zip")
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


@functools.cache
def wrap_comparison() -> None:
    """Compare zarr 3's asynchronous wrappers of Pinch by their inner file systems, instead of by address."""
    is_equal, compute_hash = AbstractFileSystem.__eq__, AbstractFileSystem.__hash__

    def get_inner_filesystem(filesystem: Any) -> Any:
        inner = vars(filesystem).get("sync_fs")
        return inner if getattr(inner, "protocol", None) == "pinch" else None

    def is_inner_equal(filesystem: Any, other: Any) -> Any:
        if (inner := get_inner_filesystem(filesystem)) is None:
            return is_equal(filesystem, other)
        return type(other) is type(filesystem) and inner == get_inner_filesystem(other)

    def compute_inner_hash(filesystem: Any) -> Any:
        inner = get_inner_filesystem(filesystem)
        return compute_hash(filesystem) if inner is None else hash(inner)

    AbstractFileSystem.__eq__ = is_inner_equal
    AbstractFileSystem.__hash__ = compute_inner_hash


def create_pinned_arguments(filesystem: Any) -> tuple[tuple[Any, ...], Options] | None:
    """Return the constructor's positional and keyword arguments with pins, or None if it needs none."""
    filesystem_type = type(filesystem)
    if filesystem_type.__module__ not in OUTER_MODULE_NAMES:
        return None
    names = list(inspect.signature(filesystem_type.__init__).parameters)[1:][: len(filesystem.storage_args)]
    options = dict(zip(names, filesystem.storage_args, strict=False)) | filesystem.storage_options
    changes = pin_target(options)
    if filesystem_type.__module__.endswith(".reference"):
        changes |= pin_references(filesystem, options)
    if not changes:
        return None
    options |= changes
    return tuple(map(options.pop, names)), options


def pin_target(options: Options) -> Options:
    """Return the replacements in `options` that pin the file system of `fo` or of `target_protocol`."""
    key = "ref_storage_args" if options.get("ref_storage_args") else "target_options"
    url, target_options = options.get("fo"), options.get(key) or {}
    if options.get("target_protocol") == "pinch":
        return {key: add_pins(target_options)}
    if isinstance(url, str) and url.rpartition("::")[2].startswith(URL_PREFIX):
        return {key: target_options | {"pinch": add_pins(target_options.get("pinch", {}))}}
    if "target_protocol" in target_options and (changes := pin_target(target_options)):
        return {key: target_options | changes}
    return {}


def add_pins(options: Options) -> Options:
    """The `pins` of an unpickled object, which are a plain dict, are kept."""
    if type(options.get("pins")) is dict:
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
    pins, remotes = {"pins": inner.create_pickle_options()["pins"]}, options.get("fs")
    if isinstance(remotes, dict) and isinstance(remotes.get("pinch"), dict):
        return {"fs": remotes | {"pinch": remotes["pinch"] | pins}}
    if remotes is not None:  # An instance in `fs` has its own pins.
        return {}
    if filesystem.fss.keys() <= {"pinch", None}:
        return {"remote_options": (options.get("remote_options") or {}) | pins}
    return {"fs": dict(filesystem.fss)}  # The file system of another protocol would refuse the option.
