"""Like buzcode's and pynapple's LFP loaders: four channels of a memmap in the intervals of a sleep state."""

import sys
from pathlib import Path

import numpy as np
import pandas as pd
from _features import print_digest
from scipy import fft, signal

rate, channels = 1250, [5, 21, 37, 53]
filters = [signal.butter(3, band, "bandpass", fs=rate, output="sos") for band in ((5, 10), (30, 90))]


def compute_analytic_signal(traces, sections):
    length = traces.shape[1]
    return signal.hilbert(signal.sosfiltfilt(sections, traces), fft.next_fast_len(length))[:, :length]


results = []
for directory in sorted(Path(sys.argv[1]).glob("lfp/rat*/*")):
    lfp, states = np.load(directory / "lfp.npy", mmap_mode="r"), pd.read_csv(directory / "states.csv")
    for state in ("rem", "nrem"):
        for start, stop in states.loc[states["state"] == state, ["start", "stop"]].to_numpy():
            traces = lfp[int(start * rate) : int(stop * rate), channels].T.astype(float)
            theta, gamma = (compute_analytic_signal(traces, sections) for sections in filters)
            results.append(np.abs((np.abs(gamma) * theta / np.abs(theta)).mean(axis=1)))
print_digest(results)
