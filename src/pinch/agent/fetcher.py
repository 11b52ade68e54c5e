"""Chooses a node for each transfer, and handles failover, hedging and backoff."""

import asyncio
import random
import ssl
import time
from collections.abc import Callable
from dataclasses import dataclass

from pinch.agent.transfer import Attempt, Transfer, create_chunk_target
from pinch.model.placement import ClusterMap
from pinch.transport.connection import Connection

MAX_IDLE_CONNECTION_COUNT = 48
CHECK_INTERVAL_SECONDS = 0.025
MIN_SILENCE_SECONDS = 0.1  # Below the 0.2 s that TCP takes to retransmit a lost last packet.
CONNECTION_TIMEOUT_SECONDS = 5
STALL_NOTICE_SECONDS = 5
# Nodes that all answer "absent" or "corrupt" get this long to repair, or to publish a newer map.
FINAL_ERROR_GRACE_SECONDS = 3
MAX_BACKOFF_SECONDS = 2
# A new connection costs as much time as this many queued blocks.
COLD_CONNECTION_BLOCKS = 32
MAX_RETRY_BLOCKS = 512
RETRY_BLOCKS_PER_SECOND = 128
RETRY_BLOCKS_PER_FETCHED_BLOCK = 0.1


@dataclass(slots=True)
class Node:
    connection: Connection | None = None
    queued_blocks: int = 0
    failure_count: int = 0
    avoid_until: float = 0


class Fetcher:
    """A round tries each source of a chunk once. Hedges and further rounds share one token bucket."""

    def __init__(
        self,
        tls_context: ssl.SSLContext,
        stall_timeout: float,
        on_transfer: Callable[[int, float, float], None],
    ) -> None:
        self._tls_context = tls_context
        self._stall_timeout = stall_timeout
        self._on_transfer = on_transfer
        self._loop = asyncio.get_running_loop()
        self._nodes: dict[str, Node] = {}
        self._transfers: dict[Transfer, None] = {}
        self._retry_times: dict[Transfer, float] = {}
        self._retry_blocks: float = MAX_RETRY_BLOCKS
        self._latency_seconds = 0.05
        self._is_checking = False

    def open_connections(self, cluster_map: ClusterMap) -> list[Connection]:
        """Connect to every node of a small cluster while the analysis is still starting."""
        nodes = cluster_map.nodes if len(cluster_map.nodes) <= MAX_IDLE_CONNECTION_COUNT else []
        return [self._get_connection(node.address) for node in nodes]

    def start_transfer(self, transfer: Transfer) -> None:
        self._transfers[transfer] = None
        self._start_attempt(transfer)
        if not self._is_checking:
            self._is_checking = True
            self._loop.call_later(CHECK_INTERVAL_SECONDS, self._check_transfers)

    def expire_awaited_transfers(self, delay_seconds: float) -> None:
        """Fail the transfers that are awaited now unless they complete within `delay_seconds`."""
        for transfer in self._transfers:
            if transfer.is_awaited:
                transfer.awaited_since = time.monotonic() + delay_seconds - self._stall_timeout

    def _get_node(self, address: str) -> Node:
        return self._nodes.get(address) or self._nodes.setdefault(address, Node())

    def _get_connection(self, address: str) -> Connection:
        node = self._get_node(address)
        if node.connection is None or node.connection.is_closed:
            idle = [
                other.connection
                for other in self._nodes.values()
                if other.connection and not other.connection.is_closed and not other.connection.handlers
            ]
            if len(idle) >= MAX_IDLE_CONNECTION_COUNT:
                min(idle, key=lambda connection: connection.last_activity).close("idle")
            node.connection = Connection(address, self._tls_context)
        return node.connection

    def _choose_source(self, transfer: Transfer) -> tuple[str, str] | None:
        nodes = transfer.origin.cluster_map.get_read_nodes(transfer.chunk.digest)
        sources = [(node.name, node.address) for node in nodes]
        sources += [(address, address) for address in transfer.extra_addresses]
        now = time.monotonic()
        best, best_cost = None, (True, len(sources), 0.0)
        for index, source in enumerate(sources):
            if source[1] in transfer.tried_addresses or source[1] in transfer.active_addresses:
                continue
            node = self._get_node(source[1])
            is_warm = node.connection is not None and not node.connection.is_closed
            is_preferred = index < min(2, len(nodes))
            # A node that has failed gets one request at a time until it answers.
            is_avoided = node.failure_count > 0 and (node.avoid_until > now or node.queued_blocks > 0)
            load = node.queued_blocks + (0 if is_warm else COLD_CONNECTION_BLOCKS) + random.random()
            cost = (is_avoided, 0 if is_preferred else index, load)
            if cost < best_cost:
                best, best_cost = source, cost
        return best

    def _start_attempt(self, transfer: Transfer) -> bool:
        source = self._choose_source(transfer)
        if source is None:
            return False
        attempt = Attempt(transfer, *source, self._end_attempt)
        transfer.tried_addresses.add(attempt.address)
        transfer.active_addresses.add(attempt.address)
        transfer.errors.setdefault(attempt.name, "no answer")
        transfer.last_send_time = time.monotonic()
        self._get_node(attempt.address).queued_blocks += attempt.block_count
        origin = transfer.origin
        target = create_chunk_target(
            origin, transfer.chunk.digest.hex(), attempt.first_index, attempt.block_count, transfer.is_demand
        )
        connection = self._get_connection(attempt.address)
        connection.send("GET", target, origin.capability, None, attempt)
        if transfer.is_demand:
            connection.flush()
        return True

    def _end_attempt(self, attempt: Attempt) -> None:
        transfer, node = attempt.transfer, self._get_node(attempt.address)
        node.queued_blocks -= attempt.block_count
        transfer.active_addresses.discard(attempt.address)
        if attempt.error is None:
            node.failure_count = 0
            self._retry_blocks += RETRY_BLOCKS_PER_FETCHED_BLOCK * attempt.block_count
            if not transfer.round_count and len(transfer.tried_addresses) == 1:
                latency = time.monotonic() - transfer.start_time
                self._latency_seconds += (latency - self._latency_seconds) / 16
                self._on_transfer(attempt.block_count, transfer.start_time, transfer.start_time + latency)
        else:
            transfer.errors[attempt.name] = attempt.error
            transfer.has_transient_error |= attempt.is_transient
            transfer.origin.refresh_map()
            if attempt.is_transient:
                self._avoid_node(node)
        if not transfer.missing_indexes:
            self._transfers.pop(transfer, None)
            return
        transfer.is_demand = transfer.is_demand or transfer.is_awaited
        if not self._start_attempt(transfer) and not transfer.active_addresses:
            self._end_round(transfer)

    def _avoid_node(self, node: Node) -> None:
        now = time.monotonic()
        if node.avoid_until <= now or not node.failure_count:
            node.failure_count += 1
            node.avoid_until = now + random.uniform(0.5, 1) * min(0.25 * 2 ** min(node.failure_count, 8), 30)

    def _end_round(self, transfer: Transfer) -> None:
        now = time.monotonic()
        if not transfer.is_awaited:
            self._end_transfer(transfer)
        elif not transfer.has_transient_error and now - transfer.start_time > FINAL_ERROR_GRACE_SECONDS:
            transfer.receiver.report_stall(transfer.errors, is_final=True)
            self._end_transfer(transfer)
        else:
            backoff = min(0.05 * 2 ** min(transfer.round_count, 8), MAX_BACKOFF_SECONDS)
            self._retry_times[transfer] = now + random.uniform(0.5, 1) * backoff
            transfer.round_count += 1

    def _end_transfer(self, transfer: Transfer) -> None:
        del self._transfers[transfer]
        self._retry_times.pop(transfer, None)
        while transfer.missing_indexes:
            transfer.receiver.abandon_block(transfer.missing_indexes.pop())

    def _spend_retry_budget(self, transfer: Transfer) -> bool:
        if self._retry_blocks < len(transfer.missing_indexes):
            return False
        self._retry_blocks -= len(transfer.missing_indexes)
        return True

    def _check_transfers(self) -> None:
        now = time.monotonic()
        self._retry_blocks = min(
            self._retry_blocks + RETRY_BLOCKS_PER_SECOND * CHECK_INTERVAL_SECONDS, MAX_RETRY_BLOCKS
        )
        silence_limit = max(MIN_SILENCE_SECONDS, 3 * self._latency_seconds)
        silent_addresses = set()
        for address, node in list(self._nodes.items()):
            if node.connection is not None and node.connection.handlers:
                silence = now - node.connection.last_activity
                if silence > CONNECTION_TIMEOUT_SECONDS + 4 * silence_limit:
                    node.connection.close("timed out")
                elif silence > silence_limit:
                    silent_addresses.add(address)
                    self._avoid_node(node)
        for transfer in sorted(self._transfers, key=lambda transfer: not transfer.is_awaited):
            self._check_transfer(transfer, now, silence_limit, silent_addresses)
        self._is_checking = bool(self._transfers)
        if self._is_checking:
            self._loop.call_later(CHECK_INTERVAL_SECONDS, self._check_transfers)

    def _check_transfer(self, transfer: Transfer, now: float, silence_limit: float, silent: set[str]) -> None:
        is_awaited = transfer.is_awaited
        if is_awaited:
            transfer.is_demand = True
            transfer.awaited_since = transfer.awaited_since or now
            is_final = now - transfer.awaited_since > self._stall_timeout
            if is_final or now - transfer.awaited_since > STALL_NOTICE_SECONDS:
                transfer.receiver.report_stall(transfer.errors, is_final)
            if is_final:
                self._end_transfer(transfer)
                return
        if transfer in self._retry_times:
            if self._retry_times[transfer] <= now and self._spend_retry_budget(transfer):
                del self._retry_times[transfer]
                transfer.tried_addresses.clear()
                transfer.has_transient_error = False
                self._start_attempt(transfer)
            return
        is_late = is_awaited and now - transfer.last_send_time > 2 * silence_limit
        needs_hedge = transfer.missing_indexes and (is_late or transfer.active_addresses <= silent)
        if not needs_hedge:
            return
        if self._choose_source(transfer) is None and now - transfer.last_send_time > MAX_BACKOFF_SECONDS / 2:
            # A silent node must not keep the round open while the other one has recovered.
            transfer.tried_addresses &= transfer.active_addresses
        if self._choose_source(transfer) is not None and self._spend_retry_budget(transfer):
            self._start_attempt(transfer)
