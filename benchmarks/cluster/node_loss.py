"""Measures what the loss of a node costs running readers, new runs and publishes, on a running cluster.

`publish` once. Then start `read` on each worker, `probe` on one, and `monitor` on each storage machine. Each
prints JSON lines. Kill or disconnect nodes meanwhile, and give the Unix times of those faults to `report`.
Clocks must agree. `pinch` is taken from PATH and the cluster from $PINCH_CONFIG.
"""

import argparse
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil

DATASET = "node-loss"
RECORD_BYTES = 256 << 10
RECORD_COUNT = 8192
PROBE_INTERVAL_SECONDS = 0.5


def generate_record(index):
    return np.random.default_rng(index).bytes(RECORD_BYTES)


def print_sample(kind, source, start, **fields):
    sample = {"kind": kind, "source": source, "start": round(start, 3), **fields}
    os.write(sys.stdout.fileno(), json.dumps(sample).encode() + b"\n")


def time_command(kind, *arguments, stdout=subprocess.DEVNULL):
    start = time.time()
    status = subprocess.run(["pinch", *map(str, arguments)], stdout=stdout).returncode
    print_sample(kind, kind, start, seconds=round(time.time() - start, 4), status=status)


def publish_dataset(options):
    with tempfile.TemporaryDirectory() as directory:
        with open(f"{directory}/records.bin", "wb") as file:
            file.writelines(map(generate_record, range(RECORD_COUNT)))
        subprocess.run(["pinch", "publish", directory, DATASET], check=True)


def read_records(options):
    """The analysis. Its order is random, so that prefetch hides no stall."""
    deadline, source = time.time() + options.seconds, os.urandom(6).hex()
    with open(os.environ["PINCH_DATA"] + "/records.bin", "rb", buffering=0) as file:
        while time.time() < deadline:
            index, start = random.randrange(RECORD_COUNT), time.time()
            data = os.pread(file.fileno(), RECORD_BYTES, index * RECORD_BYTES)
            print_sample("read", source, start, seconds=round(time.time() - start, 4))
            if data != generate_record(index):
                sys.exit(f"record {index} has wrong bytes")
            time.sleep(random.uniform(0, 2 * options.interval))


def run_readers(options):
    command = ["run", DATASET, "--cache-budget", "32MiB", "--max-fetch", "100%", "--", sys.executable, "-P"]
    command += [__file__, "analyze", "--seconds", options.seconds, "--interval", options.interval]
    with ThreadPoolExecutor(options.readers) as pool:
        list(pool.map(lambda _: time_command("reader", *command, stdout=None), range(options.readers)))


def publish_small_version(dataset):
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "data.bin").write_bytes(os.urandom(100_000))
        time_command("publish", "publish", directory, dataset, "--processes", 1)


def run_probes(options):
    """Start runs and publishes at a fixed rate, whether or not the earlier ones have ended."""
    deadline = time.time() + options.seconds
    with ThreadPoolExecutor(64) as pool:
        while time.time() < deadline:
            pool.submit(time_command, "new run", "run", DATASET, "--cache-budget", "8MiB", "--", "true")
            pool.submit(publish_small_version, f"{DATASET}-{random.randrange(options.datasets)}")
            time.sleep(PROBE_INTERVAL_SECONDS)


def monitor_machine(options):
    for _ in range(int(options.seconds)):
        start, sent_bytes = time.time(), psutil.net_io_counters(pernic=True)[options.interface].bytes_sent
        cpu_percent = psutil.cpu_percent(interval=1)
        sent_bytes = psutil.net_io_counters(pernic=True)[options.interface].bytes_sent - sent_bytes
        print_sample("machine", os.uname().nodename, start, cpu_percent=cpu_percent, sent_mb=sent_bytes / 1e6)


def group_values(samples, kind, field, start, end):
    groups = {}
    for sample in samples:
        if sample["kind"] == kind and start <= sample["start"] < end:
            groups.setdefault(sample["source"], []).append(sample[field])
    return groups


def report_fault(samples, fault_time, window_seconds):
    def split_values(kind, field):
        start = fault_time - 1  # Includes operations that were in flight.
        before = group_values(samples, kind, field, start - window_seconds, start)
        after = group_values(samples, kind, field, start, start + window_seconds)
        return {name: (before[name], after[name]) for name in sorted(before.keys() & after.keys())}

    def format_percentiles(values):
        return "p50 {:.3f} s, p99 {:.3f} s, max {:.3f} s".format(*np.percentile(values, [50, 99, 100]))

    readers = split_values("read", "seconds").values()
    print(f"fault at {fault_time}: {len(readers)} readers")
    print("  longest read of each reader, before:", format_percentiles([max(b) for b, _ in readers]))
    print("  longest read of each reader, after: ", format_percentiles([max(a) for _, a in readers]))
    added_stalls = [sum(after) - len(after) * np.mean(before) for before, after in readers]
    print("  added stall of each reader, in total:", format_percentiles(added_stalls))
    for kind in ("new run", "publish"):
        for before, after in split_values(kind, "seconds").values():
            print(f"  {kind}: median before {np.median(before):.2f} s, longest after {max(after):.2f} s")
    for field in ("sent_mb", "cpu_percent"):
        rates = split_values("machine", field).values()
        changes = [f"{np.mean(before):.0f}/{np.mean(after):.0f}/{max(after):.0f}" for before, after in rates]
        print(f"  {field} a second of each machine, before/after/peak:", *changes)


def report_faults(options):
    samples = [json.loads(line) for path in options.files for line in path.read_text().splitlines()]
    for kind in ("reader", "new run", "publish"):
        statuses = [sample["status"] for sample in samples if sample["kind"] == kind]
        print(f"{kind}: {np.count_nonzero(statuses)} of {len(statuses)} failed")
    for fault_time in options.fault_times:
        report_fault(samples, fault_time, options.window)


def main():
    commands = {"publish": publish_dataset, "read": run_readers, "analyze": read_records}
    commands |= {"probe": run_probes, "monitor": monitor_machine, "report": report_faults}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=commands)
    parser.add_argument("files", type=Path, nargs="*", help="report: the output of the other commands")
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--readers", type=int, default=17, help="on this machine")
    parser.add_argument("--interval", type=float, default=0.25, help="mean seconds between a reader's reads")
    parser.add_argument("--datasets", type=int, default=64, help="probe: how many receive the publishes")
    parser.add_argument("--interface", default="eth0", help="monitor: the network interface")
    parser.add_argument("--fault-times", type=float, nargs="+", default=[])
    parser.add_argument("--window", type=float, default=15, help="seconds compared before and after a fault")
    options = parser.parse_args()
    commands[options.command](options)


if __name__ == "__main__":
    main()
