"""xarray, as in the AllenSDK's LFP tutorial: select a channel range, and then a time slice for each trial."""

import sys
from pathlib import Path

import xarray as xr
from _features import compute_band_power, print_digest

root = Path(sys.argv[1])
results = []
for path in sorted(root.glob("nwb/*_ecephys.nwb")):
    options = {"engine": "h5netcdf", "phony_dims": "sort"}
    trials = xr.load_dataset(path, group="intervals/trials", **options).to_dataframe()
    with xr.open_dataset(path, group="acquisition/lfp", **options) as dataset:
        lfp = dataset["data"].rename(dict(zip(dataset["data"].dims, ("time", "channel"), strict=True)))
        cortex = lfp.isel(channel=slice(24, 88))
        for onset in trials.query("correct > 0").start_time:
            window = cortex.isel(time=slice(int((onset - 0.5) * 1250), int((onset + 1) * 1250)))
            results.append(compute_band_power(window.values, 3))
print_digest(results)
