"""Print saved results as Markdown tables: python -m benchmarks.report RESULTS.json."""

import argparse
from pathlib import Path

from benchmarks.mix import MIB
from benchmarks.results import Results, load_results
from benchmarks.systems import HANDLE_PEERS, LOCAL, PEERS, PEERS_WITHIN_BUDGET, PINCH_SYSTEMS
from benchmarks.worker import Measurement, Status

Row = dict[str, str]
BEST_PEER_GROUPS = {"best peer within budget": PEERS_WITHIN_BUDGET, "best peer": PEERS}


def print_table(title: str, rows: list[Row]) -> None:
    columns = list(dict.fromkeys(column for row in rows for column in row))
    lines = [columns, *([row.get(column, "") for column in columns] for row in rows)]
    widths = [max(map(len, cells)) for cells in zip(*lines, strict=True)]
    lines.insert(1, ["-" * width for width in widths])
    print(f"\n## {title}\n")
    for cells in lines:
        print("| " + " | ".join(map(str.ljust, cells, widths)) + " |")


def format_slowdown(results: Results, measurement: Measurement) -> str:
    if measurement.status != Status.OK:
        return measurement.status
    text = f"{results.get_slowdown(measurement):.2f}"
    slowdowns = list(map(results.get_slowdown, results.get_repeats(measurement.system, measurement.run)))
    return f"{text} ({min(slowdowns):.2f}-{max(slowdowns):.2f})" if len(slowdowns) > 1 else text


def format_memory(measurement: Measurement) -> Row:
    return {
        "peak MiB": f"{measurement.peak_memory_bytes / MIB:.0f}",
        "unreclaimable MiB": f"{measurement.peak_unreclaimable_bytes / MIB:.0f}",
    }


def build_local_row(results: Results, measurement: Measurement) -> Row:
    workload = results.workloads[measurement.run]
    row = {
        "run": measurement.run,
        "seconds": f"{measurement.seconds:.2f}" if measurement.status == Status.OK else measurement.status,
    }
    # The reads of a run that uses paths only are not logged.
    if not workload.read_count:
        return row | format_memory(measurement)
    return row | {
        "reads": str(workload.read_count),
        "read MB": f"{workload.bytes_read / 1e6:.0f}",
        "MB/s": f"{workload.bytes_read / 1e6 / measurement.seconds:.0f}",
        "chunks": f"{workload.chunk_share:.1%}",
        "Belady MB": f"{workload.belady_bytes / 1e6:.0f}",
        **format_memory(measurement),
    }


def build_pinch_row(results: Results, measurement: Measurement) -> Row:
    row = {"run": measurement.run, "slowdown": format_slowdown(results, measurement)}
    if report := measurement.report:
        row["stall s"] = f"{report['stall_seconds']:.2f}"
        row["fetched MB"] = f"{report['bytes_fetched'] / 1e6:.0f}"
        if belady_bytes := results.workloads[measurement.run].belady_bytes:
            row["/ Belady"] = f"{report['bytes_fetched'] / belady_bytes:.2f}"
        row["unused prefetch"] = f"{report['unused_prefetch_bytes'] / max(report['bytes_fetched'], 1):.0%}"
    row["link MB"] = f"{measurement.link_bytes / 1e6:.0f}"
    row["cache MiB"] = f"{measurement.peak_cache_bytes / MIB:.0f}"
    row |= format_memory(measurement)
    for column, peers in BEST_PEER_GROUPS.items():
        if peer := results.get_best(peers, measurement.run):
            row[column] = f"{format_slowdown(results, peer)} {peer.system}"
    return row


def build_peer_row(results: Results, best: Measurement) -> Row:
    row = {"run": best.run}
    for peer in PEERS:
        measurement = results.get_typical(peer, best.run)
        row[peer] = format_slowdown(results, measurement) if measurement else ""
    return row | {
        "best": f"{best.system}, {best.configuration}",
        # Peers report no stall time, so this is wall time minus local time.
        "stall s": f"{best.seconds - best.local_seconds:.1f}",
        "link MB": f"{best.link_bytes / 1e6:.0f}",
        "disk cache MiB": f"{best.peak_cache_bytes / MIB:.0f}",
    }


def build_summary_rows(results: Results) -> list[Row]:
    groups = {system: (system,) for system in results.get_systems()}
    groups |= {"best handle peer": HANDLE_PEERS} | BEST_PEER_GROUPS
    return [
        {
            "system": name,
            "runs": str(summary["run_count"]),
            "failed": str(summary["failure_count"]),
            "seconds": f"{summary['seconds']:.1f}",
            **{key: f"{summary[key]:.2f}" for key in ("total", "median", "worst")},
        }
        for name, systems in groups.items()
        if (summary := results.summarize(systems))
    ]


def format_headline(results: Results) -> str:
    groups = {f"Pinch {system}": (system,) for system in PINCH_SYSTEMS} | BEST_PEER_GROUPS
    figures = [
        f"{name} {summary['total']:.2f}x local, median {summary['median']:.2f}x"
        + (f" ({summary['run_count']} runs only)" if summary["run_count"] < len(results.workloads) else "")
        for name, systems in groups.items()
        if (summary := results.summarize(systems))
    ]
    local_figure = f"local {results.summarize((LOCAL,))['seconds']:.1f} s"
    link = results.conditions["link"]
    link = link if link == "real" else f"emulated {link}"
    subject = f"Total of {len(results.workloads)} runs over the {link} link"
    return f"{subject}: {'; '.join([local_figure, *figures])}"


def print_report(results: Results) -> None:
    print(", ".join(f"{key}: {value}" for key, value in results.conditions.items()))
    sections = [
        ("Local copy", (LOCAL,), build_local_row),
        ("Peers (slowdown)", PEERS, build_peer_row),
        *((f"Pinch {system}", (system,), build_pinch_row) for system in PINCH_SYSTEMS),
    ]
    for title, systems, build_row in sections:
        measurements = [best for run in results.workloads if (best := results.get_best(systems, run))]
        if measurements:
            print_table(title, [build_row(results, measurement) for measurement in measurements])
    print_table("Slowdown against the local copy", build_summary_rows(results))
    print(f"\n{format_headline(results)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results_path", type=Path)
    print_report(load_results(parser.parse_args().results_path))


if __name__ == "__main__":
    main()
