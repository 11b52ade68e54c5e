"""Simulate runs that find the trace of another analysis: python -m benchmarks.wrong_traces --help."""

import argparse
import functools
import itertools
import random
from concurrent.futures import ProcessPoolExecutor

from benchmarks.report import print_table
from pinch.model.names import parse_size
from pinch.policy.scheduler.budget import Budget, divide_budget
from pinch.policy.simulator.link import PROFILES
from pinch.policy.simulator.simulation import Result, Simulation
from pinch.policy.simulator.workload import Read, create_manifest, split_reads

KIB, MIB = 1 << 10, 1 << 20
FILE_BYTES = 384 * MIB
MANIFEST = create_manifest({b"signal.bin": FILE_BYTES})
POOL_SIZE = 4
COMPUTE_BYTES_PER_SECOND = 150e6  # Of all readers together.
COMPUTE_SECONDS_PER_READ = 0.001
MAX_TIME_RATIO, MAX_BYTE_RATIO = 1.1, 1.2

Task = list[tuple[int, int]]  # The offset and the length of each read.


@functools.cache
def create_workloads() -> dict[str, tuple[int, list[Task]]]:
    """Return each workload's count of readers, and the tasks that they take from a queue."""
    generator = random.Random(7)

    def draw_reads(count: int, length: int) -> Task:
        return [(generator.randrange(FILE_BYTES - length), length) for _ in range(count)]

    def list_strided_reads(step: int, length: int, start: int = 0, stop: int = FILE_BYTES) -> Task:
        return [(offset, length) for offset in range(start, stop, step)]

    return {
        "scan": (1, [list_strided_reads(MIB, MIB)]),
        "first quarter": (1, [list_strided_reads(256 * KIB, 256 * KIB, stop=FILE_BYTES // 4)]),
        "stride": (1, [list_strided_reads(2 * MIB, 200 * KIB)]),
        "three strided passes": (1, [list_strided_reads(3 * MIB, MIB, start * MIB) for start in range(3)]),
        "dense events": (1, [sorted(draw_reads(800, 100 * KIB))]),
        "sparse events": (1, [sorted(draw_reads(60, 100 * KIB))]),
        "random reads": (1, [draw_reads(300, 100 * KIB)]),
        "random intervals": (1, [draw_reads(30, 5 * MIB)]),
        "pool: scan": (POOL_SIZE, [[read] for read in list_strided_reads(6 * MIB, 6 * MIB)] * 2),
        "pool: quarters": (
            POOL_SIZE,
            [list_strided_reads(MIB, MIB, index * 96 * MIB, (index + 1) * 96 * MIB) for index in range(4)],
        ),
        "pool: units": (POOL_SIZE, [sorted(draw_reads(300, 60 * KIB)) for _ in range(12)]),
        "pool: random reads": (POOL_SIZE, [[read] for read in draw_reads(800, 128 * KIB)]),
    }


def run_workload(name: str, simulation: Simulation) -> Result:
    link = simulation.scheduler.link
    link.is_cluster_quiet, link.min_round_trip_seconds = True, PROFILES["wan"].round_trip_seconds
    reader_count, tasks = create_workloads()[name]
    queue = iter(tasks)

    def iterate_reads(stream: int):
        generator = random.Random(stream)
        for offset, length in itertools.chain.from_iterable(queue):
            seconds = reader_count * (COMPUTE_SECONDS_PER_READ + length / COMPUTE_BYTES_PER_SECOND)
            read = Read(b"signal.bin", offset, length, seconds * generator.uniform(0.7, 1.3), stream)
            yield from split_reads([read], MIB)

    return simulation.run_readers([iterate_reads(stream) for stream in range(reader_count)])


@functools.cache
def simulate_first_run(name: str, budget: Budget) -> Result:
    return run_workload(name, Simulation(MANIFEST, budget, PROFILES["wan"]))


def compare_runs(budget: Budget, case: tuple[str, str, bool]) -> tuple[float, float]:
    """Return the time and the bytes of a run with a wrong trace, over those without a trace."""
    name, trace_name, is_same_command = case
    first, earlier = simulate_first_run(name, budget), simulate_first_run(trace_name, budget)
    result = run_workload(name, Simulation(MANIFEST, budget, PROFILES["wan"], [earlier], is_same_command))
    return (
        (result.compute_seconds + result.stall_seconds) / (first.compute_seconds + first.stall_seconds),
        result.fetched_blocks / first.fetched_blocks,
    )


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.wrong_traces", description=__doc__)
    parser.add_argument("--budget", type=parse_size, default="128MiB")
    parser.add_argument("--memory", type=parse_size, default="30MiB", help="the memory tier's limit")
    options = parser.parse_args()
    pairs = itertools.permutations(create_workloads(), 2)
    cases = [(*pair, is_same_command) for pair in pairs for is_same_command in (False, True)]
    compare_case = functools.partial(compare_runs, divide_budget(options.budget, options.memory))
    with ProcessPoolExecutor(4) as pool:
        ratios = list(pool.map(compare_case, cases, chunksize=8))
    rows = [
        {
            "run": name,
            "trace": trace_name,
            "command": "same" if is_same_command else "other",
            "time": f"{time_ratio:.2f}",
            "bytes": f"{byte_ratio:.2f}",
        }
        for (name, trace_name, is_same_command), (time_ratio, byte_ratio) in zip(cases, ratios, strict=True)
        if time_ratio > MAX_TIME_RATIO or byte_ratio > MAX_BYTE_RATIO
    ]
    if rows:
        print_table("Simulated runs with a wrong trace, over the same runs without a trace", rows)
    for label, limit, values in zip(
        ("time", "bytes"), (MAX_TIME_RATIO, MAX_BYTE_RATIO), zip(*ratios, strict=True), strict=True
    ):
        count = sum(value > limit for value in values)
        mean = sum(values) / len(values)
        print(f"{label}: {count} of {len(values)} over {limit}, mean {mean:.3f}, worst {max(values):.2f}")


if __name__ == "__main__":
    main()
