"""Like BrainGlobe's and ClearMap's statistics: the bounding box of each atlas region in a Zarr volume."""

import sys
from pathlib import Path

import numpy as np
import zarr
from _features import print_digest
from scipy import ndimage

root = Path(sys.argv[1], "lightsheet")
volume, annotation = zarr.open_array(root / "brain.zarr", mode="r"), np.load(root / "annotation.npy")
results = []
for label, box in enumerate(ndimage.find_objects(annotation), 1):
    if box is None:
        continue
    mask = np.kron(annotation[box] == label, np.ones((8, 8, 8), bool))
    region = volume[tuple(slice(8 * axis.start, 8 * axis.stop) for axis in box)].astype("float32")
    foreground = ndimage.gaussian_filter(region, 1) - ndimage.uniform_filter(region, 9)
    _, cell_count = ndimage.label((foreground > 2 * foreground.std()) & mask)
    results.append([cell_count, *np.percentile(region[mask], [50, 95])])
print_digest(results)
