"""Like BirdSet's and BIRDeep's loaders: open a WAV file for each annotation, and seek to its onset."""

import sys
import wave
from pathlib import Path

import numpy as np
import pandas as pd
from _features import print_digest
from scipy import signal

root = Path(sys.argv[1], "song")


def load_segment(path, onset, offset):
    with wave.open(str(path)) as file:
        rate = file.getframerate()
        file.setpos(int(onset * rate))
        return np.frombuffer(file.readframes(int((offset - onset) * rate)), "int16") / 32768


annotations = pd.read_csv(root / "annotations.csv")
results = []
for _, row in annotations[annotations["label"] != "-"].iterrows():
    samples = load_segment(root / row["file"], row["onset"], row["offset"])
    _, _, spectrogram = signal.spectrogram(samples, nperseg=512, noverlap=384)
    results.append(np.log(spectrogram + 1e-12).mean(axis=1))
print_digest(results)
