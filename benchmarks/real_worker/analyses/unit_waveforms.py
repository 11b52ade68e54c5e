"""Templates and amplitude spread of sorted units. Each process maps the probe and takes a unit at a time."""

import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
from study_io import print_digest

CHANNEL_COUNT, BEFORE, AFTER = 384, 20, 40


def describe_unit(directory, spike_times):
    samples = np.memmap(directory / "continuous.dat", np.int16, "r").reshape(-1, CHANNEL_COUNT)
    template, amplitudes = np.zeros((BEFORE + AFTER, CHANNEL_COUNT)), []
    for time in spike_times:
        waveform = samples[time - BEFORE : time + AFTER].astype(np.float32)
        waveform -= np.median(waveform, axis=1, keepdims=True)
        template += waveform
        amplitudes.append(np.ptp(waveform, axis=0).max())
    return np.append(template.min(axis=0) / len(spike_times), np.percentile(amplitudes, [5, 50, 95]))


with ProcessPoolExecutor(4) as pool:
    futures = []
    for directory in sorted(Path(sys.argv[1]).glob("ses-*/probe")):
        times, clusters = np.load(directory / "spike_times.npy"), np.load(directory / "spike_clusters.npy")
        futures += [pool.submit(describe_unit, directory, times[clusters == unit]) for unit in set(clusters)]
    print_digest([future.result() for future in futures])
