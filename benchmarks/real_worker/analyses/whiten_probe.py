"""Spatial whitening of a mapped probe on 4 threads: one pass for the covariance, and one to apply it."""

import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from study_io import print_digest

BATCH_LENGTH = 8192
samples = np.memmap(f"{sys.argv[1]}/{sys.argv[2]}/probe/continuous.dat", np.int16, "r").reshape(-1, 384)
starts = range(0, len(samples), BATCH_LENGTH)


def load_batch(start):
    batch = samples[start : start + BATCH_LENGTH].astype(np.float32)
    batch -= np.median(batch, axis=1, keepdims=True)
    return batch - batch.mean(axis=0)


def compute_covariance(start):
    batch = load_batch(start)
    return batch.T @ batch


def compute_kurtosis(start):
    return np.square(np.square(load_batch(start) @ whitening)).mean(axis=0)


with ThreadPoolExecutor(4) as pool:
    eigenvalues, eigenvectors = np.linalg.eigh(sum(pool.map(compute_covariance, starts)) / len(samples))
    whitening = (eigenvectors / np.sqrt(eigenvalues + 1e-3)) @ eigenvectors.T
    print_digest(list(pool.map(compute_kurtosis, starts)))
