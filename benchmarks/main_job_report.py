"""The tables of benchmarks.main_job. All but the first fit in the last 2,000 characters of its output."""

import statistics

from benchmarks import account
from benchmarks.report import Row, print_table
from benchmarks.results import Results
from benchmarks.worker import Measurement, Status
from pinch.model.stalls import compute_quantile_seconds

TIME_PARTS = ("added", "launch", "exit", "stall", *account.CAUSES, "residual")
CPU_PARTS = ("added", "launcher", "mount", "agent", "fetch", "prediction", "residual")
WORST_RUN_COUNT = 3


def describe_runs(results: Results, measurements: list[Measurement]) -> Row:
    local_seconds = sum(item.local_seconds for item in measurements)
    floor_seconds = sum(account.compute_floor_seconds(results, item) for item in measurements)
    return {
        "local s": f"{local_seconds:.1f}",
        "wall s": f"{sum(item.seconds for item in measurements):.1f}",
        "floor": f"{floor_seconds / local_seconds:.2f}",
        "GB read": f"{sum(account.get_bytes_read(results, item) for item in measurements) / 1e9:.2f}",
        "GB fetched": f"{sum(item.report.get('bytes_fetched', 0) for item in measurements) / 1e9:.2f}",
        "CPU s/GB": f"{account.compute_cpu_seconds_per_gigabyte(results, measurements):.1f}",
    }


def format_parts(attributions: list[dict[str, float]], names: tuple[str, ...]) -> Row:
    total = account.sum_by_key(attributions)
    return {name: f"{total[name]:.1f}" if name in total else "" for name in names}


def describe_waits(measurements: list[Measurement]) -> Row:
    if not (histogram := account.merge_wait_histograms(measurements)):
        return {}
    median, p99 = (1000 * compute_quantile_seconds(histogram, quantile) for quantile in (0.5, 0.99))
    return {"waits": str(histogram.total()), "median ms": f"{median:.1f}", "p99 ms": f"{p99:.0f}"}


def format_outcome(results: Results, measurement: Measurement) -> str:
    return (
        f"{results.get_slowdown(measurement):.2f}" if measurement.status == Status.OK else measurement.status
    )


def print_columns(title: str, rows_by_suite: dict[str, Row]) -> None:
    """Print a column for each suite, and omit the figures that no suite has."""
    width = max(8, *(len(suite) + 1 for suite in rows_by_suite))
    print(f"{title:12}" + "".join(suite.rjust(width) for suite in rows_by_suite))
    for name in dict.fromkeys(name for row in rows_by_suite.values() for name in row):
        if any(cells := [row.get(name, "") for row in rows_by_suite.values()]):
            print(f" {name:11}" + "".join((cell or "-").rjust(width) for cell in cells))


def print_main_job_report(results_by_suite: dict[str, Results], system: str) -> None:
    runs = {
        suite: [results.get_typical(system, run) for run in results.workloads]
        for suite, results in results_by_suite.items()
    }
    summaries = {suite: results.summarize((system,)) for suite, results in results_by_suite.items()}
    slowdown_rows, time_rows, cpu_rows, worst_lines = {}, {}, {}, []
    for suite, results in results_by_suite.items():
        measurements = runs[suite]
        run_rows = [
            {"run": item.run, "slowdown": format_outcome(results, item)}
            | describe_runs(results, [item])
            | format_parts([account.attribute_seconds(item)], TIME_PARTS)
            | describe_waits([item])
            for item in measurements
        ]
        print_table(suite, run_rows)
        slowdown_rows[suite] = (
            {key: f"{summaries[suite][key]:.2f}" for key in ("total", "median", "worst")}
            | {"runs": str(len(measurements))}
            | describe_runs(results, measurements)
            | describe_waits(measurements)
        )
        time_rows[suite] = format_parts(list(map(account.attribute_seconds, measurements)), TIME_PARTS)
        cpu_rows[suite] = format_parts(list(map(account.attribute_cpu_seconds, measurements)), CPU_PARTS)
        worst = sorted(measurements, key=results.get_slowdown, reverse=True)[:WORST_RUN_COUNT]
        outcomes = ", ".join(f"{item.run} {format_outcome(results, item)}" for item in worst)
        worst_lines.append(f"{suite}: {outcomes}")
    print()
    print_columns("slowdown", slowdown_rows)
    print_columns("seconds", time_rows)
    print_columns("CPU seconds", cpu_rows)
    print(*worst_lines, sep="\n")
    totals = {suite: summary["total"] for suite, summary in summaries.items()}
    figures = ", ".join(f"{suite} {total:.2f}" for suite, total in totals.items())
    failure_count = sum(summary["failure_count"] for summary in summaries.values())
    mean = statistics.geometric_mean(totals.values())
    print(f"total slowdown: {figures}; geometric mean {mean:.3f}; {failure_count} failed")
