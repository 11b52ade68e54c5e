"""The metadata replica's verdict on nodes that deliver data slowly."""

from collections import Counter

import pytest

from pinch.common.errors import UnavailableError
from pinch.common.transport.timeouts import TIMEOUT_FACTOR_VARIABLE
from pinch.model.ownership import Member
from pinch.server.metadata import slow_nodes
from pinch.server.metadata.slow_nodes import PROBE_GAP_SECONDS, PROBE_INTERVAL_SECONDS, SlowNodeDetector

DELAY_SECONDS = slow_nodes.MIN_DELAY_SECONDS


@pytest.fixture(autouse=True)
def use_default_timeouts(monkeypatch):
    """The clock is simulated."""
    monkeypatch.delenv(TIMEOUT_FACTOR_VARIABLE, raising=False)


class SimulatedCluster:
    def __init__(self, node_count=8):
        self.now = 0.0
        self.probe_seconds = {f"store-{index}": 0.001 for index in range(node_count)}  # None fails.
        self.probe_counts = Counter()
        self.detector = SlowNodeDetector(
            lambda: [Member(name, "host:1", name) for name in self.probe_seconds],
            self.send_probe,
            lambda: self.now,
        )

    async def send_probe(self, member):
        self.probe_counts[member.name] += 1
        if self.probe_seconds[member.name] is None:
            raise UnavailableError("refused")
        self.now += self.probe_seconds[member.name]

    async def run_probes(self, seconds=3 * PROBE_INTERVAL_SECONDS):
        """Return the names of the slow nodes afterwards."""
        deadline = self.now + seconds
        while self.now < deadline:
            await self.detector.probe_due_node()
            self.now += PROBE_GAP_SECONDS
        return [node.name for node in self.detector.list_slow_nodes()]


async def test_slow_node_is_named_until_it_recovers_or_stops_answering():
    cluster = SimulatedCluster()
    cluster.probe_seconds |= {"store-0": 2 * DELAY_SECONDS, "store-1": DELAY_SECONDS / 2, "store-2": None}
    assert await cluster.run_probes() == ["store-0"]
    (family,) = cluster.detector.collect_metrics()
    assert [sample.labels for sample in family.samples] == [{"storage_node": "store-0"}]
    cluster.probe_seconds |= {"store-0": 0.001, "store-3": 2 * DELAY_SECONDS}
    assert await cluster.run_probes() == ["store-3"]
    del cluster.probe_seconds["store-3"]
    assert await cluster.run_probes(1) == []


async def test_no_node_is_named_when_all_become_slow():
    cluster = SimulatedCluster()
    await cluster.run_probes()
    cluster.probe_seconds = dict.fromkeys(cluster.probe_seconds, 2 * DELAY_SECONDS)
    assert await cluster.run_probes() == []


async def test_two_slow_probes_name_no_node():
    cluster = SimulatedCluster()
    await cluster.run_probes()
    cluster.probe_seconds["store-5"], cluster.probe_counts["store-5"] = 2 * DELAY_SECONDS, 0
    while cluster.probe_counts["store-5"] < slow_nodes.SLOW_PROBE_COUNT:
        assert cluster.detector.list_slow_nodes() == []
        await cluster.run_probes(PROBE_GAP_SECONDS)
    assert await cluster.run_probes(0) == ["store-5"]


async def test_large_cluster_is_probed_in_turn():
    cluster = SimulatedCluster(200)
    await cluster.run_probes(PROBE_INTERVAL_SECONDS + 210 * PROBE_GAP_SECONDS)
    assert (len(cluster.probe_counts), max(cluster.probe_counts.values())) == (200, 2)
