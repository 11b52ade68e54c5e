"""Imported by `import pinch`: installs the hooks of client/dask_graphs.py once `distributed` is imported.

Every process of Pinch imports this module, so it imports little.
"""

import sys
from importlib.machinery import ModuleSpec, PathFinder
from types import ModuleType
from typing import Any


def install_hooks() -> None:
    from pinch.worker.client.dask_graphs import wrap_dask_methods

    wrap_dask_methods()


class DistributedFinder:
    """Finds the package as Python does, and calls `install_hooks` once it has been executed."""

    def find_spec(self, name: str, path: Any, target: ModuleType | None = None) -> ModuleSpec | None:
        spec = PathFinder.find_spec(name, path, target) if name == "distributed" else None
        if spec is None or spec.loader is None:  # A namespace package has no loader yet.
            return None
        loader: Any = spec.loader
        execute_module = loader.exec_module

        def execute_and_install(module: ModuleType) -> None:
            execute_module(module)
            if module.__name__ == name:  # A zip file's modules share a loader.
                install_hooks()

        loader.exec_module = execute_and_install
        return spec


if "distributed" in sys.modules:
    install_hooks()
else:
    sys.meta_path.insert(0, DistributedFinder())
