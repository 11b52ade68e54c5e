"""The placement's invariants under any sequence of membership changes."""

import contextlib
import itertools
from collections import Counter

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from pinch.common.errors import UsageError
from pinch.model.balancing import update_placement
from pinch.model.membership import add_nodes, remove_node, set_copy_count, set_draining
from pinch.model.ownership import MAX_NODE_COUNT, Member, Placement
from pinch.model.placement import OWNER_PAIR, ClusterMap, StorageNode
from pinch.server.metadata.store.interface import MAX_TRANSACTION_BYTES


def create_member(index, domain=None, capacity=4 << 20):
    address = f"10.0.{index // 250}.{index % 250}:7000"
    return Member(f"storage-{index}", address, domain or f"d{index}", True, capacity_mebibytes=capacity)


def create_placement(node_count):
    return add_nodes(Placement(), [create_member(index) for index in range(node_count)])


def change_member(placement, index, **changes):
    members = list(placement.members)
    members[index] = replace(members[index], **changes)
    return update_placement(placement, members)


def set_live(placement, index, is_live):
    return change_member(placement, index, is_live=is_live)


def set_full(placement, indexes, is_full=True):
    members = [
        replace(member, is_full=is_full) if index in indexes else member
        for index, member in enumerate(placement.members)
    ]
    return update_placement(placement, members)


def settle_groups(placement):
    return update_placement(placement, placement.members, dict.fromkeys(placement.migrating_groups, ()))


def count_owned_groups(placement):
    return Counter(index for group in placement.groups for index in group.owners)


def get_first_digest(placement, group_index):
    return (group_index * (1 << 32) // len(placement.groups)).to_bytes(4) + bytes(28)


@pytest.mark.parametrize(("node_count", "max_map_bytes"), [(2, 1200), (3, 1200), (16, 1600), (1000, 64000)])
def test_map_is_balanced_and_small(node_count, max_map_bytes):
    placement = create_placement(node_count)
    loads = count_owned_groups(placement)
    assert len(loads) == node_count
    assert max(loads.values()) - min(loads.values()) <= 1
    assert len(msgspec.msgpack.encode(placement.cluster_map)) <= max_map_bytes


def test_largest_placement_fits_one_transaction():
    assert len(msgspec.msgpack.encode(create_placement(MAX_NODE_COUNT))) < MAX_TRANSACTION_BYTES * 0.6


def test_new_node_takes_only_its_share():
    before = create_placement(16)
    after = add_nodes(before, [create_member(16)])
    loads = count_owned_groups(after)
    assert len(loads) == 17 and max(loads.values()) - min(loads.values()) <= 1
    assert sum(len(group.sources) for group in after.groups) == loads[16]


def test_dead_node_is_read_last_and_repaired_by_all_others():
    before = create_placement(16)
    after = set_live(before, 5, False)
    substitutes = Counter()
    for index, (old, new) in enumerate(zip(before.groups, after.groups, strict=True)):
        nodes = after.cluster_map.get_read_nodes(get_first_digest(after, index))
        if 5 in old.owners:
            (survivor,) = old.owners.keys() - {5}
            (substitute,) = new.owners.keys() - {survivor}
            assert [node.name for node in nodes] == [f"storage-{item}" for item in (survivor, substitute, 5)]
            substitutes[substitute] += 1
        else:
            assert new == old
    assert len(substitutes) == 15
    assert max(substitutes.values()) <= 3


def test_returning_node_gets_its_own_groups_back():
    before = create_placement(16)
    after = set_live(settle_groups(set_live(before, 5, False)), 5, True)
    assert [set(group.owners) for group in after.groups] == [set(group.owners) for group in before.groups]
    assert {group.owners[5] for group in after.groups if 5 in group.owners} == {after.epoch}


def test_nothing_moves_when_most_nodes_die_at_once():
    before = create_placement(16)
    members = [replace(member, is_live=index < 3) for index, member in enumerate(before.members)]
    assert update_placement(before, members).groups == before.groups


def test_full_nodes_stay_holders_of_their_groups_and_nothing_migrates():
    before = placement = create_placement(16)
    for index in range(3):
        placement = set_full(placement, [index])
        assert not placement.migrating_groups
    assert count_owned_groups(placement).keys() == set(range(3, 16))
    for old, new in zip(before.groups, placement.groups, strict=True):
        assert set(old.owners) <= set(new.holders)
        assert new == old or not old.owners.keys().isdisjoint(range(3))
    after = settle_groups(set_full(placement, range(3), False))
    assert [set(group.holders) for group in after.groups] == [set(group.owners) for group in before.groups]


def test_avoided_node_keeps_its_chunks_and_gets_its_groups_back():
    before = create_placement(6)
    during = change_member(before, 2, is_avoided=True)
    assert not count_owned_groups(during)[2] and not during.migrating_groups
    assert all(
        set(old.owners) <= set(new.holders) for old, new in zip(before.groups, during.groups, strict=True)
    )
    after = settle_groups(change_member(during, 2, is_avoided=False))
    assert [set(group.holders) for group in after.groups] == [set(group.holders) for group in before.groups]
    assert count_owned_groups(change_member(create_placement(2), 0, is_avoided=True))[0] == 256


def test_repair_uses_no_full_node_and_leaves_it_its_copies():
    before = set_full(create_placement(6), [0])
    repairing = set_live(before, 1, False)
    assert repairing.migrating_groups == {
        index for index, group in enumerate(before.groups) if 1 in group.holders
    }
    after = settle_groups(repairing)
    assert not after.migrating_groups
    assert count_owned_groups(after).keys() == {2, 3, 4, 5}
    assert all(group.sources == ((0,) if 0 in group.homes else ()) for group in after.groups)


def test_full_node_stays_an_owner_if_no_other_failure_domain_has_space():
    before = add_nodes(Placement(), [create_member(index, f"rack-{min(index, 1)}") for index in range(3)])
    assert set_full(before, [0]).groups == before.groups
    assert set_full(before, range(3)).groups == before.groups


def test_added_node_takes_groups_from_a_full_one():
    before = set_full(create_placement(4), [0])
    after = settle_groups(add_nodes(before, [create_member(4)]))
    held_counts = [sum(0 in group.holders for group in placement.groups) for placement in (before, after)]
    assert held_counts[0] == 128
    assert held_counts[1] in (102, 103)


@pytest.mark.parametrize("copy_count", [2, 3])
def test_largest_placement_fits_one_transaction_while_its_nodes_fill(copy_count):
    placement = create_placement(MAX_NODE_COUNT)
    placement = set_copy_count(placement, copy_count) or placement
    for start in range(0, MAX_NODE_COUNT, 256):
        placement = set_full(placement, range(start, start + 256))
        assert len(msgspec.msgpack.encode(placement)) < MAX_TRANSACTION_BYTES * 0.9


def test_one_failure_domain_has_no_groups():
    assert add_nodes(Placement(), [create_member(index, "rack") for index in range(3)]).groups == []


def test_map_tolerates_one_node():
    node = StorageNode("only", "127.0.0.1:1")
    assert ClusterMap(1, [node], OWNER_PAIR.pack(0, 0)).get_read_nodes(b"\xff" * 32) == [node]


def test_membership_changes_are_validated():
    placement = create_placement(2)
    assert add_nodes(placement, [create_member(1)]) is None
    with pytest.raises(UsageError, match="already exists"):
        add_nodes(placement, [replace(create_member(1), address="other:1")])
    with pytest.raises(UsageError, match="same address"):
        add_nodes(placement, [replace(create_member(1), name="other")])
    with pytest.raises(UsageError, match="add a node first"):
        set_draining(placement, "storage-0", True)
    with pytest.raises(UsageError, match="drain it first"):
        remove_node(create_placement(3), "storage-0", force=False)


def test_repair_of_one_of_100_nodes_has_many_sources():
    placement = create_placement(100)
    shared_counts = Counter(frozenset(group.owners) for group in placement.groups)
    assert min(count_owned_groups(placement).values()) >= 40 and max(shared_counts.values()) <= 2


def test_third_copies_move_nothing_and_are_balanced():
    two = create_placement(16)
    three = set_copy_count(two, 3)
    assert set(count_owned_groups(three).values()) == {48} and not three.migrating_groups
    for index, (old, new) in enumerate(zip(two.groups, three.groups, strict=True)):
        nodes = three.cluster_map.get_read_nodes(get_first_digest(three, index))
        assert [node.name for node in nodes] == [f"storage-{item}" for item in new.owners]
        assert list(new.owners)[:2] == list(old.owners)
    lowered = set_copy_count(three, 2)
    assert set(count_owned_groups(lowered).values()) == {32}
    assert all(
        set(old.owners) <= set(new.holders) for old, new in zip(three.groups, lowered.groups, strict=True)
    )


@pytest.mark.parametrize("change", [{"is_live": False}, {"is_full": True}, {"is_avoided": True}])
def test_third_owner_without_a_substitute_becomes_a_source(change):
    before = set_copy_count(create_placement(3), 3)
    during = change_member(before, 1, **change)
    assert all((set(group.owners), group.sources) == ({0, 2}, (1,)) for group in during.groups)
    after = update_placement(during, before.members)
    assert all(group.owners[1] == after.epoch and not group.sources for group in after.groups)


def test_lowered_count_releases_the_third_copies_of_full_nodes():
    two = create_placement(4)
    placement = set_copy_count(two, 3)
    for index in range(4):
        placement = set_full(placement, [index])
    lowered = settle_groups(set_copy_count(placement, 2))
    assert [set(group.holders) for group in lowered.groups] == [set(group.owners) for group in two.groups]


def test_three_copies_need_three_independent_domains():
    with pytest.raises(UsageError, match="has 2: add a node"):
        set_copy_count(create_placement(2), 3)
    members = [replace(create_member(index), machine_id=f"m{index % 2}") for index in range(4)]
    with pytest.raises(UsageError, match="has 2: add a node"):
        set_copy_count(add_nodes(Placement(), members), 3)
    with pytest.raises(UsageError, match="not 4"):
        set_copy_count(create_placement(5), 4)
    with pytest.raises(UsageError, match="remain for 3 copies"):
        set_draining(set_copy_count(create_placement(3), 3), "storage-0", True)
    assert remove_node(set_copy_count(create_placement(3), 3), "storage-0", force=True).copy_count == 3


ACTIONS = ["add", "add-many", "kill", "revive", "drain", "undrain", "remove", "settle", "fill", "free"]
ACTIONS += ["avoid", "admit", "resize", "copies", "copies"]


@pytest.mark.parametrize("added_capacity", [0, 4 << 20])  # `pinch node add` states none.
@settings(deadline=None, max_examples=4 * len(ACTIONS))
@given(st.lists(st.tuples(st.sampled_from(ACTIONS), st.integers(0, 100)), max_size=12))
def test_holders_are_kept_until_settled(added_capacity, actions):
    placement = create_placement(4)
    new_indexes = itertools.count(4)
    for action, number in actions:
        before, index = placement, number % len(placement.members)
        name = placement.members[index].name
        with contextlib.suppress(UsageError):
            if action.startswith("add"):
                members = [
                    create_member(next(new_indexes), f"d{number % 5}", added_capacity)
                    for _ in range(1 + 30 * (action != "add"))
                ]
                placement = add_nodes(before, members)
            elif action in ("kill", "revive"):
                placement = set_live(before, index, action == "revive")
            elif action in ("fill", "free"):
                placement = set_full(before, [index], action == "fill")
            elif action in ("avoid", "admit"):
                placement = change_member(before, index, is_avoided=action == "avoid")
            elif action == "resize":
                placement = change_member(before, index, capacity_mebibytes=(number + 1) << 17)
            elif action == "copies":
                placement = set_copy_count(before, 5 - before.copy_count)
            elif action in ("drain", "undrain"):
                placement = set_draining(before, name, action == "drain") or before
            else:
                placement = remove_node(before, name, False) if action == "remove" else settle_groups(before)
        assert placement is before or placement.epoch > before.epoch
        for group_index, group in enumerate(placement.groups):
            digest = get_first_digest(placement, group_index)
            old = before.get_group(digest)
            old_owners = {before.members[index].name: epoch for index, epoch in old.owners.items()}
            owners = [placement.members[index] for index in group.owners]
            assert 2 <= len({owner.failure_domain for owner in owners}) == len(owners) <= placement.copy_count
            assert len(owners) == 2 or all(owner.is_live and not owner.is_bypassed for owner in owners)
            assert len(set(group.holders)) == len(group.holders)
            for index, epoch in group.owners.items():
                assert epoch > before.epoch or epoch == old_owners[placement.members[index].name]
            holders = [placement.members[index] for index in group.holders]
            if group.is_deferred:
                assert all(member.is_live and not member.is_draining for member in holders)
                assert group.sources and any(member.is_bypassed for member in holders)
            expected = old.owners if action == "settle" and not old.is_deferred else old.holders
            read_names = {node.name for node in placement.cluster_map.get_read_nodes(digest)}
            assert read_names >= {before.members[index].name for index in expected}
