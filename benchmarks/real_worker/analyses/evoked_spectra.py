"""Stimulus-locked LFP spectra over each shank's mean spectrum, from gzip chunks. One shank for each task."""

import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import h5py
import numpy as np
from scipy import fft
from study_io import print_digest

WINDOW = np.hanning(2500).astype(np.float32)[:, None]


def compute_power(segment):
    windows = segment.reshape(-1, len(WINDOW), segment.shape[1]) * WINDOW
    return (np.abs(fft.rfft(windows, axis=1)[:, :200]) ** 2).mean(axis=0)


def analyze_shank(path, first_channel):
    channels = slice(first_channel, first_channel + 32)
    with h5py.File(path) as file:
        samples, onsets = file["acquisition/lfp/data"], file["intervals/stimuli/start_index"][:]
        starts = range(0, len(samples), 25_000)
        baseline = sum(compute_power(samples[start : start + 25_000, channels]) for start in starts)
        evoked = sum(compute_power(samples[onset - 2500 : onset + 2500, channels]) for onset in onsets)
    return (evoked / len(onsets)) / (baseline / len(starts))


with ProcessPoolExecutor(4) as pool:
    futures = [
        pool.submit(analyze_shank, path, first_channel)
        for path in sorted(Path(sys.argv[1]).glob("ses-*/lfp/lfp.h5"))
        for first_channel in range(0, 128, 32)
    ]
    print_digest([future.result() for future in futures])
