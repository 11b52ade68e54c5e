"""Ways in which analyses order their reads. Usage: python analyze.py DATA_DIRECTORY IDIOM

Each idiom reads the dataset of generate.py, computes for about 2 s, and prints a digest, which does not
depend on the order in which concurrent reads finish. The idioms are frozen: add others, but change none.
"""

import bisect
import csv
import functools
import itertools
import json
import mmap
import multiprocessing
import random
import sys
import zlib
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np

IDIOMS = {}
CHANNELS = 385
FRAME_BYTES = 256 * 256 * 2
RECORDING = "ephys/M041_g0/M041_g0_t0.imec0.ap.bin"
totals = []


def register_idiom(function):
    IDIOMS[function.__name__] = function
    return function


def process_block(block, transform_count):
    """Checksum all of block, and filter its start with transform_count FFTs of about 0.3 ms each."""
    content = np.ascontiguousarray(block).reshape(-1).view("uint8")
    signal = np.resize(content[:16384], 16384).astype("float64")
    for _ in range(transform_count):
        signal = np.fft.irfft(np.fft.rfft(signal) * 0.999)
    totals.append((zlib.crc32(content) + int(signal.sum()), content.size))
    return totals[-1]


def map_recording(root):
    return np.memmap(root / RECORDING, "int16", "r").reshape(-1, CHANNELS)


def load_sorting(root):
    directory = (root / RECORDING).parent / "kilosort"
    return np.load(directory / "spike_times.npy").astype("int64"), np.load(directory / "spike_clusters.npy")


def list_planes(root):
    return sorted(root.glob("ophys/suite2p/plane*/data.bin"))


def read_table(path):
    with path.open() as file:
        return list(csv.DictReader(file))


# One large flat binary file.


@register_idiom
def waveforms_per_unit(root):
    """A kept memmap; for each unit, a sorted sample of the spikes that a mask selects; 63 kB snippets."""
    recording, (times, clusters), rng = map_recording(root), load_sorting(root), np.random.default_rng(1)
    for unit in np.flatnonzero(np.bincount(clusters) > 900)[:16]:
        for time in np.sort(rng.choice(times[clusters == unit], 70, replace=False)):
            process_block(recording[time - 20 : time + 62], 5)


@register_idiom
def few_spikes_per_unit(root):
    """seek and np.fromfile; a nested loop whose inner sequence has 6 elements."""
    times, clusters = load_sorting(root)
    with open(root / RECORDING, "rb") as file:
        for unit in np.unique(clusters)[:160]:
            unit_times = times[clusters == unit]
            for time in unit_times[np.linspace(0, len(unit_times) - 1, 6).astype(int)]:
                file.seek((time - 20) * CHANNELS * 2)
                process_block(np.fromfile(file, "int16", 82 * CHANNELS), 6)


@register_idiom
def fancy_index_batches(root):
    """A memmap indexed with a matrix of sample numbers, 50 spikes at a time."""
    recording, (times, clusters) = map_recording(root), load_sorting(root)
    selected = times[np.isin(clusters, (3, 40, 77))][:1100]
    for batch in np.array_split(selected, len(selected) // 50):
        for waveform in recording[batch[:, None] + np.arange(-30, 52)]:
            process_block(waveform, 5)


@register_idiom
def reopened_random_chunks(root):
    """A new memmap for each of 200 unsorted chunks of 1.2 MB, as for a whitening matrix."""
    sample_count = (root / RECORDING).stat().st_size // (CHANNELS * 2)
    for start in np.random.default_rng(2).integers(0, sample_count - 1500, 200):
        process_block(
            np.memmap(root / RECORDING, "int16", "r", int(start) * CHANNELS * 2, (1500, CHANNELS)), 27
        )


@register_idiom
def scan_with_margins(root):
    """A link-bound scan of 780 MB in overlapping batches."""
    with open(root / RECORDING, "rb") as file:
        for start in range(200, 970_000, 5000):
            file.seek((start - 100) * CHANNELS * 2)
            process_block(np.frombuffer(file.read(5200 * CHANNELS * 2), "int16"), 18)


def process_chunk(task):
    path, start, stop = task
    return process_block(np.memmap(path, "int16", "r", start * CHANNELS * 2, (stop - start, CHANNELS)), 58)


@register_idiom
def process_pool_chunks(root):
    """Two processes take (path, start, stop) tasks for the chunks that a mask keeps."""
    starts = np.arange(0, 1_200_000, 2000)[np.random.default_rng(3).random(600) < 0.35]
    with ProcessPoolExecutor(2) as pool:
        totals.extend(
            pool.map(process_chunk, [(root / RECORDING, int(start), int(start) + 2000) for start in starts])
        )


# Arrays of several sessions.


@register_idiom
def trials_by_condition(root):
    """For each session, pandas groupby and itertuples; times in seconds; np.load with mmap_mode."""
    import pandas as pd

    for session in sorted(root.glob("lfp/*/*")):
        lfp, trials = np.load(session / "lfp.npy", mmap_mode="r"), pd.read_csv(session / "trials.csv")
        for _, group in trials[trials.correct].groupby("orientation"):
            for trial in group.itertuples():
                start = int((trial.start_time - 0.25) * 1250)
                process_block(lfp[start : start + 1250], 8)


@register_idiom
def epochs_of_variable_length(root):
    """A generator yields epochs from CSV rows, sorted by reaction time, which also sets their length."""

    def iterate_epochs(session):
        lfp = np.load(session / "lfp.npy", mmap_mode="r")
        for row in sorted(read_table(session / "trials.csv"), key=lambda row: float(row["reaction_time"])):
            onset = float(row["start_time"])
            yield lfp[round(onset * 1250) : round((onset + 1 + float(row["reaction_time"])) * 1250)]

    for epoch in itertools.chain.from_iterable(map(iterate_epochs, sorted(root.glob("lfp/rat1[12]/*")))):
        process_block(epoch, 8)


@register_idiom
def session_onset_matrix(root):
    """A matrix of (session index, first sample) rows, visited through a permutation."""
    arrays, rng = (
        [np.load(path, mmap_mode="r") for path in sorted(root.glob("lfp/*/*/lfp.npy"))],
        np.random.default_rng(12),
    )
    rows = np.array(
        [(index, start) for index, lfp in enumerate(arrays) for start in rng.integers(0, len(lfp) - 1000, 80)]
    )
    for index, start in rows[rng.permutation(len(rows))]:
        process_block(arrays[index][start : start + 1000], 9)


@register_idiom
def bootstrap_windows(root):
    """Dense: 25 resamples, with replacement, of the windows of one file that fits in the cache."""
    lfp, rng = np.load(min(root.glob("lfp/rat13/*/lfp.npy")), mmap_mode="r"), np.random.default_rng(4)
    for _ in range(25):
        for window in rng.integers(0, len(lfp) // 500, 120):
            process_block(lfp[window * 500 : (window + 1) * 500], 2)


# HDF5.


@register_idiom
def nwb_event_windows(root):
    """h5py slices of a chunked series around the trials that a mask selects, in two files."""
    import h5py

    for path in sorted(root.glob("nwb/*.nwb")):
        with h5py.File(path) as file:
            trials, series = file["intervals/trials"], file["acquisition/lfp/data"]
            for onset in trials["start_time"][:][trials["correct"][:]]:
                start = int(onset * 1250)
                process_block(series[start - 600 : start + 1900, 32:64], 18)


@register_idiom
def nwb_channel_groups(root):
    """Several strided passes: one column of chunks at a time, in an irregular order of channel groups."""
    import h5py

    with h5py.File(max(root.glob("nwb/*.nwb"))) as file:
        series = file["acquisition/lfp/data"]
        for channel in (48, 0, 80, 32, 16):
            for start in range(0, len(series), 20_000):
                process_block(series[start : start + 20_000, channel : channel + 16], 24)


@register_idiom
def nwb_trial_records(root):
    """A shuffled list of dictionaries, each with an open h5py dataset and a first sample."""
    import h5py

    records = []
    for file in map(h5py.File, sorted(root.glob("nwb/*.nwb"))):
        series = file["acquisition/lfp/data"]
        records += [
            {"series": series, "start": int(onset * 1250)} for onset in file["intervals/trials/start_time"][:]
        ]
    random.Random(11).shuffle(records)
    for record in records[:400]:
        process_block(record["series"][record["start"] : record["start"] + 1500, :16], 15)


@register_idiom
def ragged_units_by_depth(root):
    """A ragged array read through its index, for the good units in order of depth."""
    import h5py

    with h5py.File(min(root.glob("nwb/*.nwb"))) as file:
        units = file["units"]
        bounds = np.r_[0, units["spike_times_index"][:]]
        good = np.flatnonzero(units["isi_violations"][:] < 0.7)
        for unit in good[np.argsort(units["depth"][:][good])]:
            process_block(units["spike_times"][bounds[unit] : bounds[unit + 1]], 9)


@register_idiom
def shuffled_hdf5_groups(root):
    """A shuffled list of group names, with one dataset of unequal size in each group."""
    import h5py

    with h5py.File(root / "reaching/train.h5") as file:
        names = list(file)
        random.Random(5).shuffle(names)
        for name in names[:700]:
            process_block(file[name]["input_features"][:], 8)


# Movies.


@register_idiom
def file_frame_pairs(root):
    """A shuffled list of (path, frame) pairs; the file is opened for each read."""
    pairs = [
        (path, frame) for path in list_planes(root) for frame in range(path.stat().st_size // FRAME_BYTES)
    ]
    random.Random(6).shuffle(pairs)
    for path, frame in pairs[:800]:
        process_block(np.fromfile(path, "int16", FRAME_BYTES // 2, offset=frame * FRAME_BYTES), 7)


@register_idiom
def concatenated_dataset_epochs(root):
    """Two shuffled epochs of global indexes, each mapped to a file by bisection of cumulative lengths."""
    movies = [np.memmap(path, "int16", "r").reshape(-1, 256, 256) for path in list_planes(root)]
    offsets, rng = [0, *itertools.accumulate(map(len, movies))], np.random.default_rng(7)
    training = rng.choice(offsets[-1], 500, replace=False)
    for _ in range(2):
        for position in rng.permutation(len(training)).tolist():
            movie_index = bisect.bisect_right(offsets, training[position]) - 1
            process_block(movies[movie_index][training[position] - offsets[movie_index]], 6)


@register_idiom
def clips_drawn_in_loop(root):
    """A training loop draws each clip's first frame just before it reads the clip."""
    movie, rng = (
        np.memmap(list_planes(root)[2], "int16", "r").reshape(-1, 256, 256),
        np.random.default_rng(13),
    )
    for _ in range(500):
        start = rng.integers(len(movie) - 2)
        process_block(movie[start : start + 2], 16)


@register_idiom
def sample_then_register(root):
    """For each plane, evenly spaced frames for a reference image, and then a pass in batches."""
    for path in list_planes(root)[:3]:
        with open(path, "rb") as file:
            for frame in np.linspace(0, path.stat().st_size // FRAME_BYTES, 61).astype(int)[:-1]:
                file.seek(frame * FRAME_BYTES)
                process_block(np.frombuffer(file.read(FRAME_BYTES), "int16"), 3)
            file.seek(0)
            while batch := file.read(40 * FRAME_BYTES):
                process_block(np.frombuffer(batch, "int16"), 48)


@register_idiom
def planes_while_running(root):
    """An enumerate loop with a condition reads the same frame of three files in turn."""
    movies = [np.memmap(path, "int16", "r").reshape(-1, 256, 256) for path in list_planes(root)[:3]]
    for frame, speed in enumerate(np.load(root / "ophys/running_speed.npy")[:1093]):
        if speed > 1:
            for movie in movies:
                process_block(movie[frame], 5)


@register_idiom
def patches_through_time(root):
    """Three bands of rows, each through all frames of a memmap: strided snippets of 20 kB."""
    movie = np.memmap(list_planes(root)[0], "int16", "r").reshape(-1, 256, 256)
    for top in (16, 112, 200):
        for frame in np.array(movie[:, top : top + 40]):
            process_block(frame, 2)


@register_idiom
def tiff_pages_by_stimulus(root):
    """tifffile pages: for each file and stimulus, the three frames after each onset."""
    import tifffile

    rng = np.random.default_rng(8)
    for path in sorted(root.glob("ophys/raw/*.tif")):
        with tifffile.TiffFile(path) as stack:
            onsets = np.arange(5, len(stack.pages) - 10, 10)
            stimuli = rng.integers(0, 4, len(onsets))
            for stimulus in range(4):
                for onset in onsets[stimuli == stimulus]:
                    process_block(stack.asarray(key=range(onset, onset + 3)), 26)


# Many small files.


@dataclass
class LabeledFrame:
    image: str
    likelihood: float


@register_idiom
def objects_with_replacement(root):
    """Indices drawn with replacement select objects that hold relative paths."""
    import tifffile

    frames = [
        LabeledFrame(row["image"], float(row["likelihood"])) for row in read_table(root / "pose/labels.csv")
    ]
    for index in np.random.default_rng(9).integers(0, len(frames), 800):
        process_block(tifffile.imread(root / "pose" / frames[index].image), 7)


@register_idiom
def thread_pool_images(root):
    """Four threads map a function over a filtered list of paths."""
    paths = [
        root / "pose" / row["image"]
        for row in read_table(root / "pose/labels.csv")
        if float(row["likelihood"]) < 0.45
    ]
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda path: process_block(np.fromfile(path, "uint8"), 4), paths))


@register_idiom
def joined_session_table(root):
    """A pandas merge and sort; each row's fields are formatted into the paths of three arrays."""
    import pandas as pd

    sessions = pd.read_csv(root / "alf/sessions.csv").merge(
        pd.read_csv(root / "alf/subjects.csv"), on="subject"
    )
    for _, row in sessions[sessions.genotype != "het"].sort_values("performance").iterrows():
        for name in ("times", "clusters", "amps"):
            process_block(np.load(f"{root}/alf/{row.subject}/{row.date}/001/spikes.{name}.npy"), 17)


@register_idiom
def lazy_directory_walk(root):
    """Nested loops over directories, which load two of each session's four arrays."""
    for subject in sorted(path for path in (root / "alf").iterdir() if path.is_dir()):
        for session in sorted(subject.iterdir()):
            for name in ("times", "depths"):
                process_block(np.load(session / "001" / f"spikes.{name}.npy"), 19)


@register_idiom
def session_pairs(root):
    """itertools.combinations over 30 files, each loaded again for every pair."""
    paths = random.Random(10).sample(sorted(root.glob("alf/*/*/001/spikes.amps.npy")), 30)
    for first, second in itertools.combinations(paths, 2):
        process_block(np.load(first), 6)
        process_block(np.load(second), 6)


# Zarr.


@register_idiom
def crops_around_cells(root):
    """Small crops around the largest cells of a list of dictionaries."""
    import zarr

    volume, cells = (
        zarr.open_array(root / "lightsheet/brain.zarr", mode="r"),
        json.loads((root / "lightsheet/cells.json").read_text()),
    )
    for cell in sorted(cells, key=lambda cell: -cell["volume"])[:300]:
        z, y, x = cell["z"], cell["y"], cell["x"]
        process_block(volume[z - 8 : z + 8, y - 8 : y + 8, x - 8 : x + 8], 13)


@register_idiom
def masked_tiles(root):
    """Tiles of four chunks in raster order, except those outside an ellipse."""
    import zarr

    volume = zarr.open_array(root / "lightsheet/brain.zarr", mode="r")
    for z, y, x in itertools.product(range(0, 256, 64), range(0, 1024, 128), range(0, 896, 128)):
        if ((y - 448) / 520) ** 2 + ((x - 384) / 440) ** 2 < 1:
            process_block(volume[z : z + 64, y : y + 128, x : x + 128], 24)


# No predictor can know the next read: it depends on the content of the last one.


@register_idiom
def unknowable_dense(root):
    """An adaptive sampler within one file of 120 MB, of which it reads about half."""
    movie, frame = np.memmap(list_planes(root)[3], "int16", "r").reshape(-1, 256, 256), 0
    for step in range(900):
        frame = (process_block(movie[frame], 7)[0] + step) % len(movie)


@register_idiom
def unknowable_sparse(root):
    """An adaptive sampler that reads 6% of a file that is 7 times the cache."""
    start = 0
    with open(root / RECORDING, "rb") as file:
        for step in range(240):
            file.seek(start * CHANNELS * 2)
            start = (process_block(np.fromfile(file, "int16", 300 * CHANNELS), 26)[0] + step) % 1_200_000


# Dense, ascending snippets through mappings that are reopened, in several passes.


@register_idiom
def snippets_by_chunk(root):
    """As SpikeInterface: a structured spike vector, and a new mapping for the spikes of each chunk."""
    (times, clusters), rng = load_sorting(root), np.random.default_rng(14)
    spikes = np.zeros(len(times), [("sample_index", "i8"), ("unit_index", "i8"), ("segment_index", "i8")])
    spikes["sample_index"], spikes["unit_index"] = times, clusters
    with open(root / RECORDING, "rb") as file:
        for _ in range(3):
            selected = spikes[np.sort(rng.choice(np.searchsorted(times, 400_000), 1200, replace=False))]
            for chunk_start in range(0, 400_000, 2000):
                first, stop = np.searchsorted(selected["sample_index"], [chunk_start, chunk_start + 2000])
                if first == stop:
                    continue
                start, end = selected[first]["sample_index"] - 30, selected[stop - 1]["sample_index"] + 52
                page_count, offset = divmod(int(start) * CHANNELS * 2, mmap.ALLOCATIONGRANULARITY)
                mapping = mmap.mmap(
                    file.fileno(),
                    offset + int(end - start) * CHANNELS * 2,
                    access=mmap.ACCESS_READ,
                    offset=page_count * mmap.ALLOCATIONGRANULARITY,
                )
                traces = np.ndarray((end - start, CHANNELS), "int16", mapping, offset)
                for sample in selected[first:stop]["sample_index"] - start:
                    process_block(traces[sample - 30 : sample + 52], 2)


@register_idiom
def snippets_by_channel_group(root):
    """As phy: for each group of channels, ascending events in seconds, with a new memmap for every four."""
    paths = sorted(root.glob("lfp/rat11/*/lfp.npy"))
    durations = [len(np.load(path, mmap_mode="r")) / 1250 for path in paths]
    rng = np.random.default_rng(15)
    for channel in (0, 24, 48):
        for path, duration in zip(paths, durations, strict=True):
            events = np.sort(rng.uniform(1, duration - 1, int(0.8 * duration)))
            for batch in np.array_split(events, len(events) // 4):
                lfp = np.load(path, mmap_mode="r")
                for sample in np.round(batch * 1250).astype("int64"):
                    process_block(lfp[sample - 200 : sample + 300][:, channel : channel + 16], 2)


# A new process pool for each epoch, with tasks from a shuffled list in the parent.


@functools.cache
def open_series(path):
    import h5py

    return h5py.File(path)["acquisition/lfp/data"]


def process_window(task):
    path, start = task
    return process_block(open_series(path)[start : start + 3000, :48], 24)


@register_idiom
def pool_per_epoch_hdf5(root):
    """multiprocessing.Pool and (path, start) tasks; h5py reads each window as 3 or 6 chunks."""
    import h5py

    tasks, generator = [], random.Random(16)
    for path in sorted(root.glob("nwb/*.nwb")):
        with h5py.File(path) as file:
            tasks += [(path, int(onset * 1250)) for onset in file["intervals/trials/start_time"][::3]]
    for _ in range(3):
        generator.shuffle(tasks)
        with multiprocessing.Pool(2) as pool:
            totals.extend(pool.imap_unordered(process_window, tasks, chunksize=4))


def process_clips(path, frames):
    with open(path, "rb") as file:
        results = []
        for frame in frames:
            file.seek(frame * 300 * CHANNELS * 2)
            header, samples = file.read(CHANNELS * 2), file.read(299 * CHANNELS * 2)
            results.append(process_block(np.frombuffer(header + samples, "int16"), 11))
        return results


@register_idiom
def loader_per_epoch(root):
    """As a DataLoader: spawned workers get batches of a shuffled list, two batches ahead each."""
    generator = random.Random(17)
    indexes = generator.sample(range(4000), 320)
    for _ in range(3):
        generator.shuffle(indexes)
        with ProcessPoolExecutor(2, multiprocessing.get_context("spawn")) as pool:
            futures = []
            for start in range(0, len(indexes), 8):
                futures.append(pool.submit(process_clips, root / RECORDING, indexes[start : start + 8]))
                if len(futures) == 4:
                    totals.extend(futures.pop(0).result())
            totals.extend(itertools.chain.from_iterable(future.result() for future in futures))


# Whole files that are drawn with replacement, through an index into a sorted list of paths.


@register_idiom
def weighted_image_sampler(root):
    """As ImageFolder with a WeightedRandomSampler: (path, class) samples, and new indexes for each epoch."""
    import tifffile

    directories, rng = sorted((root / "pose/labeled-data").iterdir()), np.random.default_rng(18)
    samples = [
        (str(path), label) for label, parent in enumerate(directories) for path in sorted(parent.iterdir())
    ]
    labels = np.array([label for _, label in samples])
    weights = 1 / np.bincount(labels)[labels]
    for _ in range(4):
        for index in rng.choice(len(samples), 220, p=weights / weights.sum()).tolist():
            process_block(tifffile.imread(samples[index][0]), 6)


@register_idiom
def bootstrap_sessions(root):
    """Each resample draws 24 sessions with replacement, and loads a whole array of each."""
    paths, rng = sorted(root.glob("alf/*/*/001/spikes.times.npy")), np.random.default_rng(19)
    for _ in range(16):
        for index in rng.integers(len(paths), size=24):
            process_block(np.load(paths[index]), 14)


# Members of containers, by name.


@register_idiom
def zip_members_by_name(root):
    """A shuffled copy of namelist()."""
    import zipfile

    with zipfile.ZipFile(root / "archives/frames.zip") as archive:
        names = archive.namelist()
        random.Random(20).shuffle(names)
        for name in names[:750]:
            process_block(np.frombuffer(archive.read(name), "uint8"), 8)


@register_idiom
def npz_members_by_number(root):
    """The keys of an .npz file are formatted from the trial numbers of each condition."""
    conditions = np.random.default_rng(21).integers(0, 8, 1200)
    with np.load(root / "archives/trials.npz") as trials:
        for condition in (5, 0, 3, 6):
            for trial in np.flatnonzero(conditions == condition):
                process_block(trials[f"trial_{trial}"], 9)


@register_idiom
def tar_members_by_name(root):
    """extractfile() for a sample of getnames()."""
    import tarfile

    with tarfile.open(root / "archives/calls.tar") as archive:
        for name in random.Random(22).sample(archive.getnames(), 550):
            process_block(np.frombuffer(archive.extractfile(name).read(), "uint8"), 10)


@register_idiom
def tar_members_from_table(root):
    """A dictionary from each stem to its TarInfo, looked up for the rows of a sorted table."""
    import tarfile

    with tarfile.open(root / "archives/calls.tar") as archive:
        members = {Path(member.name).stem: member for member in archive}
        for row in sorted(read_table(root / "archives/calls.csv"), key=lambda row: float(row["pitch"]))[:550]:
            process_block(np.frombuffer(archive.extractfile(members[row["call"]]).read(), "uint8"), 10)


if __name__ == "__main__":
    # Freeing a large block raises malloc's thresholds, so that the FFTs cause no page faults.
    np.empty(16 << 20, "uint8")
    IDIOMS[sys.argv[2]](Path(sys.argv[1]))
    checksums, sizes = zip(*totals, strict=True)
    print("digest", f"{sum(checksums) % 2**32:08x}-{len(sizes)}-{sum(sizes)}")
