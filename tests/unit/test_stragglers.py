"""A publisher reports a node only once it has cost a share of the publish's time."""

from pinch.model.membership import add_nodes
from pinch.model.messages import Heartbeat
from pinch.model.ownership import Member, Placement
from pinch.server.metadata.monitor import update_avoidance
from pinch.tools.publisher.stragglers import StragglerDetector

NAMES = ["a1", "a2", "a3", "b1", "c1", "d1"]  # The letter is the machine.


def create_placement(large_names=(), avoided_names=()):
    members = [
        Member(
            name,
            f"{name[0]}:{name[1]}",
            name,
            True,
            machine_id=name[0],
            capacity_mebibytes=8000 if name in large_names else 1000,
            is_avoided=name in avoided_names,
        )
        for name in NAMES
    ]
    return add_nodes(Placement(), members)


def create_detector(**options):
    detector = StragglerDetector(0, 2, 30)
    detector.record_placement(create_placement(**options))
    return detector


def test_slow_node_is_found_over_several_operations_and_overlaps_count_once():
    detector, durations = create_detector(), {"c1": 0.25, "d1": 0.25}
    for _ in range(4):
        assert not detector.find_stragglers(0, durations, {"b1"}, 2.5)
    assert detector.find_stragglers(2.5, durations, {"b1"}, 5) == ["b1"]


def test_nodes_that_are_all_slow_are_not_reported():
    detector = create_detector()
    assert not detector.find_stragglers(0, {}, {"a1", "b1"}, 100)
    assert not detector.find_stragglers(0, {"c1": 0.1}, {"a1", "b1"}, 100)
    assert not detector.find_stragglers(0, {"c1": 60}, {"a1"}, 100)


def test_long_publish_tolerates_a_stall_but_not_a_silent_node():
    detector = create_detector()
    assert not detector.find_stragglers(3600, {"c1": 0.25}, {"b1"}, 3625)
    assert detector.find_stragglers(3600, {"c1": 0.25}, {"b1"}, 3635) == ["b1"]


def test_only_pending_node_is_reported_and_sooner_if_its_machine_was_avoided():
    assert not create_detector().find_stragglers(100, {}, {"a1"}, 125)
    assert create_detector().find_stragglers(100, {}, {"a1"}, 135) == ["a1"]
    detector = create_detector(avoided_names=["a2"])
    detector.record_placement(create_placement())
    assert detector.find_stragglers(100, {}, {"a1"}, 103) == ["a1", "a2"]


def test_nodes_of_one_machine_count_as_one():
    assert create_detector().find_stragglers(0, {"b1": 0.1}, {"a1", "a2", "a3"}, 5) == ["a1", "a2", "a3"]
    heartbeats = {name: Heartbeat(name, 0, {}, [], 0, 0, "", is_avoided=name != "d1") for name in NAMES}
    members = update_avoidance(create_placement().members, heartbeats)
    assert [member.name for member in members if member.is_avoided] == ["a1", "a2", "a3"]


def test_large_disk_is_compared_by_its_share_or_with_another_large_one():
    detector = create_detector(large_names=["b1", "c1"])
    assert not detector.find_stragglers(0, {"d1": 0.5}, {"b1"}, 6)
    detector.record_duration("c1", 20)
    assert not detector.find_stragglers(0, {"d1": 0.5}, {"b1"}, 30)
    assert detector.find_stragglers(0, {"d1": 0.5, "c1": 4}, {"b1"}, 30) == ["b1"]
