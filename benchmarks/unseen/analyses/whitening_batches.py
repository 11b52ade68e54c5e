"""Like Kilosort: padded batches of a memmap, every 7th for the whitening matrix and every 5th for power."""

import sys
from pathlib import Path

import numpy as np
from _features import compute_band_power, print_digest

BATCH_SAMPLES, PADDING_SAMPLES = 3972, 61
root = Path(sys.argv[1])


def read_batch(recording, index):
    start = max(0, index * BATCH_SAMPLES - PADDING_SAMPLES)
    batch = recording[start : (index + 1) * BATCH_SAMPLES + PADDING_SAMPLES, :384].astype("float32")
    return batch - batch.mean(axis=1, keepdims=True)


recording = np.memmap(root / "ephys/M041_g0/M041_g0_t0.imec0.ap.bin", "int16", "r").reshape(-1, 385)
batch_count = len(recording) // BATCH_SAMPLES
covariance = np.zeros((384, 384))
for index in range(0, batch_count, 7):
    batch = read_batch(recording, index)
    covariance += batch.T @ batch / len(batch)
eigenvalues, eigenvectors = np.linalg.eigh(covariance)
whitening = (eigenvectors / np.sqrt(eigenvalues + 1e6) @ eigenvectors.T).astype("float32")
results = []
for index in range(0, batch_count, 5):
    results.append(compute_band_power(read_batch(recording, index) @ whitening))
print_digest(results)
