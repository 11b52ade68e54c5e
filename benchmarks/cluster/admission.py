"""Times admissions: 1,500 in 10 s, then one after another while the etcd leader is killed."""

import asyncio
import signal
import time
import uuid
from pathlib import Path

import click

from benchmarks.cluster.fixtures import create_cluster, create_source
from pinch.cluster.administration import call_cluster, fetch_status
from pinch.cluster.processes import stop_processes
from pinch.model.protocol import AdmissionRequest, TraceQuery
from pinch.publisher.publish import publish_directory
from pinch.transport.client import MetadataClient


async def time_admission(metadata: MetadataClient, index: int, delay_seconds: float = 0) -> float:
    await asyncio.sleep(delay_seconds)
    first = index % len(metadata.addresses)
    client = MetadataClient(metadata.http, metadata.addresses[first:] + metadata.addresses[:first])
    request = AdmissionRequest("study", "", uuid.uuid4().hex, TraceQuery(b"command", b"program"))
    started_at = time.monotonic()
    await client.send_request("POST", "/v1/runs", request)
    return time.monotonic() - started_at


@click.command()
@click.argument("directory", type=click.Path(exists=True, path_type=Path))
def main(directory: Path) -> None:
    with create_source(directory, 10, 5000) as source, create_cluster(directory, 16) as (cluster, config, _):
        publish_directory(config, source, "study")

        async def measure(metadata: MetadataClient) -> None:
            seconds = sorted(
                await asyncio.gather(*(time_admission(metadata, index, index / 150) for index in range(1500)))
            )
            print(f"1,500 in 10 s: median {seconds[750] * 1e3:.1f} ms, p99 {seconds[1485] * 1e3:.1f} ms")
            leader = next(
                item.name for item in (await fetch_status(metadata)).metadata_replicas if item.is_leader
            )
            stop_processes([node for node in cluster.nodes if node.name == leader], signal.SIGKILL)
            seconds = [await time_admission(metadata, index) for index in range(30)]
            print(f"leader killed: slowest {max(seconds):.2f} s")

        call_cluster(measure, config)


if __name__ == "__main__":
    main()
