"""A delta reproduces a placement exactly."""

import itertools

import msgspec
from msgspec.structs import replace

from pinch.model.balancing import update_placement
from pinch.model.membership import add_nodes, remove_node
from pinch.model.ownership import Member, Placement
from pinch.model.placement_delta import PlacementDelta, apply_delta, create_delta

MEMBERS = [Member(f"node-{index}", f"host:{index}", f"domain-{index}", True) for index in range(40)]


def test_every_pair_of_placements_has_an_exact_delta():
    placements = [Placement(), add_nodes(Placement(), MEMBERS[:20])]
    placements.append(add_nodes(placements[-1], MEMBERS))  # This splits the groups.
    placements.append(update_placement(placements[-1], [replace(MEMBERS[0], is_live=False), *MEMBERS[1:]]))
    placements.append(update_placement(placements[-1], MEMBERS))
    placements.append(remove_node(placements[-1], "node-3", force=True))
    for base, placement in itertools.product(placements, repeat=2):
        delta = msgspec.msgpack.decode(
            msgspec.msgpack.encode(create_delta(base, placement, "")), type=PlacementDelta
        )
        assert msgspec.msgpack.encode(apply_delta(base, delta)) == msgspec.msgpack.encode(placement)


def test_a_death_changes_only_the_groups_of_that_node():
    base = add_nodes(Placement(), MEMBERS)
    delta = create_delta(
        base, update_placement(base, [replace(base.members[0], is_live=False), *base.members[1:]]), ""
    )
    assert list(delta.members) == [0]
    assert list(delta.groups) == [index for index, group in enumerate(base.groups) if 0 in group.owners]
