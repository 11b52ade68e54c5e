"""Filter 100 randomly sampled waveforms for each of 40 clusters, as Phy does. Argument: SUBJECT_DIRECTORY."""

import hashlib
import sys

import numpy as np
from scipy import signal

raw = np.memmap(f"{sys.argv[1]}/continuous.dat", "int16", "r").reshape(-1, 385)
times, clusters = (np.load(f"{sys.argv[1]}/spike_{name}.npy") for name in ("times", "clusters"))
generator, digest = np.random.default_rng(0), hashlib.sha256()
sections = signal.butter(3, 300, "high", fs=30000, output="sos")
for cluster in range(40):
    selected = np.sort(generator.choice(times[clusters == cluster], 100, replace=False))
    waveforms = np.stack([raw[time - 40 : time + 42] for time in selected])
    digest.update(np.median(signal.sosfiltfilt(sections, waveforms, axis=1), axis=0).tobytes())
print("digest", digest.hexdigest())
