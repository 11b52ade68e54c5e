"""The brief's worker of 256 MiB. scripts/test_environment runs this under each Python."""

import subprocess
import sys
import zlib

import pytest

from benchmarks.cgroup import create_memory_cgroup
from tests.support.cluster import PINCH_COMMAND, create_dataset_name
from tests.support.runs import Analysis
from tests.support.trees import create_random_bytes, write_tree

MIB = 1 << 20
CONTENT = create_random_bytes(100 * MIB, 1)
# Like conda-forge's builds of Python.
WITHOUT_READ_FLAGS = """
import os
preadv = os.preadv
def refuse_flags(descriptor, buffers, offset, flags=0):
    if flags:
        raise NotImplementedError("preadv2: flags unavailable on this platform")
    return preadv(descriptor, buffers, offset)
os.preadv = refuse_flags
"""
PRINT_PEAK_KIBIBYTES = """
import resource, subprocess, sys
subprocess.run(sys.argv[1:], check=True)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)
"""
TWO_PASSES = """
    import os, sys, zlib
    exec(sys.argv[2])
    import pinch
    for _ in range(2):
        path, checksum = os.environ["PINCH_DATA"] + "/data.bin", 0
        with open(path, "rb") if sys.argv[1] == "mount" else pinch.open().open("data.bin") as file:
            while data := file.read(32 << 10):
                checksum = zlib.crc32(data, checksum)
        print(checksum)
"""


@pytest.fixture(scope="module")
def label(cluster):
    return cluster.publish_files({"data.bin": CONTENT}).label


@pytest.mark.low_load
@pytest.mark.parametrize(
    "interface, lacks_read_flags",
    [("mount", "none"), ("handles", "none"), ("mount", "all"), ("handles", "analysis")],
)
def test_two_passes_in_256_mib(cluster, label, tmp_path, interface, lacks_read_flags):
    (tmp_path / "sitecustomize.py").write_text(WITHOUT_READ_FLAGS)
    variables = {"PYTHONPATH": str(tmp_path)} if lacks_read_flags == "all" else {}
    arguments = [interface, WITHOUT_READ_FLAGS if lacks_read_flags == "analysis" else "pass"]
    with create_memory_cgroup(256 * MIB) as cgroup:
        options = ["--max-fetch", "100%"]
        outcome = Analysis(
            cluster, label, TWO_PASSES, tmp_path, options, arguments, cgroup.build_prefix(), variables
        ).finish()
    assert outcome.stdout == 2 * f"{zlib.crc32(CONTENT)}\n"


@pytest.mark.low_load
def test_manifest_pages_are_uploaded_within_the_memory_limit(cluster, tmp_path):
    """The pages have the files' 40 MB."""
    write_tree(tmp_path, {str(index): create_random_bytes(2000, index) for index in range(20_000)})
    command = [*PINCH_COMMAND, "publish", tmp_path, create_dataset_name()]
    with create_memory_cgroup(256 * MIB) as cgroup:
        command = [*cgroup.build_prefix(), sys.executable, "-c", PRINT_PEAK_KIBIBYTES, *command]
        assert int(subprocess.check_output(command, env=cluster.environment).split()[-1]) < 180 << 10
