"""Like CaImAn's local correlation movie: a process pool loads overlapping frame ranges of TIFF files."""

import multiprocessing
import sys
from pathlib import Path

import numpy as np
import tifffile
from _features import print_digest


def compute_correlation_image(task):
    path, frames = task
    movie = tifffile.imread(path, key=frames).astype("float32")
    movie -= movie.mean(axis=0)
    movie /= movie.std(axis=0)
    shifts = [(0, 1), (1, 0), (1, 1), (1, -1)]
    return sum((movie * np.roll(movie, shift, (1, 2))).mean(axis=0) for shift in shifts).mean(axis=0)


tasks = []
for path in sorted(Path(sys.argv[1], "ophys/raw").glob("*.tif")):
    with tifffile.TiffFile(path) as file:
        frame_count = len(file.pages)
    tasks += [(path, range(start, start + 30)) for start in range(0, frame_count - 30, 10)]
with multiprocessing.Pool(2) as pool:
    print_digest(pool.map(compute_correlation_image, tasks))
