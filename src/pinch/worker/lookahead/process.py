"""The prediction process, which runs lookahead and follows the order of chunks. It exits with the agent."""

import contextlib
import ctypes
import os
import resource
import select
import signal
import time

import msgspec
import numpy as np

from pinch.model.digest import BLOCK_BYTES, count_blocks
from pinch.policy.inference.engine import Engine
from pinch.policy.inference.protocol import READS_DESCRIPTOR, REQUEST_DESCRIPTOR, Forecast
from pinch.policy.inference.source import Read
from pinch.worker.ipc.memory_access import MemoryScope
from pinch.worker.lookahead.agent_source import AgentSource, receive_frame
from pinch.worker.lookahead.engine import Lookahead
from pinch.worker.lookahead.processes import RunProcesses

PR_SET_PDEATHSIG = 1
PR_SET_DUMPABLE = 4
TRIM_INTERVAL_SECONDS = 0.1


def limit_memory(extra_bytes: int) -> None:
    """Beyond `extra_bytes`, an allocation fails, and so does only the step that needs it."""
    with open("/proc/self/statm", "rb") as statistics:
        data_bytes = int(statistics.read().split()[5]) * resource.getpagesize()
    hard_limit = resource.getrlimit(resource.RLIMIT_DATA)[1]
    limit = data_bytes + extra_bytes
    if hard_limit == resource.RLIM_INFINITY or limit < hard_limit:
        resource.setrlimit(resource.RLIMIT_DATA, (limit, hard_limit))


def round_to_blocks(forecast: Forecast) -> Forecast:
    """A byte offset would tell the value that it was computed from."""
    extents = [
        (path, offset - offset % BLOCK_BYTES, count_blocks(offset % BLOCK_BYTES + length) * BLOCK_BYTES)
        for path, offset, length in forecast.extents
    ]
    return forecast._replace(extents=extents)


def serve_agent() -> None:
    # The closed socket does not end a decoder that loops on malformed content.
    libc = ctypes.CDLL(None)
    libc.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    np.seterr(all="ignore")
    source = AgentSource(os.fdopen(REQUEST_DESCRIPTOR, "rb"), os.fdopen(os.dup(REQUEST_DESCRIPTOR), "wb"))
    incoming_reads = os.fdopen(READS_DESCRIPTOR, "rb")
    (scope_fields, *owner), extra_bytes = source.call("settings")[0]
    # RLIMIT_CORE does not apply to a core_pattern that is a pipe. This also denies ptrace to the same user.
    is_private = libc.prctl(PR_SET_DUMPABLE, ctypes.c_ulong(0)) == 0
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    limit_memory(extra_bytes)
    scope = msgspec.convert(scope_fields, MemoryScope) if scope_fields and is_private else None
    processes = RunProcesses(scope or os.getpid(), *owner)
    inference = Engine(source)
    lookahead = Lookahead(processes, source, inference.list_columns)
    lookahead.ignored_errors = (Exception,)
    was_readable = None
    next_trim_time = 0.0
    os.write(READS_DESCRIPTOR, b"\0")
    while True:
        has_work = lookahead.has_work
        if not has_work and time.monotonic() > next_trim_time and hasattr(libc, "malloc_trim"):
            libc.malloc_trim(0)
            next_trim_time = time.monotonic() + TRIM_INTERVAL_SECONDS
        if select.select([incoming_reads], [], [], 0 if has_work else None)[0]:
            miss_seconds, rows, misses = receive_frame(incoming_reads)[0]
            reads = list(map(Read._make, rows))
            if scope:
                with contextlib.suppress(Exception):
                    processes.add_misses(misses)
                reads = lookahead.filter_reads(reads)
            locations = inference.add_reads(reads)
            if scope:
                with contextlib.suppress(Exception):
                    lookahead.add_reads(reads, locations, miss_seconds)
            os.write(READS_DESCRIPTOR, b"\0")
        lookahead.advance_search()
        if processes.is_readable != was_readable:
            source.send("access", was_readable := processes.is_readable)
        for forecast in lookahead.iterate_forecasts():
            source.send("forecast", *round_to_blocks(forecast))
        for forecast in inference.iterate_forecasts(lookahead.is_following):
            source.send("forecast", *forecast)
