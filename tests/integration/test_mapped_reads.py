"""Page faults through the mount, whose readahead the mount server does."""

import subprocess
import sys

import pytest

from pinch.model.digest import CHUNK_BYTES
from tests.support.runs import Analysis, write_script
from tests.support.trees import create_random_bytes, write_tree

CONTENT = create_random_bytes(16 * CHUNK_BYTES + 12345, 1)
OPTIONS = ["--cache-budget", "16MiB", "--max-fetch", "100%"]
PREAMBLE = """
    import mmap, os, random, sys, threading, time, zlib
    path = sys.argv[1] + "/data.bin"
    descriptor = os.open(path, os.O_RDWR if sys.argv[2] == "write" else os.O_RDONLY)
    access = mmap.ACCESS_WRITE if sys.argv[2] == "write" else mmap.ACCESS_READ
    mapping = mmap.mmap(descriptor, 0, access=access)
    view, generator = memoryview(mapping), random.Random(1)
"""


@pytest.fixture(scope="module")
def version(cluster):
    return cluster.publish_files({"data.bin": CONTENT})


def compare_with_local_copy(cluster, version, directory, code, mode="read"):
    """Return the report of a run of `code` whose output equals that on a local copy."""
    options = [*OPTIONS, "--output-directory", directory / "output"]
    outcome = Analysis(cluster, version.label, PREAMBLE + code, directory, options, ["{data}", mode]).finish()
    source = write_tree(directory / "source", {"data.bin": CONTENT})
    command = [sys.executable, write_script(directory, PREAMBLE + code), source, mode]
    assert outcome.stdout == subprocess.check_output(command, text=True)
    return outcome.report


@pytest.mark.parametrize("mode", ["read", "write"])
def test_a_scattered_window_is_about_one_access_of_its_length(cluster, version, tmp_path, mode):
    code = """
    for index in generator.sample(range(200), 200):
        print(zlib.crc32(view[index * 330_000 :][:69_300]))
    """
    report = compare_with_local_copy(cluster, version, tmp_path, code, mode)
    assert report["read_count"] < 1.6 * 200
    assert report["bytes_read"] < 1.2 * 200 * 69_300


def test_pushed_window_counts_about_its_length_as_read(cluster, tmp_path):
    """The pauses let lookahead find the list, and its ranges are whole blocks."""
    code = """
    for index in generator.sample(range(200), 200):
        print(zlib.crc32(view[index * 330_000 :][:69_300]))
        time.sleep(0.01)
    """
    report = compare_with_local_copy(cluster, cluster.publish_files({"data.bin": CONTENT}), tmp_path, code)
    assert 0.9 < report["bytes_read"] / (200 * 69_300) < 1.2


def test_threads_that_fault_on_the_same_pages_read_the_right_bytes(cluster, version, tmp_path):
    code = """
    def scan(index):
        starts = range(0, len(view), 50_000)[:: 1 if index % 2 else -1]
        checksums[index] = [zlib.crc32(view[start : start + 50_000]) for start in starts]
    checksums = [None] * 8
    threads = [threading.Thread(target=scan, args=[index]) for index in range(8)]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    print(checksums)
    """
    compare_with_local_copy(cluster, version, tmp_path, code)


def test_more_concurrent_faults_than_server_threads_complete(cluster, version, tmp_path):
    code = """
    os.pread(descriptor, 4 << 20, 0)
    reader, writer = os.pipe()
    for index in range(200):
        if not os.fork():
            os.read(reader, 1)
            os._exit(zlib.crc32(view[index * 20_000 :][:5000]) % 256)
    os.write(writer, bytes(200))
    print(sorted(os.wait()[1] for _ in range(200)))
    """
    compare_with_local_copy(cluster, version, tmp_path, code)


def test_readahead_keeps_dirty_pages_and_sees_writes(cluster, version, tmp_path):
    code = """
    for index in range(3000):
        offset, action = generator.randrange(8 << 20), generator.randrange(5)
        if action == 0:
            view[offset : offset + 100] = generator.randbytes(100)
        elif action == 1:
            os.pwrite(descriptor, generator.randbytes(9000), offset)
        elif action == 2:
            os.pwrite(descriptor, view[offset + (9 << 20) :][:50_000], offset)
        else:
            print(zlib.crc32(view[offset : offset + 70_000]))
        if index == 1000:
            os.rename(path, path + ".new")
            time.sleep(0.1)
        if index == 2000:
            os.unlink(path + ".new")
            time.sleep(0.1)
    print(zlib.crc32(os.pread(descriptor, 9 << 20, 0)))
    """
    compare_with_local_copy(cluster, version, tmp_path, code, "write")


def test_faults_complete_while_the_queue_of_background_requests_is_full(cluster, version, tmp_path):
    code = """
    def request_pages():
        for offset in range(56 << 20, 64 << 20, 8192):
            os.posix_fadvise(descriptor, offset, 4096, os.POSIX_FADV_WILLNEED)
    threads = [threading.Thread(target=request_pages) for _ in range(4)]
    [thread.start() for thread in threads]
    print([zlib.crc32(view[index * 100_000 :][:30_000]) for index in range(300)])
    print(zlib.crc32(view[56 << 20 :]))
    """
    compare_with_local_copy(cluster, version, tmp_path, code)


def test_a_lost_chunk_next_to_a_mapped_range_fails_no_run(cluster, tmp_path):
    version = cluster.publish_files({"data.bin": CONTENT[: CHUNK_BYTES + 100_000]})
    for paths in cluster.find_chunk_files(version.dataset_id).values():
        for path in paths:
            if 100_000 <= path.stat().st_size < 200_000:
                path.unlink()
    compare_with_local_copy(cluster, version, tmp_path, f"\n    print(zlib.crc32(view[:{CHUNK_BYTES}]))")
