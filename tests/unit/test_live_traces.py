"""The live traces of a replica, and a worker's view of one."""

from itertools import islice

from pinch.model.live_trace import LiveChange, LiveRequest, LiveSegment, LiveUpload
from pinch.model.trace import MAX_ACCESS_COUNT, Segment
from pinch.policy.predictors.traces import LIVE_RUN_ID, Position, TraceLibrary
from pinch.server.metadata import live_traces
from pinch.server.metadata.live_traces import LiveTraceStore


def upload_segment(store, run_id, access_count, index=0, command_key=b"command"):
    segment = LiveSegment(index, access_count, run_id.encode())
    return store.merge_change(LiveChange("dataset", run_id, LiveUpload(command_key, b"program", [segment])))


def request_reply(store, run_id, access_counts, command_key=b"command", dataset_id="dataset", known_ids=()):
    request = LiveRequest(LiveUpload(command_key, b"program", []), access_counts, True, list(known_ids))
    return store.create_reply(dataset_id, run_id, request, is_leader=False)


def test_the_longest_segment_is_kept_and_sent_only_to_runs_that_lack_it():
    store = LiveTraceStore()
    assert [upload_segment(store, *item) for item in [("a", 5), ("b", 9), ("c", 7)]] == [True, True, False]
    reply = request_reply(store, "c", {0: 5, 1: 0})
    assert (reply.segments, reply.is_same_command, reply.end) == ([LiveSegment(0, 9, b"b")], True, (0, 9))
    assert request_reply(store, "c", {0: 9}).segments == []
    assert request_reply(store, "b", {0: 0}).segments == []
    assert request_reply(store, "c", {0: 0}, known_ids=["b"]).segments == []
    assert request_reply(store, "c", {0: 0}, dataset_id="other").segments == []


def test_a_run_that_is_alone_with_its_command_gets_the_trace_of_its_program():
    store = LiveTraceStore()
    upload_segment(store, "a", 9)
    upload_segment(store, "b", 2, command_key=b"other")
    reply = request_reply(store, "b", {0: 0}, command_key=b"other")
    assert (reply.segments, reply.is_same_command) == ([LiveSegment(0, 9, b"a")], False)


def test_the_oldest_segments_are_removed_at_the_size_limit(monkeypatch):
    monkeypatch.setattr(live_traces, "MAX_TOTAL_BYTES", 10 * live_traces.BYTES_PER_SEGMENT)
    store = LiveTraceStore()
    for index in range(100):
        upload_segment(store, "a", 1, index)
    assert request_reply(store, "b", {0: 0, 80: 0}).segments == []
    assert request_reply(store, "b", {99: 0}).segments == [LiveSegment(99, 1, b"a")]


def test_the_delay_grows_with_the_number_of_followers(monkeypatch):
    monkeypatch.setattr(live_traces.time, "monotonic", lambda: 1000.0)
    store = LiveTraceStore()
    delays = [request_reply(store, "a", {}).delay_seconds for _ in range(1000)]
    assert (delays[0], round(delays[-1])) == (0.5, 1000 / live_traces.FOLLOWER_REQUESTS_PER_SECOND)


def test_iteration_continues_when_a_longer_segment_arrives():
    library = TraceLibrary("0" * 32, 1 << 20, None, None)

    def add_segment(index, access_count):
        segment = Segment()
        segment.offsets.extend(range(access_count))
        library.add_segment(LIVE_RUN_ID, index, segment)

    def take_indexes(count):
        return [item and item[1].access_index for item in islice(accesses, count)]

    accesses = library.iterate_accesses(Position(LIVE_RUN_ID, 0, 0))
    assert take_indexes(1) == [None]
    add_segment(0, 2)
    add_segment(1, 1)
    assert take_indexes(4) == [0, 1, None, None]
    add_segment(0, MAX_ACCESS_COUNT)
    assert take_indexes(MAX_ACCESS_COUNT) == [*range(2, MAX_ACCESS_COUNT), 0, None]
