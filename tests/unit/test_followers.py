"""Reads that a proven plan explains skip the arbiter, and lose nothing by it."""

import math
import random
from unittest.mock import Mock

import pytest

from pinch.model.digest import BLOCK_BYTES
from pinch.policy.predictors import followers
from pinch.policy.scheduler.budget import divide_budget
from pinch.policy.simulator.link import PROFILES
from pinch.policy.simulator.simulation import Simulation
from pinch.policy.simulator.workload import Read, create_manifest

MANIFEST = create_manifest({b"data": 64 << 30})
BUDGET = divide_budget(256 << 20, 256 << 20)
READS = [
    Read(b"data", index * BLOCK_BYTES, 1000, 0.001) for index in random.Random(1).sample(range(1 << 19), 1000)
]


def create_rerun():
    earlier = Simulation(MANIFEST, BUDGET, PROFILES["wan"], predictor_names=()).run(READS)
    return Simulation(MANIFEST, BUDGET, PROFILES["wan"], [earlier], is_same_command=True)


def run_reads(reads):
    """Return the result, and how many reads the arbiter has scored."""
    simulation = create_rerun()
    arbiter = simulation.ensemble._arbiter
    arbiter.score_plans = Mock(wraps=arbiter.score_plans)
    return simulation.run(reads), arbiter.score_plans.call_count


@pytest.mark.parametrize("strided_count", [0, 100])
def test_follower_has_the_misses_and_the_trace_of_a_scored_stream(monkeypatch, strided_count):
    strided_reads = [Read(b"data", (40 << 30) + (index << 23), 1000, 0.001) for index in range(strided_count)]
    reads = READS[:900] + strided_reads + READS[900:]
    result, scored_count = run_reads(reads)
    monkeypatch.setattr(followers, "MIN_EXPLAINED_READ_COUNT", math.inf)
    expected, full_count = run_reads(reads)
    assert full_count == len(reads) and scored_count < strided_count + len(READS) / 4
    assert result.miss_count <= expected.miss_count < 30
    assert result.fetched_blocks <= 1.02 * expected.fetched_blocks
    assert [offset for segment in result.trace for offset in segment.offsets] == [
        read.offset for read in reads
    ]


def test_windows_have_slack_only_while_every_recent_stream_follows_one():
    simulation = create_rerun()
    scheduler = simulation.scheduler
    simulation.run(READS[:500])
    assert scheduler.get_slack_seconds(400) > 0.1
    assert scheduler.get_slack_seconds(scheduler.access_index) == 0
    simulation.run([Read(b"data", 50 << 30, 1000, 0.001, stream=1)])
    assert scheduler.get_slack_seconds(400) == 0
