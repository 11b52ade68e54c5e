"""Like suite2p's extraction: each plane's binary file in batches, multiplied by cell and neuropil masks."""

import sys
from pathlib import Path

import numpy as np
from _features import print_digest
from scipy import ndimage, sparse

root = Path(sys.argv[1])
rng = np.random.default_rng(0)
pixel_count, cell_count = 256 * 256, 500


def create_masks(size):
    pixels = (rng.integers(0, pixel_count - size, (cell_count, 1)) + np.arange(size)).ravel()
    weights = np.full(len(pixels), 1 / size, "float32")
    offsets = np.arange(cell_count + 1) * size
    return sparse.csr_array((weights, pixels, offsets), (cell_count, pixel_count))


results = []
for path in sorted(root.glob("ophys/suite2p/plane*/data.bin")):
    cell_masks, neuropil_masks, batches = create_masks(120), create_masks(900), []
    with path.open("rb") as file:
        while content := file.read(50 * pixel_count * 2):
            frames = np.frombuffer(content, "int16").reshape(-1, pixel_count).T.astype("float32", order="C")
            batches.append(cell_masks @ frames - 0.7 * (neuropil_masks @ frames))
    traces = np.hstack(batches)
    baseline = ndimage.minimum_filter1d(ndimage.gaussian_filter1d(traces, 10), 300)
    results.append((traces - ndimage.maximum_filter1d(baseline, 300)).std(axis=1))
print_digest(results)
