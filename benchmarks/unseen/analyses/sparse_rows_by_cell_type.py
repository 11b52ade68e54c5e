"""Like backed AnnData on the Allen Brain Cell Atlas: the CSR rows of the cells of one subclass at a time."""

import sys
from pathlib import Path

import h5py
import numpy as np
from _features import print_digest

root = Path(sys.argv[1])
results = []
with h5py.File(root / "transcriptomics/cortex.h5ad") as file:
    row_offsets, subclasses = file["X/indptr"][:], file["obs/subclass/codes"][:]
    values, genes = file["X/data"], file["X/indices"]
    projection = np.random.default_rng(0).standard_normal((32_000, 150), "float32")
    for subclass in range(8):
        for cell in np.flatnonzero(subclasses == subclass):
            row = slice(row_offsets[cell], row_offsets[cell + 1])
            counts = values[row]
            expression = np.bincount(genes[row], np.log1p(counts * 1e4 / counts.sum()), 32_000)
            results.append(expression.astype("float32") @ projection)
print_digest(results)
