"""Calls a function once a module is imported. Every process of Pinch imports this module."""

import sys
from collections.abc import Callable
from importlib.machinery import ModuleSpec, PathFinder
from types import ModuleType
from typing import Any


class CallbackFinder:
    """Finds the module `module_name` as Python does, and calls `callback` once it has been executed."""

    def __init__(self, module_name: str, callback: Callable[[], None]) -> None:
        self._module_name, self._callback = module_name, callback

    def find_spec(self, name: str, path: Any, target: ModuleType | None = None) -> ModuleSpec | None:
        spec = PathFinder.find_spec(name, path, target) if name == self._module_name else None
        if spec is None or spec.loader is None:  # A namespace package has no loader yet.
            return None
        loader: Any = spec.loader
        execute_module = loader.exec_module

        def execute_and_call(module: ModuleType) -> None:
            execute_module(module)
            if module.__name__ == name:  # A zip file's modules share a loader.
                self._callback()

        loader.exec_module = execute_and_call
        return spec


def call_after_import(module_name: str, callback: Callable[[], None]) -> None:
    if module_name in sys.modules:
        callback()
    else:
        sys.meta_path.insert(0, CallbackFinder(module_name, callback))
