"""Measure the pitch, slope and spectral entropy of each detected call in memory-mapped WAV files."""

import hashlib
import sys
from pathlib import Path

import numpy as np
import pandas as pd
from scipy import signal, stats
from scipy.io import wavfile

features = []
for path in sorted(Path(sys.argv[1]).glob("*.wav")):
    rate_hz, audio = wavfile.read(path, mmap=True)
    for call in pd.read_csv(path.with_suffix(".csv")).itertuples():
        clip = audio[int(call.onset * rate_hz) : int((call.onset + call.duration) * rate_hz)]
        frequencies, times, power = signal.spectrogram(clip, rate_hz, "hann", 512, 384)
        contour = frequencies[power.argmax(axis=0)]
        features.append([contour.mean(), np.polyfit(times, contour, 1)[0], stats.entropy(power.mean(axis=1))])
print(len(features), "calls, mean features", np.mean(features, axis=0))
print("digest", hashlib.sha256(np.round(features, 4).tobytes()).hexdigest())
