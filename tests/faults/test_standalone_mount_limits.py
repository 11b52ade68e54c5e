"""The limits of `pinch mount` in docs/mount.md. It shares them with a local disk or a hard NFS mount."""

import contextlib
import os
import signal
import subprocess
import sys

import numpy as np
import pytest
import zarr

from pinch.worker.mount.mountpoint import detach_mount, is_mounted
from pinch.worker.mount.processes import read_start_time
from tests.support.mounts import (
    PIPES,
    get_helpers,
    kill_processes,
    remove_by_force,
    start_mount,
    start_standing_worker,
    unmount_by_force,
)
from tests.support.trees import create_random_bytes
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

# Prints what it finds before and after a line of input.
READER = """
import os, pathlib, sys, zarr
data = pathlib.Path(sys.argv[1])
array = zarr.open_array(data / "array", mode="r")
descriptor = os.open(data / "notes", os.O_RDONLY) if sys.argv[2] == "open" else None
for _ in range(2):
    names = [name for _, _, names in os.walk(data) for name in names]
    content = descriptor and os.pread(descriptor, 5, 0)
    print(array[:].sum(), "notes" in names, (data / "notes").resolve().exists(), content, flush=True)
    sys.stdin.readline()
"""
OBSERVATION_SECONDS = 3  # For something that must not happen.


@pytest.fixture
def source(tmp_path):
    zarr.create_array(tmp_path / "source/array", data=np.arange(8), chunks=(2,))
    (tmp_path / "source/notes").write_text("notes")
    return tmp_path / "source"


def read_around_unmount(directory, unmount, keeps_file_open):
    """Return the reader's ID, and its two lines."""
    command = [sys.executable, "-c", READER, directory, "open" if keeps_file_open else "closed"]
    with subprocess.Popen(command, text=True, **PIPES) as reader:
        before = reader.stdout.readline()
        unmount()
        return reader.pid, [before, reader.communicate("\n", timeout=TIMEOUT_SECONDS)[0]]


def read_local_disk(source, unmount_options, keeps_file_open):
    """Return the reader's two lines for a copy of `source` on ext4, in a mount namespace of its own."""
    script = """truncate -s 16M image; mkfs.ext4 -q -d source image; mkdir disk; mount -o loop image disk
        echo; exec cat"""
    command = ["unshare", "--mount", "sh", "-ec", script]
    with subprocess.Popen(command, cwd=source.parent, **PIPES) as holder:
        assert holder.stdout.readline()
        enter, disk = ["nsenter", f"--target={holder.pid}", "--mount"], source.parent / "disk"
        command = [*enter, sys.executable, "-c", READER, disk, "open" if keeps_file_open else "closed"]
        with subprocess.Popen(command, text=True, **PIPES) as reader:
            before = reader.stdout.readline()
            subprocess.run([*enter, "umount", *unmount_options, disk], check=True)
            return [before, reader.communicate("\n", timeout=TIMEOUT_SECONDS)[0]]


@pytest.mark.parametrize("is_forced", [False, True], ids=["lazy", "forced"])
def test_unmount_takes_the_paths_away_as_on_a_local_disk(cluster, source, tmp_path, is_forced):
    """Zarr then gives fill values. Only Pinch names the reader."""
    data, keeps_file_open = tmp_path / "data", not is_forced
    with start_mount(cluster, cluster.publish_directory(source), tmp_path) as mount:

        def unmount():
            (unmount_by_force if is_forced else detach_mount)(str(data))
            assert mount.wait(TIMEOUT_SECONDS) == 0

        pid, lines = read_around_unmount(data, unmount, keeps_file_open)
        assert f"Discard their results: {pid} (" in mount.stderr.read()
    content = b"notes" if keeps_file_open else None
    assert lines == [f"28 True True {content}\n", f"0 False False {content}\n"]
    assert lines == read_local_disk(source, ["-f" if is_forced else "-l"], keeps_file_open)


def test_kill_of_all_processes_gives_errors_like_a_failed_disk(cluster, source, tmp_path):
    """`isfile` takes any error for an absent file, with or without Pinch. No file gives wrong bytes."""
    path = tmp_path / "data/notes"
    with start_mount(cluster, cluster.publish_directory(source), tmp_path) as mount:
        assert subprocess.check_output(["cat", path]) == b"notes"
        server = get_helpers(mount)[1]
        mount.send_signal(signal.SIGSTOP)
        kill_processes(server, *server.children())
        mount.kill()
    try:
        with pytest.raises(OSError, match="not connected"):
            path.read_bytes()
        assert not os.path.isfile(tmp_path / "data/array/c/0")
    finally:
        detach_mount(str(tmp_path / "data"))
    script = """truncate -s 16M image; mkfs.ext4 -q -d source image; mkdir disk; mount -o loop image disk
        cat disk/notes; truncate -s 0 image; ! cat disk/array/c/0; test ! -f disk/array/c/0"""
    command = ["unshare", "--mount", "sh", "-ec", script]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, timeout=TIMEOUT_SECONDS, check=True)
    assert result.stdout == b"notes" and b"Input/output error" in result.stderr


@contextlib.contextmanager
def start_stalled_reader(cluster, version, directory):
    """Yield a process whose read of a deleted version the server has taken from the kernel."""
    remove_by_force(cluster, version)
    command = ["cksum", directory / "data/signal.bin"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as reader:
        try:
            notice = reader.stderr.readline()
            assert f"{version.label} was deleted" in notice and f"kill -KILL {reader.pid}" in notice
            yield reader
        finally:
            reader.kill()


@pytest.fixture
def version(cluster):
    return cluster.publish_files({"signal.bin": create_random_bytes(12 << 20, 2), "notes": b"1"})


def test_read_of_a_removed_chunk_waits_until_its_process_is_killed(cluster, version, tmp_path):
    with start_mount(cluster, version, tmp_path), start_stalled_reader(cluster, version, tmp_path) as reader:
        with pytest.raises(subprocess.TimeoutExpired):
            reader.wait(OBSERVATION_SECONDS)
        reader.kill()
        assert reader.wait(TIMEOUT_SECONDS) == -signal.SIGKILL
        assert reader.stdout.read() == ""


@pytest.mark.parametrize("has_resend", [True, False], ids=["Linux 6.9", "earlier"])
def test_killed_reader_of_a_dead_server_exits_at_the_latest_with_the_other_readers(
    cluster, version, tmp_path, monkeypatch, has_resend
):
    if not has_resend:  # The kernel refuses an unknown notification, as an earlier one refuses this one.
        code = "from pinch.worker.mount.fuse import kernel; kernel.NOTIFY_RESEND = 1000"
        (tmp_path / "sitecustomize.py").write_text(code)
        monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with start_mount(cluster, version, tmp_path) as mount, contextlib.ExitStack() as stack:
        with start_standing_worker() as read_file:
            assert read_file(tmp_path / "data/notes") == "1"
            reader = stack.enter_context(start_stalled_reader(cluster, version, tmp_path))
            (server := get_helpers(mount)[1]).kill()
            wait_until(lambda: read_start_time(server.pid) is None)
            reader.kill()
            with contextlib.suppress(subprocess.TimeoutExpired):
                reader.wait(TIMEOUT_SECONDS if has_resend else OBSERVATION_SECONDS)
            assert reader.returncode == (-signal.SIGKILL if has_resend else None)
        assert reader.wait(TIMEOUT_SECONDS) == -signal.SIGKILL
        assert mount.wait(TIMEOUT_SECONDS) == 69
    assert not is_mounted(str(tmp_path / "data"))
