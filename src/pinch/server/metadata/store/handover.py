"""What a member does when it is stopped while only one peer serves. `gate` explains why that is safe."""

import asyncio

from pinch.common.errors import UnavailableError
from pinch.server.metadata.store.directory import MemberDirectory
from pinch.server.metadata.store.gateway import EtcdGateway
from pinch.server.metadata.store.peers import PeerClient, StopNotice
from pinch.server.metadata.store.settings import MemberSettings


async def hand_over_to_peer(
    settings: MemberSettings,
    gateway: EtcdGateway,
    directory: MemberDirectory,
    peers: PeerClient,
    supervisor_task: asyncio.Task[None],
) -> None:
    """Make the only serving peer the leader, stop etcd by cancelling supervisor_task, and tell that peer."""
    serving_peers = [report for report in await peers.collect_reports() if report.members]
    if len(serving_peers) != 1:
        return
    (peer,) = serving_peers
    peer_url = settings.get_peer_url(peer.name)
    peer_id = next((member.id for member in peer.members if peer_url in member.peer_urls), None)
    status = await gateway.get_status()
    if peer_id is not None and status.leader == status.header.member_id:
        await gateway.transfer_leadership(peer_id)
        status = await gateway.get_status()
    if status.leader != peer_id:
        raise UnavailableError(f"{peer.name} is not the leader")
    supervisor_task.cancel()
    await asyncio.wait([supervisor_task])
    tail = await directory.read_log_tail()
    if tail is None or (tail.member_id, tail.highest_term) != (status.header.member_id, status.term):
        raise UnavailableError(f"etcd's log does not end in term {status.term}")
    await peers.send_request(peer.name, StopNotice(settings.name, tail.member_id, status.term), type(None))
