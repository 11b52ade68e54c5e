"""Runs an analysis with millions of accesses twice under a memory cap. The rerun replays the first's trace.

Most reads go to a small hot set, so that the runs take minutes. The others are random, and only the trace can
predict them. Requires root, for the cgroup.
"""

import json
import os
import subprocess
import sys
import time
import uuid
from pathlib import Path

import click

from benchmarks.cgroup import create_memory_cgroup
from benchmarks.cluster.fixtures import PINCH_COMMAND, create_cluster, create_linked_source
from pinch.common.transport.client import decode_message
from pinch.model.protocol import Admission, AdmissionRequest
from pinch.tools.cluster.administration import call_cluster
from pinch.tools.publisher.publish import publish_directory
from pinch.worker.agent.identity import create_trace_query

MEMORY_LIMIT_BYTES = 256 << 20
# The agent omits cache hits from the trace while a reader outruns it, so the analysis computes for each read.
ANALYSIS = """
import hashlib, random, sys, time, pinch
dataset = pinch.open("study")
files = [dataset.open(f"0/{index}") for index in range(64)]
digest, generator = hashlib.sha256(), random.Random(1)
for index in range(int(sys.argv[1])):
    block = generator.randrange(64 * 1024) if index % 100 == 0 else index * 67 % 128
    files[block >> 10].seek((block & 1023) << 16)
    digest.update(files[block >> 10].read(64))
    deadline = time.perf_counter() + 60e-6
    while time.perf_counter() < deadline:
        pass
print(digest.hexdigest())
"""


def measure_run(command: list[str], cluster_directory: Path) -> bytes:
    report_file = cluster_directory / "report.json"
    options = ["--no-mount", "--cache-budget", "128MiB", "--max-fetch", "100%", "--report", report_file]
    environment = os.environ | {"PINCH_CONFIG": str(cluster_directory / "client.toml")}
    started_at = time.monotonic()
    samples = []
    with create_memory_cgroup(MEMORY_LIMIT_BYTES) as cgroup:
        arguments = [*cgroup.build_prefix(), *PINCH_COMMAND, "run", "study", *options, "--", *command]
        with subprocess.Popen(arguments, env=environment, stdout=subprocess.PIPE) as process:
            while process.poll() is None:
                samples.append(cgroup.get_unreclaimable_bytes() >> 20)
                time.sleep(0.2)
            output = process.stdout.read()
    if process.returncode:
        raise click.ClickException(f"the run exited with status {process.returncode}")
    report = json.loads(report_file.read_text())
    print(
        f"{time.monotonic() - started_at:.0f} s, {report['miss_count']} misses, "
        f"stalled {report['stall_seconds']:.1f} s; unreclaimable memory: "
        f"{max(samples[: len(samples) // 10 + 1])} MiB in the first tenth, {max(samples)} MiB at most",
        flush=True,
    )
    return output


@click.command(help=__doc__)
@click.argument("directory", type=click.Path(exists=True, path_type=Path))
@click.option("--reads", "read_count", default=5_000_000, show_default=True)
def main(directory: Path, read_count: int) -> None:
    with (
        create_linked_source(directory, 64, 64 << 20) as source,
        create_cluster(directory, 2) as (_, config, cluster_directory),
    ):
        publish_directory(config, source, "study")
        script = cluster_directory / "analysis.py"
        script.write_text(ANALYSIS)
        command = [sys.executable, str(script), str(read_count)]
        first_output = measure_run(command, cluster_directory)
        request = AdmissionRequest("study", "", uuid.uuid4().hex, create_trace_query(command))
        started_at = time.monotonic()
        body = call_cluster(lambda metadata: metadata.send_request("POST", "/v1/runs", request), config)
        seconds = time.monotonic() - started_at
        stored_bytes = sum(path.stat().st_size for path in cluster_directory.glob("data/metadata-0/traces/*"))
        print(
            f"stored {decode_message(body, Admission).traces[0].segment_count} segments of 4,096 accesses in "
            f"{stored_bytes / 1e6:.0f} MB; an admission that finds them takes {seconds * 1e3:.0f} ms",
            flush=True,
        )
        if measure_run(command, cluster_directory) != first_output:
            raise click.ClickException("the rerun's output differs")


if __name__ == "__main__":
    main()
