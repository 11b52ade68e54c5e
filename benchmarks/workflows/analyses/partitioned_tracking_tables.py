"""PyArrow's datasets: three columns of Hive partitions, filtered by mouse and day, for occupancy maps."""

import sys
from pathlib import Path

import numpy as np
import pyarrow
import pyarrow.dataset as ds
from _features import print_digest

pyarrow.set_cpu_count(2)
dataset = ds.dataset(Path(sys.argv[1], "tracking"), partitioning="hive")
results = []
for mouse in [f"m{index:02}" for index in range(12) if index != 7]:
    for days in ([0, 1], [3, 4]):
        selection = (ds.field("mouse") == mouse) & ds.field("day").isin(days)
        table = dataset.to_table(["x", "y", "pupil"], selection)
        x, y, pupil = (column.to_numpy() for column in table.columns)
        is_moving = np.convolve(np.hypot(np.gradient(x), np.gradient(y)), np.ones(15) / 15, "same") > 0.2
        occupancy, _, _ = np.histogram2d(x[is_moving], y[is_moving], 40)
        pupil_sums, _, _ = np.histogram2d(x[is_moving], y[is_moving], 40, weights=pupil[is_moving])
        results.append(pupil_sums / np.maximum(occupancy, 1))
print_digest(results)
