"""Files that are scanned in small reads use the page cache. It and the pushed pages stay in the budget."""

import os
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from benchmarks.cache_sampler import sample_cache_bytes
from tests.faults.test_known_issues import check_symptom, mark_known_issue
from tests.support.page_cache import SYS_CACHESTAT, sample_unmapped_bytes
from tests.support.runs import Analysis, write_script
from tests.support.trees import create_random_bytes, write_tree

MIB = 1 << 20
BUDGET_BYTES = 48 * MIB
FILES = {f"long/{index:02}.gz": create_random_bytes(6 * MIB + 1001 * index, index) for index in range(14)}
FILES |= {f"short/{index:03}.txt": create_random_bytes(70_000 + 2003 * index, index) for index in range(150)}
SCAN_FILES = """
    import glob, mmap, os, random, sys, zlib
    from concurrent.futures import ThreadPoolExecutor
    root, variant = sys.argv[1:]
    def scan_file(path):
        generator, checksum = random.Random(os.path.basename(path)), 0
        descriptor = os.open(path, os.O_RDONLY)
        size = os.fstat(descriptor).st_size
        is_varied = generator.random() < 0.4
        for index, offset in enumerate(range(0, size + 8000, 8000)):
            checksum = zlib.crc32(os.pread(descriptor, 8000, offset), checksum)
            if is_varied and index == 3:
                if variant == "write":
                    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as view:
                        view[40_000:40_005] = b"dirty"
                        os.pwrite(file.fileno(), b"written", size - 100)
                        with open(path, "rb") as other_file:
                            checksum = zlib.crc32(other_file.read(50_000), checksum)
                elif variant == "truncate":
                    os.truncate(path, size // 2)
                elif variant == "map":
                    with mmap.mmap(descriptor, 0, prot=mmap.PROT_READ) as view:
                        checksum = zlib.crc32(view[::-30_000], checksum)
                elif variant == "seek":
                    for position in generator.sample(range(size), 20):
                        checksum = zlib.crc32(os.pread(descriptor, 70_000, position), checksum)
        os.close(descriptor)
        return checksum
    paths = sorted(glob.glob(root + "/*/*"))
    with ThreadPoolExecutor(8 if variant == "threads" else 1) as pool:
        print(list(pool.map(scan_file, [path for path in paths for _ in range(1 + (variant == "threads"))])))
"""
# Each prints an empty line and waits for one, at points where its cache is measured.
PAUSE_IN_SCANS = """
    import glob, os, sys
    paths = sorted(glob.glob(sys.argv[1] + "/*/*"))
    for start in range(0, len(paths), 4):
        files = [open(path, "rb", buffering=0) for path in paths[start : start + 4]]
        for index in range(1 << 30):
            if not any([file.read(8192) for file in files]):
                break
            if index % 200 == 2:
                print(flush=True)
                input()
    files = [open(path, "r+b") for path in paths]  # These handles show what the closed ones have left.
    print(flush=True)
    input()
"""
PAUSE_IN_MAPPING = """
    import mmap, random, sys, time, zlib
    files = [open(f"{sys.argv[1]}/long/{index:02}.gz") for index in range(14)]
    views = [mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) for file in files]
    windows = [(view, offset) for view in views for offset in range(5000, 5 << 20, 1 << 18)]
    for index, (view, offset) in enumerate(random.Random(1).sample(windows, len(windows))):
        zlib.crc32(view[offset : offset + 200_000])
        time.sleep(0.003)
        if index % 8 == 0:
            print(flush=True)
            input()
"""
# Each long extent raises the length of the next window, of which one page is touched.
PAUSE_IN_SPARSE_MAPPING = """
    import mmap, os, sys, zlib
    is_writable = os.path.exists(sys.argv[1] + "/writable")
    with open(sys.argv[1] + "/data.bin", "r+b" if is_writable else "rb") as file:
        view = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_WRITE if is_writable else mmap.ACCESS_READ)
    offsets = range(0, len(view), 3 << 19)
    for index, offset in enumerate(offsets):
        zlib.crc32(view[offset : offset + (1 if index % 2 else 1 << 20)])
        if is_writable:
            view[offset + 8192] = index
            view.madvise(mmap.MADV_DONTNEED, offset + 8192, 4096)  # The page is dirty, and unmapped.
        if index % 4 == 0:
            print(flush=True)
            input()
    assert not is_writable or [view[offset + 8192] for offset in offsets] == list(range(len(offsets)))
"""
MAP_AND_CLOSE = """
    import mmap, sys, zlib
    for index in range(14):
        with open(f"{sys.argv[1]}/long/{index:02}.gz") as file:
            with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as view:
                zlib.crc32(view)
    files = [open(f"{sys.argv[1]}/long/{index:02}.gz", "r+b") for index in range(14)]
    print(flush=True)
    input()
"""


@pytest.mark.parametrize("variant", ["plain", "write", "truncate", "map", "seek", "threads"])
def test_scans_read_the_right_bytes(cluster, tmp_path, variant):
    label = cluster.publish_files(FILES).label
    options = ["--cache-budget", "256MiB", "--max-fetch", "100%", "--output-directory", tmp_path / "output"]
    outcome = Analysis(cluster, label, SCAN_FILES, tmp_path, options, ["{data}", variant]).finish()
    source = write_tree(tmp_path / "source", FILES)
    command = [sys.executable, write_script(tmp_path, SCAN_FILES), source, variant]
    assert outcome.stdout == subprocess.check_output(command, text=True)
    if variant == "plain":
        total_bytes = sum(map(len, FILES.values()))
        assert outcome.report["distinct_bytes_read"] >= total_bytes
        assert outcome.report["read_count"] < total_bytes / 8000 / 2


def sample_run(cluster, label, code, directory, variables=None):
    """Return the bytes in the cache's tiers and those in the page cache, at each pause."""
    options = ["--cache-budget", BUDGET_BYTES, "--max-fetch", "100%"]
    analysis, samples = Analysis(cluster, label, code, directory, options, ["{data}"], (), variables), []
    while analysis.process.stdout.readline():
        process_ids = [child.pid for child in psutil.Process(analysis.process.pid).children(recursive=True)]
        samples.append((sample_cache_bytes(process_ids), sample_unmapped_bytes(process_ids)))
        print(file=analysis.process.stdin, flush=True)
    analysis.finish()
    return samples


@pytest.mark.parametrize("code", [PAUSE_IN_SCANS, PAUSE_IN_MAPPING], ids=["scans", "pushes"])
def test_page_cache_and_tiers_together_stay_within_the_budget(cluster, tmp_path, code):
    label = cluster.publish_files(FILES).label
    samples = [sample for _ in range(2) for sample in sample_run(cluster, label, code, tmp_path)]
    assert max(map(sum, samples)) <= BUDGET_BYTES
    assert max(tier_bytes for tier_bytes, _ in samples) > BUDGET_BYTES / 2
    assert MIB / 4 < max(page_bytes for _, page_bytes in samples) < BUDGET_BYTES / 4


def test_pages_of_closed_mappings_leave_the_page_cache(cluster, tmp_path):
    """The kernel reports a `close` later, so the last files may still have their pages."""
    samples = sample_run(cluster, cluster.publish_files(FILES).label, MAP_AND_CLOSE, tmp_path)
    assert max(page_bytes for _, page_bytes in samples) < 3 * len(FILES["long/13.gz"])


@pytest.mark.parametrize("is_writable", [False, True])
@pytest.mark.parametrize("memory_bytes", [None, BUDGET_BYTES // 2], ids=["memory", "memory-and-disk"])
def test_untouched_readahead_stays_within_the_budget(cluster, tmp_path, is_writable, memory_bytes):
    files = {"data.bin": create_random_bytes(36 * MIB, 1) * 10} | ({"writable": b""} if is_writable else {})
    variables = {"SLURM_MEM_PER_NODE": str(4 * memory_bytes // MIB)} if memory_bytes else {}
    samples = sample_run(
        cluster, cluster.publish_files(files).label, PAUSE_IN_SPARSE_MAPPING, tmp_path, variables
    )
    assert max(map(sum, samples)) <= BUDGET_BYTES
    assert max(tier_bytes for tier_bytes, _ in samples) > BUDGET_BYTES / 2
    assert max(page_bytes for _, page_bytes in samples) < BUDGET_BYTES / 4


@pytest.mark.parametrize("variant", ["plain", "write", "drop"])
def test_short_mapped_files_are_stored_when_they_are_opened(cluster, tmp_path, variant):
    """Like `np.load`, it maps a second handle, and closes the first before it touches a page."""
    code = """
    import glob, mmap, os, resource, sys, zlib
    root, variant = sys.argv[1:]
    paths, checksum = sorted(glob.glob(root + "/short/*")), 0
    for path in paths:  # This caches their blocks.
        with open(path, "rb") as file:
            file.read()
    fault_count = resource.getrusage(resource.RUSAGE_SELF).ru_majflt
    for index, path in enumerate(paths):
        with open(path, "rb"), open(path, "rb") as file:
            view = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
            if variant == "drop" and index % 3 == 0:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        if variant == "write" and index % 3 == 0:
            with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as other_view:
                other_view[40_000:40_005] = b"dirty"
        checksum = zlib.crc32(view, checksum)
    print(checksum)
    print(resource.getrusage(resource.RUSAGE_SELF).ru_majflt - fault_count)
    """
    label = cluster.publish_files(FILES).label
    options = ["--cache-budget", "256MiB", "--max-fetch", "100%", "--output-directory", tmp_path / "output"]
    outcome = Analysis(cluster, label, code, tmp_path, options, ["{data}", variant]).finish()
    command = [sys.executable, write_script(tmp_path, code), write_tree(tmp_path / "source", FILES), variant]
    checksum, fault_count = outcome.stdout.split()
    assert checksum == subprocess.check_output(command, text=True).split()[0]
    assert variant != "plain" or int(fault_count) < 150  # Without the store, each file has at least one.


def test_untouched_ends_of_scans_do_not_use_up_the_limit(cluster, tmp_path):
    code = """
        import sys
        for index in range(150):
            with open(f"{sys.argv[1]}/{index}.csv", "rb", buffering=0) as file:
                for _ in range(168):
                    file.read(8192)
    """
    label = cluster.publish_files({f"{index}.csv": bytes(3 * MIB) for index in range(150)}).label
    options = ["--max-fetch", 150 * 168 * 8192 + MIB, "--stall-timeout", "1"]
    Analysis(cluster, label, code, tmp_path, options, ["{data}"]).finish()


@pytest.mark.parametrize("variant", ["renamed", "advised", "changed", "writable", "unmapped"])
def test_pages_of_a_read_file_do_not_stay(cluster, tmp_path, variant):
    code = """
        import mmap, os, sys, time
        from tests.support.page_cache import count_cached_bytes
        from tests.support.waiting import wait_until
        root, variant = sys.argv[1:]
        os.chdir(root)
        def wait_for_drop(descriptor):
            wait_until(lambda: count_cached_bytes(os.getpid(), descriptor) < 2 << 20, timeout_seconds=20)
        if variant == "renamed":
            os.rename("long", "moved")
            for name in sorted(os.listdir("moved")):
                descriptor = os.open(f"moved/{name}", os.O_RDONLY)
                while os.read(descriptor, 8192):
                    pass
                wait_for_drop(descriptor)
        elif variant == "writable":
            os.read(descriptor := os.open("long/00.gz", os.O_RDWR), 6 << 20)
            wait_for_drop(descriptor)
        elif variant == "unmapped":
            descriptor = os.open("long/00.gz", os.O_RDONLY)
            with mmap.mmap(descriptor, 0, prot=mmap.PROT_READ) as mapping:
                mapping[:]
                time.sleep(2.5)  # The server's own handle becomes idle.
            wait_for_drop(descriptor)
        else:
            with open("long/00.gz", "rb") as file:
                if variant == "changed":
                    os.utime("long/00.gz")
                    mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)[:]
                for offset in range(0, 6 << 20 if variant == "advised" else 0, 1 << 17):
                    os.posix_fadvise(file.fileno(), offset, 1 << 17, os.POSIX_FADV_WILLNEED)
            def is_dropped():
                with open("long/00.gz", "rb") as file:
                    return count_cached_bytes(os.getpid(), file.fileno()) < 2 << 20
            wait_until(is_dropped, timeout_seconds=20)
    """
    label = cluster.publish_files(dict(list(FILES.items())[:3]) | {"long/00.gz": bytes(24 * MIB)}).label
    options = [
        "--cache-budget",
        BUDGET_BYTES,
        "--max-fetch",
        "100%",
        "--output-directory",
        tmp_path / "output",
    ]
    variables = {"PYTHONPATH": os.pathsep.join([str(Path(__file__).parents[2]), *sys.path])}
    Analysis(cluster, label, code, tmp_path, options, ["{data}", variant], (), variables).finish()


@pytest.mark.parametrize(
    "statement, variables",
    [
        pytest.param(
            "while os.read(descriptor, 1 << 20): pass", {"PINCH_BUFFERED_MOUNT": "1"}, id="buffered"
        ),
        pytest.param(
            "with mmap.mmap(descriptor, 0, prot=mmap.PROT_READ) as mapping: mapping[:: mmap.PAGESIZE]",
            {},
            marks=mark_known_issue("N14: unmapped pages stay until their file is idle"),
            id="unmapped",
        ),
    ],
)
def test_page_cache_is_within_the_budget_just_after_a_read(cluster, tmp_path, statement, variables):
    code = f"""
        import ctypes, mmap, os, sys
        descriptor, statistics = os.open(sys.argv[1] + "/data.bin", os.O_RDONLY), (ctypes.c_uint64 * 5)()
        {statement}
        whole_file = (ctypes.c_uint64 * 2)()
        assert not ctypes.CDLL(None).syscall({SYS_CACHESTAT}, descriptor, whole_file, statistics, 0)
        print(statistics[0] * mmap.PAGESIZE)
    """
    label = cluster.publish_files({"data.bin": bytes(32 * MIB)}).label
    options = ["--cache-budget", "16MiB", "--max-fetch", "100%"]
    cached_bytes = int(
        Analysis(cluster, label, code, tmp_path, options, ["{data}"], (), variables).finish().stdout
    )
    check_symptom(cached_bytes > 16 * MIB, cached_bytes)
