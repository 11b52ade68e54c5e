import os
import shutil

import pytest

from pinch.common.errors import AdmissionError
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


@pytest.fixture
def confined_fusermount(tmp_path, monkeypatch):
    """Mount through a fusermount3 with AppArmor's rules, whose only permitted parent is $HOME."""
    (tmp_path / "home").mkdir()
    (tmp_path / "fusermount3").write_text(
        f"""#!/bin/bash
        [[ "${{@: -1}}" == "$HOME"/* && "$*" != *noatime* ]] && exec {shutil.which("fusermount3")} "$@"
        echo "fusermount3: mount failed: Permission denied" >&2; exit 1"""
    )
    (tmp_path / "fusermount3").chmod(0o755)
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    monkeypatch.setattr(os, "geteuid", lambda: 1000)


def test_denied_mount_names_the_remedy(tmp_path, monkeypatch, confined_fusermount):
    with pytest.raises(AdmissionError, match="as AppArmor requires"):
        mountpoint.create_mount(str(tmp_path / "data"))
    assert not (tmp_path / "data").exists()
    point, descriptor = mountpoint.create_mount(str(tmp_path / "home/data"))
    os.close(descriptor)
    point.remove()
    monkeypatch.setenv("PATH", str(tmp_path / "home"))
    with pytest.raises(AdmissionError, match="Install fuse3"):
        mountpoint.create_mount(str(tmp_path / "data"))
