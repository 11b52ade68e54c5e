"""Like IBL's mtscomp reader: trial windows from zlib chunks, with an offset index, pread and an LRU cache."""

import functools
import json
import os
import sys
import zlib
from pathlib import Path

import numpy as np
from _features import compute_band_power, print_digest

CHUNK_SAMPLES = 2500
root = Path(sys.argv[1])


class CompressedRecording:
    def __init__(self, path):
        self.offsets = json.loads(path.with_suffix(".ch").read_text())["chunk_offsets"]
        self.descriptor = os.open(path, os.O_RDONLY)
        self.get_chunk = functools.lru_cache(10)(self.read_chunk)

    def read_chunk(self, index):
        start, stop = self.offsets[index : index + 2]
        content = zlib.decompress(os.pread(self.descriptor, stop - start, start))
        return np.frombuffer(content, "int16").reshape(CHUNK_SAMPLES, -1).cumsum(axis=0, dtype="int16")

    def __getitem__(self, samples):
        first, last = samples.start // CHUNK_SAMPLES, (samples.stop - 1) // CHUNK_SAMPLES
        traces = np.concatenate([self.get_chunk(index) for index in range(first, last + 1)])
        return traces[samples.start - first * CHUNK_SAMPLES : samples.stop - first * CHUNK_SAMPLES]


recording = CompressedRecording(root / "compressed/probe00.lf.cbin")
results = []
for time in np.load(root / "compressed/trials.feedback_times.npy"):
    sample = int(time * 2500)
    results.append(compute_band_power(recording[sample - 500 : sample + 1500]))
print_digest(results)
