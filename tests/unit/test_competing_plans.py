"""On a small worker, the plan that explains the reads gets the slots and the link."""

import itertools
import random
from unittest.mock import patch

from pinch.model.access import get_block_keys
from pinch.policy.predictors.base import Priority
from pinch.policy.scheduler.budget import divide_budget
from pinch.policy.scheduler.plan import Prediction
from pinch.policy.simulator.link import PROFILES
from pinch.policy.simulator.simulation import Simulation
from pinch.policy.simulator.workload import Read, create_manifest, split_reads

KIB, MIB = 1 << 10, 1 << 20
CHUNK_PATHS = [[b"volume/c/%d/%d" % (row, column) for column in range(14)] for row in range(100)]
MANIFEST = create_manifest(
    {b"a.bin": 400 * MIB, b"other/b.dat": 400 * MIB}
    | {path: 400 * KIB for row in CHUNK_PATHS for path in row}
)


def create_simulation(*earlier_runs):
    budget = divide_budget(128 * MIB, 32 * MIB)
    simulation = Simulation(MANIFEST, budget, PROFILES["wan"], earlier_runs, bool(earlier_runs))
    simulation.scheduler.link.min_round_trip_seconds, simulation.scheduler.link.is_cluster_quiet = 0.02, True
    return simulation


def create_scan(path, size):
    return [Read(path, offset, MIB, 0.002) for offset in range(0, size, MIB)]


def test_scan_takes_slots_from_the_window_that_its_reader_has_left():
    simulation = create_simulation()
    simulation.run([*create_scan(b"a.bin", 60 * MIB), *create_scan(b"other/b.dat", 4 * MIB)])
    assert max(simulation.scheduler.plans, key=lambda plan: plan.last_access_index).pinned_count >= 48


def test_wrong_trace_of_the_same_command_adds_little_time():
    columns = [
        Read(path, 0, 400 * KIB, 0.005) for column in zip(*CHUNK_PATHS, strict=True) for path in column
    ]
    rows = [
        Read(path, 0, 400 * KIB, 0.005) for row in random.Random(0).sample(CHUNK_PATHS, 40) for path in row
    ]
    expected = create_simulation().run(rows)
    result = create_simulation(create_simulation().run(columns)).run(rows)
    assert result.stall_seconds < expected.stall_seconds + 0.1 * expected.compute_seconds


def test_stride_is_found_between_the_reads_of_a_cached_directory():
    """As in a TIFF file whose pages are listed at its end."""
    reads = []
    for index in range(300):
        reads.append(Read(b"a.bin", 399 * MIB + 1068 * index, 4 * KIB, 0.003))
        reads.append(Read(b"a.bin", 8 + 768 * KIB * index, 128 * KIB, 0))
    result = create_simulation().run(reads)
    assert result.fetched_blocks < 1.5 * result.distinct_blocks
    assert result.miss_count < 20


def test_sparse_sweeps_of_two_arrays_in_one_file_are_streamed():
    rows = sorted(random.Random(0).sample(range(1500), 300))
    reads = [Read(b"a.bin", start + row * 50_000, 50_000, 0.002) for row in rows for start in (0, 200 * MIB)]
    assert create_simulation().run(reads).miss_count < len(reads) / 10


def test_entries_that_the_only_follower_has_skipped_do_not_wait_for_other_threads():
    """They took the plan's share of the slots, so each further read missed."""
    scheduler, file = create_simulation().scheduler, MANIFEST.find_file(b"a.bin")
    for stream in range(8):
        scheduler.record_read(stream, get_block_keys(file.ordinal, (100 + stream) * MIB, 1))
    plan = scheduler.start_plan(Prediction("scan", Priority.RUN_LENGTH, iter([(file, 0, 8 * MIB)]), 16), 0)
    for index in (0, 1, 40, 41, 42):
        blocks = scheduler.record_read(0, get_block_keys(file.ordinal, index * 64 * KIB, 1))
        scheduler.match_plan(plan, blocks, 0)
    assert plan.head == 43


def test_data_that_follows_a_header_is_fetched_with_it():
    reads = [Read(b"a.bin", 0, 4 * KIB, 0), Read(b"a.bin", 4 * KIB, MIB, 0.02)]
    assert create_simulation().run(reads).miss_count == 1


def run_pool(simulation, tasks, seconds_per_mib):
    """Four readers take `tasks`, which are lists of (offset, length), from a queue."""
    queue = iter(tasks)

    def iterate_reads(stream):
        for offset, length in itertools.chain.from_iterable(queue):
            read = Read(b"a.bin", offset, length, seconds_per_mib * (1 + stream / 10) * length / MIB, stream)
            yield from split_reads([read], MIB)

    return simulation.run_readers([iterate_reads(stream) for stream in range(4)])


def test_scans_of_a_pool_refute_a_trace_of_their_blocks_in_another_order():
    generator = random.Random(0)
    passes = [
        [(offset, 60 * KIB) for offset in sorted(generator.sample(range(199 * MIB), 200))] for _ in range(12)
    ]
    scans = [[(start + n * MIB, MIB) for n in range(50)] for start in range(0, 200 * MIB, 50 * MIB)]
    simulation = create_simulation(run_pool(create_simulation(), passes, 0.1))
    result = run_pool(simulation, scans, 0.03)
    assert result.miss_count < 2 * run_pool(create_simulation(), scans, 0.03).miss_count


def test_pool_that_reads_consecutive_ranges_has_one_scan_with_most_slots():
    simulation = create_simulation()
    run_pool(simulation, [[(offset, 6 * MIB)] for offset in range(0, 240 * MIB, 6 * MIB)], 0.03)
    scans = [plan for plan in simulation.scheduler.plans if plan.prediction.priority == Priority.RUN_LENGTH]
    assert len(scans) == 1
    assert scans[0].pinned_count > simulation.scheduler.cache.slot_count / 3


def test_plans_that_match_the_same_reads_do_not_divide_the_slots():
    simulation, file = create_simulation(), MANIFEST.find_file(b"a.bin")
    scheduler = simulation.scheduler
    for stream in range(4):
        scheduler.record_read(stream, get_block_keys(file.ordinal, (100 + stream) * MIB, 1))
    for _ in range(4):
        scheduler.start_plan(Prediction("scan", Priority.SHIFT, iter([(file, 0, 80 * MIB)]), 400), 0)
    blocks = scheduler.record_read(0, get_block_keys(file.ordinal, 0, 1))
    for plan in scheduler.plans:
        scheduler.match_plan(plan, blocks, 0)
    scheduler.take_instructions()
    assert max(plan.pinned_count for plan in scheduler.plans) > 0.6 * scheduler.cache.slot_count


def test_shuffled_files_with_hashes_as_names_start_few_loops():
    generator = random.Random(0)
    paths = [b"samples/%08x.npy" % generator.getrandbits(32) for _ in range(600)]
    manifest = create_manifest(dict.fromkeys(paths, 40_000))
    simulation = Simulation(manifest, divide_budget(32 * MIB, 32 * MIB), PROFILES["wan"])
    with patch.object(
        simulation.scheduler, "start_plan", wraps=simulation.scheduler.start_plan
    ) as start_plan:
        simulation.run([Read(path, 0, 40_000, 0.001) for path in paths])
    assert sum(call.args[0].source == "replay.loop" for call in start_plan.mock_calls) < len(paths) / 4
