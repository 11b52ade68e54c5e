"""Stores this run's trace in the cluster and loads those of similar runs. Failures cost only speed."""

import asyncio
import contextlib
from typing import TYPE_CHECKING

import msgspec

from pinch.common.errors import PinchError
from pinch.model.live_trace import LiveReply, LiveRequest
from pinch.model.protocol import TraceQuery, TraceSummary, TraceUpload
from pinch.model.trace import Segment
from pinch.policy.predictors.traces import LIVE_RUN_ID, TraceLibrary
from pinch.worker.agent.identity import create_key
from pinch.worker.agent.live_exchange import LiveExchange
from pinch.worker.agent.metadata_client import FINAL_TIMEOUT_SECONDS

if TYPE_CHECKING:
    from pinch.worker.agent.session import Services, Session

MAX_FILE_KEY_COUNT = 32
SEARCH_FILE_COUNTS = (1, 4, 16)
TIMEOUT_SECONDS = 10
EXCEEDED_LIMIT_TIMEOUT_SECONDS = 20  # As for admission, which refuses the repeat of such a run by its trace.
LIVE_HEDGE_DELAY_SECONDS = 3  # Else one slow second makes every run connect to another replica.
MAX_PENDING_UPLOAD_COUNT = 8
SHARED_START_RUN_ID = "0" * 32


class TraceExchange:
    def __init__(self, session: "Session", services: "Services", run_id: str, is_burst: bool) -> None:
        """is_burst says that the run was admitted among many, as when a study starts."""
        self.library = TraceLibrary(
            run_id,
            services.budget.trace_bytes,
            self._request_segment,
            self._store_segment,
            services.trace_libraries,
        )
        self._session = session
        self._services = services
        self._target = f"/v1/traces/{session.dataset_id}"
        self._paths: dict[bytes, bytes] = {}
        self._upload_lock = asyncio.Lock()
        self._stored_segment_count = 0
        self._pending_upload_count = 0
        self._query = services.settings.trace_query or TraceQuery(b"", b"")
        self._is_enabled = services.settings.trace_query is not None
        self._is_truncated = not self._is_enabled
        self._is_redundant = False  # The cluster has declined the trace, since it has equal ones.
        self._live = LiveExchange(self.library, self._query, self._send_live_request, self._follow_live_trace)
        self._has_initial_plan = False
        self._is_burst = self._awaits_shared_start = is_burst

    @property
    def memory_bytes(self) -> int:
        """Of the segments that the libraries' common capacity does not cover."""
        return self.library.open_segment.memory_bytes + self._live.memory_bytes

    def release_segments(self) -> None:
        self.library.close_segment()
        self._live.forget_segments()

    def start_live_exchange(self) -> None:
        """Call this after adding the admission's summaries to the library."""
        if self._is_enabled:
            summaries = self.library.summaries.values()
            self._has_initial_plan = any(
                item.query.command_key == self._query.command_key for item in summaries
            )
            self._awaits_shared_start &= not self._has_initial_plan
            self._services.start_prediction_task(self._live.run(self._has_initial_plan))

    def note_file(self, path: bytes) -> None:
        """Look for traces by the first files read, unless a known trace is already being followed."""
        if len(self._paths) >= MAX_FILE_KEY_COUNT or path in self._paths or not self._is_enabled:
            return
        self._paths[path] = create_key(path)
        is_following = any(
            plan.is_trusted and plan.confirmed_count for plan in self._services.scheduler.plans
        )
        if (
            self._services.settings.is_prefetch_enabled
            and len(self._paths) in SEARCH_FILE_COUNTS
            and not (is_following or self._is_burst)  # A replica answers no search during a burst.
        ):
            self._services.start_prediction_task(self._search_traces())

    async def upload_last_segment(self, is_complete: bool) -> None:
        segment = self.library.open_segment
        uploads = [self._live.upload_last_segments()]
        is_exceeded = self._session.limit.distinct_bytes > self._session.limit.max_bytes
        timeout_seconds = EXCEEDED_LIMIT_TIMEOUT_SECONDS if is_exceeded else FINAL_TIMEOUT_SECONDS
        if self._session.limit.distinct_bytes and not self._is_truncated:
            data = segment.encode() if len(segment) else None
            uploads.append(self._upload(data, is_complete, max(timeout_seconds, TIMEOUT_SECONDS)))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await asyncio.gather(*uploads)

    async def _send_live_request(self, request: LiveRequest) -> LiveReply:
        target = f"{self._target}/{self.library.run_id}/live"
        return await self._services.metadata.call(
            "POST",
            target,
            self._session.capability,
            request,
            LiveReply,
            TIMEOUT_SECONDS,
            LIVE_HEDGE_DELAY_SECONDS,
        )

    def _follow_live_trace(self, is_same_command: bool) -> None:
        """Before the first read, prefetch its start. Later, the replay predictor finds its position in it."""
        if is_same_command and not (self._has_initial_plan or self._paths):
            self._has_initial_plan = True
            self._session.predictors.start_trace(TraceSummary(LIVE_RUN_ID, self._query, 0, 1, 0, False), True)
        self._follow_shared_start()
        self._services.schedule_step()

    def _follow_shared_start(self) -> None:
        """Request a study's common headers at once, as a trace of their own (journal/many-machines.md)."""
        if self._awaits_shared_start and (segment := self.library.find_shared_start(self._query.program_key)):
            self._awaits_shared_start = False
            # The size selects the widest first window.
            summary = TraceSummary(SHARED_START_RUN_ID, self._query, 0, 1, 1 << 40, False)
            self.library.add_segment(summary.run_id, 0, segment)
            self.library.add_summaries([summary])
            if summary.run_id in self.library.summaries:
                self._session.predictors.start_trace(summary, True)

    def _create_query(self) -> TraceQuery:
        return msgspec.structs.replace(self._query, file_keys=list(self._paths.values()))

    def _store_segment(self, segment: Segment) -> None:
        if self._is_enabled:
            data = segment.encode()
            self._live.add_closed_segment(len(segment), data)
            self._is_truncated |= self._pending_upload_count >= MAX_PENDING_UPLOAD_COUNT
            if not self._is_truncated:
                self._services.start_prediction_task(self._upload(data, is_complete=False))

    async def _upload(
        self, segment: bytes | None, is_complete: bool, timeout_seconds: float = TIMEOUT_SECONDS
    ) -> None:
        self._pending_upload_count += 1
        async with self._upload_lock:
            session, run_id = self._session, self.library.run_id
            count = self._stored_segment_count + (segment is not None)
            summary = TraceSummary(
                run_id,
                self._create_query(),
                session.version.number,
                count,
                session.limit.distinct_bytes,
                is_complete,
            )
            if inputs := self._services.settings.inputs:
                summary = msgspec.structs.replace(summary, input_key=inputs.key, started_at=inputs.started_at)
            with contextlib.suppress(PinchError):
                if not self._is_redundant:
                    self._is_redundant = not await self._services.metadata.call(
                        "PUT",
                        f"{self._target}/{run_id}",
                        session.capability,
                        TraceUpload(summary, segment),
                        bool,
                        timeout_seconds,
                    )
            self._stored_segment_count = count
        self._pending_upload_count -= 1

    def _request_segment(self, run_id: str, index: int) -> None:
        self._services.start_prediction_task(self._load_segment(run_id, index))

    async def _load_segment(self, run_id: str, index: int) -> None:
        segment = None
        with contextlib.suppress(PinchError):
            data = await self._services.metadata.request(
                "GET", f"{self._target}/{run_id}/{index}", self._session.capability, None, TIMEOUT_SECONDS
            )
            segment = Segment.decode(data)
        self.library.add_segment(run_id, index, segment)
        self._follow_shared_start()
        self._services.schedule_step()

    async def _search_traces(self) -> None:
        with contextlib.suppress(PinchError):
            query = msgspec.structs.replace(self._create_query(), command_key=b"", program_key=b"")
            summaries = await self._services.metadata.call(
                "POST",
                f"{self._target}/search",
                self._session.capability,
                query,
                list[TraceSummary],
                TIMEOUT_SECONDS,
            )
            self.library.add_summaries(summaries[:2])
