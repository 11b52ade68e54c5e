"""Index inference with the production scheduler, in simulated time."""

import csv
import gzip
import itertools
import shutil
from pathlib import Path

import numpy as np
import pytest

from pinch.policy.inference.protocol import Forecast
from pinch.policy.simulator.workload import Read
from tests.support.index_simulation import IndexSimulation
from tests.support.index_workloads import WORKLOADS, Recorder, create_workload, read_unrelated_positions

TRACE_DIRECTORY = Path(__file__).parents[1] / "data" / "memmap_waveforms"
RECORDING_BYTES = 924_000_000

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")


@pytest.fixture
def directory(tmp_path):
    yield tmp_path
    shutil.rmtree(tmp_path / "data")


def check_result(result):
    assert result.miss_count <= 0.1 * result.read_count
    assert result.unused_blocks <= 0.25 * result.fetched_blocks


@pytest.mark.parametrize("name", WORKLOADS)
def test_first_run_is_predicted(directory, name):
    data_directory, reads = create_workload(name, directory)
    check_result(IndexSimulation(data_directory).run(reads))


@pytest.mark.parametrize("name", ["faults", "readahead"])
def test_recorded_page_faults_are_predicted(directory, name):
    with gzip.open(TRACE_DIRECTORY / f"{name}.csv.gz", "rt") as file:
        rows = list(csv.DictReader(file))
    recorder = Recorder(directory / "data", None)
    for path in {row["path"] for row in rows}:
        if path.endswith(".npy"):
            shutil.copy(TRACE_DIRECTORY / Path(path).name, recorder.get_path(path))
        else:
            recorder.create_sparse_file(path, RECORDING_BYTES)
    reads = [
        Read(
            row["path"].encode(),
            int(row["offset"]),
            int(row["length"]),
            float(row["time_s"]) - float(last["time_s"]),
        )
        for last, row in itertools.pairwise([rows[0], *rows])
    ]
    check_result(IndexSimulation(recorder.directory).run(reads))


def test_unrelated_index_wastes_little(directory):
    recorder = Recorder(directory / "data", np.random.default_rng(0))
    read_unrelated_positions(recorder)
    result = IndexSimulation(recorder.directory).run(recorder.reads)
    assert result.unused_blocks <= 0.1 * result.fetched_blocks


def test_next_subject_is_predicted_before_it_is_opened(directory):
    data_directory, reads = create_workload("cohort", directory)
    first_reads = [read for read in reads if read.path.startswith(b"sub-01/")]
    expected = next(read for read in reads if read.path == b"sub-02/sub-02_eeg.dat")
    simulation = IndexSimulation(data_directory)
    simulation.run(first_reads)
    index, (_, offset, length), *_ = (
        item for item in simulation.forecasts[-1].extents if "sub-02" in item[0]
    )
    assert index == (index[0], 0, (data_directory / index[0]).stat().st_size)
    assert index[0].endswith(".tsv")
    assert (offset, length) == pytest.approx((expected.offset, expected.length), abs=2048)


def test_inference_forecasts_nothing_without_an_index(directory):
    data_directory, reads = create_workload("spikes.units", directory)
    simulation = IndexSimulation(data_directory)
    simulation.run([read for read in reads if read.path == b"probe.bin"])
    assert not simulation.forecasts


def test_a_plain_zarr_array_is_not_its_own_index(directory):
    data_directory, reads = create_workload("zarr_trials.version_3", directory)
    target = reads[-1].path.partition(b"/c/")[0]
    simulation = IndexSimulation(data_directory)
    result = simulation.run([read for read in reads if read.path.startswith(target + b"/")])
    assert result.miss_count > 20
    assert not simulation.forecasts


def test_a_sharded_zarr_array_is_not_its_own_index(directory):
    data_directory, reads = create_workload("zarr_trials.sharded", directory)
    target = reads[-1].path.partition(b"/c/")[0]
    simulation = IndexSimulation(data_directory)
    result = simulation.run([read for read in reads if read.path.startswith(target + b"/")])
    assert result.miss_count > 20
    assert simulation.is_started
    assert "index" not in result.statistics


def test_forecasts_are_ignored_while_most_of_their_blocks_go_unused(directory):
    data_directory, reads = create_workload("spikes.units", directory)
    simulation = IndexSimulation(data_directory)
    size, generator = (data_directory / "probe.bin").stat().st_size, np.random.default_rng(0)
    forecast_ids = itertools.count()

    def forecast_wrongly():
        extents = [("probe.bin", int(offset), 1) for offset in generator.integers(0, size, 100)]
        forecast_id = next(forecast_ids)
        yield Forecast(forecast_id, [forecast_id - 1], extents, len(extents), 3, False)

    simulation.engine.update_tracks = forecast_wrongly
    result = simulation.run(reads[:200])
    assert len(simulation.forecasts) > 50
    assert result.statistics["index"].prefetched_blocks < 1500
