"""Like ASHLAR and MIST: register each TIFF tile to its left and upper neighbors, then fuse a preview."""

import functools
import sys
from pathlib import Path

import numpy as np
import tifffile
from _features import estimate_shift, print_digest

root = Path(sys.argv[1], "mosaic")
row_count, column_count, overlap = 10, 12, 128


@functools.lru_cache(16)
def read_tile(row, column):
    return tifffile.imread(root / f"tile_r{row + 1}_c{column + 1}.tif")


results = []
for row, column in np.ndindex(row_count, column_count):
    tile = read_tile(row, column)
    if column:
        results.append(estimate_shift(tile[:, :overlap], read_tile(row, column - 1)[:, -overlap:]))
    if row:
        results.append(estimate_shift(tile[:overlap], read_tile(row - 1, column)[-overlap:]))
preview = np.zeros((row_count * 84, column_count * 84), "float32")
for row, column in np.ndindex(row_count, column_count):
    binned = read_tile(row, column)[:672, :672].reshape(84, 8, 84, 8).mean(axis=(1, 3))
    preview[row * 84 : (row + 1) * 84, column * 84 : (column + 1) * 84] = binned
print_digest([*results, preview])
