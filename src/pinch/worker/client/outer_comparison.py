"""Makes an fsspec file system that reads through Pinch equal to its copies that read the same versions.

fsspec compares a token of the constructor's arguments, to which outer_filesystems.py adds pins.
"""

import functools
from importlib import import_module
from typing import Any

from fsspec import AbstractFileSystem, get_filesystem_class
from fsspec.utils import tokenize

from pinch.common.system.import_hook import call_after_import
from pinch.worker.client.outer_filesystems import (
    Options,
    get_inner_filesystem,
    get_named_arguments,
    is_outer_class,
    is_pinch_url,
)

CACHE_MODULE_NAME = "fsspec.implementations.cached"
INNER_OPTION_NAMES = ("fs", "pinch", "ref_storage_args", "remote_options", "target_options")


@functools.cache
def wrap_comparison() -> None:
    """fsspec's caches have a comparison of their own."""
    wrap_class(AbstractFileSystem)
    call_after_import(
        CACHE_MODULE_NAME, lambda: wrap_class(import_module(CACHE_MODULE_NAME).CachingFileSystem)
    )


def wrap_class(filesystem_type: Any) -> None:
    """The results for unrelated file systems are unchanged."""
    is_equal, compute_hash = filesystem_type.__eq__, filesystem_type.__hash__

    def is_inner_equal(filesystem: Any, other: Any) -> Any:
        if (inner := get_wrapped_filesystem(filesystem)) is not None:
            return type(other) is type(filesystem) and inner == get_wrapped_filesystem(other)
        return is_equal(filesystem, other) or (
            type(other) is type(filesystem)
            and reads_through_pinch(filesystem)
            and reads_through_pinch(other)
            and create_comparison_key(filesystem) == create_comparison_key(other)
        )

    def compute_inner_hash(filesystem: Any) -> Any:
        if (inner := get_wrapped_filesystem(filesystem)) is not None:
            return hash(inner)
        return hash(type(filesystem)) if reads_through_pinch(filesystem) else compute_hash(filesystem)

    filesystem_type.__eq__ = is_inner_equal
    filesystem_type.__hash__ = compute_inner_hash


def get_wrapped_filesystem(filesystem: Any) -> Any:
    """Return Pinch's file system in one of zarr 3's asynchronous wrappers, whose token has its address."""
    inner = vars(filesystem).get("sync_fs")
    return inner if getattr(inner, "protocol", None) == "pinch" else None


def reads_through_pinch(filesystem: Any) -> bool:
    if not is_outer_class(type(filesystem)):
        return getattr(filesystem, "protocol", None) == "pinch"
    options = get_named_arguments(filesystem)[1]
    return (
        options.get("target_protocol") == "pinch"
        or is_pinch_url(options.get("fo"))
        or "pinch" in getattr(filesystem, "fss", ())
        or reads_through_pinch(get_inner_filesystem(filesystem))
    )


def create_comparison_key(filesystem: Any) -> tuple[str, Any]:
    """Return a token of the arguments without pins, and a file system that compares the pins."""
    pins: Options = {}
    options = extract_pins(get_named_arguments(filesystem)[1], pins)
    return tokenize(options), get_filesystem_class("pinch")(pins=pins or None, skip_instance_cache=True)


def extract_pins(options: Options, pins: Options) -> Options:
    """Add the pins of `options` and of its inner options to `pins`, and return the other options."""
    result = {}
    for key, value in sorted(options.items(), key=lambda item: str(item[0])):
        if key == "pins":
            pins |= value or {}
        elif key in INNER_OPTION_NAMES and isinstance(value, dict | None):
            if inner_options := extract_pins(value or {}, pins):
                result[key] = inner_options
        elif key != "dataset_names":
            result[key] = value
    return result
