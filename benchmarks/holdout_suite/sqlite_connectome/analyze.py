"""Find the strong postsynaptic partners of one cell type, and cluster them by morphology."""

import hashlib
import sqlite3
import sys
from pathlib import Path

import numpy as np
from scipy.cluster.hierarchy import fcluster, linkage
from scipy.spatial import KDTree
from scipy.stats import zscore
from threadpoolctl import threadpool_limits

threadpool_limits(4)
path = Path(sys.argv[1]).resolve() / "connectome.sqlite"
database = sqlite3.connect(f"{path.as_uri()}?mode=ro", uri=True)
partners = database.execute("""
    SELECT target_id FROM connections JOIN neurons ON id = source_id WHERE cell_type = 'PN7'
    GROUP BY target_id ORDER BY SUM(synapse_count) DESC, target_id LIMIT 1200
""").fetchall()
features = []
for partner in partners:
    (blob,) = database.execute("SELECT vertices FROM skeletons WHERE neuron_id = ?", partner).fetchone()
    vertices = np.frombuffer(blob, "<f4").reshape(-1, 3).astype(float)
    cable_length = np.linalg.norm(np.diff(vertices, axis=0), axis=1).sum()
    distances = np.linalg.norm(vertices - vertices[0], axis=1)
    sholl_counts = [np.count_nonzero(np.diff(distances > radius)) for radius in range(20, 200, 20)]
    _, neighbor_indices = KDTree(vertices).query(vertices[::50], k=10)
    neighborhoods = vertices[neighbor_indices]
    spread = np.linalg.svd(neighborhoods - neighborhoods.mean(axis=1, keepdims=True), compute_uv=False)
    linearity = np.mean((spread[:, 0] - spread[:, 1]) / spread.sum(axis=1))
    features.append([cable_length, linearity, *sholl_counts])
labels = fcluster(linkage(zscore(features), "ward"), 8, "maxclust")
print("cluster sizes:", np.bincount(labels)[1:])
print("digest", hashlib.sha256(np.round(features, 6).tobytes() + labels.tobytes()).hexdigest())
