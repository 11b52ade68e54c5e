"""Sources on tmpfs, which stores any time, and changes none for a write through a mapping."""

import os
import tempfile
from pathlib import Path

import pytest

from pinch.common.errors import UsageError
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


@pytest.mark.parametrize("mtime_seconds", [-11_644_473_600, 10**11])
def test_time_that_a_manifest_cannot_hold_is_refused(cluster, source, mtime_seconds):
    os.utime(source / "data", (0, mtime_seconds))
    with pytest.raises(UsageError, match="/data: its time is outside"):
        cluster.publish_directory(source)
