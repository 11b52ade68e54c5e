"""The mode of a read-only destination, which an export makes writable while it runs."""

import stat

import pytest

from pinch.tools.datasets import export
from tests.support.exports import export_version
from tests.support.trees import write_tree


@pytest.mark.parametrize("is_new", [False, True])
def test_rerun_of_a_killed_export_restores_a_read_only_destination(cluster, tmp_path, monkeypatch, is_new):
    source, destination = write_tree(tmp_path / "source", {"a": b"1"}), tmp_path / "copy"
    source.chmod(0o555 if is_new else 0o755)
    label = cluster.publish_directory(source).label
    if not is_new:
        destination.mkdir(0o555)

    def report_progress(step, *_):
        if step == "downloading":  # As after SIGKILL, the export changes no more attributes.
            patches.setattr(export.os, "chmod", lambda *_: 1 / 0)
            patches.setattr(export.os, "removexattr", lambda *_: 1 / 0)
            raise ZeroDivisionError

    with monkeypatch.context() as patches, pytest.raises(ZeroDivisionError):
        export_version(cluster, label, destination, report_progress=report_progress)
    assert stat.S_IMODE(destination.stat().st_mode) == 0o755
    export_version(cluster, label, destination)
    assert stat.S_IMODE(destination.stat().st_mode) == 0o555
    destination.chmod(0o755)
    export_version(cluster, label, destination)
    assert stat.S_IMODE(destination.stat().st_mode) == 0o755
