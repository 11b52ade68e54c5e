"""Measures one storage node's CPU time for range requests, alternating between builds of Pinch."""

import contextlib
import os
import random
import socket
import statistics
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import click
import psutil

from benchmarks.cluster.fixtures import create_cluster, create_source
from pinch.common.config import ClientConfig
from pinch.common.transport.addresses import parse_address
from pinch.common.transport.connection import Head
from pinch.common.transport.protocol_version import SCHEME
from pinch.common.transport.tls import create_client_context, requires_tls
from pinch.model.digest import BLOCK_BYTES, BLOCKS_PER_CHUNK, CHUNK_BYTES, DIGEST_BYTES, hash_blocks

CASES = ((1, 1), (1, 16), (8, 1), (8, 8), (64, 2))  # Blocks in a request, and pipelined requests.
TABLE_BYTES = BLOCKS_PER_CHUNK * DIGEST_BYTES


class Server(NamedTuple):
    address: str
    process_id: int
    config: ClientConfig
    chunk_paths: list[Path]
    is_cache: bool = False


def evict_files(paths: list[Path]) -> None:
    for path in paths:
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def read_ranges(server: Server, ranges: list[tuple[Path, int]], block_count: int, depth: int) -> None:
    """Request each (chunk path, first block) on one connection, and verify the blocks against their table."""
    host, port = parse_address(server.address)
    connection = socket.create_connection((host, port))
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if requires_tls(host):
        context = create_client_context(server.config.ca_certificate)
        connection = context.wrap_socket(connection, server_hostname=host)
    with connection, connection.makefile("rb") as stream:
        for index in range(0, len(ranges), depth):
            batch = ranges[index : index + depth]
            requests = (
                f"GET /v1/chunks/{path.parts[-3]}/{path.name}?first={first_block}&count={block_count}&epoch=1"
                f" HTTP/1.1\r\nHost: {server.address}\r\n"
                f"Authorization: {SCHEME} {server.config.token}\r\n\r\n"
                for path, first_block in batch
            )
            connection.sendall("".join(requests).encode())
            for _, first_block in batch:
                head = Head(b"".join(iter(stream.readline, b"\r\n")) + b"\r\n")
                assert (head.status, head.length) == (200, TABLE_BYTES + block_count * BLOCK_BYTES)
                expected_digests = stream.read(TABLE_BYTES)[first_block * DIGEST_BYTES :]
                digests = hash_blocks(stream.read(block_count * BLOCK_BYTES))
                assert digests == expected_digests[: block_count * DIGEST_BYTES]


def measure_pass(server: Server, block_count: int, depth: int, connection_count: int) -> list[float]:
    """Read every block once, in random order. Return CPU seconds a GB, GB/s and disk bytes a byte sent."""
    ranges = [
        (path, first) for path in server.chunk_paths for first in range(0, BLOCKS_PER_CHUNK, block_count)
    ]
    random.shuffle(ranges)
    process = psutil.Process(server.process_id)
    cpu_seconds, disk_bytes = sum(process.cpu_times()[:2]), process.io_counters().read_bytes
    started_at = time.perf_counter()
    with ProcessPoolExecutor(connection_count) as executor:
        for future in [
            executor.submit(read_ranges, server, ranges[index::connection_count], block_count, depth)
            for index in range(connection_count)
        ]:
            future.result()
    gigabytes = len(server.chunk_paths) * CHUNK_BYTES / 1e9
    return [
        (sum(process.cpu_times()[:2]) - cpu_seconds) / gigabytes,
        gigabytes / (time.perf_counter() - started_at),
        (process.io_counters().read_bytes - disk_bytes) / 1e9 / gigabytes,
    ]


@click.command()
@click.argument("directory", type=click.Path(exists=True, path_type=Path))
@click.option("--host", help="A name or non-loopback address of this machine turns TLS on.")
@click.option("--cold", is_flag=True, help="Evict the chunks from the page cache before each pass.")
@click.option("--compare", multiple=True, help="The Python interpreter of another build of Pinch.")
@click.option("--connections", default=4, show_default=True)
@click.option("--chunks", default=128, show_default=True)
@click.option("--repeats", default=5, show_default=True)
def main(
    directory: Path,
    host: str | None,
    cold: bool,
    compare: tuple[str, ...],
    connections: int,
    chunks: int,
    repeats: int,
) -> None:
    with contextlib.ExitStack() as stack:
        servers = {}
        with create_source(directory, chunks, CHUNK_BYTES) as source:
            for python in (*compare, sys.executable):
                cluster, config, cluster_directory = stack.enter_context(
                    create_cluster(directory, 2, host, python=python)
                )
                subprocess.run(
                    [python, "-m", "pinch", "publish", source, "study"],
                    env={**os.environ, "PINCH_CONFIG": str(cluster_directory / "client.toml")},
                    check=True,
                    capture_output=True,
                )
                node = cluster.nodes[-1]
                paths = Path(node.data_directory).glob("chunks/*/*/*")
                chunk_paths = [path for path in paths if path.stat().st_size > CHUNK_BYTES]
                servers[python] = Server(node.address, node.pid, config, chunk_paths)
        for block_count, depth in CASES:
            passes: dict[str, list[list[float]]] = {python: [] for python in servers}
            for _ in range(repeats):
                for python, server in servers.items():
                    evict_files(server.chunk_paths if cold else [])
                    passes[python].append(measure_pass(server, block_count, depth, connections))
            for python, results in passes.items():
                costs, rates, disk_ratios = zip(*results, strict=True)
                print(
                    f"{block_count * BLOCK_BYTES >> 10:4} KiB, depth {depth:2}: "
                    f"{statistics.median(costs):.2f} s/GB ({min(costs):.2f} to {max(costs):.2f}), "
                    f"{statistics.median(costs) * block_count * BLOCK_BYTES / 1e3:4.0f} us a request, "
                    f"{statistics.median(rates):.2f} GB/s, "
                    f"disk reads {statistics.median(disk_ratios):.2f}x: {python}",
                    flush=True,
                )


if __name__ == "__main__":
    main()
