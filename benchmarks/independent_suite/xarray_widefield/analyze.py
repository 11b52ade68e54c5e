"""Average the dF/F of each contrast in fast correct trials, on 4 threads. Argument: SUBJECT_DIRECTORY."""

import hashlib
import sys

import dask
import xarray as xr
from scipy import ndimage

dask.config.set(scheduler="threads", num_workers=4)
movies = xr.open_zarr(f"{sys.argv[1]}/widefield.zarr").fluorescence
is_selected = (movies.is_correct & (movies.reaction_seconds < 0.35) & (movies.contrast > 0)).compute()
movies = movies.isel(trial=is_selected).astype("float32")
baseline = movies.sel(time=slice(-1, -0.1)).mean("time")
responses = xr.apply_ufunc(
    ndimage.gaussian_filter,
    movies.sel(time=slice(0, 0.9)) / baseline - 1,
    input_core_dims=[["y", "x"]],
    output_core_dims=[["y", "x"]],
    kwargs={"sigma": 2, "axes": (-2, -1)},
    dask="parallelized",
    output_dtypes=["float32"],
)
maps = responses.assign_coords(contrast=responses.contrast.compute()).groupby("contrast").mean().compute()
print(hashlib.sha256(maps.to_numpy().tobytes()).hexdigest())
