"""Find the marker genes of each cell type in a balanced subsample. Argument: SUBJECT_DIRECTORY."""

import hashlib
import sys

import h5py
import numpy as np
import pandas as pd
from scipy import stats

nuclei = pd.read_parquet(f"{sys.argv[1]}/annotations.parquet")
nuclei = nuclei.query("gene_count > 800 and mitochondrial_fraction < 0.05")
profiles = []
with h5py.File(f"{sys.argv[1]}/counts.h5") as file:
    matrix = file["matrix"]
    barcodes, offsets = pd.Index(matrix["barcodes"].asstr()[:]), matrix["indptr"][:]
    gene_indices, values = matrix["indices"], matrix["data"]
    for _, members in nuclei.groupby("cell_type"):
        selected = np.sort(barcodes.get_indexer(members.sample(80, random_state=0).barcode))
        counts = np.zeros((len(selected), matrix["shape"][0]), "float32")
        for row, index in zip(counts, selected, strict=True):
            start, stop = offsets[index : index + 2]
            row[gene_indices[start:stop]] = values[start:stop]
        profiles.append(np.log1p(counts / counts.sum(axis=1, keepdims=True) * 1e4))
variable_genes = np.argsort(-np.concatenate(profiles).var(axis=0), kind="stable")[:500]
profiles = [profile[:, variable_genes] for profile in profiles]
digest = hashlib.sha256()
for type_index, profile in enumerate(profiles):
    others = np.concatenate(profiles[:type_index] + profiles[type_index + 1 :])
    scores = stats.ranksums(profile, others).statistic
    digest.update(scores.tobytes() + variable_genes[np.argsort(-scores, kind="stable")[:25]].tobytes())
print(digest.hexdigest())
