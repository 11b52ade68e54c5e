"""An SFTP source, with a substitute for fsspec's backend, which needs paramiko."""

import importlib
import stat
from types import SimpleNamespace

import pytest
from fsspec import AbstractFileSystem

from pinch.tools.publisher.remote.files import LINK_PROBLEM
from pinch.tools.publisher.remote.fsspec_files import FsspecFiles

MODES = {"regular": stat.S_IFREG | 0o644, "untyped": 0o644, "pipe": stat.S_IFIFO | 0o644}


class FakeSftpFileSystem(AbstractFileSystem):
    protocol = "sftp", "ssh"

    def __init__(self):
        """Like paramiko's `SSHClient.connect`, it accepts no option of fsspec."""
        super().__init__()
        self.ftp = SimpleNamespace(stat=lambda path: SimpleNamespace(st_mode=MODES[path.rpartition("/")[2]]))

    def ls(self, path, detail=False):
        return [{"name": f"{path}/{name}", "type": "file", "size": 0} for name in MODES]


@pytest.mark.parametrize("protocol", FakeSftpFileSystem.protocol)
def test_regular_files_are_listed_and_a_named_pipe_is_refused(monkeypatch, protocol):
    monkeypatch.setitem(importlib.import_module("fsspec.registry")._registry, protocol, FakeSftpFileSystem)
    listing = FsspecFiles(f"{protocol}://127.0.0.1/study", 1).iterate_listing(lambda path: False)
    assert {item.path: item.problem for item in listing} == {
        b"regular": "",
        b"untyped": "",
        b"pipe": LINK_PROBLEM,
    }
