"""Index-driven analyses on files written by the real libraries. Each function returns its reads.

Uncompressed targets are sparse files, since only their sizes matter.
"""

import itertools
import os
import zlib
from pathlib import Path

import h5py
import numpy as np
import tifffile
import zarr

from benchmarks.access_log import LoggedHandles
from pinch.policy.simulator.workload import Read

PAGE_BYTES = 4096
ROW_BYTES = 770
CONDITIONS = ("left", "right", "catch", "reward")
WORKLOADS = {}


def register(**variants):
    def add_workload(function):
        for name, options in (variants or {"": {}}).items():
            WORKLOADS[f"{function.__name__}.{name}".rstrip(".")] = (function, options)
        return function

    return add_workload


def create_workload(name, directory, seed=0):
    function, options = WORKLOADS[name]
    recorder = Recorder(Path(directory) / "data", np.random.default_rng(seed))
    function(recorder, **options)
    return recorder.directory, recorder.reads


class Recorder(LoggedHandles):
    def __init__(self, directory, generator):
        directory.mkdir(parents=True)
        self.directory = directory
        self.generator = generator
        self.reads = []
        self._resident_pages = {}

    def log_read(self, path, offset, length, stream=0):
        # The analysis computes at 150 MB/s.
        gap = 0.0002 + (self.reads[-1].length / 150e6 if self.reads else 0)
        if length:
            self.reads.append(Read(os.fsencode(path), int(offset), int(length), gap, stream))

    def touch_pages(self, path, offset, length, stream=0):
        """Fault on a mapped range. The kernel reads 128 KiB around each fault, and keeps 100 MiB."""
        for page in range(offset // PAGE_BYTES, (offset + length - 1) // PAGE_BYTES + 1):
            if page not in self._resident_pages:
                absent = [
                    other
                    for other in range(max(page - 16, 0), page + 16)
                    if other not in self._resident_pages
                ]
                self._resident_pages |= dict.fromkeys(absent)
                self.log_read(path, absent[0] * PAGE_BYTES, len(absent) * PAGE_BYTES, stream)
        while len(self._resident_pages) > 25_000:
            del self._resident_pages[next(iter(self._resident_pages))]

    def get_path(self, path):
        (self.directory / path).parent.mkdir(parents=True, exist_ok=True)
        return self.directory / path

    def create_sparse_file(self, path, size):
        with self.get_path(path).open("wb") as file:
            file.truncate(size)

    def share_array(self, path, values):
        np.save(self.get_path(path), values)
        self.read_file(path)

    def share_table(self, path, columns, delimiter="\t"):
        rows = [columns, *zip(*columns.values(), strict=True)]
        self.get_path(path).write_text("".join(delimiter.join(map(str, row)) + "\n" for row in rows))
        self.read_file(path)

    def read_file(self, path):
        self.log_read(path, 0, self.get_path(path).stat().st_size)

    def create_noise(self, *shape):
        return self.generator.integers(0, 200, shape, np.int16)

    def create_onsets(self, count, mean_gap):
        return np.cumsum(mean_gap * (0.5 + self.generator.exponential(0.5, count)))


@register(
    units={},
    mapped={"is_mapped": True},
    all_units={"units": range(30), "limit": 40},
    every_fifth={"units": [7, 50], "step": 5, "seconds": 400},
    set_of_units={"units": [(7, 50, 91)]},
    mapped_set={"units": [(7, 50, 91)], "is_mapped": True},
    amplitude={"units": [7, 50], "min_amplitude": 0.4, "seconds": 200},
    skipped_rows={"skipped_fraction": 0.1},
    seconds={"is_seconds": True},
    mapped_seconds={"is_seconds": True, "is_mapped": True},
    threads={"thread_count": 4},
    processes={"units": [7, 50, 91, 12], "is_parallel": True, "is_mapped": True},
    late_window={"lag": 3000},
    many_pages={"units": [7, 50], "seconds": 600},
)
def spikes(
    recorder,
    units=(7, 50, 91),
    seconds=60,
    is_mapped=False,
    limit=None,
    step=1,
    min_amplitude=0,
    skipped_fraction=0,
    is_seconds=False,
    thread_count=1,
    is_parallel=False,
    lag=-30,
):
    generator = recorder.generator
    sample_count = seconds * 30_000 + int(generator.integers(1000))
    samples = np.sort(generator.integers(100, sample_count - 4000, seconds * 700))
    clusters = generator.integers(0, 100, len(samples)).astype("<i4")
    amplitudes = generator.random(len(samples), np.float32)
    recorder.share_array(
        "spike_times.npy", samples / 30_000.27 if is_seconds else samples.astype("<u8")[:, None]
    )
    recorder.share_array("spike_clusters.npy", clusters)
    recorder.share_array("amplitudes.npy", amplitudes)
    recorder.create_sparse_file("probe.bin", sample_count * ROW_BYTES)
    is_kept = (amplitudes >= min_amplitude) & (generator.random(len(samples)) >= skipped_fraction)
    groups = [samples[np.isin(clusters, unit) & is_kept][:limit:step].tolist() for unit in units]
    events = [
        (rank, stream, sample) for stream, group in enumerate(groups) for rank, sample in enumerate(group)
    ]
    if is_parallel:
        events.sort()
    order = np.argsort(np.arange(len(events)) + generator.uniform(0, thread_count, len(events)))
    for index in order:
        _, stream, sample = events[index]
        stream = stream if is_parallel else int(generator.integers(thread_count))
        read = recorder.touch_pages if is_mapped else recorder.log_read
        read("probe.bin", (sample + lag) * ROW_BYTES, 90 * ROW_BYTES, stream)


@register(mask={}, threshold={"kind": "threshold"}, ranking={"kind": "ranking"}, listed={"kind": "listed"})
def matrix_rows(recorder, kind="mask"):
    count, row_bytes = 4000, 100_000
    scores = recorder.generator.random(count)
    traces = np.lib.format.open_memmap(recorder.get_path("F.npy"), "w+", np.float32, (count, row_bytes // 4))
    rows = np.flatnonzero(scores > 0.85)
    if kind == "mask":
        recorder.share_array(
            "iscell.npy", np.stack([scores > 0.85, recorder.generator.random(count)], axis=1)
        )
    elif kind == "listed":
        rows = recorder.generator.permutation(rows)
        recorder.share_table("chosen.csv", {"roi": rows + 1}, ",")
    else:
        recorder.share_table("cells.csv", {"depth": recorder.generator.random(count), "snr": scores}, ",")
    if kind == "ranking":
        rows = np.argsort(-scores)[:600]
    recorder.log_read("F.npy", 0, 128)
    for row in rows:
        recorder.log_read("F.npy", traces.offset + row * row_bytes, row_bytes)


@register(
    truncated={},
    rounded={"convert": np.round},
    mapped={"is_mapped": True},
    unknown_layout={"name": "movie.raw"},
)
def frames_at_times(recorder, convert=np.floor, is_mapped=False, name="movie.npy"):
    """Each event reads the one large frame in which its time falls."""
    onsets = recorder.create_onsets(400, 0.5)
    frame_bytes = 320_000
    shape = (int(onsets[-1] * 30) + 5, frame_bytes)
    origin = np.lib.format.open_memmap(recorder.get_path(name), "w+", np.uint8, shape).offset
    recorder.share_array("onsets.npy", onsets)
    recorder.log_read(name, 0, 128)
    for frame in convert(onsets * 30).astype(int).tolist():
        (recorder.touch_pages if is_mapped else recorder.log_read)(
            name, origin + frame * frame_bytes, frame_bytes
        )


@register()
def channel_major(recorder):
    shape = (16, 4_000_000)
    signal = np.lib.format.open_memmap(recorder.get_path("signal.npy"), "w+", np.float32, shape)
    onsets = recorder.create_onsets(150, 12)
    recorder.share_array("onsets.npy", onsets)
    recorder.log_read("signal.npy", 0, 128)
    for start in (onsets[onsets < 1990] * 2000).astype(int):
        for channel in range(2, 12):
            recorder.log_read("signal.npy", signal.offset + 4 * (channel * shape[1] + start - 200), 4 * 1000)


@register()
def wide_table(recorder):
    """Two conditions select the trials, among many columns that resemble them."""
    generator, count = recorder.generator, 1500
    starts = recorder.create_onsets(count, 4)
    columns = {f"time_{index}": starts + generator.uniform(0, 2, count) for index in range(8)}
    columns |= {f"value_{index}": generator.random(count).round(3) for index in range(8)}
    columns |= {f"label_{index}": generator.choice(CONDITIONS, count) for index in range(6)}
    columns["is_correct"] = generator.random(count) < 0.6
    recorder.share_table("trials.csv", columns, ",")
    recorder.create_sparse_file("lfp.bin", int(starts[-1] + 5) * 2500 * ROW_BYTES)
    for time in columns["time_5"][np.isin(columns["label_3"], CONDITIONS[:2]) & columns["is_correct"]]:
        recorder.log_read("lfp.bin", (round(time * 2500) - 100) * ROW_BYTES, 400 * ROW_BYTES)


@register()
def tiff_frames(recorder):
    tifffile.imwrite(recorder.get_path("movie.tif"), shape=(3000, 256, 256), dtype=np.uint16)
    onsets = recorder.create_onsets(400, 7).astype(int)
    recorder.share_table(
        "events.tsv", {"frame": onsets, "type": recorder.generator.choice(CONDITIONS[:2], 400)}
    )
    rows = [line.split() for line in recorder.get_path("events.tsv").read_text().splitlines()[1:]]
    with tifffile.TiffFile(recorder.open("movie.tif")) as movie:
        origin = movie.series[0].dataoffset
    for frame in [int(frame) for frame, kind in rows if kind == "left" and int(frame) < 2990]:
        recorder.log_read("movie.tif", origin + frame * (128 << 10), 256 << 10)


@register()
def ragged_rows(recorder):
    lengths = recorder.generator.lognormal(9, 0.8, 1200).astype(int)
    qualities = recorder.generator.choice(["good", "mua", "noise"], len(lengths))
    with h5py.File(recorder.get_path("units.nwb"), "w") as file:
        file.create_dataset(
            "units/spike_times_index", data=lengths.cumsum().astype("<u4"), compression="gzip"
        )
        file["units/quality"] = qualities.astype(object)
        file.create_dataset("units/spike_times", (lengths.sum(),), "<f8")[-1] = 1
    with h5py.File(recorder.open("units.nwb")) as file:
        ends, times = file["units/spike_times_index"][:], file["units/spike_times"]
        for row in np.flatnonzero(file["units/quality"].asstr()[:] == "good"):
            times[ends[row - 1] if row else 0 : ends[row]]


def read_trials(signal, starts, conditions, chosen, rate, channels=np.s_[:]):
    for group in chosen:
        for start in (starts[np.isin(conditions, group)] * rate).astype(int):
            signal[start - rate // 5 : start + rate // 2, channels]


@register(
    gzip={},
    two_conditions={"chosen": [("left", "catch")]},
    each_condition={"chosen": sorted(CONDITIONS)},
    no_rate={"has_rate": False},
    channel_subset={"chunks": (1000, 16), "channels": np.s_[10:40]},
    small_chunks={"chunks": (50, 64)},
    newest_format={"libver": "latest"},
    contiguous={"chunks": None},
)
def hdf5_trials(recorder, chosen=("left",), has_rate=True, chunks=(600, 64), channels=np.s_[:], libver=None):
    starts = recorder.create_onsets(600, 1.6)
    shape = (int(starts[-1] + 3) * 1000, 64)
    with h5py.File(recorder.get_path("session.h5"), "w", libver=libver) as file:
        signal = file.create_dataset("lfp/data", shape, "<i2", chunks=chunks, compression=chunks and "gzip")
        if chunks:
            variants = [zlib.compress(recorder.create_noise(*chunks) // level, 1) for level in (1, 2, 9)]
            for chunk in signal.iter_chunks():
                signal.id.write_direct_chunk(
                    [part.start for part in chunk], variants[recorder.generator.integers(3)]
                )
        else:
            signal[-1] = 1
        if has_rate:
            signal.attrs["rate"] = 1000.0
        file.create_dataset("trials/start_time", data=starts, compression="gzip")
        file["trials/stop_time"] = starts + recorder.generator.uniform(0.3, 0.8, len(starts))
        file["trials/condition"] = recorder.generator.choice(CONDITIONS, len(starts)).astype(object)
    with h5py.File(recorder.open("session.h5")) as file:
        conditions = file["trials/condition"].asstr()[:]
        read_trials(file["lfp/data"], file["trials/start_time"][:], conditions, chosen, 1000, channels)


@register(version_2={"zarr_format": 2}, version_3={}, sharded={"shards": (100_000, 64)})
def zarr_trials(recorder, zarr_format=3, shards=None):
    starts = recorder.create_onsets(400, 2)
    conditions = recorder.generator.integers(0, 3, len(starts))
    group = zarr.open_group(recorder.get_path("session.zarr"), mode="w", zarr_format=zarr_format)
    data = recorder.create_noise(int(starts[-1] + 3) * 500, 64)
    group.create_array("lfp", data=data, chunks=(500, 64), shards=shards, attributes={"rate": 500})
    group.create_array("start", data=starts, chunks=(150,))
    group.create_array("condition", data=conditions)
    group = zarr.open_group(recorder.get_store("session.zarr"), mode="r")
    read_trials(group["lfp"], group["start"][:], group["condition"][:], [1], 500)


@register(in_order={"channels": range(0, 32, 2)}, chosen={"channels": (3, 20, 9, 28, 14, 1, 24, 6)})
def sharded_channels(recorder, channels):
    path = recorder.get_path("signal.zarr")
    data = recorder.create_noise(60 * 16_384, 32)
    zarr.create_array(path, data=data, chunks=(16_384, 1), shards=(6 * 16_384, 32))
    signal = zarr.open_array(recorder.get_store("signal.zarr"), mode="r")
    with zarr.config.set({"async.concurrency": 1}):
        for channel in channels:
            signal[:, channel]


@register()
def channel_epochs(recorder):
    onsets = (recorder.create_onsets(60, 3) * 16_384).astype(int)
    with h5py.File(recorder.get_path("session.h5"), "w") as file:
        signal = file.create_dataset(
            "signal", (onsets[-1] + 500, 16), "<i2", chunks=(16_384, 1), shuffle=True
        )
        for chunk in signal.iter_chunks():
            signal.id.write_direct_chunk([part.start for part in chunk], bytes(2 * 16_384))
        file["onsets"] = onsets
    with h5py.File(recorder.open("session.h5"), rdcc_nbytes=0) as file:
        signal, onsets = file["signal"], file["onsets"][:]
        for channel, onset in itertools.product(range(16), onsets):
            signal[onset : onset + 500, channel]


@register()
def volume_cutouts(recorder):
    shape = (256, 512, 512)
    data = np.tile(recorder.create_noise(32, 64, 64), (8, 8, 8))
    zarr.create_array(recorder.get_path("volume.zarr"), data=data, chunks=(32, 64, 64))
    centers = recorder.generator.integers(8, np.array(shape) - 8, (400, 3))
    recorder.share_table(
        "cells.csv", {"id": range(400), **dict(zip("xyz", centers.T[::-1], strict=True))}, ","
    )
    volume = zarr.open_array(recorder.get_store("volume.zarr"), mode="r")
    radius = np.array([2, 6, 6])
    for center in centers:
        volume[tuple(map(slice, center - radius, center + radius))]


@register()
def cohort(recorder):
    """Each subject has too few trials to learn from alone."""
    for subject in [f"sub-{number:02}" for number in range(1, 13)]:
        onsets = recorder.create_onsets(60, 3).round(3)
        columns = {"onset": onsets, "duration": recorder.generator.uniform(0.2, 1, 60).round(2)}
        columns["trial_type"] = recorder.generator.choice(CONDITIONS[:2], 60)
        recorder.create_sparse_file(f"{subject}/{subject}_eeg.dat", int(onsets[-1] + 2) * 2000 * 512)
        recorder.share_table(f"{subject}/{subject}_events.tsv", columns)
        for onset, duration, kind in zip(*columns.values(), strict=True):
            if kind == "left":
                recorder.log_read(
                    f"{subject}/{subject}_eeg.dat", int(onset * 2000) * 512, int(duration * 2000) * 512
                )


def read_unrelated_positions(recorder):
    """Reads an index, and then positions that have nothing to do with it."""
    samples = np.sort(recorder.generator.integers(0, 1_000_000, 30_000))
    recorder.share_array("spike_times.npy", samples)
    recorder.share_array("spike_clusters.npy", recorder.generator.integers(0, 100, len(samples)))
    recorder.create_sparse_file("probe.bin", 1_000_100 * ROW_BYTES)
    for sample in np.sort(recorder.generator.integers(0, 1_000_000, 600)):
        recorder.log_read("probe.bin", sample * ROW_BYTES, 90 * ROW_BYTES)
