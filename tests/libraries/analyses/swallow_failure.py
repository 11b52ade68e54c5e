"""Reads that are known to turn an I/O error into a wrong result.

Further arguments: the reader, the interface and the stall timeout.
"""

import glob
import os
import sys

from comparison import LOCAL_DIRECTORY, REFERENCE

import pinch
from benchmarks.libraries.sources import create_source


def open_zarr(source, path):
    import zarr

    return zarr.open(source.get_store(path), mode="r")


def read_zarr_chunks(source):
    return open_zarr(source, "format2.zarr")["chunked"][:].sum()


def read_zarr_shards(source):
    return open_zarr(source, "format3.zarr")["sharded"][100:200].sum()


def reduce_with_xarray(source):
    import xarray

    return xarray.open_zarr(source.get_store("power.zarr")).power.mean().values


def read_zarr_attributes(source):
    return dict(open_zarr(source, "annotated.zarr").attrs)


def list_zarr_arrays(source):
    return list(open_zarr(source, "listed.zarr").array_keys())


def read_hdf5_dataset(source):
    import h5py

    return h5py.File(source.get_file("signal.h5"))["raw"][:].sum()


def read_units(source):
    import h5py
    import pynwb

    return pynwb.NWBHDF5IO(file=h5py.File(source.get_file("session-1.nwb"))).read().units


def count_tiff_pages(source):
    import tifffile

    return len(tifffile.TiffFile(source.get_file("pages.tif")).pages)


def search_with_fsspec(source):
    import fsspec

    filesystem, root = fsspec.url_to_fs(source.get_url("listed.zarr"))
    return filesystem.exists(f"{root}/signal/.zarray"), filesystem.find(root)


def check_existence(source):
    return os.path.exists(source.get_file("listed.zarr/signal/.zarray"))


def glob_directory(source):
    return glob.glob(source.get_file("listed.zarr/*/*")), list(os.walk(source.get_file("listed.zarr")))


pinch.open(REFERENCE, stall_timeout=int(sys.argv[5]))
print(globals()[sys.argv[3]](create_source(sys.argv[4], LOCAL_DIRECTORY, REFERENCE)))
