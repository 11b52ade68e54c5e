"""The lab at peak: workers run a Zipf mix of jobs back to back, a quarter of them new.

benchmarks.scale.local runs all steps on one machine. On several, with $PINCH_CONFIG set and DATA a copy of
version 1 of benchmarks.generate on each worker machine:

\b
    pinch publish DATA peak                                                   # once
    python -m benchmarks.scale.peak prime --first-worker I --total-workers N  # on each worker machine
    python -m benchmarks.scale.peak workers --first-worker I --total-workers N --start-time T > RUNS
    python -m benchmarks.scale.peak baseline DATA RUNS > LOCAL                # afterwards, on that machine
    python -m benchmarks.scale.peak report FILE...

benchmarks.scale.machines measures the nodes meanwhile, and injects faults. A seed's new jobs are new only
once: for another trial, change --seed or restart the replicas without their traces.
"""

import itertools
import math
import operator
import random
import sys
import tempfile
import time
from functools import partial
from pathlib import Path

import click
import psutil

from benchmarks.mix import MIB, Kind
from benchmarks.scale.jobs import PARAMETERS, UNPREDICTABLE_ANALYSIS, JobSource, create_job
from benchmarks.scale.runs import add_usage_probe, measure_command, measure_run, report_failures, run_workers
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

DATASET = "peak"
BUDGET_BYTES = 128 * MIB
TIMEOUT_SECONDS = 120
START_SPREAD_SECONDS = 3
MAX_BASELINE_ATTEMPT_COUNT = 3
FAULT_WINDOW_SECONDS = 5
CATALOG_OPTION = click.option(
    "--catalog-jobs",
    "catalog_job_count",
    default=32,
    show_default=True,
    help="Recurring jobs.",
    type=click.IntRange(1, 48),
)


def add_worker_options(command):
    for option in (
        click.option("--workers", "worker_count", default=1, show_default=True, help="On this machine."),
        click.option("--first-worker", "first_index", default=0, help="The index of the first of them."),
        click.option("--total-workers", "total_count", type=int, required=True, help="On all machines."),
        click.option("--seed", default=0, show_default=True),
        CATALOG_OPTION,
    ):
        command = option(command)
    return command


def stage_job(job, directory, location):
    script_path = job.stage_script(Path(directory))
    add_usage_probe(script_path)
    return job.build_command(sys.executable, script_path, location)


def run_job(job, kind, worker_index):
    with tempfile.TemporaryDirectory() as directory:
        arguments = [DATASET, "--cache-budget", f"{job.get_budget_bytes(BUDGET_BYTES) // MIB}MiB", "--"]
        arguments += stage_job(job, directory, "{data}")
        print_sample(
            kind=kind,
            worker=worker_index,
            analysis=job.analysis,
            arguments=job.arguments,
            is_new=job.kind is Kind.FIRST,
            **measure_run(arguments, TIMEOUT_SECONDS, job.memory_limit_bytes),
        )


def get_job_key(sample):
    """Machines differ in speed and in floating-point results, so each worker has its own baselines."""
    return sample["worker"], sample["analysis"], sample["arguments"]


@click.group(help=__doc__)
def main():
    pass


@main.command("prime")
@add_worker_options
def prime_catalog(worker_count, first_index, total_count, seed, catalog_job_count):
    """Run this machine's share of the catalog, so that the cluster has a trace of each recurring job."""

    def run_share(worker_index):
        for job in JobSource(seed, catalog_job_count).catalog[worker_index::total_count]:
            run_job(job, "priming run", worker_index)

    run_workers(partial(run_share, first_index + index) for index in range(worker_count))


@main.command("workers")
@add_worker_options
@START_TIME_OPTION
@click.option("--seconds", default=60.0, show_default=True, help="No job starts after this time.")
def run_peak(worker_count, first_index, total_count, seed, catalog_job_count, start_time, seconds):
    """Run jobs back to back, each with an empty cache in its own memory cgroup."""

    def run_jobs(worker_index):
        jobs = itertools.islice(
            JobSource(seed, catalog_job_count).generate_jobs(), worker_index, None, total_count
        )
        sleep_until(start_time + random.Random(worker_index).uniform(0, min(START_SPREAD_SECONDS, seconds)))
        for job in jobs:
            run_job(job, "run", worker_index)
            if time.time() >= start_time + seconds:
                return

    run_workers(partial(run_jobs, first_index + index) for index in range(worker_count))


@main.command("baseline")
@click.argument("version_directory", metavar="DATA", type=click.Path(exists=True, file_okay=False))
@FILES_ARGUMENT
def measure_baselines(version_directory, files):
    """Run the jobs that have no baseline in FILES on the local copy, once it is in the page cache."""
    groups = load_samples(files)
    keys = sorted(set(map(get_job_key, groups["run"])) - set(map(get_job_key, groups["baseline"])))

    def run_jobs(worker_index):
        for _, analysis, arguments in (key for key in keys if key[0] == worker_index):
            job = create_job(analysis, arguments)
            with tempfile.TemporaryDirectory() as directory:
                command = stage_job(job, directory, version_directory)
                for _ in range(MAX_BASELINE_ATTEMPT_COUNT):
                    # Under the worker's memory limit, a run would evict the pages that it has loaded.
                    sample = measure_command(command, TIMEOUT_SECONDS, psutil.virtual_memory().total)
                    if sample["disk_read_bytes"] < MIB:
                        break
            if sample["status"] != 0:
                raise SystemExit(f"{analysis} {arguments} failed on the local copy: {sample['error']}")
            print_sample(
                kind="baseline", worker=worker_index, analysis=analysis, arguments=arguments, **sample
            )

    run_workers(partial(run_jobs, worker_index) for worker_index in {key[0] for key in keys})


def print_slowdowns(title, runs):
    """A run that failed has an infinite slowdown."""
    if runs:
        seconds = [run["seconds"] if run["status"] == 0 else math.inf for run in runs]
        local_seconds = [run["baseline"]["seconds"] for run in runs]
        slowdowns = format_distribution(map(operator.truediv, seconds, local_seconds))
        print(
            f"  {title} ({len(runs)}): total {sum(seconds) / sum(local_seconds):.2f}, {slowdowns}; "
            f"mean stall {sum_field(runs, 'stall_seconds') / len(runs):.2f} s"
        )


def report_slowdowns(runs, faults):
    def is_unpredictable(run):
        return run["is_new"] and run["analysis"] == UNPREDICTABLE_ANALYSIS

    print("Slowdown:")
    print_slowdowns("all", runs)
    runs = [run for run in runs if run["status"] == 0]
    predictable_runs = list(itertools.filterfalse(is_unpredictable, runs))
    print("Slowdown of the runs that succeeded:")
    print_slowdowns("succeeded", runs)
    print_slowdowns("predictable", predictable_runs)
    print_slowdowns("unpredictable", list(filter(is_unpredictable, runs)))
    print_slowdowns("reruns", [run for run in runs if not run["is_new"]])
    print_slowdowns("new and predictable", [run for run in predictable_runs if run["is_new"]])
    for analysis in PARAMETERS:
        print_slowdowns(analysis, [run for run in predictable_runs if run["analysis"] == analysis])
    for fault in faults:
        affected_runs = [
            run
            for run in predictable_runs
            if -FAULT_WINDOW_SECONDS < fault["time"] - run["start_time"] < run["seconds"]
        ]
        print_slowdowns(f"predictable, at the {fault['action']} of {fault['name']}", affected_runs)


def compare_runs(runs, reference_runs):
    """Compare each worker's runs in order, as far as both trials got."""
    pairs = []
    for worker_index in {run["worker"] for run in reference_runs}:
        sequences = (
            [run for run in trial if run["worker"] == worker_index] for trial in (runs, reference_runs)
        )
        pairs += zip(*sequences, strict=False)
    if not pairs or any(get_job_key(run) != get_job_key(reference) for run, reference in pairs):
        raise click.UsageError("--reference must be a trial with the same --seed and --total-workers")
    seconds, reference_seconds = (sum_field(trial, "seconds") for trial in zip(*pairs, strict=True))
    print(f"{len(pairs)} runs took {seconds / reference_seconds:.2f} times as long as in the reference trial")


@main.command("report")
@FILES_ARGUMENT
@click.option(
    "--reference",
    "reference_files",
    multiple=True,
    type=click.Path(exists=True, path_type=Path),
    help="Runs of the same jobs to compare with, such as a worker's on an idle cluster.",
)
def report_samples(files, reference_files):
    """Summarize one trial. The exit status is 1 if a run failed or its output differs from the baseline's."""
    groups = load_samples(files)
    baselines = {get_job_key(sample): sample for sample in groups["baseline"]}
    if missing_keys := set(map(get_job_key, groups["run"])) - baselines.keys():
        raise click.UsageError(f"FILES lack the baselines of {len(missing_keys)} jobs: {min(missing_keys)}")
    runs = [run | {"baseline": baselines[get_job_key(run)]} for run in groups["run"]]
    if not runs:
        raise click.UsageError("FILES hold no runs")
    failure_count = report_failures("runs", runs, lambda run: run["output"] == run["baseline"]["output"])
    report_slowdowns(runs, groups["fault"])
    if reference_files:
        compare_runs(runs, load_samples(reference_files)["run"])
    fetched_bytes = max(sum_field(runs, "bytes_fetched"), 1)
    seconds = max(run["start_time"] + run["seconds"] for run in runs) - min(run["start_time"] for run in runs)
    # The baseline's other_cpu_seconds are the interpreter's exit, which follows the usage probe.
    cpu_seconds = sum(
        run["other_cpu_seconds"] - run["baseline"]["other_cpu_seconds"] for run in runs if run["status"] == 0
    )
    print(
        f"Fetched {fetched_bytes / 1e9:.1f} GB in {seconds:.0f} s, "
        f"{sum_field(runs, 'bytes_from_peers') / fetched_bytes:.1%} from peers and "
        f"{sum_field(runs, 'bytes_from_caches') / fetched_bytes:.1%} from caches; "
        f"Pinch on the workers: {cpu_seconds / fetched_bytes * 1e9:.2f} CPU s/GB"
    )
    print_distributions(runs, "launch_seconds")
    report_machines(groups, runs)
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
