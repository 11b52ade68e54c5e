"""The analyses of benchmarks.data_path. Each prints one JSON object of figures."""

import json
import mmap
import os
import random
import statistics
import sys
import tempfile
import time
import zlib

import pinch

MIB = 1 << 20
HOT_BYTES = 32 * MIB


def measure_fetch(source: str) -> dict[str, float]:
    """Read the whole file with a hint, and time its last three quarters, when connections are warm."""
    dataset = pinch.open()
    dataset.prefetch("data.bin")
    file, buffer = dataset.open("data.bin"), bytearray(MIB)
    times = [time.perf_counter()]
    while file.readinto(buffer):
        times.append(time.perf_counter())
    with open(source, "rb") as local:
        local.seek(-MIB, os.SEEK_END)
        assert zlib.crc32(local.read()) == zlib.crc32(buffer)
    return {
        "MB/s": 0.75 * file.size / (times[-1] - times[len(times) // 4]) / 1e6,
        "whole MB/s": file.size / (times[-1] - times[0]) / 1e6,
    }


def measure_hits(source: str) -> dict[str, float]:
    file = pinch.open().open("data.bin")
    local, mounted = (os.open(path, os.O_RDONLY) for path in (source, os.environ["PINCH_DATA"] + "/data.bin"))
    assert file.read(HOT_BYTES) == os.pread(local, HOT_BYTES, 0) == os.pread(mounted, HOT_BYTES, 0)

    def read_handle(offset: int, length: int) -> bytes:
        file.seek(offset)
        return file.read(length)

    readers = {
        "pread": lambda offset, length: os.pread(local, length, offset),
        "handle": read_handle,
        "mount": lambda offset, length: os.pread(mounted, length, offset),
    }
    figures = {}
    for length in (4096, 65536, MIB, 4 * MIB):
        offsets = random.Random(1).choices(
            range(0, HOT_BYTES - length, 4096), k=min(2000, 256 * MIB // length)
        )
        seconds = {name: [] for name in readers}
        for _ in range(5):
            for name, read in readers.items():
                start_time = time.perf_counter()
                for offset in offsets:
                    read(offset, length)
                seconds[name].append((time.perf_counter() - start_time) / len(offsets))
                time.sleep(0.05)
        for name, values in seconds.items():
            figures[f"{name} {length >> 10} KiB, us"] = statistics.median(values) * 1e6
    return figures


def measure_mappings(source: str) -> dict[str, float]:
    """Time page faults whose blocks are in Pinch's cache, and not in the mount's page cache."""
    path = os.environ["PINCH_DATA"] + "/data.bin"
    generator = random.Random(1)
    scattered = [start + generator.randrange(4096) for start in range(0, HOT_BYTES - MIB, 256 << 10)]
    generator.shuffle(scattered)
    patterns = {
        "8 B value": (scattered, 8),
        "69 kB window": (scattered, 69_300),
        "1 MiB window": (generator.sample(range(0, HOT_BYTES, 2 * MIB), HOT_BYTES // (2 * MIB)), MIB),
        "1 MiB of a scan": (range(0, HOT_BYTES, MIB), MIB),
    }
    figures = {}
    with open(path, "rb") as mounted, open(source, "rb") as local:
        assert mounted.read(HOT_BYTES) == local.read(HOT_BYTES)
        for pattern, (offsets, length) in patterns.items():
            checksums = set()
            for name, file in (("local", local), ("mount", mounted)):
                seconds = []
                for _ in range(9):
                    os.posix_fadvise(mounted.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                    with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
                        start_time = time.perf_counter()
                        samples = [mapping[offset : offset + length : 1024] for offset in offsets]
                        seconds.append((time.perf_counter() - start_time) / len(offsets))
                    checksums.add(zlib.crc32(b"".join(samples)))
                figures[f"{name} {pattern}, us"] = statistics.median(seconds) * 1e6
            assert len(checksums) == 1
    return figures


def measure_writes(source: str) -> dict[str, float]:
    """Write through the mount, and into a directory on the output directory's file system."""
    block = os.urandom(MIB)

    def write_large_file(directory: str) -> int:
        with open(f"{directory}/large.bin", "wb") as file:
            for _ in range(256):
                file.write(block)
        return 256

    def write_mapping(directory: str) -> int:
        with open(f"{directory}/mapped.bin", "w+b") as file:
            file.truncate(256 * MIB)
            with mmap.mmap(file.fileno(), 0) as mapping:
                for _ in range(256):
                    mapping.write(block)
        return 256

    def create_small_files(directory: str) -> int:
        for index in range(2000):
            with open(f"{directory}/{index}.bin", "wb") as file:
                file.write(block[:4096])
        return 2000

    def patch_file(directory: str) -> int:
        with open(f"{directory}/data.bin", "r+b", buffering=0) as file:
            for offset in random.Random(1).choices(range(HOT_BYTES), k=2000):
                os.pwrite(file.fileno(), block[:100], offset)
        return 2000

    writers = {
        "1 MiB appended": write_large_file,
        "1 MiB mapped": write_mapping,
        "4 KiB file": create_small_files,
        "100 B patch": patch_file,
    }
    figures = {}
    with tempfile.TemporaryDirectory(dir=os.curdir) as local_directory:
        with open(f"{local_directory}/data.bin", "wb") as file:
            file.write(bytes(HOT_BYTES))
        for operation, write in writers.items():
            for name, directory in (("local", local_directory), ("mount", os.environ["PINCH_DATA"])):
                start_time = time.perf_counter()
                count = write(directory)
                figures[f"{name} {operation}, us"] = (time.perf_counter() - start_time) / count * 1e6
    return figures


def measure_memory(source: str) -> dict[str, float]:
    """Sum the proportional set sizes of the launcher's processes, without the cache, after a scan."""
    import psutil

    with open(os.environ["PINCH_DATA"] + "/data.bin", "rb") as file:
        while file.read(MIB):
            pass
    launcher = psutil.Process().parent().parent()  # The supervisor is between them.
    kibibytes = {"Pss_Anon:": 0, "Pss_File:": 0}
    for process in {launcher, *launcher.children(recursive=True)} - {psutil.Process()}:
        with open(f"/proc/{process.pid}/smaps_rollup") as file:
            for name, value, *_ in map(str.split, file):
                if name in kibibytes:
                    kibibytes[name] += int(value)
    return {"anonymous MiB": kibibytes["Pss_Anon:"] / 1024, "file-backed MiB": kibibytes["Pss_File:"] / 1024}


if __name__ == "__main__":
    print(json.dumps(globals()[f"measure_{sys.argv[1]}"](sys.argv[2])))
