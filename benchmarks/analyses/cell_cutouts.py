"""Brightness and shape of the highest-ranked detected cells in a light-sheet volume."""

import argparse

import numpy as np
import zarr
from study_io import load_array, open_study, print_digest

RADIUS = np.array([4, 10, 10])

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("data")
parser.add_argument("--subject", required=True)
parser.add_argument("--cell-count", type=int, required=True)
arguments = parser.parse_args()

features = []
with open_study(arguments.data) as study:
    centers = load_array(study, f"{arguments.subject}/light_sheet/cell_centers.npy")
    volume = zarr.open_array(study.get_store(f"{arguments.subject}/light_sheet/volume.zarr"), mode="r")
    for center in centers[: arguments.cell_count]:
        cutout = volume[tuple(map(slice, np.maximum(center - RADIUS, 0), center + RADIUS))]
        background, threshold = np.percentile(cutout, [10, 70])
        voxels = np.argwhere(cutout >= threshold)
        axis_variances = np.linalg.eigvalsh(np.cov(voxels.T))
        features.append([cutout.mean() - background, len(voxels), *axis_variances])
print_digest(features)
