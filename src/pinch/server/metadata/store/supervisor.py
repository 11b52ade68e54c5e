"""Runs one etcd member: carries out the start gate's decisions, and answers the other supervisors."""

import asyncio
import contextlib
import functools
import logging
import math
import random
import secrets
import time
from collections.abc import Collection
from pathlib import Path

from pinch.common.errors import PinchError, UnavailableError
from pinch.common.transport.retries import draw_backoff_seconds
from pinch.common.transport.tasks import repeat_forever
from pinch.server.metadata.store.client_listener import ClientListener
from pinch.server.metadata.store.comparison import CopyConflictError, OutvotedCopyError
from pinch.server.metadata.store.confirmation import OutcomeConfirmer
from pinch.server.metadata.store.copies import CopyComparer, check_joined_copy
from pinch.server.metadata.store.directory import MemberDirectory
from pinch.server.metadata.store.gate import (
    CompleteLog,
    Join,
    MemberReport,
    Recover,
    Wait,
    decide_action,
    is_recovery_blocked,
)
from pinch.server.metadata.store.gateway import EtcdGateway, EtcdMember
from pinch.server.metadata.store.interface import StoreState
from pinch.server.metadata.store.peer_port import listen_on_peer_port, probe_peer_port
from pinch.server.metadata.store.peers import (
    AddLearner,
    CommitBarrier,
    ConfirmOutcome,
    GetReport,
    HashPage,
    PeerClient,
    PeerRequest,
    PromoteLearner,
    StopNotice,
    SummarizeCopy,
)
from pinch.server.metadata.store.process import (
    POLL_SECONDS,
    EtcdExitedError,
    EtcdProcess,
    StartMode,
    wait_until,
)
from pinch.server.metadata.store.quota import CHECK_INTERVAL_SECONDS, reclaim_space
from pinch.server.metadata.store.read_confirmation import ReadConfirmer
from pinch.server.metadata.store.records import CorruptRecordError, RecordClient
from pinch.server.metadata.store.settings import JoinHook, MemberSettings
from pinch.server.metadata.store.wal import EMPTY_POSITION, LogPosition, LogTail

MONITOR_SECONDS = 0.2
QUIET_RETRY_COUNT = 7
SCRUB_INTERVAL_SECONDS = 600.0
NO_LEADER_TIMEOUT_SECONDS = 20.0  # While a peer waits to join. An election takes about a second.
CRASHES_BEFORE_QUARANTINE = 2
PERSISTENT_FAILURE_COUNT = 6  # More than the quarantine of a corrupt copy takes.

logger = logging.getLogger(__name__)


class MemberSupervisor:
    def __init__(
        self,
        settings: MemberSettings,
        directory: MemberDirectory,
        peers: PeerClient,
        before_join: JoinHook | None,
        may_bootstrap: bool,
    ) -> None:
        self._listener = ClientListener()
        self.gateway = EtcdGateway(self._listener.url, self._listener.tls_context)
        self._confirmer = OutcomeConfirmer(settings, peers, self.gateway, self._report_corruption)
        self._read_confirmer = ReadConfirmer(settings, peers, self.gateway, self._report_corruption)
        self.records = RecordClient(
            self.gateway,
            settings.name,
            self._get_serving_incarnation,
            self._confirmer.confirm_outcome,
            self._read_confirmer.confirm_page,
        )
        self.state = StoreState("waiting")
        self.corruption: CorruptRecordError | None = None
        """Set this to make the member replace its copy."""
        self._settings = settings
        self._directory = directory
        self._peers = peers
        self._comparer = CopyComparer(settings, directory, peers, self.gateway)
        self._conflict: tuple[list[str], str] | None = None  # The peers' incarnations, and the message.
        self._before_join = before_join
        self._may_bootstrap = may_bootstrap
        self._incarnation = secrets.token_hex(8)
        self._is_stopped = True
        self._is_voter = False
        self._serving_process: EtcdProcess | None = None
        self._tail_task: asyncio.Task[LogTail | None] | None = None
        self._membership_lock = asyncio.Lock()
        self._has_unused_copy = False
        self._crash_count = 0
        self._stop_notice: StopNotice | None = None
        self._complete_log: CompleteLog | None = None

    async def run(self) -> None:
        """Keep the member in the cluster until cancelled."""
        retry_count = failure_count = 0
        while True:
            try:
                await self._run_member()
            except Exception as error:
                is_expected = isinstance(error, PinchError | OSError)
                # Members that start together compete to join, and the loser retries.
                is_lost_race = (
                    type(error) is UnavailableError
                    and self.state.phase != "serving"
                    and retry_count < QUIET_RETRY_COUNT
                )
                level = logging.DEBUG if is_lost_race else logging.WARNING
                logger.log(level, "%s: %s", self._settings.name, error, exc_info=not is_expected)
                if self.state.phase == "serving":
                    retry_count = failure_count = 0
                is_local = type(error) is not UnavailableError  # etcd or the disk has failed, not a peer.
                failure_count += is_local
                is_failing = is_local and failure_count >= PERSISTENT_FAILURE_COUNT
                self.state = StoreState("waiting", detail=str(error), is_failing=is_failing)
            await asyncio.sleep(draw_backoff_seconds(POLL_SECONDS, retry_count))
            retry_count += 1

    async def close(self) -> None:
        await self._comparer.close()
        await self._confirmer.close()
        await self.gateway.close()
        self._listener.close()

    def get_serving_process(self) -> EtcdProcess:
        if self._serving_process is None:
            raise UnavailableError(f"metadata replica {self._settings.name} is not serving")
        return self._serving_process

    async def handle_request(self, request: PeerRequest) -> object:
        if isinstance(request, GetReport):
            if request.reserve_term:
                self._complete_log = None  # The sender recovers, so this member must not.
                with contextlib.suppress(OSError):  # The report shows that the reservation failed.
                    await self._directory.reserve_term(request.reserve_term)
            return await self._create_report()
        if isinstance(request, StopNotice):
            self._stop_notice = request
            return None
        if isinstance(request, ConfirmOutcome | HashPage):
            if not self._is_voter:
                raise UnavailableError(f"metadata replica {self._settings.name} is not a voter")
            if isinstance(request, HashPage):
                return await self._read_confirmer.handle_request(request)
            return await self._confirmer.handle_request(self._incarnation, request)
        if isinstance(request, SummarizeCopy):
            if request.incarnation != self._incarnation:
                raise UnavailableError("etcd has started or stopped since the comparison began")
            return await self._comparer.handle_request(request, self._is_stopped)
        if isinstance(request, AddLearner):
            if request.name not in self._settings.peer_names:
                raise UnavailableError(f"{request.name!r} is not one of {self._settings.peer_names}")
            # A member that accepts no connection would hold etcd's only learner slot, and never catch up.
            if request.is_listening:
                await probe_peer_port(self._settings.peer_addresses[request.name])
        async with self._membership_lock:  # Raft drops a change, with no error, while another is pending.
            if request.incarnation != self._incarnation:
                raise UnavailableError("etcd has restarted since the join began")
            if isinstance(request, CommitBarrier):
                return await self.records.commit_barrier()
            return await self._change_membership(request)

    async def _change_membership(self, request: AddLearner | PromoteLearner) -> list[EtcdMember] | None:
        if isinstance(request, AddLearner):
            if request.stale_learner_id is not None and any(
                member.id == request.stale_learner_id and member.is_learner
                for member in await self.gateway.list_members()
            ):
                await self.gateway.remove_member(request.stale_learner_id)
            if request.previous_id is not None:
                await self.gateway.remove_member(request.previous_id)
            return await self.gateway.add_learner(self._settings.get_peer_url(request.name))
        members = await self.gateway.list_members()
        if not any(member.id == request.member_id and not member.is_learner for member in members):
            await self.gateway.promote_learner(request.member_id)
        return None

    def _get_serving_incarnation(self) -> str:
        if self.state.phase != "serving" or not self._is_voter:
            raise UnavailableError(
                f"metadata replica {self._settings.name} is not serving: {self.state.detail or 'starting'}"
            )
        if self.corruption or self._confirmer.dispute_count:
            raise UnavailableError(
                f"metadata replica {self._settings.name} is not serving: "
                f"{self.corruption or 'a peer contradicts its records'}"
            )
        return self._incarnation

    def _report_corruption(self, incarnation: str, error: CorruptRecordError) -> None:
        if incarnation == self._incarnation:
            self.corruption = error

    async def _create_report(self) -> MemberReport:
        name, incarnation = self._settings.name, self._incarnation
        if not self._is_stopped:
            members = []
            with contextlib.suppress(UnavailableError):
                if self._is_voter and (await self.gateway.get_status()).leader:
                    members = await self.gateway.list_members()
            return MemberReport(name, incarnation, is_stopped=False, members=members)
        if self._tail_task is None or not self._tail_task.done():
            return MemberReport(name, incarnation, is_stopped=True)
        try:
            tail = self._tail_task.result()
        except OSError as error:
            self._tail_task = None
            raise UnavailableError(f"cannot read etcd's log: {error}") from error
        return MemberReport(
            name,
            incarnation,
            is_stopped=True,
            position=tail.position if tail else EMPTY_POSITION,
            highest_term=max(self._directory.reserved_term, tail.highest_term if tail else 0),
            may_bootstrap=self._may_bootstrap,
        )

    async def _run_member(self) -> None:
        """Pass the gate, then run etcd until it fails."""
        with contextlib.suppress(OSError):  # A member that cannot write still has to report its log.
            await self._directory.release_space()
        await self._wait_for_gate()
        if self._before_join is not None:
            self.state = StoreState("joining", detail="catching up on manifest pages")
            await self._before_join()
        action, reports = await self._wait_for_gate()
        self._set_stopped(False)
        try:
            if isinstance(action, Join):
                await self._join_cluster(action.sponsors, action.stale_learner_id)
            else:
                await self._recover_cluster(action.term, reports)
        finally:
            self._set_stopped(True)

    def _create_process(self, copy: Path, mode: StartMode, member_names: Collection[str] = ()) -> EtcdProcess:
        return EtcdProcess(self._settings, self._directory, self._listener, copy, mode, member_names)

    def _set_stopped(self, is_stopped: bool) -> None:
        self._is_stopped, self._incarnation = is_stopped, secrets.token_hex(8)
        self._is_voter, self._tail_task, self.corruption = False, None, None
        self._stop_notice = None
        self._comparer.cancel_requests()
        if not is_stopped:
            self._complete_log = None

    async def _wait_for_gate(self) -> tuple[Join | Recover, list[MemberReport]]:
        start, stale_learner_id = time.monotonic(), None
        while True:
            reports = await self._peers.collect_reports()
            action = decide_action(await self._create_report(), reports, self._settings, self._complete_log)
            if isinstance(action, Wait):
                detail = "; ".join(self._peers.mismatches.values()) or action.reason
                self.state = StoreState("waiting", detail=detail)
            elif isinstance(action, Join) and action.stale_learner_id not in (None, stale_learner_id):
                # The learner may have begun to join between two reports, so a later round checks again.
                stale_learner_id = action.stale_learner_id
            elif isinstance(action, Recover) and (conflict := self._find_conflict(reports)):
                self.state = StoreState("waiting", detail=conflict, is_failing=True)
            else:
                return action, reports
            if self._tail_task is None:  # A plain restart never reads the log.
                self._tail_task = asyncio.create_task(self._directory.read_log_tail())
            await asyncio.sleep(POLL_SECONDS if time.monotonic() - start < 5 else MONITOR_SECONDS)

    def _find_conflict(self, reports: list[MemberReport]) -> str | None:
        """Return the last recovery's conflict, unless a peer has restarted, perhaps with another disk."""
        incarnations, message = self._conflict or ([], None)
        return message if incarnations == [report.incarnation for report in reports] else None

    async def _join_cluster(self, sponsors: list[MemberReport], stale_learner_id: int | None) -> None:
        """Replace this member with a learner that has a new ID and a new copy, and then promote it."""
        sponsor = random.choice(sponsors)
        self.state = StoreState("joining", detail=f"catching up from {sponsor.name} as a learner")
        name, own_url = self._settings.name, self._settings.get_peer_url(self._settings.name)
        previous_id = next((member.id for member in sponsor.members if own_url in member.peer_urls), None)
        async with listen_on_peer_port(self._settings) as is_listening:
            request = AddLearner(sponsor.incarnation, name, previous_id, stale_learner_id, is_listening)
            members = await self._peers.send_request(sponsor.name, request, list[EtcdMember])
        member_id = next(member.id for member in members if own_url in member.peer_urls)
        urls = {url for member in members for url in member.peer_urls}
        names = [name for name in self._settings.peer_addresses if self._settings.get_peer_url(name) in urls]
        copy = await self._directory.allocate_copy()

        async def check_sponsor() -> None:
            report = await self._peers.send_request(sponsor.name, GetReport(), MemberReport)
            if report.incarnation != sponsor.incarnation or not report.members:
                raise UnavailableError(f"{sponsor.name} lost its quorum during the join")

        async def has_started_or_received_snapshot() -> bool:
            return process.has_snapshot() or await self._is_answering()

        async def has_applied(index: int) -> bool:
            status = await self.gateway.get_status()
            return status.header.member_id == member_id and status.applied_index >= index

        async def catch_up() -> None:
            # etcd applies a batch of entries while it syncs them, so the second barrier shows that the
            # first is durable. Until then the previous copy may be one of only two that hold a write.
            for _ in range(2):
                barrier = CommitBarrier(sponsor.incarnation)
                index = await self._peers.send_request(sponsor.name, barrier, int)
                await wait_until(process, functools.partial(has_applied, index), check_sponsor)

        async def promote_learner() -> bool:
            request = PromoteLearner(sponsor.incarnation, member_id)
            await self._peers.send_request(sponsor.name, request, type(None))
            return not (await self.gateway.get_status()).is_learner

        async with self._create_process(copy, "join", names) as process:
            await wait_until(process, has_started_or_received_snapshot, check_sponsor)
            if not await self._is_answering():
                # etcd opens its gateway when it applies a log entry that announces its start. If the
                # snapshot included that entry, it sends another only after 6 s, or after a restart.
                await process.restart()
            await catch_up()  # The compared revision must be recent, since etcd compacts earlier ones.
            # A snapshot is the leader's database file, with any damage that it has.
            check_joined_copy(await self._comparer.compare_with_serving_peers(sponsors, catch_up))
            # A copy that has never served must not displace the one that it has replaced.
            await self._directory.adopt_copy(copy, keep_replaced=not self._has_unused_copy)
            self._has_unused_copy = True
            await wait_until(process, promote_learner, check_sponsor)
            self._is_voter = True
            await self._serve(process)

    async def _recover_cluster(self, term: int, reports: list[MemberReport]) -> None:
        """Start a cluster with this member as its only voter, and serve once a second has joined."""
        self.state = StoreState("joining", detail="starting the cluster from this member's log")
        # This member already reports that it is not stopped, so no peer can pass the gate from now on.
        # Unchanged incarnations show that none passed it since the reports that the decision used.
        await self._directory.reserve_term(term)
        confirmations = await self._peers.collect_reports(reserve_term=term)
        if [report.incarnation for report in confirmations] != [report.incarnation for report in reports]:
            raise UnavailableError("a peer changed state during the recovery")
        if all(report.highest_term < term for report in confirmations):
            raise UnavailableError(f"neither peer could write term {term} to its disk")

        tail = await self._directory.read_log_tail()
        copy = tail.etcd_directory if tail else await self._directory.allocate_copy()
        try:
            if tail is not None:
                await self._directory.append_commit_record(tail, term)
            async with self._create_process(copy, "recover" if tail else "create") as process:
                wait_for_start = functools.partial(wait_until, process, self._is_only_voter)
                if tail is None:
                    await wait_for_start()
                else:
                    async with process.report_exit():
                        await self._comparer.compare_with_stopped_peers(reports, tail, wait_for_start)
                if all(report.position == EMPTY_POSITION for report in reports):
                    for key, new_key in self._settings.recovery_renames.items():
                        await self.records.rename_record(key, new_key)
                await self._directory.adopt_copy(copy)
                self._is_voter, self._crash_count = True, 0
                self.state = StoreState("joining", detail="waiting for a second member to catch up")
                await wait_until(process, self._has_second_voter)
                await self._serve(process)
        except CopyConflictError as error:
            self._conflict = [report.incarnation for report in reports], str(error)
            raise
        except OutvotedCopyError:
            await self._directory.quarantine_copy(copy)
            raise
        except (EtcdExitedError, CorruptRecordError) as error:
            # If a peer has no data either, this copy may be the only one that holds a write.
            copy_count = sum(report.position != EMPTY_POSITION for report in reports)
            is_replaceable = copy_count == len(self._settings.peer_names)
            if is_replaceable and not self._is_voter and await self._is_caused_by_copy(error):
                await self._directory.quarantine_copy(copy)
            raise

    async def _is_caused_by_copy(self, error: EtcdExitedError | CorruptRecordError) -> bool:
        """Tell a corrupt copy from a port in use or a full disk, by starting etcd on an empty one."""
        if isinstance(error, CorruptRecordError):
            return True
        self._crash_count += not error.was_killed
        if self._crash_count < CRASHES_BEFORE_QUARANTINE:
            return False
        self._crash_count = 0
        empty_copy = await self._directory.allocate_copy()
        async with self._create_process(empty_copy, "create") as process:
            await wait_until(process, self._is_only_voter)
        return True

    async def _serve(self, process: EtcdProcess) -> None:
        """Serve until etcd exits, a record is corrupt, or a recovery needs this member to stop."""
        self.state, self._may_bootstrap = StoreState("serving"), False
        self._serving_process, self._has_unused_copy = process, False
        scrub_task = asyncio.create_task(repeat_forever(self._scrub_records, 0))
        quota_task = asyncio.create_task(
            repeat_forever(functools.partial(reclaim_space, self.gateway), CHECK_INTERVAL_SECONDS)
        )
        try:
            await self._directory.delete_other_copies()
            blocked_since = math.inf
            while self.corruption is None:
                process.check_running()
                leader_id = own_id = 0
                with contextlib.suppress(UnavailableError):
                    status = await self.gateway.get_status()
                    leader_id, own_id = status.leader, status.header.member_id
                if leader_id:
                    self.state = StoreState("serving", is_leader=leader_id == own_id)
                    blocked_since = math.inf
                else:
                    self.state = StoreState("serving", detail="no leader")
                    reports = await self._peers.collect_reports()
                    if sum(report.is_stopped for report in reports) == len(self._settings.peer_names):
                        raise UnavailableError("both peers have stopped; stopping etcd for the recovery")
                    with contextlib.suppress(UnavailableError):
                        self._complete_log = await self._confirm_complete_log(reports)
                    if self._complete_log is not None:
                        raise UnavailableError(
                            "the only follower has restarted; stopping etcd for the recovery"
                        )
                    is_blocked = is_recovery_blocked(reports, self._settings)
                    blocked_since = min(blocked_since, time.monotonic()) if is_blocked else math.inf
                    if time.monotonic() - blocked_since > NO_LEADER_TIMEOUT_SECONDS:
                        raise UnavailableError(
                            f"no leader for {NO_LEADER_TIMEOUT_SECONDS:g} s while a peer waits to join; "
                            "stopping etcd for the recovery"
                        )
                await asyncio.sleep(MONITOR_SECONDS)
            raise self.corruption
        finally:
            self._serving_process = None
            scrub_task.cancel()
            quota_task.cancel()

    async def _confirm_complete_log(self, reports: list[MemberReport]) -> CompleteLog | None:
        """Check that the sender of the StopNotice is back, and has not rejoined since it sent that."""
        notice = self._stop_notice
        if notice is None or [(report.name, report.is_stopped) for report in reports] != [
            (notice.name, True)
        ]:
            return None
        status = await self.gateway.get_status()
        if status.term != notice.term or status.applied_index < status.committed_index:
            return None
        # A join first removes the previous ID, which cannot be committed without this member.
        if notice.member_id not in {member.id for member in await self.gateway.list_members()}:
            return None
        return CompleteLog(reports[0].incarnation, LogPosition(status.term, status.committed_index))

    async def _scrub_records(self) -> None:
        """Replace this member's copy if a record fails its checksum, or two equal copies contradict it."""
        await asyncio.sleep(SCRUB_INTERVAL_SECONDS)
        try:
            await self.records.verify_records()
            reports = await self._peers.collect_reports()
            comparisons = await self._comparer.compare_with_serving_peers(
                reports, self.records.commit_barrier
            )
        except CorruptRecordError as error:
            self.corruption = error
            return
        conflicts = [item for item in comparisons if item.is_conflict]
        description = "; ".join(item.describe_conflict() for item in conflicts)
        if len(conflicts) > 1 and conflicts[0].summary == conflicts[1].summary:
            self.corruption = CorruptRecordError(f"both peers contradict this replica: {description}")
        elif conflicts:
            logger.warning("%s: the copies of the metadata differ: %s", self._settings.name, description)

    async def _is_answering(self) -> bool:
        with contextlib.suppress(UnavailableError):
            await self.gateway.get_status(timeout_seconds=0.2)
            return True
        return False

    async def _count_voters(self) -> int:
        return sum(not member.is_learner for member in await self.gateway.list_members())

    async def _is_only_voter(self) -> bool:
        return bool((await self.gateway.get_status()).leader) and await self._count_voters() == 1

    async def _has_second_voter(self) -> bool:
        return await self._count_voters() > 1
