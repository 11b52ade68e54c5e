"""Summarizes this member's copy of the records, and compares it with those of the peers."""

import asyncio
import contextlib
import hashlib
import logging
import secrets
import struct
import time
from collections.abc import Awaitable, Callable, Sequence

from pinch.common.errors import PinchError, UnavailableError
from pinch.common.transport.tasks import capture_error, gather_all
from pinch.server.metadata.restores import decode_generation
from pinch.server.metadata.store.client_listener import ClientListener
from pinch.server.metadata.store.comparison import (
    NO_GENERATION,
    Comparison,
    CopyConflictError,
    CopySummary,
    HistoryGaps,
    UnsettledConflictError,
    check_history_gaps,
    check_own_copy,
)
from pinch.server.metadata.store.directory import MemberDirectory
from pinch.server.metadata.store.gate import MemberReport
from pinch.server.metadata.store.gateway import EtcdGateway
from pinch.server.metadata.store.peers import PeerClient, SummarizeCopy, SummaryResult
from pinch.server.metadata.store.process import (
    POLL_SECONDS,
    STEP_TIMEOUT_SECONDS,
    EtcdExitedError,
    EtcdProcess,
    wait_until,
)
from pinch.server.metadata.store.records import RecordClient
from pinch.server.metadata.store.settings import MemberSettings
from pinch.server.metadata.store.wal import EMPTY_POSITION, LogTail

SUMMARY_WAIT_SECONDS = 1.0  # How long a request waits for its summary before the sender has to repeat it.

logger = logging.getLogger(__name__)


class CopyComparer:
    def __init__(
        self, settings: MemberSettings, directory: MemberDirectory, peers: PeerClient, gateway: EtcdGateway
    ) -> None:
        self._settings = settings
        self._directory = directory
        self._peers = peers
        self._gateway = gateway
        self._current_tasks: dict[str, tuple[SummarizeCopy, asyncio.Task[SummaryResult]]] = {}  # By sender.
        self._tasks: set[asyncio.Task[SummaryResult]] = set()

    async def handle_request(self, request: SummarizeCopy, is_stopped: bool) -> SummaryResult | None:
        previous_request, task = self._current_tasks.get(request.name, (None, None))
        if task is None or previous_request != request:
            if task is not None:
                task.cancel()
            task = asyncio.create_task(self._create_result(request, is_stopped))
            self._current_tasks[request.name] = request, task
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)
        await asyncio.wait([task], timeout=SUMMARY_WAIT_SECONDS)
        return task.result() if task.done() and not task.cancelled() else None

    def cancel_requests(self) -> None:
        while self._current_tasks:
            _, (_, task) = self._current_tasks.popitem()
            task.cancel()

    async def close(self) -> None:
        self.cancel_requests()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    async def compare_with_stopped_peers(
        self, reports: Sequence[MemberReport], tail: LogTail, wait_for_start: Callable[[], Awaitable[None]]
    ) -> None:
        """Raise unless this member's copy, whose log ended at tail, may replace those of the peers.

        The peers summarize their copies during wait_for_start, after which this member's etcd must answer.
        """
        peers = {
            report.name: (report, tail.contains_position(report.position or EMPTY_POSITION))
            for report in reports
            if report.position != EMPTY_POSITION
        }
        results: dict[str, SummaryResult] = {}

        async def fetch_result(name: str) -> None:
            report, is_prefix = peers[name]
            try:
                results[name] = await self._fetch_result(report, is_prefix=is_prefix)
            except UnavailableError as error:
                if len(reports) > 1:  # A recovery without the third member has only one attempt.
                    raise
                results[name] = SummaryResult(failure=str(error))

        async def summarize_own_copy() -> None:
            await wait_for_start()
            results[self._settings.name] = SummaryResult(await self._summarize_records(self._gateway))

        await gather_all([summarize_own_copy(), *map(fetch_result, peers)])
        own = results.pop(self._settings.name).summary
        assert own is not None
        failures = [f"{name}: {result.failure}" for name, result in results.items() if not result.summary]
        if len(failures) > 1:
            raise UnavailableError(f"neither peer can read its copy of the metadata: {'; '.join(failures)}")
        for failure in failures:
            logger.warning("not compared with the copy of %s", failure)
        comparisons = [
            Comparison(name, summary, await self._summarize_history(own, summary.revision), peers[name][1])
            for name, result in sorted(results.items())
            if (summary := result.summary)
        ]
        outvoted_name = None
        equal = next((item for item in comparisons if item.is_equal), None)
        conflict = next((item for item in comparisons if item.is_conflict), None)
        if equal and conflict:
            logger.warning("%s", conflict.describe_conflict())
            report, is_prefix = peers[conflict.name]
            summary = (await self._fetch_result(report, equal.summary.revision, is_prefix)).summary
            if summary != equal.summary:
                outvoted_name = conflict.name
        empty_count = sum(report.position == EMPTY_POSITION for report in reports)
        try:
            check_own_copy(own, comparisons, empty_count, outvoted_name)
        except UnsettledConflictError as error:
            if conflict is None or sum(item.is_conflict for item in comparisons) > 1:
                raise
            (report, is_prefix), revision = peers[conflict.name], min(own.revision, conflict.summary.revision)
            peer_gaps = (await self._fetch_result(report, revision, is_prefix, lists_gaps=True)).gaps
            check_history_gaps(await self._list_gaps(self._gateway, revision), peer_gaps, error)

    async def compare_with_serving_peers(
        self, reports: Sequence[MemberReport], catch_up: Callable[[], Awaitable[object]]
    ) -> list[Comparison]:
        """Verify this member's records, and compare them at one revision with those of each serving peer.

        catch_up returns once this member has applied every write that was committed before the call.
        """
        peers = [report for report in reports if report.members]
        if not peers:
            await catch_up()
            await self._summarize_records(self._gateway)
            return []
        while (first := await self._fetch_result(peers[0])).summary is None:
            failure = f"{peers.pop(0).name} cannot read its copy of the metadata: {first.failure}"
            if not peers:
                raise UnavailableError(failure)
            logger.warning("%s", failure)
        revision, summaries = first.summary.revision, {peers[0].name: first.summary}

        async def fetch_summary(report: MemberReport) -> None:
            result = await capture_error(self._fetch_result(report, revision))
            if isinstance(result, SummaryResult) and result.summary:
                summaries[report.name] = result.summary

        async def summarize_own_copy() -> None:
            await catch_up()
            summaries[self._settings.name] = await self._summarize_records(self._gateway, revision)

        await gather_all([summarize_own_copy(), *map(fetch_summary, peers[1:])])
        own = summaries.pop(self._settings.name)
        return [Comparison(name, summary, own) for name, summary in summaries.items()]

    async def _fetch_result(
        self, report: MemberReport, revision: int = 0, is_prefix: bool = False, lists_gaps: bool = False
    ) -> SummaryResult:
        request = SummarizeCopy(
            report.incarnation, self._settings.name, secrets.token_hex(8), revision, is_prefix, lists_gaps
        )
        deadline = time.monotonic() + 2 * STEP_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            if result := await self._peers.request_summary(report.name, request):
                return result
            await asyncio.sleep(POLL_SECONDS)
        return SummaryResult(failure=f"no summary in {2 * STEP_TIMEOUT_SECONDS:g} s")

    async def _create_result(self, request: SummarizeCopy, is_stopped: bool) -> SummaryResult:
        try:
            if not is_stopped:
                await RecordClient(self._gateway, self._settings.name, str).commit_barrier()
                return SummaryResult(await self._summarize_records(self._gateway, request.revision))
            try:
                return await self._summarize_clone(request)
            except EtcdExitedError as error:
                if not error.was_killed:  # One kill says nothing about the copy.
                    raise
                return await self._summarize_clone(request)
        except (PinchError, OSError) as error:
            return SummaryResult(failure=str(error))

    async def _summarize_clone(self, request: SummarizeCopy) -> SummaryResult:
        """Start etcd alone on a clone of the current copy, which stays unchanged."""
        async with contextlib.AsyncExitStack() as stack:
            clone = self._directory.allocate_clone()
            stack.push_async_callback(self._directory.delete_clone, clone)
            await self._directory.create_clone(clone, request.is_prefix)
            listener = stack.enter_context(contextlib.closing(ClientListener()))
            gateway = EtcdGateway(listener.url, listener.tls_context)
            stack.push_async_callback(gateway.close)
            process = EtcdProcess(self._settings, self._directory, listener, clone, "inspect")
            await stack.enter_async_context(process)

            async def has_leader() -> bool:
                return bool((await gateway.get_status()).leader)

            async with process.report_exit():
                await wait_until(process, has_leader)
                summary = await self._summarize_records(gateway, request.revision)
                gaps = await self._list_gaps(gateway, summary.revision) if request.lists_gaps else None
                return SummaryResult(summary, gaps=gaps)

    async def _list_gaps(self, gateway: EtcdGateway, last_revision: int) -> HistoryGaps:
        """Examine the revisions up to last_revision that are not compacted. An empty store has revision 1."""
        records, gaps = RecordClient(gateway, self._settings.name, str), list[int]()
        for revision in range(last_revision, 1, -1):
            is_present = await records.has_transaction(revision, self._settings.recovery_renames.values())
            if is_present is None:
                return HistoryGaps(revision + 1, gaps)
            if not is_present:
                gaps.append(revision)
        return HistoryGaps(2, gaps)

    async def _summarize_history(self, latest: CopySummary, revision: int) -> CopySummary | None:
        """Return the summary of this member's copy at revision, or None if that is compacted."""
        if revision >= latest.revision:
            return latest
        try:
            return await self._summarize_records(self._gateway, revision)
        except UnavailableError as error:
            if "has been compacted" in str(error):
                return None
            raise

    async def _summarize_records(self, gateway: EtcdGateway, revision: int = 0) -> CopySummary:
        """Revision 0 means the latest. Raises CorruptRecordError if a record fails its checksum."""
        latest_revision = (await gateway.get_status()).header.revision
        revision = min(revision or latest_revision, latest_revision)
        renames = self._settings.recovery_renames
        placement_keys = {key.encode() for key in (*renames, *renames.values())}
        digest, record_count, last_write_revision, generation = hashlib.sha256(), 0, 0, NO_GENERATION
        records = RecordClient(gateway, self._settings.name, str)
        async for key, value, write_revision in records.iterate_records(revision):
            digest.update(struct.pack("<qII", write_revision, len(key), len(value)) + key + value)
            record_count += 1
            last_write_revision = max(last_write_revision, write_revision)
            if key in placement_keys:
                generation = max(generation, decode_generation(value))
        return CopySummary(revision, digest.digest(), record_count, last_write_revision, generation)


def check_joined_copy(comparisons: Sequence[Comparison]) -> None:
    """Raise CopyConflictError unless the copy that this member has received equals each serving peer's."""
    if conflicts := [item.describe_conflict() for item in comparisons if item.is_conflict]:
        raise CopyConflictError(
            f"the copy that this replica has received differs from a peer's: {'; '.join(conflicts)}. "
            "If this persists, restart all three replicas, so that they compare their disks"
        )
