"""Starts many memory-capped workers at once on a running cluster (see benchmarks.cluster.nodes).

\b
    python -m benchmarks.scale.herd publish SCRATCH_DIRECTORY             # once
    python -m benchmarks.scale.herd workers --start-time T > FILE         # on each worker machine
    python -m benchmarks.scale.herd nodes LOGS --start-time T --seconds S > FILE  # on each storage machine
    python -m benchmarks.scale.herd report FILE...

T is a Unix time, so clocks must agree. $PINCH_CONFIG names the cluster, and $PINCH_SHARING the distribution.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import psutil

from benchmarks.cgroup import create_memory_cgroup
from benchmarks.cluster.nodes import find_node_processes
from benchmarks.scale import analysis

DATASET = "herd"
PINCH_COMMAND = [sys.executable, "-m", "pinch"]
REPORT_KEYS = ("bytes_fetched", "bytes_from_peers", "bytes_from_caches", "stall_seconds", "miss_count")
CHUNK_COUNT_OPTION = click.option("--dataset-chunks", "chunk_count", default=4800, show_default=True)
START_TIME_OPTION = click.option("--start-time", type=float, default=time.time, help="[default: now]")


def sleep_until(unix_time):
    time.sleep(max(unix_time - time.time(), 0))


def print_sample(**fields):
    os.write(sys.stdout.fileno(), json.dumps(fields).encode() + b"\n")


@contextlib.contextmanager
def monitor_machine(role):
    start, before = time.time(), psutil.cpu_times()
    yield
    after = psutil.cpu_times()
    idle_share = (after.idle - before.idle) / (time.time() - start) / psutil.cpu_count()
    busy_seconds = (1 - idle_share) * (time.time() - start) * psutil.cpu_count()
    print_sample(kind=f"{role} machine", cpu_share=1 - idle_share, cpu_seconds=busy_seconds)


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


def run_worker(arguments, start_time, timeout_seconds, memory_bytes):
    with tempfile.NamedTemporaryFile() as report_file, create_memory_cgroup(memory_bytes) as cgroup:
        command = [*cgroup.build_prefix(), *PINCH_COMMAND, "run", "--report", report_file.name, *arguments]
        sleep_until(start_time)
        start_time = time.time()
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.communicate(timeout=timeout_seconds)
        seconds, is_timed_out = time.time() - start_time, process.poll() is None
        process.terminate()
        stdout, stderr = process.communicate()
        report = json.loads(report_file.read() or "{}")
        print_sample(
            kind="worker",
            seconds=seconds,
            status="timed out" if is_timed_out else process.returncode,
            error=stderr[-500:] if process.returncode and not is_timed_out else "",
            arguments=arguments[-4:],
            output=json.loads(stdout or "null"),
            peak_memory_bytes=cgroup.get_peak_bytes(),
            **{key: report.get(key, 0) for key in REPORT_KEYS},
        )


@main.command("workers")
@START_TIME_OPTION
@CHUNK_COUNT_OPTION
@click.option("--workers", "worker_count", default=10, show_default=True, help="On this machine.")
@click.option("--form", type=click.Choice([*analysis.READ_BYTES, "zipf"]), default="whole", show_default=True)
@click.option("--count", default=300, show_default=True, help="Chunks, or seconds for zipf.")
@click.option("--seed", default=0, help="A new seed is a new study, which has no trace yet.")
@click.option(
    "--distinct", "is_distinct", is_flag=True, help="Each worker takes the next seed, so none share."
)
@click.option("--spread-seconds", default=10.0, show_default=True)
@click.option("--timeout-seconds", default=3600.0, show_default=True)
@click.option("--memory-mib", default=256, show_default=True)
@click.option("--cache-budget", default="128MiB", show_default=True)
def run_workers(
    start_time,
    chunk_count,
    worker_count,
    form,
    count,
    seed,
    is_distinct,
    spread_seconds,
    timeout_seconds,
    memory_mib,
    cache_budget,
):
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(worker_count) as threads:
        runs = []
        for index in range(worker_count):
            study = seed + index * is_distinct
            script = Path(directory, f"{form}_study_{study}.py")
            if not script.exists():
                shutil.copy(analysis.__file__, script)
            arguments = [DATASET, "--cache-budget", cache_budget, "--max-fetch", "100%", "--", sys.executable]
            arguments += [script, "{data}", form, str(study), str(count), str(chunk_count)]
            start = start_time + random.uniform(0, spread_seconds)
            runs.append(threads.submit(run_worker, arguments, start, timeout_seconds, memory_mib << 20))
        sleep_until(start_time)
        with monitor_machine("worker"):
            for run in runs:
                run.result()


@main.command("nodes")
@click.argument("log_directory", type=click.Path(exists=True, path_type=Path))
@START_TIME_OPTION
@click.option("--seconds", type=float, required=True)
def monitor_nodes(log_directory, start_time, seconds):
    """Measure, from outside, what each storage node of this machine writes to its sockets.

    SIGTERM ends the measurement early.
    """
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sleep_until(start_time)
    processes = find_node_processes(log_directory, "storage")
    before = {name: process.io_counters().write_chars for name, process in processes.items()}
    with monitor_machine("storage"), contextlib.suppress(KeyboardInterrupt):
        sleep_until(start_time + seconds)
    for name, process in processes.items():
        with contextlib.suppress(psutil.Error):
            print_sample(
                kind="node",
                name=name,
                sent_bytes=process.io_counters().write_chars - before[name],
                memory_bytes=process.memory_info().rss,
                descriptor_count=process.num_fds(),
            )


def format_distribution(values, scale=1):
    ordered = sorted(value / scale for value in values)
    percentiles = (ordered[min(int(share * len(ordered)), len(ordered) - 1)] for share in (0, 0.5, 0.99, 1))
    return "min {:.2f}, p50 {:.2f}, p99 {:.2f}, max {:.2f}".format(*percentiles)


def report_workers(workers):
    form, *numbers = workers[0]["arguments"]
    statuses = [worker["status"] for worker in workers]
    outputs = [worker["output"] for worker in workers if worker["status"] == 0]
    print(
        f"{len(workers)} workers of {form} {' '.join(numbers)}: {statuses.count('timed out')} timed out,",
        end=" ",
    )
    print(f"{len(statuses) - statuses.count(0) - statuses.count('timed out')} failed", end="")
    if form == "zipf":
        fetch_rate = sum(worker["bytes_fetched"] for worker in workers) / statistics.median(
            worker["seconds"] for worker in workers
        )
        print(f", {fetch_rate / 1e9:.2f} GB/s fetched")
        print("  read seconds:", format_distribution(value for output in outputs for value in output))
    else:
        expected = analysis.hash_study(analysis.generate_chunk, form, *map(int, numbers))
        print(f", {len(outputs) - outputs.count(expected)} wrong outputs")
    for key, scale in (
        ()
        if len(workers) == 1
        else (
            ("seconds", 1),
            ("stall_seconds", 1),
            ("miss_count", 1),
            ("bytes_fetched", 1e6),
            ("bytes_from_peers", 1e6),
            ("bytes_from_caches", 1e6),
            ("peak_memory_bytes", 1e6),
        )
    ):
        print(
            f"  {key.replace('bytes', 'MB')}:",
            format_distribution((worker[key] for worker in workers), scale),
        )
    for error in sorted({worker["error"] for worker in workers} - {""})[:3]:
        print(f"  error: {error}")


@main.command("report")
@click.argument("files", nargs=-1, type=click.Path(exists=True, path_type=Path))
def report_samples(files):
    groups = {}
    for sample in (json.loads(line) for path in files for line in path.read_text().splitlines()):
        groups.setdefault(sample["kind"], []).append(sample)
    if len({tuple(worker["arguments"]) for worker in groups["worker"]}) > 1:
        print("all studies, seconds:", format_distribution(worker["seconds"] for worker in groups["worker"]))
    studies = {}
    for worker in groups["worker"]:
        studies.setdefault(tuple(worker["arguments"]), []).append(worker)
    for workers in studies.values():
        report_workers(workers)
    if nodes := groups.get("node"):
        sent_bytes = [node["sent_bytes"] for node in nodes]
        share = sum(sent_bytes) / sum(worker["bytes_fetched"] for worker in groups["worker"])
        print(
            f"{len(nodes)} nodes sent {sum(sent_bytes) / 1e9:.1f} GB, {share:.1%} of the bytes fetched;",
            end=" ",
        )
        busiest = max(nodes, key=lambda node: node["sent_bytes"])["name"]
        print(f"{busiest} sent {max(sent_bytes) * len(nodes) / sum(sent_bytes):.1f} times the mean")
        print("  memory MB:", format_distribution((node["memory_bytes"] for node in nodes), 1e6))
    for kind in sorted(groups.keys() - {"worker", "node"}):
        for key in ("cpu_share", "cpu_seconds"):
            print(f"{key} of each {kind}:", format_distribution(sample[key] for sample in groups[kind]))


if __name__ == "__main__":
    main()
