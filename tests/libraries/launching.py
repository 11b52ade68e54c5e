"""Runs the scripts in analyses/, whose arguments are the local copy and the dataset's reference."""

import os
import subprocess
import sys
from pathlib import Path

from tests.support.cluster import PINCH_COMMAND

ANALYSIS_DIRECTORY = Path(__file__).with_name("analyses")
REPOSITORY_DIRECTORY = Path(__file__).parents[2]
TIMEOUT_SECONDS = 280


def create_variables(zarr_version=3):
    """scripts/setup installs zarr 2 in a directory of the virtual environment."""
    directories = [f"{sys.prefix}/zarr2"] * (zarr_version == 2) + [str(REPOSITORY_DIRECTORY)]
    # Each BLAS thread spins for a while at import, on every core.
    return {"PYTHONPATH": os.pathsep.join(directories), "OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}


def run_command(cluster, command, directory, reference=None, options=(), zarr_version=3, expected_status=0):
    """Run `command` in `directory`: under `pinch run` if there is a reference, or else with no launcher."""
    options = ["--cache-budget", "8MiB", "--max-fetch", "100%", *options]
    launcher = [] if reference is None else [*PINCH_COMMAND, "run", reference, *options, "--"]
    result = subprocess.run(
        list(map(str, [*launcher, *command])),
        env=cluster.environment | create_variables(zarr_version),
        cwd=directory,
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )
    assert result.returncode == expected_status, result.stdout + result.stderr
    return result


def create_analysis_command(script_name, *arguments):
    return [sys.executable, ANALYSIS_DIRECTORY / f"{script_name}.py", *arguments]
