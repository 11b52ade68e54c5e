"""Write the gene counts of 60,000 nuclei as a sparse HDF5 matrix, and their annotations as Parquet.

Arguments: OUTPUT_DIRECTORY SEED.
"""

import sys

import h5py
import numpy as np
import pandas as pd

NUCLEUS_COUNT, GENE_COUNT, TYPE_COUNT = 60_000, 20_000, 20

generator = np.random.default_rng(int(sys.argv[2]))
rows = []
for density in np.clip(generator.lognormal(-2.5, 0.4, NUCLEUS_COUNT), 0.01, 0.4):
    indices = np.cumsum(generator.geometric(density, int(GENE_COUNT * density))) - 1
    rows.append(indices[indices < GENE_COUNT].astype("int32"))
gene_counts = np.array([len(row) for row in rows])
barcodes = np.array([f"nucleus-{index}" for index in range(NUCLEUS_COUNT)])
with h5py.File(f"{sys.argv[1]}/counts.h5", "w") as file:
    matrix = file.create_group("matrix")
    matrix["shape"], matrix["barcodes"] = [GENE_COUNT, NUCLEUS_COUNT], barcodes.astype("S")
    matrix["indptr"] = np.r_[0, np.cumsum(gene_counts)]
    matrix.create_dataset("indices", data=np.concatenate(rows), chunks=True)
    matrix.create_dataset(
        "data", data=generator.geometric(0.4, gene_counts.sum()), dtype="int32", chunks=True
    )
frequencies = 1 / np.arange(1, TYPE_COUNT + 1)
annotations = {
    "barcode": barcodes,
    "cell_type": generator.choice(TYPE_COUNT, NUCLEUS_COUNT, p=frequencies / frequencies.sum()),
    "gene_count": gene_counts,
    "mitochondrial_fraction": generator.beta(1.5, 50, NUCLEUS_COUNT),
}
pd.DataFrame(annotations).to_parquet(f"{sys.argv[1]}/annotations.parquet")
