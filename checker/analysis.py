"""The user code of a run. It logs the result of every operation, one JSON array a line.

Usage: python analysis.py INTERFACE PATTERN SEED swallow|raise, with the log's path in $CHECKER_LOG.
The log's path is not an argument, so that a rerun has the same command line.
"""

import array
import json
import mmap
import os
import random
import runpy
import stat
import sys
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

IDENTITY_PATH = "identity.txt"
SUBJECTS = ("sub-01", "sub-02", "sub-03")
ROW_BYTES = 770
NPY_HEADER_BYTES = 128
INTERFACES = ("mount", "mmap", "handles")
PATTERNS = ("sequential", "strided", "scattered", "indexed", "threaded", "passes", "walk")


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
    def __init__(self, interface, seed, swallows_errors):
        self.log_descriptor = os.open(os.environ["CHECKER_LOG"], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        self.log("start", os.getpid(), os.environ["PINCH_VERSION"], os.environ.get("PINCH_DATA"), time.time())
        self.interface, self.swallows_errors = interface, swallows_errors
        self.seed, self.random = int(seed), random.Random(seed)
        if interface == "handles":
            import pinch

            self.source = pinch.open()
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

    def read_ranges(self, path, ranges, compute_seconds=0.003):
        """Read each (offset, length) of `ranges`, and return the last range's bytes."""
        with self.source.open(path) as file:
            is_mapped = self.interface == "mmap" and self.get_size(path) > 0
            reader = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) if is_mapped else file
            for offset, length in ranges:
                reader.seek(offset)
                data = reader.read(length)
                self.log("read", path, offset, length, len(data), zlib.crc32(data))
                time.sleep(compute_seconds)
        return data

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

    def write_files(self):
        apply_writes = runpy.run_path(Path(__file__).with_name("writes.py"))["apply_writes"]
        for result in apply_writes(Path(self.source.root), self.seed):
            self.log("write", *result)
        self.log("written")
        time.sleep(0.3)  # The interval in which the checker may kill the launcher.

    def run_pattern(self, pattern):
        self.call_guarded(self.read_identity)
        if pattern == "walk":
            self.call_guarded(self.walk_directory, "")
        elif pattern == "writes":
            self.call_guarded(self.write_files)
        else:
            for subject in SUBJECTS * (3 if pattern == "passes" else 1):
                self.call_guarded(self.read_recording, subject, pattern)
        self.log("end")


if __name__ == "__main__":
    interface, pattern, seed, error_policy = sys.argv[1:]
    Analysis(interface, seed, error_policy == "swallow").run_pattern(pattern)
    if error_policy == "swallow":
        os._exit(0)  # Bypasses exit handlers: only the launcher can still fail the run.
