"""Times re-replication after one storage node is killed, and its effect on a reader.

Only the chunks that the killed node would hold are stored, so 20 GB of data needs 7.5 GB of space.
"""

import http.client
import math
import os
import random
import signal
import statistics
import threading
import time
from collections.abc import Callable
from pathlib import Path

import click

from benchmarks.cluster.fixtures import create_cluster
from pinch.common.config import ClientConfig
from pinch.common.transport.client import MetadataClient, decode_message
from pinch.common.transport.protocol_version import SCHEME
from pinch.model.digest import CHUNK_BYTES, ChunkReference, create_chunk_reference
from pinch.model.messages import Chunk, ClusterStatus, PublishRegistration
from pinch.model.names import parse_size
from pinch.tools.cluster.administration import call_cluster, fetch_status
from pinch.tools.cluster.processes import stop_processes
from pinch.tools.publisher.uploader import Uploader


async def store_chunks(
    metadata: MetadataClient, size: int
) -> tuple[PublishRegistration, list[ChunkReference]]:
    """Store the share of `size` bytes that the first storage node owns."""
    body = await metadata.send_request("PUT", f"/v1/datasets/study/publishes/{'0' * 32}")
    registration = decode_message(body, PublishRegistration)
    uploader = Uploader(metadata, registration, 60)
    data = bytearray(os.urandom(CHUNK_BYTES))
    references = []
    for index in range(size // CHUNK_BYTES):
        data[:8] = index.to_bytes(8)
        reference = create_chunk_reference(data)
        if 0 in registration.placement.get_group(reference.digest).owners:
            await uploader.upload_chunks({reference: Chunk(reference, memoryview(data))})
            references.append(reference)
    return registration, references


def read_chunks(
    registration: PublishRegistration,
    references: list[ChunkReference],
    samples: list[tuple[float, float]],
    is_stopping: threading.Event,
) -> None:
    """Read 1 MiB ranges from the surviving owners, which are the sources of the repair."""
    placement = registration.placement
    connections = [http.client.HTTPConnection(member.address) for member in placement.members]
    while not is_stopping.is_set():
        digest = random.choice(references).digest
        connection = connections[max(placement.get_group(digest).owners)]
        path = f"/v1/chunks/{registration.dataset_id}/{digest.hex()}?first=0&count=16&epoch=1"
        started_at = time.monotonic()
        connection.request("GET", path, headers={"Authorization": f"{SCHEME} {registration.capability}"})
        assert len(connection.getresponse().read()) > 1 << 20
        samples.append((started_at, time.monotonic() - started_at))


def wait_for_status(config: ClientConfig, condition: Callable[[ClusterStatus], bool]) -> float:
    while not condition(call_cluster(fetch_status, config)):
        time.sleep(0.2)
    return time.monotonic()


@click.command()
@click.argument("directory", type=click.Path(exists=True, path_type=Path))
@click.option("--size", default="20GB")
@click.option("--storage-nodes", default=16)
@click.option("--idle", is_flag=True, help="Stop the reader when the node is killed.")
def main(directory: Path, size: str, storage_nodes: int, idle: bool) -> None:
    with create_cluster(directory, storage_nodes) as (cluster, config, _):
        registration, references = call_cluster(
            lambda metadata: store_chunks(metadata, parse_size(size)), config
        )
        samples: list[tuple[float, float]] = []
        is_stopping = threading.Event()
        reader = threading.Thread(target=read_chunks, args=(registration, references, samples, is_stopping))
        reader.start()
        try:
            time.sleep(1)
            if idle:
                is_stopping.set()
            killed_at = time.monotonic()
            stop_processes([node for node in cluster.nodes if node.name == "storage-0"], signal.SIGKILL)
            dead_at = wait_for_status(config, lambda status: status.storage_nodes[0].state == "dead")
            repaired_at = wait_for_status(config, lambda status: status.under_replicated_group_count == 0)
        finally:
            is_stopping.set()
            reader.join()
    before = statistics.mean(seconds for started_at, seconds in samples if started_at < dead_at)
    during = statistics.mean(
        [seconds for started_at, seconds in samples if started_at >= dead_at] or [math.nan]
    )
    print(
        f"declared dead after {dead_at - killed_at:.1f} s; {len(references) * CHUNK_BYTES / 1e9:.2f} GB "
        f"copied in {repaired_at - dead_at:.1f} s; "
        f"mean read {before * 1e3:.2f} ms before, {during * 1e3:.2f} ms during"
    )


if __name__ == "__main__":
    main()
