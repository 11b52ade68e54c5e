"""Prefetch causes no fetch storm, whatever the number of readers and the round trip that load inflates."""

import math
import random
from unittest.mock import Mock, patch

import pytest

from pinch.model.digest import BLOCK_BYTES
from pinch.model.manifest import Entry, File
from pinch.policy.predictors.base import Priority
from pinch.policy.scheduler.budget import divide_budget
from pinch.policy.scheduler.plan import Prediction
from pinch.policy.scheduler.scheduler import Scheduler
from pinch.policy.simulator.link import LinkProfile
from pinch.policy.simulator.simulation import Simulation
from pinch.policy.simulator.workload import Read, create_manifest

MIB = 1 << 20


def measure_traffic_ratio(file_sizes, readers, budget, round_trip_seconds):
    """Return the blocks fetched with prefetch, over those without."""
    arguments = create_manifest(file_sizes), budget, LinkProfile(round_trip_seconds, 590e6)
    demand_only = Simulation(*arguments, predictor_names=()).run_readers(readers)
    return Simulation(*arguments).run_readers(readers).fetched_blocks / demand_only.fetched_blocks


@pytest.mark.parametrize("round_trip_seconds", [0.005, 0.1])
@pytest.mark.parametrize(
    "file_count, reader_count, read_bytes, budget_mib",
    [(8, 4, 4096, 128), (8, 16, 4096, 32), (1, 1, 4096, 16), (1, 1, 30_000, 32), (1, 4, 30_000, 32)],
)
def test_random_reads_beyond_the_budget_cause_no_storm(
    file_count, reader_count, read_bytes, budget_mib, round_trip_seconds
):
    generator, paths = random.Random(1), [b"%d.bin" % index for index in range(file_count)]
    readers = [
        [
            Read(generator.choice(paths), generator.randrange(24_000) * 4096, read_bytes, 0.0002, stream)
            for _ in range(1600 // reader_count)
        ]
        for stream in range(reader_count)
    ]
    budget = divide_budget(budget_mib * MIB, 64 * MIB)
    assert measure_traffic_ratio(dict.fromkeys(paths, 96 * MIB), readers, budget, round_trip_seconds) < 2.25


@pytest.mark.parametrize("round_trip_seconds", [0.001, 0.02, 0.1])
@pytest.mark.parametrize("seed", range(4))
def test_few_large_random_reads_fetch_little_more_than_they_need(seed, round_trip_seconds):
    reads = [
        Read(b"data.bin", offset, MIB, 0.002) for offset in random.Random(seed).sample(range(400 * MIB), 40)
    ]
    budget = divide_budget(1024 * MIB, 512 * MIB)
    assert measure_traffic_ratio({b"data.bin": 401 * MIB}, [reads], budget, round_trip_seconds) < 1.5


@pytest.mark.parametrize("round_trip_seconds", [0.005, 0.1])
def test_repeated_sparse_passes_stream_through_the_file_only_once(round_trip_seconds):
    generator = random.Random(7)
    reads = [
        Read(b"data.bin", offset, 4096, 0.0002)
        for _ in range(6)
        for offset in sorted(generator.sample(range(199 * MIB), 400))
    ]
    budget = divide_budget(16 * MIB, 64 * MIB)
    assert measure_traffic_ratio({b"data.bin": 200 * MIB}, [reads], budget, round_trip_seconds) < 4


@pytest.mark.parametrize("round_trip_seconds", [0.002, 0.02])
@pytest.mark.parametrize(
    "create_path",
    [
        lambda index: b"chunks/%04d.bin" % index,
        lambda index: b"array/%d.%d" % divmod(index, 4),
        lambda index: b"array/c/%d/%d" % divmod(index, 4),
        lambda index: b"sub-%03d/%b.bin" % (index // 2, [b"eeg", b"meg"][index % 2]),
    ],
    ids=["series", "zarr2", "zarr3", "subjects"],
)
def test_shard_of_whole_files_fetches_little_more_than_it_needs(create_path, round_trip_seconds):
    paths = list(map(create_path, range(200)))
    reads = [Read(path, 0, MIB, 0.0005) for path in paths[50:62]]
    budget = divide_budget(128 * MIB, 64 * MIB)
    assert measure_traffic_ratio(dict.fromkeys(paths, MIB), [reads], budget, round_trip_seconds) < 1.1


@pytest.mark.parametrize("round_trip_seconds", [0.002, 0.02])
@pytest.mark.parametrize("file_bytes", [MIB // 8, MIB // 2])
def test_shard_of_small_files_wastes_at_most_3_mib(file_bytes, round_trip_seconds):
    paths = [b"chunks/%04d.bin" % index for index in range(2000)]
    reads = [Read(path, 0, file_bytes, 0.0005) for path in paths[500:][: 12 * MIB // file_bytes]]
    budget, sizes = divide_budget(128 * MIB, 64 * MIB), dict.fromkeys(paths, file_bytes)
    assert measure_traffic_ratio(sizes, [reads], budget, round_trip_seconds) <= 15 / 12


@pytest.mark.parametrize("round_trip_seconds", [0.002, 0.02])
def test_shard_of_strided_reads_fetches_little_more_than_it_needs(round_trip_seconds):
    """The first chunk is fetched whole, before the stride is known."""
    reads = [Read(b"data.bin", (100 + index) * MIB, MIB // 4, 0.001) for index in range(48)]
    budget = divide_budget(128 * MIB, 64 * MIB)
    assert measure_traffic_ratio({b"data.bin": 1024 * MIB}, [reads], budget, round_trip_seconds) < 1.4


@pytest.mark.parametrize("is_decoded", [False, True])
def test_blocks_that_a_decoder_has_read_do_not_count_as_waste(is_decoded):
    """Once they did, the chunk table of an HDF5 file could not be fetched beside a wasteful guess."""
    scheduler = Scheduler(divide_budget(8 << 20, 8 << 20))
    block_count = 4 * scheduler.cache.capacity
    file = File(0, b"index.h5", Entry(0, block_count * BLOCK_BYTES, 0))
    fetched_count = 0
    for index in range(block_count):
        extents = iter([(file, index * BLOCK_BYTES, BLOCK_BYTES)])
        plan = scheduler.start_plan(Prediction("layout", Priority.READ, extents, 1), 0)
        for fetch in scheduler.take_instructions():
            fetched_count += 1
            scheduler.complete_blocks(fetch.keys, BLOCK_BYTES)
            if is_decoded:
                scheduler.record_decoder_read(fetch.keys)
        scheduler.cancel_plan(plan)
    assert (fetched_count == block_count) == is_decoded


def test_scan_has_a_wide_window_only_on_a_quiet_cluster():
    reads = [Read(b"0.bin", offset, MIB // 2, 0.003) for offset in range(0, 48 * MIB, MIB // 2)]
    arguments = create_manifest({b"0.bin": 256 * MIB}), divide_budget(64 * MIB, 64 * MIB)
    busy, quiet = (Simulation(*arguments, LinkProfile(0.02, 590e6)) for _ in range(2))
    busy.scheduler.link.min_round_trip_seconds = quiet.scheduler.link.min_round_trip_seconds = 0.02
    quiet.scheduler.link.is_cluster_quiet = True
    busy_result, quiet_result = busy.run(reads), quiet.run(reads)
    assert quiet_result.miss_count < busy_result.miss_count / 2
    assert busy_result.fetched_blocks <= 1.1 * busy_result.distinct_blocks


def test_second_pass_over_the_disk_tier_is_loaded_ahead_and_not_written_again():
    reads = [Read(b"0.bin", offset, MIB // 2, 0.003) for offset in range(0, 48 * MIB, MIB // 2)]
    manifest, budget = create_manifest({b"0.bin": 48 * MIB}), divide_budget(128 * MIB, 24 * MIB)
    first_pass = Simulation(manifest, budget, LinkProfile(0.02, 590e6)).run(reads)
    simulation = Simulation(manifest, budget, LinkProfile(0.02, 590e6))
    simulation.scheduler.complete_spill = Mock(wraps=simulation.scheduler.complete_spill)
    result = simulation.run(4 * reads)
    spilled_count = sum(len(call.args[0]) for call in simulation.scheduler.complete_spill.call_args_list)
    assert result.fetched_blocks == result.distinct_blocks >= spilled_count
    assert result.miss_count <= first_pass.miss_count + 10


def simulate_passes(readers, disk_bytes_per_second=math.inf, is_quiet=True, earlier_runs=()):
    """Return the result and the number of blocks spilled."""
    manifest, budget = create_manifest({b"0.bin": 200 * MIB}), divide_budget(256 * MIB, 128 * MIB)
    simulation = Simulation(manifest, budget, LinkProfile(0.02, 590e6), earlier_runs, bool(earlier_runs))
    simulation.disk_bytes_per_second = disk_bytes_per_second
    scheduler = simulation.scheduler
    scheduler.link.min_round_trip_seconds, scheduler.link.is_cluster_quiet = 0.02, is_quiet
    scheduler.complete_spill = Mock(wraps=scheduler.complete_spill)
    result = simulation.run_readers(readers)
    return result, sum(len(call.args[0]) for call in scheduler.complete_spill.call_args_list)


def create_passes(bytes_per_second):
    return 4 * [Read(b"0.bin", offset, MIB, MIB / bytes_per_second) for offset in range(0, 200 * MIB, MIB)]


def test_only_a_quiet_cluster_stands_in_for_a_slow_disk():
    fast, _ = simulate_passes([create_passes(300e6)])
    quiet, _ = simulate_passes([create_passes(300e6)], 60e6)
    busy, _ = simulate_passes([create_passes(300e6)], 60e6, is_quiet=False)
    assert fast.fetched_blocks < 1.02 * fast.distinct_blocks
    assert quiet.stall_seconds < busy.stall_seconds / 4
    assert busy.fetched_blocks < quiet.fetched_blocks


def test_slow_disk_causes_no_fetch_for_a_slower_reader():
    first, _ = simulate_passes([create_passes(30e6)])
    result, _ = simulate_passes([create_passes(30e6)], 125e6, earlier_runs=[first])
    assert result.fetched_blocks == result.distinct_blocks


def test_trusted_window_leaves_the_memory_tier_to_the_next_pass():
    first, _ = simulate_passes([create_passes(100e6)])
    result, spilled_count = simulate_passes([create_passes(100e6)], earlier_runs=[first])
    assert spilled_count < result.distinct_blocks


def test_threads_that_read_in_bursts_keep_their_plans():
    readers = [
        [
            Read(b"0.bin", offset, MIB // 8, 0.00005 if offset % (8 * MIB) else 0.1 + stream / 100, stream)
            for offset in range(48 * stream * MIB, 48 * (stream + 1) * MIB, MIB // 8)
        ]
        for stream in range(4)
    ]
    with patch.object(Scheduler, "start_plan", autospec=True, side_effect=Scheduler.start_plan) as start_plan:
        simulate_passes(readers)
    assert start_plan.call_count < 16
