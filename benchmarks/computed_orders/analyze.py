"""Loops whose read order the program computes. Arguments: DIRECTORY LOOP SEED.

Each makes STEP_COUNT steps and prints a digest. DIRECTORY may be pinch://NAME/PATH, for handles.
"""

import array
import contextlib
import csv
import dataclasses
import hashlib
import io
import multiprocessing
import os
import random
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

STEP_COUNT = 500
ROW_BYTES = 770
WINDOW_ROWS = 40
LOOPS = {}


def register_loop(function):
    LOOPS[function.__name__.removeprefix("read_")] = function
    return function


def open_file(name):
    if directory.startswith("pinch://"):
        import fsspec

        return fsspec.open(f"{directory}/{name}").open()
    return open(os.path.join(directory, name), "rb")


def compute_digest(content):
    """Takes about 2 ms."""
    return hashlib.pbkdf2_hmac("sha256", bytes(content), b"", 6000)


def read_window(file, row):
    file.seek((int(row) - WINDOW_ROWS // 2) * ROW_BYTES)
    return compute_digest(file.read(WINDOW_ROWS * ROW_BYTES))


def read_window_by_path(row):
    with open_file("recording.bin") as file:
        return read_window(file, row)


def read_windows(rows):
    with open_file("recording.bin") as file:
        return [read_window(file, row) for row in rows]


def read_files(paths):
    return [compute_digest(Path(path).read_bytes()) for path in paths]


def get_row_count():
    with open_file("recording.bin") as file:
        return file.seek(0, os.SEEK_END) // ROW_BYTES


def draw_rows(count=STEP_COUNT):
    return generator.integers(WINDOW_ROWS, get_row_count() - WINDOW_ROWS, count)


def list_images():
    return sorted(map(str, Path(directory, "images").glob("*/*.png")))


@register_loop
def read_permutation():
    return read_windows((generator.permutation(get_row_count() - 2 * WINDOW_ROWS) + WINDOW_ROWS)[:STEP_COUNT])


@register_loop
def read_sorted_int32():
    return read_windows(np.sort(draw_rows()).astype(np.int32))


@register_loop
def read_seconds():
    times = draw_rows() / 30_000 + 12.5
    return read_windows((time - 12.5) * 30_000 for time in times)


@register_loop
def read_reversed():
    return read_windows(draw_rows(20_000)[::-1][:STEP_COUNT])


@register_loop
def read_matrix_column():
    events = np.column_stack([generator.integers(1, 9, STEP_COUNT), draw_rows(), np.zeros(STEP_COUNT, int)])
    return read_windows(event[1] for event in events)


@register_loop
def read_records():
    spikes = np.zeros(STEP_COUNT, [("channel", "u2"), ("sample", "i8"), ("amplitude", "f4")])
    spikes["sample"] = draw_rows()
    return read_windows(spike["sample"] for spike in spikes)


@register_loop
def read_list():
    return read_windows(draw_rows().tolist())


@register_loop
def read_tuples():
    ranked = sorted((random.random(), row / 30_000) for row in draw_rows().tolist())
    return read_windows(time * 30_000 for _, time in ranked)


@register_loop
def read_dicts():
    trials = [{"type": "left", "sample": row} for row in draw_rows().tolist()]
    return read_windows(trial["sample"] for trial in trials)


@register_loop
def read_objects():
    trial_type = dataclasses.make_dataclass("Trial", ["type", "sample"])
    trials = [trial_type("left", row) for row in draw_rows().tolist()]
    return read_windows(trial.sample for trial in trials)


@register_loop
def read_dict_values():
    onsets = {f"trial-{index}": row for index, row in enumerate(draw_rows().tolist())}
    return read_windows(onsets.values())


@register_loop
def read_subset():
    """A shuffled split of a shuffled dataset."""
    split = draw_rows(2 * STEP_COUNT).tolist()
    return read_windows(split[index] for index in generator.permutation(len(split)).tolist()[:STEP_COUNT])


@register_loop
def read_csv_rows():
    rows = list(csv.DictReader(io.StringIO("sample\n" + "\n".join(map(str, draw_rows())))))
    return read_windows(row["sample"] for row in rows)


@register_loop
def read_pandas_join():
    import pandas as pd

    trials = pd.DataFrame({"onset": draw_rows(2000) / 30_000, "stimulus": generator.integers(0, 50, 2000)})
    stimuli = pd.DataFrame({"stimulus": range(50), "contrast": generator.random(50)})
    selected = trials.merge(stimuli).sort_values("contrast", kind="stable").head(STEP_COUNT)
    return read_windows(trial.onset * 30_000 for trial in selected.itertuples())


@register_loop
def read_raw_array():
    """Stored without a NumPy header, as other languages' arrays are."""
    return read_windows(array.array("d", draw_rows().tolist()))


@register_loop
def read_indirect():
    rows, order = np.sort(draw_rows(50_000)), generator.permutation(50_000)
    return read_windows(rows[index] for index in order[:STEP_COUNT])


@register_loop
def read_short_loops():
    rows = np.sort(draw_rows(50_000))
    return [read_windows(np.sort(generator.choice(rows, STEP_COUNT // 10))) for _ in range(10)]


@register_loop
def read_mapped():
    recording = np.memmap(f"{directory}/recording.bin", np.int16, "r").reshape(-1, ROW_BYTES // 2)
    return [compute_digest(recording[row - 20 : row + 20].copy()) for row in draw_rows()]


@register_loop
def read_channels():
    with open_file("channels.bin") as file:
        channel_bytes = file.seek(0, os.SEEK_END) // 4
        digests = []
        for sample in generator.integers(0, channel_bytes // 2 - 5000, STEP_COUNT // 4):
            for channel in range(4):
                file.seek(channel * channel_bytes + 2 * sample)
                digests.append(compute_digest(file.read(10_000)))
        return digests


@register_loop
def read_compressed_blocks():
    with open_file("blocks.index") as file:
        content = file.read()
    digests = []
    with open_file("blocks.bin") as file:
        for index in generator.integers(0, len(content) // 8 - 1, STEP_COUNT).tolist():
            start, stop = (int.from_bytes(content[8 * entry :][:8]) for entry in (index, index + 1))
            file.seek(start)
            digests.append(compute_digest(file.read(stop - start)))
    return digests


@register_loop
def read_thread_pool():
    with ThreadPoolExecutor(8) as pool:
        return list(pool.map(read_window_by_path, rows := draw_rows().tolist())) + rows


@register_loop
def read_process_pool():
    with multiprocessing.get_context("fork").Pool(4) as pool:
        return pool.map(read_window_by_path, draw_rows().tolist(), chunksize=16)


@register_loop
def read_hdf5_rows():
    import h5py

    with open_file("session.h5") as source, h5py.File(source) as file:
        rows = file["rows"]
        return [compute_digest(rows[index]) for index in generator.permutation(len(rows))[:STEP_COUNT]]


@register_loop
def read_hdf5_tiles():
    import h5py

    with open_file("session.h5") as source, h5py.File(source) as file:
        tiles = file["tiles"]
        ys, xs = (generator.integers(0, length - 32, STEP_COUNT) for length in tiles.shape)
        return [compute_digest(tiles[y : y + 32, x : x + 32]) for y, x in zip(ys, xs, strict=True)]


@register_loop
def read_sessions():
    """The samples of several files, numbered consecutively."""
    import h5py

    with contextlib.ExitStack() as stack:
        paths = sorted(Path(directory).glob("sessions/*.h5"))
        arrays = [stack.enter_context(h5py.File(path))["rows"] for path in paths]
        starts = np.cumsum([0, *map(len, arrays)])
        digests = []
        for index in generator.permutation(starts[-1])[:STEP_COUNT]:
            rank = starts.searchsorted(index, "right") - 1
            digests.append(compute_digest(arrays[rank][index - starts[rank]]))
        return digests


@register_loop
def read_zarr_boxes():
    import zarr

    volume = zarr.open_array(f"{directory}/volume.zarr", mode="r")
    corners = generator.integers(0, np.array(volume.shape) - 8, (STEP_COUNT, 3))
    return [compute_digest(volume[z : z + 4, y : y + 8, x : x + 8]) for z, y, x in corners]


@register_loop
def read_files_by_rank():
    paths = list_images()
    return read_files(paths[index] for index in generator.permutation(len(paths))[:STEP_COUNT])


@register_loop
def read_files_by_number():
    numbers = generator.permutation(len(os.listdir(f"{directory}/cells")))[:STEP_COUNT]
    return read_files(f"{directory}/cells/cell_{number}.npy" for number in numbers)


@register_loop
def read_files_by_name():
    return read_files(random.sample(list_images(), STEP_COUNT))


@register_loop
def read_path_objects():
    samples = [(Path(path), len(path)) for path in random.sample(list_images(), STEP_COUNT)]
    return read_files(path for path, _ in samples)


@register_loop
def read_directories():
    names = random.sample(sorted(os.listdir(f"{directory}/trials")), STEP_COUNT // 2)
    return read_files(f"{directory}/trials/{name}/{part}.dat" for name in names for part in ("lfp", "spikes"))


@register_loop
def read_large_process():
    """Beside BALLAST_GB of other data."""
    ballast = [np.full(1 << 24, generator.random()) for _ in range(8 * int(os.environ.get("BALLAST_GB", 1)))]
    return [*read_windows(draw_rows()), len(ballast)]


@register_loop
def read_unpredictable():
    row_count = get_row_count()
    return read_windows(random.randrange(WINDOW_ROWS, row_count - WINDOW_ROWS) for _ in range(STEP_COUNT))


if __name__ == "__main__":
    directory, loop_name, seed = sys.argv[1], sys.argv[2], int(sys.argv[3])
    generator = np.random.default_rng(seed)
    random.seed(seed)
    print(hashlib.sha256(repr(LOOPS[loop_name]()).encode()).hexdigest())
