"""A rerun's mapped reads are pushed to the kernel. Neither a wrong trace nor a write changes a result."""

import subprocess
import sys

import pytest

from pinch.model.digest import BLOCK_BYTES, CHUNK_BYTES
from tests.support.runs import Analysis, write_script
from tests.support.trees import create_random_bytes, write_tree

CONTENT = create_random_bytes(24 * CHUNK_BYTES, 1)
WINDOW_COUNT, STEP_BYTES = 700, 2 * BLOCK_BYTES
# $VARIANT is not part of the command, so each run finds the trace of the first.
READ_WINDOWS = f"""
    import ctypes, mmap, os, random, sys, time, zlib
    variant, path = os.environ["VARIANT"], sys.argv[1] + "/data.bin"
    descriptor = os.open(path, os.O_RDWR if variant in ("write", "truncate") else os.O_RDONLY)
    view = memoryview(mmap.mmap(descriptor, 0, prot=mmap.PROT_READ | mmap.PROT_WRITE * (variant == "write")))
    offsets = random.Random(1).sample(range(5000, {WINDOW_COUNT * STEP_BYTES}, {STEP_BYTES}), {WINDOW_COUNT})
    if variant == "diverge":
        offsets[300:] = sorted(offsets[300:])
    if variant == "stop":
        del offsets[300:]
    if variant == "fork" and (pid := os.fork()) == 0:
        offsets.reverse()
    libc, state, present_count, checksum = ctypes.CDLL(None), ctypes.c_ubyte(), 0, 0
    libc.mmap.restype = ctypes.c_void_p
    length = ctypes.c_size_t(len(view))
    address = libc.mmap(None, length, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, ctypes.c_long())
    for index, offset in enumerate(offsets):
        page = ctypes.c_void_p(address + offset & -mmap.PAGESIZE)
        libc.mincore(page, ctypes.c_size_t(1), ctypes.byref(state))
        present_count += state.value & 1
        if variant == "write" and index % 40 == 0 and index + 20 < len(offsets):
            os.pwrite(descriptor, b"written", offsets[index + 20] + 9000)
            for later_offset in offsets[index + 1 : index + 4]:
                view[later_offset + 20_000] = index % 256
        if variant == "truncate" and index == 300:
            os.ftruncate(descriptor, len(view) // 2)
            os.ftruncate(descriptor, len(view))
        if variant == "remap" and index % 7 == 0:
            view = memoryview(mmap.mmap(descriptor, 0, prot=mmap.PROT_READ))
        if variant == "reopen":
            with open(path, "rb") as file:
                view = memoryview(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))
        checksum = zlib.crc32(view[offset : offset + 40_000], checksum)
        time.sleep(0.002)
    if variant == "fork":
        os.wait() if pid else os._exit(0)
    print(checksum, zlib.crc32(os.pread(descriptor, len(view), 0)) if variant == "write" else 0)
    print(present_count)
"""


@pytest.fixture
def run_variant(cluster, tmp_path):
    version = cluster.publish_files({"data.bin": CONTENT})

    def run_analysis(variant, max_fetch="100%", expected_status=0):
        """Return the outcome, and the count of windows whose first page was present before its read."""
        output_directory, variables = tmp_path / f"output-{variant}", {"VARIANT": variant}
        options = ["--cache-budget", "64MiB", "--max-fetch", max_fetch, "--stall-timeout", "1"]
        options += ["--output-directory", output_directory]
        analysis = Analysis(
            cluster, version.label, READ_WINDOWS, tmp_path, options, ["{data}"], (), variables
        )
        outcome = analysis.finish(expected_status)
        if expected_status:
            return outcome, 0
        source = write_tree(tmp_path / f"source-{variant}", {"data.bin": CONTENT})
        command = [sys.executable, write_script(tmp_path, READ_WINDOWS), source]
        expected = subprocess.check_output(command, env=variables, text=True)
        assert outcome.stdout.splitlines()[0] == expected.splitlines()[0]
        return outcome, int(outcome.stdout.splitlines()[1])

    return run_analysis


@pytest.mark.parametrize("variant", ["same", "write", "truncate", "diverge", "fork", "remap", "reopen"])
def test_rerun_with_pushed_pages_reads_the_right_bytes(run_variant, variant):
    run_variant("first")
    assert run_variant(variant)[1] > 20


def test_pushed_reads_are_in_the_trace(run_variant):
    run_variant("first")
    for _ in range(2):
        report = run_variant("same")[0].report
        assert report["distinct_bytes_read"] >= WINDOW_COUNT * BLOCK_BYTES
        assert report["predictors"]["replay"]["used_blocks"] > 0.9 * WINDOW_COUNT


def test_padding_of_pushed_ranges_leaves_the_limit_to_touched_blocks(cluster, tmp_path):
    """Lookahead predicts two blocks for each record, which is within one."""
    code = """
    import sys, time, numpy
    signal = numpy.memmap(sys.argv[1] + "/data.bin", "u1", mode="r")
    for offset in numpy.random.default_rng(1).permutation(len(signal) >> 16)[:2000] << 16:
        signal[offset : offset + 60_000].copy()
        time.sleep(0.002)
    """
    label = cluster.publish_files({"data.bin": CONTENT * 4}).label
    options = ["--max-fetch", 2400 * BLOCK_BYTES, "--stall-timeout", "1"]
    Analysis(cluster, label, code, tmp_path, options, ["{data}"]).finish()


def test_pushed_pages_neither_pass_nor_use_up_the_limit(run_variant):
    """The trace names more than the limit. Nothing is pushed in the last 32 MiB below a limit."""
    run_variant("first")
    outcome, present_count = run_variant("stop", 320 * BLOCK_BYTES + (32 << 20))
    assert present_count > 20
    assert outcome.report["distinct_bytes_read"] < 400 * BLOCK_BYTES
    assert "--max-fetch" in run_variant("same", 690 * BLOCK_BYTES, 69)[0].stderr
