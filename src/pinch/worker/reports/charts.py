"""The geometry of the page's charts. All share one time axis, and each y is a fraction of the height."""

import bisect
import itertools
import math
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from pinch.model.names import format_size
from pinch.model.timeline import Counters, Outcome, Timeline
from pinch.worker.reports.formatting import format_path

BIN_COUNT = 96
MAX_TICK_COUNT = 4
MAX_TIME_TICK_COUNT = 10
MIN_LABEL_SPACING = 0.05
LABEL_HEAD_CHARACTERS = 7
LABEL_TAIL_CHARACTERS = 17
MAX_LISTED_FILE_COUNT = 8
MIN_BUDGET_SHARE = 0.1  # A cache that stays below this would be a flat line on the budget's scale.


class Tick(NamedTuple):
    position: float
    label: str


class Point(NamedTuple):
    x: float
    y: float
    outcome: Outcome
    description: str


@dataclass
class Chart:
    ticks: list[Tick]
    # For each series, from the top of the stack down, the upper edge in each bin.
    areas: dict[str, list[float]] = field(default_factory=dict)
    points: list[Point] = field(default_factory=list)
    boundaries: list[float] = field(default_factory=list)
    limit: Tick | None = None


def get_tick_step(maximum: float, max_count: int, unit: float = 1) -> float:
    """Return the smallest of 1, 2, 5, 10, ... units that reaches `maximum` in `max_count` steps."""
    least_step = maximum / max_count / unit
    magnitude = 10.0 ** math.floor(math.log10(least_step))
    return unit * magnitude * next(factor for factor in (1, 2, 5, 10) if factor * magnitude >= least_step)


def get_size_unit(size: float) -> float:
    return float(1 << (max(int(size), 1).bit_length() - 1) // 10 * 10)


def shorten_path(path: bytes) -> str:
    text = format_path(path)
    if len(text) <= LABEL_HEAD_CHARACTERS + 1 + LABEL_TAIL_CHARACTERS:
        return text
    return f"{text[:LABEL_HEAD_CHARACTERS]}…{text[-LABEL_TAIL_CHARACTERS:]}"


def create_stacked_chart(
    series: dict[str, list[float]],
    format_value: Callable[[float], str],
    min_top: float = 1,
    get_unit: Callable[[float], float] = lambda _: 1,
) -> tuple[Chart, float]:
    """Stack the series, first lowest. Return the chart and the value at its top."""
    stacks = [list(itertools.accumulate(values)) for values in zip(*series.values(), strict=True)]
    maximum = max(min_top, *(stack[-1] for stack in stacks))
    step = get_tick_step(maximum, MAX_TICK_COUNT + 1, get_unit(maximum))
    tick_count = math.ceil(maximum / step - 1e-6)
    top = step * tick_count
    ticks = [Tick(index / tick_count, format_value(index * step)) for index in range(tick_count + 1)]
    areas = {name: [stack[index] / top for stack in stacks] for index, name in enumerate(series)}
    return Chart(ticks, dict(reversed(areas.items()))), top


class TimelineCharts:
    def __init__(self, timeline: Timeline) -> None:
        self._timeline = timeline
        self._times = [counters.seconds for counters in timeline.counters]
        self._duration = max(self._times[-1], 0.001)
        self._edges = [self._duration * index / BIN_COUNT for index in range(BIN_COUNT + 1)]

    def create_time_ticks(self) -> list[Tick]:
        name, unit = (
            ("h", 3600) if self._duration > 18000 else ("min", 60) if self._duration > 300 else ("s", 1)
        )
        step = get_tick_step(self._duration, MAX_TIME_TICK_COUNT, unit)
        return [
            Tick(index * step / self._duration, f"{index * step / unit:g} {name}")
            for index in range(int(self._duration / step) + 1)
        ]

    def create_access_chart(self) -> Chart:
        """Each file gets a band, with its start at the top, that is higher the more it was read."""
        samples = self._timeline.samples
        counts = Counter(access.path for sample in samples.values() for access in sample.accesses)
        total_weight = sum(map(math.sqrt, counts.values()))
        chart, top, last_label_position = Chart([]), 1.0, math.inf
        bands: dict[bytes, tuple[float, float]] = {}
        for path, count in sorted(counts.items()):
            height = math.sqrt(count) / total_weight
            bands[path] = top, height
            if last_label_position - (top - height / 2) >= MIN_LABEL_SPACING:
                last_label_position = top - height / 2
                chart.ticks.append(Tick(last_label_position, shorten_path(path)))
            top -= height
            if height > MIN_LABEL_SPACING:
                chart.boundaries += [top, top + height]
        for outcome, sample in samples.items():
            for access in sample.accesses:
                top, height = bands[access.path]
                seconds = max(access.milliseconds / 1000, 0)
                y = top - height * access.offset / max(access.file_size, 1)
                description = (
                    f"{outcome} at {seconds} s: {format_path(access.path)}, offset {access.offset:,}"
                )
                chart.points.append(Point(seconds / self._duration, y, outcome, description))
        return chart

    def create_read_chart(self) -> Chart:
        series = {
            "miss": self._get_rates(lambda counters: counters.get_wait_counts()[1]),
            "late": self._get_rates(lambda counters: counters.get_wait_counts()[0]),
            "hit": self._get_rates(lambda counters: counters.read_count - counters.wait_count),
        }
        return create_stacked_chart(series, "{:,.10g} reads/s".format)[0]

    def create_stall_chart(self) -> Chart:
        shares = [min(rate, 1) for rate in self._get_rates(lambda counters: counters.stall_seconds)]
        return create_stacked_chart({"stall": shares}, "{:.0%}".format)[0]

    def create_fetch_chart(self) -> Chart:
        series = {"fetch": self._get_rates(lambda counters: counters.bytes_fetched)}
        return create_stacked_chart(series, lambda rate: f"{format_size(rate)}/s", 1024, get_size_unit)[0]

    def create_cache_chart(self, budget_bytes: int) -> Chart:
        series = {
            "memory": self._get_values(lambda counters: counters.memory_bytes)[1:],
            "disk": self._get_values(lambda counters: counters.disk_bytes)[1:],
        }
        peak_bytes = max(series["memory"]) + max(series["disk"])
        is_in_scale = peak_bytes > MIN_BUDGET_SHARE * budget_bytes
        min_top = budget_bytes * 1.05 if is_in_scale else peak_bytes * 1.2
        chart, top = create_stacked_chart(series, format_size, max(min_top, 1), get_size_unit)
        label = f"budget {format_size(budget_bytes)}"
        chart.limit = (
            Tick(budget_bytes / top, label) if is_in_scale else Tick(1, f"{label}, above this scale")
        )
        return chart

    def count_waits_by_file(self) -> Sequence[tuple[str, int]]:
        """Return the files whose reads waited most often, with counts estimated from the sample."""
        counts: Counter[bytes] = Counter()
        for outcome, sample in self._timeline.samples.items():
            for access in sample.accesses if outcome != "hit" else ():
                counts[access.path] += sample.stride
        return [(format_path(path), count) for path, count in counts.most_common(MAX_LISTED_FILE_COUNT)]

    def _get_values(self, get_value: Callable[[Counters], float]) -> list[float]:
        """Interpolate a counter at the edges of the bins."""
        times, values = [0, *self._times], [0, *map(get_value, self._timeline.counters)]
        results = []
        for edge in self._edges:
            index = bisect.bisect_left(times, edge, 1, len(times) - 1)
            share = (edge - times[index - 1]) / max(times[index] - times[index - 1], 1e-9)
            results.append(values[index - 1] + min(share, 1) * (values[index] - values[index - 1]))
        return results

    def _get_rates(self, get_total: Callable[[Counters], float]) -> list[float]:
        totals = itertools.pairwise(self._get_values(get_total))
        return [max(after - before, 0) * BIN_COUNT / self._duration for before, after in totals]
