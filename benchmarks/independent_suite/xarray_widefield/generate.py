"""Write 1,000 trials of widefield imaging as Zarr with xarray. Arguments: OUTPUT_DIRECTORY SEED."""

import sys

import dask.array
import numpy as np
import xarray as xr

TRIAL_COUNT = 1000

generator = np.random.default_rng(int(sys.argv[2]))
frames = dask.array.random.default_rng(int(sys.argv[2])).integers(
    2000, 3000, (TRIAL_COUNT, 40, 128, 128), dtype="uint16", chunks=(1, 10, 128, 128)
)
session = xr.Dataset(
    {"fluorescence": (("trial", "time", "y", "x"), frames)},
    coords={
        "trial": np.arange(TRIAL_COUNT),
        "time": np.arange(-10, 30) / 10,
        "contrast": ("trial", generator.choice([0, 0.06, 0.12, 0.25, 1], TRIAL_COUNT)),
        "is_correct": ("trial", generator.random(TRIAL_COUNT) < 0.7),
        "reaction_seconds": ("trial", generator.lognormal(-0.9, 0.7, TRIAL_COUNT)),
    },
)
session.to_zarr(f"{sys.argv[1]}/widefield.zarr", zarr_format=2, consolidated=True)
