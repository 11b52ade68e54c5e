"""Reads in the cells of an IPython kernel, which has a running event loop and replaces standard error."""

import sys

from jupyter_client.manager import KernelManager

LOCAL_DIRECTORY, REFERENCE = sys.argv[1:3]
CELLS = [
    f"import h5py, pinch, zarr; dataset = pinch.open({REFERENCE!r}); local = {LOCAL_DIRECTORY!r}",
    "array = zarr.open(dataset.get_store('format3.zarr'))['sharded']",
    "assert (array[:] == zarr.open(local + '/format3.zarr', mode='r')['sharded'][:]).all()",
    "assert (h5py.File(dataset.open('signal.h5'))['raw'][:] == h5py.File(local + '/signal.h5')['raw']).all()",
]

manager = KernelManager(transport="ipc", ip="kernel")
manager.start_kernel()
client = manager.blocking_client()
client.start_channels()
client.wait_for_ready()
print(*(client.execute_interactive(cell)["content"]["status"] for cell in CELLS))
client.stop_channels()
manager.shutdown_kernel()
