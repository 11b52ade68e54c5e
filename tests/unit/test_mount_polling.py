import os

import pytest

from pinch.worker.mount.fuse import polling


@pytest.mark.parametrize(
    "cpu_count, busy_count, yield_seconds, low_share, high_share",
    [(2, 0, 0.0001, 0, 0), (4, 2, 0.0001, 0.9, 1), (4, 3, 0.0001, 0, 0), (8, 2, 0.001, 0, 0.01)],
    ids=["few CPUs", "idle CPU", "busy CPUs", "preempted"],
)
def test_polling_uses_only_a_cpu_that_nothing_else_needs(
    monkeypatch, cpu_count, busy_count, yield_seconds, low_share, high_share
):
    """On a simulated clock, each request arrives 2 ms after the last."""
    now = arrival_time = polled_seconds = 0.0

    class SimulatedPoll:
        def register(self, *arguments):
            pass

        def poll(self, timeout):
            return now >= arrival_time

    def yield_cpu():
        nonlocal now, polled_seconds
        now += yield_seconds
        polled_seconds += yield_seconds

    def read_request(descriptor, buffers):
        nonlocal now
        now = max(now, arrival_time)
        return 40

    monkeypatch.setattr(polling, "count_usable_cpus", lambda: cpu_count)
    monkeypatch.setattr(polling, "monotonic", lambda: now)
    monkeypatch.setattr(
        polling, "read_idle_seconds", lambda _: (cpu_count - busy_count) * now - polled_seconds
    )
    monkeypatch.setattr(polling.select, "poll", SimulatedPoll)
    monkeypatch.setattr(os, "sched_yield", yield_cpu)
    monkeypatch.setattr(os, "readv", read_request)
    reader = polling.RequestReader(0, lambda: None)
    for _ in range(5000):
        arrival_time = now + 0.002
        assert reader.read_request([]) == 40
    assert low_share <= round(polled_seconds / now, 3) <= high_share


def test_idle_time_is_that_of_the_given_cpus():
    assert polling.read_idle_seconds(set()) == 0 < polling.read_idle_seconds(os.sched_getaffinity(0))
