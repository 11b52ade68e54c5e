"""Write 4,000 labelled ECoG windows of 128 kB to one chunked HDF5 file. Arguments: OUTPUT_DIRECTORY SEED."""

import sys

import h5py
import numpy as np

generator = np.random.default_rng(int(sys.argv[2]))
with h5py.File(f"{sys.argv[1]}/windows.h5", "w") as file:
    windows = file.create_dataset("windows", (4000, 64, 500), "float32", chunks=(1, 64, 500))
    for start in range(0, 4000, 200):
        windows[start : start + 200] = generator.standard_normal((200, 64, 500), "float32")
    file["labels"] = generator.integers(0, 8, 4000)
