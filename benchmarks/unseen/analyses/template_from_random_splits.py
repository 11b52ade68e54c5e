"""Like CaImAn's motion correction: a process pool refines a template on random frame ranges of TIFFs."""

import multiprocessing
import sys
from pathlib import Path

import numpy as np
import tifffile
from _features import compute_image_features, estimate_shift, print_digest

root = Path(sys.argv[1])


def register_split(task):
    path, frame_indices, template = task
    frames = tifffile.imread(path, key=frame_indices)
    shifts = [estimate_shift(frame, template) for frame in frames]
    sharpness = [compute_image_features(frame, 3) for frame in frames]
    return np.hstack([shifts, sharpness]), frames.mean(axis=0, dtype="float32")


rng = np.random.default_rng(0)
results = []
with multiprocessing.get_context("fork").Pool(3) as pool:
    for path in sorted(root.glob("ophys/raw/*.tif")):
        with tifffile.TiffFile(path) as file:
            splits = np.array_split(np.arange(len(file.pages)), 14)
            template = file.asarray(key=slice(0, None, 50)).mean(axis=0, dtype="float32")
        for _ in range(2):
            tasks = [(path, splits[index].tolist(), template) for index in rng.choice(14, 6, replace=False)]
            statistics, mean_images = zip(*pool.map(register_split, tasks), strict=True)
            template = np.median(mean_images, axis=0)
            results.extend(statistics)
print_digest(results)
