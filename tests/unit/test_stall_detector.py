"""When a waiting operation means a hung disk. The timeout is 15 s."""

from pinch.server.node.stall_detector import StallDetector


def find_hang_time(other_access=None, other_duration_seconds=0):
    """A read never ends, while another operation ends in each second."""
    detector = StallDetector(15)
    detector.advance_time(1000)
    read = detector.start_operation("read", "chunk")
    for now in range(1, 1000):
        detector.advance_time(1)
        if other_access:
            detector.end_operation(detector.start_operation(other_access, "other"), other_duration_seconds)
        if detector.find_hung_operation() is read:
            return now


def test_operation_on_a_silent_disk_hangs_after_the_timeout():
    assert find_hang_time() == 15


def test_cache_hits_and_writes_do_not_excuse_a_read():
    assert find_hang_time("read", 0.001) == find_hang_time("write", 5) == 15


def test_busy_disk_has_a_longer_timeout():
    assert find_hang_time("read", 5) == 120


def test_device_that_writes_for_others_has_a_longer_timeout_for_writes():
    detector = StallDetector(15)
    detector.start_operation("write", "chunk")
    for _ in range(45):
        assert detector.find_hung_operation() is None
        detector.advance_time(1)
        detector.record_device_writes()
    assert detector.find_hung_operation()
