"""The order and the concurrency of a node's disk reads."""

import asyncio
import os
from concurrent.futures import Future
from functools import partial

import pytest

from pinch.server.storage import disk_scheduler, queue_depth
from pinch.server.storage.cached_io import ResidentIO
from pinch.server.storage.disk_scheduler import DiskScheduler


class SimulatedDisk:
    """An executor with a simulated clock. Each of channel_count channels serves one call at a time."""

    def __init__(self, call_seconds, channel_count=1):
        self.now = 0.0
        self.calls = []  # Each as (end time, future, function).
        self.scheduler = DiskScheduler(lambda: self.now)
        self.scheduler.executor = self
        self.completions = []  # Each as (user, is_prefetch, seconds since the submission).
        self._call_seconds = call_seconds
        self._idle_times = [0.0] * channel_count

    def submit(self, function):
        self._idle_times.sort()
        self._idle_times[0] = max(self._idle_times[0], self.now) + self._call_seconds
        self.calls.append((self._idle_times[0], future := Future(), function))
        return future

    def start_streams(self, user, is_prefetch, stream_count):
        """Each stream submits its next read when the last one has ended."""

        def finish_read(submit_time, _):
            self.completions.append((user, is_prefetch, self.now - submit_time))
            self.start_streams(user, is_prefetch, 1)

        for _ in range(stream_count):
            read = self.scheduler.submit_read(lambda: None, user, is_prefetch)
            read.add_done_callback(partial(finish_read, self.now))

    async def run_calls(self, call_count):
        """Return the completions of these calls."""
        self.completions = []
        for _ in range(call_count):
            self.now, future, function = self.calls.pop(0)
            future.set_result(function())
            for _ in range(4):
                await asyncio.sleep(0)
        return self.completions


@pytest.mark.parametrize("is_large_prefetch", [False, True])
@pytest.mark.parametrize("is_small_prefetch", [False, True])
@pytest.mark.parametrize("stream_count", [1, 4])
async def test_users_get_equal_shares(is_large_prefetch, is_small_prefetch, stream_count):
    disk = SimulatedDisk(0.015)
    disk.start_streams("large", is_large_prefetch, 32)
    await disk.run_calls(200)
    disk.start_streams("small", is_small_prefetch, stream_count)
    await disk.run_calls(100)
    users = [user for user, _, _ in await disk.run_calls(400)]
    assert 190 <= users.count("small") <= 210


@pytest.mark.parametrize("is_prefetch", [False, True])
async def test_first_demand_read_beside_other_users_waits_for_two_calls_at_most(is_prefetch):
    disk = SimulatedDisk(0.015)
    for user in "abcde":
        disk.start_streams(user, is_prefetch, 8)
    await disk.run_calls(200)
    disk.start_streams("small", False, 1)
    seconds = next(seconds for user, _, seconds in await disk.run_calls(50) if user == "small")
    assert seconds < 3.5 * 0.015


async def test_single_user_who_overloads_the_disk_leaves_its_queue_short():
    disk = SimulatedDisk(0.015)
    disk.start_streams("large", False, 32)
    await disk.run_calls(200)
    assert len(disk.calls) <= 3


async def test_prefetch_keeps_an_eighth_of_its_user_s_reads():
    disk = SimulatedDisk(0.015)
    disk.start_streams("a", True, 8)
    disk.start_streams("a", False, 8)
    await disk.run_calls(200)
    assert 45 <= sum(is_prefetch for _, is_prefetch, _ in await disk.run_calls(400)) <= 55


async def test_disk_with_a_high_latency_and_many_channels_stays_concurrent():
    disk = SimulatedDisk(0.03, channel_count=64)
    for user in "ab":
        disk.start_streams(user, True, 32)
    await disk.run_calls(1000)
    assert len(disk.calls) == queue_depth.MAX_LIMIT


async def test_fast_demand_read_does_not_limit_prefetch():
    disk = SimulatedDisk(disk_scheduler.SLOW_READ_SECONDS / 2)
    disk.scheduler.submit_read(lambda: None, "a", False)
    await disk.run_calls(1)
    assert not disk.scheduler.is_throttled("a", True)


async def test_slow_demand_read_limits_prefetch_until_the_contention_ends():
    disk, order = SimulatedDisk(2 * disk_scheduler.SLOW_READ_SECONDS), []
    scheduler = disk.scheduler
    assert not scheduler.is_throttled("a", True)
    scheduler.submit_read(lambda: None, "a", False)
    await disk.run_calls(1)
    assert (scheduler.is_throttled("a", True), scheduler.is_throttled("a", False)) == (True, False)
    reads = [scheduler.submit_read(partial(order.append, index), "a", True) for index in range(4)]
    scheduler.submit_read(partial(order.append, "demand"), "a", False)
    scheduler.promote_read(reads[3], "a")
    await disk.run_calls(5)
    assert order == [0, "demand", 3, 1, 2]
    disk.now += disk_scheduler.CONTENTION_SECONDS
    assert not scheduler.is_throttled("a", True)


def test_resident_read_refuses_a_range_with_an_absent_page(tmp_path):
    content, io = os.urandom(1 << 16), ResidentIO(tmp_path)
    with (tmp_path / "chunk").open("w+b", buffering=0) as file:
        file.write(content)
        file.truncate(1 << 24)  # The hole has no pages.
        io.read_into(file.fileno(), buffer := memoryview(bytearray(10_000)), 5000)
        assert buffer == content[5000:15_000]
        for _ in range(2):  # The first attempt has not read the page.
            with pytest.raises(BlockingIOError):
                io.read_into(file.fileno(), buffer, 1 << 23)
