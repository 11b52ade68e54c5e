"""An SFTP source, with a substitute for fsspec's backend, which needs paramiko."""

import importlib
import stat
from types import SimpleNamespace

import pytest
from fsspec import AbstractFileSystem

from pinch.tools.publisher.remote_files import RemoteFiles
from pinch.tools.publisher.source import SourceError

MODES = {"regular": stat.S_IFREG | 0o644, "untyped": 0o644, "pipe": stat.S_IFIFO | 0o644}


class FakeSftpFileSystem(AbstractFileSystem):
    protocol = "sftp", "ssh"

    def __init__(self):
        """Like paramiko's `SSHClient.connect`, it accepts no option of fsspec."""
        super().__init__()

    @staticmethod
    def _decode_stat(attributes, parent_path=None):
        return {"name": f"{parent_path}/{attributes.filename}", "type": "file", "size": 0}

    def ls(self, path, detail=False):
        return [
            self._decode_stat(SimpleNamespace(filename=name, st_mode=MODES[name]), path) for name in MODES
        ]


@pytest.mark.parametrize("protocol", FakeSftpFileSystem.protocol)
def test_regular_files_are_listed_and_a_named_pipe_is_refused(monkeypatch, protocol):
    monkeypatch.setitem(importlib.import_module("fsspec.registry")._registry, protocol, FakeSftpFileSystem)
    children = dict(RemoteFiles(f"{protocol}://127.0.0.1/study", 1).list_directory(b""))
    assert [children[name]().path for name in (b"regular", b"untyped")] == [b"regular", b"untyped"]
    with pytest.raises(SourceError, match="pipe: it is a link or a special file"):
        children[b"pipe"]()
