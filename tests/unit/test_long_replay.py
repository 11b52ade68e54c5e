"""Replay of a trace that has more segments than are loaded, or that differs from the run in its hits."""

import pytest

from pinch.model.trace import MAX_ACCESS_COUNT
from pinch.policy.simulator.link import PROFILES
from pinch.policy.simulator.simulation import Simulation
from pinch.policy.simulator.workload import Read
from tests.unit.test_predictors import BUDGET, MANIFEST, read_large_file, sample_offsets


def test_replay_resumes_after_a_divergence_of_several_segments():
    divergent_count, shared_count = 4 * MAX_ACCESS_COUNT, 100
    offsets = [block << 16 for block in sample_offsets(1 << 17, 2 * divergent_count + 2 * shared_count)]
    start, end, rest = offsets[:shared_count], offsets[-shared_count:], offsets[shared_count:-shared_count]
    earlier = Simulation(MANIFEST, BUDGET, PROFILES["wan"], predictor_names=()).run(
        read_large_file(start + rest[:divergent_count] + end, 100)
    )
    result = Simulation(MANIFEST, BUDGET, PROFILES["wan"], [earlier], predictor_names=("replay",)).run(
        read_large_file(start + rest[divergent_count:] + end, 100)
    )
    assert result.statistics["replay"].used_blocks > 1.5 * shared_count


def read_hot_and_cold_blocks(omitted_indexes):
    """One read in 50 is of a new block. The others cycle through 64, unless the agent has omitted them."""
    cold_blocks = iter(sample_offsets(1 << 16, 240))
    reads, gap_seconds = [], 0
    for index in range(12_000):
        gap_seconds += 0.0002
        if index % 50 == 0 or index < 2000 or index % 1000 not in omitted_indexes:
            block = 64 + next(cold_blocks) if index % 50 == 0 else index * 27 % 64
            reads.append(Read(b"large.bin", block << 16, 64, gap_seconds))
            gap_seconds = 0
    return reads


@pytest.mark.parametrize(
    ("recorded_omissions", "observed_omissions"),
    [(range(400), ()), ((), range(800)), (range(400), range(200, 700))],
)
def test_omitted_hits_cause_no_misses(recorded_omissions, observed_omissions):
    def count_misses(recorded_omissions, observed_omissions):
        earlier = Simulation(MANIFEST, BUDGET, PROFILES["lan"], predictor_names=()).run(
            read_hot_and_cold_blocks(recorded_omissions)
        )
        simulation = Simulation(MANIFEST, BUDGET, PROFILES["lan"], [earlier], True, ("replay",))
        return simulation.run(read_hot_and_cold_blocks(observed_omissions)).miss_count

    assert count_misses(recorded_omissions, observed_omissions) <= count_misses((), ())
