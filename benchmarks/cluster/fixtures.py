"""Temporary clusters and source trees."""

import contextlib
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path

from pinch.cluster.launcher import start_cluster, stop_cluster
from pinch.cluster.processes import LocalCluster
from pinch.config import ClientConfig, load_client_config


@contextlib.contextmanager
def create_cluster(
    parent_directory: Path, storage_node_count: int, host: str | None = None
) -> Iterator[tuple[LocalCluster, ClientConfig, Path]]:
    with tempfile.TemporaryDirectory(dir=parent_directory) as name:
        directory = Path(name)
        cluster = start_cluster(directory, storage_node_count, host)
        try:
            yield cluster, load_client_config(directory / "client.toml"), directory
        finally:
            stop_cluster(directory)


@contextlib.contextmanager
def create_source(parent_directory: Path, file_count: int, file_bytes: int) -> Iterator[Path]:
    with tempfile.TemporaryDirectory(dir=parent_directory) as name:
        for index in range(file_count):
            path = Path(name, str(index // 1000), str(index))
            path.parent.mkdir(exist_ok=True)
            path.write_bytes(os.urandom(file_bytes))
        yield Path(name)
