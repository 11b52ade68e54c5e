"""Write a light-sheet volume with 24 labelled axons as Zarr. Arguments: OUTPUT_DIRECTORY SEED."""

import sys

import numpy as np
import zarr
from scipy import ndimage

SIZE, MARGIN, AXON_COUNT = 1024, 20, 24

generator = np.random.default_rng(int(sys.argv[2]))
volume = generator.integers(0, 64, (SIZE, SIZE, SIZE), "uint8")
seeds = []
for _ in range(AXON_COUNT):
    directions = ndimage.gaussian_filter1d(generator.standard_normal((1200, 3)), 60, axis=0)
    directions += 0.06 * generator.standard_normal(3)
    directions /= np.linalg.norm(directions, axis=1, keepdims=True)
    points = generator.uniform(200, SIZE - 200, 3) + np.cumsum(directions, axis=0)
    seeds.append([*points[0], *directions[0]])
    for z, y, x in points.round().astype(int):
        if min(z, y, x) < MARGIN or max(z, y, x) >= SIZE - MARGIN:
            break
        volume[z - 1 : z + 2, y - 1 : y + 2, x - 1 : x + 2] |= 128
zarr.create_array(f"{sys.argv[1]}/volume.zarr", data=volume, chunks=(64, 64, 64))
np.savetxt(f"{sys.argv[1]}/seeds.csv", seeds, "%.3f", ",", header="z,y,x,dz,dy,dx", comments="")
