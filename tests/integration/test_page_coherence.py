"""`write`, `read`, mappings and `stat` agree about a file as on a local disk (journal/page-coherence.md)."""

import socket
import subprocess
import sys

import pytest

from pinch.worker.mount.filesystem.handshake import negotiate_flags
from pinch.worker.mount.fuse import kernel
from tests.support.runs import Analysis, write_script
from tests.support.trees import create_random_bytes

CONTENT = create_random_bytes(1 << 20, 1)
MODES = pytest.mark.parametrize("variables", [{}, {"PINCH_BUFFERED_MOUNT": "1"}], ids=["direct", "buffered"])
# Code to run before `pinch`. The WRITE of a `write` call waits until the analysis has created ./stored.
DELAYED_WRITE = """
import os, runpy, time
from pinch.worker.mount.fuse import kernel
from pinch.worker.mount.server import FuseServer
answer_request = FuseServer._answer_request
def delay_write(server, buffer, length):
    is_write = kernel.IN_HEADER.unpack_from(buffer)[0] == kernel.Opcode.WRITE
    (flags,) = kernel.WRITE_FLAGS.unpack_from(buffer, kernel.IN_HEADER.size)
    if is_write and not flags & kernel.FUSE_WRITE_CACHE:
        server.threads.pass_lead()
        open(f"{directory}/writing", "w").close()
        while not os.path.exists(f"{directory}/stored"):
            time.sleep(0.01)
    answer_request(server, buffer, length)
FuseServer._answer_request, directory = delay_write, os.getcwd()
runpy.run_module("pinch", run_name="__main__")
"""
WRITE_BESIDE_MAPPINGS = """
    import mmap, os, sys, time
    path, start, end = sys.argv[1] + "/data.bin", 5000, 105_000
    reader = os.open(path, os.O_RDONLY) if sys.argv[2] == "before" else None
    writer = os.open(path, os.O_RDWR)
    shared = mmap.mmap(writer, 0)
    shared[start], shared[end]
    if not os.fork():
        while not os.path.exists("writing"):
            time.sleep(0.01)
        mmap.mmap(reader or os.open(path, os.O_RDONLY), 0, prot=mmap.PROT_READ)[:end]
        shared[start - 1] = shared[end] = 7  # Both share a page with the write.
        open("stored", "w").close()
        os._exit(0)
    os.pwrite(writer, b"w" * (end - start), start)
    assert os.wait()[1] == 0
    expected = b"\\7" + b"w" * (end - start) + b"\\7"
    assert shared[start - 1 : end + 1] == os.pread(writer, len(expected), start - 1) == expected
    shared[start] = 8  # A later store into the written range counts.
"""


@pytest.fixture(scope="module")
def label(cluster):
    return cluster.publish_files(
        {"data.bin": CONTENT} | {f"{index}.bin": CONTENT[:3000] for index in range(200)}
    ).label


@MODES
@pytest.mark.parametrize("reader_order", ["before", "after"])
def test_write_in_flight_survives_new_mappings_and_stores(cluster, label, tmp_path, variables, reader_order):
    script = write_script(tmp_path, WRITE_BESIDE_MAPPINGS)
    run = ["run", label, "--output-directory", "output", "--"]
    command = [sys.executable, "-c", DELAYED_WRITE, *run, sys.executable, script, "{data}", reader_order]
    subprocess.run(command, env=cluster.environment | variables, cwd=tmp_path, check=True, timeout=120)
    cluster.run_pinch(*run, "cp", "{data}/data.bin", "copy.bin", cwd=tmp_path)
    expected = CONTENT[:4999] + b"\7\x08" + b"w" * 99_999 + b"\7" + CONTENT[105_001:]
    assert (tmp_path / "copy.bin").read_bytes() == expected


@MODES
@pytest.mark.parametrize("name", ["data.bin", "new.bin"])
def test_store_through_a_mapping_changes_the_mtime_once(cluster, label, tmp_path, variables, name):
    code = """
        import mmap, os, sys
        os.chdir(sys.argv[1])
        with open("new.bin", "wb") as file:
            file.write(bytes(100_000))
        times = [os.stat(name := sys.argv[2]).st_mtime_ns]
        with open(name, "r+b") as file:
            mapping = mmap.mmap(file.fileno(), 0)
        mapping[0]
        assert os.stat(name).st_mtime_ns == times[0]
        for index in range(20):
            mapping[index * mmap.PAGESIZE] = 1
            os.listdir()
            times.append(os.stat(name).st_mtime_ns)
            if index % 7 == 6:
                mapping.flush()
        assert sorted(set(times)) == times
        mapping.flush()
        assert os.stat(name).st_mtime_ns == times[-1]
        mapping[0] = 2
        os.utime(name, (1000, 1000))
        mapping.close()
        assert os.stat(name).st_mtime == 1000
    """
    options = ["--output-directory", tmp_path / "output"]
    Analysis(cluster, label, code, tmp_path, options, ["{data}", name], (), variables).finish()


def test_reader_of_a_patched_file_leaves_no_descriptor(cluster, label, tmp_path):
    code = """
        import sys
        for index in range(200):
            with open(path := f"{sys.argv[1]}/{index}.bin", "rb") as reader:
                with open(path, "r+b") as writer:
                    writer.write(b"HEAD")
                assert reader.read(4) == b"HEAD"
    """
    options = ["--output-directory", tmp_path / "output"]
    Analysis(cluster, label, code, tmp_path, options, ["{data}"], ["prlimit", "--nofile=150"]).finish()


@pytest.mark.parametrize("minor_version, has_direct_io", [(39, False), (40, True)])
def test_direct_io_needs_a_kernel_that_pins_the_buffers(minor_version, has_direct_io):
    server, device = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with server, device:
        arguments = kernel.INIT_IN.pack(7, minor_version, 0, 0xFFFFFFFF) + kernel.INIT_FLAGS2.pack(0xFFFFFFFF)
        device.send(kernel.IN_HEADER.pack(kernel.Opcode.INIT, 1, 0, 0) + arguments)
        flags = negotiate_flags(server.fileno(), allows_direct_io=True)
    assert bool(flags & kernel.FUSE_DIRECT_IO_ALLOW_MMAP) == has_direct_io


def test_new_entry_is_not_older_than_an_earlier_write(cluster, label, tmp_path):
    code = """
        import os, sys
        os.chdir(sys.argv[1])
        for index in range(60):
            with open("table.csv", "w") as file:
                file.write("1")
            create = [lambda name: open(name, "w").close(), os.mkdir, lambda name: os.symlink("a", name)]
            create[index % 3](name := f"{index}.done")
            assert os.lstat(name).st_mtime_ns >= os.stat("table.csv").st_mtime_ns
    """
    Analysis(cluster, label, code, tmp_path, ["--output-directory", tmp_path / "output"], ["{data}"]).finish()


def test_repeated_stats_leave_a_mapping_dirty(cluster, label, tmp_path):
    code = """
        import mmap, os, sys
        os.ftruncate(descriptor := os.open(sys.argv[1] + "/new.bin", os.O_RDWR | os.O_CREAT), 1)
        mapping, stored_values = mmap.mmap(descriptor, 1), set()
        for value in range(200):
            mapping[0] = value
            os.fstat(descriptor)
            with open(sys.argv[2] + "/new.bin", "rb") as file:
                stored_values.add(file.read())
        assert len(stored_values) < 100
    """
    output = tmp_path / "output"
    Analysis(cluster, label, code, tmp_path, ["--output-directory", output], ["{data}", output]).finish()
