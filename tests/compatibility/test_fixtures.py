"""Data that a release stored still opens."""

import shutil
import subprocess
import sys
from pathlib import Path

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


def test_stored_clusters_open_whole(tmp_path):
    archives = sorted(DIRECTORY.glob("fixtures/*.tar.xz"))
    assert archives
    for archive in archives:
        directory = tmp_path / archive.name
        shutil.unpack_archive(archive, directory, filter="tar")
        command = [*ISOLATION_PREFIX, sys.executable, "-m", "tests.compatibility.check_fixture", directory]
        result = subprocess.run(command, cwd=DIRECTORY.parents[1], capture_output=True, text=True)
        shutil.rmtree(directory)
        assert result.returncode == 0, f"{archive.name}:\n{result.stdout}\n{result.stderr}"
