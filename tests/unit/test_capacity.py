"""Groups follow the nodes' capacities, and move no more than they must."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from pinch.model.balancing import update_placement
from pinch.model.capacity import update_capacities
from pinch.model.membership import add_nodes
from pinch.model.messages import Heartbeat
from pinch.model.ownership import Group, Placement
from tests.unit.test_balancing import change_member, create_member, create_placement, set_live

TEBIBYTE = 1 << 40


def count_homes(placement):
    return Counter(index for group in placement.groups for index in group.homes)


def count_moves(before, after):
    split_factor = len(after.groups) // len(before.groups)
    return sum(
        len(set(new.homes) - set(before.groups[index // split_factor].homes))
        for index, new in enumerate(after.groups)
    )


def get_usable_share(placement):
    """Return the share of all capacity that is used when the first disk is full."""
    capacities = [member.capacity_mebibytes for member in placement.members]
    group_size = min(capacities[index] / count for index, count in count_homes(placement).items())
    return 2 * len(placement.groups) * group_size / sum(capacities)


def create_heartbeat(size, used_fraction=0.0, machine_id="", device_number=1, capacity_bytes=None):
    heartbeat = Heartbeat("", 0, {}, [], int(size * (1 - used_fraction)), 0, "", machine_id, device_number)
    return replace(heartbeat, disk_bytes=size, capacity_bytes=capacity_bytes)


def report_disks(members, sizes, **options):
    heartbeats = {
        member.name: create_heartbeat(size * TEBIBYTE, machine_id=member.name, **options)
        for member, size in zip(members, sizes, strict=True)
    }
    return update_capacities(members, heartbeats)


@pytest.mark.parametrize(("node_count", "domain_count"), [(6, 6), (16, 4), (32, 5), (100, 100), (1000, 20)])
@pytest.mark.parametrize("seed", range(3))
def test_unequal_disks_fill_together(node_count, domain_count, seed):
    sizes = random.Random(seed).choices([1, 2, 4, 4], k=node_count)
    members = [create_member(index, f"d{index % domain_count}", 0) for index in range(node_count)]
    before = add_nodes(Placement(), members)
    after = update_placement(before, report_disks(before.members, sizes))
    assert get_usable_share(after) >= 0.9
    required_count = (count_homes(after) - count_homes(before)).total()
    assert count_moves(before, after) <= 1.1 * required_count
    assert count_moves(after, set_live(after, 0, False)) == 0


def test_added_node_gets_its_share_once_it_has_reported_and_nothing_else_moves():
    before = create_placement(16)
    added = add_nodes(before, [create_member(16, capacity=0)])
    assert count_moves(before, added) == 0
    after = update_placement(added, report_disks(added.members, [4] * 16 + [1]))
    assert count_moves(before, after) == count_homes(after)[16] in (15, 16)


def test_disk_that_exceeds_all_others_together_holds_one_copy_of_everything():
    placement = change_member(create_placement(4), 0, capacity_mebibytes=1 << 30)
    assert sorted(count_homes(placement).values()) == [85, 85, 86, 256]


def test_earlier_cluster_moves_nothing_until_an_operator_acts_or_a_disk_fills():
    members, sizes = [create_member(index, capacity=0) for index in range(3)], [1, 4, 4]
    unbalanced = Placement(9, members, [Group((0, 1), {0: 1, 1: 1})] * 256)
    assert count_moves(unbalanced, set_live(unbalanced, 2, False)) == 0
    assert report_disks(members, sizes, used_fraction=0.6) == members
    expected = [
        replace(item, capacity_mebibytes=size << 20) for item, size in zip(members, sizes, strict=True)
    ]
    assert report_disks(members, sizes, used_fraction=0.8) == expected
    added = add_nodes(unbalanced, [create_member(3, capacity=0)])
    assert report_disks(added.members, [*sizes, 4])[:3] == expected
    stated = report_disks(members, sizes, capacity_bytes=TEBIBYTE)
    assert [member.capacity_mebibytes for member in stated] == [1 << 20] * 3


def test_nodes_divide_their_file_system_and_neither_a_restart_nor_a_small_change_counts():
    members = [replace(create_member(index, capacity=-1), machine_id="one") for index in range(3)]

    def report_devices(members, device_numbers, size=TEBIBYTE):
        heartbeats = {
            member.name: create_heartbeat(size, machine_id="one", device_number=number)
            for member, number in zip(members, device_numbers, strict=False)
        }
        return update_capacities(members, heartbeats)

    members = report_devices(members, [1, 1, 2])
    assert [member.capacity_mebibytes for member in members] == [1 << 19, 1 << 19, 1 << 20]
    assert report_devices(members, [1]) == members
    assert report_devices(members, [1, 1, 2], TEBIBYTE * 95 // 100) == members
    assert report_devices(members, [1, 1, 2], 2 * TEBIBYTE)[2].capacity_mebibytes == 1 << 21


def test_first_node_of_a_new_machine_gets_no_more_than_its_final_share():
    members = [
        replace(create_member(index, capacity=-1), address=f"new:{7410 + index}") for index in range(4)
    ]
    for started_count in range(1, 5):
        heartbeats = {
            item.name: create_heartbeat(TEBIBYTE, machine_id="new") for item in members[:started_count]
        }
        members = update_capacities(members, heartbeats)
        assert [item.capacity_mebibytes for item in members[:started_count]] == [1 << 18] * started_count
