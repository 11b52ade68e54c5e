"""One worker with a real-size cache, in a 16 GB cgroup: python -m benchmarks.large_worker.

The analysis reads a version twice in a shuffled order of chunks, and checks every chunk. The version's files
have equal content, so the cluster stores little, while a private agent caches each file separately.
"""

import argparse
import json
import os
import random
import subprocess
import sys
import tempfile
import time
import zlib
from pathlib import Path

import psutil

from benchmarks.cache_sampler import sample_cache_bytes
from benchmarks.cgroup import create_memory_cgroup
from benchmarks.mix import MIB, build_environment

CHUNK_BYTES = 4 * MIB
FILE_CHUNK_COUNT = 64
MEMORY_LIMIT_BYTES = 16 * 10**9


def read_version(source_file: Path) -> None:
    import pinch

    with source_file.open("rb") as file:
        checksums = [zlib.crc32(file.read(CHUNK_BYTES)) for _ in range(FILE_CHUNK_COUNT)]
    dataset = pinch.open()
    files = [dataset.open(name) for name in dataset.listdir()]
    reads = [(file, index) for file in files for index in range(FILE_CHUNK_COUNT)]
    random.Random(1).shuffle(reads)
    buffer = bytearray(CHUNK_BYTES)
    for pass_number in (1, 2):
        start_time, max_seconds = time.monotonic(), 0.0
        for file, index in reads:
            read_start_time = time.monotonic()
            file.seek(index * CHUNK_BYTES)
            file.readinto(buffer)
            max_seconds = max(max_seconds, time.monotonic() - read_start_time)
            assert zlib.crc32(buffer) == checksums[index]
        rate = len(reads) * CHUNK_BYTES / (time.monotonic() - start_time) / 1e6
        print(f"pass {pass_number}: {rate:.0f} MB/s, slowest read {max_seconds:.2f} s", flush=True)


def measure_worker(options: argparse.Namespace, directory: Path) -> None:
    source_file = directory / "source" / "0"
    source_file.parent.mkdir()
    source_file.write_bytes(os.urandom(FILE_CHUNK_COUNT * CHUNK_BYTES))
    for index in range(1, options.gibibytes * 1024 * MIB // (FILE_CHUNK_COUNT * CHUNK_BYTES)):
        os.link(source_file, source_file.with_name(str(index)))
    environment = build_environment() | {
        "PINCH_CONFIG": str(directory / "cluster" / "client.toml"),
        "PINCH_CACHE_DIR": str(directory),
    }
    pinch = [sys.executable, "-m", "pinch"]
    subprocess.run([*pinch, "cluster", "up", directory / "cluster"], check=True, capture_output=True)
    try:
        subprocess.run([*pinch, "publish", source_file.parent, "data"], env=environment, check=True)
        with create_memory_cgroup(MEMORY_LIMIT_BYTES) as cgroup:
            command = [*cgroup.build_prefix(), *pinch, "run", "data", "--max-fetch", "100%"]
            command += ["--cache-budget", options.cache_budget, "--report", directory / "report.json", "--"]
            start_time = time.monotonic()
            subprocess.run([*command, "true"], env=environment, check=True)
            print(f"empty run: {time.monotonic() - start_time:.2f} s")
            analysis = [sys.executable, "-m", "benchmarks.large_worker", "--read", source_file]
            for _ in range(options.runs):
                sample_run(subprocess.Popen([*command, *analysis], env=environment))
                report = json.loads((directory / "report.json").read_text())
                print(f"fetched {report['bytes_fetched'] / MIB:.0f} MiB, status {report['status']}")
    finally:
        subprocess.run([*pinch, "cluster", "down", directory / "cluster"], capture_output=True)


def sample_run(launcher: subprocess.Popen[bytes]) -> None:
    time.sleep(1)
    children = Path(f"/proc/{launcher.pid}/task/{launcher.pid}/children").read_text().split()
    agent = psutil.Process(int(children[0]))
    cache_bytes = private_bytes = cpu_seconds = 0
    while launcher.poll() is None:
        try:
            memory, cpu_seconds = agent.memory_info(), sum(agent.cpu_times()[:2])
        except psutil.NoSuchProcess:
            break
        private_bytes = max(private_bytes, memory.rss - memory.shared)
        cache_bytes = max(cache_bytes, sample_cache_bytes([agent.pid]))
        time.sleep(0.2)
    launcher.wait()
    print(
        f"peaks: cache files {cache_bytes / MIB:.0f} MiB, the agent's private memory with its tables "
        f"{private_bytes / MIB:.0f} MiB; the agent's CPU {cpu_seconds:.0f} s"
    )


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.large_worker", description=__doc__)
    parser.add_argument("--cache-budget", default="20GiB")
    parser.add_argument("--gibibytes", type=int, default=24, help="size of the version")
    parser.add_argument("--runs", type=int, default=2, help="later runs replay the first one's trace")
    parser.add_argument("--directory", default="/var/tmp", help="where to put the cluster and the cache")
    parser.add_argument("--read", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.read:
        read_version(options.read)
        return
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        measure_worker(options, Path(directory))


if __name__ == "__main__":
    main()
