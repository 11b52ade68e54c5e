"""Finds storage nodes that answer heartbeats, but deliver data slowly (journal/slow-nodes.md)."""

import asyncio
import contextlib
import statistics
import time
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass

from prometheus_client import Metric
from prometheus_client.core import GaugeMetricFamily as Gauge

from pinch.common.errors import PinchError
from pinch.common.transport.tasks import repeat_forever
from pinch.common.transport.timeouts import scale_timeout
from pinch.model.messages import SlowNode
from pinch.model.ownership import Member

PROBE_GAP_SECONDS = 0.5  # Between any two probes of one replica.
PROBE_INTERVAL_SECONDS = 30  # Between two probes of one node.
CONFIRMATION_INTERVAL_SECONDS = 2  # After a slow probe, until there are SLOW_PROBE_COUNT in a row.
PROBE_TIMEOUT_SECONDS = 5
SLOW_PROBE_COUNT = 3
MIN_SLOWDOWN = 4
MIN_DELAY_SECONDS = 0.05  # More than the difference between a hard disk and an SSD.


@dataclass(slots=True)
class ProbeRecord:
    due_time: float
    seconds: float | None = None
    slow_count: int = 0


class SlowNodeDetector:
    """Times a read from each node's disk over its link, one node at a time, and compares it to the median."""

    def __init__(
        self,
        list_responsive_members: Callable[[], list[Member]],
        send_probe: Callable[[Member], Awaitable[object]],
        get_time: Callable[[], float] = time.monotonic,
    ) -> None:
        self._list_responsive_members = list_responsive_members
        self._send_probe = send_probe
        self._get_time = get_time
        self._records: dict[str, ProbeRecord] = {}  # By node name.

    async def run(self) -> None:
        await repeat_forever(self.probe_due_node, PROBE_GAP_SECONDS)

    async def probe_due_node(self) -> None:
        members, start_time = self._list_responsive_members(), self._get_time()
        self._records = records = {
            member.name: self._records.get(member.name) or ProbeRecord(start_time + PROBE_INTERVAL_SECONDS)
            for member in members
        }
        due_members = [member for member in members if records[member.name].due_time <= start_time]
        if not due_members:
            return
        member = min(
            due_members, key=lambda item: (not records[item.name].slow_count, records[item.name].due_time)
        )
        record = records[member.name]
        record.due_time = start_time + PROBE_INTERVAL_SECONDS
        try:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._send_probe(member), PROBE_TIMEOUT_SECONDS)
        except PinchError:  # The monitor reports a node that fails.
            return
        record.seconds = seconds = self._get_time() - start_time
        median_seconds = self._get_median_seconds(record)
        is_slow = seconds > max(
            MIN_SLOWDOWN * median_seconds, median_seconds + scale_timeout(MIN_DELAY_SECONDS)
        )
        record.slow_count = record.slow_count + 1 if is_slow else 0
        if 0 < record.slow_count < SLOW_PROBE_COUNT:
            record.due_time = self._get_time() + CONFIRMATION_INTERVAL_SECONDS

    def list_slow_nodes(self) -> list[SlowNode]:
        return [
            SlowNode(name, record.seconds, self._get_median_seconds(record))
            for name, record in self._records.items()
            if record.seconds is not None and record.slow_count >= SLOW_PROBE_COUNT
        ]

    def collect_metrics(self) -> Iterator[Metric]:
        gauge = Gauge("pinch_slow_probe_seconds", "A slow node's last probe.", labels=["storage_node"])
        for node in self.list_slow_nodes():
            gauge.add_metric([node.name], node.probe_seconds)
        yield gauge

    def _get_median_seconds(self, record: ProbeRecord) -> float:
        """Of the other nodes. Without any, a node is compared to itself."""
        samples = [item.seconds for item in self._records.values() if item.seconds and item is not record]
        return statistics.median_low(samples or [record.seconds or 0])
