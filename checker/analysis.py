"""The user code of a run. It logs the result of every operation, one JSON array a line.

Usage: python analysis.py INTERFACE PATTERN SEED swallow|raise, with the log's path in $CHECKER_LOG.
The log's path is not an argument, so that a rerun has the same command line. Outside `pinch run`, the version
is in $CHECKER_VERSION.
"""

import array
import contextlib
import ctypes
import json
import mmap
import multiprocessing
import os
import random
import runpy
import stat
import sys
import time
import zlib
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

IDENTITY_PATH = "identity.txt"
SUBJECTS = ("sub-01", "sub-02", "sub-03")
ROW_BYTES = 770
NPY_HEADER_BYTES = 128
INTERFACES = ("mount", "mmap", "handles")
GATEWAY_INTERFACES = ("http", "s3")
PATTERNS = ("sequential", "strided", "scattered", "indexed", "threaded", "passes", "walk", "records")
# These need a tree with channels and frames, and one much larger than the budget.
FORKED_PATTERNS = ("forked", "scans", "remapped", "pool")
COMPUTED_PATTERNS = ("array", "paths", "pool")
MAPPED_PATTERNS = ("hinted", "slices", "remapped", "sparse")
LARGE_PATTERNS = ("channels", "frames", "random", "jittered", "backward", "windows", "forked", "pages")
LARGE_PATTERNS += (*MAPPED_PATTERNS, "scans", "files")
EVENTS_PATH = "events.csv"
SYS_CACHESTAT = 451
MAX_READAHEAD_BYTES = 1 << 20
CHANNEL_COUNT = 12
FRAME_TABLE_PATH = "frames.txt"
FRAME_PATHS = [f"frames/{row:02}.{column:02}.dat" for row in range(20) for column in range(15)]


class MountSource:
    def __init__(self):
        self.root = os.environ["PINCH_DATA"]

    def open(self, path):
        return open(os.path.join(self.root, path), "rb", buffering=0)

    def listdir(self, path):
        return os.listdir(os.path.join(self.root, path))

    def stat(self, path):
        return os.stat(os.path.join(self.root, path))


class Analysis:
    def __init__(self, interface, seed, swallows_errors, **open_options):
        self.log_descriptor = os.open(os.environ["CHECKER_LOG"], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        version = os.environ.get("PINCH_VERSION") or os.environ["CHECKER_VERSION"]
        self.log("start", os.getpid(), version, os.environ.get("PINCH_DATA"), time.time())
        self.interface, self.swallows_errors = interface, swallows_errors
        self.seed, self.random = int(seed), random.Random(seed)
        if interface == "handles":
            import pinch

            self.source = pinch.open(version, **open_options)
        elif interface in GATEWAY_INTERFACES:
            self.source = runpy.run_path(Path(__file__).with_name("gateway_source.py"))["GatewaySource"]()
        else:
            self.source = MountSource()

    def log(self, *fields):
        os.write(self.log_descriptor, json.dumps(fields).encode() + b"\n")

    def call_guarded(self, function, *arguments):
        try:
            function(*arguments)
        except Exception as error:
            self.log("error", repr(error)[:300])
            if not self.swallows_errors:
                raise

    def read_extents(self, extents, compute_seconds=0.003):
        """Read each (path, offset, length) of `extents`, and return the last one's bytes."""
        readers = {}
        with contextlib.ExitStack() as stack:
            for path, offset, length in extents:
                if path not in readers:
                    file = readers[path] = stack.enter_context(self.source.open(path))
                    if self.interface == "mmap" and self.get_size(path) > 0:
                        readers[path] = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
                readers[path].seek(offset)
                data = readers[path].read(length)
                self.log("read", path, offset, length, len(data), zlib.crc32(data))
                time.sleep(compute_seconds)
        return data

    def read_ranges(self, path, ranges, compute_seconds=0.003):
        return self.read_extents([(path, *item) for item in ranges], compute_seconds)

    def get_size(self, path):
        return self.source.stat(path).st_size

    def read_identity(self):
        self.log("identity", self.read_ranges(IDENTITY_PATH, [(0, 1000)]).decode())

    def walk_directory(self, directory):
        names = list(self.source.listdir(directory))
        self.log("list", directory, names)
        for name in names:
            path = f"{directory}/{name}".lstrip("/")
            status = self.source.stat(path)
            if stat.S_ISDIR(status.st_mode):
                self.walk_directory(path)
                continue
            self.log("stat", path, status.st_size, stat.S_IMODE(status.st_mode), status.st_mtime_ns)
            self.read_ranges(path, [(start, 5 << 20) for start in range(0, status.st_size + 1, 5 << 20)], 0)

    def walk_objects(self):
        sizes = self.source.list_objects()
        self.log("objects", sizes)
        for path, size in sizes.items():
            self.read_ranges(path, [(0, size + 1)], 0)

    def read_recording(self, subject, pattern):
        path = f"{subject}/recording.bin"
        size = self.get_size(path)
        if pattern in ("sequential", "passes"):
            length = self.random.choice([100_000, 1 << 18, 1 << 20])
            ranges = [(offset, length) for offset in range(0, size, length)]
        elif pattern == "strided":
            ranges = [(offset, 9000) for offset in range(17, size, self.random.randrange(150_000, 400_000))]
        elif pattern == "indexed":
            data = self.read_ranges(f"{subject}/spike_times.npy", [(0, 1 << 20)])
            ranges = [
                (value * ROW_BYTES, 8 * ROW_BYTES) for value in array.array("q", data[NPY_HEADER_BYTES:])
            ]
        else:
            lengths = self.random.choices([1, 4096, 65536, 65537, 700_000], k=80)
            ranges = [(self.random.randrange(size), length) for length in lengths]
        if pattern == "threaded":
            with ThreadPoolExecutor(4) as pool:
                list(pool.map(lambda index: self.read_ranges(path, ranges[index::4]), range(4)))
            return
        if pattern == "scattered" and self.interface == "handles" and self.random.random() < 0.5:
            self.source.prefetch([(path, *item) for item in ranges])
        self.read_ranges(path, ranges)

    def list_small_extents(self, path, scan_count):
        """Short scans in small reads, as of a parser or a database. The last passes the end of the file."""
        size, extents = self.get_size(path), []
        for index in range(scan_count, 0, -1):
            length, count = self.random.choice([37, 1000, 4096, 8192, 40_000]), self.random.choice([1, 9, 80])
            start = self.random.randrange(size) if index > 1 else max(size - count * length + 11, 0)
            extents += [(path, offset, length) for offset in range(start, size, length)[:count]]
        return extents

    def read_hinted_windows(self, after_read=lambda: None):
        """Announce shuffled windows, and read most of them through a mapping."""
        import numpy as np

        import pinch

        path, length = f"{self.random.choice(SUBJECTS)}/recording.bin", self.random.choice([9000, 100_000])
        offsets = list(range(8192, self.get_size(path) - length, 3 << 16))
        self.random.shuffle(offsets)
        pinch.open().prefetch([(path, offset, length) for offset in offsets])
        mapping = np.memmap(os.path.join(self.source.root, path), mode=self.random.choice("rc"))
        for offset in offsets:
            if self.random.random() < 0.95:
                self.log("read", path, offset, length, length, zlib.crc32(mapping[offset : offset + length]))
                after_read()
                time.sleep(0.005)

    def read_shuffled_windows(self):
        """Read in an order that a trace or lookahead predicts, and log each window that was pushed.

        A page counts as pushed if it entered the page cache beyond the readahead of the last three reads.
        """
        import numpy as np

        path, length = f"{self.random.choice(SUBJECTS)}/recording.bin", self.random.choice([9000, 40_000])
        mapping = np.memmap(os.path.join(self.source.root, path), mode=self.random.choice("rc"))
        offsets = list(range(8192, len(mapping) - length, 1 << 17))
        self.random.shuffle(offsets)
        page_offsets = np.arange(0, len(mapping), mmap.PAGESIZE)
        is_pushed, was_resident = np.zeros(len(page_offsets), bool), np.ones(len(page_offsets), bool)
        states, mincore = np.zeros(len(page_offsets), np.uint8), ctypes.CDLL(None).mincore
        for index, offset in enumerate(offsets):
            mincore(*map(ctypes.c_void_p, (mapping.ctypes.data, len(mapping), states.ctypes.data)))
            is_resident = (states & 1).astype(bool)
            is_new = is_resident & ~was_resident
            for read_offset in offsets[max(index - 3, 0) : index]:
                is_new &= abs(page_offsets - read_offset) > MAX_READAHEAD_BYTES + length
            is_pushed, was_resident = is_pushed & is_resident | is_new, is_resident
            self.log("read", path, offset, length, length, zlib.crc32(mapping[offset : offset + length]))
            if is_pushed[offset // mmap.PAGESIZE]:
                self.log("pushed", time.time())
            time.sleep(0.008)

    def remap_during_faults(self):
        """Map a file repeatedly while a fork faults on it. `mmap` holds the mmap lock and waits for pages."""
        ranges = [(self.random.randrange(self.get_size(EVENTS_PATH)), 1) for _ in range(1000)]

        def remap_file():
            with self.source.open(EVENTS_PATH) as file:
                for _ in range(20):
                    mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ).close()

        self.read_in_forks([(EVENTS_PATH, ranges)], 0.002, lambda: self.read_hinted_windows(remap_file))

    def list_large_extents(self, pattern):
        generator, recordings = self.random, [f"{subject}/recording.bin" for subject in SUBJECTS]
        path, size = generator.choice(recordings), self.get_size(recordings[0])
        if pattern == "channels":
            paths = [f"channels/{index:02}.dat" for index in range(CHANNEL_COUNT)]
            length, step = generator.choice([(100_000, 100_000), (30_000, 250_000), (5 << 20, 5 << 20)])
            return [(path, o, length) for o in range(0, self.get_size(paths[0]), step) for path in paths]
        if pattern == "frames" and generator.random() < 0.25:
            table = self.read_ranges(FRAME_TABLE_PATH, [(0, 1 << 20)]).decode()
            return [(path, 0, 1 << 20) for path in table.split()[: generator.randrange(50, 250)]]
        if pattern == "frames":
            orders = [
                FRAME_PATHS[:: generator.choice([1, 2, -1, -3])],
                [path for path in FRAME_PATHS if generator.random() < 0.6],
                [path for index, path in enumerate(FRAME_PATHS) if index % 15 in (4, 5, 6)],
                generator.sample(FRAME_PATHS, 200),
            ]
            return [(path, 0, 1 << 20) for path in generator.choice(orders)]
        if pattern == "random":
            return [(generator.choice(recordings), generator.randrange(size), 20_000) for _ in range(400)]
        if pattern == "jittered":
            return [(path, o + generator.randrange(30_000), 40_000) for o in range(0, size - 30_000, 400_000)]
        if pattern == "backward":
            return [(path, offset, 50_000) for offset in range(size - 1000, 0, -50_000)[:300]]
        if pattern == "pages":
            return self.list_small_extents(generator.choice([path, EVENTS_PATH]), 12)
        if pattern == "files":  # After the first scan, the mount reads the further files into the page cache.
            paths = [f"channels/{index:02}.dat" for index in range(5)]
            return [(path, o, 16_384) for path in paths for o in range(0, self.get_size(path), 16_384)]
        if pattern == "sparse":  # Each long read enlarges the next readahead, of which one page is touched.
            offsets = list(enumerate(range(0, size, 3 << 19)))
            return [(path, o, 1 if index % 2 else 1 << 20) for path in recordings for index, o in offsets]
        if pattern == "slices":
            step, length = generator.randrange(300_000, 900_000), generator.choice([100, 18_720, 70_000])
            starts = range(0, 6 * length, length) if generator.random() < 0.5 else range(0, step, step // 5)
            return [(path, offset, length) for start in starts for offset in range(start, size, step)]
        # Large reads at a regular step, each repeated from the cache, with steps and lengths that change.
        extents = []
        for _ in range(12):
            start, step = generator.randrange(size), generator.choice([-300_001, 0, 4096, 131_072, 500_000])
            offsets = [offset for index in range(6) if 0 <= (offset := start + index * step) < size]
            length = generator.choice([131_072, 200_001, 1 << 20])
            for path in generator.choices(recordings, k=2):
                extents += [(path, offset, length) for offset in offsets]
                extents += [
                    (path, o, generator.choice([length, length, 140_000, 2_500_000])) for o in offsets
                ]
        return extents

    def read_channels_in_forks(self):
        """Processes read the same ranges of different files at once. Threads' page faults hold the GIL."""
        ranges = [(offset, 70_000) for offset in range(0, self.get_size("channels/00.dat"), 90_000)]
        self.read_in_forks([(f"channels/{index // 2:02}.dat", ranges) for index in range(8)])

    def scan_events(self):
        """Processes each scan a part of a text file. Log how much of it stays in the page cache."""
        ranges = [(offset, 16_384) for offset in range(0, self.get_size(EVENTS_PATH), 16_384)]
        count = len(ranges) // self.random.choice([1, 3, 8]) + 1
        self.read_in_forks([(EVENTS_PATH, ranges[i : i + count]) for i in range(0, len(ranges), count)])
        whole_file, counts = (ctypes.c_uint64 * 2)(), (ctypes.c_uint64 * 5)()
        with self.source.open(EVENTS_PATH) as file:
            ctypes.CDLL(None).syscall(SYS_CACHESTAT, file.fileno(), whole_file, counts, 0)
        self.log("page cache", counts[0] * mmap.PAGESIZE)

    def read_in_forks(self, tasks, compute_seconds=0, run_in_parent=lambda: None):
        processes = [
            multiprocessing.get_context("fork").Process(
                target=self.call_guarded, args=(self.read_ranges, path, ranges, compute_seconds)
            )
            for path, ranges in tasks
        ]
        for process in processes:
            process.start()
        run_in_parent()
        for process in processes:
            process.join()
        if exit_codes := [process.exitcode for process in processes if process.exitcode]:
            raise ChildProcessError(f"exit codes {exit_codes}")

    def read_computed_order(self, pattern):
        """Iterate over an array of rows or a shuffled list of paths, or give the rows to a pool."""
        import numpy as np

        global pool_analysis
        if pattern == "paths":
            paths = self.random.sample(FRAME_PATHS, len(FRAME_PATHS))
            self.read_extents(((path, 0, 1 << 20) for path in paths), 0.01)
            return
        path = f"{self.random.choice(SUBJECTS)}/recording.bin"
        rows = np.random.default_rng(self.seed).integers(0, self.get_size(path) // ROW_BYTES - 8, 400)
        if pattern == "array":
            self.read_extents(((path, int(row) * ROW_BYTES, 8 * ROW_BYTES) for row in rows), 0.01)
            return
        pool_analysis = self
        with ProcessPoolExecutor(3, multiprocessing.get_context("fork")) as pool:
            list(pool.map(read_row, [path] * len(rows), rows.tolist(), chunksize=self.random.choice([1, 50])))

    def write_files(self):
        apply_writes = runpy.run_path(Path(__file__).with_name("writes.py"))["apply_writes"]
        for result in apply_writes(Path(self.source.root), self.seed):
            self.log("write", *result)
        self.log("written")
        time.sleep(0.3)  # The interval in which the checker may kill the launcher.

    def run_pattern(self, pattern):
        self.call_guarded(self.read_identity)
        if (pattern, self.interface) == ("walk", "s3"):
            self.call_guarded(self.walk_objects)
        elif pattern == "rerun":
            self.call_guarded(self.read_shuffled_windows)
        elif pattern == "walk":
            self.call_guarded(self.walk_directory, "")
        elif pattern == "writes":
            self.call_guarded(self.write_files)
        elif pattern in COMPUTED_PATTERNS:
            self.call_guarded(self.read_computed_order, pattern)
        elif pattern == "forked":
            self.call_guarded(self.read_channels_in_forks)
        elif pattern == "scans":
            self.call_guarded(self.scan_events)
        elif pattern == "hinted":
            self.call_guarded(self.read_hinted_windows)
        elif pattern == "remapped":
            self.call_guarded(self.remap_during_faults)
        elif pattern == "records":
            self.call_guarded(lambda: self.read_extents(self.list_small_extents(EVENTS_PATH, 8), 0))
        elif pattern in LARGE_PATTERNS:
            compute_seconds = {"pages": 0, "files": 0.0005, "sparse": 0.02}.get(pattern, 0.003)
            self.call_guarded(lambda: self.read_extents(self.list_large_extents(pattern), compute_seconds))
        else:
            for subject in SUBJECTS * (3 if pattern == "passes" else 1):
                self.call_guarded(self.read_recording, subject, pattern)
        self.log("end")


def read_row(path, row):
    pool_analysis.read_ranges(path, [(row * ROW_BYTES, 8 * ROW_BYTES)], 0.03)


if __name__ == "__main__":
    interface, pattern, seed, error_policy = sys.argv[1:]
    Analysis(interface, seed, error_policy == "swallow").run_pattern(pattern)
    if error_policy == "swallow":
        os._exit(0)  # Bypasses exit handlers: only the launcher can still fail the run.
