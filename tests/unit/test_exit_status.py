"""Every combination of the facts that decide a run's exit status."""

import itertools

import pytest

from pinch.worker.ipc.messages import KilledProcess
from pinch.worker.run.exit_status import RunFacts, decide_exit_status

JOB, DAEMON = KilledProcess(11, "job"), KilledProcess(12, "daemon", is_daemon=True)
WRITERS = [
    KilledProcess(13, "writer", is_daemon, **{field: value})
    for is_daemon in (False, True)
    for field, value in (("written_file", "/data/rows"), ("has_unknown_files", True), ("has_survived", True))
]
PROCESS_LISTS = [
    list(processes)
    for count in range(4)
    for processes in itertools.permutations([JOB, DAEMON, *WRITERS], count)
]
ALL_FACTS = [
    RunFacts(*values)
    for values in itertools.product(
        (0, 1, 69, 74, 130, 137),
        (None, "a read failed"),
        (None, "a write failed"),
        (None, "an outside use"),
        PROCESS_LISTS,
        (False, True),
        (None, "a signal"),
        (None, "an inner run"),
    )
]


def has_lost_work(facts):
    has_writer = any(process in WRITERS for process in facts.killed_processes)
    return has_writer or (JOB in facts.killed_processes and not facts.kills_background)


def has_loss(facts):
    is_interrupted = facts.interruption and not facts.analysis_status
    return bool(facts.write_failure or has_lost_work(facts) or facts.inner_run_loss or is_interrupted)


def test_status_is_that_of_the_first_rule_that_applies():
    for facts in ALL_FACTS:
        rules = [
            (facts.read_failure or facts.outside_use, ("unavailable", 69)),
            (facts.write_failure, ("failed", 74)),
            (facts.analysis_status, ("failed", facts.analysis_status)),
            (has_loss(facts), ("failed", 74)),
            (True, ("succeeded", 0)),
        ]
        assert decide_exit_status(facts)[:2] == next(result for applies, result in rules if applies), facts


def test_failure_names_each_cause_that_makes_the_output_unusable():
    for facts in ALL_FACTS:
        verdict = decide_exit_status(facts)
        is_lost = has_loss(facts)
        assert bool(verdict.failure) == bool(facts.read_failure or facts.outside_use or is_lost), facts
        assert verdict.is_output_intact == bool(facts.outside_use and not (facts.read_failure or is_lost))
        if facts.read_failure:
            assert verdict.failure == facts.read_failure
        elif verdict.failure:
            assert all(text in verdict.failure for text in (facts.write_failure, facts.outside_use) if text)
            if has_lost_work(facts) and not facts.write_failure:
                assert "11 (job)" in verdict.failure or "13 (writer)" in verdict.failure, facts


@pytest.mark.parametrize(
    "process, expected",
    [(JOB, "--background-timeout"), (WRITERS[3], "/data/rows"), (WRITERS[4], "hides"), (WRITERS[5], "user")],
)
def test_failure_explains_the_killed_process(process, expected):
    assert expected in decide_exit_status(RunFacts(0, killed_processes=[DAEMON, process])).failure
