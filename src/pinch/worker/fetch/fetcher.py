"""Chooses a source for each transfer, and handles redirects, failover, hedging and backoff."""

import asyncio
import functools
import math
import ssl
import time
from collections.abc import Callable, Iterable
from typing import TYPE_CHECKING

from pinch.common.errors import REVOKED_TOKEN_MESSAGE
from pinch.common.transport.connection import Connection
from pinch.common.transport.corruption import CorruptionReporter
from pinch.common.transport.retries import (
    FINAL_ERROR_GRACE_SECONDS,
    MAX_BACKOFF_SECONDS,
    draw_backoff_seconds,
)
from pinch.common.transport.sources import Source, SourcePool
from pinch.model.chunk_request import (
    ACCEPTS_PEERS,
    BAD_GATEWAY_STATUS,
    IS_REDIRECTED,
    MAX_PEER_REQUEST_BLOCKS,
    SMALL_REQUEST_BLOCKS,
    TOO_EARLY_STATUS,
)
from pinch.model.placement import ClusterMap
from pinch.policy.routing.hedging import HedgePolicy
from pinch.policy.routing.router import COLD_CONNECTION_BLOCKS, Route, Router
from pinch.worker.fetch.direct_connections import DirectConnector
from pinch.worker.fetch.pool import ProcessPool
from pinch.worker.fetch.response import Destination, Outcome
from pinch.worker.fetch.sharing import Sharing
from pinch.worker.fetch.tier_settings import create_tier, read_site
from pinch.worker.fetch.transfer import Attempt, Transfer

if TYPE_CHECKING:
    from pinch.worker.fetch.remote import RemoteDestination

CHECK_INTERVAL_SECONDS = 0.025
CONNECTION_TIMEOUT_SECONDS = 5
STALL_NOTICE_SECONDS = 5
MIN_SUSPENSION_SECONDS = 0.25
MIN_POLL_SECONDS = 0.01
MAX_POLL_SECONDS = 0.2
HOLDER_TIMEOUT_SECONDS = 10
HOLDER_AVOIDANCE_SECONDS = 30
SLOTS_PER_IDLE_CONNECTION = 6  # Idle connections may take an eighth as much as the memory tier.


class Fetcher:
    """A round tries each source of a chunk once. Hedges and further rounds share one token bucket.

    A replica may redirect a transfer to holders, once. If they all fail, the replicas serve it. Caches
    are tried before replicas, so every error that ends a transfer is a replica's own.
    """

    def __init__(
        self,
        tls_context: ssl.SSLContext,
        stall_timeout: float,
        memory_slot_count: int,
        on_transfer: Callable[[int, float, float], None],
        processes: ProcessPool | None = None,
    ) -> None:
        self._processes = processes
        self.sharing = Sharing(memory_slot_count)
        self.on_stall: Callable[[], None] = lambda: None  # It may stop awaiting transfers.
        self.must_wait: Callable[[], bool] = lambda: False  # Once true, the stall timeout is lifted.
        self._sources = SourcePool(tls_context, memory_slot_count // SLOTS_PER_IDLE_CONNECTION)
        self.site = read_site()
        self.tier = create_tier()
        self.router = Router(self.tier, self._sources.get_source)
        self.connector = DirectConnector(self._sources, self.tier, processes)
        self.corruption_reporter = CorruptionReporter(tls_context)
        self._stall_timeout = stall_timeout
        self._on_transfer = on_transfer
        self._loop = asyncio.get_running_loop()
        self._transfers: dict[Transfer, None] = {}
        self._retry_times: dict[Transfer, float] = {}
        self._hedging = HedgePolicy()
        self._check_time: float | None = None
        self.progress_time = 0.0  # When a block was last verified.

    def open_connections(
        self, cluster_map: ClusterMap, opened: Iterable[Connection] = ()
    ) -> list[Connection]:
        """Connect to the caches, or to every node of a small cluster, while the analysis starts."""
        for connection in opened:
            self._sources.adopt_connection(connection)
        return self._sources.open_permanent_connections(self.tier.list_warm_addresses(cluster_map))

    def set_cache_nodes(self, addresses_by_site: dict[str, list[str]]) -> None:
        self.tier.site_addresses = addresses_by_site.get(self.site, [])

    def start_transfer(self, transfer: Transfer) -> None:
        self._transfers[transfer] = None
        self.sharing.record_fetch(len(transfer.missing_indexes), transfer.start_time)
        self._start_attempt(transfer)
        if self._check_time is None:
            self._schedule_check(time.monotonic())

    def expire_awaited_transfers(self, delay_seconds: float) -> None:
        """After `delay_seconds`, fail each transfer that is awaited now as soon as it is stalled."""
        for transfer in self._transfers:
            if transfer.is_awaited:
                transfer.interrupt_time = min(transfer.interrupt_time, time.monotonic() + delay_seconds)

    def _choose_route(self, transfer: Transfer, now: float) -> Route[Source] | None:
        for holder in transfer.holders:
            source = self._sources.get_source(holder.address, holder.fingerprint)
            is_paused = holder.fingerprint and self.sharing.are_peers_paused(now)
            # A herd that avoided all of its slow caches would return to the replicas.
            is_last_cache = holder is transfer.holders[-1] and not holder.fingerprint
            is_avoided = source.avoid_until > now and not is_last_cache
            if not (source in transfer.tried_sources or is_avoided or is_paused):
                return Route(source, is_cached=not holder.fingerprint, ticket=holder.ticket)
        block_count = len(transfer.missing_indexes)
        return self.router.choose_route(
            transfer.origin.cluster_map,
            transfer.chunk.digest,
            now,
            is_small=block_count <= SMALL_REQUEST_BLOCKS,
            is_prefetch=not transfer.is_demand,
            excluded=transfer.tried_sources | transfer.active_sources,
            may_use_caches=transfer.may_use_caches and block_count <= MAX_PEER_REQUEST_BLOCKS,
            # In a herd, one replica is asked for the whole chunk, so that it knows every holder.
            preferred_count=1 if transfer.may_redirect and self.sharing.is_active(now) else 2,
            extra_addresses=transfer.extra_addresses,
        )

    def _start_attempt(self, transfer: Transfer) -> bool:
        now = time.monotonic()
        route = self._choose_route(transfer, now)
        if route is None:
            return False
        transfer.tried_sources.add(route.source)
        transfer.active_sources.add(route.source)
        if route.replica_name is not None:
            transfer.errors.setdefault(route.replica_name, "no answer")
            if not route.source.is_warm:
                self.tier.record_direct_connection()
        transfer.last_send_time = now
        transfer.early_hedge_delay = self.router.get_early_hedge_delay(route, len(transfer.missing_indexes))
        self._send_request(transfer, route, now)
        return True

    def _send_request(self, transfer: Transfer, route: Route[Source], now: float) -> None:
        sharing = hold_milliseconds = 0
        if route.replica_name is None and route.replica_index is None:
            sharing = IS_REDIRECTED
        elif transfer.may_redirect and not route.is_cached:
            sharing, hold_milliseconds = self.sharing.get_offer(now)
        request, headers = transfer.create_request(route, sharing, hold_milliseconds), ""
        if sharing & ACCEPTS_PEERS and self.sharing.server is not None:
            self.sharing.server.blocks.add_transfer(transfer, request)
            headers = self.sharing.offer_header
        token = route.ticket or transfer.origin.capability
        route.source.queued_blocks += request.block_count
        attempt = Attempt(transfer, route, request.block_count, transfer.last_send_time)
        on_outcome = functools.partial(self._end_attempt, attempt)
        if transfer.destination is None:
            transfer.destination = self._create_destination(transfer, route.source)
        transfer.request_count += 1
        if isinstance(transfer.destination, Destination):
            connection = self._sources.get_connection(route.source)
            transfer.destination.send_request(connection, request, token, headers, on_outcome)
        else:
            transfer.destination.send_request(route.source, request, token, headers, on_outcome)

    def _create_destination(self, transfer: Transfer, source: Source) -> "Destination | RemoteDestination":
        indexes = transfer.missing_indexes
        if transfer.slots and self._processes and (process := self._processes.choose_process(source)):
            return process.create_destination(transfer.chunk, transfer.slots[-len(indexes) :])
        on_progress = functools.partial(self._record_progress, transfer)
        return Destination(transfer.chunk, indexes, transfer.receiver.get_views(indexes), on_progress)

    def _record_progress(self, transfer: Transfer, verified_stop: int, block_table: bytes) -> None:
        """Complete a part of a response if it has the last block that a reader waits for."""
        self.progress_time = time.monotonic()
        indexes, is_awaited = (
            range(transfer.missing_indexes.start, verified_stop),
            transfer.receiver.is_awaited,
        )
        if indexes and is_awaited(indexes) and not is_awaited(range(verified_stop, verified_stop + 1)):
            self._complete_blocks(transfer, verified_stop, block_table)

    def _complete_blocks(self, transfer: Transfer, verified_stop: int, block_table: bytes) -> None:
        indexes = range(transfer.missing_indexes.start, verified_stop)
        if indexes and transfer.missing_indexes:  # An ended transfer has given up its slots.
            transfer.missing_indexes = transfer.missing_indexes[len(indexes) :]
            transfer.block_table = block_table
            transfer.awaited_since = None
            self.progress_time = time.monotonic()
            transfer.receiver.complete_blocks(indexes, block_table)

    def _end_attempt(self, attempt: Attempt, outcome: Outcome | None) -> None:
        """`outcome` is None if the fetch process has exited, which says nothing about the source."""
        transfer, source = attempt.transfer, attempt.route.source
        source.queued_blocks -= attempt.block_count
        transfer.request_count -= 1
        if not transfer.request_count and transfer.destination is not None:
            transfer.destination.close()
            transfer.destination = None
        if outcome is None:
            transfer.active_sources.discard(source)
            transfer.tried_sources.discard(source)
            if not transfer.request_count:
                self._continue_transfer(transfer)
            return
        if self.tier.site_addresses and outcome.error is None:
            now, is_awaited = time.monotonic(), transfer.is_demand or transfer.is_awaited
            self.router.record_site_response(
                source, now - attempt.start_time, is_awaited, outcome.load_percent, now
            )
        self._complete_blocks(transfer, outcome.verified_stop, outcome.block_table)
        if outcome.error is not None:
            transfer.failed_sources.add(source)
        if self._processes is not None:
            self._processes.record_bytes(outcome.delivered_bytes)
        self._record_outcome(attempt, outcome)

    def _record_outcome(self, attempt: Attempt, outcome: Outcome) -> None:
        transfer, route, now = attempt.transfer, attempt.route, time.monotonic()
        if outcome.status and not route.ticket:
            self.router.record_load(outcome.load_percent)
        if route.replica_index is not None:
            self._record_cache_outcome(attempt, outcome, now)
        elif route.replica_name is None:
            self._record_holder_outcome(route.source, outcome, now)
            waited_seconds = now - transfer.last_send_time
            if outcome.status == TOO_EARLY_STATUS and waited_seconds < HOLDER_TIMEOUT_SECONDS:
                # A peer has waited before it answered, and a storage node has not.
                delay = (
                    0
                    if route.source.fingerprint
                    else MIN_POLL_SECONDS + min(waited_seconds / 2, MAX_POLL_SECONDS)
                )
                self._loop.call_later(delay, self._poll_holder, transfer, route)
                return
        elif outcome.error is None:
            route.source.failure_count = 0
            self.tier.record_delivery(attempt.block_count * (outcome.redirect is None))
        else:
            self._record_replica_failure(attempt, outcome, route.replica_name, now)
        transfer.active_sources.discard(route.source)
        if outcome.redirect is not None:
            self.sharing.accept_redirect(outcome.redirect, outcome.local_host, now)
            transfer.tried_sources.discard(route.source)
            transfer.holders = outcome.redirect.holders
            transfer.redirect_count += 1
        elif outcome.error is None:
            self._record_success(attempt, outcome, now)
        self._continue_transfer(transfer)

    def _continue_transfer(self, transfer: Transfer) -> None:
        if not transfer.missing_indexes:
            self.end_transfer(transfer)
            return
        transfer.is_demand = transfer.is_demand or transfer.is_awaited
        if not self._start_attempt(transfer) and not transfer.active_sources:
            self._end_round(transfer)

    def _poll_holder(self, transfer: Transfer, route: Route[Source]) -> None:
        if transfer.missing_indexes:
            self._send_request(transfer, route, time.monotonic())

    def _record_success(self, attempt: Attempt, outcome: Outcome, now: float) -> None:
        transfer, block_count = attempt.transfer, attempt.block_count
        route, elapsed_seconds = attempt.route, now - attempt.start_time
        if route.replica_name is not None or route.replica_index is not None:
            self.router.record_response(route.source, route.queued_blocks + block_count, elapsed_seconds, now)
        slowdown = self.router.speeds.get_slowdown(route.source.address, now)
        self._hedging.record_success(block_count, elapsed_seconds / slowdown)
        if not transfer.round_count and len(transfer.tried_sources) == 1:
            self._on_transfer(block_count, transfer.start_time, now)
        if outcome.delivered_bytes:
            for source in transfer.active_sources:
                if source.fingerprint:  # The peer has lost to a hedge.
                    source.extend_avoidance(now + HOLDER_AVOIDANCE_SECONDS)

    def _record_replica_failure(self, attempt: Attempt, outcome: Outcome, name: str, now: float) -> None:
        transfer, source = attempt.transfer, attempt.route.source
        transfer.errors[name] = str(outcome.error)
        transfer.has_transient_error |= outcome.is_transient
        transfer.origin.refresh_map()
        if outcome.is_transient:
            source.record_failure(now)
        elif outcome.status == 200:
            self._report_corruption(transfer, source.address)

    def _report_corruption(self, transfer: Transfer, address: str) -> None:
        origin = transfer.origin
        self.corruption_reporter.report_chunk(address, origin.dataset_id, transfer.chunk, origin.capability)

    def _record_cache_outcome(self, attempt: Attempt, outcome: Outcome, now: float) -> None:
        if attempt.route.is_cached:
            self.sharing.bytes_from_caches += outcome.delivered_bytes
        elif outcome.delivered_bytes:
            self.tier.record_delivery(attempt.block_count)
            self.connector.record_forwarding(attempt.transfer, attempt.route.replica_index or 0, now)
        if outcome.error is None:
            attempt.route.source.failure_count = 0
            return
        transfer = attempt.transfer
        transfer.origin.refresh_map()
        if outcome.status == 200 and not outcome.is_transient:
            # A forwarding node verifies nothing, and may have used any replica. Each hashes its own file.
            for node in transfer.origin.cluster_map.get_read_nodes(transfer.chunk.digest):
                self._report_corruption(transfer, node.address)
        if outcome.status == BAD_GATEWAY_STATUS:
            transfer.may_use_caches = False
        else:
            attempt.route.source.record_failure(now)

    def _record_holder_outcome(self, source: Source, outcome: Outcome, now: float) -> None:
        has_failed = outcome.error is not None and outcome.status not in (404, 503, TOO_EARLY_STATUS)
        if not source.fingerprint:
            self.sharing.bytes_from_caches += outcome.delivered_bytes
            if outcome.error is None:
                source.failure_count = 0
            elif has_failed and outcome.is_transient:  # A cache's corrupt bytes are its replica's fault.
                source.record_failure(now)
            return
        self.sharing.bytes_from_peers += outcome.delivered_bytes
        if outcome.status:
            self.sharing.record_peer_answer()
        elif source.avoid_until <= now:
            self.sharing.record_unreachable_peer(now)
        if has_failed:
            is_corrupt = outcome.status == 200 and not outcome.is_transient
            source.extend_avoidance(math.inf if is_corrupt else now + HOLDER_AVOIDANCE_SECONDS)

    def _end_round(self, transfer: Transfer) -> None:
        now = time.monotonic()
        # A standalone mount has no exit status to fail with, so it has no stall timeout and waits.
        is_grace_over = (
            now - transfer.start_time > FINAL_ERROR_GRACE_SECONDS and self._stall_timeout < math.inf
        )
        # A revocation is permanent and applies to every node. An expiry may be one node's wrong clock.
        is_revoked = f"status 401: {REVOKED_TOKEN_MESSAGE}" in transfer.errors.values()
        if not transfer.is_awaited:
            self.end_transfer(transfer)
        elif (is_revoked or not transfer.has_transient_error) and is_grace_over and self._may_fail():
            self._report_stall(transfer, is_final=True)
            self.end_transfer(transfer)
        else:
            self._retry_times[transfer] = now + draw_backoff_seconds(0.05, transfer.round_count)
            transfer.round_count += 1

    def _may_fail(self) -> bool:
        if self._stall_timeout < math.inf and self.must_wait():
            self._stall_timeout = math.inf
        return self._stall_timeout < math.inf

    def _report_stall(self, transfer: Transfer, is_final: bool) -> None:
        self.on_stall()
        if transfer.is_awaited:
            transfer.receiver.report_stall(transfer.errors, is_final)

    def end_transfer(self, transfer: Transfer) -> None:
        """Abandon the missing blocks. No request for them is sent afterwards."""
        self._transfers.pop(transfer, None)
        self._retry_times.pop(transfer, None)
        if indexes := transfer.missing_indexes:
            transfer.missing_indexes = range(0)
            abandon_blocks = functools.partial(transfer.receiver.abandon_blocks, indexes)
            if transfer.destination is None:
                abandon_blocks()
            else:  # The slots stay reserved while a response could write to them.
                transfer.destination.cancel(abandon_blocks)
        self.sharing.record_transfer_end()

    def _schedule_check(self, now: float) -> None:
        self._check_time = now + CHECK_INTERVAL_SECONDS
        self._loop.call_later(CHECK_INTERVAL_SECONDS, self._check_transfers)

    def _check_transfers(self) -> None:
        now = time.monotonic()
        # While this process waited for a CPU, responses may have arrived that it has not read.
        lag_seconds = max(now - (self._check_time or now), 0)
        if lag_seconds > MIN_SUSPENSION_SECONDS:
            self.extend_stall_timeouts(lag_seconds)
        silent_sources = set()
        data_times: dict[Source, float] = {}
        for source, silence, data_time, close_connection in self._list_silences():
            data_times[source] = data_time
            is_holder = bool(source.fingerprint) or self.tier.is_cache(source.address)
            silence_limit = self._hedging.get_silence_limit(is_holder) + lag_seconds
            if source.fingerprint:
                if silence > silence_limit:
                    close_connection("timed out")
            elif silence > CONNECTION_TIMEOUT_SECONDS + 4 * silence_limit:
                close_connection("timed out")
            elif silence > silence_limit:
                silent_sources.add(source)
                source.record_failure(now)
        awaited: list[Transfer] = []
        others: list[Transfer] = []
        for transfer in self._transfers:
            if transfer.is_awaited:
                awaited.append(transfer)
            elif silent_sources or not transfer.is_first_attempt:
                others.append(transfer)
        for transfer in awaited + others:
            transfer.record_progress(data_times, now, CHECK_INTERVAL_SECONDS)
            self._check_transfer(transfer, now, lag_seconds, silent_sources)
        self._check_time = None
        if self._transfers:
            self._schedule_check(now)  # A suspension during this check counts as the next one's lag.

    def _list_silences(self) -> list[tuple[Source, float, float, Callable[[str], None]]]:
        silences: list[tuple[Source, float, float, Callable[[str], None]]] = [
            (source, seconds, connection.last_data_time, connection.close)
            for source, connection, seconds in self._sources.list_silences()
        ]
        for address, fingerprint, seconds, data_time, close in (
            self._processes.take_silences() if self._processes else ()
        ):
            silences.append((self._sources.get_source(address, fingerprint), seconds, data_time, close))
        return silences

    def extend_stall_timeouts(self, suspended_seconds: float) -> None:
        """A job that was suspended could not ask any node meanwhile."""
        for transfer in self._transfers:
            if transfer.awaited_since is not None:
                transfer.awaited_since += suspended_seconds

    def _check_transfer(
        self, transfer: Transfer, now: float, lag_seconds: float, silent: set[Source]
    ) -> None:
        is_awaited = transfer.is_awaited
        if is_awaited:
            transfer.is_demand = True
            transfer.awaited_since = transfer.awaited_since or now
            timeout = self._stall_timeout
            if now >= transfer.interrupt_time:
                timeout = min(timeout, STALL_NOTICE_SECONDS)
            is_final = now - transfer.awaited_since > timeout and (
                now >= transfer.interrupt_time or self._may_fail()
            )
            if is_final or now - transfer.awaited_since > STALL_NOTICE_SECONDS:
                self._report_stall(transfer, is_final)
            if is_final:
                self.end_transfer(transfer)
                return
            # However slow or costly hedging is, a run does not fail before every replica has been asked.
            is_expiring = now - transfer.awaited_since > timeout / 2
            transfer.may_use_caches &= not is_expiring
            if is_expiring and not transfer.round_count and self._start_attempt(transfer):
                return
        block_count = len(transfer.missing_indexes)
        if transfer in self._retry_times:
            if self._retry_times[transfer] <= now and self._hedging.admit_retry(block_count, now):
                del self._retry_times[transfer]
                transfer.tried_sources.clear()
                transfer.holders, transfer.may_use_caches = [], False
                transfer.has_transient_error = False
                self._start_attempt(transfer)
            return
        is_holder = bool(transfer.holders) or any(
            self.tier.is_cache(item.address) for item in transfer.active_sources
        )
        hedge_delay = self._hedging.get_hedge_delay(is_holder) + 2 * lag_seconds
        late_seconds = min(hedge_delay, transfer.early_hedge_delay + 2 * lag_seconds)
        is_late = is_awaited and now - transfer.last_send_time > late_seconds
        is_abandoned = all(
            source in silent or (source.fingerprint and source.avoid_until > now)
            for source in transfer.active_sources
        )
        if not (block_count and (is_late or is_abandoned)):
            return
        if (
            self._choose_route(transfer, now) is None
            and now - transfer.last_send_time > MAX_BACKOFF_SECONDS / 2
        ):
            # A silent node must not keep the round open while the other one has recovered.
            transfer.tried_sources &= transfer.active_sources
        if (route := self._choose_route(transfer, now)) is None:
            return
        if transfer.holders and not (route.source.is_warm or route.source.fingerprint):
            block_count += COLD_CONNECTION_BLOCKS  # A herd's handshakes would overload the nodes further.
        is_overdue = is_abandoned or now - transfer.last_send_time > 4 * hedge_delay
        if route.replica_name and not (route.source.is_warm or is_overdue or self.tier.may_connect_directly):
            return
        if (self._hedging.admit_retry if is_abandoned else self._hedging.admit_hedge)(block_count, now):
            self._start_attempt(transfer)
