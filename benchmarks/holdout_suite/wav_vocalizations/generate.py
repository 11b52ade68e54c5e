"""Write five ultrasonic WAV recordings of a mouse, each with a table of detected calls."""

import sys
from pathlib import Path

import numpy as np
import pandas as pd
from scipy.io import wavfile

RATE_HZ = 250_000

output_directory = Path(sys.argv[1])
output_directory.mkdir(parents=True, exist_ok=True)
rng = np.random.default_rng(int(sys.argv[2]))
for index in range(5):
    audio = rng.integers(-500, 500, 300 * RATE_HZ, dtype="i2")
    onsets = np.cumsum(0.15 + rng.exponential(rng.choice([0.03, 3], 2000, p=[0.9, 0.1])))
    calls = [(onset, rng.uniform(0.04, 0.14)) for onset in onsets[onsets < 299]]
    for onset, duration in calls:
        times = np.arange(0, duration, 1 / RATE_HZ)
        phase = 2 * np.pi * times * (rng.uniform(55e3, 85e3) + rng.normal(0, 4e4) * times)
        start = int(onset * RATE_HZ)
        audio[start : start + len(times)] += (2000 * np.sin(phase)).astype("i2")
    path = output_directory / f"recording{index}.wav"
    wavfile.write(path, RATE_HZ, audio)
    pd.DataFrame(calls, columns=["onset", "duration"]).to_csv(path.with_suffix(".csv"), index=False)
