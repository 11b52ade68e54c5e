"""A study start: many memory-capped workers start at once, each with its own `--shard INDEX`.

benchmarks.scale.local runs all steps on one machine. On several, with $PINCH_CONFIG set:

\b
    python -m benchmarks.scale.herd publish SCRATCH_DIRECTORY                        # once
    python -m benchmarks.scale.herd workers --first-worker I --start-time T > FILE   # on each worker machine
    python -m benchmarks.scale.herd unrelated --start-time T --seconds S > FILE      # on other machines
    python -m benchmarks.scale.herd report FILE...

benchmarks.scale.machines measures the nodes meanwhile, and injects faults.
"""

import functools
import itertools
import json
import random
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import click

from benchmarks.scale import analysis
from benchmarks.scale.phases import report_phases
from benchmarks.scale.runs import PINCH_COMMAND, add_usage_probe, measure_run, report_failures, run_workers
from benchmarks.scale.samples import (
    FILES_ARGUMENT,
    START_TIME_OPTION,
    format_distribution,
    load_samples,
    print_distributions,
    print_sample,
    report_machines,
    sleep_until,
    sum_field,
)

DATASET = "herd"
CHUNK_COUNT_OPTION = click.option("--dataset-chunks", "chunk_count", default=4800, show_default=True)


def add_run_options(command):
    for option in (
        START_TIME_OPTION,
        CHUNK_COUNT_OPTION,
        click.option("--seed", default=0, help="A new seed is a new study, which has no trace yet."),
        click.option("--timeout-seconds", default=3600.0, show_default=True),
        click.option("--memory-mib", default=256, show_default=True),
        click.option("--cache-budget", default="128MiB", show_default=True),
    ):
        command = option(command)
    return command


def run_study(kind, study, shard_index, timeout_seconds, memory_mib, cache_budget):
    """study is the form, seed, count and chunk count."""
    with tempfile.TemporaryDirectory() as directory:
        script_path = Path(directory, "{}_study_{}.py".format(*study))
        shutil.copy(analysis.__file__, script_path)
        add_usage_probe(script_path)
        arguments = [DATASET, "--cache-budget", cache_budget, "--max-fetch", "100%", "--"]
        arguments += [sys.executable, script_path, "{data}", *map(str, study)]
        arguments += [] if shard_index is None else ["--shard", str(shard_index)]
        sample = measure_run(arguments, timeout_seconds, memory_mib << 20)
    print_sample(kind=kind, study=study, shard=shard_index, **sample)


@click.group(help=__doc__)
def main():
    pass


@main.command("publish")
@click.argument("scratch_directory")
@CHUNK_COUNT_OPTION
def publish_dataset(scratch_directory, chunk_count):
    with tempfile.TemporaryDirectory(dir=scratch_directory) as directory:
        for index in range(chunk_count):
            with open(f"{directory}/{analysis.get_file_name(index)}", "ab") as file:
                file.write(analysis.generate_chunk(index))
        subprocess.run([*PINCH_COMMAND, "publish", directory, DATASET], check=True)


@main.command("workers")
@add_run_options
@click.option("--workers", "worker_count", default=10, show_default=True, help="On this machine.")
@click.option("--first-worker", "first_index", default=0, help="The index of the first of them.")
@click.option(
    "--form", type=click.Choice([*analysis.READ_BYTES, "zipf"]), default="headers", show_default=True
)
@click.option("--count", default=300, show_default=True, help="Chunks, or seconds for zipf.")
@click.option(
    "--commands",
    type=click.Choice(["sharded", "identical", "unrelated"]),
    default="sharded",
    show_default=True,
    help="Each worker has its own shard, all run one command, or each has its own seed.",
)
@click.option("--spread-seconds", default=10.0, show_default=True)
def run_herd(
    start_time, chunk_count, seed, worker_count, first_index, form, count, commands, spread_seconds, **limits
):
    """Start each worker once, at a random time within --spread-seconds."""

    def run_worker(index):
        study = (form, seed + index * (commands == "unrelated"), count, chunk_count)
        sleep_until(start_time + random.Random(f"{seed} {index}").uniform(0, spread_seconds))
        run_study("run", study, index if commands == "sharded" else None, **limits)

    run_workers(functools.partial(run_worker, first_index + index) for index in range(worker_count))


@main.command("unrelated")
@add_run_options
@click.option("--seconds", type=float, required=True, help="No run starts after this time.")
@click.option("--count", default=100, show_default=True, help="Chunks. With 0, only launches are measured.")
def run_unrelated(start_time, chunk_count, seed, seconds, count, **limits):
    """Run analyses that compute, back to back, with consecutive seeds."""
    sleep_until(start_time)
    for run_seed in itertools.count(seed):
        study = ("compute", run_seed, count, chunk_count)
        run_study("unrelated run" if count else "empty run", study, None, **limits)
        if time.time() >= start_time + seconds:
            return


@functools.cache
def compute_study_digest(*study):
    return analysis.hash_study(analysis.generate_chunk, *study)


def has_correct_output(run):
    if run["study"][0] == "zipf":  # That form compares each chunk itself.
        return True
    shard_digest = analysis.hash_shard(analysis.generate_chunk, run["shard"], run["study"][-1])
    return json.loads(run["output"]) == [compute_study_digest(*run["study"]), shard_digest]


@main.command("report")
@FILES_ARGUMENT
def report_samples(files):
    """Summarize one trial. The exit status is 1 if a run failed or printed a wrong digest."""
    groups = load_samples(files)
    failure_count = 0
    for kind in ("empty run", "unrelated run", "run"):
        if runs := groups[kind]:
            failure_count += report_failures(f"{kind}s", runs, has_correct_output)
            print_distributions(runs, "seconds", "launch_seconds", "stall_seconds", "other_cpu_seconds")
    if runs := groups["run"]:
        print_distributions(
            runs, "miss_count", "bytes_fetched", "bytes_from_peers", "bytes_from_caches", "peak_memory_bytes"
        )
        if runs[0]["study"][0] == "zipf":
            durations = (value for run in runs if run["status"] == 0 for value in json.loads(run["output"]))
            print("  read seconds:", format_distribution(durations))
            rate = sum_field(runs, "bytes_fetched") * len(runs) / sum_field(runs, "seconds")
            print(f"  {rate / 1e9:.2f} GB/s fetched")
        report_machines(groups, runs)
        report_phases(groups, [run for run in runs if "timing" in run])
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
