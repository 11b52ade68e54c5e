import os

import pytest

from pinch.worker.mount import mountpoint


@pytest.mark.parametrize("name", ["makedirs", "listdir"])
def test_mount_succeeds_if_the_previous_server_removes_the_directory(tmp_path, monkeypatch, name):
    directory, function = str(tmp_path / "data"), getattr(os, name)

    def call_and_remove_directory(*arguments, **options):
        monkeypatch.undo()
        result = function(*arguments, **options)
        os.rmdir(directory)
        return result

    monkeypatch.setattr(os, name, call_and_remove_directory)
    _, descriptor = mountpoint.create_mount(directory)
    try:
        assert mountpoint.is_mounted(directory)
    finally:
        os.close(descriptor)
        mountpoint.remove_mount(directory)
