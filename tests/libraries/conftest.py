import fcntl
import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.libraries.launching import create_variables


def pytest_itemcollected(item):
    if "study_directory" in item.fixturenames:
        item.add_marker("pinned")


@pytest.fixture(scope="session")
def study_directory(tmp_path_factory, worker_id):
    """The local copy. It is written once for all xdist workers, so tests must not change it."""
    base_directory = tmp_path_factory.getbasetemp()
    shared_directory = base_directory if worker_id == "master" else base_directory.parent
    directory, marker = shared_directory / "study", shared_directory / "study.complete"
    with open(shared_directory / "study.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not marker.exists():
            directory.mkdir(exist_ok=True)
            for variables in map(create_variables, (3, 2)):
                command = [sys.executable, Path(__file__).with_name("study.py"), directory]
                subprocess.run(command, env=os.environ | variables, check=True)
            marker.touch()
    return directory


@pytest.fixture(scope="session")
def study(cluster, study_directory):
    """NAME@1 of the published study."""
    return cluster.publish_directory(study_directory).label
