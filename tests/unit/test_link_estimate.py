import pytest

from pinch.model.digest import BLOCK_BYTES
from pinch.policy.scheduler.link import QUEUEABLE_BLOCKS, LinkEstimate


def estimate_round_trip(latencies, queued_latencies=()):
    link = LinkEstimate()
    for in_flight_count, values in ((1, latencies), (400, queued_latencies)):
        for latency in values:
            link.record_transfer(1, 0, latency, in_flight_count)
    return link.round_trip_seconds


def test_one_fast_transfer_does_not_set_the_round_trip():
    assert estimate_round_trip([0.001] + [0.02] * 4) == pytest.approx(0.02)


def test_round_trip_follows_a_change_of_the_link():
    assert estimate_round_trip([0.001] * 1000 + [0.02] * 32) == pytest.approx(0.02)
    assert estimate_round_trip([0.02] * 1000, [0.001] * 16) == pytest.approx(0.001)


def test_queues_do_not_raise_the_round_trip():
    assert estimate_round_trip([0.02] * 4, [0.07] * 1000) == pytest.approx(0.02)


@pytest.mark.parametrize(
    ("bytes_per_second", "round_trip_seconds"), [(3e9, 0.001), (1.2e9, 0.02), (6e8, 0.1)]
)
def test_blocks_in_flight_follow_a_fast_or_distant_link(bytes_per_second, round_trip_seconds):
    link = LinkEstimate()
    link.record_transfer(1, 0, round_trip_seconds, 1)
    assert link.max_in_flight_blocks <= QUEUEABLE_BLOCKS
    for index in range(3000):
        link.record_transfer(bytes_per_second / BLOCK_BYTES / 1000, 0, 1 + index / 1000, 400)
    expected_blocks = max(2 * round_trip_seconds, 0.04) * bytes_per_second / BLOCK_BYTES
    assert link.max_in_flight_blocks == pytest.approx(expected_blocks, rel=0.05)
