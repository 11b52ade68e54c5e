"""Data that a release stored still opens."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).parent
ISOLATION_PREFIX = [
    "unshare",
    "--map-root-user",
    "--net",
    "--mount",
    "sh",
    "-c",
    'ip link set lo up && exec "$@"',
    "sh",
]


def test_each_release_has_a_cluster_a_backup_and_an_output_directory():
    for release in ("585ef15", "820a07a", "9fa215b", "2fda4512"):
        for suffix in ("", "-backup", "-output-directory"):
            assert (DIRECTORY / f"fixtures/{release}{suffix}.tar.xz").exists()


@pytest.mark.parametrize("archive", sorted(DIRECTORY.glob("fixtures/*.tar.xz")), ids=lambda path: path.name)
def test_stored_data_opens_whole(tmp_path, archive):
    directory = tmp_path / "fixture"
    shutil.unpack_archive(archive, directory, filter="tar")
    command = [*ISOLATION_PREFIX, sys.executable, "-m", "tests.compatibility.check_fixture", directory]
    command += ["--has-tasks"] * archive.name.startswith("2fda4512")
    result = subprocess.run(command, cwd=DIRECTORY.parents[1], capture_output=True, text=True)
    shutil.rmtree(directory)
    assert result.returncode == 0, f"{result.stdout}\n{result.stderr}"
