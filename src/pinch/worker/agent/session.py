"""One version that the run has opened: its authority, manifest, limit, traces and predictors."""

import asyncio
import contextlib
import functools
import random
import time
from collections import deque
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, cast

from pinch.common.errors import FormatError, PinchError
from pinch.common.system.notices import print_notice
from pinch.common.transport.connection import Connection
from pinch.model.digest import BLOCKS_PER_CHUNK
from pinch.model.manifest import File, Manifest, PageMissingError
from pinch.model.placement import ClusterMap
from pinch.model.protocol import Admission, TraceSummary
from pinch.policy.predictors.traces import TraceLibrary
from pinch.policy.scheduler.budget import Budget
from pinch.policy.scheduler.limit import FetchLimit, resolve_max_fetch
from pinch.policy.scheduler.link import LinkEstimate
from pinch.policy.scheduler.scheduler import Scheduler
from pinch.worker.agent.metadata_client import MetadataClient
from pinch.worker.agent.page_cache import PageCache
from pinch.worker.agent.pages import PageStore
from pinch.worker.agent.record import RunRecord
from pinch.worker.agent.registration import Registration, describe_deletion
from pinch.worker.agent.trace_exchange import TraceExchange
from pinch.worker.agent.warmup import ConnectionWarmer
from pinch.worker.fetch.fetcher import Fetcher
from pinch.worker.ipc.settings import AgentSettings

if TYPE_CHECKING:
    from pinch.policy.predictors.ensemble import Ensemble

FILE_CACHE_SIZE = 256
FILE_ENTRY_BYTES = 600
SESSION_BYTES = 192 << 10  # Its tasks, its cluster map and its empty tables.
DIRECTORY_CACHE_SIZE = 64
MAP_REFRESH_SECONDS = 2
MAP_POLL_SECONDS = 60
MAP_TIMEOUT_SECONDS = 4
CACHE_POLL_SECONDS = 10
LOAD_POLL_SECONDS = 0.1
STUDY_START_SECONDS = 10  # After that long, the load of the nodes shows what a burst of admissions adds.


@dataclass
class Services:
    """The parts of the agent that all sessions share."""

    settings: AgentSettings
    budget: Budget
    scheduler: Scheduler
    fetcher: Fetcher
    metadata: MetadataClient
    record: RunRecord
    schedule_step: Callable[[], None]
    start_task: Callable[[Coroutine[None, None, None]], asyncio.Task[None]]
    trace_libraries: list[TraceLibrary] = field(default_factory=list)

    @functools.cached_property
    def page_cache(self) -> PageCache:
        return PageCache(self.budget.page_bytes)

    def start_prediction_task(self, coroutine: Coroutine[None, None, None]) -> asyncio.Task[None]:
        """Like `start_task`, but an exception is only reported."""

        async def run_guarded() -> None:
            with self.record.prediction_guard:
                await coroutine

        task = self.start_task(run_guarded())
        task.add_done_callback(lambda _: coroutine.close())  # The task may be cancelled before its start.
        return task


async def follow_load(link: LinkEstimate, get_load: Callable[[], float]) -> None:
    """Renew the price of speculative bytes for the rest of the run (journal/rent-or-buy.md)."""
    quiet_time = time.monotonic() + STUDY_START_SECONDS
    while True:
        await asyncio.sleep(LOAD_POLL_SECONDS)
        link.node_load = get_load()
        link.is_cluster_quiet |= time.monotonic() >= quiet_time


class Session:
    def __init__(self, services: Services, admission: Admission, run_id: str, file_id_base: int) -> None:
        settings = services.settings
        self.version = admission.version
        self.dataset_id = self.version.dataset_id
        self.registration = Registration(
            services.metadata, settings.config.token, self.version, run_id, admission.capability
        )
        self.keeps_registration = False  # Another process ends it.
        self.cluster_map = admission.cluster_map
        self.file_id_base = file_id_base
        max_fetch_bytes = resolve_max_fetch(
            settings.max_fetch, self.version.size, services.budget.total_bytes
        )
        self.limit = FetchLimit(max_fetch_bytes, settings.earlier_read_bytes)
        self.last_read_time = 0.0
        self._services = services
        self._trace_upload: asyncio.Task[None] | None = None
        self._renewals: asyncio.Task[None] | None = None
        self._next_refresh_time = 0.0
        self.warmer: ConnectionWarmer | None = None
        self.pages = PageStore(
            admission,
            self,
            services.fetcher,
            services.record,
            services.metadata.addresses,
            services.page_cache,
            services.schedule_step,
            self.limit.fetched_blocks,
            lambda: self.limit.max_bytes,
        )
        self.manifest = Manifest(self.version.root, self.pages.get_page)
        self.get_file = functools.lru_cache(FILE_CACHE_SIZE)(self._get_file)
        self._loaded_directories: deque[bytes] = deque(maxlen=DIRECTORY_CACHE_SIZE)
        self.traces = TraceExchange(self, services, run_id, admission.is_burst)

    @functools.cached_property
    def predictors(self) -> "Ensemble":
        """The analysis starts without waiting for these imports."""
        from pinch.policy.predictors.ensemble import PREDICTOR_NAMES, Ensemble

        services = self._services
        names = PREDICTOR_NAMES if services.settings.is_prefetch_enabled else ()
        return Ensemble(self.manifest, self.traces.library, services.scheduler, self.file_id_base, names)

    @property
    def capability(self) -> str:
        return self.registration.capability

    def count_retained_bytes(self) -> int:
        """Estimate what `release_caches` cannot free."""
        block_set_bytes = self.limit.read_blocks.memory_bytes + self.limit.fetched_blocks.memory_bytes
        return SESSION_BYTES + self.version.root.chunk.size + block_set_bytes

    def count_cached_bytes(self) -> int:
        """Estimate what `release_caches` frees."""
        entry_bytes = FILE_ENTRY_BYTES * self.get_file.cache_info().currsize
        return entry_bytes + self.pages.memory_bytes + self.traces.memory_bytes + self.predictors.memory_bytes

    def release_caches(self) -> None:
        self.get_file.cache_clear()
        self.pages.release_root_page()
        self.traces.release_segments()
        self.predictors.forget_reads()

    def start(self, admission: Admission, connections: list[Connection], has_shared_cache: bool) -> None:
        services = self._services
        self._renewals = services.start_task(
            self.registration.renew_forever(lambda: print_notice(describe_deletion(self.version)))
        )
        services.record.stall_callbacks.append(self.registration.request_renewal)
        services.start_task(self._follow_map())
        if services.fetcher.site:
            services.start_task(self._follow_cache_nodes())
        link = services.scheduler.link
        link.min_round_trip_seconds = (
            services.metadata.get_round_trip_seconds() or link.min_round_trip_seconds
        )
        link.is_cluster_quiet = admission.is_quiet
        if not self.file_id_base:
            services.start_task(follow_load(link, services.fetcher.router.get_load))
        services.fetcher.connector.on_padding = services.record.record_padding
        if not services.settings.is_prefetch_enabled:
            return
        self.pages.start_prefetch()
        if link.spare_blocks >= BLOCKS_PER_CHUNK:  # Most analyses start with a small file.
            self.pages.preload_inline_data()
        # A run without a query reads one file. In a burst, padding would delay the other runs' reads.
        if (query := services.settings.trace_query) and not admission.is_burst:
            self.warmer = ConnectionWarmer(
                connections, self, services.record, self.version.size, services.start_task, admission.is_quiet
            )
            is_rerun = any(trace.query.command_key == query.command_key for trace in admission.traces)
            if not (is_rerun and has_shared_cache):  # Such a rerun may need no fetch.
                self.warmer.open_windows()

    def follow_traces(self, traces: list[TraceSummary]) -> None:
        settings = self._services.settings
        if not settings.is_prefetch_enabled:
            return
        self.traces.library.add_summaries(traces)
        self.traces.start_live_exchange()
        if (query := settings.trace_query) and (
            best := next(iter(self.traces.library.summaries.values()), None)
        ):
            # An edited script with the same arguments is not another shard of a study.
            is_same_program = best.query.program_key == query.program_key
            self.predictors.start_trace(
                best, is_same_program and best.query.argument_keys == query.argument_keys
            )

    def refresh_map(self) -> None:
        if time.monotonic() >= self._next_refresh_time:
            self._next_refresh_time = time.monotonic() + MAP_REFRESH_SECONDS * random.uniform(0.5, 1)
            self._services.start_task(self._fetch_map())

    async def store_trace(self, is_complete: bool) -> None:
        """Only the first call has an effect."""
        if self._trace_upload is None:
            upload = self.traces.upload_last_segment(is_complete)
            self._trace_upload = self._services.start_prediction_task(upload)
        await self._trace_upload

    async def close(self, is_complete: bool) -> None:
        if self._renewals is not None:
            self._renewals.cancel()
        await asyncio.gather(
            self.store_trace(is_complete),
            *([] if self.keeps_registration else [self.registration.end()]),
        )

    def _get_file(self, ordinal: int) -> File:
        file = self.manifest.get_file(ordinal)
        if file is None:
            raise FormatError(f"{self.version.label} has no file with ordinal {ordinal}")
        directory = file.path
        while self._services.settings.is_prefetch_enabled and (directory := directory.rpartition(b"/")[0]):
            if directory in self._loaded_directories:
                break
            self._load_directory_pages(directory)
        return file

    def _load_directory_pages(self, path: bytes) -> None:
        """The mount looks up each directory of a path, whose entry is in another page than the file's."""
        self._loaded_directories.append(path)
        with contextlib.suppress(PageMissingError):
            self.manifest.find_file(path)

    async def _fetch_map(self) -> None:
        """Ask the metadata replicas, and then some storage nodes, so that a running job needs no replica."""
        nodes = self.cluster_map.nodes
        storage = self._services.metadata.with_addresses(
            [node.address for node in random.sample(nodes, min(len(nodes), 3))]
        )
        with contextlib.closing(storage):
            for client in (self._services.metadata, storage):
                with contextlib.suppress(PinchError):
                    target = f"/v1/map?epoch={self.cluster_map.epoch}"
                    reply_type = cast(type[ClusterMap | None], ClusterMap | None)
                    cluster_map = await client.call(
                        "GET", target, self.capability, None, reply_type, MAP_TIMEOUT_SECONDS
                    )
                    if cluster_map is not None and cluster_map.epoch >= self.cluster_map.epoch:
                        self.cluster_map = cluster_map
                    return

    async def _follow_cache_nodes(self) -> None:
        fetcher = self._services.fetcher
        if not fetcher.tier.site_addresses:
            print_notice(
                f"PINCH_SITE is {fetcher.site!r}, which has no live cache node: reading from storage"
            )
        while True:
            await asyncio.sleep(CACHE_POLL_SECONDS * random.uniform(0.5, 1.5))
            with contextlib.suppress(PinchError):
                fetcher.set_cache_nodes(
                    await self._services.metadata.call(
                        "GET", "/v1/caches", self.capability, None, dict[str, list[str]], MAP_TIMEOUT_SECONDS
                    )
                )

    async def _follow_map(self) -> None:
        """No error announces a node that has joined or returned."""
        while True:
            await asyncio.sleep(MAP_POLL_SECONDS * random.uniform(0.5, 1.5))
            self.refresh_map()
