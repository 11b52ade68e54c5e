"""Measures a small job on one storage node that another user's prefetch saturates, for several builds."""

import asyncio
import contextlib
import os
import random
import subprocess
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click
import psutil

from benchmarks.cluster.fixtures import create_cluster, create_source
from benchmarks.cluster.serve import Server, evict_files
from benchmarks.emulated_disk import create_disk
from benchmarks.scale.samples import format_distribution
from pinch.common.transport.certificates import get_self_signed_fingerprint
from pinch.common.transport.connection import Connection, DiscardedResponse
from pinch.common.transport.tls import create_client_context
from pinch.common.transport.tokens import TokenSigner, create_claims
from pinch.model.chunk_request import RangeRequest
from pinch.model.digest import BLOCK_BYTES, BLOCKS_PER_CHUNK, CHUNK_BYTES
from pinch.server.node.settings import load_node_settings
from pinch.tools.cluster.provisioning import load_credentials

SCAN_BLOCKS = 16
SCAN_DEPTH = 4
SCAN_PROCESS_COUNT = 4
DEMAND_INTERVAL_SECONDS = 0.005
HEAD_START_SECONDS = 3  # Of the scans.
EVICTION_INTERVAL_SECONDS = 0.5
# The concurrent streams of one connection, each as (block_count, is_prefetch).
DEMAND, PREFETCH_SCAN = [(1, False)], [(SCAN_BLOCKS, True)] * SCAN_DEPTH
DEMAND_SCAN = [(SCAN_BLOCKS, False)] * SCAN_DEPTH
# The small job's streams, and those of each of the other user's connections.
JOBS = {
    "demand": (DEMAND, PREFETCH_SCAN),
    "demand behind its prefetch": (DEMAND + PREFETCH_SCAN, PREFETCH_SCAN),
    "prefetch": (PREFETCH_SCAN, PREFETCH_SCAN),
    "demand, against demand,": (DEMAND, DEMAND_SCAN),
    "prefetch, against demand,": (PREFETCH_SCAN, DEMAND_SCAN),
}


def run_client(server, token, connection_count, streams, seconds, head_start_seconds=0):
    """Return the seconds of each read of one block, and the bytes of the larger reads."""
    durations, scan_durations = [], []

    async def read_until(deadline, connection, block_count, is_prefetch):
        while (start_time := time.monotonic()) < deadline:
            path, first_block = (
                random.choice(server.chunk_paths),
                random.randrange(0, BLOCKS_PER_CHUNK, block_count),
            )
            request = RangeRequest(path.parts[-3], path.name, first_block, block_count, 1, is_prefetch)
            if server.is_cache:
                request = request._replace(replica_index=0, chunk_size=CHUNK_BYTES)
            response = DiscardedResponse(CHUNK_BYTES)
            connection.send("GET", request.format_target(), token, None, response)
            status, _ = await response.future
            assert status == 200, status
            if block_count == 1:
                durations.append(time.monotonic() - start_time)
                await asyncio.sleep(DEMAND_INTERVAL_SECONDS)
            elif deadline - seconds < time.monotonic() < deadline:
                scan_durations.append(time.monotonic() - start_time)

    async def run_connections():
        context, deadline = (
            create_client_context(server.config.ca_certificate),
            time.monotonic() + head_start_seconds + seconds,
        )
        connections = [Connection(server.address, context, is_bulk=True) for _ in range(connection_count)]
        for connection in connections:
            await connection.wait_until_settled()
        await asyncio.gather(
            *(read_until(deadline, item, *stream) for item in connections for stream in streams)
        )
        for connection in connections:
            connection.close("finished")

    asyncio.run(run_connections())
    return durations, len(scan_durations) * SCAN_BLOCKS * BLOCK_BYTES


@contextlib.contextmanager
def evict_chunks(server):
    """Keep the node's chunks out of the page cache."""
    has_ended = threading.Event()

    def evict_until_end():
        while not has_ended.wait(EVICTION_INTERVAL_SECONDS):
            evict_files(server.chunk_paths)

    thread = threading.Thread(target=evict_until_end)
    thread.start()
    try:
        yield
    finally:
        has_ended.set()
        thread.join()


@contextlib.contextmanager
def start_cache_node(server, python, cluster_directory, host):
    size = f"--size={2 * len(server.chunk_paths) * CHUNK_BYTES}"
    directory = cluster_directory / "cache"
    with subprocess.Popen(
        [python, "-m", "pinch", "cache", "serve", directory, f"--host={host}", "--site=site", size],
        env=os.environ | {"PINCH_CONFIG": str(cluster_directory / "client.toml")},
        stderr=subprocess.PIPE,
    ) as process:
        try:
            assert any(b"for the site" in line for line in process.stderr)
            settings = load_node_settings(directory)
            fingerprint = get_self_signed_fingerprint(settings.certificate_file.read_bytes()).hex()
            yield server._replace(
                address=f"{settings.address}#{fingerprint}", process_id=process.pid, is_cache=True
            )
        finally:
            process.terminate()


def get_cpu_seconds(process):
    """Of the process, and of its main thread."""
    return sum(process.cpu_times()[:2]), sum(process.threads()[0][1:])


def measure_job(server, tokens, job, scan_count, seconds):
    process = psutil.Process(server.process_id)
    with ProcessPoolExecutor(SCAN_PROCESS_COUNT + 1) as executor:
        scans = [
            executor.submit(
                run_client,
                server,
                tokens[0],
                scan_count // SCAN_PROCESS_COUNT,
                JOBS[job][1],
                seconds,
                HEAD_START_SECONDS,
            )
            for _ in range(SCAN_PROCESS_COUNT)
        ]
        time.sleep(HEAD_START_SECONDS if scan_count else 0)
        start_seconds = get_cpu_seconds(process)
        durations, own_bytes = executor.submit(
            run_client, server, tokens[1], 1, JOBS[job][0], seconds
        ).result()
        scan_bytes = sum(scan.result()[1] for scan in scans)
    total_bytes = scan_bytes + own_bytes + len(durations) * BLOCK_BYTES
    total_cost, loop_cost = (
        (end - start) / total_bytes * 1e9
        for start, end in zip(start_seconds, get_cpu_seconds(process), strict=True)
    )
    return (
        f"{job} beside {scan_count} scans: ms {format_distribution(durations, 1e-3)}, "
        f"mean {1e3 * sum(durations) / max(len(durations), 1):.2f}; "
        f"MB/s {own_bytes / seconds / 1e6:.0f} and {scan_bytes / seconds / 1e6:.0f}; "
        f"{total_cost:.2f} CPU s/GB, {loop_cost:.2f} of them on the event loop"
    )


@click.command(help=__doc__)
@click.argument("directory", type=click.Path(exists=True, path_type=Path))
@click.option("--host", help="A name or non-loopback address of this machine turns TLS on.")
@click.option("--compare", multiple=True, help="The Python interpreter of another build of Pinch.")
@click.option("--scans", "scan_count", default=32, show_default=True, help="The other user's connections.")
@click.option("--disk-rate", "disk_bytes_per_second", type=int, help="Emulates a disk. Needs root.")
@click.option("--seek-seconds", default=0.0, show_default=True, help="Of the emulated disk.")
@click.option("--cache", "is_cache", is_flag=True, help="Measure a cache node instead. It needs --host.")
@click.option("--job", "jobs", type=click.Choice(list(JOBS)), multiple=True, help="[default: all]")
@click.option("--chunks", "chunk_count", default=128, show_default=True)
@click.option("--seconds", default=4.0, show_default=True)
@click.option("--repeats", "repeat_count", default=3, show_default=True)
def main(
    directory,
    host,
    compare,
    scan_count,
    disk_bytes_per_second,
    seek_seconds,
    is_cache,
    jobs,
    chunk_count,
    seconds,
    repeat_count,
):
    with contextlib.ExitStack() as stack, create_source(directory, chunk_count, CHUNK_BYTES) as source:
        builds = []
        if disk_bytes_per_second:
            size_bytes = (1 << 30) + 3 * (len(compare) + 1) * chunk_count * CHUNK_BYTES
            directory = stack.enter_context(
                create_disk(directory, size_bytes, disk_bytes_per_second, seek_seconds)
            )
        for python in (*compare, sys.executable):
            cluster, config, cluster_directory = stack.enter_context(
                create_cluster(directory, 2, host, python=python)
            )
            environment = os.environ | {"PINCH_CONFIG": str(cluster_directory / "client.toml")}
            subprocess.run([python, "-m", "pinch", "publish", source, "study"], env=environment, check=True)
            node = cluster.nodes[-1]
            paths = Path(node.data_directory).glob("chunks/*/*/*")
            server = Server(
                node.address, node.pid, config, [path for path in paths if path.stat().st_size > CHUNK_BYTES]
            )
            if is_cache:
                server = stack.enter_context(start_cache_node(server, python, cluster_directory, host))
            signer = TokenSigner(load_credentials(cluster_directory).signing_key)
            dataset_id = server.chunk_paths[0].parts[-3]
            tokens = [
                signer.create_capability("read", dataset_id, holder=create_claims("read", user))
                for user in ("scanning-user", "small-user")
            ]
            builds.append((python, server, tokens))
            if disk_bytes_per_second:
                stack.enter_context(evict_chunks(server))
        for job, count in [("demand", 0), *((job, scan_count) for job in jobs or JOBS)]:
            for python, server, tokens in builds * repeat_count:
                print(f"{measure_job(server, tokens, job, count, seconds)}: {python}", flush=True)


if __name__ == "__main__":
    main()
