import fsspec
import numpy as np
import scipy.io
import tifffile
from comparison import compare_results


def load_arrays(source):
    return [
        np.load(source.get_file("signal.npy")),
        np.load(source.get_file("signal.npz"))["signal"],
        scipy.io.loadmat(source.get_file("signal.mat"))["signal"],
        np.loadtxt(source.get_file("trials.tsv"), skiprows=1, usecols=0, encoding="utf-8"),
    ]


def read_images(source):
    with tifffile.TiffFile(source.get_file("movie.tif")) as movie:
        frames = [len(movie.pages), movie.pages[17].asarray(), movie.asarray()]
    return [*frames, tifffile.imread(source.get_file("tiled.tif"), maxworkers=4)]


def read_archive_member(source):
    with fsspec.open(f"zip://signal.npy::{source.get_url('signal.npz')}") as file:
        return np.load(file)


def map_arrays(source):
    return [
        np.memmap(source.get_file("signal.bin"), "i2", "r")[::97],
        np.memmap(source.get_file("signal.bin"), "i2", "c", offset=100_002)[::97],
        np.load(source.get_file("signal.npy"), mmap_mode="r")[40_000:41_000],
        np.fromfile(source.get_file("signal.bin"), "i2"),
        tifffile.memmap(source.get_file("movie.tif"), mode="r")[:, 5, 5],
    ]


compare_results(load_arrays)
compare_results(read_images)
compare_results(read_archive_member, ["mount", "url"])
compare_results(map_arrays, ["mount"])
