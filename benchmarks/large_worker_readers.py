"""The analysis of benchmarks.large_worker. It checks every byte, and prints its figures as JSON.

File `index` has content `index % CONTENT_COUNT`, and so has the Zarr array of the same index.
"""

import json
import multiprocessing
import os
import random
import sys
import time
import zlib
from collections.abc import Iterator
from pathlib import Path

MIB = 1 << 20
CONTENT_COUNT = 8
FILE_BYTES = 128 * MIB
ZARR_CHUNK_BYTES = 4 * MIB
READ_BYTES = MIB
MISS_BYTES = 4096
MISS_SECONDS = 5


def open_file(interface: str, index: int):
    if interface == "mount":
        return open(f"{os.environ['PINCH_DATA']}/files/{index}", "rb", buffering=0)
    if interface == "fsspec":
        import fsspec

        return fsspec.open(f"pinch://{os.environ['PINCH_VERSION']}/files/{index}").open()
    import pinch

    return pinch.open().open(f"files/{index}")


def iterate_parts(interface: str, index: int) -> Iterator[memoryview]:
    if interface == "zarr":
        import zarr

        import pinch

        array = zarr.open_array(pinch.open().get_store(f"arrays/{index}"), mode="r")
        for start in range(0, FILE_BYTES, 4 * ZARR_CHUNK_BYTES):
            yield memoryview(array[start : start + 4 * ZARR_CHUNK_BYTES])
        return
    buffer = memoryview(bytearray(READ_BYTES))
    with open_file(interface, index) as file:
        while count := file.readinto(buffer):
            yield buffer[:count]


def scan_files(interface: str, indexes: range, checksums: list[int]) -> int:
    for index in indexes:
        checksum = 0
        for part in iterate_parts(interface, index):
            checksum = zlib.crc32(part, checksum)
        assert checksum == checksums[index % CONTENT_COUNT], f"file {index} differs from its source"
    return len(indexes) * FILE_BYTES


def read_at_random(interface: str, indexes: range, source_directory: Path) -> int:
    files = {index: open_file(interface, index) for index in indexes}
    sources = [
        os.open(source_directory / "files" / str(index), os.O_RDONLY) for index in range(CONTENT_COUNT)
    ]
    deadline, read_count, generator = time.monotonic() + MISS_SECONDS, 0, random.Random()
    while time.monotonic() < deadline:
        index, offset = generator.choice(indexes), generator.randrange(0, FILE_BYTES, MISS_BYTES)
        files[index].seek(offset)
        assert files[index].read(MISS_BYTES) == os.pread(sources[index % CONTENT_COUNT], MISS_BYTES, offset)
        read_count += 1
    return read_count


def run_readers(pattern: str, interface: str, source_directory: Path, process_count: int, pass_count: int):
    file_count = len(os.listdir(source_directory / "files"))
    checksums = json.loads((source_directory / "checksums.json").read_text())
    function, last_argument = (
        (scan_files, checksums) if pattern == "scan" else (read_at_random, source_directory)
    )
    jobs = [
        (interface, range(start, file_count, process_count), last_argument) for start in range(process_count)
    ]
    rates = []
    with multiprocessing.get_context("fork").Pool(process_count) as pool:
        for _ in range(pass_count):
            start_time = time.monotonic()
            rates.append(sum(pool.starmap(function, jobs, 1)) / (time.monotonic() - start_time))
    return rates


if __name__ == "__main__":
    print(json.dumps(run_readers(*sys.argv[1:3], Path(sys.argv[3]), *map(int, sys.argv[4:6]))))
