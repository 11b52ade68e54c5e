"""What Pinch uses instead of the calls and constants that conda's builds of Python lack."""

import fcntl
import os
import socket
from pathlib import Path

import pytest

from pinch.common.system import linux
from pinch.server.storage.cached_io import CachedIO


def test_constants_equal_the_standard_ones():
    assert (linux.F_GET_SEALS, linux.RWF_NOWAIT, linux.TCP_NOTSENT_LOWAT) == (
        fcntl.F_GET_SEALS,
        os.RWF_NOWAIT,
        socket.TCP_NOTSENT_LOWAT,
    )


def test_calls_work_without_the_standard_functions(monkeypatch):
    monkeypatch.delattr(os, "memfd_create")
    monkeypatch.delattr(os, "pidfd_open")
    with (
        open(linux.create_memory_file("name")) as memory_file,
        open(linux.open_pidfd(os.getpid()), "rb", 0) as pidfd,
    ):
        assert os.readlink(f"/proc/self/fd/{memory_file.fileno()}") == "/memfd:name (deleted)"
        assert f"Pid:\t{os.getpid()}\n" in Path(f"/proc/self/fdinfo/{pidfd.fileno()}").read_text()
        assert not os.get_inheritable(memory_file.fileno())
    with pytest.raises(ProcessLookupError):
        linux.open_pidfd(2**31 - 1)


def test_a_read_is_left_to_a_thread_without_read_flags(monkeypatch, tmp_path):
    def refuse_flags(*arguments):
        raise NotImplementedError("preadv2: flags unavailable on this platform")

    monkeypatch.setattr(os, "preadv", refuse_flags)
    with pytest.raises(BlockingIOError):
        CachedIO(tmp_path).read_into(0, memoryview(bytearray(1)), 0)
