"""Gets from the cluster what a run would get at admission: the version and the best matching trace."""

import asyncio
import contextlib
import random
from typing import NamedTuple

from pinch.common.errors import FormatError, NotFoundError
from pinch.common.transport.addresses import parse_address
from pinch.common.transport.client import MetadataClient
from pinch.common.transport.connection import get_round_trip_seconds
from pinch.common.transport.sockets import open_socket
from pinch.common.transport.tasks import gather_all
from pinch.model.protocol import Admission, TraceQuery
from pinch.model.trace import Segment
from pinch.tools.datasets.fetcher import open_fetcher
from pinch.tools.planning.sample import TraceSample

TIMEOUT_SECONDS = 30
SEGMENT_CONCURRENCY = 16
PROBED_NODE_COUNT = 4
PROBE_TIMEOUT_SECONDS = 2


class DownloadedTrace(NamedTuple):
    admission: Admission  # admission.traces[0] is the sampled trace.
    sample: TraceSample
    round_trip_seconds: float


async def download_trace(metadata: MetadataClient, reference: str, query: TraceQuery) -> DownloadedTrace:
    async with open_fetcher(metadata, reference, TIMEOUT_SECONDS, query) as fetcher:
        admission = fetcher.registration.admission
        metadata = MetadataClient(await fetcher.get_http_client(), metadata.addresses)
        sample = await sample_best_trace(metadata, admission)
    nodes = admission.cluster_map.nodes
    addresses = [node.address for node in random.sample(nodes, min(len(nodes), PROBED_NODE_COUNT))]
    # The replica that has just answered stands in for storage nodes that this machine cannot reach.
    round_trips = [await time_connection(address) for address in (metadata.addresses[0], *addresses)]
    return DownloadedTrace(admission, sample, min(round_trips))


async def sample_best_trace(metadata: MetadataClient, admission: Admission) -> TraceSample:
    segment_count = admission.traces[0].segment_count if admission.traces else 0
    sample = TraceSample(segment_count)
    with contextlib.suppress(NotFoundError, FormatError):  # A lost segment ends the trace, as in a run.
        for start in range(0, segment_count, SEGMENT_CONCURRENCY):
            target = f"/v1/traces/{admission.version.dataset_id}/{admission.traces[0].run_id}"
            indexes = range(start, min(start + SEGMENT_CONCURRENCY, segment_count))
            for data in await gather_all([metadata.send_request("GET", f"{target}/{i}") for i in indexes]):
                sample.add_segment(Segment.decode(data))
    if not sample.segment_count:
        raise NotFoundError(
            f"{admission.version.dataset_name} has no trace of this program to estimate from: run it once, "
            "with any arguments"
        )
    return sample


async def time_connection(address: str) -> float:
    """Return the time of a TCP handshake, or the timeout."""
    try:
        async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
            connection = await open_socket(*parse_address(address))
    except OSError:
        return PROBE_TIMEOUT_SECONDS
    with connection:
        return get_round_trip_seconds(connection)
