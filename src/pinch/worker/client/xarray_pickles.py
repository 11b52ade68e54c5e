"""xarray opens a file object while it unpickles a Dataset, where an error would kill a pool's worker."""

import copyreg
import sys
import threading
from typing import Any


class DeferredFileManager:
    """Stands for xarray's PickleableFileManager, which it creates at its first use."""

    def __init__(self, manager_type: type, state: object) -> None:
        self._arguments = manager_type, state
        self._manager: Any = None
        self._open_lock = threading.Lock()

    def __reduce__(self) -> tuple[Any, ...]:
        return DeferredFileManager, self._arguments

    def __getattr__(self, name: str) -> Any:
        if name.startswith("__"):
            raise AttributeError(name)
        with self._open_lock:
            if self._manager is None:
                manager: Any = object.__new__(self._arguments[0])
                manager.__setstate__(self._arguments[1])
                self._manager = manager
        return getattr(self._manager, name)


def reduce_manager(manager: Any) -> Any:
    if any(type(item).__module__ == "pinch.worker.client.file" for item in getattr(manager, "_args", ())):
        return DeferredFileManager, (type(manager), manager.__getstate__())
    return manager.__reduce_ex__(2)


def register_manager_reducer() -> None:
    module = sys.modules.get("xarray.backends.file_manager")
    if manager_type := getattr(module, "PickleableFileManager", None):
        copyreg.dispatch_table.setdefault(manager_type, reduce_manager)
