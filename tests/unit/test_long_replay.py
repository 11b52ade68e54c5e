"""Replay of a trace that has more segments than are loaded."""

from pinch.model.trace import MAX_ACCESS_COUNT
from pinch.simulator.link import PROFILES
from pinch.simulator.simulation import Simulation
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
