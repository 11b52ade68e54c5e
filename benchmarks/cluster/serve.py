"""Measures one storage node's CPU time and latency for range requests on one connection."""

import os
import random
import socket
import statistics
import time
from pathlib import Path

import click

from benchmarks.cluster.fixtures import create_cluster, create_source
from pinch.common.transport.addresses import parse_address
from pinch.common.transport.tls import create_client_context, requires_tls
from pinch.model.digest import BLOCK_BYTES, BLOCKS_PER_CHUNK, CHUNK_BYTES, DIGEST_BYTES
from pinch.tools.cluster.processes import find_process
from pinch.tools.publisher.publish import publish_directory

SECONDS_PER_CASE = 2


def receive_bytes(connection: socket.socket, buffer: memoryview, size: int) -> None:
    while size:
        size -= connection.recv_into(buffer, min(size, len(buffer)))


def evict_files(paths: list[Path]) -> None:
    for path in paths:
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@click.command()
@click.argument("directory", type=click.Path(exists=True, path_type=Path))
@click.option("--host", help="A non-loopback address of this machine turns TLS on.")
@click.option("--cold", is_flag=True, help="Evict the chunks from the page cache before each batch.")
def main(directory: Path, host: str | None, cold: bool) -> None:
    with (
        create_source(directory, 64, CHUNK_BYTES) as source,
        create_cluster(directory, 2, host) as (cluster, config, _),
    ):
        dataset_id = publish_directory(config, source, "study").version.dataset_id
        node = cluster.nodes[-1]
        process = find_process(node)
        assert process is not None
        paths = list(Path(node.data_directory).glob("chunks/*/*/*"))
        digests = [path.name for path in paths if path.stat().st_size > CHUNK_BYTES]
        host, port = parse_address(node.address)
        buffer = memoryview(bytearray(1 << 20))
        for server in ("fast path", "aiohttp"):
            connection = socket.create_connection((host, port))
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if requires_tls(host):
                connection = create_client_context(config.ca_certificate).wrap_socket(
                    connection, server_hostname=host
                )
            # An unknown header moves the connection off the fast path.
            headers = f"Host: {node.address}\r\nAuthorization: Bearer {config.token}\r\n"
            headers += "X-Fallback: 1\r\n" if server == "aiohttp" else ""
            for block_count, depth in ((1, 1), (1, 64), (8, 16), (64, 4)):
                requests = [
                    f"GET /v1/chunks/{dataset_id}/{digest}"
                    f"?first={random.randint(0, BLOCKS_PER_CHUNK - block_count)}"
                    f"&count={block_count}&epoch=1 HTTP/1.1\r\n{headers}\r\n".encode()
                    for digest in digests
                ]
                connection.sendall(requests[0])
                head = b""
                while not head.endswith(b"\r\n\r\n"):
                    head += connection.recv(1)
                assert head.startswith(b"HTTP/1.1 200"), head
                body_bytes = BLOCKS_PER_CHUNK * DIGEST_BYTES + block_count * BLOCK_BYTES
                receive_bytes(connection, buffer, body_bytes)
                durations = []
                cpu_seconds = -sum(process.cpu_times()[:2])
                while sum(durations[::10]) * 10 < SECONDS_PER_CASE or len(durations) < 20:
                    batch = b"".join(random.choices(requests, k=depth))
                    evict_files(paths if cold else [])
                    started_at = time.perf_counter()
                    connection.sendall(batch)
                    receive_bytes(connection, buffer, depth * (len(head) + body_bytes))
                    durations.append(time.perf_counter() - started_at)
                cpu_seconds += sum(process.cpu_times()[:2])
                request_count = len(durations) * depth
                print(
                    f"{server}, {block_count:2} blocks, depth {depth:2}: "
                    f"{cpu_seconds / request_count * 1e6:6.0f} us of CPU a request, "
                    f"{request_count * body_bytes / cpu_seconds / 1e9:.2f} GB/s a core, "
                    f"median batch {statistics.median(durations) * 1e6:.0f} us"
                )
            connection.close()


if __name__ == "__main__":
    main()
