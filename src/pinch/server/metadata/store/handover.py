"""What a member does when it is stopped while only one peer serves. `gate` explains why that is safe."""

import asyncio
import contextlib
import logging
import time

from pinch.common.errors import UnavailableError
from pinch.server.metadata.store.directory import MemberDirectory
from pinch.server.metadata.store.gate import MemberReport
from pinch.server.metadata.store.peers import CommitBarrier, PeerClient, StopNotice
from pinch.server.metadata.store.settings import MemberSettings
from pinch.server.metadata.store.supervisor import MemberSupervisor

HANDOVER_TIMEOUT_SECONDS = 20.0  # Less than the unit's TimeoutStopSec.
RETRY_INTERVAL_SECONDS = 0.1

logger = logging.getLogger(__name__)


async def hand_over_to_peer(
    settings: MemberSettings,
    supervisor: MemberSupervisor,
    directory: MemberDirectory,
    peers: PeerClient,
    supervisor_task: asyncio.Task[None],
) -> None:
    """Make the only serving peer the leader, stop etcd by cancelling supervisor_task, and tell that peer.

    An election invalidates an attempt, so etcd is only suspended until its log has been checked.
    """
    deadline = time.monotonic() + HANDOVER_TIMEOUT_SECONDS
    with contextlib.suppress(UnavailableError):
        await _step_down(settings, supervisor, peers)
    while True:
        running_peers = [report for report in await peers.collect_reports() if not report.is_stopped]
        serving_peers = [report for report in running_peers if report.members]
        if not running_peers or len(serving_peers) > 1 or supervisor.state.phase != "serving":
            return
        try:
            if not serving_peers:
                raise UnavailableError("no peer knows a leader")
            notice = await _suspend_as_follower(settings, supervisor, directory, serving_peers[0])
            break
        except UnavailableError as error:
            if time.monotonic() > deadline:
                raise
            logger.debug("repeating the handover: %s", error)
        await asyncio.sleep(RETRY_INTERVAL_SECONDS)
    supervisor_task.cancel()
    await asyncio.wait([supervisor_task])
    await _check_log(directory, notice)  # Another process may have sent SIGCONT to etcd.
    await peers.send_request(serving_peers[0].name, notice, type(None))


async def _step_down(settings: MemberSettings, supervisor: MemberSupervisor, peers: PeerClient) -> None:
    """As the leader of two peers, make one of them the leader, and wait for the other to follow it.

    If the two cannot reach each other, the other one has lost its leader when its barrier times out.
    """
    status = await supervisor.gateway.get_status()
    if status.leader != status.header.member_id:
        return
    followers = [report for report in await peers.collect_reports() if report.members]
    if len(followers) > 1 and (peer_id := _find_member_id(settings, followers[0])) is not None:
        await supervisor.gateway.transfer_leadership(peer_id)
        await peers.send_request(followers[1].name, CommitBarrier(followers[1].incarnation), int)


def _find_member_id(settings: MemberSettings, peer: MemberReport) -> int | None:
    peer_url = settings.get_peer_url(peer.name)
    return next((member.id for member in peer.members if peer_url in member.peer_urls), None)


async def _suspend_as_follower(
    settings: MemberSettings, supervisor: MemberSupervisor, directory: MemberDirectory, peer: MemberReport
) -> StopNotice:
    """Leave etcd suspended, with a log that ends in a term that peer leads. After an error, etcd runs."""
    gateway, process = supervisor.gateway, supervisor.get_serving_process()
    peer_id = _find_member_id(settings, peer)
    status = await gateway.get_status()
    if peer_id is not None and status.leader == status.header.member_id:
        await gateway.transfer_leadership(peer_id)
    await supervisor.records.commit_barrier()  # The status has the term of the last applied entry.
    status = await gateway.get_status()
    if status.leader != peer_id:
        raise UnavailableError(f"{peer.name} is not the leader")
    notice = StopNotice(settings.name, status.header.member_id, status.term)
    try:
        await process.suspend()
        await _check_log(directory, notice)
        if supervisor.get_serving_process() is not process:
            raise UnavailableError("etcd has restarted during the handover")
    except BaseException:
        process.resume()
        raise
    return notice


async def _check_log(directory: MemberDirectory, notice: StopNotice) -> None:
    tail = await directory.read_log_tail()
    if tail is None or (tail.member_id, tail.highest_term) != (notice.member_id, notice.term):
        raise UnavailableError(f"etcd's log does not end in term {notice.term}")
