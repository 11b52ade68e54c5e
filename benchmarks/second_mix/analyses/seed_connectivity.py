"""Seed correlation maps of widefield dF/F after global signal subtraction (xarray, dask, Zarr)."""

import argparse
from pathlib import Path

import dask
import xarray as xr
from result_digest import print_digest

parser = argparse.ArgumentParser()
parser.add_argument("root", type=Path)
parser.add_argument("--subject", required=True)
parser.add_argument("--seed-mm", type=float, nargs=2, required=True)
parser.add_argument("--seconds", type=float, nargs=2, required=True)
options = parser.parse_args()
dask.config.set(scheduler="threads", num_workers=3)

name = f"sub-{options.subject}"
dataset = xr.open_zarr(options.root / "widefield" / name / f"{name}_task-rest_dff.zarr")
dff = dataset.dff.sel(time=slice(*options.seconds))
x, y = options.seed_mm
seed = dff.sel(x=slice(x - 0.3, x + 0.3), y=slice(y - 0.3, y + 0.3)).mean(("x", "y")).compute()
global_signal = dff.mean(("x", "y")).compute()
correlation = xr.corr(dff - global_signal, seed - global_signal, dim="time").compute()
print_digest(correlation.values)
