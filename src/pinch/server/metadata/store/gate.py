"""The start gate: what a member whose etcd is stopped does next. No I/O.

A disk cannot reveal that it was rolled back, so no member resumes voting from its own disk:

- Where a cluster is running, the member joins it under a new ID, as a learner.
- Where none is, all three members stop and compare logs. An acknowledged write is on two disks, so with at
  most one of them damaged, the newest log holds it. That member restarts as the only voter, compares its
  records with those of the others (see `comparison`), and serves nothing until another has joined.
- If a member was stopped as the follower of a leader that has run ever since, no quorum has existed without
  that leader. Its log holds every acknowledged write, so it recovers without the third member.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import msgspec

from pinch.server.metadata.store.gateway import EtcdMember
from pinch.server.metadata.store.settings import MemberSettings
from pinch.server.metadata.store.wal import EMPTY_POSITION, LogPosition


class MemberReport(msgspec.Struct, frozen=True):
    name: str
    incarnation: str
    """Changes whenever is_stopped does, and with every new supervisor process."""
    is_stopped: bool
    """True if etcd neither runs nor is about to start."""
    position: LogPosition | None = None
    """The end of a stopped member's log. None until the log has been read."""
    highest_term: int = 0
    may_bootstrap: bool = False
    members: list[EtcdMember] = []
    """The membership, if this member is a voter that knows a leader. Otherwise empty."""


@dataclass(frozen=True)
class CompleteLog:
    """Evidence, kept only in memory, that no write was acknowledged after committed_position."""

    peer_incarnation: str
    """The stopped follower's incarnation. A later one may have formed a quorum with the third member."""
    committed_position: LogPosition


@dataclass(frozen=True)
class Wait:
    reason: str


@dataclass(frozen=True)
class Join:
    sponsors: list[MemberReport]
    """The peers that can add a learner."""
    stale_learner_id: int | None = None
    """The learner of a peer that has stopped. That peer may never manage to join, as with a full disk."""


@dataclass(frozen=True)
class Recover:
    term: int
    """Greater than every term that an earlier cluster or recovery has used."""


def decide_action(
    own: MemberReport,
    peers: Sequence[MemberReport],
    settings: MemberSettings,
    complete_log: CompleteLog | None = None,
) -> Wait | Join | Recover:
    """Decide from this member's report and those of the peers that answered."""
    if sponsors := [peer for peer in peers if peer.members]:
        own_url = settings.get_peer_url(own.name)
        members = [member for sponsor in sponsors for member in sponsor.members]
        learners = [member for member in members if member.is_learner and own_url not in member.peer_urls]
        stopped_urls = {settings.get_peer_url(peer.name) for peer in peers if peer.is_stopped}
        if any(stopped_urls.isdisjoint(learner.peer_urls) for learner in learners):
            return Wait("waiting for another member to catch up, since etcd allows one learner")
        return Join(sponsors, learners[0].id if learners else None)
    if missing_names := sorted(set(settings.peer_names) - {peer.name for peer in peers}):
        if (
            complete_log is not None
            and [peer.incarnation for peer in peers] == [complete_log.peer_incarnation]
            and (own.position or EMPTY_POSITION) >= complete_log.committed_position
        ):
            if peers[0].position is None:  # Until then it reports no term, which fails the only attempt.
                return Wait(f"waiting for {peers[0].name} to read its log")
            return _create_recovery([own, *peers])
        unit_names = " ".join(f"pinch-{name}" for name in missing_names)
        return Wait(
            f"no quorum is running; recovery needs an answer from {' and '.join(missing_names)}: run "
            f"`systemctl start {unit_names}` there, or `pinch cluster up DIRECTORY` for a cluster on one "
            "machine. An empty data directory can replace one lost disk"
        )
    reports = [own, *peers]
    for report in reports:
        if not report.is_stopped:
            return Wait(f"waiting for {report.name} to find a leader or stop")
        if report.position is None:
            return Wait(f"waiting for {report.name} to read its log")
    newest = max(reports, key=lambda report: (report.position, report.may_bootstrap, report.name))
    empty_names = sorted(report.name for report in reports if report.position == EMPTY_POSITION)
    if len(empty_names) > 1 and not newest.may_bootstrap:
        return Wait(
            f"{', '.join(empty_names)} have no data; restore their disks, or bootstrap {newest.name} "
            "to continue with the records it has"
        )
    if newest.name != own.name:
        return Wait(f"waiting for {newest.name}, which has the newest log, to start")
    return _create_recovery(reports)


def is_recovery_blocked(peers: Sequence[MemberReport], settings: MemberSettings) -> bool:
    """For a running member without a leader: return True if all three could recover once they stop.

    A stopped peer can join only through a leader, which a member whose etcd hangs never helps to elect.
    """
    return (
        len(peers) == len(settings.peer_names)
        and any(peer.is_stopped for peer in peers)
        and not any(peer.members for peer in peers)
    )


def _create_recovery(reports: Sequence[MemberReport]) -> Recover:
    # A recovery writes entries in its own term, and then in the next as leader.
    return Recover(term=max(report.highest_term for report in reports) + 2)
