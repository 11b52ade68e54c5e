"""Segment the postsynaptic density around each high-scoring candidate synapse, and measure its volume."""

import hashlib
import sys
from pathlib import Path

import numpy as np
import pandas as pd
import zarr
from scipy import ndimage
from skimage.filters import threshold_otsu

zarr.config.set({"threading.max_workers": 4})
subject_directory = Path(sys.argv[1])
volume = zarr.open_array(subject_directory / "em.zarr", mode="r")
candidates = pd.read_csv(subject_directory / "candidates.csv").query("score > 0.93")
voxel_counts = []
for z, y, x in candidates[["z", "y", "x"]].itertuples(index=False):
    cutout = volume[z - 8 : z + 8, y - 32 : y + 32, x - 32 : x + 32]
    smoothed = ndimage.gaussian_filter(cutout.astype(np.float32), (1, 2, 2))
    labels, _ = ndimage.label(ndimage.binary_opening(smoothed < threshold_otsu(smoothed)))
    voxel_counts.append(np.bincount(labels.ravel())[1:].max(initial=0))
print(len(voxel_counts), "synapses, median voxel count", np.median(voxel_counts))
print("digest", hashlib.sha256(np.array(voxel_counts).tobytes()).hexdigest())
