"""Under `pinch run` a failed read raises in the task. An error in unpickling would hang the pool."""

import sys

import pytest
import xarray

from tests.libraries.launching import run_command
from tests.support.runs import write_script
from tests.support.trees import write_tree


def run_with_limit(cluster, label, code, directory, max_fetch, expected_status, zarr_version=3):
    command = [sys.executable, write_script(directory, code)]
    options = ["--no-mount", "--max-fetch", max_fetch, "--stall-timeout", 0.1 if expected_status else 300]
    return run_command(cluster, command, directory, label, options, zarr_version, expected_status)


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_pool_ends_although_its_tasks_have_handles(cluster, tmp_path, method):
    code = f"""
        import multiprocessing, fsspec, pinch

        def count_bytes(dataset, *_):
            return len(dataset.open("data.bin").read())

        if __name__ == "__main__":
            dataset = pinch.open()
            mapper = fsspec.get_mapper(dataset.get_url())
            task = dataset, dataset.open("data.bin"), dataset.get_store(), mapper
            with multiprocessing.get_context({method!r}).Pool(1) as pool:
                pool.starmap(count_bytes, [task] * 3, chunksize=1)
    """
    label = cluster.publish_files({"data.bin": bytes(1_000_000)}).label
    assert "chunk 0 of data.bin" in run_with_limit(cluster, label, code, tmp_path, "100kB", 69).stderr


@pytest.mark.pinned
def test_pool_ends_although_zarr_2_reads_while_it_unpickles(cluster, tmp_path):
    code = "import zarr; zarr.open('source').array('values', [1] * 99_999, compressor=None)"
    run_command(cluster, [sys.executable, "-c", code], tmp_path, zarr_version=2)
    label = cluster.publish_directory(tmp_path / "source").label
    code = """
        import multiprocessing, operator, pickle, pinch, zarr

        group = zarr.open(pinch.open().get_store(), mode="r")
        assert pickle.loads(pickle.dumps(group))["values"].shape == (99_999,)
        assert pickle.loads(pickle.dumps(zarr.ones(3)))[:].sum() == 3
        with multiprocessing.get_context("fork").Pool(1) as pool:
            pool.starmap(operator.getitem, [(group["values"], 0), (group, "values")] * 2, chunksize=1)
    """
    assert "chunk 0 of values/0" in run_with_limit(cluster, label, code, tmp_path, "100kB", 69, 2).stderr


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_pool_ends_although_xarray_reads_while_it_unpickles(cluster, tmp_path, method):
    source = write_tree(tmp_path / "source", {})
    xarray.Dataset({"power": ("time", [3] * 200_000)}).to_netcdf(source / "power.nc", engine="h5netcdf")
    code = f"""
        import multiprocessing, pickle, pinch, xarray

        def compute_mean(data):
            return float(data.power.mean())

        if __name__ == "__main__":
            file = pinch.open().open("power.nc")
            data = pickle.loads(pickle.dumps(xarray.open_dataset(file, engine="h5netcdf")))
            with multiprocessing.get_context({method!r}).Pool(1) as pool:
                print(pool.map(compute_mean, [data] * 3, chunksize=1))
    """
    label = cluster.publish_directory(source).label
    assert "in compute_mean" in run_with_limit(cluster, label, code, tmp_path, "1MB", 69).stderr
    assert run_with_limit(cluster, label, code, tmp_path, "1GB", 0).stdout == "[3.0, 3.0, 3.0]\n"
