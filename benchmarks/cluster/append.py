"""Times appends, republishes, imports and `pinch save`, on small and large inputs, over loopback."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

from benchmarks.cluster.fixtures import PINCH_COMMAND, create_cluster, create_source
from benchmarks.cluster.synthetic_version import LAYOUTS
from pinch.tools.publisher.digest_cache import get_cache_directory
from tests.support.object_store import create_client_environment, run_minio

INPUTS = {"1 MB": (1, 10**6), "1 GB": (8, 125 * 10**6), "5,000 files of 8 kB": (5000, 8000)}
REPEAT_COUNT = 3
CONCURRENT_APPEND_COUNT = 32


def run_pinch(*arguments: object) -> str:
    result = subprocess.run([*PINCH_COMMAND, *map(str, arguments)], capture_output=True, text=True)
    if result.returncode:
        raise SystemExit(result.stderr)
    return result.stdout


def measure_pinch(label: str, *arguments: object) -> str:
    """Return the resulting version."""
    started_at = time.monotonic()
    result = json.loads(run_pinch(*arguments, "--json"))
    seconds = time.monotonic() - started_at
    print(
        f"{label:<50} {seconds:6.2f} s; read {result['read_bytes']}, uploaded {result['uploaded_bytes']} B",
        flush=True,
    )
    return result["version"]


def delete_version(label: str) -> None:
    run_pinch("delete", label)
    run_pinch("gc", label.partition("@")[0])


def measure_appends(directory: Path, layout: str, chunk_count: int) -> None:
    name = f"synthetic-{layout}"
    subprocess.run(
        [
            sys.executable,
            "-m",
            "benchmarks.cluster.synthetic_version",
            name,
            layout,
            str(chunk_count),
            "--stored",
        ],
        check=True,
    )
    options = [name, "--base", name, "--into"]
    for _ in range(REPEAT_COUNT):
        for label in ("1 MB", "1 GB"):
            with create_source(directory, *INPUTS[label]) as source:
                delete_version(measure_pinch(f"{label}: publish alone", "publish", source, uuid.uuid4().hex))
                version = measure_pinch(
                    f"{label}: append to `{layout}`", "publish", source, *options, uuid.uuid4().hex
                )
                delete_version(version)
    with (
        create_source(directory, *INPUTS["1 MB"]) as source,
        ThreadPoolExecutor(CONCURRENT_APPEND_COUNT) as pool,
    ):
        started_at = time.monotonic()
        list(
            pool.map(
                lambda index: run_pinch("publish", source, *options, index), range(CONCURRENT_APPEND_COUNT)
            )
        )
        print(
            f"{CONCURRENT_APPEND_COUNT} concurrent appends: {time.monotonic() - started_at:.2f} s", flush=True
        )


def measure_sources(directory: Path, label: str) -> None:
    with (
        create_source(directory, *INPUTS[label]) as source,
        tempfile.TemporaryDirectory(dir=directory) as scratch,
    ):
        name = uuid.uuid4().hex
        version = measure_pinch(f"{label}: publish", "publish", source, name)
        for _ in range(REPEAT_COUNT):
            measure_pinch(f"{label}: republish", "publish", source, name)
            shutil.rmtree(get_cache_directory())
            measure_pinch(f"{label}: republish without cached digests", "publish", source, name)
        run_pinch(
            "run", name, "--output-directory", f"{scratch}/output", "--", "cp", "-r", source, "{data}/result"
        )
        delete_version(
            measure_pinch(f"{label}: save", "save", f"{scratch}/output", uuid.uuid4().hex, "result")
        )
        delete_version(version)
        shutil.rmtree(f"{scratch}/output")
        with run_minio(Path(scratch)) as (port, client):
            os.environ.update(create_client_environment(port))
            client.mkdir("source")
            client.put(f"{source}/", "source", recursive=True)
            version = measure_pinch(f"{label}: import from S3", "publish", "s3://source", name)
            measure_pinch(f"{label}: import again", "publish", "s3://source", name)
        delete_version(version)


@click.command()
@click.argument("directory", type=click.Path(exists=True, path_type=Path))
@click.argument("parts", type=click.Choice([*LAYOUTS, "sources"]), nargs=-1, required=True)
@click.option("--chunks", default=5_000_000, show_default=True, help="In the base of an append.")
@click.option("--storage-nodes", default=4, show_default=True)
def main(directory: Path, parts: tuple[str, ...], chunks: int, storage_nodes: int) -> None:
    """Append to a synthetic version of the layout `large` or `small`, or time the other `sources`."""
    with create_cluster(directory, storage_nodes) as (_, _, cluster_directory):
        os.environ.update(
            PINCH_CONFIG=f"{cluster_directory}/client.toml", XDG_STATE_HOME=f"{cluster_directory}/state"
        )
        for part in parts:
            if part in LAYOUTS:
                measure_appends(directory, part, chunks)
            else:
                for label in INPUTS:
                    measure_sources(directory, label)


if __name__ == "__main__":
    main()
