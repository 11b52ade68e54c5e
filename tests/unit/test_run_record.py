import time

import pytest

from pinch.worker.agent.record import RunRecord


def test_stall_starts_at_the_readers_time_and_is_counted_once(monkeypatch):
    now = 100
    monkeypatch.setattr(time, "monotonic", lambda: now)
    record = RunRecord(pytest.fail)
    now = 105
    record.start_stall(103)
    now = 106
    record.end_stall()
    assert record.get_stall_seconds(now) == 3
    now = 107
    record.start_stall(104)  # Another reader, whose wait overlaps the first.
    record.end_stall()
    assert record.get_stall_seconds(now) == 4
