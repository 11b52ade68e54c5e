"""What an agent is started with."""

import msgspec

from pinch.common.config import ClientConfig
from pinch.model.protocol import TraceQuery
from pinch.worker.ipc.enclosing_run import EnclosingRun
from pinch.worker.ipc.memory_access import MemoryScope

DEFAULT_STALL_TIMEOUT_SECONDS = 300.0


class RunInputs(msgspec.Struct, frozen=True):
    """What can make a run read other data than an earlier one with the same command line."""

    key: bytes  # See TraceSummary.input_key.
    started_at: float
    directory: bytes  # The working directory.
    program: bytes
    paths: list[bytes]  # The arguments and the values of variables, any of which may name a file.
    history_directory: bytes


class AgentSettings(msgspec.Struct, frozen=True):
    config: ClientConfig
    trace_query: TraceQuery | None  # None for a run that neither stores nor uses traces.
    budget_bytes: int | None = None
    max_fetch: str | None = None
    stall_timeout: float = DEFAULT_STALL_TIMEOUT_SECONDS
    is_prefetch_enabled: bool = True
    earlier_read_bytes: int = 0  # What the agents that this one replaces have used of `max_fetch`.
    inputs: RunInputs | None = None  # None for a run that is identical to no other.
    enclosing_run: EnclosingRun = EnclosingRun()
    memory_scope: MemoryScope | None = None  # None if lookahead is off.
    path_log: bytes = b""  # The file in which the readers of a study's task log their paths.
