from pathlib import Path

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from pinch.server.metadata.store.gate import CompleteLog, Join, MemberReport, Recover, Wait, decide_action
from pinch.server.metadata.store.gateway import EtcdMember
from pinch.server.metadata.store.settings import MemberSettings
from pinch.server.metadata.store.wal import EMPTY_POSITION, LogPosition


def decide(own, *peers, complete_log=None):
    settings = MemberSettings(
        name=own.name,
        data_directory=Path(),
        cluster_id="test",
        peer_addresses={name: f"{name}:1" for name in "abc"},
        ca_certificate_file=Path(),
        certificate_file=Path(),
        key_file=Path(),
    )
    return decide_action(own, peers, settings, complete_log)


def create_stopped(name, term=0, index=0, **fields):
    return MemberReport(name, "", True, LogPosition(term, index), highest_term=term, **fields)


def create_running(name, voters="", learner=""):
    members = [EtcdMember(1, [f"https://{name}:1"], is_learner=name == learner) for name in voters + learner]
    return MemberReport(name, "", False, members=members)


def test_member_joins_through_one_peer_with_a_leader():
    sponsor = create_running("b", voters="abc")
    assert decide(create_stopped("a", 9, 9), sponsor) == Join([sponsor])


@pytest.mark.parametrize(
    ("own_index", "incarnation", "expected"), [(7, "", Recover), (6, "", Wait), (7, "earlier", Wait)]
)
def test_complete_log_replaces_the_third_answer(own_index, incarnation, expected):
    complete_log = CompleteLog(incarnation, LogPosition(3, 7))
    action = decide(create_stopped("a", 3, own_index), create_stopped("b"), complete_log=complete_log)
    assert isinstance(action, expected)


def test_recovery_without_the_third_waits_until_the_follower_has_read_its_log():
    follower = MemberReport("b", "", is_stopped=True)
    action = decide(create_stopped("a", 3, 7), follower, complete_log=CompleteLog("", LogPosition(3, 7)))
    assert action == Wait("waiting for b to read its log")


def test_member_replaces_its_own_learner_but_waits_for_another():
    assert isinstance(decide(create_stopped("a"), create_running("b", "b", learner="a")), Join)
    assert isinstance(decide(create_stopped("a"), create_running("b", "b", learner="c")), Wait)


def test_member_replaces_the_learner_of_a_peer_that_has_stopped():
    sponsor = create_running("b", "b", learner="c")
    assert decide(create_stopped("a"), sponsor, create_stopped("c")) == Join([sponsor], stale_learner_id=1)
    assert isinstance(decide(create_stopped("a"), sponsor, create_running("c")), Wait)


@pytest.mark.parametrize(
    "third", [[], [create_running("c")], [replace(create_stopped("c"), position=None)]], ids=repr
)
def test_recovery_waits_for_the_position_of_every_member(third):
    assert isinstance(
        decide(create_stopped("a", 2, 9, may_bootstrap=True), create_stopped("b", 2, 5), *third), Wait
    )


def test_higher_term_wins_over_longer_log():
    a, b, c = create_stopped("a", 3, 5), create_stopped("b", 2, 50), create_stopped("c")
    assert isinstance(decide(a, b, c), Recover)
    assert isinstance(decide(b, a, c), Wait)


def test_recovery_exceeds_a_term_that_a_peer_reserved():
    reserving_peer = replace(create_stopped("b", 2, 5), highest_term=40)
    assert decide(create_stopped("a", 3, 5), reserving_peer, create_stopped("c")) == Recover(42)


@pytest.mark.parametrize("position", [(0, 0), (2, 5)])
def test_two_empty_disks_require_bootstrap(position):
    own, peers = create_stopped("a", *position), [create_stopped("b"), create_stopped("c")]
    assert "no data" in decide(own, *peers).reason
    assert isinstance(decide(replace(own, may_bootstrap=True), *peers), Recover)


@given(st.lists(st.tuples(st.integers(0, 2), st.integers(0, 2), st.booleans()), min_size=3, max_size=3))
def test_only_one_member_recovers_and_it_has_the_newest_log(states):
    reports = [
        create_stopped(name, term, index, may_bootstrap=may_bootstrap)
        for name, (term, index, may_bootstrap) in zip("abc", states, strict=True)
    ]
    positions = [
        own.position
        for own in reports
        if isinstance(decide(own, *(report for report in reports if report is not own)), Recover)
    ]
    expected = [max(report.position for report in reports)]
    has_two_copies = sum(report.position != EMPTY_POSITION for report in reports) >= 2
    assert positions == expected or (positions == [] and not has_two_copies)
