"""Many runs that grow in turn are read ahead, although no shift repeats their reads."""

import random

import pytest

from pinch.model.digest import BLOCK_BYTES
from pinch.policy.predictors.interleave import SOURCE
from pinch.policy.scheduler.budget import divide_budget
from pinch.policy.simulator.link import PROFILES
from pinch.policy.simulator.simulation import Simulation
from pinch.policy.simulator.workload import Read, create_manifest

MIB = 1 << 20
ROW_BYTES = 4_100_000
CHANNEL_PATHS = [b"channels/%d.dat" % index for index in range(48)]
MANIFEST = create_manifest({b"rows.bin": 384 * ROW_BYTES} | dict.fromkeys(CHANNEL_PATHS, 20 * MIB))


def simulate_reads(reads, memory_bytes=32 * MIB):
    return Simulation(MANIFEST, divide_budget(128 * MIB, memory_bytes), PROFILES["wan"]).run(reads)


def create_faults(rows, step_bytes, round_count):
    """A mapped row causes a read only when a round reaches a new block."""
    blocks = (
        offset // BLOCK_BYTES
        for start in range(0, round_count * step_bytes, step_bytes)
        for row in rows
        for offset in (row * ROW_BYTES + start, row * ROW_BYTES + start + step_bytes - 1)
    )
    return [Read(b"rows.bin", block * BLOCK_BYTES, BLOCK_BYTES, 0.0005) for block in dict.fromkeys(blocks)]


@pytest.mark.parametrize(
    ("rows", "step_bytes", "round_count"),
    [(range(64), 20_000, 100), (sorted(random.Random(0).sample(range(384), 60)), 45_000, 50)],
    ids=["adjacent", "chosen"],
)
def test_mapped_rows_that_advance_by_less_than_a_block(rows, step_bytes, round_count):
    result = simulate_reads(create_faults(rows, step_bytes, round_count))
    assert result.miss_count < 2 * len(rows)
    assert result.fetched_blocks < 1.3 * result.distinct_blocks


def test_files_that_each_round_reads_in_another_order():
    generator = random.Random(0)
    reads = [
        Read(path, offset, 100_000, 0.001)
        for offset in range(0, 3_000_000, 100_000)
        for path in generator.sample(CHANNEL_PATHS, len(CHANNEL_PATHS))
    ]
    result = simulate_reads(reads, 128 * MIB)
    assert result.miss_count < 3 * len(CHANNEL_PATHS)
    assert result.fetched_blocks < 1.3 * result.distinct_blocks


@pytest.mark.parametrize("is_sorted", [False, True])
def test_dense_random_reads_are_not_taken_for_growing_runs(is_sorted):
    generator, reads = random.Random(0), []
    for _ in range(10):
        offsets = generator.sample(range(200 * MIB), 200)
        reads += [Read(b"rows.bin", offset, 400, 0) for offset in (sorted(offsets) if is_sorted else offsets)]
    assert SOURCE not in simulate_reads(reads).statistics
