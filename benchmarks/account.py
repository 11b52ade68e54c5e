"""Attributes the time and the CPU time that runs on Pinch add to their local runs, from Pinch's reports."""

import statistics
from collections import Counter
from typing import get_args

from benchmarks.emulated_link import PROFILES
from benchmarks.results import Results
from benchmarks.worker import Measurement
from pinch.model.stalls import StallCause

CAUSES = get_args(StallCause)


def attribute_seconds(measurement: Measurement) -> dict[str, float]:
    """Return the added seconds and their parts. A part that the build does not report is in the residual.

    The residual is mostly reads that hit and contention for CPUs. It is negative if threads compute while
    others wait.
    """
    report, added_seconds = measurement.report, measurement.seconds - measurement.local_seconds
    parts = {"stall": report.get("stall_seconds", 0)}
    if report.get("launch_seconds"):
        # The launcher cannot measure the start and the end of its own process.
        report_offset_seconds = report["started_at"] - measurement.started_at
        parts["launch"] = report_offset_seconds + report["launch_seconds"]
        parts["exit"] = (
            measurement.seconds - report_offset_seconds - report["wall_seconds"] + report["exit_seconds"]
        )
    causes = {cause: stall["seconds"] for cause, stall in report.get("stalls", {}).items()}
    return {"added": added_seconds, **parts, **causes, "residual": added_seconds - sum(parts.values())}


def attribute_cpu_seconds(measurement: Measurement) -> dict[str, float]:
    """Return the added CPU seconds and their parts. The residual is mostly the analysis's system time."""
    added_seconds = measurement.cpu_seconds - measurement.local_cpu_seconds
    parts = measurement.report.get("cpu_seconds", {})
    return {"added": added_seconds, **parts, "residual": added_seconds - sum(parts.values())}


def sum_by_key(mappings: list[dict]) -> Counter:
    total = Counter()
    for mapping in mappings:
        total.update(mapping)
    return total


def merge_wait_histograms(measurements: list[Measurement]) -> Counter[int]:
    stalls = [stall for item in measurements for stall in item.report.get("stalls", {}).values()]
    return sum_by_key([{int(key): count for key, count in stall["histogram"].items()} for stall in stalls])


def get_bytes_read(results: Results, measurement: Measurement) -> int:
    """Prefer the workload's figure, which is the same for every build."""
    return results.workloads[measurement.run].bytes_read or measurement.report.get("distinct_bytes_read", 0)


def compute_floor_seconds(results: Results, measurement: Measurement) -> float:
    """Where reads are not logged, the distinct bytes read are a lower bound of Belady's bytes."""
    report, workload = measurement.report, results.workloads[measurement.run]
    link_bytes_per_second = PROFILES[results.conditions["link"]][2] * 1e9 / 8
    min_bytes = workload.belady_bytes or report.get("distinct_bytes_read", 0)
    return max(measurement.local_seconds, min_bytes / link_bytes_per_second)


def compute_cpu_seconds_per_gigabyte(results: Results, measurements: list[Measurement]) -> float:
    """Return the median over the runs of the added CPU time for each gigabyte read."""
    rates = [
        attribute_cpu_seconds(item)["added"] / (bytes_read / 1e9)
        for item in measurements
        if (bytes_read := get_bytes_read(results, item))
    ]
    return statistics.median(rates or [0])
