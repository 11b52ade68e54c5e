"""For each library, an object that refers to a version, and a function that reads its value.

Only a reader imports pinch, through fsspec.
"""

import json
import os
import pickle
import sys
import tempfile
import zipfile
from pathlib import Path

import dask.dataframe
import duckdb
import fsspec
import h5py
import pandas as pd
import xarray
import zarr
from fsspec.implementations.zip import ZipFileSystem


def write_version(directory, value):
    """All versions have the same sizes and modification times."""
    directory.mkdir(exist_ok=True)
    (directory / "value").write_text(str(value))
    with zipfile.ZipFile(directory / "archive.zip", "w") as archive:
        archive.writestr("value", str(value))
    data = xarray.Dataset({"value": ("time", [value] * 4)})
    data.to_zarr(directory / "data.zarr", mode="w", zarr_format=2)
    data.to_netcdf(directory / "data.nc", engine="h5netcdf")
    data.to_pandas().to_parquet(directory / "table.parquet", index=False)
    for path in directory.rglob("*"):
        os.utime(path, ns=(0, 0))
    return directory


class Archive(ZipFileSystem):
    def __init__(self, url):
        super().__init__(url)


def open_dataset(url):
    import pinch

    return pinch.open(url.removeprefix("pinch://"))


def create_references(url):
    return fsspec.filesystem("reference", fo={"value": [f"{url}/value"]}, skip_instance_cache=True)


def create_parquet_references(url):
    directory = Path(tempfile.mkdtemp(".parq", dir="."))
    metadata = {"metadata": {"a/.zarray": {"shape": [1], "chunks": [1]}}, "record_size": 1}
    (directory / ".zmetadata").write_text(json.dumps(metadata))
    (directory / "a").mkdir()
    pd.DataFrame({"path": [f"{url}/value"], "offset": [0], "size": [1]}).to_parquet(
        directory / "a/refs.0.parq"
    )
    return fsspec.filesystem("reference", fo=str(directory), remote_protocol="pinch")


def read_parquet_reference(filesystem):
    filesystem.references.engine = "pyarrow"  # The default is fastparquet.
    return filesystem.cat_file("a/0")


def query_duckdb(path):
    connection = duckdb.connect()
    connection.register_filesystem(fsspec.filesystem("pinch"))
    return connection.sql(f"select max(value) from '{path}'").fetchall()[0][0]


def read_member(filesystem):
    return filesystem.cat_file("value")


def read_json_member(text):
    return read_member(fsspec.AbstractFileSystem.from_json(text))


def read_variable(data):
    return data["value"][0]


LIBRARIES = {
    "dataset": (open_dataset, lambda dataset: dataset.open("value").read()),
    "file": (lambda url: open_dataset(url).open("value"), lambda file: file.peek()),
    "store": (lambda url: zarr.open(open_dataset(url).get_store("data.zarr"), mode="r"), read_variable),
    "get_url": (lambda url: open_dataset(url).get_url("value"), lambda url: fsspec.open(url).open().read()),
    "fsspec.open": (lambda url: fsspec.open(f"{url}/value"), lambda file: file.open().read()),
    "mapper": (fsspec.get_mapper, lambda mapper: mapper["value"]),
    "chain": (lambda url: fsspec.open(f"zip://value::{url}/archive.zip"), lambda file: file.open().read()),
    "subclass": (lambda url: Archive(f"{url}/archive.zip"), read_member),
    "subclass as JSON": (lambda url: Archive(f"{url}/archive.zip").to_json(), read_json_member),
    "references": (create_references, read_member),
    "references as JSON": (lambda url: create_references(url).to_json(), read_json_member),
    "Parquet references": (create_parquet_references, read_parquet_reference),
    "zarr": (lambda url: zarr.open(f"{url}/data.zarr", mode="r"), read_variable),
    "xarray": (lambda url: xarray.open_zarr(f"{url}/data.zarr"), lambda data: data.value.max().compute()),
    "netCDF": (lambda url: xarray.open_dataset(fsspec.open(f"{url}/data.nc").open()), read_variable),
    "h5py": (lambda url: fsspec.open(f"{url}/data.nc"), lambda file: read_variable(h5py.File(file.open()))),
    "pandas": (lambda url: f"{url}/table.parquet", lambda url: read_variable(pd.read_parquet(url))),
    "dask.dataframe": (
        lambda url: dask.dataframe.read_parquet(f"{url}/table.parquet"),
        lambda frame: frame.value.max().compute(),
    ),
    "duckdb": (lambda url: f"{url}/table.parquet", query_duckdb),
}


def create_objects(url):
    return {library: create(url) for library, (create, _) in LIBRARIES.items()}


def read_url(library, url):
    create, read = LIBRARIES[library]
    try:
        return int(read(create(url)))
    except Exception as error:
        return "refused" if "has no version number" in f"{error} {error.__cause__}" else repr(error)


def read_all(objects, urls):
    """Return, by library, the value of its object and the outcome for each of `urls`."""
    with dask.config.set(scheduler="synchronous"):
        return {
            library: [int(read(objects[library])), *(read_url(library, url) for url in urls)]
            for library, (_, read) in LIBRARIES.items()
        }


if __name__ == "__main__":
    print(json.dumps(read_all(*pickle.load(sys.stdin.buffer))))
