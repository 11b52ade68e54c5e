"""A publisher reports a node only once it has cost a share of the publish's time."""

from pinch.tools.publisher.stragglers import StragglerDetector


def test_slow_node_is_found_over_several_operations_and_overlaps_count_once():
    detector = StragglerDetector(0, 2, 30)
    for _ in range(4):
        assert not detector.find_stragglers(0, [0.25, 0.25], {"slow"}, 2.5)
    assert detector.find_stragglers(2.5, [0.25, 0.25], {"slow"}, 5) == ["slow"]


def test_nodes_that_are_all_slow_are_not_reported():
    detector = StragglerDetector(0, 2, 30)
    assert not detector.find_stragglers(0, [], {"a", "b"}, 100)
    assert not detector.find_stragglers(0, [0.1], {"a", "b"}, 100)
    assert not detector.find_stragglers(0, [60], {"a"}, 100)


def test_long_publish_tolerates_a_stall_but_not_a_silent_node():
    detector = StragglerDetector(0, 2, 30)
    assert not detector.find_stragglers(3600, [0.25], {"node"}, 3625)
    assert detector.find_stragglers(3600, [0.25], {"node"}, 3635) == ["node"]
