"""A dask scheduler reuses the result of any client's task with the same key.

A key that is derived from the text of a URL is the same for every version.
"""

import gc
import sys
import traceback
import weakref
from typing import Any

import fsspec

from pinch.common.errors import UsageError
from pinch.worker.client.callers import get_module_name
from pinch.worker.ipc.pins import Pins

# The file systems in the tasks of this process's scheduler, by object ID. Instances compare as equal.
_scheduled_filesystems: dict[int, tuple[weakref.ref[object], Pins]] = {}


def add_version_to_xarray_keys() -> None:
    """xarray hashes a path with the result of its `_get_mtime`, which is None for a URL."""
    module: Any = sys.modules.get("xarray.backends.api")
    get_mtime = getattr(module, "_get_mtime", None)
    if get_mtime is None or get_mtime.__module__ == __name__:
        return

    def get_mtime_or_digest(source: object) -> object:
        if not (isinstance(source, str) and "pinch://" in source):
            return get_mtime(source)
        urls = [url for url in source.split("::") if url.startswith("pinch://")]
        references = [url.removeprefix("pinch://").lstrip("/").partition("/")[0] for url in urls]
        return [fsspec.filesystem("pinch").ukey(reference) for reference in references] or get_mtime(source)

    module._get_mtime = get_mtime_or_digest


def check_scheduler_versions(filesystem: object, pins: Pins) -> None:
    """Refuse a graph that a scheduler unpickles while it has tasks of another version of a dataset.

    The scheduler reports the error to the client.
    """
    if "distributed.scheduler" not in sys.modules or not any(
        get_module_name(frame) == "distributed.scheduler" and frame.f_code.co_name == "update_graph"
        for frame, _ in traceback.walk_stack(sys._getframe())
    ):
        return
    if find_version_conflict(pins):
        gc.collect()  # Forgotten tasks can be in reference cycles.
        if conflict := find_version_conflict(pins):
            raise UsageError(
                f"this dask scheduler has tasks of {conflict[0]}, whose results it could reuse for "
                f"{conflict[1]}: release them and restart its workers, or use another scheduler"
            )
    key = id(filesystem)
    _scheduled_filesystems[key] = weakref.ref(filesystem, lambda _: _scheduled_filesystems.pop(key)), pins


def find_version_conflict(pins: Pins) -> tuple[str, str] | None:
    """Return a label in the scheduler's tasks, and the other one that `pins` has for the same reference."""
    for _, scheduled_pins in _scheduled_filesystems.copy().values():
        for reference in pins.keys() & scheduled_pins.keys():
            if pins[reference].label != scheduled_pins[reference].label:
                return scheduled_pins[reference].label, pins[reference].label
    return None
