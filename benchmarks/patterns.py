"""Simulate first runs of synthetic access patterns: python -m benchmarks.patterns --help."""

import argparse
import functools
import itertools
import random
from concurrent.futures import ProcessPoolExecutor

from benchmarks.report import print_table
from pinch.model.digest import BLOCK_BYTES, BLOCKS_PER_CHUNK
from pinch.model.names import parse_size
from pinch.predictors.ensemble import PREDICTOR_NAMES
from pinch.scheduler.budget import divide_budget
from pinch.simulator.baselines import LruSimulation
from pinch.simulator.link import PROFILES
from pinch.simulator.simulation import Simulation
from pinch.simulator.workload import Read, create_manifest, split_reads

KIB, MIB = 1 << 10, 1 << 20
COMPUTE_BYTES_PER_SECOND = 150e6
SHARDS = [b"shards/part-%02d.bin" % index for index in range(12)]
SESSIONS = [b"ses-%02d/signal.bin" % index for index in range(4)]
IMAGES = [b"images/%04d.png" % index for index in range(3000)]
FILE_SIZES = {
    b"large.bin": 16384 * MIB,
    **dict.fromkeys(SHARDS, 40 * MIB),
    **dict.fromkeys(SESSIONS, 600 * MIB),
    **dict.fromkeys(IMAGES, 150 * KIB),
}


def create_patterns() -> dict[str, list[tuple[bytes, int, int]]]:
    """Return the (path, offset, length) reads of each pattern."""
    generator = random.Random(7)

    def draw_reads(paths: list[bytes], count: int, length: int, stop: int = 0):
        chosen_paths = generator.choices(paths, k=count)
        return [
            (path, generator.randrange((stop or FILE_SIZES[path]) - length), length) for path in chosen_paths
        ]

    def draw_zipf_rows(count: int, row_count: int) -> list[int]:
        rows = generator.sample(range(row_count), row_count)
        return generator.choices(rows, [1 / rank for rank in range(1, row_count + 1)], k=count)

    session = SESSIONS[0]
    positions = itertools.accumulate(generator.gauss(0, 6 * MIB) for _ in range(600))
    return {
        "uniform in 150 MiB": draw_reads([b"large.bin"], 1500, 16 * KIB, 150 * MIB),
        "uniform in 600 MiB": draw_reads([session], 1000, 100 * KIB),
        "uniform in 16 GiB": draw_reads([b"large.bin"], 600, 100 * KIB),
        "uniform, 20 reads": draw_reads([session], 20, 100 * KIB),
        "uniform, one session after another": [
            read for path in SESSIONS for read in draw_reads([path], 200, 32 * KIB)
        ],
        "shuffled over 12 files": draw_reads(SHARDS, 1200, 48 * KIB),
        "shuffled small files": [(path, 0, 150 * KIB) for path in generator.sample(IMAGES, 600)],
        "Zipf rows": [(session, row * 64 * KIB, 64 * KIB) for row in draw_zipf_rows(4000, 9600)],
        "random walk": [(b"large.bin", int(8192 * MIB + position), 64 * KIB) for position in positions],
        "ascending passes": [read for _ in range(5) for read in sorted(draw_reads([session], 120, 70 * KIB))],
        "uniform, then two scans": draw_reads([session], 200, 64 * KIB)
        + [(SESSIONS[1], index * MIB, MIB) for index in range(90)] * 2,
        "scattered 6 MiB reads": draw_reads([b"large.bin"], 60, 6 * MIB),
        "reads of 1 to 9 MiB": [
            read
            for _ in range(60)
            for read in draw_reads([b"large.bin"], 1, generator.randrange(MIB, 9 * MIB))
        ],
        "first 3 MiB of 16 files": [
            (path, index * 256 * KIB, 256 * KIB) for path in SHARDS + SESSIONS for index in range(12)
        ],
    }


def simulate_pattern(options: argparse.Namespace, name: str) -> dict[str, str]:
    manifest, profile = create_manifest(FILE_SIZES), PROFILES[options.link]
    reads = [Read(*read, 0.002 + read[2] / COMPUTE_BYTES_PER_SECOND) for read in create_patterns()[name]]
    reads = split_reads(reads, MIB)
    budget = divide_budget(options.budget, options.memory)
    result = Simulation(manifest, budget, profile, predictor_names=options.predictors).run(reads)
    demand_only = Simulation(manifest, budget, profile, predictor_names=()).run(reads)
    chunk_lru = LruSimulation(manifest, options.budget // BLOCK_BYTES, profile, BLOCKS_PER_CHUNK).run(reads)
    return {
        "pattern": name,
        "Pinch": f"{result.stall_seconds:.2f}",
        "demand": f"{demand_only.stall_seconds:.2f}",
        "chunk LRU": f"{chunk_lru.stall_seconds:.2f}",
        "/ demand": f"{result.fetched_blocks / demand_only.fetched_blocks:.2f}",
        "/ chunk LRU": f"{result.fetched_blocks / chunk_lru.fetched_blocks:.2f}",
    }


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.patterns", description=__doc__)
    parser.add_argument("--link", choices=PROFILES, default="wan")
    parser.add_argument("--budget", type=parse_size, default="128MiB")
    parser.add_argument("--memory", type=parse_size, default="64MiB", help="the memory tier's limit")
    parser.add_argument("--predictors", nargs="*", choices=PREDICTOR_NAMES, default=PREDICTOR_NAMES)
    options = parser.parse_args()
    with ProcessPoolExecutor(8) as pool:
        rows = list(pool.map(functools.partial(simulate_pattern, options), create_patterns()))
    print_table("Simulated stall seconds, and Pinch's bytes", rows)


if __name__ == "__main__":
    main()
