"""Why a run's reads waited, and for how long."""

import math
from collections.abc import Mapping
from typing import Literal

import msgspec

StallCause = Literal["unpredicted", "unrequested", "late", "disk", "manifest", "limit"]
STALL_DESCRIPTIONS: dict[str, str] = {
    "unpredicted": "No predictor had named the block",
    "unrequested": "Predicted, but not yet requested",
    "late": "Requested, but still in transfer",
    "disk": "In the cache's disk tier",
    "manifest": "A manifest page",
    "limit": "Blocked by --max-fetch",
}
BUCKETS_PER_DOUBLING = 4  # A bucket is within 9% of the durations that it counts.


class StallReport(msgspec.Struct):
    """The waits of one cause. Concurrent waits share the elapsed time equally in `seconds`."""

    seconds: float
    wait_count: int
    median_seconds: float
    p99_seconds: float
    histogram: dict[int, int]  # The number of waits by their bucket, in microseconds.


def get_bucket_microseconds(seconds: float) -> int:
    exponent = round(BUCKETS_PER_DOUBLING * math.log2(max(seconds * 1e6, 1)))
    return round(math.exp2(exponent / BUCKETS_PER_DOUBLING))


def compute_quantile_seconds(histogram: Mapping[int, int], quantile: float) -> float:
    """Return the first bucket at or below which `quantile` of the waits lie, or 0 if there are none."""
    remaining_count = quantile * sum(histogram.values())
    for microseconds, count in sorted(histogram.items()):
        remaining_count -= count
        if remaining_count <= 0:
            return microseconds / 1e6
    return 0


def create_stall_report(seconds: float, histogram: Mapping[int, int]) -> StallReport:
    return StallReport(
        seconds,
        sum(histogram.values()),
        compute_quantile_seconds(histogram, 0.5),
        compute_quantile_seconds(histogram, 0.99),
        dict(sorted(histogram.items())),
    )
