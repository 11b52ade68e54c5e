"""Softmax decoder of widefield trials in HDF5: three shuffled epochs, with 4 loader processes."""

import functools
import sys
from multiprocessing import Pool
from pathlib import Path

import h5py
import numpy as np
from scipy import ndimage
from study_io import print_digest

BATCH_SIZE = 16
open_file = functools.cache(h5py.File)


def load_features(path, index):
    trial = open_file(path)["trials"][index].astype(np.float32)
    baseline = trial[:4].mean(axis=0)
    response = ndimage.gaussian_filter(trial / baseline - 1, (0, 1.5, 1.5))
    return response[4:].reshape(12, 16, 8, 16, 8).mean(axis=(2, 4)).ravel()


def load_batch(batch):
    return np.stack([load_features(path, index) for path, index, _ in batch]), [label for *_, label in batch]


examples = []
for path in sorted(Path(sys.argv[1]).glob("ses-*/widefield/trials.h5")):
    with h5py.File(path) as file:
        examples += [(path, index, label) for index, label in enumerate(file["labels"][:])]
generator = np.random.default_rng(int(sys.argv[2]))
weights = np.zeros((12 * 16 * 16, 4), np.float32)
with Pool(4) as pool:
    for _ in range(3):
        shuffled = [examples[index] for index in generator.permutation(len(examples))]
        batches = [shuffled[start : start + BATCH_SIZE] for start in range(0, len(shuffled), BATCH_SIZE)]
        for features, labels in pool.imap(load_batch, batches):
            logits = features @ weights
            errors = np.exp(logits - logits.max(axis=1, keepdims=True))
            errors /= errors.sum(axis=1, keepdims=True)
            errors[np.arange(len(labels)), labels] -= 1
            weights -= 1e-4 * features.T @ errors
print_digest(weights)
