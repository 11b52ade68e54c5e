"""Dask, as in dask-image's filters: map_overlap on a region of a Zarr volume, with two threads."""

import sys
from pathlib import Path

import dask.array as da
import numpy as np
from _features import compute_image_features, print_digest

root = Path(sys.argv[1])


def measure_block(block):
    return compute_image_features(block, 2).sum().reshape(1, 1, 1)


region = da.from_zarr(root / "lightsheet/brain.zarr")[:, 192:768, 256:768]
responses = region.map_overlap(
    measure_block,
    depth=(0, 4, 4),
    boundary="none",
    trim=False,
    chunks=(1, 1, 1),
    meta=np.empty((0, 0, 0), "float32"),
)
print_digest(responses.compute(scheduler="threads", num_workers=2).ravel())
