"""Replay recorded traces through the production scheduler: python -m benchmarks.simulate --help."""

import argparse
import csv
import functools
import gzip
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from benchmarks.lru_simulation import LruSimulation
from benchmarks.report import print_table
from pinch.model.digest import BLOCK_BYTES, BLOCKS_PER_CHUNK
from pinch.model.names import parse_size
from pinch.policy.predictors.ensemble import PREDICTOR_NAMES
from pinch.policy.scheduler.budget import divide_budget
from pinch.policy.simulator.baselines import count_belady_misses, get_read_keys
from pinch.policy.simulator.link import PROFILES
from pinch.policy.simulator.simulation import Simulation
from pinch.policy.simulator.workload import Read, create_manifest, split_reads

TRACE_DIRECTORY = Path(__file__).with_name("traces")
MOUNT_READ_BYTES = 1 << 20
STARTUP_SECONDS = 0.3


def read_rows(name: str) -> list[dict[str, str]]:
    with gzip.open(TRACE_DIRECTORY / f"{name}.csv.gz", "rt") as file:
        return list(csv.DictReader(file))


def load_reads(name: str) -> list[Read]:
    rows = read_rows(name)
    streams = {stream: index for index, stream in enumerate(dict.fromkeys(row["stream"] for row in rows))}
    times = [float(row["time_s"]) for row in rows]
    reads = [
        Read(
            row["path"].encode(),
            int(row["offset"]),
            int(row["length"]),
            max(time - previous, 0),
            streams[row["stream"]],
        )
        for row, time, previous in zip(rows, times, [times[0] - STARTUP_SECONDS, *times], strict=False)
    ]
    return split_reads(reads, MOUNT_READ_BYTES)


def simulate_trace(options: argparse.Namespace, name: str) -> list[str]:
    """A base trace is a first run. Every other variant runs after the base, whose trace it finds."""
    manifest = create_manifest({row["path"].encode(): int(row["size"]) for row in read_rows("file_sizes")})
    budget, profile = divide_budget(options.budget, options.memory), PROFILES[options.link]
    analysis, variant = name.split(".")
    reads = load_reads(name)

    def run_demand_only(reads: list[Read]):
        return Simulation(manifest, budget, profile, predictor_names=()).run(reads)

    earlier = [] if variant == "base" else [run_demand_only(load_reads(f"{analysis}.base"))]
    result = Simulation(manifest, budget, profile, earlier, variant == "rerun", options.predictors).run(reads)
    demand_only = run_demand_only(reads)
    perfect = Simulation(manifest, budget, profile, [demand_only], True).run(reads)
    capacity = options.budget // BLOCK_BYTES
    chunk_lru = LruSimulation(manifest, capacity, profile, BLOCKS_PER_CHUNK).run(reads)
    readahead = LruSimulation(manifest, capacity, profile).run(reads, has_readahead=True)
    unpaced = LruSimulation(manifest, capacity, profile).run(reads, is_replayed=True)
    belady_count = count_belady_misses(
        [key for keys in get_read_keys(manifest, reads) for key in keys], capacity
    )
    return [
        name,
        f"{result.compute_seconds:.2f}",
        *(
            f"{item.stall_seconds:.2f}"
            for item in (result, demand_only, chunk_lru, readahead, unpaced, perfect)
        ),
        f"{result.fetched_blocks / belady_count:.2f}",
        f"{result.fetched_blocks / chunk_lru.fetched_blocks:.2f}",
        f"{result.unused_blocks / result.fetched_blocks:.0%}",
        " ".join(
            f"{source} {item.used_blocks}/{item.prefetched_blocks}"
            for source, item in result.statistics.items()
            if item.prefetched_blocks
        ),
    ]


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.simulate", description=__doc__)
    parser.add_argument("patterns", nargs="*", default=[""], help="parts of trace names; all if omitted")
    parser.add_argument("--link", choices=PROFILES, default="wan")
    parser.add_argument("--budget", type=parse_size, default="128MiB")
    parser.add_argument("--memory", type=parse_size, default="64MiB", help="the memory tier's limit")
    parser.add_argument("--predictors", nargs="*", choices=PREDICTOR_NAMES, default=PREDICTOR_NAMES)
    options = parser.parse_args()
    names = sorted(path.name.removesuffix(".csv.gz") for path in TRACE_DIRECTORY.glob("*.*.csv.gz"))
    names = [name for name in names if any(pattern in name for pattern in options.patterns)]
    with ProcessPoolExecutor(8) as pool:
        rows = list(pool.map(functools.partial(simulate_trace, options), names))
    stall_columns = ["Pinch", "demand", "chunk LRU", "readahead", "unpaced", "own trace"]
    totals = [f"{sum(float(row[index]) for row in rows):.2f}" for index in range(1, 2 + len(stall_columns))]
    header = [
        "trace",
        "compute",
        *stall_columns,
        "/ Belady",
        "/ chunk LRU",
        "unused",
        "blocks used/prefetched",
    ]
    rows.append(["total", *totals, "", "", "", ""])
    title = "Simulated compute and stall seconds, and Pinch's bytes"
    print_table(title, [dict(zip(header, row, strict=True)) for row in rows])


if __name__ == "__main__":
    main()
