"""Each library gives the local copy's output, through every interface that it can use."""

import json
import shutil

import pytest

from tests.libraries.launching import create_analysis_command, run_command


@pytest.mark.parametrize(
    "script_name, zarr_version, comparison_count",
    [
        ("read_arrays", 3, 9),
        ("read_hdf5", 3, 8),
        ("read_mne", 3, 4),
        ("read_nwb_zarr", 2, 2),
        ("read_spikeinterface", 3, 4),
        ("read_tables", 3, 5),
        ("read_xarray", 3, 20),
        ("read_zarr", 2, 6),
        ("read_zarr", 3, 6),
    ],
)
def test_library_reads_under_the_launcher(
    cluster, study, study_directory, tmp_path, script_name, zarr_version, comparison_count
):
    command = create_analysis_command(script_name, study_directory, study)
    result = run_command(cluster, command, tmp_path, study, zarr_version=zarr_version)
    assert result.stdout.count("compared") == comparison_count


def test_dask_workers_share_one_agent_without_a_launcher(cluster, study, study_directory, tmp_path):
    result = run_command(cluster, create_analysis_command("read_xarray", study_directory, study), tmp_path)
    assert result.stdout.count("compared") == 13
    assert result.stderr.count(f"pinch: {study}: fetched") == 1


def test_notebook_reads_without_a_launcher(cluster, study, study_directory, tmp_path):
    result = run_command(cluster, create_analysis_command("run_notebook", study_directory, study), tmp_path)
    assert result.stdout.splitlines()[-1] == "ok ok ok ok"


def test_libraries_write_beside_the_data(cluster, study, study_directory, tmp_path):
    published_files = cluster.read_files(study)
    local_copy = shutil.copytree(study_directory, tmp_path / "local")
    command = create_analysis_command("write_beside_data", local_copy, study)
    result = run_command(cluster, command, tmp_path, study, ["--output-directory", "output"])
    assert result.stdout.count("compared") == 5
    templates = "analyzer/extensions/templates/average.npy"
    assert (tmp_path / "output" / templates).read_bytes() == (local_copy / templates).read_bytes()
    assert cluster.read_files(study) == published_files


def test_h5dump_reads_by_path_and_its_rerun_is_prefetched(cluster, study, study_directory, tmp_path):
    command = ["h5dump", "--dataset", "acquisition/signal/data", "--stride", "100,1", "--count", "600,8"]
    expected = run_command(cluster, [*command, study_directory / "session-1.nwb"], tmp_path).stdout
    for _ in range(2):
        options = ["--report", "report.json"]
        # h5dump takes milliseconds, in which its misses could buy the file before the trace has arrived.
        delayed_command = ["sh", "-c", 'sleep 2; exec "$@"', "sh", *command, "{data}/session-1.nwb"]
        result = run_command(cluster, delayed_command, tmp_path, study, options)
        assert result.stdout.splitlines()[1:] == expected.splitlines()[1:]  # The first line has the path.
    assert len(expected.splitlines()) > 600
    assert json.loads((tmp_path / "report.json").read_text())["predictors"]["replay"]["used_blocks"] > 0


@pytest.mark.low_load
def test_h5dump_that_starts_before_its_trace_arrives_has_few_misses(
    cluster, study, study_directory, tmp_path
):
    command = ["h5dump", "--dataset", "acquisition/signal/data", "--stride", "100,1", "--count", "500,8"]
    for _ in range(2):
        run_command(cluster, [*command, "{data}/session-1.nwb"], tmp_path, study, ["--report", "report.json"])
        report = json.loads((tmp_path / "report.json").read_text())
        assert report["miss_count"] <= 12  # Of 19 blocks.
        assert report["bytes_fetched"] < 1.1 * (study_directory / "session-1.nwb").stat().st_size
