"""The order of chunks in Zarr shards and HDF5 datasets, with the production scheduler, in simulated time."""

import itertools
import os

import h5py
import numpy as np
import pytest
import zarr

from benchmarks.access_log import LoggedHandles
from pinch.policy.inference.protocol import Forecast
from pinch.policy.simulator.workload import Read
from tests.support.index_simulation import IndexSimulation

CHUNK_LENGTH = 16_384


class Recorder(LoggedHandles):
    """Records the reads of an analysis that computes at 150 MB/s."""

    def __init__(self, directory):
        self.directory = directory
        self.reads = []

    def log_read(self, path, offset, length):
        gap_seconds = 0.0002 + (self.reads[-1].length / 150e6 if self.reads else 0)
        if length:
            self.reads.append(Read(os.fsencode(path), int(offset), int(length), gap_seconds))


def check_prediction(recorder):
    result = IndexSimulation(recorder.directory).run(recorder.reads)
    assert result.miss_count <= 0.1 * result.read_count
    assert result.unused_blocks <= 0.25 * result.fetched_blocks


def create_sharded_signal(recorder):
    data = np.random.default_rng(0).integers(0, 200, (60 * CHUNK_LENGTH, 32), np.int16)
    path = recorder.directory / "signal.zarr"
    zarr.create_array(path, data=data, chunks=(CHUNK_LENGTH, 1), shards=(6 * CHUNK_LENGTH, 32))
    return zarr.open_array(recorder.get_store("signal.zarr"), mode="r")


@pytest.mark.parametrize(
    "channels", [range(0, 32, 2), (3, 20, 9, 28, 14, 1, 24, 6)], ids=["ordered", "chosen"]
)
def test_channels_of_a_sharded_array_are_predicted(tmp_path, channels):
    signal = create_sharded_signal(recorder := Recorder(tmp_path))
    with zarr.config.set({"async.concurrency": 1}):
        for channel in channels:
            signal[:, channel]
    check_prediction(recorder)


def test_same_epochs_of_each_channel_are_predicted(tmp_path):
    recorder, intervals = Recorder(tmp_path), 1.5 + np.random.default_rng(0).exponential(1.5, 60)
    onsets = (intervals.cumsum() * CHUNK_LENGTH).astype(int)
    with h5py.File(tmp_path / "session.h5", "w") as file:
        shape = onsets[-1] + 500, 16
        signal = file.create_dataset("signal", shape, "<i2", chunks=(CHUNK_LENGTH, 1), shuffle=True)
        for chunk in signal.iter_chunks():
            signal.id.write_direct_chunk([part.start for part in chunk], bytes(2 * CHUNK_LENGTH))
    with h5py.File(recorder.open("session.h5"), rdcc_nbytes=0) as file:
        signal = file["signal"]
        for channel, onset in itertools.product(range(16), onsets):
            signal[onset : onset + 500, channel]
    check_prediction(recorder)


def test_random_chunks_waste_little(tmp_path):
    signal = create_sharded_signal(recorder := Recorder(tmp_path))
    for row, channel in np.random.default_rng(0).integers(0, (60, 32), (300, 2)):
        signal[row * CHUNK_LENGTH, channel]
    simulation = IndexSimulation(tmp_path)
    result = simulation.run(recorder.reads)
    assert simulation.is_started
    assert result.unused_blocks <= 0.1 * result.fetched_blocks


@pytest.mark.parametrize("source", ["shift.chunks", "lookahead"])
def test_forecasts_are_ignored_while_most_of_their_blocks_go_unused(tmp_path, source):
    size, generator = 1_400_000_000, np.random.default_rng(0)
    with (tmp_path / "probe.bin").open("wb") as file:
        file.truncate(size)
    simulation = IndexSimulation(tmp_path)
    forecast_ids = itertools.count()

    def forecast_wrongly():
        extents = [("probe.bin", int(offset), 1) for offset in generator.integers(0, size, 100)]
        forecast_id = next(forecast_ids)
        yield Forecast(forecast_id, [forecast_id - 1], extents, len(extents), 3, False, source)

    simulation.engine.iterate_forecasts = forecast_wrongly
    offsets = np.sort(generator.integers(0, size - 70_000, 200)).tolist()
    result = simulation.run([Read(b"probe.bin", offset, 69_300, 0.0007) for offset in offsets])
    assert len(simulation.forecasts) > 50
    assert result.statistics[source].prefetched_blocks < 1500
