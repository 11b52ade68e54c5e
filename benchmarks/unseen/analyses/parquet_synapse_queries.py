"""PyArrow, as on FlyWire's synapse table: a filtered read of four Parquet columns for each neuron."""

import sys
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
from _features import print_digest

root = Path(sys.argv[1])
results = []
for neuron in np.load(root / "connectome/proofread_ids.npy")[:130]:
    synapses = pq.read_table(
        root / "connectome/synapses.parquet",
        columns=["x", "y", "z", "size"],
        filters=[("pre_id", "=", neuron)],
    )
    positions = np.column_stack([synapses[axis].to_numpy() for axis in "xyz"])
    nearest_distances = [
        np.partition(np.linalg.norm(positions - position, axis=1), 1)[1] for position in positions[::24]
    ]
    results.append([np.median(nearest_distances), synapses["size"].to_numpy().mean()])
print_digest(results)
