"""Like nnU-Net's loader: random patches of a Zarr volume, of which a third are centered on labeled cells."""

import json
import sys
from pathlib import Path

import numpy as np
import zarr
from _features import compute_image_features, print_digest

PATCH_SHAPE, BATCH_SIZE = np.array([40, 56, 56]), 6
root = Path(sys.argv[1])


def generate_batches(volume, cells, rng):
    upper_bound = volume.shape - PATCH_SHAPE
    while True:
        patches = []
        for index in range(BATCH_SIZE):
            if index >= BATCH_SIZE * 2 // 3:
                corner = np.clip(cells[rng.integers(len(cells))] - PATCH_SHAPE // 2, 0, upper_bound)
            else:
                corner = rng.integers(0, upper_bound + 1)
            patches.append(volume[tuple(map(slice, corner, corner + PATCH_SHAPE))])
        yield np.stack(patches)


volume = zarr.open_array(root / "lightsheet/brain.zarr", mode="r")
cells = json.loads((root / "lightsheet/cells.json").read_text())
centers = np.array([[cell[axis] for axis in "zyx"] for cell in cells])
batches = generate_batches(volume, centers, np.random.default_rng(0))
results = []
for _ in range(16):
    results.extend(compute_image_features(patch, 18) for patch in next(batches))
print_digest(results)
