"""What an agent is started with, and the defaults that fit the machine."""

import msgspec

from pinch.config import ClientConfig
from pinch.model.protocol import TraceQuery

DEFAULT_STALL_TIMEOUT_SECONDS = 300.0
MAX_DEFAULT_BUDGET_BYTES = 2 << 30


class AgentSettings(msgspec.Struct, frozen=True):
    config: ClientConfig
    trace_query: TraceQuery | None  # None for a run that neither stores nor uses traces.
    budget_bytes: int | None = None
    max_fetch: str | None = None
    stall_timeout: float = DEFAULT_STALL_TIMEOUT_SECONDS
    is_prefetch_enabled: bool = True
