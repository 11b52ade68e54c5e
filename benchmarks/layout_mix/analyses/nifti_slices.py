"""The low-frequency amplitude of a NIfTI series, one slice at a time."""

import sys

import nibabel
import numpy as np
from study_io import print_digest

series = nibabel.load(f"{sys.argv[1]}/bold.nii").dataobj
print_digest([np.abs(np.fft.rfft(series[:, :, index, :]))[..., 1:30].sum(axis=2) for index in range(12, 60)])
