"""Starts runs of a study without a trace one after another, over an emulated link. Requires root and gcc.

The reads are random, so only the live trace can predict them. The first run has no leader and is the control.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

from benchmarks.cluster.fixtures import PINCH_COMMAND, create_cluster, create_linked_source
from benchmarks.emulated_link import CLUSTER_ADDRESS, PROFILES, create_link

ANALYSIS = """
import hashlib, os, random, sys, time
descriptors = [os.open(f"{sys.argv[1]}/0/{index}", os.O_RDONLY) for index in range(64)]
digest = hashlib.sha256()
for block in random.Random(1).sample(range(64 * 1024), 400):
    digest.update(os.pread(descriptors[block >> 10], 4096, (block & 1023) << 16))
    time.sleep(0.005)
print(digest.hexdigest())
"""


@click.command(help=__doc__)
@click.argument("directory", type=click.Path(exists=True, path_type=Path))
@click.option("--link", "profile", type=click.Choice(list(PROFILES)), default="wan", show_default=True)
@click.option("--runs", "run_count", default=5, show_default=True)
@click.option(
    "--interval", "interval_seconds", default=2.0, show_default=True, help="Seconds between starts."
)
@click.option("--distinct-arguments", is_flag=True, help="Pass each run its index, as an array job does.")
def main(
    directory: Path, profile: str, run_count: int, interval_seconds: float, distinct_arguments: bool
) -> None:
    with (
        create_link(profile) as link,
        create_linked_source(directory, 64, 64 << 20) as source,
        create_cluster(directory, 4, CLUSTER_ADDRESS, link.cluster_prefix) as (_, _, cluster_directory),
        tempfile.TemporaryDirectory(dir=directory) as scratch_directory,
    ):
        environment = os.environ | {"PINCH_CONFIG": str(cluster_directory / "client.toml")}
        publish_command = [*link.cluster_prefix, *PINCH_COMMAND, "publish", source, "study"]
        subprocess.run(publish_command, env=environment, check=True, capture_output=True)
        script = Path(scratch_directory, "analysis.py")
        script.write_text(ANALYSIS)
        expected_output = subprocess.check_output([sys.executable, script, source])

        def measure_run(index: int) -> str:
            time.sleep(index * interval_seconds)
            report_file = Path(scratch_directory, f"{index}.json")
            command = [
                *(*link.worker_prefix, *PINCH_COMMAND, "run", "study", "--report", report_file),
                *("--cache-budget", "32MiB", "--max-fetch", "100%", "--", sys.executable, script, "{data}"),
                *([str(index)] if distinct_arguments else []),
            ]
            started_at = time.monotonic()
            result = subprocess.run(command, env=environment, capture_output=True)
            seconds = time.monotonic() - started_at
            if result.stdout != expected_output:
                raise click.ClickException(f"run {index} has a wrong output: {result.stderr.decode()}")
            report = json.loads(report_file.read_text())
            return (
                f"started at {index * interval_seconds:4.1f} s: {seconds:5.2f} s, "
                f"stalled {report['stall_seconds']:5.2f} s, "
                f"{report['unused_prefetch_bytes'] / 1e6:.1f} MB of unused prefetch"
            )

        with ThreadPoolExecutor(run_count) as threads:
            print(*threads.map(measure_run, range(run_count)), sep="\n")


if __name__ == "__main__":
    main()
