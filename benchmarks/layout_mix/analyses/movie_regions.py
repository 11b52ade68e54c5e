"""The spectra of random regions of a Zarr 2 movie. The second argument is the seed."""

import sys

import numpy as np
import zarr
from study_io import print_digest

movie = zarr.open_array(f"{sys.argv[1]}/movie.zarr", mode="r")
corners = np.random.default_rng(int(sys.argv[2])).integers(0, 512 - 24, (30, 2))
regions = (movie[:, y : y + 24, x : x + 24] for y, x in corners)
print_digest([np.abs(np.fft.rfft(region, axis=0)).mean(axis=(1, 2)) for region in regions])
