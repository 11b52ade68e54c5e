"""A node writes none of its own files into the empty mount point of its disk."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from pinch.common.system import files
from pinch.common.transport.status import DiskFailedError
from pinch.model.ownership import Placement
from pinch.server.node.disk import DiskMonitor
from pinch.server.storage import scrubber
from pinch.server.storage.checkpoint import CheckpointFile


def save_checkpoint(disk):
    verifier = SimpleNamespace(revocations={}, add_revocations=lambda _: None)
    checkpoints = CheckpointFile(disk, SimpleNamespace(placement=Placement()), verifier)
    verifier.revocations = {}
    asyncio.run(checkpoints.save_changes())


def save_scrub_position(disk):
    store = SimpleNamespace(disk=disk, data_directory=disk.data_directory)
    scrubber._save_scrub_position(store, scrubber.ScrubPosition(time.time()))


@pytest.fixture
def disk(tmp_path):
    (tmp_path / "data").mkdir()
    monitor = DiskMonitor(tmp_path / "data")
    with monitor.resources:
        monitor.watch_directory(monitor.data_directory)
        yield monitor


def replace_directory(path):
    path.rename(path.with_name("detached"))
    path.mkdir()


@pytest.mark.parametrize("save_file", [save_checkpoint, save_scrub_position])
def test_save_after_the_replacement_fails(disk, save_file):
    replace_directory(disk.data_directory)
    with pytest.raises(DiskFailedError, match="was unmounted or replaced"):
        save_file(disk)
    assert list(disk.data_directory.iterdir()) == []


def test_save_during_the_replacement_writes_to_the_disk(disk, monkeypatch):
    write_file = files.write_private_file

    def replace_and_write(path, data):
        replace_directory(disk.data_directory)
        write_file(path, data)

    monkeypatch.setattr(files, "write_private_file", replace_and_write)
    save_checkpoint(disk)
    assert list(disk.data_directory.iterdir()) == []
    assert (disk.data_directory.with_name("detached") / "checkpoint.bin").exists()
