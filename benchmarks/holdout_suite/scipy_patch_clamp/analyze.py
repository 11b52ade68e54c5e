"""Compare miniature EPSCs before and during a drug, in cells with series resistance under 20 megohms."""

import hashlib
import sys
from pathlib import Path

import numpy as np
import pandas as pd
from scipy import io, signal, stats


def measure_events(sweeps, rate_hz):
    template = -np.exp(-np.arange(0, 0.025, 1 / rate_hz) / 0.005)
    template /= template @ template
    bandpass = signal.butter(2, [1, 2000], "bandpass", fs=rate_hz, output="sos")
    amplitudes = []
    for sweep in sweeps.T:
        score = signal.oaconvolve(signal.sosfiltfilt(bandpass, sweep), template[::-1], "valid")
        threshold = 5 * stats.median_abs_deviation(score, scale="normal")
        peaks, _ = signal.find_peaks(score, threshold, distance=len(template))
        amplitudes.extend(score[peaks])
    return len(amplitudes) * rate_hz / sweeps.size, np.median(amplitudes)


subject_directory = Path(sys.argv[1])
cells = pd.read_csv(subject_directory / "cells.csv").query("series_resistance < 20")
conditions = ["baseline", "drug"]
results = []
for name in cells.file:
    cell = io.loadmat(subject_directory / name, variable_names=["rate_hz", *conditions], squeeze_me=True)
    results.append([measure_events(cell[condition], cell["rate_hz"]) for condition in conditions])
results = np.round(results, 6)
print("p for frequency and amplitude:", stats.wilcoxon(results[:, 0], results[:, 1]).pvalue)
print("digest", hashlib.sha256(results.tobytes()).hexdigest())
