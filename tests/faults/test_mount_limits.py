"""Known cases in which a reader of `pinch mount` gets no right answer and no failure."""

import os
import subprocess
import sys

import pytest

from pinch.worker.mount.mountpoint import detach_mount
from tests.faults.test_living_readers import remove_by_force, start_reader
from tests.integration.test_mount_command import start_mount
from tests.support.trees import create_random_bytes
from tests.support.waiting import wait_until

FAILURE_TIMEOUT_SECONDS = 3  # After the reader has been told that its read cannot complete.


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lazy unmount exposes the empty mount point")
def test_reader_finds_its_files_after_a_lazy_unmount(cluster, tmp_path):
    with start_mount(cluster, cluster.publish_files({"first": b"1", "second": b"2"}), tmp_path):
        (tmp_path / "data/first").read_bytes()
        detach_mount(str(tmp_path / "data"))
        assert os.path.isfile(tmp_path / "data/second")


@pytest.mark.xfail(
    strict=True, raises=subprocess.TimeoutExpired, reason="such a read waits without a timeout"
)
def test_read_of_a_removed_chunk_fails(cluster, tmp_path):
    version = cluster.publish_files({"signal.bin": create_random_bytes(12 << 20, 2)})
    log_file = tmp_path / "reader.log"
    command = [
        sys.executable,
        "-c",
        "import sys; open(sys.argv[1], 'rb').read()",
        tmp_path / "data/signal.bin",
    ]
    with start_mount(cluster, version, tmp_path):
        remove_by_force(cluster, version)
        with start_reader(command, log_file) as reader:
            wait_until(lambda: f"{version.label} was deleted" in log_file.read_text(), "the notice")
            assert reader.wait(FAILURE_TIMEOUT_SECONDS) != 0
