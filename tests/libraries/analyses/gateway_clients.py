"""Compares what a library reads through the gateway with the local copy. Usage: CLIENT DIRECTORY URL"""

import os
import sys
from pathlib import Path
from urllib.parse import unquote

import fsspec
import numpy as np

client, directory, url = sys.argv[1:]
local_paths = sorted(
    str(path.relative_to(directory)) for path in Path(directory).rglob("*") if path.is_file()
)


def compare_pynwb():
    import h5py
    import pynwb

    def read_session(file):
        with pynwb.NWBHDF5IO(file=h5py.File(file)) as io:
            session = io.read()
            return session.acquisition["signal"].data[::7].tolist(), session.units["spike_times"][3].tolist()

    with fsspec.open(f"{url}/session-1.nwb") as file:
        assert read_session(file) == read_session(f"{directory}/session-1.nwb")


def compare_remfile():
    import h5py
    import remfile

    with h5py.File(remfile.File(f"{url}/signal.h5")) as remote, h5py.File(f"{directory}/signal.h5") as local:
        for name in ("raw", "gzip"):
            np.testing.assert_array_equal(remote[name], local[name])


def compare_zarr():
    import zarr

    for name in ["format2.zarr"] + ["format3.zarr"] * zarr.__version__.startswith("3"):
        remote, local = (zarr.open_group(f"{root}/{name}", mode="r") for root in (url, directory))
        assert sorted(remote.array_keys()) == sorted(local.array_keys())
        for key, array in local.arrays():
            np.testing.assert_array_equal(remote[key][:], array[:])


def compare_fsspec():
    options = {"headers": {"Accept": "text/html"}} if url.startswith("http") else {}  # A name has `%20`.
    file_system, root = fsspec.url_to_fs(url, **options)
    paths = [unquote(path) if url.startswith("http") else path for path in file_system.find(root)]
    assert sorted(path.removeprefix(f"{root}/") for path in paths) == local_paths
    paths = file_system.glob(f"{root}/trials.parquet/*/*.parquet")
    expected = sorted(path.read_bytes() for path in Path(directory).glob("trials.parquet/*/*.parquet"))
    assert sorted(map(file_system.cat_file, paths)) == expected


def compare_xarray():
    import xarray

    for name, engine in (("power.zarr", "zarr"), ("power-1.nc", "h5netcdf")):
        remote, local = (xarray.open_dataset(f"{root}/{name}", engine=engine) for root in (url, directory))
        xarray.testing.assert_identical(remote.load(), local.load())


def compare_duckdb():
    """Its wheel lacks the httpfs extension, which must not be downloaded, so it reads through s3fs."""
    import duckdb

    settings = {"autoinstall_known_extensions": False, "autoload_known_extensions": False}
    connection = duckdb.connect(config=settings)
    connection.register_filesystem(fsspec.filesystem("s3"))
    for path in ("trials.tsv", "trials.parquet/*/*.parquet"):
        query = "SELECT count(*), max(onset) FROM '{}/{}' GROUP BY condition ORDER BY 2"
        remote, local = (connection.sql(query.format(root, path)).fetchall() for root in (url, directory))
        assert remote == local and len(local) == 2


def compare_boto3():
    import boto3

    service = boto3.resource("s3", endpoint_url=os.environ["AWS_ENDPOINT_URL"])
    bucket = service.Bucket(url.removeprefix("s3://"))
    assert [item.key for item in bucket.objects.page_size(50)] == local_paths
    for path in local_paths[::10]:
        bucket.download_file(path, "copy")
        assert Path("copy").read_bytes() == Path(directory, path).read_bytes()


globals()[f"compare_{client}"]()
