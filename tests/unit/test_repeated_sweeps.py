"""Sparse passes over a file that exceeds the cache fetch again only the part that does not fit."""

import random

import pytest

from pinch.model.digest import BLOCK_BYTES
from pinch.policy.scheduler.budget import divide_budget
from pinch.policy.simulator.link import PROFILES
from pinch.policy.simulator.simulation import Simulation
from pinch.policy.simulator.workload import Read, create_manifest

MIB = 1 << 20
PASS_COUNT = 8


def simulate_reads(reads, file_bytes):
    manifest = create_manifest({b"table.db": file_bytes, b"other.bin": 200 * MIB})
    simulation = Simulation(manifest, divide_budget(64 * MIB, 64 * MIB), PROFILES["wan"])
    simulation.scheduler.link.min_round_trip_seconds, simulation.scheduler.link.is_cluster_quiet = 0.02, True
    return simulation.run(reads)


def create_passes(file_bytes, is_descending=False):
    generator = random.Random(0)
    return [
        Read(b"table.db", offset, 4096, 0.001)
        for _ in range(PASS_COUNT)
        for offset in sorted(generator.sample(range(file_bytes), 150), reverse=is_descending)
    ]


@pytest.mark.parametrize("is_descending", [False, True])
def test_stream_does_not_evict_the_blocks_that_the_next_pass_needs_first(is_descending):
    result = simulate_reads(create_passes(60 * MIB, is_descending), 60 * MIB)
    assert result.fetched_blocks * BLOCK_BYTES < 60 * MIB * (1 + PASS_COUNT / 4)
    assert result.miss_count < result.read_count / 10


def test_swept_file_that_fits_replaces_old_blocks_after_a_read_of_its_footer():
    reads = [Read(b"other.bin", offset, MIB, 0.002) for offset in range(0, 80 * MIB, MIB)]
    reads += [Read(b"table.db", 40 * MIB - 4096, 4096, 0), *create_passes(40 * MIB)]
    earlier_blocks = simulate_reads(reads[:81], 40 * MIB).fetched_blocks
    assert (simulate_reads(reads, 40 * MIB).fetched_blocks - earlier_blocks) * BLOCK_BYTES < 2 * 40 * MIB
