"""Reads through libaio."""

import select
import signal
import subprocess
import sys
import zlib

import pytest

from pinch.model.digest import CHUNK_BYTES
from tests.support.mounts import PIPES, start_mount
from tests.support.runs import write_script
from tests.support.trees import create_random_bytes
from tests.support.waiting import TIMEOUT_SECONDS

CONTENT = create_random_bytes(CHUNK_BYTES + 1_000_000, 1)
READ_BYTES = 1_500_000  # The kernel splits it.
# Submits a read at each offset of its arguments, and prints the first that completes.
SUBMIT_READS = f"""
    import ctypes, os, platform, struct, sys, zlib
    SETUP, SUBMIT, GET_EVENTS = {{"x86_64": (206, 209, 208), "aarch64": (0, 2, 4)}}[platform.machine()]
    descriptor, context, libc = os.open(sys.argv[1], os.O_RDONLY), ctypes.c_ulong(), ctypes.CDLL(None)
    buffers = {{int(text): ctypes.create_string_buffer({READ_BYTES}) for text in sys.argv[2:]}}
    one = ctypes.c_long(1)
    assert libc.syscall(SETUP, 8, ctypes.byref(context)) == 0
    for offset, buffer in buffers.items():
        fields = (offset, descriptor, ctypes.addressof(buffer), len(buffer), offset)
        request = ctypes.create_string_buffer(struct.pack("Q12xIQQq16x", *fields))
        pointer = ctypes.c_void_p(ctypes.addressof(request))
        assert libc.syscall(SUBMIT, context, one, ctypes.byref(pointer)) == 1
    event = ctypes.create_string_buffer(32)
    assert libc.syscall(GET_EVENTS, context, one, one, event, None) == 1
    offset, length = struct.unpack("Q8xq8x", event)
    print(offset, zlib.crc32(buffers[offset][:length]), flush=True)
    input()
"""


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_stalled_read_delays_neither_other_reads_nor_the_exit(cluster, tmp_path, signal_number):
    version = cluster.publish_files({"data.bin": CONTENT})
    for paths in cluster.find_chunk_files(version.dataset_id).values():
        for path in paths:
            if 1_000_000 <= path.stat().st_size < CHUNK_BYTES:
                path.unlink()
    script = write_script(tmp_path, SUBMIT_READS)
    command = [sys.executable, script, tmp_path / "data/data.bin", str(CHUNK_BYTES), "12345"]
    with start_mount(cluster, version, tmp_path, "--max-fetch", "100%"):
        reader = subprocess.Popen(command, text=True, **PIPES)
        try:
            assert select.select([reader.stdout], [], [], TIMEOUT_SECONDS)[0]
            assert reader.stdout.readline() == f"12345 {zlib.crc32(CONTENT[12345:][:READ_BYTES])}\n"
            reader.send_signal(signal_number)
            reader.communicate(timeout=TIMEOUT_SECONDS)
        finally:
            reader.kill()
    assert reader.returncode == -signal_number
