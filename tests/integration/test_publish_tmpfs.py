"""Sources on tmpfs, which stores any time, and changes none for a write through a mapping."""

import os
import tempfile
from pathlib import Path

import pytest

from pinch.common.errors import UsageError
from pinch.model.digest import CHUNK_BYTES
from tests.integration.test_publish import map_file
from tests.support.trees import write_tree


@pytest.fixture
def source():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        yield write_tree(Path(directory), {"data": bytes(10000)})


def test_active_writer_is_detected_although_both_passes_read_the_same(cluster, source, monkeypatch):
    read_range = os.pread

    def read_and_write(descriptor, size, offset):
        data = read_range(descriptor, size, offset)
        if size == len(mapping):
            mapping[0] = 1
        return data

    def undo_write(step, done_bytes, total_bytes):
        mapping[0] = 0

    with map_file(source / "data") as mapping:
        monkeypatch.setattr(os, "pread", read_and_write)
        with pytest.raises(UsageError, match="/data: it changed during the publish"):
            cluster.publish_directory(source, process_count=1, report_progress=undo_write)


def test_writer_in_step_with_the_reads_tears_a_local_copy_as_it_tears_a_version(cluster, source, monkeypatch):
    """The file always has a nonzero byte in one of its two chunks, but never in the one that is read."""
    path, read_range, file_size = source / "data", os.pread, 2 * CHUNK_BYTES
    path.write_bytes(bytes(file_size))

    def write_and_read(descriptor, size, offset):
        if size == CHUNK_BYTES:
            mapping[CHUNK_BYTES - offset] = 1
            mapping[offset] = 0
        return read_range(descriptor, size, offset)

    def copy_file():
        with path.open("rb") as file:
            return b"".join(os.pread(file.fileno(), CHUNK_BYTES, offset) for offset in (0, CHUNK_BYTES))

    with map_file(path) as mapping, monkeypatch.context() as patches:
        mapping[0], mapping[CHUNK_BYTES] = 1, 0  # Only the first write to a page may change the ctime.
        patches.setattr(os, "pread", write_and_read)
        ctime_ns = path.stat().st_ctime_ns
        assert copy_file() == copy_file() == bytes(file_size) != path.read_bytes()
        assert path.stat().st_ctime_ns == ctime_ns
        label = cluster.publish_directory(source, process_count=1).label
    assert cluster.read_files(label) == {"data": bytes(file_size)}


@pytest.mark.parametrize("mtime_seconds", [-11_644_473_600, 10**11])
def test_time_that_a_manifest_cannot_hold_is_refused(cluster, source, mtime_seconds):
    os.utime(source / "data", (0, mtime_seconds))
    with pytest.raises(UsageError, match="/data: its time is outside"):
        cluster.publish_directory(source)
