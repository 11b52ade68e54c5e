"""The prediction process, which runs index inference and lookahead. It exits with the agent."""

import ctypes
import os
import resource
import select
import signal
import time

import numpy as np

from pinch.policy.inference.engine import Engine
from pinch.policy.inference.protocol import READS_DESCRIPTOR, REQUEST_DESCRIPTOR
from pinch.policy.inference.source import Read
from pinch.worker.lookahead.agent_source import AgentSource, receive_frame
from pinch.worker.lookahead.engine import Lookahead
from pinch.worker.lookahead.processes import RunProcesses

PR_SET_PDEATHSIG = 1
MAX_EXTRA_DATA_BYTES = 32 << 20  # Beyond this, an allocation fails, and so does only the step that needs it.
MAX_IMBALANCE_SECONDS = 0.05
TRIM_INTERVAL_SECONDS = 0.1


def limit_memory() -> None:
    with open("/proc/self/statm", "rb") as statistics:
        data_bytes = int(statistics.read().split()[5]) * resource.getpagesize()
    hard_limit = resource.getrlimit(resource.RLIMIT_DATA)[1]
    limit = data_bytes + MAX_EXTRA_DATA_BYTES
    if hard_limit == resource.RLIM_INFINITY or limit < hard_limit:
        resource.setrlimit(resource.RLIMIT_DATA, (limit, hard_limit))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


def serve_agent(owner_pid: int) -> None:
    """`owner_pid` is the process that started the run, or 0 if the analysis's memory must not be read."""
    # The closed socket does not end a decoder that loops on malformed content.
    libc = ctypes.CDLL(None)
    libc.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    limit_memory()
    np.seterr(all="ignore")
    source = AgentSource(os.fdopen(REQUEST_DESCRIPTOR, "rb"), os.fdopen(os.dup(REQUEST_DESCRIPTOR), "wb"))
    incoming_reads = os.fdopen(READS_DESCRIPTOR, "rb")
    inference, lookahead = Engine(source), Lookahead(RunProcesses(owner_pid), source)
    imbalance_seconds = next_trim_time = 0.0  # How much longer inference has run than lookahead.
    os.write(READS_DESCRIPTOR, b"\0")
    while True:
        has_work = inference.has_work or lookahead.has_work
        if not has_work and time.monotonic() > next_trim_time and hasattr(libc, "malloc_trim"):
            libc.malloc_trim(0)
            next_trim_time = time.monotonic() + TRIM_INTERVAL_SECONDS
        if select.select([incoming_reads], [], [], 0 if has_work else None)[0]:
            miss_seconds, rows = receive_frame(incoming_reads)[0]
            reads = [Read(*fields) for fields in rows]
            locations = inference.add_reads(reads)
            if owner_pid:
                lookahead.add_reads(reads, locations, miss_seconds)
            os.write(READS_DESCRIPTOR, b"\0")
        start_time = time.monotonic()
        lookahead.advance_search()
        for forecast in lookahead.iterate_forecasts():
            source.send("forecast", *forecast)
        middle_time = time.monotonic()
        if imbalance_seconds <= 0 or not lookahead.has_work:
            for forecast in inference.update_tracks(lookahead.is_following):
                source.send("forecast", *forecast)
        imbalance_seconds += time.monotonic() - 2 * middle_time + start_time
        imbalance_seconds = min(max(imbalance_seconds, -MAX_IMBALANCE_SECONDS), MAX_IMBALANCE_SECONDS)
