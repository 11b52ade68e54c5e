"""The storage nodes and peers that a process fetches chunks from: their connections, queues and failures."""

import resource
import ssl
import time
from dataclasses import dataclass

from pinch.common.transport.connection import Connection
from pinch.common.transport.retries import draw_backoff_seconds

MAX_IDLE_PEER_COUNT = 96
MIN_IDLE_NODE_COUNT = 256
MAX_IDLE_NODE_COUNT = 768  # 50 kB each. They reach a replica of 95% of the chunks on 1,000 nodes.
DESCRIPTORS_PER_IDLE_NODE = 4
MAX_SOURCE_COUNT = 4096


@dataclass(slots=True, eq=False)
class Source:
    address: str
    fingerprint: bytes  # A peer's. Empty for a node of the cluster.
    connection: Connection | None = None
    process_id: int = 0  # Of the fetch process that has a connection to it, if any.
    is_preparing: bool = False  # Its connection is being opened in the background.
    queued_blocks: int = 0
    failure_count: int = 0
    avoid_until: float = 0

    @property
    def is_warm(self) -> bool:
        if self.process_id:
            return not self.failure_count
        return self.connection is not None and not (self.connection.is_closed or self.is_preparing)

    def is_avoided(self, now: float) -> bool:
        """A node that has failed gets one request at a time until it answers."""
        return self.failure_count > 0 and (self.avoid_until > now or self.queued_blocks > 0)

    def extend_avoidance(self, deadline: float) -> None:
        self.avoid_until = max(self.avoid_until, deadline)

    def record_failure(self, now: float) -> None:
        if self.avoid_until <= now or not self.failure_count:
            self.failure_count += 1
            self.avoid_until = now + draw_backoff_seconds(0.25, self.failure_count, 30)


class SourcePool:
    def __init__(self, tls_context: ssl.SSLContext, max_idle_node_count: int = MAX_IDLE_NODE_COUNT) -> None:
        descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)[0] // DESCRIPTORS_PER_IDLE_NODE
        count = min(max(max_idle_node_count, MIN_IDLE_NODE_COUNT), MAX_IDLE_NODE_COUNT)
        self.max_idle_node_count = min(count, descriptor_count)
        self._tls_context = tls_context
        self._sources: dict[tuple[str, bytes], Source] = {}
        self._connections: dict[Source, Connection] = {}  # Least recently used first.
        self._permanent_sources: set[Source] = set()

    def get_source(self, address: str, fingerprint: bytes = b"") -> Source:
        key = address, fingerprint
        if key not in self._sources:
            if len(self._sources) >= MAX_SOURCE_COUNT:
                self._sources = {
                    other: source
                    for other, source in self._sources.items()
                    if source in self._connections or source.queued_blocks
                }
            self._sources[key] = Source(address, fingerprint)
        return self._sources[key]

    def get_connection(self, source: Source) -> Connection:
        self._connections.pop(source, None)
        if source.connection is None or source.connection.is_closed:
            self._close_idle_connections(is_peer=bool(source.fingerprint))
            source.connection = Connection(
                source.address, self._tls_context, source.fingerprint, is_bulk=True
            )
        self._connections[source] = source.connection
        return source.connection

    def adopt_connection(self, connection: Connection) -> None:
        source = self.get_source(connection.address)
        source.connection = self._connections[source] = connection

    def open_permanent_connections(self, addresses: list[str]) -> list[Connection]:
        """These are not closed for being idle."""
        sources = list(map(self.get_source, addresses))
        self._permanent_sources = set(sources)
        return list(map(self.get_connection, sources))

    def list_silences(self) -> list[tuple[Source, Connection, float]]:
        """Return each connection that owes a response, with the seconds since it last received anything."""
        now = time.monotonic()
        return [
            (source, connection, connection.measure_silence(now))
            for source, connection in self._connections.items()
            if connection.handlers
        ]

    def _close_idle_connections(self, is_peer: bool) -> None:
        idle_sources = [
            source
            for source, connection in self._connections.items()
            if bool(source.fingerprint) == is_peer
            and not (connection.handlers or source in self._permanent_sources)
        ]
        for source in idle_sources[: -(MAX_IDLE_PEER_COUNT if is_peer else self.max_idle_node_count)]:
            self._connections.pop(source).close("idle")
            source.connection = None
