"""Replicas are on different machines, whatever the nodes' addresses and failure domains."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from pinch.common.errors import UsageError
from pinch.model.balancing import update_placement
from pinch.model.membership import add_nodes, remove_node, set_draining
from pinch.model.messages import ReplicaStatus
from pinch.model.ownership import Member, Placement
from pinch.model.topology import find_silent_machine, update_machine_ids
from pinch.server.metadata.failure_detector import FailureDetector
from pinch.server.metadata.health import create_cluster_status


def create_members(machine_ids, domains=None):
    return [
        Member(
            f"n{index}",
            f"host-{index}:1",
            domains[index] if domains else f"d{index}",
            True,
            False,
            machine_id,
        )
        for index, machine_id in enumerate(machine_ids)
    ]


def list_owner_pairs(placement):
    return [[placement.members[index] for index in group.owners] for group in placement.groups]


@settings(max_examples=100)
@given(st.lists(st.tuples(*[st.sampled_from("abcd")] * 3, st.booleans()), min_size=2, max_size=10))
def test_map_without_machines_is_repaired_and_keeps_its_holders(nodes):
    members = [
        Member(f"n{index}", f"{host}:{index + 1}", domain, True)
        for index, (_, host, domain, _) in enumerate(nodes)
    ]
    before = add_nodes(Placement(), members)
    members = [
        replace(member, machine_id=node[0], is_live=node[3])
        for member, node in zip(members, nodes, strict=True)
    ]
    after = update_placement(before, members)
    for old, new, (first, second) in zip(before.groups, after.groups, list_owner_pairs(after), strict=True):
        assert set(old.holders) <= set(new.holders)
        assert first.machine_id != second.machine_id or len({node[0] for node in nodes}) == 1


def test_machine_in_two_domains_keeps_both_constraints():
    placement = add_nodes(Placement(), create_members("aabcd", ["r1", "default", "r1", "r2", "r3"]))
    for first, second in list_owner_pairs(placement):
        assert first.machine_id != second.machine_id and first.failure_domain != second.failure_domain


def test_node_with_an_unknown_machine_is_no_second_machine():
    placement = add_nodes(Placement(), create_members([""] * 4))
    assert update_placement(placement, create_members(["a", "a", "a", ""])).groups == placement.groups


@pytest.mark.parametrize(
    ("reported_ids", "expected"), [({"n0": "x"}, "xxxb"), ({"n0": "x", "n1": "a"}, "xaab"), ({}, "aaab")]
)
def test_silent_nodes_follow_a_reboot_but_not_a_moved_node(reported_ids, expected):
    assert update_machine_ids(create_members("aaab"), reported_ids) == create_members(expected)


def test_last_node_of_the_second_machine_is_removed_only_by_force():
    placement = add_nodes(Placement(), create_members("aab"))
    with pytest.raises(UsageError, match="on one machine"):
        set_draining(placement, "n2", True)
    assert all(len(pair) == 2 for pair in list_owner_pairs(remove_node(placement, "n2", force=True)))


@pytest.mark.parametrize(("machine_ids", "is_dead"), [("a" * 10 + "b" * 10, True), ("a" * 20, False)])
def test_silent_machine_is_one_failure(machine_ids, is_dead):
    members, detector = create_members(machine_ids), FailureDetector(10)
    names = {member.name for member in members[:10]}
    for now in range(1, 13):
        dead_names = detector.record_round(
            names, dict.fromkeys(names, 0), now, now, find_silent_machine(members, names)
        )
    assert dead_names == (names if is_dead else set())


@pytest.mark.parametrize(("machine_ids", "warning_count"), [("abc", 0), ("aab", 1)])
def test_status_warns_of_metadata_replicas_on_one_machine(machine_ids, warning_count):
    replicas = [ReplicaStatus("name", "host:1", "serving", machine_id=item) for item in machine_ids]
    placement = add_nodes(Placement(), create_members("ab"))
    assert len(create_cluster_status(placement, {}, {}, replicas, None).warnings) == warning_count


def create_racks(is_third_started):
    """a and b are in rack1, and c is in rack2."""
    return [
        Member("a", "a:1", "rack1", is_live=True, machine_id="a"),
        Member("b", "b:1", "rack1", is_live=True, machine_id="b"),
        Member("c", "c:1", "rack2", is_live=is_third_started, machine_id="c" if is_third_started else ""),
    ]


def test_replicas_share_no_domain_while_the_other_has_reported_no_machine():
    placement = update_placement(Placement(), create_racks(is_third_started=False))
    assert placement.groups and all(2 in group.owners for group in placement.groups)


def test_last_started_node_of_the_second_domain_cannot_be_drained():
    members = [*create_racks(is_third_started=True), Member("d", "d:1", "rack2", is_live=False)]
    placement = update_placement(Placement(), members)
    with pytest.raises(UsageError, match="one failure domain"):
        set_draining(placement, "c", True)
    assert set_draining(placement, "d", True) and remove_node(placement, "c", force=True)
