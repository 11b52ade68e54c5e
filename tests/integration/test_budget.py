import os
import time
import zlib

import pytest

from benchmarks.cache_sampler import find_unlinked_files, sample_cache_bytes
from benchmarks.cgroup import create_memory_cgroup
from tests.support.runs import Analysis
from tests.support.trees import create_random_bytes, write_tree

MIB = 1 << 20
MEMORY_LIMIT_BYTES = 256 * MIB
CONTENT_BYTES = 40 * MIB
CONCURRENT_READERS = """
    import os, random, sys, threading
    import pinch
    source = os.open(sys.argv[1] + "/data.bin", os.O_RDONLY)
    mounted = os.open(os.environ["PINCH_DATA"] + "/data.bin", os.O_RDONLY)
    dataset = pinch.open()
    size = dataset.stat("data.bin").st_size

    def check_reads(seed):
        generator, file = random.Random(seed), dataset.open("data.bin")
        for index in range(150):
            offset, length = generator.randrange(size), generator.choice([10, 70_000, 70_000, 900_000])
            file.seek(offset)
            data = file.read(length) if index % 2 else os.pread(mounted, length, offset)
            if data != os.pread(source, length, offset):
                os._exit(1)

    def check_in_threads(seed):
        threads = [threading.Thread(target=check_reads, args=(2 * seed + index,)) for index in range(2)]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]

    threading.excepthook = lambda arguments: os._exit(2)
    children = [os.fork() or check_in_threads(seed) or os._exit(0) for seed in range(8)]
    print({os.waitpid(pid, 0)[1] for pid in children})
"""


def run_in_cgroup(
    cluster, version, code, directory, budget_bytes, arguments=(), memory_bytes=MEMORY_LIMIT_BYTES
):
    """Return the outcome and the most cache bytes that were allocated at any sample."""
    options = ["--cache-budget", budget_bytes, "--max-fetch", "100%"]
    with create_memory_cgroup(memory_bytes) as cgroup:
        analysis = Analysis(
            cluster, version.label, code, directory, options, arguments, cgroup.build_prefix()
        )
        peak_bytes = 0
        while analysis.process.poll() is None:
            peak_bytes = max(peak_bytes, sample_cache_bytes(cgroup.get_process_ids()))
            time.sleep(0.01)
        assert cgroup.get_oom_kill_count() == 0
        return analysis.finish(), peak_bytes


@pytest.mark.parametrize("budget_mib, content_mib", [(4, 40), (96, 200)], ids=["memory", "both tiers"])
def test_concurrent_readers_get_the_right_bytes_within_the_budget(cluster, tmp_path, budget_mib, content_mib):
    source = write_tree(tmp_path / "source", {"data.bin": create_random_bytes(content_mib * MIB, 1)})
    version = cluster.publish_directory(source)
    for _ in range(2):  # The second run replays the first one's trace.
        outcome, peak_bytes = run_in_cgroup(
            cluster, version, CONCURRENT_READERS, tmp_path, budget_mib * MIB, [source]
        )
        assert outcome.stdout == "{0}\n"
        assert budget_mib * MIB * 0.6 < peak_bytes <= budget_mib * MIB
        assert outcome.report["bytes_fetched"] > 1.2 * content_mib * MIB
    (source / "data.bin").unlink()


def test_mmap_reader_streams_ten_times_the_memory_limit(cluster, tmp_path):
    # Repeating the content keeps the cluster small. The cache holds equal chunks separately.
    source = write_tree(tmp_path / "source", {"00": create_random_bytes(CONTENT_BYTES, 2)})
    for index in range(1, 10 * MEMORY_LIMIT_BYTES // CONTENT_BYTES):
        os.link(source / "00", source / f"{index:02}")
    code = """
        import glob, os, zlib, numpy
        arrays = [numpy.memmap(path, "u1", "r") for path in glob.glob(os.environ["PINCH_DATA"] + "/*")]
        print(sum(map(len, arrays)), {zlib.crc32(array) for array in arrays})
    """
    outcome, peak_bytes = run_in_cgroup(cluster, cluster.publish_directory(source), code, tmp_path, 128 * MIB)
    assert outcome.stdout == f"{10 * MEMORY_LIMIT_BYTES} {{{zlib.crc32((source / '00').read_bytes())}}}\n"
    assert outcome.report["bytes_fetched"] >= 10 * MEMORY_LIMIT_BYTES
    assert peak_bytes <= 128 * MIB


def test_corrupt_disk_cache_is_fetched_again(cluster, tmp_path):
    content = create_random_bytes(100 * MIB, 3)
    code = """
        import os, zlib
        for _ in range(2):
            checksum = 0
            with open(os.environ["PINCH_DATA"] + "/data.bin", "rb") as file:
                while data := file.read(1 << 20):
                    checksum = zlib.crc32(data, checksum)
            print(checksum, flush=True)
            input()
    """
    version = cluster.publish_files({"data.bin": content})
    with create_memory_cgroup(MEMORY_LIMIT_BYTES) as cgroup:
        options = ["--cache-budget", "200MiB"]
        analysis = Analysis(cluster, version.label, code, tmp_path, options, prefix=cgroup.build_prefix())
        assert int(analysis.process.stdout.readline()) == zlib.crc32(content)
        (path,) = [
            path
            for path in find_unlinked_files(analysis.get_children()[0].pid)
            if "memfd" not in os.readlink(path)
        ]
        with open(path, "r+b") as file:
            for offset in range(500, os.stat(path).st_size, 2 << 16):
                file.seek(offset)
                file.write(b"corrupt")
        outcome = analysis.finish(0, "\n\n")
    assert int(outcome.stdout) == zlib.crc32(content)
    # Every other block on disk was corrupt, and the rest were not fetched again.
    assert 110 * MIB < outcome.report["bytes_fetched"] < 160 * MIB


def test_disk_tier_in_a_tmpfs_that_exceeds_the_memory_limit_is_refused(cluster, tmp_path):
    version = cluster.publish_files({"data.bin": b"content"})
    options, variables = ["--cache-budget", "300MiB"], {"PINCH_CACHE_DIR": "/dev/shm"}
    with create_memory_cgroup(MEMORY_LIMIT_BYTES) as cgroup:
        analysis = Analysis(
            cluster, version.label, "", tmp_path, options, (), cgroup.build_prefix(), variables
        )
        assert "of scratch space in /dev/shm" in analysis.finish(75).stderr
