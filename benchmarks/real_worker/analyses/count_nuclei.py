"""Nuclei in Zarr tiles, on 4 threads: one pass for a global threshold, and one to label each block."""

import itertools
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import zarr
from scipy import ndimage
from study_io import print_digest

BLOCK_SHAPE = (32, 256, 256)


def list_blocks(tile):
    axes = [
        [slice(start, start + step) for start in range(0, length, step)]
        for length, step in zip(tile.shape, BLOCK_SHAPE, strict=True)
    ]
    return [(tile, region) for region in itertools.product(*axes)]


def compute_histogram(block):
    tile, region = block
    return np.bincount(tile[region].ravel(), minlength=1 << 16)


def count_objects(block):
    tile, region = block
    smoothed = ndimage.uniform_filter(tile[region], (1, 3, 3))
    return ndimage.label(smoothed[::2] > threshold)[1]


tiles = [zarr.open_array(path, mode="r") for path in sorted(Path(sys.argv[1]).glob("ses-*/light_sheet/*"))]
blocks = [block for tile in tiles for block in list_blocks(tile)]
with ThreadPoolExecutor(4) as pool:
    cumulative_counts = sum(pool.map(compute_histogram, blocks)).cumsum()
    threshold = np.searchsorted(cumulative_counts, 0.95 * cumulative_counts[-1])
    print_digest(list(pool.map(count_objects, blocks)))
