"""Write a SQLite database of reconstructed neurons, with their skeletons and connections."""

import sqlite3
import sys
from pathlib import Path

import numpy as np

NEURON_COUNT = 6000

output_directory = Path(sys.argv[1])
output_directory.mkdir(parents=True, exist_ok=True)
rng = np.random.default_rng(int(sys.argv[2]))
database = sqlite3.connect(output_directory / "connectome.sqlite")
database.executescript("""
    CREATE TABLE neurons (id INTEGER PRIMARY KEY, cell_type TEXT);
    CREATE TABLE skeletons (neuron_id INTEGER PRIMARY KEY, vertices BLOB);
    CREATE TABLE connections (source_id INTEGER, target_id INTEGER, synapse_count INTEGER);
""")
for neuron_id in range(NEURON_COUNT):
    steps = rng.standard_normal((100 + int(rng.lognormal(8.9, 0.7)), 3), dtype=np.float32)
    vertices = (rng.uniform(0, 200, 3) + steps.cumsum(axis=0)).astype("<f4")
    database.execute("INSERT INTO neurons VALUES (?, ?)", (neuron_id, f"PN{rng.integers(60)}"))
    database.execute("INSERT INTO skeletons VALUES (?, ?)", (neuron_id, vertices.tobytes()))
connections = np.column_stack([rng.integers(NEURON_COUNT, size=(600_000, 2)), rng.geometric(0.2, 600_000)])
database.executemany("INSERT INTO connections VALUES (?, ?, ?)", connections.tolist())
database.execute("CREATE INDEX connections_by_source ON connections (source_id)")
database.commit()
database.close()
