"""Zarr takes a chunk that it cannot open for an unwritten one, so only the run's status can show the loss."""

import os
import shlex
import subprocess
import sys

import numpy as np
import pytest
import zarr

from tests.libraries.launching import create_variables, run_command
from tests.support.jobs import InteractiveRun

VALUES = np.arange(1, 8 * 50_000 + 1).reshape(8, -1)
OPEN_ARRAY = "import pickle, sys, zarr; array = zarr.open(sys.argv[1] + '/a.zarr', mode='r')"
pytestmark = pytest.mark.parametrize("zarr_version", [2, 3])


@pytest.fixture(scope="module")
def label(cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("source")
    zarr.create_array(directory / "a.zarr", data=VALUES, chunks=(1, 50_000), zarr_format=2, compressors=None)
    return cluster.publish_directory(directory).label


@pytest.mark.parametrize("has_mount_path", [False, True])
def test_standing_worker_gives_the_right_sum_or_fails_the_run(
    cluster, label, tmp_path, zarr_version, has_mount_path
):
    """As in a dask cluster, the worker gets a pickled array."""
    variables, pickle_path = create_variables(zarr_version), tmp_path / "array.pickle"
    options = ["--max-fetch", "100%", *["--mount-path", tmp_path / "data"] * has_mount_path]
    run = InteractiveRun(cluster, label, tmp_path / "run", options, variables)
    code = f"{OPEN_ARRAY}; pickle.dump(array, open('{pickle_path}', 'wb'))"
    assert run.evaluate(f"os.system({shlex.join([sys.executable, '-c', code, run.path])!r})") == "0"
    command = [
        sys.executable,
        "-c",
        f"import pickle; print(pickle.load(open('{pickle_path}', 'rb'))[:].sum())",
    ]
    output = subprocess.run(command, env=os.environ | variables, capture_output=True, text=True).stdout
    assert (output == f"{VALUES.sum()}\n") == has_mount_path
    run.finish(0 if has_mount_path else 69)


@pytest.mark.parametrize("exit_status", [0, 3])
def test_background_job_reads_after_the_command_has_exited(
    cluster, label, tmp_path, zarr_version, exit_status
):
    code = f"""{OPEN_ARRAY}
import os
receiver, sender = os.pipe()
if os.fork():
    os._exit({exit_status})
os.close(sender), os.read(receiver, 1)
print(array[:].sum(), zarr.open(sys.argv[1] + '/a.zarr', mode='r')[:].sum())"""
    command, options = [sys.executable, "-c", code, "{data}"], ["--background-timeout", "inf"]
    result = run_command(cluster, command, tmp_path, label, options, zarr_version, exit_status)
    assert result.stdout.split() == [str(VALUES.sum())] * 2
