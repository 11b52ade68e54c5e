"""The copies of a moving group count only if they are on different machines and failure domains."""

from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from pinch.model.balancing import update_placement
from pinch.model.messages import Inventory
from pinch.model.ownership import Group, Member, Placement
from pinch.model.topology import find_equivalent_holder
from pinch.server.metadata.audit_client import AuditClient, Fingerprints
from pinch.server.metadata.dataset_audit import DatasetIndex
from pinch.server.storage.replication import select_exposed_chunks


@pytest.mark.parametrize(
    ("machine_ids", "holder_indexes", "is_replicated"),
    [
        ("aba", (0, 2), False),
        ("aba", (0, 1), True),
        ("aba", (1, 2), True),
        ("aba", (0, 1, 2), True),
        ("aab", (0, 1), True),  # The cluster grows to a second machine.
        ("aaa", (0, 2), True),
        ("abc", (0, 2), True),
    ],
)
async def test_source_and_new_owner_on_one_machine_are_one_copy(machine_ids, holder_indexes, is_replicated):
    """The members are the source, the owner that stays, and the new owner."""
    members = [
        Member(f"n{index}", str(index), "d", True, False, item) for index, item in enumerate(machine_ids)
    ]
    placement = Placement(2, members, [Group((1, 2), {1: 1, 2: 2}, (0,))])
    index = DatasetIndex(None)
    index.prefixes = np.array([7], np.uint64)

    async def send_request(address, *arguments):
        return msgspec.msgpack.encode((7).to_bytes(8) * (int(address) in holder_indexes))

    client = AuditClient(SimpleNamespace(send_request=send_request), lambda name: True, ())
    fingerprints = Fingerprints(placement, {"dataset": dict.fromkeys(range(3), b"")})
    (count,), _ = await client.count_copies("dataset", index, fingerprints)
    assert min(count, 2) == (2 if is_replicated else 1)


def test_both_new_owners_count_as_the_source_on_their_machine():
    members = [Member(f"n{index}", str(index), "d", True, False, item) for index, item in enumerate("aabb")]
    group = Group((1, 3), {1: 2, 3: 3}, (0, 2))
    assert [find_equivalent_holder(members, group, holder) for holder in range(4)] == [0, 0, 2, 2]


@pytest.mark.parametrize(
    ("peer_machine_ids", "is_pulled"),
    [("aa", True), ("ab", False), ("ac", False), ("bb", False), (("", ""), False)],
)
def test_damaged_holder_pulls_a_chunk_that_only_one_other_machine_has(peer_machine_ids, is_pulled):
    inventories = dict.fromkeys(range(2), Inventory({"dataset": ["chunk"]}))
    peers = {
        index: Member("n", "", f"d{index}", machine_id=item) for index, item in enumerate(peer_machine_ids)
    }
    selected = select_exposed_chunks(inventories, peers, Member("n", "", "own", machine_id="b"))
    assert selected[0].chunks == {"dataset": ["chunk"] * is_pulled}


def test_original_owners_stay_distinct_if_the_nodes_of_a_second_machine_start_in_turn():
    members = [Member(f"n{index}", f"a:{index}", f"n{index}", True, False, "a") for index in range(2)]
    placement = update_placement(Placement(), list(members))
    members += [Member(f"n{index}", f"b:{index}", "b") for index in (2, 3)]
    placement = update_placement(placement, list(members))
    for index in (2, 3):
        members[index] = msgspec.structs.replace(members[index], is_live=True, machine_id="b")
        placement = update_placement(placement, list(members))
        for group in placement.groups:
            assert [find_equivalent_holder(members, group, holder) for holder in (0, 1)] == [0, 1]
    assert any(2 in group.sources for group in placement.groups)


def test_owners_of_consecutive_drains_count_as_the_source_on_their_machine():
    members = [
        Member(f"n{index}", f"{item}:{index}", item, True, False, item) for index, item in enumerate("aabb")
    ]
    placement = update_placement(Placement(), list(members))
    group_index = next(index for index, group in enumerate(placement.groups) if set(group.owners) == {0, 2})
    for index in (0, 2):
        members[index] = msgspec.structs.replace(members[index], is_draining=True)
        placement = update_placement(placement, list(members))
    group = placement.groups[group_index]
    assert [find_equivalent_holder(members, group, holder) for holder in range(4)] == [0, 0, 2, 2]


@pytest.mark.parametrize(
    ("domains", "group", "expected_holders"),
    [
        ("abab", Group((2, 3), {2: 2, 3: 3}, (1, 0), 2), [0, 1, 0, 1]),
        ("abaa", Group((1, 3), {1: 1, 3: 3}, (2, 0), 2), [2, 1, 2, 2]),
        ("abcd", Group((2, 3), {2: 2, 3: 3}, (1, 0), 2), [0, 1, 2, 3]),
        ("aaab", Group((1, 2), {1: 1, 2: 2}, (0,), 2), [0, 1, 2, 3]),
    ],
)
def test_holders_in_one_failure_domain_are_one_copy(domains, group, expected_holders):
    members = [Member(f"n{index}", "", item, True, False, f"m{index}") for index, item in enumerate(domains)]
    assert [find_equivalent_holder(members, group, holder) for holder in range(4)] == expected_holders


@pytest.mark.parametrize(("peer_domains", "is_pulled"), [("aa", True), ("ab", False), ("ac", False)])
def test_damaged_holder_pulls_a_chunk_that_only_one_other_failure_domain_has(peer_domains, is_pulled):
    inventories = dict.fromkeys(range(2), Inventory({"dataset": ["chunk"]}))
    peers = {index: Member("n", "", item, machine_id=f"m{index}") for index, item in enumerate(peer_domains)}
    selected = select_exposed_chunks(inventories, peers, Member("n", "", "b", machine_id="own"))
    assert selected[0].chunks == {"dataset": ["chunk"] * is_pulled}


@pytest.mark.parametrize(("initial_epoch", "copy_count"), [(0, 2), (1, 1)])
def test_growth_without_a_move_epoch_counts_only_the_first_owners_as_two_copies(initial_epoch, copy_count):
    """Until that growth ends. A later owner's record equals that of a new owner on its source's machine."""
    members = [Member(f"n{index}", f"a:{index}", f"n{index}", True, False, "a") for index in range(2)]
    placement = update_placement(Placement(initial_epoch), list(members))
    members += [Member(f"n{index}", f"b:{index}", "b") for index in (2, 3)]
    placement = update_placement(placement, list(members))
    for index in (2, 3):
        members[index] = msgspec.structs.replace(members[index], is_live=True, machine_id="b")
        placement = update_placement(placement, list(members))
    groups = [msgspec.structs.replace(group, move_epoch=0) for group in placement.groups]
    counts = [len({find_equivalent_holder(members, group, holder) for holder in (0, 1)}) for group in groups]
    assert min(counts) == copy_count
