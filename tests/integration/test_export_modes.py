"""The mode of a read-only destination, which an export makes writable while it runs."""

import errno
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing records the added permission")
@pytest.mark.parametrize("error", [OSError(errno.ENOTSUP, "no extended attributes"), ZeroDivisionError()])
def test_rerun_restores_a_read_only_destination_without_the_attribute(cluster, tmp_path, monkeypatch, error):
    """ZeroDivisionError stands for SIGKILL, here between `chmod` and `setxattr` or during the download."""
    label, destination = cluster.publish_files({"a": b"1"}).label, tmp_path / "copy"
    destination.mkdir(0o555)

    def raise_error(*_, **__):
        raise error

    def report_progress(step, *_):
        if step == "downloading":
            patches.setattr(export.os, "chmod", lambda *_: 1 / 0)
            raise ZeroDivisionError

    with monkeypatch.context() as patches, pytest.raises(ZeroDivisionError):
        patches.setattr(export.os, "setxattr", raise_error)
        export_version(cluster, label, destination, report_progress=report_progress)
    export_version(cluster, label, destination)
    assert stat.S_IMODE(destination.stat().st_mode) == 0o555
