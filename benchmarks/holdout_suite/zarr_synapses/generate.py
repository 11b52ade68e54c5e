"""Write a sharded Zarr volume of electron microscopy, and a table of candidate synapses."""

import sys
from pathlib import Path

import numpy as np
import pandas as pd
import zarr

output_directory = Path(sys.argv[1])
rng = np.random.default_rng(int(sys.argv[2]))
shape = (192, 2048, 2048)
volume = zarr.create_array(
    output_directory / "em.zarr", shape=shape, dtype="u1", chunks=(32, 64, 64), shards=(64, 512, 512)
)
for z in range(0, shape[0], 64):
    tissue = rng.integers(0, 128, (16, 128, 128), dtype="u1").repeat(16, 2).repeat(16, 1).repeat(4, 0)
    volume[z : z + 64] = tissue + rng.integers(0, 128, tissue.shape, dtype="u1")
candidates = pd.DataFrame(rng.integers(32, np.array(shape) - 32, (4000, 3)), columns=["z", "y", "x"])
candidates["score"] = rng.random(len(candidates))
candidates.to_csv(output_directory / "candidates.csv", index=False)
