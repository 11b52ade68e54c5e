"""The JSON lines that each machine prints, and their aggregation."""

import json
import os
import sys
import time
from collections import defaultdict
from pathlib import Path

import click

START_TIME_OPTION = click.option(
    "--start-time", type=float, default=time.time, help="A Unix time; clocks must agree.  [default: now]"
)
FILES_ARGUMENT = click.argument("files", nargs=-1, type=click.Path(exists=True, path_type=Path))


def sleep_until(unix_time):
    time.sleep(max(unix_time - time.time(), 0))


def print_sample(**fields):
    os.write(sys.stdout.fileno(), json.dumps(fields).encode() + b"\n")


def load_samples(files):
    """Return the samples of all files, by kind."""
    groups = defaultdict(list)
    for sample in (json.loads(line) for path in files for line in path.read_text().splitlines()):
        groups[sample["kind"]].append(sample)
    return groups


def sum_field(samples, key):
    return sum(sample[key] for sample in samples)


def format_distribution(values, scale=1):
    ordered = sorted(value / scale for value in values)
    if not ordered:
        return "no samples"
    percentiles = (ordered[min(int(share * len(ordered)), len(ordered) - 1)] for share in (0, 0.5, 0.99, 1))
    return "min {:.2f}, p50 {:.2f}, p99 {:.2f}, max {:.2f}".format(*percentiles)


def print_distributions(samples, *keys):
    for key in keys:
        values = (sample[key] for sample in samples if key in sample)
        print(f"  {key.replace('bytes', 'MB')}:", format_distribution(values, 1e6 if "bytes" in key else 1))


def report_machines(groups, runs):
    """Summarize the samples of `machines monitor`. Rates are for each GB that runs fetched."""
    fetched_bytes = max(sum_field(runs, "bytes_fetched"), 1)
    for role in ("worker", "storage", "cache", "metadata"):
        if machines := groups[f"{role} machine"]:
            sent_bytes = sum_field(machines, "sent_bytes")
            print(
                f"{len(machines)} {role} machines sent {sent_bytes / 1e9:.2f} GB, "
                f"{sent_bytes / fetched_bytes:.1%} of the bytes fetched"
            )
            print_distributions(machines, "cpu_share", "steal_share")
            if connection_count := sum_field(machines, "connection_count"):
                print(f"  storage connections a run: {connection_count / len(runs):.1f}")
        if nodes := groups[f"{role} node"]:
            cpu_seconds = sum_field(nodes, "cpu_seconds")
            busiest = max(nodes, key=lambda node: node["written_bytes"])
            ratio = busiest["written_bytes"] * len(nodes) / max(sum_field(nodes, "written_bytes"), 1)
            print(
                f"{len(nodes)} {role} nodes: {cpu_seconds / fetched_bytes * 1e9:.2f} CPU s/GB, "
                f"{cpu_seconds / len(runs) * 1e3:.1f} CPU ms a run; "
                f"{busiest['name']} wrote {ratio:.1f} times the mean"
            )
            print_distributions(nodes, "cpu_seconds", "memory_bytes")
