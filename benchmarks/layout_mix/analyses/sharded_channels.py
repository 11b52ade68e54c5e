"""The spectrum of every second channel of a sharded Zarr 3 array, one channel at a time."""

import sys

import numpy as np
import zarr
from study_io import print_digest

signal = zarr.open_array(f"{sys.argv[1]}/signal.zarr", mode="r")
spectra = []
for channel in range(0, signal.shape[1], 2):
    segments = signal[:, channel].reshape(-1, 1000)
    spectra.append(np.abs(np.fft.rfft(segments)).mean(axis=0))
print_digest(spectra)
