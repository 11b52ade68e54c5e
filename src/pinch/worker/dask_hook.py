"""Imported by `import pinch`: installs the hooks of client/dask_graphs.py once `distributed` is imported.

Every process of Pinch imports this module, so it imports little.
"""

from pinch.common.system.import_hook import call_after_import


def install_hooks() -> None:
    from pinch.worker.client.dask_graphs import wrap_dask_methods

    wrap_dask_methods()


call_after_import("distributed", install_hooks)
