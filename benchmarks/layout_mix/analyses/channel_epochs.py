"""The evoked spectrum of each channel, from HDF5 chunks of one channel."""

import sys

import h5py
import numpy as np
from study_io import print_digest

with h5py.File(f"{sys.argv[1]}/recording.h5") as file:
    signal, onsets = file["signal"], file["onsets"][:]
    spectra = []
    for channel in range(signal.shape[1]):
        epochs = [signal[onset - 1000 : onset + 3000, channel] for onset in onsets]
        spectra.append(np.abs(np.fft.rfft(epochs)).mean(axis=0))
print_digest(spectra)
