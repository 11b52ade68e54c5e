"""Loads the metadata replicas of the cluster in $PINCH_CONFIG with the requests of many runs.

Each run uses the agent's client on its own connection. It is admitted, loads the traces that it is offered,
searches three times, exchanges live segments and polls the map while it lasts, uploads its trace and ends.
It reads no chunks. benchmarks.cluster.nodes starts a suitable cluster.
"""

import asyncio
import contextlib
import multiprocessing
import os
import random
import signal
import ssl
import tempfile
import time
import uuid
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from unittest import mock

import click
import psutil
import uvloop

from benchmarks.cluster.fixtures import create_source
from benchmarks.cluster.nodes import find_node_processes
from pinch.common.config import ClientConfig, load_client_config
from pinch.common.errors import NotFoundError, PinchError
from pinch.common.transport.tls import create_client_context
from pinch.model.live_trace import LiveReply, LiveRequest, LiveSegment, LiveUpload
from pinch.model.protocol import AdmissionRequest, TraceQuery, TraceSummary, TraceUpload
from pinch.tools.cluster.administration import call_cluster, fetch_status
from pinch.tools.publisher.publish import publish_directory
from pinch.worker.agent.admission import ADMISSION_TIMEOUT_SECONDS, request_admission
from pinch.worker.agent.metadata_client import MetadataClient
from pinch.worker.agent.trace_exchange import LIVE_HEDGE_DELAY_SECONDS

SEGMENT = os.urandom(8 << 10)  # Replicas do not decode segments. This is the size of about 1,000 accesses.
ACCESSES_PER_SECOND = 100
MAP_INTERVAL_SECONDS = 2


@dataclass(frozen=True)
class Load:
    config: ClientConfig
    dataset_name: str
    run_count: int
    start_seconds: float
    run_seconds: float
    has_distinct_arguments: bool
    process_count: int


class SyntheticRun:
    def __init__(self, load: Load, context: ssl.SSLContext, latencies: dict[str, list[float]]) -> None:
        self._load = load
        self._client = MetadataClient(load.config.metadata_addresses, context)
        self._latencies = latencies
        self._token = load.config.token

    async def call_timed(self, name: str, method: str, target: str, message=None, reply_type=None, **options):
        started_at = time.monotonic()
        arguments = (method, target, self._token, message)
        if reply_type is None:
            reply = await self._client.request(*arguments, ADMISSION_TIMEOUT_SECONDS)
        else:
            reply = await self._client.call(*arguments, reply_type, ADMISSION_TIMEOUT_SECONDS, **options)
        self._latencies[name].append(time.monotonic() - started_at)
        return reply

    async def send_requests(self) -> None:
        run_id = uuid.uuid4().hex
        command_key = os.urandom(12) if self._load.has_distinct_arguments else b"command"
        query = TraceQuery(command_key, b"program", [b"argument", command_key])
        request = AdmissionRequest(self._load.dataset_name, "", run_id, query)
        with contextlib.closing(self._client):
            started_at = time.monotonic()
            admission = await request_admission(self._client, self._token, request)
            self._latencies["admission"].append(time.monotonic() - started_at)
            self._token = admission.capability
            dataset_id, epoch = admission.version.dataset_id, admission.cluster_map.epoch
            target = f"/v1/traces/{dataset_id}"
            for summary in admission.traces:
                with contextlib.suppress(NotFoundError):  # After a failover, the replica may still lack it.
                    await self.call_timed("segment", "GET", f"{target}/{summary.run_id}/0")
            del admission
            file_keys = [b"file %d" % index for index in range(32)]
            for count in (1, 4, 16):
                await self.call_timed(
                    "search", "POST", f"{target}/search", TraceQuery(b"", b"", [], file_keys[:count])
                )
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self._load.run_seconds):
                    await asyncio.gather(
                        self._exchange_segments(f"{target}/{run_id}/live", query), self._poll_map(epoch)
                    )
            query = TraceQuery(command_key, query.program_key, query.argument_keys, file_keys)
            upload = TraceUpload(TraceSummary(run_id, query, 1, 1, 0, True), SEGMENT)
            await asyncio.gather(
                self.call_timed("upload", "PUT", f"{target}/{run_id}", upload),
                self.call_timed("end", "DELETE", f"/v1/runs/{dataset_id}/{run_id}"),
            )

    async def _exchange_segments(self, target: str, query: TraceQuery) -> None:
        started_at = time.monotonic()
        reply = LiveReply([], False, (0, 0), 0)
        known_count = 0
        while True:
            count = min(int((time.monotonic() - started_at) * ACCESSES_PER_SECOND), 4096)
            segments = [LiveSegment(0, count, SEGMENT)] if count > max(known_count, reply.end[1]) else []
            upload = LiveUpload(query.command_key, query.program_key, segments)
            request = LiveRequest(upload, {0: known_count, 1: 0}, reply.is_same_command, [])
            reply = await self.call_timed(
                "live", "POST", target, request, LiveReply, hedge_delay=LIVE_HEDGE_DELAY_SECONDS
            )
            known_count = max([known_count, *(segment.access_count for segment in reply.segments)])
            await asyncio.sleep(reply.delay_seconds)

    async def _poll_map(self, epoch: int) -> None:
        while True:
            await asyncio.sleep(MAP_INTERVAL_SECONDS * random.uniform(0.5, 1))
            await self.call_timed("map", "GET", f"/v1/map?epoch={epoch}")


def generate_load(
    load: Load, start_time: float, process_index: int
) -> tuple[dict[str, list[float]], Counter]:
    latencies: dict[str, list[float]] = defaultdict(list)
    errors: Counter[str] = Counter()
    context = create_client_context(load.config.ca_certificate)

    async def start_run(index: int) -> None:
        await asyncio.sleep(start_time + index * load.start_seconds / load.run_count - time.monotonic())
        try:
            await SyntheticRun(load, context, latencies).send_requests()
        except PinchError as error:
            errors[f"exit status {error.exit_status}: {str(error)[:60]}"] += 1

    async def start_runs() -> None:
        await asyncio.gather(*map(start_run, range(process_index, load.run_count, load.process_count)))

    with mock.patch("pinch.worker.agent.metadata_client.print_notice"):  # Each run that waits prints one.
        uvloop.run(start_runs())
    return latencies, errors


def measure_load(
    load: Load, replicas: dict[str, psutil.Process], killed: psutil.Process | None = None
) -> None:
    cpu_seconds = {name: sum(process.cpu_times()[:2]) for name, process in replicas.items()}
    start_time = time.monotonic() + 0.5
    with ProcessPoolExecutor(load.process_count, multiprocessing.get_context("fork")) as pool:
        pending = pool.map(partial(generate_load, load, start_time), range(load.process_count))
        if killed is not None:
            time.sleep(0.5 + load.start_seconds / 2)
            for process in (*killed.children(), killed):
                process.send_signal(signal.SIGKILL)
        results = list(pending)
    print(
        f"{load.run_count} runs in {load.start_seconds:g} s ended after {time.monotonic() - start_time:.1f} s"
    )
    for name in dict.fromkeys(name for latencies, _ in results for name in latencies):
        seconds = sorted(value for latencies, _ in results for value in latencies[name])
        median, p99, maximum = (seconds[int(share * (len(seconds) - 1))] * 1e3 for share in (0.5, 0.99, 1))
        print(f"  {name:10}{len(seconds):6}: median {median:.1f} ms, p99 {p99:.0f} ms, max {maximum:.0f} ms")
    print(f"  failed runs: {dict(sum((errors for _, errors in results), Counter())) or 0}")
    for name, process in replicas.items():
        if process is not killed:
            used_seconds = sum(process.cpu_times()[:2]) - cpu_seconds[name]
            print(f"  {name}: {used_seconds:.1f} s of CPU, {process.memory_info().rss >> 20} MiB resident")


@click.command(help=__doc__)
@click.option("--runs", "run_count", default=1500, show_default=True)
@click.option("--start-seconds", default=10.0, show_default=True, help="The runs start evenly in this time.")
@click.option("--run-seconds", default=10.0, show_default=True)
@click.option("--distinct-arguments", is_flag=True, help="No two runs have the same command.")
@click.option("--processes", "process_count", default=4, show_default=True)
@click.option(
    "--log-directory",
    type=click.Path(exists=True, path_type=Path),
    help="That of local replicas, to report their CPU time and memory.",
)
@click.option("--kill-leader", is_flag=True, help="Kill the leader's replica halfway. Needs --log-directory.")
def main(
    run_count: int,
    start_seconds: float,
    run_seconds: float,
    distinct_arguments: bool,
    process_count: int,
    log_directory: Path | None,
    kill_leader: bool,
) -> None:
    if kill_leader and log_directory is None:
        raise click.UsageError("--kill-leader needs --log-directory")
    config, name = load_client_config(), f"admission-{uuid.uuid4().hex[:8]}"
    with create_source(Path(tempfile.gettempdir()), 10, 5000) as source:
        publish_directory(config, source, name)
    create_load = partial(Load, config, name, has_distinct_arguments=distinct_arguments)
    generate_load(create_load(8, 0.5, 0.1, process_count=1), time.monotonic(), 0)  # Stores the first traces.
    replicas = find_node_processes(log_directory, "metadata") if log_directory else {}
    status = call_cluster(fetch_status, config)
    leader_name = next(replica.name for replica in status.metadata_replicas if replica.is_leader)
    print(f"{len(status.storage_nodes)} storage nodes")
    load = create_load(run_count, start_seconds, run_seconds, process_count=process_count)
    measure_load(load, replicas, replicas[leader_name] if kill_leader else None)
    print("Afterwards:")
    measure_load(create_load(100, 1, 0.1, process_count=1), {})
    print(f"map changes: {call_cluster(fetch_status, config).epoch - status.epoch}")


if __name__ == "__main__":
    main()
