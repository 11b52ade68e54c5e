"""Randomized SVD of mapped calcium traces: four power iterations on 4 threads, each a pass over the cells."""

import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from study_io import print_digest

BATCH_SIZE, RANK = 128, 96
traces = np.load(f"{sys.argv[1]}/ses-01/mesoscope/dff.npy", mmap_mode="r")


def multiply_cells(cells):
    product = np.zeros_like(basis)
    for start in range(0, len(cells), BATCH_SIZE):
        batch = np.array(cells[start : start + BATCH_SIZE])
        batch -= np.median(batch, axis=1, keepdims=True)
        batch /= np.median(np.abs(batch), axis=1, keepdims=True) / 0.6745
        product += batch.T @ (batch @ basis)
    return product


basis = np.random.default_rng(0).standard_normal((traces.shape[1], RANK), np.float32)
with ThreadPoolExecutor(4) as pool:
    for _ in range(4):
        product = sum(pool.map(multiply_cells, np.array_split(traces, 4)))
        eigenvalues, eigenvectors = np.linalg.eigh((product.T @ product).astype(np.float64))
        basis = product @ (eigenvectors / np.sqrt(np.maximum(eigenvalues, 1))).astype(np.float32)
print_digest(eigenvalues)
