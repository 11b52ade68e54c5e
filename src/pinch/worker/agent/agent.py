"""The agent: one run's opened versions, cache and record, and the dispatch of its readers' requests."""

import asyncio
import contextlib
import functools
import socket
import time
from collections.abc import Coroutine
from typing import TYPE_CHECKING

from pinch.common.errors import AdmissionError, NotFoundError, PinchError
from pinch.common.system.memory_headroom import HeadroomGauge
from pinch.model.access import MAX_OPEN_VERSION_COUNT, ORDINAL_BITS, ORDINAL_MASK
from pinch.model.digest import BLOCK_BYTES
from pinch.model.manifest import PageMissingError
from pinch.model.names import is_immutable_version, parse_reference
from pinch.model.protocol import TraceSummary
from pinch.policy.scheduler.budget import Budget
from pinch.policy.scheduler.limit import UNLIMITED_BYTES, resolve_max_fetch
from pinch.policy.scheduler.memory_pressure import reserve_process_memory
from pinch.policy.scheduler.scheduler import Scheduler
from pinch.worker.agent.admission import AdmissionClient
from pinch.worker.agent.disk import DiskTier
from pinch.worker.agent.disk_copier import DISK_TIMEOUT_SECONDS
from pinch.worker.agent.driver import Driver
from pinch.worker.agent.earlier_runs import SCAN_TIMEOUT_SECONDS, check_earlier_runs, list_exceeding_traces
from pinch.worker.agent.forecasts import Forecasts
from pinch.worker.agent.guarded_arena import GuardedArena
from pinch.worker.agent.limit_stalls import LimitStalls
from pinch.worker.agent.lookahead_access import LookaheadAccess
from pinch.worker.agent.memory_monitor import MemoryMonitor
from pinch.worker.agent.metadata_client import FINAL_TIMEOUT_SECONDS
from pinch.worker.agent.page_requests import PageRequests
from pinch.worker.agent.reads import MAX_ACTIVE_POLL_SECONDS, MIN_POLL_SECONDS, ReadTracker
from pinch.worker.agent.record import RunRecord
from pinch.worker.agent.report import create_report
from pinch.worker.agent.scratch_file import ScratchFile
from pinch.worker.agent.script_report import ScriptReporter
from pinch.worker.agent.server import Reader, ReaderServer
from pinch.worker.agent.session import Services, Session
from pinch.worker.agent.session_memory import CHECK_SECONDS, check_session_memory, limit_session_memory
from pinch.worker.agent.staged_imports import PREDICTION_MODULES, import_modules
from pinch.worker.agent.suspension import SuspensionMeter
from pinch.worker.agent.traffic_notice import TrafficNotice
from pinch.worker.fetch.fetcher import Fetcher
from pinch.worker.fetch.pool import ProcessPool
from pinch.worker.ipc import messages
from pinch.worker.ipc.enclosing_run import create_version_error
from pinch.worker.ipc.launch import Script
from pinch.worker.ipc.messages import Done, Failure, Request, RunEndedError
from pinch.worker.ipc.settings import AgentSettings
from pinch.worker.ipc.standing_workers import has_waiting_worker

if TYPE_CHECKING:
    from pinch.worker.agent.inference import InferenceHost
    from pinch.worker.shared_agent.cache import Lease

MAX_POLL_SECONDS = 0.05
INTERRUPT_GRACE_SECONDS = 1
DISCARD_BATCH_SLOTS = 64
OBSERVED_REQUESTS = (messages.Read, messages.InlineRead, messages.Hint, messages.PathHint)  # By predictors.


async def wait_for_disk(operation: Coroutine[None, None, None]) -> None:
    """A hung scratch disk must not hold back the run's final record."""
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(operation, DISK_TIMEOUT_SECONDS)


class Agent:
    def __init__(
        self,
        settings: AgentSettings,
        budget: Budget,
        scratch_file: ScratchFile | None,
        listener: socket.socket,
        admissions: AdmissionClient,
        lease: "Lease | None",
        memory_descriptor: int | None,
        script: Script | None = None,
    ) -> None:
        self._script_reporter = None if script is None else ScriptReporter(script)
        self._loop = asyncio.get_running_loop()
        self._tasks: set[asyncio.Task[None]] = set()
        self._sessions: list[Session] = []
        self._unpredicted_sessions: list[tuple[Session, list[TraceSummary]]] = []
        self._inference_hosts: list[InferenceHost] = []
        self._open_lock = asyncio.Lock()
        self._pinned_references: dict[tuple[str, str], Session] = {}
        self._is_step_scheduled = False
        self._is_finished = False
        self._keeping_readers: dict[Reader, asyncio.Event] = {}  # Set when that reader has closed.
        self._poll_seconds = MIN_POLL_SECONDS
        self._admissions = admissions
        if lease is not None:  # The shared store holds what the processes displace.
            budget = reserve_process_memory(budget, HeadroomGauge().limit_bytes)._replace(disk_slot_count=0)
        self._scratch_file = scratch_file
        self._arena = GuardedArena(budget.memory_slot_count)
        scheduler = Scheduler(budget)
        self._memory = MemoryMonitor(budget, scheduler, self._arena, self._schedule_step)
        self._fetch_processes = ProcessPool(
            settings.config.ca_certificate,
            self._arena.memory,
            settings.stall_timeout,
            self._memory.pressure,
        )
        self._memory.shortage_callbacks.append(self._fetch_processes.release_memory)
        disk = None
        if scratch_file is not None:
            disk = DiskTier(scratch_file, budget.disk_slot_count, self._arena, scheduler, self._schedule_step)
        self._services = Services(
            settings,
            budget,
            scheduler,
            Fetcher(
                admissions.tls_context,
                settings.stall_timeout,
                budget.memory_slot_count,
                scheduler.record_transfer,
                self._fetch_processes,
            ),
            admissions.metadata,
            RunRecord(self._announce_failure),
            self._schedule_step,
            self._start_task,
        )
        self._lookahead = LookaheadAccess(settings.memory_scope, listener, memory_descriptor)
        self._suspension = SuspensionMeter(self._lookahead.owner_pid)
        address = listener.getsockname()[1:].decode()
        self._shared_cache = None if lease is None else lease.create_cache(self._arena, self._services)
        self._driver = Driver(self._services, self._sessions, self._arena, disk, self._shared_cache)
        self._stalls = LimitStalls(self._services, f"pinch limit {address} 100%")
        must_wait = functools.partial(has_waiting_worker, self._lookahead.owner_pid)
        self._stalls.must_wait = self._services.fetcher.must_wait = must_wait
        self._reads = ReadTracker(self._services, self._sessions, self._driver, self._stalls)
        self._page_requests = PageRequests(self._services.record, self._sessions, self._stalls)
        self._forecasts = Forecasts(scheduler, self._memory, self._arena.slot_count, budget.disk_slot_count)
        self._traffic_notice = TrafficNotice(self._services, self._sessions)
        self._fetch_processes.get_stall_seconds = self._services.record.stall_meter.get_total_seconds
        self._services.fetcher.on_stall = self._reads.decline_readaheads
        self._server = ReaderServer(
            listener,
            budget,
            self._arena.descriptors,
            disk.reader_descriptors if disk else [],
            self._handle_request,
            self._remove_reader,
        )
        self._poll_logs()

    def create_report(self, exit_status: int) -> messages.Report:
        self._consume_logs()
        cpu_seconds = {
            "agent": time.process_time(),
            "prediction": sum(host.get_cpu_seconds() for host in self._inference_hosts),
            "fetch": self._fetch_processes.get_cpu_seconds(),
        }
        return create_report(
            self._services,
            self._sessions,
            self._reads.timeline,
            self._lookahead.state,
            cpu_seconds,
            exit_status,
        )

    def report_script(self, exit_status: int | None) -> None:
        if self._script_reporter is not None:
            self._script_reporter.write_report(self.create_report(exit_status or 0), exit_status)

    async def wait_for_programs(self) -> None:
        """Return once no reader that has sent KeepRun is connected."""
        while self._keeping_readers:
            await next(iter(self._keeping_readers.values())).wait()

    async def close(self, exit_status: int) -> None:
        """Store the traces, end the registrations and free the cache, once."""
        if not self._is_finished:
            self._is_finished = True
            is_complete = exit_status == 0 and self._services.record.failure is None
            self._services.record.fail(RunEndedError("the run has ended, so no more data can be read"))
            # An admission in flight registers the run, and only its session can end that registration.
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(FINAL_TIMEOUT_SECONDS), self._open_lock:
                    pass
            for host in self._inference_hosts:
                host.stop_process()
            file = self._scratch_file
            # The process's exit would free the cache too, but only after the cluster has answered.
            await asyncio.gather(
                *(session.close(is_complete) for session in self._sessions),
                self._free_memory_tier(),
                self._fetch_processes.close(),
                self._services.fetcher.corruption_reporter.wait_for_reports(),
                *([wait_for_disk(asyncio.to_thread(file.discard_content))] if file else []),
            )

    async def _free_memory_tier(self) -> None:
        if self._shared_cache is not None:
            await wait_for_disk(self._shared_cache.flush_writes())
        services = self._services
        slots = range(min(services.budget.memory_slot_count, services.scheduler.cache.peak_slot_count))
        for start in slots[::DISCARD_BATCH_SLOTS]:
            await asyncio.sleep(0)
            self._arena.discard_slots(slots[start : start + DISCARD_BATCH_SLOTS])

    def _start_task(self, coroutine: Coroutine[None, None, None]) -> asyncio.Task[None]:
        task = self._loop.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._end_task)
        return task

    def _end_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.remove(task)
        if not task.cancelled():
            task.result()  # An unexpected exception reaches the loop's handler, which ends the agent.

    def _schedule_step(self) -> None:
        if not self._is_step_scheduled:
            self._is_step_scheduled = True
            self._loop.call_soon(self._step)

    def _step(self) -> None:
        self._is_step_scheduled = False
        self._memory.check_refetches()
        self._driver.step(self._reads.reply)

    def _consume_logs(self) -> bool:
        records = self._server.consume_records()
        if records:
            self._reads.add_hits(records)
            self._schedule_step()
        return bool(records)

    def _poll_logs(self) -> None:
        is_active = self._consume_logs()
        if suspended_seconds := self._suspension.take_suspended_seconds():
            self._stalls.extend_deadlines(suspended_seconds)
            self._services.fetcher.extend_stall_timeouts(suspended_seconds)
        self._reads.check_misses()
        self._page_requests.retry_blocked_requests()
        self._traffic_notice.check_traffic()
        # Slow down gradually, so that a reader with pauses is still followed closely.
        self._poll_seconds = (
            self._reads.choose_poll_seconds()
            if is_active
            else min(self._poll_seconds * 1.02, MAX_POLL_SECONDS)
        )
        self._poll_timer = self._loop.call_later(self._poll_seconds, self._poll_logs)

    def _limit_session_memory(self) -> None:
        with self._services.record.prediction_guard:
            memory, budget = self._memory, self._services.budget
            memory.set_session_bytes(limit_session_memory(self._sessions, budget, memory.has_refetches))
        self._loop.call_later(CHECK_SECONDS, self._limit_session_memory)

    def _announce_failure(self, error: PinchError) -> None:
        self._arena.failure_flag[0] = 1
        self._reads.fail_misses(Failure.from_error(error))
        self._page_requests.fail_requests(Failure.from_error(error))

    def _remove_reader(self, reader: Reader) -> None:
        self._consume_logs()
        self._reads.release_reader(reader)
        self._page_requests.release_reader(reader)
        if closed_event := self._keeping_readers.pop(reader, None):
            closed_event.set()
        self._schedule_step()

    def _handle_request(self, reader: Reader, request_id: int, request: Request) -> None:
        if self._unpredicted_sessions and isinstance(request, OBSERVED_REQUESTS):
            self._start_prediction()
        if not isinstance(request, messages.Release):  # Its order among the hits does not matter.
            self._consume_logs()
        if (
            isinstance(request, messages.Demand)
            and self._poll_timer.when() > self._loop.time() + MAX_ACTIVE_POLL_SECONDS
        ):
            self._poll_timer.cancel()
            self._poll_timer = self._loop.call_later(MIN_POLL_SECONDS, self._poll_logs)
        self._poll_seconds = MIN_POLL_SECONDS
        match request:
            case messages.Demand():
                self._reads.add_miss(reader, request_id, request)
                self._lookahead.add_miss(request.stream, reader.pid, request.time)
            case messages.Release():
                self._reads.release_miss(reader, request_id)
            case messages.Read():
                self._reads.add_hits(
                    [(request.time, request.file_id, request.offset, request.length, request.stream)]
                )
            case messages.InlineRead():
                self._observe_inline_read(request)
            case messages.GetPage():
                self._page_requests.add_request(reader, request_id, request)
            case messages.GetForecast():
                forecast = self._forecasts.create_forecast(reader, request.stream, request.requested_bytes)
                reader.send(request_id, forecast)
            case messages.Hint() | messages.PathHint():
                with self._services.record.prediction_guard:
                    self._add_hints(request)
            case messages.Interrupt():
                self._services.fetcher.expire_awaited_transfers(INTERRUPT_GRACE_SECONDS)
                self._stalls.expire_requests()
            case messages.KeepRun() if not self._is_finished:
                self._keeping_readers.setdefault(reader, asyncio.Event())
                reader.send(request_id, Done())
            case _:
                self._start_task(self._answer_request(reader, request_id, request))
        self._schedule_step()

    def _observe_inline_read(self, read: messages.InlineRead) -> None:
        self._services.record.read_count += 1
        self._services.record.bytes_read += read.length
        session = self._sessions[read.file_id >> ORDINAL_BITS]
        session.pages.preload_inline_data()
        if read.offset == 0:
            with self._services.record.prediction_guard, contextlib.suppress(PageMissingError):
                session.predictors.index.observe_inline_file(session.get_file(read.file_id & ORDINAL_MASK))

    def _add_hints(self, hint: messages.Hint | messages.PathHint) -> None:
        if isinstance(hint, messages.PathHint):
            if self._services.settings.is_prefetch_enabled:
                self._sessions[hint.file_id_base >> ORDINAL_BITS].predictors.hints.add_hints(hint.ranges)
            return
        predictor = self._sessions[hint.extents[0][0] >> ORDINAL_BITS].predictors.hints
        hints = [(file_id & ORDINAL_MASK, offset, length) for file_id, offset, length in hint.extents]
        if hint.is_certain:
            predictor.add_read(hints)
        elif self._services.settings.is_prefetch_enabled:
            predictor.add_hints(hints)

    async def _answer_request(self, reader: Reader, request_id: int, request: Request) -> None:
        services = self._services
        reply: messages.Reply = Done()
        try:
            if isinstance(request, messages.Finish):
                reply = messages.Finished(self.create_report(request.exit_status))
                await self.close(request.exit_status)
            elif isinstance(request, messages.ReportFailure):
                if isinstance(services.record.failure, RunEndedError):
                    raise services.record.failure
                services.record.fail(request.failure.create_error())
            elif isinstance(request, messages.ReportScript):
                if request.failure is not None:
                    services.record.fail(request.failure.create_error())
                self.report_script(request.exit_status)
                is_complete = not request.exit_status and services.record.failure is None
                await asyncio.gather(*(session.store_trace(is_complete) for session in self._sessions))
            elif isinstance(request, messages.KeepRegistration):
                for session in self._sessions:
                    session.keeps_registration |= session.registration.run_id == request.run_id
            elif isinstance(request, messages.ListVersions):
                reply = messages.VersionList([session.version.label for session in self._sessions])
            elif services.record.failure is not None:
                raise services.record.failure
            elif isinstance(request, messages.OpenVersion):
                if request.ca_certificate not in (None, services.settings.config.ca_certificate):
                    raise NotFoundError(f"{request.reference} is in another cluster than this run")
                async with self._open_lock:
                    session = await self._open_version(*parse_reference(request.reference))
                services.record.has_unlogged_reads |= request.has_unlogged_reads
                reply = messages.OpenedVersion(
                    session.file_id_base,
                    session.version,
                    session.registration.run_id,
                    min(session.limit.max_bytes, UNLIMITED_BYTES),
                    services.settings.path_log,
                )
            elif isinstance(request, messages.AddReadBlocks):
                for session in self._sessions[:1]:
                    session.limit.merge_counted(request.masks, request.page_ids)
            elif isinstance(request, messages.SetLimit):
                for session in self._sessions:
                    session.limit.max_bytes = resolve_max_fetch(request.max_fetch, session.version.size, 0)
        except PinchError as error:
            reply = Failure.from_error(error)
            reply.is_run_end = isinstance(error, RunEndedError)
        reader.send(request_id, reply)

    async def _open_version(self, name: str, version: str) -> Session:
        if session := self._pinned_references.get((name, version)):
            return session
        services = self._services
        pinned = self._pinned_references.get((name, ""))
        if pinned is not None and version == pinned.version.manifest_digest:
            return pinned
        if pinned is not None and is_immutable_version(version):
            raise create_version_error(pinned.version.label, f"{name}@{version}")
        if len(self._sessions) == MAX_OPEN_VERSION_COUNT:
            raise AdmissionError(
                f"a run can open at most {MAX_OPEN_VERSION_COUNT} datasets: split it into several"
            )
        admission, run_id = await self._admissions.get_admission(name, version)
        end_run = functools.partial(
            services.metadata.end_run, admission.version.dataset_id, run_id, admission.capability
        )
        if pinned is not None:
            await end_run()
            if admission.version != pinned.version:
                raise create_version_error(pinned.version.label, f"{name}@{version}")
            self._pinned_references[name, version] = pinned
            return pinned
        try:
            session = Session(services, admission, run_id, len(self._sessions) << ORDINAL_BITS)
            spare_slot_count = services.budget.memory_slot_count - services.scheduler.min_slot_count
            check_session_memory([*self._sessions, session], spare_slot_count * BLOCK_BYTES)
            query, inputs = services.settings.trace_query, services.settings.inputs
            comparison = (admission.traces, query, inputs, session.version.number, session.limit.max_bytes)
            if list_exceeding_traces(*comparison):
                # The scan may enter this run's mount, which needs the event loop. A slow one admits the run.
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(SCAN_TIMEOUT_SECONDS):
                        await asyncio.to_thread(check_earlier_runs, *comparison)
        except PinchError:
            await end_run()
            raise
        self._sessions.append(session)
        self._services.scheduler.limits.append(session.limit)
        if len(self._sessions) == 2:
            self._loop.call_later(CHECK_SECONDS, self._limit_session_memory)
        for alias in (version, "", str(session.version.number)):
            self._pinned_references[name, alias] = session
        services.fetcher.set_cache_nodes(admission.cache_addresses)
        services.fetcher.tier.round_trip_seconds = services.metadata.get_round_trip_seconds()
        connections = services.fetcher.open_connections(
            session.cluster_map, self._admissions.take_node_connections()
        )
        session.start(admission, connections, self._shared_cache is not None)
        self._unpredicted_sessions.append((session, admission.traces))
        self._start_task(self._import_predictors())
        return session

    async def _import_predictors(self) -> None:
        """These imports overlap the nodes' handshakes, and the slow start of the pages and the padding."""
        with self._services.record.prediction_guard:
            await import_modules(PREDICTION_MODULES)
        self._start_prediction()

    def _start_prediction(self) -> None:
        """Call this before the predictors observe a read."""
        while self._unpredicted_sessions and not self._is_finished:
            session, traces = self._unpredicted_sessions.pop(0)
            with self._services.record.prediction_guard:
                from pinch.worker.agent.inference import InferenceHost

                self._inference_hosts.append(
                    InferenceHost(session, self._services, self._arena, self._lookahead, self._memory)
                )
                self._inference_hosts[-1].attach(traces)
            with self._services.record.prediction_guard:
                session.follow_traces(traces)
            self._schedule_step()
