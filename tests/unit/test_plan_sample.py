"""Estimates from a sample of a trace agree with those from all of it."""

import random

import pytest

from pinch.model.digest import BLOCK_BYTES
from pinch.policy.scheduler.budget import divide_budget
from pinch.policy.simulator.baselines import count_belady_misses
from pinch.policy.simulator.link import LinkProfile
from pinch.policy.simulator.workload import Read, create_manifest
from pinch.tools.planning import sample as sample_module
from pinch.tools.planning.estimate import create_trace, simulate_sample
from pinch.tools.planning.sample import TraceSample

BLOCK_COUNT = 30_000


def create_sample(reads):
    segments = create_trace(create_manifest({b"a": 1 << 40, b"b": 1 << 40}), reads)
    sample = TraceSample(len(segments))
    for segment in segments:
        sample.add_segment(segment)
    return sample


def test_a_short_trace_is_kept_whole():
    reads = [Read(b"a", 5, 3 * BLOCK_BYTES, 0.5, 1), Read(b"b", 0, 1, 0.25, 2), Read(b"a", BLOCK_BYTES, 1, 0)]
    sample = create_sample(reads)
    assert sample.is_whole
    assert (sample.create_reads(), sample.compute_seconds) == (reads, 0.75)
    assert sample.estimate_fetches(1) == ([0.5] * 4 + [0.75] * 2, 1, 6 / 5)
    assert sample.estimate_fetches(5).ratio == 1


@pytest.mark.parametrize("slot_count", [500, 10_000, 40_000])
def test_sampled_blocks_give_the_fetch_ratio_of_the_whole_trace(monkeypatch, slot_count):
    monkeypatch.setattr(sample_module, "MAX_SAMPLED_KEY_COUNT", 20_000)
    indexes = random.Random(0).sample(range(1 << 20), BLOCK_COUNT) * 3
    sample = create_sample([Read(b"a", index * BLOCK_BYTES, BLOCK_BYTES, 0.001) for index in indexes])
    assert not sample.is_whole
    assert len(sample.create_reads()) <= sample_module.MAX_SIMULATED_BLOCK_COUNT + sample_module.WINDOW_COUNT
    expected_ratio = count_belady_misses(indexes, slot_count) / BLOCK_COUNT
    assert sample.estimate_fetches(slot_count).ratio == pytest.approx(expected_ratio, rel=0.03)


@pytest.mark.parametrize(("budget_bytes", "pass_count"), [(1 << 30, 1), (64 << 20, 3)])
def test_a_run_that_outpaces_its_link_stalls_for_the_difference(monkeypatch, budget_bytes, pass_count):
    monkeypatch.setattr(sample_module, "MAX_SIMULATED_BLOCK_COUNT", 2000)
    indexes = random.Random(0).sample(range(1 << 20), 10_000)
    sample = create_sample([Read(b"a", index * BLOCK_BYTES, BLOCK_BYTES, 0.0001) for index in indexes * 3])
    size, budget = len(indexes) * BLOCK_BYTES, divide_budget(budget_bytes, budget_bytes)
    cost, _ = simulate_sample(sample, size, budget, LinkProfile(0.001, 50e6), is_same_command=True)
    assert cost.bytes_fetched == pytest.approx(pass_count * size, rel=0.1)
    assert cost.stall_seconds == pytest.approx(cost.bytes_fetched / 50e6 - pass_count, rel=0.1)


def test_a_sample_keeps_the_stall_of_bursts_between_long_computations(monkeypatch):
    indexes = random.Random(0).sample(range(1 << 20), 6000)
    reads = [
        Read(b"a", block * BLOCK_BYTES, BLOCK_BYTES, 60 if index % 2000 == 1999 else 0.0001)
        for index, block in enumerate(indexes)
    ]
    options = (len(reads) * BLOCK_BYTES, divide_budget(32 << 20, 32 << 20), LinkProfile(0.001, 50e6), True)
    expected, _ = simulate_sample(create_sample(reads), *options)
    monkeypatch.setattr(sample_module, "MAX_SIMULATED_BLOCK_COUNT", 1000)
    monkeypatch.setattr(sample_module, "MAX_SAMPLED_KEY_COUNT", 2000)
    cost, _ = simulate_sample(create_sample(reads), *options)
    assert cost.stall_seconds == pytest.approx(expected.stall_seconds, rel=0.15)
