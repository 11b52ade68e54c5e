"""The analyses of benchmarks.data_path. Each prints one JSON object of figures."""

import json
import os
import random
import statistics
import sys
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


def measure_memory(source: str) -> dict[str, float]:
    """Sum the proportional set sizes of the launcher's processes, without the cache, after a scan."""
    import psutil

    with open(os.environ["PINCH_DATA"] + "/data.bin", "rb") as file:
        while file.read(MIB):
            pass
    launcher = psutil.Process().parent()
    kibibytes = {"Pss_Anon:": 0, "Pss_File:": 0}
    for process in {launcher, *launcher.children(recursive=True)} - {psutil.Process()}:
        with open(f"/proc/{process.pid}/smaps_rollup") as file:
            for name, value, *_ in map(str.split, file):
                if name in kibibytes:
                    kibibytes[name] += int(value)
    return {"anonymous MiB": kibibytes["Pss_Anon:"] / 1024, "file-backed MiB": kibibytes["Pss_File:"] / 1024}


if __name__ == "__main__":
    print(json.dumps(globals()[f"measure_{sys.argv[1]}"](sys.argv[2])))
