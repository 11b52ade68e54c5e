"""Times `pinch publish` against the limit for two replicas: the disk's, or an emulated link's."""

import contextlib
import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

from benchmarks.cluster.fixtures import PINCH_COMMAND, create_cluster, create_source
from benchmarks.emulated_link import CLUSTER_ADDRESS, PROFILES, Link, create_link
from pinch.model.names import parse_size

WRITER_COUNT = 8


def time_disk_writes(directory: Path, total_bytes: int) -> float:
    data = os.urandom(4 << 20)

    def write_file(_: int) -> None:
        with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
            for _ in range(total_bytes // len(data) // WRITER_COUNT):
                file.write(data)
            os.fsync(file.fileno())
            finish_times.append(time.monotonic())

    finish_times: list[float] = []
    started_at = time.monotonic()
    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        list(pool.map(write_file, range(WRITER_COUNT)))
    return max(finish_times) - started_at


@click.command()
@click.argument("cluster_directory", type=click.Path(exists=True, path_type=Path))
@click.option("--source-directory", type=click.Path(exists=True, path_type=Path), default="/dev/shm")
@click.option("--files", default=16)
@click.option("--file-size", default="128MiB")
@click.option("--storage-nodes", default=16)
@click.option("--link", "profile", type=click.Choice(list(PROFILES)), help="Publish with TLS over this link.")
@click.option("--repeats", default=3)
def main(
    cluster_directory: Path,
    source_directory: Path,
    files: int,
    file_size: str,
    storage_nodes: int,
    profile: str | None,
    repeats: int,
) -> None:
    size = files * parse_size(file_size)
    with (
        create_source(source_directory, files, parse_size(file_size)) as source,
        create_link(profile) if profile else contextlib.nullcontext(Link([], [])) as link,
    ):
        for _ in range(repeats):
            if profile:
                limit_seconds = 2 * size * 8 / (PROFILES[profile][2] * 1e9)
            else:
                limit_seconds = time_disk_writes(cluster_directory, 2 * size)
            host = CLUSTER_ADDRESS if profile else None
            with create_cluster(cluster_directory, storage_nodes, host, link.cluster_prefix) as (
                _,
                _,
                directory,
            ):
                seconds = []
                for _ in ("new", "unchanged"):
                    started_at = time.monotonic()
                    subprocess.run(
                        [*link.worker_prefix, *PINCH_COMMAND, "publish", source, "study"],
                        env={**os.environ, "PINCH_CONFIG": str(directory / "client.toml")},
                        check=True,
                        capture_output=True,
                    )
                    seconds.append(time.monotonic() - started_at)
            print(
                f"limit {limit_seconds:.2f} s; publish {seconds[0]:.2f} s "
                f"({size / seconds[0] / 1e6:.0f} MB/s, "
                f"{files / seconds[0]:.0f} files/s, {limit_seconds / seconds[0]:.0%} of the limit); "
                f"unchanged {seconds[1]:.2f} s"
            )


if __name__ == "__main__":
    main()
