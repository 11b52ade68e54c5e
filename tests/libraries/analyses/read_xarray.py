import dask
import distributed
import xarray
from comparison import compare_results


def reduce_zarr_store(source):
    return xarray.open_zarr(source.get_store("power.zarr")).power.std("time").values


def reduce_netcdf_files(source):
    files = [source.get_file(f"power-{day}.nc") for day in range(3)]
    with xarray.open_mfdataset(files, engine="h5netcdf", chunks={"time": 10_000}) as dataset:
        return dataset.power.mean("time").values


def open_urls(source):
    return [
        xarray.open_dataset(source.get_url("power-1.nc"), engine="h5netcdf").power.values,
        xarray.open_dataset(source.get_url("power.zarr"), engine="zarr").power.values,
    ]


def compare_reductions():
    compare_results(reduce_zarr_store)
    compare_results(reduce_netcdf_files)


if __name__ == "__main__":
    # The workers start before this process opens the dataset, as they do in a notebook.
    options = {"n_workers": 2, "threads_per_worker": 2, "dashboard_address": None, "host": "127.0.0.1"}
    with distributed.Client(**options):
        compare_reductions()
    compare_reductions()
    context = dask.multiprocessing.get_context()
    with context.Pool(2) as pool, dask.config.set(scheduler="processes", pool=pool):
        compare_reductions()
    compare_results(open_urls, ["mount", "url"])
