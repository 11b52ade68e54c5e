"""The mean response of each trial, from thousands of small HDF5 groups in the order of their names."""

import sys

import h5py
from study_io import print_digest

with h5py.File(f"{sys.argv[1]}/trials.h5") as file:
    print_digest([(group.attrs["condition"], group["response"][:].mean()) for group in file.values()])
