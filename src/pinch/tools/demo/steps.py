"""The steps of the demo, each through the command line that a user would type."""

import os
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import click
import msgspec
import numpy as np

from pinch.common.errors import PinchError
from pinch.tools.doctor.mounts import check_mounts
from pinch.worker.ipc.messages import Report

SUBJECT_COUNT = 4
RECORDING_BYTES = 96 << 20
CACHE_BUDGET = "32MiB"
ANALYSIS = [sys.executable, "-P", "-m", "pinch.tools.demo.analysis"]


def run_demo(directory: Path) -> None:
    source, cluster = directory / "source", directory / "cluster"
    environment = {
        **os.environ,
        "PINCH_CONFIG": str(cluster / "client.toml"),
        "XDG_STATE_HOME": str(directory),
    }
    click.echo(f"Writing {SUBJECT_COUNT} recordings of {RECORDING_BYTES >> 20} MiB to {source}")
    generator = np.random.default_rng(0)
    for index in range(SUBJECT_COUNT):
        (source / f"sub-{index:02}").mkdir(parents=True)
        (source / f"sub-{index:02}" / "recording.bin").write_bytes(generator.bytes(RECORDING_BYTES))
    expected = subprocess.run([*ANALYSIS, str(source)], stdout=subprocess.PIPE, text=True, check=True).stdout
    click.echo(f"Output on the local copy: {expected.strip()}")
    metadata_options = [] if shutil.which("etcd") else ["--embedded-metadata"]
    try:
        call_pinch(environment, "cluster", "up", str(cluster), *metadata_options)
        version = call_pinch(environment, "publish", str(source), "demo").strip()
        mount_options, location = ([], "{data}") if can_mount() else (["--no-mount"], f"pinch://{version}")
        report_file = directory / "report.json"
        options = ["--cache-budget", CACHE_BUDGET, "--report", str(report_file), *mount_options]
        for title in ("First run", "Second run, on an empty cache with the first run's trace"):
            output = call_pinch(environment, "run", version, *options, "--", *ANALYSIS, location)
            if output != expected:
                raise PinchError(f"the output {output.strip()} differs from the local copy's")
            report = msgspec.json.decode(report_file.read_bytes(), type=Report)
            click.echo(f"{title}: {output.strip()}; {report.miss_count} of {report.read_count} reads waited")
    finally:
        if (cluster / "cluster.json").exists():
            call_pinch(environment, "cluster", "down", str(cluster))
    click.echo("\nBoth outputs are identical to the local copy's.")


def call_pinch(environment: dict[str, str], *arguments: str) -> str:
    click.secho(f"\n$ pinch {shlex.join(arguments)}", bold=True)
    command = [sys.executable, "-P", "-m", "pinch", *arguments]
    result = subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True)
    if result.returncode:
        raise PinchError(f"`pinch {arguments[0]}` exited with status {result.returncode}")
    return result.stdout


def can_mount() -> bool:
    if not (is_available := check_mounts()[0].status == "ok"):
        click.echo("FUSE is not available here, so the analysis reads through fsspec.")
    return is_available
