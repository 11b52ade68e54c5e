"""The requests that supervisors send to each other."""

import asyncio
import math
import time
from typing import TypeVar, cast

import msgspec

from pinch.common.errors import FormatError, PinchError, ProtocolMismatchError, UnavailableError
from pinch.common.transport.timeouts import scale_timeout
from pinch.server.metadata.store.comparison import CopySummary, HistoryGaps
from pinch.server.metadata.store.gate import MemberReport
from pinch.server.metadata.store.settings import MemberSettings, PeerCaller

PEER_PATH = "/v1/store/peer"
REPORT_TIMEOUT_SECONDS = 3.0
SILENT_PEER_WAIT_SECONDS = 0.25  # For the report of a peer that has not sent its previous one.
SILENCE_EXPIRY_SECONDS = 10.0  # A serving member requests no reports, so it does not see a peer return.
CHANGE_TIMEOUT_SECONDS = 12.0

T = TypeVar("T")


class GetReport(msgspec.Struct, tag=True):
    """Returns a MemberReport."""

    reserve_term: int = 0
    """A term for the peer to record durably first, for the sender's recovery."""


class StopNotice(msgspec.Struct, tag=True):
    """The sender's etcd has stopped for good under member_id, as the receiver's follower in `term`."""

    name: str
    member_id: int
    term: int


class SponsorRequest(msgspec.Struct, tag=True):
    incarnation: str
    """The sponsor's. A request that was delayed across a recovery is refused."""


class AddLearner(SponsorRequest):
    """Returns the new membership."""

    name: str
    previous_id: int | None
    """The sender's ID before it stopped, to remove first. The sender chooses it, so that a delayed
    request cannot remove a running member."""
    stale_learner_id: int | None = None
    """The learner of a third member whose join has failed, to remove first if it is still a learner."""
    is_listening: bool = False
    """The sender accepts connections on its etcd port during this request."""


class CommitBarrier(SponsorRequest):
    """Returns a log index that no write acknowledged so far exceeds."""


class PromoteLearner(SponsorRequest):
    member_id: int


class SummarizeCopy(SponsorRequest):
    """Returns a SummaryResult, or None while that is being computed. The sender then repeats the request."""

    name: str
    request_id: str
    revision: int
    """0 means the latest."""
    is_prefix: bool
    """The sender's log has every entry of a stopped receiver's, so the uncommitted ones count too."""
    lists_gaps: bool = False


class SummaryResult(msgspec.Struct):
    summary: CopySummary | None = None
    failure: str = ""
    gaps: HistoryGaps | None = None


class ConfirmOutcome(msgspec.Struct, tag=True):
    """Returns the receiver's digest of the receipts that the transaction at `revision` has written."""

    receipt_key: bytes
    revision: int
    digest: bytes | None = None
    """The sender's, if it has proposed the transaction."""


class HashPage(msgspec.Struct, tag=True):
    """Returns the PageDigest of the receiver's first `limit` records in [start, end)."""

    start: bytes
    end: bytes
    limit: int
    revision: int
    """0 means the receiver's latest."""
    min_revision: int
    other_keys: list[bytes] = []
    """The page has their records too."""


class PageDigest(msgspec.Struct):
    revision: int
    """0 if the receiver has applied the log, but lacks the requested revision."""
    digest: bytes


PeerRequest = (
    GetReport
    | StopNotice
    | AddLearner
    | CommitBarrier
    | PromoteLearner
    | SummarizeCopy
    | ConfirmOutcome
    | HashPage
)


class PeerResponse(msgspec.Struct):
    result: msgspec.Raw = msgspec.Raw(b"null")
    error: str | None = None


class PeerClient:
    def __init__(self, settings: MemberSettings, call_peer: PeerCaller) -> None:
        self.mismatches: dict[str, str] = {}  # By name, if the latest GetReport has met another protocol.
        self._names = settings.peer_names
        self._call_peer = call_peer
        # By name: the monotonic start of the latest GetReport that has ended, and False after silence.
        self._outcomes = dict.fromkeys(self._names, (-math.inf, True))
        self._report_tasks: set[asyncio.Task[MemberReport | None]] = set()

    async def close(self) -> None:
        for task in self._report_tasks:
            task.cancel()
        await asyncio.gather(*self._report_tasks, return_exceptions=True)

    async def send_request(self, name: str, request: PeerRequest, result_type: type[T]) -> T:
        is_query = isinstance(request, GetReport | ConfirmOutcome | HashPage)
        timeout_seconds = scale_timeout(REPORT_TIMEOUT_SECONDS if is_query else CHANGE_TIMEOUT_SECONDS)
        try:
            async with asyncio.timeout(timeout_seconds):
                body = await self._call_peer(name, PEER_PATH, msgspec.json.encode(request))
            response = msgspec.json.decode(body, type=PeerResponse)
            if response.error is not None:
                raise UnavailableError(f"{name}: {response.error}")
            return msgspec.json.decode(response.result, type=result_type)
        except TimeoutError as error:
            raise UnavailableError(f"{name} did not answer in {timeout_seconds:g} s") from error
        except msgspec.DecodeError as error:
            raise FormatError(f"{name} sent a malformed response: {error}") from error

    async def request_summary(self, name: str, request: SummarizeCopy) -> SummaryResult | None:
        return await self.send_request(name, request, cast(type[SummaryResult | None], SummaryResult | None))

    async def collect_reports(self, reserve_term: int = 0) -> list[MemberReport]:
        """Return the reports of the peers that answer, in name order.

        A restart takes many rounds, so only the first waits REPORT_TIMEOUT_SECONDS for a silent peer. Later
        requests continue in the background, and an answer to any of them restores the full wait.
        """

        async def wait_for_report(name: str) -> MemberReport | None:
            requested_at, has_answered = self._outcomes[name]
            is_silent = not has_answered and time.monotonic() - requested_at < SILENCE_EXPIRY_SECONDS
            task = asyncio.create_task(self._fetch_report(name, reserve_term))
            self._report_tasks.add(task)
            task.add_done_callback(self._report_tasks.discard)
            await asyncio.wait([task], timeout=SILENT_PEER_WAIT_SECONDS if is_silent else None)
            return task.result() if task.done() else None

        return [report for report in await asyncio.gather(*map(wait_for_report, self._names)) if report]

    async def _fetch_report(self, name: str, reserve_term: int) -> MemberReport | None:
        started_at = time.monotonic()
        try:
            report = await self.send_request(name, GetReport(reserve_term), MemberReport)
        except ProtocolMismatchError as error:
            report, self.mismatches[name] = None, str(error)
        except PinchError:
            report = None
            self.mismatches.pop(name, None)
        else:
            self.mismatches.pop(name, None)
        # A stopped peer fails at once, and gets the full wait when it has restarted.
        is_silent = report is None and time.monotonic() - started_at > SILENT_PEER_WAIT_SECONDS
        self._outcomes[name] = max(self._outcomes[name], (started_at, not is_silent))
        return report if report and report.name == name else None
