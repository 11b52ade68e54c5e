"""Write 6 two-photon TIFF stacks of 200 frames with tifffile. Arguments: OUTPUT_DIRECTORY SEED."""

import sys

import numpy as np
import tifffile

generator = np.random.default_rng(int(sys.argv[2]))
for run in range(6):
    with tifffile.TiffWriter(f"{sys.argv[1]}/run-{run}.tif") as writer:
        for _ in range(200):
            writer.write(generator.integers(0, 4000, (512, 512), "uint16"), metadata=None)
