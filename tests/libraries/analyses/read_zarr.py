"""Runs under zarr 2 and zarr 3."""

import pickle

import zarr
from comparison import compare_results

STORES = ["format2.zarr"] if zarr.__version__.startswith("2.") else ["format2.zarr", "format3.zarr"]


def read_groups(source):
    results = []
    for name in STORES:
        group = pickle.loads(pickle.dumps(zarr.open(source.get_store(name), mode="r")))
        results.append(dict(group.attrs))
        for array_name, array in sorted(group.arrays()):
            assert (array[60_000:] == 7).all()
            results += [array_name, array[:], array[12_345, 5], array.oindex[[3, 70_000], 1:6]]
            results.append(array.nchunks_initialized)
    return results


def open_in_default_mode(source):
    return zarr.open(source.get_store("format2.zarr"))["chunked"][:]


compare_results(read_groups)
compare_results(open_in_default_mode)
