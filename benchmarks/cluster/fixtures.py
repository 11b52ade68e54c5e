"""Temporary clusters and source trees."""

import contextlib
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path

from pinch.common.config import ClientConfig, load_client_config
from pinch.tools.cluster.launcher import stop_cluster
from pinch.tools.cluster.processes import LocalCluster, load_local_cluster

PINCH_COMMAND = [sys.executable, "-m", "pinch"]


@contextlib.contextmanager
def create_cluster(
    parent_directory: Path,
    storage_node_count: int,
    host: str | None = None,
    command_prefix: Sequence[str] = (),
    python: str = sys.executable,
) -> Iterator[tuple[LocalCluster, ClientConfig, Path]]:
    """The nodes run the build of Pinch that the interpreter `python` has installed."""
    with tempfile.TemporaryDirectory(dir=parent_directory) as name:
        directory = Path(name)
        options = [f"--storage-nodes={storage_node_count}", *([f"--host={host}"] if host else [])]
        subprocess.run(
            [*command_prefix, python, "-m", "pinch", "cluster", "up", name, *options],
            check=True,
            capture_output=True,
        )
        try:
            yield load_local_cluster(directory), load_client_config(directory / "client.toml"), directory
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


@contextlib.contextmanager
def create_linked_source(parent_directory: Path, file_count: int, file_bytes: int) -> Iterator[Path]:
    """The files are hard links to one, so that a large version is stored in little space."""
    with create_source(parent_directory, 1, file_bytes) as source:
        for index in range(1, file_count):
            (source / "0" / str(index)).hardlink_to(source / "0" / "0")
        yield source
