"""Trace 10 axons from their seeds, by following the ridge of the intensity. Argument: SUBJECT_DIRECTORY."""

import hashlib
import sys

import numpy as np
import zarr
from scipy import ndimage

RADIUS, STEP_LENGTH, MAX_STEP_COUNT, MIN_INTENSITY = 16, 12, 100, 45

volume = zarr.open_array(f"{sys.argv[1]}/volume.zarr", mode="r")
offsets = np.indices((2 * RADIUS,) * 3).reshape(3, -1).T - RADIUS
offsets = offsets[abs(np.linalg.norm(offsets, axis=1) - STEP_LENGTH) < 1]
digest = hashlib.sha256()
for seed in np.loadtxt(f"{sys.argv[1]}/seeds.csv", delimiter=",", skiprows=1, max_rows=10):
    position, direction = seed[:3].round().astype(int), seed[3:]
    for _ in range(MAX_STEP_COUNT):
        if position.min() < RADIUS or (position + RADIUS > volume.shape).any():
            break
        cube = volume[tuple(slice(center - RADIUS, center + RADIUS) for center in position)]
        smoothed = ndimage.gaussian_filter(cube.astype("float32"), 1.5)
        candidates = offsets[(offsets * direction).sum(axis=1) > 0.5 * STEP_LENGTH]
        intensities = smoothed[tuple((candidates + RADIUS).T)]
        if intensities.max() < MIN_INTENSITY:
            break
        step = candidates[intensities.argmax()]
        position, direction = position + step, step / np.linalg.norm(step)
        digest.update(position.tobytes() + intensities.max().tobytes())
print(digest.hexdigest())
