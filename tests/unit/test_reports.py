"""The timeline, the history, the advice and the page, on constructed runs."""

import itertools
import os
import random
import stat
import time
from html.parser import HTMLParser

import pytest

from pinch.common.errors import NotFoundError, UsageError
from pinch.model.timeline import AccessSample, Counters, SampledAccess, Timeline, decode_timeline
from pinch.policy.scheduler.budget import divide_budget
from pinch.policy.scheduler.scheduler import Scheduler
from pinch.policy.simulator.workload import create_manifest
from pinch.worker.agent import timeline as recorder_module
from pinch.worker.agent.record import RunRecord
from pinch.worker.agent.timeline import (
    MAX_ACCESS_COUNT,
    MAX_COUNTERS_COUNT,
    MAX_ENCODED_BYTES,
    TimelineRecorder,
)
from pinch.worker.ipc.messages import MissingChunk, Report
from pinch.worker.reports import history
from pinch.worker.reports.advice import create_advice
from pinch.worker.reports.history import RecordedRun, find_run, iterate_runs, record_run
from pinch.worker.reports.page import render_page

MIB = 1 << 20
MARKUP = "</title></code><script>alert(1)</script><img src=x>\"'&amp;{{ 7 * 7 }}"


@pytest.fixture(autouse=True)
def history_directory(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    return tmp_path / "state" / "pinch" / "runs"


def create_recorder():
    budget = divide_budget(16 * MIB, 16 * MIB)
    scheduler = Scheduler(budget)
    return TimelineRecorder(RunRecord(print), scheduler, budget), scheduler


def create_file():
    return create_manifest({b"file": 1 << 30}).find_file(b"file")


def create_run(
    late_count=0,
    miss_count=0,
    is_prefetch_enabled=True,
    path=b"file",
    seconds=10,
    lookahead_state="unused",
    **fields,
):
    counters = Counters(seconds, 1000, late_count + miss_count, late_count, 100 * MIB, 5, MIB, MIB)
    samples = {
        outcome: AccessSample(1, [SampledAccess(0, path, 0, 1)]) for outcome in ("hit", "late", "miss")
    }
    timeline = Timeline([counters], samples, 0.02, 1e8, 5000 * MIB, is_prefetch_enabled, lookahead_state)
    sizes = dict.fromkeys(
        ("bytes_read", "bytes_fetched", "distinct_bytes_read", "distinct_bytes_fetched"), 100 * MIB
    )
    defaults = {
        "version": "study@1",
        "version_bytes": 10_000 * MIB,
        "status": "succeeded",
        "run_id": "abc",
        "wall_seconds": seconds,
        "stall_seconds": 5 if late_count + miss_count else 0,
        "read_count": 1000,
        "miss_count": late_count + miss_count,
        "cache_budget_bytes": 256 * MIB,
        "timeline": timeline.encode(),
    }
    return RecordedRun(**defaults | sizes | fields)


def test_a_wait_is_late_only_if_all_its_blocks_were_requested():
    recorder, scheduler = create_recorder()
    scheduler.request_blocks(0, range(2))
    scheduler.take_instructions()
    for offset, keys, has_waited in ((0, range(2), True), (1, range(3), True), (2, range(1), False)):
        recorder.add_access(time.monotonic(), create_file(), offset, keys, has_waited)
    samples = decode_timeline(recorder.encode_timeline(0, True)).samples
    offsets = {outcome: [access.offset for access in sample.accesses] for outcome, sample in samples.items()}
    assert offsets == {"late": [0], "miss": [1], "hit": [2]}


def test_a_long_run_is_sampled_evenly_in_bounded_space(monkeypatch):
    clock = [0.0]
    monkeypatch.setattr(recorder_module, "time", type("Clock", (), {"monotonic": lambda: clock[0]}))
    (recorder, _), file = create_recorder(), create_file()
    for index in range(100_000):
        clock[0] = float(index)
        recorder.add_access(clock[0], file, index, range(1), index == 77_777)
        recorder.poll_counters()
    timeline = decode_timeline(recorder.encode_timeline(0, True))
    hits = timeline.samples["hit"]
    assert MAX_ACCESS_COUNT // 2 <= len(hits.accesses) <= MAX_ACCESS_COUNT
    assert [access.offset for access in hits.accesses[:300]] == list(range(0, 300 * hits.stride, hits.stride))
    assert [access.offset for access in timeline.samples["miss"].accesses] == [77_777]
    times = [counters.seconds for counters in timeline.counters]
    assert len(times) <= MAX_COUNTERS_COUNT + 1
    assert max(after - before for before, after in itertools.pairwise(times)) < 2000


def test_incompressible_paths_still_fit_in_one_message():
    (recorder, _), file, generator = create_recorder(), create_file(), random.Random(0)
    for index in range(2 * MAX_ACCESS_COUNT):
        recorder.add_access(0, file._replace(path=generator.randbytes(4000)), 0, range(1), index % 2)
    assert len(recorder.encode_timeline(0, True)) <= MAX_ENCODED_BYTES


def test_the_history_is_private_and_bounded(history_directory, monkeypatch):
    monkeypatch.setattr(history, "MAX_RUN_COUNT", 3)
    run_ids = [record_run(Report("study@1"), ["x" * 100_000, "y"], 0).run_id for _ in range(5)]
    assert [run.run_id for run in iterate_runs()] == run_ids[:1:-1]
    assert stat.S_IMODE(history_directory.stat().st_mode) == 0o700
    for path in history_directory.iterdir():
        assert stat.S_IMODE(path.stat().st_mode) == 0o600
        assert path.stat().st_size < 10_000


def test_runs_are_found_by_prefix_and_damaged_entries_are_skipped(history_directory):
    with pytest.raises(NotFoundError, match="no run"):
        find_run(None)
    first, second = (record_run(Report("study@1"), [os.fsdecode(b"\xff"), ""], 0) for _ in range(2))
    (history_directory / f"9-{first.run_id}.json").write_text('{"version": "stu')
    assert (find_run(None), find_run(first.run_id[:7])) == (second, first)
    with pytest.raises(UsageError, match="several"):
        find_run("")


@pytest.mark.parametrize(
    "content",
    ["", "{}", "[1]", '{"version": "a@1", "run_id": "../x"}', '{"version": "a@1", "started_at": 1e30}'],
)
def test_a_file_that_is_no_report_is_refused(tmp_path, content):
    (tmp_path / "report.json").write_text(content)
    with pytest.raises(UsageError, match="as a report"):
        find_run(str(tmp_path / "report.json"))


@pytest.mark.parametrize(
    ("fields", "expected_action"),
    [
        ({}, "Nothing"),
        ({"miss_count": 900, "is_prefetch_enabled": False}, "Remove --no-prefetch"),
        ({"miss_count": 900}, "dataset.prefetch"),
        ({"miss_count": 900, "lookahead_state": "off"}, "Unset PINCH_LOOKAHEAD"),
        ({"miss_count": 900, "lookahead_state": "refused"}, "pinch doctor"),
        ({"miss_count": 900, "lookahead_state": "searched"}, "before the loop"),
        ({"late_count": 900}, "core free"),
        ({"late_count": 900, "bytes_fetched": 900 * MIB}, "faster link"),
        ({"late_count": 900, "cache_budget_bytes": 8 * MIB}, "--cache-budget 80MiB"),
        (
            {"late_count": 900, "cache_budget_bytes": 8 * MIB, "bytes_fetched": 300 * MIB},
            "--cache-budget 125MiB",
        ),
        ({"late_count": 900, "bytes_read": MIB}, "contiguous"),
        ({"distinct_bytes_fetched": 4900 * MIB}, "--max-fetch"),
        ({"missing_chunks": [MissingChunk("study@1", "file", 0, "00", {"node": "absent"})]}, "pinch doctor"),
    ],
)
def test_advice_follows_the_figures(fields, expected_action):
    run = create_run(**fields)
    actions = [advice.action for advice in create_advice(run, decode_timeline(run.timeline))]
    assert len(actions) <= 2
    assert not any("seed" in action for action in actions)
    assert any(expected_action in action for action in actions)


def test_a_sustained_rate_corrects_the_schedulers_estimate_of_the_link():
    def estimate_bandwidth(rate):
        counters = [Counters(index / 4, 0, 0, 0, rate * index // 4, 0, 0, 0) for index in range(10)]
        return Timeline(counters, {}, 0.02, 200, 0, True).estimate_bandwidth()

    assert (estimate_bandwidth(160), estimate_bandwidth(20)) == (160, 200)


class PageParser(HTMLParser):
    def __init__(self, page):
        super().__init__()
        self.elements, self.text = [], ""
        self.feed(page)

    def handle_starttag(self, tag, attributes):
        self.elements.append((tag, [name for name, _ in attributes]))

    def handle_data(self, data):
        self.text += data


def test_paths_and_arguments_stay_text():
    def parse_page(text):
        run = create_run(
            1, 1, path=text.encode() + b"\xff", command=[text], failure=text, version=text, status=text
        )
        return PageParser(render_page(run))

    page = parse_page(MARKUP)
    assert page.elements == parse_page("plain").elements
    assert f"{MARKUP}\\xff" in page.text
    assert not [tag for tag, names in page.elements if tag == "script" or {"src", "href"} & set(names)]


@pytest.mark.parametrize("seconds", [0, 0.004, 7, 4000, 3e6])
def test_a_page_has_finite_coordinates_at_any_duration(seconds):
    page = render_page(create_run(seconds=seconds))
    assert page.count("<svg") == 5
    assert "nan" not in page and "inf" not in page


def test_a_refused_run_has_a_page_with_its_failure():
    page = render_page(RecordedRun(exit_status=75, failure="the budget is too small"))
    assert "the budget is too small" in page and "<svg" not in page
