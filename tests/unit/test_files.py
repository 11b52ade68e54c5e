import errno
import os

import pytest

from pinch.common.system.files import write_private_file


def test_private_file_does_not_reuse_an_existing_temporary_path(tmp_path):
    (tmp_path / "public").write_bytes(b"public")
    (tmp_path / ".token.tmp").symlink_to("public")
    write_private_file(tmp_path / "token", b"secret")
    assert (tmp_path / "public").read_bytes() == b"public"
    assert (tmp_path / "token").read_bytes() == b"secret"
    assert (tmp_path / "token").lstat().st_mode & 0o777 == 0o600


def test_failed_write_of_a_private_file_leaves_no_temporary_file(tmp_path, monkeypatch):
    def raise_disk_full(descriptor):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    (tmp_path / "token").write_bytes(b"old")
    monkeypatch.setattr(os, "fsync", raise_disk_full)
    with pytest.raises(OSError, match="No space left"):
        write_private_file(tmp_path / "token", b"new")
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == {"token": b"old"}
