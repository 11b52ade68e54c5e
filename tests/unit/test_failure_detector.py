"""When a silent storage node is declared dead. The timeout is 10 s, and a round of probes takes 2 s."""

from pinch.server.metadata.failure_detector import FailureDetector

NAMES = [f"storage-{index}" for index in range(100)]


def find_deaths(is_silent, answers_late=False, end_seconds=100):
    """Return the time at which each node is first declared dead."""
    detector, answer_times, deaths = FailureDetector(10), dict.fromkeys(NAMES, -1), {}
    for now in range(0, end_seconds, 2):
        silent_names = [
            name for index, name in enumerate(NAMES) if is_silent(index, now) and name not in deaths
        ]
        for name in detector.record_round(silent_names, answer_times, now, now + 2):
            deaths[name] = now + 2
        if answers_late:
            answer_times.update(dict.fromkeys(silent_names, now + 2))
    return deaths


def test_a_few_silent_nodes_are_dead_after_the_timeout():
    assert find_deaths(lambda index, now: index < 4) == dict.fromkeys(NAMES[:4], 10)


def test_a_node_that_always_answers_late_is_live():
    assert find_deaths(lambda index, now: index == 0, answers_late=True) == {}


def test_many_silent_nodes_have_a_longer_timeout():
    assert find_deaths(lambda index, now: index < 40) == dict.fromkeys(NAMES[:40], 60)


def test_after_an_overload_only_the_node_that_stays_silent_is_dead():
    deaths = find_deaths(lambda index, now: now < 30 or (index < 5 and now < 36) or index == 0)
    assert deaths == {NAMES[0]: 40}


def test_one_long_round_declares_nobody_dead():
    assert FailureDetector(10).record_round(NAMES[:1], {NAMES[0]: -1}, 0, 1000) == set()
