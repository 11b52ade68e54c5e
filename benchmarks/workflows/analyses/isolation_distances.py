"""Like the Allen Institute's quality metrics: mapped PC features of spikes of each unit and its neighbors."""

import csv
import sys
from pathlib import Path

import numpy as np
from _features import print_digest

root = Path(sys.argv[1], "sorted")
features = np.load(root / "pc_features.npy", mmap_mode="r")
clusters, peak_channels = np.load(root / "spike_clusters.npy"), np.load(root / "peak_channels.npy")
with (root / "cluster_group.tsv").open() as file:
    units = [int(row["id"]) for row in csv.DictReader(file, delimiter="\t") if row["group"] == "good"]
rng = np.random.default_rng(0)


def sample_features(unit):
    spikes = np.sort(rng.permutation(np.flatnonzero(clusters == unit))[:300])
    return features[spikes, :, :13].reshape(len(spikes), -1)


results = []
for unit in units:
    neighbors = [other for other in np.argsort(np.abs(peak_channels - peak_channels[unit])) if other != unit]
    own, others = sample_features(unit), np.concatenate([sample_features(other) for other in neighbors[:4]])
    offsets = others - own.mean(axis=0)
    distances = np.sort(((offsets @ np.linalg.pinv(np.cov(own.T))) * offsets).sum(axis=1))
    points = np.concatenate([own, others])
    nearest = [np.argsort(((points - point) ** 2).sum(axis=1))[1:5] for point in own]
    results.append([distances[min(len(own), len(others)) - 1], (np.array(nearest) < len(own)).mean()])
print_digest(results)
