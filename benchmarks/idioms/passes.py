"""Idioms that read one file in passes of unequal density. Usage: python passes.py DATA_DIRECTORY IDIOM

They use the dataset and the conventions of analyze.py, and are frozen too.
"""

import itertools
import multiprocessing
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.idioms.analyze import (
    CHANNELS,
    FRAME_BYTES,
    RECORDING,
    list_planes,
    map_recording,
    process_block,
    totals,
)


def noise_then_filter(root):
    """Sorted random segments of a recording give its noise level. A scan in small reads follows."""
    sample_count = 600_000
    with open(root / RECORDING, "rb") as file:
        for start in np.sort(np.random.default_rng(21).integers(0, sample_count - 300, 240)):
            file.seek(start * CHANNELS * 2)
            process_block(np.frombuffer(file.read(300 * CHANNELS * 2), "int16"), 6)
        file.seek(0)
        for _ in range(sample_count // 500):
            process_block(np.frombuffer(file.read(500 * CHANNELS * 2), "int16"), 4)


def preview_then_mapped_scan(root):
    """Every 12th frame of two mapped movies gives a mean image, and then all their frames are read."""
    movies = [np.memmap(path, "int16", "r").reshape(-1, 256, 256) for path in list_planes(root)[:2]]
    for step in (12, 1):
        for movie in movies:
            for frame in movie[::step]:
                process_block(frame, 2)


def detect_then_extract(root):
    """A scan of 400 MB selects events by content. Their snippets, a fifth of the bytes, are read next."""
    recording, events = map_recording(root), []
    for start in range(0, 520_000, 4000):
        batch = np.array(recording[start : start + 4000])
        process_block(batch, 14)
        events += (start + 50 + np.flatnonzero(batch[50:-100, 7] > 32_600)).tolist()
    for sample in events:
        process_block(recording[sample - 30 : sample + 52], 3)


def reject_then_average(root):
    """All epochs of a movie are read for rejection, and then those of each condition, without a list."""
    with open(list_planes(root)[0], "rb") as first, open(list_planes(root)[1], "rb") as second:

        def read_epoch(index):
            file = (first, second)[index // 390]
            file.seek(index % 390 * 3 * FRAME_BYTES)
            return process_block(np.frombuffer(file.read(2 * FRAME_BYTES), "int16"), 4)

        conditions = "".join("abc"[read_epoch(index)[0] % 3] for index in range(780))
        for condition in "abc":
            for index, other in enumerate(conditions):
                if other == condition:
                    read_epoch(index)


def process_pixel_patch(task):
    path, pixels = task
    movie = np.memmap(path, "int16", "r").reshape(-1, 256 * 256)
    return process_block(np.array(movie[:, pixels]), 600)


def pool_of_pixel_patches(root):
    """As CaImAn: three processes each map a movie, and index the pixels of overlapping patches."""
    indexes = np.arange(256 * 256).reshape(256, 256)
    corners = itertools.product(range(0, 216, 54), range(0, 192, 64))
    tasks = [(list_planes(root)[0], indexes[y : y + 64, x : x + 72].ravel()) for y, x in corners]
    with multiprocessing.Pool(3) as pool:
        totals.extend(pool.map(process_pixel_patch, tasks, chunksize=1))


def process_trace_patch(task):
    rows, columns = task
    traces = np.memmap(Path(sys.argv[1], RECORDING), "int16", "r", shape=(256, 256, 4000))
    return process_block(traces[rows, columns], 280)


def pool_of_trace_patches(root):
    """Three processes slice overlapping patches of a movie that is stored with one row for each pixel."""
    corners = itertools.product(range(0, 220, 36), repeat=2)
    with ProcessPoolExecutor(3) as pool:
        patches = [(slice(y, y + 40), slice(x, x + 40)) for y, x in corners]
        totals.extend(pool.map(process_trace_patch, patches))


PASS_IDIOMS = {
    function.__name__: function
    for function in (
        noise_then_filter,
        preview_then_mapped_scan,
        detect_then_extract,
        reject_then_average,
        pool_of_pixel_patches,
        pool_of_trace_patches,
    )
}

if __name__ == "__main__":
    # Freeing a large block raises malloc's thresholds, so that the FFTs cause no page faults.
    np.empty(16 << 20, "uint8")
    PASS_IDIOMS[sys.argv[2]](Path(sys.argv[1]))
    checksums, sizes = zip(*totals, strict=True)
    print("digest", f"{sum(checksums) % 2**32:08x}-{len(sizes)}-{sum(sizes)}")
