"""The difference between two placements. A node's death changes about 16 of 8,192 groups."""

from typing import TypeVar

import msgspec
from msgspec.structs import replace

from pinch.model.ownership import Group, Member, Placement

T = TypeVar("T")


class PlacementDelta(msgspec.Struct, frozen=True):
    digest: str  # Identifies the resulting placement, as the base of the next delta.
    header: Placement  # Without members and groups.
    member_count: int
    members: dict[int, Member]  # Those that differ from the base's, by index.
    group_count: int
    groups: dict[int, Group]


def create_delta(base: Placement, placement: Placement, digest: str) -> PlacementDelta:
    return PlacementDelta(
        digest,
        replace(placement, members=[], groups=[]),
        len(placement.members),
        _select_changes(base.members, placement.members),
        len(placement.groups),
        _select_changes(base.groups, placement.groups),
    )


def apply_delta(base: Placement, delta: PlacementDelta) -> Placement:
    return replace(
        delta.header,
        members=[delta.members.get(index) or base.members[index] for index in range(delta.member_count)],
        groups=[delta.groups.get(index) or base.groups[index] for index in range(delta.group_count)],
    )


def _select_changes(old_items: list[T], items: list[T]) -> dict[int, T]:
    # Encodings are compared, because equality ignores the order of a group's owners.
    encode = msgspec.msgpack.encode
    return {
        index: item
        for index, item in enumerate(items)
        if index >= len(old_items) or encode(item) != encode(old_items[index])
    }
