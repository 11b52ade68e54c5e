"""Pages that the kernel or the mount server reads ahead, and that the analysis never touches, fail no run."""

import zlib

import pytest

from pinch.model.digest import BLOCK_BYTES, CHUNK_BYTES
from tests.support.runs import Analysis
from tests.support.trees import create_random_bytes

CONTENT = create_random_bytes(CHUNK_BYTES + 1_000_000, 1)
# Reads each (start, end) of its arguments. The pause lets a pending readahead reach the stall timeout.
READ_RANGES = """
    import contextlib, json, mmap, os, sys, time, zlib
    method, ranges = sys.argv[1], json.loads(sys.argv[2])
    descriptor = os.open(os.environ["PINCH_DATA"] + "/data.bin", os.O_RDONLY)
    mapping, data = mmap.mmap(descriptor, 0, access=mmap.ACCESS_READ), b""
    for start, end in ranges:
        if method == "advise":
            os.posix_fadvise(descriptor, end - 8192, 1 << 20, os.POSIX_FADV_WILLNEED)
        for offset in range(start, end, 16384):
            with contextlib.suppress(OSError):
                if method == "map":
                    data += mapping[offset : offset + 16384]
                else:
                    data += os.pread(descriptor, 16384, offset)
    time.sleep(1.5)
    print(zlib.crc32(data))
"""
pytestmark = [
    pytest.mark.parametrize("method", ["read", "map", "advise"]),
    pytest.mark.parametrize("variables", [{}, {"PINCH_BUFFERED_MOUNT": "1"}], ids=["direct", "buffered"]),
]


@pytest.fixture(scope="module")
def version(cluster):
    """Its second chunk is lost."""
    version = cluster.publish_files({"data.bin": CONTENT})
    for paths in cluster.find_chunk_files(version.dataset_id).values():
        for path in paths:
            if 1_000_000 <= path.stat().st_size < CHUNK_BYTES:
                path.unlink()
    return version


@pytest.fixture
def read_ranges(cluster, version, tmp_path, method, variables):
    def run_analysis(ranges, max_fetch, expected_status=0):
        options = ["--max-fetch", max_fetch, "--stall-timeout", "1"]
        outcome = Analysis(
            cluster, version.label, READ_RANGES, tmp_path, options, [method, ranges], (), variables
        ).finish(expected_status)
        if not expected_status:
            assert int(outcome.stdout) == zlib.crc32(b"".join(CONTENT[start:end] for start, end in ranges))
            assert outcome.stderr.count("\n") == 1, outcome.stderr
        return outcome

    return run_analysis


def test_lost_chunk_fails_only_a_run_that_reads_it(read_ranges):
    read_ranges([[CHUNK_BYTES - 8 * BLOCK_BYTES, CHUNK_BYTES]], "100%")
    outcome = read_ranges([[CHUNK_BYTES - BLOCK_BYTES, CHUNK_BYTES + 16384]], "100%", 69)
    assert "chunk 1 of data.bin" in outcome.stderr


def test_only_touched_blocks_count_towards_a_near_limit(read_ranges):
    ranges = [[index * BLOCK_BYTES, (index + 1) * BLOCK_BYTES] for index in (0, 1, 2, 10, 20, 30, 31, 40)]
    limit_bytes = len(ranges) * BLOCK_BYTES + 30_000  # The rest is for the manifest.
    read_ranges(ranges, limit_bytes)
    outcome = read_ranges([*ranges, [50 * BLOCK_BYTES, 51 * BLOCK_BYTES]], limit_bytes, 69)
    assert "--max-fetch" in outcome.stderr
