"""Count c-Fos positive cells in 3 atlas regions, on 4 threads. Argument: SUBJECT_DIRECTORY."""

import hashlib
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import tifffile
import zarr
from skimage import filters, measure

REGIONS, TILE_SIZE, DOWNSAMPLING = [3, 17, 36], 512, 32


def measure_tile(image, region_mask, threshold, tile_index):
    y, x = tile_index * TILE_SIZE
    smoothed = filters.gaussian(image[y : y + TILE_SIZE, x : x + TILE_SIZE], 2, preserve_range=True)
    cells = measure.regionprops(measure.label(smoothed > threshold))
    centers = np.array([cell.centroid for cell in cells]).reshape(-1, 2) + np.array([y, x])
    return centers[region_mask[tuple((centers // DOWNSAMPLING).astype(int).T)]]


digest = hashlib.sha256()
with ThreadPoolExecutor(4) as pool:
    for path in sorted(Path(sys.argv[1]).glob("section-??.tif")):
        atlas = tifffile.imread(path.with_stem(f"{path.stem}_atlas"))
        threshold = filters.threshold_otsu(tifffile.imread(path, level=2))
        with tifffile.imread(path, aszarr=True, level=0) as store:
            image = zarr.open(store, mode="r")
            for region in REGIONS:
                region_mask = atlas == region
                tile_indices = np.argwhere(
                    measure.block_reduce(region_mask, TILE_SIZE // DOWNSAMPLING, np.any)
                )
                for centers in pool.map(partial(measure_tile, image, region_mask, threshold), tile_indices):
                    digest.update(centers.tobytes())
print(digest.hexdigest())
