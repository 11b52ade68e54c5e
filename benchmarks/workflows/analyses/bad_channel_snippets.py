"""Like ibl-neuropixel's detection of bad channels: snippets at evenly spaced times of a mapped recording."""

import sys
from pathlib import Path

import numpy as np
from _features import print_digest
from scipy import signal

root = Path(sys.argv[1])
recording = np.memmap(root / "ephys/M041_g0/M041_g0_t0.imec0.ap.bin", "int16", "r").reshape(-1, 385)
rate, duration = 30_000, 0.06
highpass = signal.butter(3, 300, "highpass", fs=rate, output="sos")
results = []
for start in np.linspace(0, len(recording) / rate - duration, 20):
    snippet = recording[int(start * rate) : int((start + duration) * rate), :384].T.astype("float32")
    _, spectrum = signal.welch(snippet, rate)
    filtered = signal.sosfiltfilt(highpass, snippet)
    reference = np.median(filtered, axis=0)
    results.append([spectrum[:, -25:].mean(axis=1), filtered @ reference / (reference @ reference)])
print_digest(results)
