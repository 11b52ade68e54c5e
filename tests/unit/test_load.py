"""The load that a node reports, and the worker's mean of it."""

import pytest

from pinch.common.transport.connection import Head
from pinch.model.chunk_serving import format_response_head
from pinch.server.storage.load import LoadMeter
from tests.unit.test_routing import create_router


@pytest.mark.parametrize(
    ("cpu_utilization", "waiting_count", "expected_percent"),
    [(0.02, 0, 0), (0.6, 0, 60), (0.1, 1, 50), (0.1, 9, 90), (1.2, 0, 100)],
)
def test_load_follows_the_busiest_resource_and_decays_when_idle(
    cpu_utilization, waiting_count, expected_percent
):
    clock = {"now": 0.0, "cpu": 0.0}
    meter = LoadMeter(lambda: clock["now"], lambda: clock["cpu"])
    for _ in range(500):
        clock["now"] += 0.01
        clock["cpu"] += 0.01 * cpu_utilization
        meter.record_request(waiting_count)
    assert meter.load_percent == expected_percent
    clock["now"] += 5
    meter.record_request(0)
    assert meter.load_percent == 0


def test_router_averages_the_loads_of_response_heads():
    router = create_router(0.02)

    def receive_heads(*loads):
        for load_percent in loads:
            router.record_load(Head(format_response_head(200, 1, 0, load_percent)).load_percent)
        return router.get_load()

    assert receive_heads() == 0
    assert receive_heads(80, 40) == pytest.approx(0.6)
    assert receive_heads(*[0] * 100) < 0.01
    assert 0.99 < receive_heads(*[5000] * 100) <= 1
