"""The correlations between single voxels of a mapped NIfTI series."""

import sys

import nibabel
import numpy as np
from study_io import print_digest

series = np.asanyarray(nibabel.load(f"{sys.argv[1]}/rest.nii").dataobj)
voxels = np.random.default_rng(1).integers(0, series.shape[:3], (24, 3))
print_digest(np.corrcoef([np.array(series[x, y, z]) for x, y, z in voxels]))
