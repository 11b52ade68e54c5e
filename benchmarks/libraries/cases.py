"""Usage: cases.py CASE INTERFACE LOCAL_DIRECTORY REFERENCE prints the times of two passes."""

import hashlib
import json
import pickle
import random
import sys
import time
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, NamedTuple

import fsspec
import h5py
import numpy as np
import pandas as pd
import pynwb
import tifffile
import zarr

from benchmarks.libraries.sources import create_source

MIB = 1 << 20
ALL_INTERFACES = ("mount", "handle", "url")
HDF5_INTERFACES = (*ALL_INTERFACES, "remfile")
PATH_INTERFACES = ("mount", "url")


def create_signal(*shape: int) -> np.ndarray:
    return np.random.default_rng(0).integers(-500, 500, shape, np.int16)


def open_binary(source: Any, path: str) -> Any:
    file = source.get_file(path)
    return open(file, "rb") if isinstance(file, str) else file


def write_tree(directory: Path) -> None:
    for subject in range(40):
        (frames := directory / f"sub-{subject:02}" / "frames").mkdir(parents=True)
        (frames.parent / "events.tsv").write_text("onset\n")
        for index in range(500):
            (frames / f"{index:04}.bin").write_bytes(random.randbytes(3000))


def write_array(directory: Path) -> None:
    np.save(directory / "signal.npy", create_signal(128 * MIB))


def write_table(directory: Path) -> None:
    pd.DataFrame(create_signal(300_000, 8)).to_csv(directory / "table.csv")


def write_session(directory: Path) -> None:
    session = pynwb.NWBFile("", "session", datetime.now(UTC))
    for index in range(500):
        data = create_signal(50_000)
        session.add_acquisition(pynwb.TimeSeries(name=f"series-{index}", data=data, unit="V", rate=1.0))
    with pynwb.NWBHDF5IO(directory / "session.nwb", "w") as io:
        io.write(session)


def write_hdf5(directory: Path) -> None:
    with h5py.File(directory / "signal.h5", "w") as file:
        file.create_dataset("signal", data=create_signal(MIB, 64), chunks=(8192, 16), compression="lzf")


def write_zarr(directory: Path) -> None:
    for name, options in (("chunked", {"zarr_format": 2}), ("sharded", {"shards": (1 << 17, 64)})):
        zarr.create_array(directory / name, data=create_signal(MIB, 64), chunks=(1024, 16), **options)


def write_large_zarr(directory: Path) -> None:
    zarr.create_array(directory / "chunked", data=create_signal(MIB, 64), chunks=(256, 8), compressors=None)


def write_movie(directory: Path) -> None:
    tifffile.imwrite(directory / "movie.tif", create_signal(2000, 128, 256))


def find_files(source: Any) -> Any:
    filesystem, root = fsspec.url_to_fs(source.get_url(""))
    return [path.removeprefix(root) for path in filesystem.find(root)]


def glob_files(source: Any) -> Any:
    filesystem, root = fsspec.url_to_fs(source.get_url(""))
    return len(filesystem.glob(f"{root}/sub-*/events.tsv")), len(filesystem.glob(f"{root}/**/000?.bin"))


def list_sampled_files(count: int) -> list[str]:
    indexes = random.Random(0).sample(range(20_000), count)
    return [f"sub-{index // 500:02}/frames/{index % 500:04}.bin" for index in indexes]


def open_small_files(source: Any) -> Any:
    paths = (f"sub-{index // 500:02}/frames/{index % 500:04}.bin" for index in range(5000))
    return [open_binary(source, path).read() for path in paths]


def cat_small_files(source: Any) -> Any:
    filesystem, root = fsspec.url_to_fs(source.get_url(""))
    return list(filesystem.cat([f"{root}/{path}" for path in list_sampled_files(500)]).values())


def cat_ranges(source: Any) -> Any:
    filesystem, path = fsspec.url_to_fs(source.get_url("signal.npy"))
    starts = random.Random(0).sample(range(255 * MIB), 500)
    return filesystem.cat_ranges([path] * len(starts), starts, [start + 4096 for start in starts])


def read_tiny_records(source: Any) -> Any:
    file = open_binary(source, "signal.npy")
    return b"".join(file.read(16) for _ in range(300_000))


def iterate_lines(source: Any) -> Any:
    return sum(1 for _ in open_binary(source, "table.csv"))


def read_csv(source: Any) -> Any:
    return pd.read_csv(source.get_file("table.csv")).to_numpy()


def load_array(source: Any) -> Any:
    return np.load(source.get_file("signal.npy"))


def open_session(source: Any) -> Any:
    with pynwb.NWBHDF5IO(file=h5py.File(source.get_file("session.nwb"))) as io:
        return list(io.read().acquisition)


def slice_hdf5(source: Any) -> Any:
    with h5py.File(source.get_file("signal.h5")) as file:
        return file["signal"][:, 20]


def slice_zarr(source: Any) -> Any:
    return zarr.open(source.get_store("chunked"), mode="r")[:, 20]


def sample_zarr(source: Any) -> Any:
    rows = random.Random(0).sample(range(MIB), 300)
    return zarr.open(source.get_store("chunked"), mode="r").oindex[rows, 20]


def slice_shards(source: Any) -> Any:
    return zarr.open(source.get_store("sharded"), mode="r")[:, 20]


def read_frames(source: Any) -> Any:
    return tifffile.imread(source.get_file("movie.tif"), key=range(0, 2000, 10))


class Case(NamedTuple):
    read: Callable[[Any], Any]
    write: Callable[[Path], None]
    interfaces: tuple[str, ...] = ALL_INTERFACES


CASES = {
    case.read.__name__: case
    for case in (
        Case(find_files, write_tree, PATH_INTERFACES),
        Case(glob_files, write_tree, PATH_INTERFACES),
        Case(open_small_files, write_tree),
        Case(cat_small_files, write_tree, PATH_INTERFACES),
        Case(cat_ranges, write_array, PATH_INTERFACES),
        Case(read_tiny_records, write_array),
        Case(load_array, write_array),
        Case(iterate_lines, write_table),
        Case(read_csv, write_table),
        Case(open_session, write_session, HDF5_INTERFACES),
        Case(slice_hdf5, write_hdf5, HDF5_INTERFACES),
        Case(slice_zarr, write_zarr),
        Case(sample_zarr, write_large_zarr),
        Case(slice_shards, write_zarr),
        Case(read_frames, write_movie),
    )
}


def time_passes(case_name: str, interface: str, local_directory: str, reference: str) -> None:
    source = create_source(interface, local_directory, reference)
    seconds, digests = [], []
    for _ in range(2):
        start_time = time.perf_counter()
        result = CASES[case_name].read(source)
        seconds.append(time.perf_counter() - start_time)
        digests.append(hashlib.sha256(pickle.dumps(result)).hexdigest())
    print(json.dumps({"seconds": seconds, "digests": digests}))


if __name__ == "__main__":
    time_passes(*sys.argv[1:])
