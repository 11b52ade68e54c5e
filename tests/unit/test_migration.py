"""If the data fits on the live disks, every migration ends, and no step takes a needed copy from a chunk."""

import itertools

import pytest
from msgspec.structs import replace

from pinch.model.membership import add_nodes, set_draining
from pinch.model.messages import Heartbeat, Survey
from pinch.model.ownership import Placement
from pinch.server.metadata.monitor import find_settled_groups
from tests.support.disk_simulation import DiskSimulation
from tests.unit.test_balancing import (
    change_member,
    create_member,
    create_placement,
    set_full,
    set_live,
    settle_groups,
)

SMALL_DISK_BYTES, LARGE_DISK_BYTES = 400 << 20, 5 << 40
CHANGES = ("growth", "loss", "cancellation", "replacement")


def simulate_change(seed, change, disk_sizes, copy_count, fraction, chunks_per_group=16):
    simulation = DiskSimulation(seed, disk_sizes, copy_count, chunks_per_group)
    simulation.publish_chunks(fraction)
    simulation.run_until_idle()
    index = simulation.generator.randrange(len(disk_sizes))
    if change == "loss":
        simulation.lose_disk(index)
    elif change == "cancellation":
        simulation.set_draining(index, True)
    else:
        added_count = 1 + len(disk_sizes) // 5 * (change == "growth")
        simulation.add_nodes([disk_sizes[index]] * added_count)
    for _ in range(simulation.generator.choice([0, 3, 30, 100])):
        simulation.run_step()
    if change == "loss":
        simulation.set_live(index, True)
    elif change != "growth":
        simulation.set_draining(index, change == "replacement")
    simulation.run_until_idle()
    assert not simulation.placement.migrating_groups
    assert min(simulation.count_copies()) >= copy_count
    assert simulation.publish_chunks(simulation.get_used_fraction() + 0.002)


@pytest.mark.parametrize(
    ("seed", "case"),
    list(enumerate(itertools.product(CHANGES, (2, 3), (SMALL_DISK_BYTES, LARGE_DISK_BYTES)))),
)
@pytest.mark.parametrize("shares", [(1, 1, 1, 1, 1, 1), (1, 2, 1, 3, 2)], ids=["equal", "unequal"])
def test_migration_ends_in_a_nearly_full_cluster(seed, case, shares):
    change, copy_count, disk_bytes = case
    # A node of 400 MiB stays full until 8% of it is free.
    fraction = 1 if change == "growth" else 0.88 if disk_bytes == SMALL_DISK_BYTES else 0.95
    simulate_change(seed, change, [share * disk_bytes for share in shares], copy_count, fraction)


@pytest.mark.parametrize(("node_count", "change", "fraction"), [(2, "growth", 1), (100, "loss", 0.9)])
def test_migration_ends_in_the_smallest_and_a_large_cluster(node_count, change, fraction):
    simulate_change(0, change, [LARGE_DISK_BYTES] * node_count, 2, fraction, 4)


@pytest.mark.parametrize("node_count", [3, 4, 16])
def test_cancelled_drain_restores_the_homes(node_count):
    before = create_placement(node_count)
    after = set_draining(set_draining(before, "storage-0", True), "storage-0", False)
    moved_count = sum(
        set(new.homes) != set(old.homes) for old, new in zip(before.groups, after.groups, strict=True)
    )
    assert moved_count <= 4


def test_groups_of_one_full_machine_migrate_to_a_second_machine():
    placement = create_placement(3)
    for index in range(3):
        placement = change_member(
            placement, index, machine_id="first", is_live=index < 2, is_draining=index == 2
        )
    placement = set_full(settle_groups(placement), [0, 1])
    placement = change_member(placement, 2, machine_id="second", is_live=True, is_draining=False)
    assert len(change_member(placement, 2).migrating_groups) == len(placement.groups)


@pytest.mark.parametrize("machine_id", ["m1", "m2"])
def test_drain_with_two_of_three_copies_ends_unless_it_removes_an_independent_one(machine_id):
    members = [replace(create_member(index), machine_id=f"m{min(index, 1)}") for index in range(3)]
    placement = replace(add_nodes(Placement(), members), copy_count=3)
    placement = set_draining(placement, "storage-2", True)
    placement = change_member(placement, 2, machine_id=machine_id)
    heartbeats = {
        member.name: Heartbeat(member.name, 256, owner_epochs, [], 0, 0, "")
        for index, member in enumerate(placement.members[:2])
        for owner_epochs in [dict(enumerate(group.owners[index] for group in placement.groups))]
    }
    assert placement.migrating_groups
    expected = placement.migrating_groups if machine_id == "m1" else set()
    assert find_settled_groups(placement, heartbeats).keys() == expected


def test_survey_settles_no_group_after_a_counted_holder_may_have_lost_chunks():
    placement = set_live(set_full(create_placement(4), [0]), 1, False)
    index = next(index for index, group in enumerate(placement.groups) if set(group.homes) == {0, 1})
    surveys = {index: Survey((0,), dict.fromkeys((0, 2, 3), "first"))}

    def find_groups(incarnations, epoch=placement.epoch):
        heartbeats = {
            name: Heartbeat(
                name, 256, {}, [], 0, 0, "", epoch=epoch, incarnation=incarnation, surveys=surveys
            )
            for member_index, incarnation in incarnations.items()
            for name in [f"storage-{member_index}"]
        }
        return find_settled_groups(placement, heartbeats)

    assert find_groups({0: "first", 2: "first", 3: "first"}) == {index: (0,)}
    assert not find_groups({0: "second", 2: "first", 3: "first"})
    assert not find_groups({2: "first", 3: "first"})
    assert not find_groups({0: "first", 2: "first", 3: "first"}, placement.epoch + 1)
