"""Simulate exact reruns with concurrent readers: python -m benchmarks.readers --help."""

import argparse
import functools
import itertools
import random
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor

from benchmarks.report import print_table
from pinch.model.digest import BLOCK_BYTES
from pinch.model.names import parse_size
from pinch.policy.scheduler.budget import Budget, divide_budget
from pinch.policy.simulator.baselines import count_belady_misses, get_read_keys
from pinch.policy.simulator.link import PROFILES
from pinch.policy.simulator.simulation import Result, Simulation
from pinch.policy.simulator.workload import Read, create_manifest

SAMPLE_COUNT = 4096
SAMPLE_BYTES = 128_000
EPOCH_COUNT = 2
READS_PER_SECOND = 1200  # Of all readers together.
MANIFEST = create_manifest({b"samples.bin": SAMPLE_COUNT * SAMPLE_BYTES})
# The samples in a task, and whether readers take tasks from a queue instead of each having its own.
SCHEDULES = {
    "own samples": (1, False),
    "own batches": (32, False),
    "queue of samples": (1, True),
    "queue of batches": (32, True),
}


def create_readers(
    schedule: str, reader_count: int, seed: int, log: list[Read]
) -> list[Iterator[Read | None]]:
    """`seed` sets the readers' speeds and stream IDs, but not the samples. Reads are appended to `log`."""
    task_size, has_queue = SCHEDULES[schedule]
    epochs = []
    for epoch in range(EPOCH_COUNT):
        samples = random.Random(epoch).sample(range(SAMPLE_COUNT), SAMPLE_COUNT)
        tasks = [samples[start : start + task_size] for start in range(0, SAMPLE_COUNT, task_size)]
        own_tasks = [iter(tasks[index::reader_count]) for index in range(reader_count)]
        epochs.append([iter(tasks)] * reader_count if has_queue else own_tasks)
    finished_counts = [0] * EPOCH_COUNT

    def iterate_reads(reader_index: int) -> Iterator[Read | None]:
        generator = random.Random(seed * 1000 + reader_index)
        for epoch, tasks in enumerate(epochs):
            # Each epoch has new processes, whose speeds differ by up to a factor of two.
            stream = generator.getrandbits(22)
            seconds = generator.uniform(0.67, 1.33) * reader_count / READS_PER_SECOND
            start_seconds = 0.3 * (epoch == 0) + 0.05 * generator.random()
            for sample in itertools.chain.from_iterable(tasks[reader_index]):
                gap_seconds, start_seconds = start_seconds + seconds * generator.uniform(0.5, 1.5), 0
                log.append(Read(b"samples.bin", sample * SAMPLE_BYTES, SAMPLE_BYTES, gap_seconds, stream))
                yield log[-1]
            finished_counts[epoch] += 1
            while finished_counts[epoch] < reader_count:
                yield None

    return [iterate_reads(index) for index in range(reader_count)]


def simulate_rerun(schedule: str, reader_count: int, budget: Budget) -> tuple[Result, int]:
    """Return the rerun's result, and the blocks that Belady's policy would fetch for its reads."""
    reads: list[Read] = []
    first = Simulation(MANIFEST, budget, PROFILES["wan"], predictor_names=())
    earlier = first.run_readers(create_readers(schedule, reader_count, 1, []))
    rerun = Simulation(MANIFEST, budget, PROFILES["wan"], [earlier], is_same_command=True)
    result = rerun.run_readers(create_readers(schedule, reader_count, 2, reads))
    keys = [key for keys in get_read_keys(MANIFEST, reads) for key in keys]
    return result, count_belady_misses(keys, budget.total_bytes // BLOCK_BYTES)


def create_row(budget: Budget, case: tuple[str, int]) -> dict[str, str]:
    result, belady_count = simulate_rerun(*case, budget)
    return {
        "schedule": case[0],
        "readers": str(case[1]),
        "reads that wait": f"{result.miss_count / result.read_count:.1%}",
        "stall s": f"{result.stall_seconds:.2f}",
        "/ Belady": f"{result.fetched_blocks / belady_count:.2f}",
        "unused": f"{result.unused_blocks / result.fetched_blocks:.1%}",
    }


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.readers", description=__doc__)
    parser.add_argument("--readers", type=int, nargs="+", default=[2, 4, 16, 64])
    parser.add_argument("--budget", type=parse_size, default="128MiB")
    parser.add_argument("--memory", type=parse_size, default="64MiB", help="the memory tier's limit")
    options = parser.parse_args()
    simulate_case = functools.partial(create_row, divide_budget(options.budget, options.memory))
    with ProcessPoolExecutor(8) as pool:
        rows = list(pool.map(simulate_case, itertools.product(SCHEDULES, options.readers)))
    print_table("Simulated reruns", rows)


if __name__ == "__main__":
    main()
