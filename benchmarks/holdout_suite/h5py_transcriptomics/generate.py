"""Write single-nucleus RNA counts as a CSR matrix in HDF5, with each nucleus's sample and cell type."""

import sys
from pathlib import Path

import h5py
import numpy as np

output_directory = Path(sys.argv[1])
output_directory.mkdir(parents=True, exist_ok=True)
rng = np.random.default_rng(int(sys.argv[2]))
cell_count, gene_count = 24_000, 20_000
cell_types = rng.choice(5, cell_count, p=[0.4, 0.25, 0.2, 0.1, 0.05])
probabilities = rng.beta(0.5, 2.2, (5, gene_count))
rows = [np.flatnonzero(rng.random(gene_count) < probabilities[index]).astype("i4") for index in cell_types]
row_offsets = np.cumsum([0, *map(len, rows)])
with h5py.File(output_directory / "counts.h5", "w") as file:
    file.create_dataset("X/data", data=rng.geometric(0.5, row_offsets[-1]).astype("f4"), chunks=True)
    file.create_dataset("X/indices", data=np.concatenate(rows), chunks=True)
    file["X/indptr"] = row_offsets
    file["X"].attrs["shape"] = (cell_count, gene_count)
    file["obs/cell_type"] = cell_types
    file["obs/sample"] = np.sort(rng.integers(12, size=cell_count))
