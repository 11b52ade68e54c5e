"""Simulate first runs of synthetic access patterns: python -m benchmarks.patterns --help."""

import argparse
import functools
import itertools
import random
from concurrent.futures import ProcessPoolExecutor

from benchmarks.lru_simulation import LruSimulation
from benchmarks.report import print_table
from pinch.model.digest import BLOCK_BYTES, BLOCKS_PER_CHUNK
from pinch.model.names import parse_size
from pinch.policy.predictors.ensemble import PREDICTOR_NAMES
from pinch.policy.scheduler.budget import divide_budget
from pinch.policy.simulator.link import PROFILES
from pinch.policy.simulator.simulation import Simulation
from pinch.policy.simulator.workload import Read, create_manifest, split_reads

KIB, MIB = 1 << 10, 1 << 20
COMPUTE_BYTES_PER_SECOND = 150e6
VOLUME_BYTES = 104 * 90 * 72 * 2
SHARDS = [b"shards/part-%02d.bin" % index for index in range(12)]
SESSIONS = [b"ses-%02d/signal.bin" % index for index in range(4)]
CHANNELS = [b"channels/CSC%d.ncs" % index for index in range(96)]
IMAGES = [b"images/%04d.png" % index for index in range(3000)]
FILE_SIZES = {
    b"large.bin": 16384 * MIB,
    **dict.fromkeys(SHARDS, 40 * MIB),
    **dict.fromkeys(SESSIONS, 600 * MIB),
    **dict.fromkeys(CHANNELS, 30 * MIB),
    **{b"volume/c/%d/%d/%d" % cell: 400 * KIB for cell in itertools.product(range(14), repeat=3)},
    **dict.fromkeys(IMAGES, 150 * KIB),
    **{path.replace(b"images", b"masks"): 150 * KIB for path in IMAGES},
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
        "backward scan": [(session, index * 256 * KIB, 256 * KIB) for index in reversed(range(1200))],
        "16 interleaved scans of one file": [
            (b"large.bin", part * 900 * MIB + index * 128 * KIB, 128 * KIB)
            for index in range(150)
            for part in range(16)
        ],
        "12 interleaved files": [
            (path, index * 96 * KIB, 96 * KIB) for index in range(200) for path in SHARDS
        ],
        "96 interleaved files": [
            (path, index * 64 * KIB, 64 * KIB) for index in range(80) for path in CHANNELS
        ],
        "windows of 96 files": [(path, index * MIB, 20 * KIB) for index in range(25) for path in CHANNELS],
        "random windows of 96 files": [
            (path, offset, 20 * KIB) for offset in generator.sample(range(29 * MIB), 25) for path in CHANNELS
        ],
        "stride with jitter": [
            (b"large.bin", index * 10 * MIB + generator.randrange(200 * KIB), 300 * KIB)
            for index in range(400)
        ],
        "overlapping windows": [(session, index * MIB, 3 * MIB) for index in range(300)],
        "window and template in turn": [
            read
            for index in range(400)
            for read in ((session, index * 1200 * KIB, 400 * KIB), (SHARDS[0], index % 20 * MIB, 200 * KIB))
        ],
        "uniform 2 MiB reads in 600 MiB": draw_reads([session], 400, 2 * MIB),
        "half of the small files, in order": [
            (path, 0, 150 * KIB) for path in sorted(generator.sample(IMAGES, 1500))
        ],
        "small files in shuffled batches": [
            (path, 0, 150 * KIB)
            for start in range(0, 1500, 100)
            for path in generator.sample(IMAGES[start : start + 100], 100)
        ],
        "three shuffled epochs of small files": [
            (path, 0, 150 * KIB) for _ in range(3) for path in generator.sample(IMAGES[:500], 500)
        ],
        "tiles of 40 rows": [
            (b"large.bin", row * 20 * MIB + tile * 256 * KIB, 100 * KIB)
            for tile in range(30)
            for row in range(40)
        ],
        "random tiles of 40 rows": [
            (b"large.bin", start + row * 2 * MIB, 8 * KIB)
            for start in generator.sample(range(16000 * MIB), 40)
            for row in range(40)
        ],
        "random runs of buffered reads": [
            (b"large.bin", start + offset, 8 * KIB)
            for start in generator.sample(range(16000 * MIB), 100)
            for offset in range(0, generator.randrange(100 * KIB, 1500 * KIB), 8 * KIB)
        ],
        "a box of a chunk grid": [
            (b"volume/c/%d/%d/%d" % cell, 0, 400 * KIB)
            for cell in itertools.product(range(1, 13), range(3, 9), range(4, 12))
        ],
        "a chunk grid in column order": [
            (b"volume/c/%d/%d/%d" % cell[::-1], 0, 400 * KIB)
            for cell in itertools.product(range(5), range(14), range(14))
        ],
        "random rows of a chunk grid": [
            (b"volume/c/%d/%d/%d" % (row // 14, row % 14, column), 0, 400 * KIB)
            for row in generator.sample(range(196), 60)
            for column in range(14)
        ],
        "the middle of every third file": [(path, 11 * MIB, 500 * KIB) for path in CHANNELS[::3]],
        "forward, then backward": [
            (session, index * MIB, MIB) for index in [*range(300), *range(300, 0, -1)]
        ],
        "scan with random skips": [
            (session, index * 200 * KIB, 200 * KIB) for index in sorted(generator.sample(range(3000), 900))
        ],
        "bursts of a random stride": [
            (b"large.bin", start + index * step, 30 * KIB)
            for start, step in zip(generator.sample(range(15000 * MIB), 40), itertools.cycle((MIB, 3 * MIB)))
            for index in range(12)
        ],
        "random epochs of 40 chosen rows": [
            (b"large.bin", row * 40 * MIB + offset, 100 * KIB)
            for offset in generator.sample(range(39 * MIB), 80)
            for row in sorted(random.Random(1).sample(range(384), 40))
        ],
        "pairs of files": [
            (path, 0, 150 * KIB)
            for image in IMAGES[:1000]
            for path in (image, image.replace(b"images", b"masks"))
        ],
        "shuffle buffer": [
            (session, index * 100 * KIB, 100 * KIB)
            for index in sorted(range(3000), key=lambda index: index + generator.uniform(0, 300))
        ],
        "one slice of 300 volumes after another": [
            (session, volume * VOLUME_BYTES + offset, 18_720)
            for offset in range(0, 24 * 18_720, 18_720)
            for volume in range(300)
        ],
        "page faults of random voxels": [
            (session, (volume * VOLUME_BYTES + offset) // (32 * KIB) * 32 * KIB, 32 * KIB)
            for offset in generator.sample(range(VOLUME_BYTES), 12)
            for volume in range(300)
        ],
        "time series of random regions of a chunk grid": [
            (b"volume/c/%d/%d/%d" % (time, row + index // 2, column + index % 2), 0, 400 * KIB)
            for row, column in generator.sample(list(itertools.product(range(13), repeat=2)), 15)
            for time in range(14)
            for index in range(4)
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
