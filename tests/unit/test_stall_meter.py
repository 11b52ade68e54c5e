"""The stall time of a run, and its division among causes."""

import time
from collections import Counter

import pytest

from pinch.model.stalls import create_stall_report, get_bucket_microseconds
from pinch.policy.scheduler.budget import divide_budget
from pinch.policy.scheduler.plan import Prediction
from pinch.policy.scheduler.scheduler import Scheduler
from pinch.policy.simulator.workload import create_manifest
from pinch.worker.agent.stall_meter import StallMeter, classify_miss
from tests.support.scheduler import read_blocks


def test_stall_starts_at_the_readers_time_and_is_counted_once(monkeypatch):
    now = 100
    monkeypatch.setattr(time, "monotonic", lambda: now)
    meter = StallMeter()
    now = 105
    stall = meter.start_stall(103, "late")
    now = 106
    meter.end_stall(stall)
    assert meter.get_total_seconds(now) == 3
    now = 107
    meter.end_stall(meter.start_stall(104, "late"))  # Another reader, whose wait overlaps the first.
    assert meter.get_total_seconds(now) == meter.create_reports()["late"].seconds == 4


def test_concurrent_stalls_share_the_elapsed_time(monkeypatch):
    now = 0
    monkeypatch.setattr(time, "monotonic", lambda: now)
    meter = StallMeter()
    first = meter.start_stall(now, "manifest")
    now = 2
    second = meter.start_stall(now, "disk")
    first.cause = "unpredicted"
    now = 6
    meter.end_stall(first)
    now = 7
    meter.end_stall(second)
    reports = meter.create_reports()
    assert {cause: report.seconds for cause, report in reports.items()} == {"unpredicted": 4, "disk": 3}
    assert meter.get_total_seconds(9) == 7
    assert reports["disk"].median_seconds == pytest.approx(5, rel=0.1)


def test_quantiles_are_within_a_bucket_of_the_exact_ones():
    histogram = Counter(get_bucket_microseconds(index / 1000) for index in range(1000))
    report = create_stall_report(0, histogram)
    assert report.wait_count == 1000
    assert (report.median_seconds, report.p99_seconds) == pytest.approx((0.5, 0.99), rel=0.1)


def test_cause_is_that_of_the_least_available_block():
    scheduler = Scheduler(divide_budget(64 << 20, 16 << 20))
    for key in range(2, 2 + 64 * scheduler.cache.slot_count, 64):  # The first block moves to disk.
        read_blocks(scheduler, range(key, key + 1))
    scheduler.request_blocks(0, range(2))
    scheduler.take_instructions()
    assert [classify_miss(scheduler, range(count)) for count in (2, 3, 4)] == ["late", "disk", "unpredicted"]


def test_block_beyond_the_prefetch_window_is_unrequested():
    scheduler = Scheduler(divide_budget(16 << 20, 16 << 20))
    file = create_manifest({b"file": 1 << 30}).find_file(b"file")
    plan = scheduler.start_plan(Prediction("replay", 0, iter([(file, 0, 1 << 30)]), initial_blocks=4), 0)
    scheduler.take_instructions()
    first_key, *_, last_key = plan.get_next_keys(plan.end)
    assert classify_miss(scheduler, range(first_key, first_key + 1)) == "late"
    assert classify_miss(scheduler, range(last_key, last_key + 1)) == "unrequested"
