import pytest

from pinch.policy.scheduler.link import LinkEstimate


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
