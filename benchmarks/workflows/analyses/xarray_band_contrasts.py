"""xarray, as in Frites' workflows: a frequency band of each subject's netCDF file, and a permutation test."""

import sys
from pathlib import Path

import numpy as np
import xarray as xr
from _features import print_digest

rng = np.random.default_rng(0)
results = []
for path in sorted(Path(sys.argv[1], "power").glob("subject*.nc")):
    with xr.open_dataarray(path, engine="h5netcdf") as power:
        gamma = power.sel(frequency=slice(50, 150)).isel(trial=power["condition"] > 0).mean("frequency")
    values, is_target = np.log(gamma.values), gamma["condition"].values == 2
    maxima = []
    for _ in range(300):
        labels = rng.permutation(is_target)
        first, second = values[labels], values[~labels]
        maxima.append(np.max((first.mean(0) - second.mean(0)) / np.sqrt(first.var(0) + second.var(0))))
    results.append(maxima)
print_digest(results)
