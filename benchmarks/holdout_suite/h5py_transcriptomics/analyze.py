"""Load the nuclei of one cell type from a CSR matrix on disk, and cluster them on their variable genes."""

import hashlib
import sys
from pathlib import Path

import h5py
import numpy as np
from scipy.sparse import csr_array
from sklearn.cluster import KMeans
from sklearn.decomposition import PCA
from sklearn.preprocessing import normalize
from threadpoolctl import threadpool_limits

INHIBITORY_TYPE = 3

threadpool_limits(1)
with h5py.File(Path(sys.argv[1]) / "counts.h5", "r") as file:
    cell_indices = np.flatnonzero(file["obs/cell_type"][:] == INHIBITORY_TYPE)
    row_offsets = file["X/indptr"][:]
    rows = [slice(*row_offsets[index : index + 2]) for index in cell_indices]
    arrays = [
        np.concatenate([dataset[row] for row in rows]) for dataset in (file["X/data"], file["X/indices"])
    ]
    offsets = np.cumsum([0, *np.diff(row_offsets)[cell_indices]], dtype="i4")
    counts = csr_array((*arrays, offsets), shape=(len(rows), file["X"].attrs["shape"][1]))
expression = (normalize(counts, "l1") * 10_000).log1p()
variances = expression.power(2).mean(axis=0) - expression.mean(axis=0) ** 2
components = PCA(30, random_state=0).fit_transform(expression[:, np.argsort(variances)[-2000:]].toarray())
labels = KMeans(8, n_init=300, random_state=0).fit_predict(components)
print("cluster sizes:", np.bincount(labels))
print("digest", hashlib.sha256(labels.tobytes()).hexdigest())
