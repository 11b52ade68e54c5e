"""Threshold crossings of high-pass filtered probes. A process pool reads consecutive, overlapping chunks."""

import sys
from multiprocessing import Pool
from pathlib import Path

import numpy as np
from scipy import signal
from study_io import print_digest

CHANNEL_COUNT, CHUNK_LENGTH, MARGIN = 384, 6000, 150
FILTER = signal.butter(4, 300, "highpass", fs=30_000, output="sos").astype(np.float32)


def detect_in_chunk(task):
    path, start = task
    with open(path, "rb") as file:
        file.seek(max(start - MARGIN, 0) * CHANNEL_COUNT * 2)
        raw = np.fromfile(file, np.int16, (CHUNK_LENGTH + 2 * MARGIN) * CHANNEL_COUNT)
    traces = raw.reshape(-1, CHANNEL_COUNT).T.astype(np.float32, order="C")
    traces -= traces.mean(axis=0)
    traces = signal.sosfiltfilt(FILTER, traces)[:, MARGIN:-MARGIN]
    noise = np.median(np.abs(traces[:, ::10]), axis=1, keepdims=True) / 0.6745
    is_below = traces < -5 * noise
    return (is_below[:, 1:] & ~is_below[:, :-1]).sum(axis=1)


tasks = [
    (path, start)
    for path in sorted(Path(sys.argv[1]).glob("ses-*/probe/continuous.dat"))
    for start in range(0, path.stat().st_size // (2 * CHANNEL_COUNT), CHUNK_LENGTH)
]
with Pool(4) as pool:
    print_digest(sum(pool.imap(detect_in_chunk, tasks)))
