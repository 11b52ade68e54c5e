"""Write a Kilosort-style 385-channel binary of 40 s and its spike table. Arguments: OUTPUT_DIRECTORY SEED."""

import sys

import numpy as np

generator = np.random.default_rng(int(sys.argv[2]))
with open(f"{sys.argv[1]}/continuous.dat", "wb") as file:
    for _ in range(40):
        file.write(generator.integers(-200, 200, (30000, 385), "int16").tobytes())
np.save(f"{sys.argv[1]}/spike_times.npy", np.sort(generator.integers(100, 40 * 30000 - 100, 60000)))
np.save(f"{sys.argv[1]}/spike_clusters.npy", generator.integers(0, 100, 60000))
