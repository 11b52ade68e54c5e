"""Decides whether the copy with the newest log may replace the others. No I/O.

etcd's database has no checksums, and etcd does not apply a log entry twice. A damaged database therefore
starts without some records, whatever its log holds. Intact copies have the same records at each revision,
and the one with the newest log has the highest revision.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import msgspec

from pinch.common.errors import UnavailableError

NO_GENERATION = -1


class CopySummary(msgspec.Struct, frozen=True):
    """A copy's records as of one revision."""

    revision: int
    """The requested revision, or the copy's latest if that is lower."""
    digest: bytes
    """The hash of every key, value and revision."""
    record_count: int
    last_write_revision: int
    """The highest revision of a record. etcd stores it apart from `revision`."""
    generation: int
    """The number of restores that the records descend from, or NO_GENERATION without a placement."""

    def describe_records(self) -> str:
        return f"{self.record_count} records with digest {self.digest[:4].hex()} at revision {self.revision}"


class HistoryGaps(msgspec.Struct, frozen=True):
    """The revisions from first_revision on whose transaction a copy lacks. An intact copy has none."""

    first_revision: int
    revisions: list[int]


class CopyConflictError(UnavailableError):
    """Copies differ, and do not show which of them is intact."""


class UnsettledConflictError(CopyConflictError):
    """One peer's copy differs from this member's, and the third shows nothing about them."""


class OutvotedCopyError(UnavailableError):
    """The peers' copies show that this member's is damaged, or from before a restore."""


@dataclass(frozen=True)
class Comparison:
    """A peer's copy at its latest revision, and this member's at that revision."""

    name: str
    summary: CopySummary
    own_summary: CopySummary | None
    """None if this member has compacted the revision."""
    is_prefix: bool = False
    """The peer's whole log is in this member's."""

    @property
    def is_equal(self) -> bool:
        return self.own_summary == self.summary

    @property
    def is_conflict(self) -> bool:
        return self.own_summary is not None and not self.is_equal

    def describe_conflict(self) -> str:
        own_records = self.own_summary.describe_records() if self.own_summary else "a later generation"
        return f"{self.name} has {self.summary.describe_records()}, where this replica has {own_records}"


def check_own_copy(
    own: CopySummary, comparisons: Sequence[Comparison], empty_count: int, outvoted_name: str | None = None
) -> None:
    """Raise OutvotedCopyError or CopyConflictError unless own may replace the peers' copies.

    comparisons has the peers whose copies are readable, and empty_count counts those that have none.
    outvoted_name is a peer whose copy differs, at one revision, from two that are equal.
    """
    for item in comparisons:
        if item.summary.generation > own.generation:
            raise OutvotedCopyError(f"{item.name} has the catalog of a later restore than this replica")
    obsolete = [
        item for item in comparisons if item.summary.generation < own.generation and not item.is_equal
    ]
    if obsolete and len(obsolete) + empty_count > 1:
        raise CopyConflictError(
            f"only this replica has the current catalog, and {' and '.join(item.name for item in obsolete)} "
            "an obsolete one: mount the current disks, or empty the others and restore the metadata"
        )
    conflicts = [item for item in comparisons if item.is_conflict and item not in obsolete]
    description = "; ".join(item.describe_conflict() for item in conflicts)
    if len(conflicts) > 1:
        raise OutvotedCopyError(f"both peers contradict this replica's records: {description}")
    for conflict in conflicts:
        confirmed_revision = max((item.summary.revision for item in comparisons if item.is_equal), default=0)
        last_revision = min(conflict.summary.revision, conflict.summary.last_write_revision)
        if conflict.name == outvoted_name or last_revision <= confirmed_revision:
            return
        if conflict.is_prefix and last_revision > own.revision:
            raise OutvotedCopyError(f"this replica's database lacks writes that its log has: {description}")
        raise UnsettledConflictError(
            f"the copies of the metadata differ, and no third one shows which is intact: {description}. "
            'See "Copies of the metadata differ" in the runbooks'
        )


def check_history_gaps(own: HistoryGaps, peer: HistoryGaps | None, conflict: UnsettledConflictError) -> None:
    """Return if only the peer's copy lacks a transaction that the other has. Otherwise raise."""
    if peer is None:
        raise conflict
    first_revision = max(own.first_revision, peer.first_revision)
    own_gaps, peer_gaps = (
        {item for item in gaps.revisions if item >= first_revision} for gaps in (own, peer)
    )
    if own_gaps > peer_gaps:
        raise OutvotedCopyError(f"this replica's database lacks revision {min(own_gaps - peer_gaps)}")
    if not peer_gaps > own_gaps:
        raise conflict
