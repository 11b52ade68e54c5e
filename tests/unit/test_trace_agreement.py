"""How far a trace of another command is trusted."""

from types import SimpleNamespace

import pytest

from pinch.model.digest import BLOCK_BYTES, CHUNK_BYTES
from pinch.model.live_trace import LiveChange, LiveRequest, LiveSegment, LiveUpload
from pinch.model.protocol import TraceQuery, TraceSummary
from pinch.model.trace import Segment
from pinch.policy.predictors.traces import LIVE_RUN_ID, Position, TraceLibrary
from pinch.server.metadata.live_traces import LiveTraceStore

FILE = SimpleNamespace(path=b"data", entry=SimpleNamespace(size=1 << 40))
HEADER_COUNT = 30


def create_segment(shard_index):
    """Headers of two blocks that all runs read, and then three chunks of a shard."""
    segment = Segment()
    for index in [*range(HEADER_COUNT), *range(100 * shard_index + 100, 100 * shard_index + 103)]:
        segment.append(
            SimpleNamespace(file=FILE, stream=0, offset=index * CHUNK_BYTES, length=2 * BLOCK_BYTES), 0
        )
    return segment


def create_library():
    return TraceLibrary("own", 1 << 20, lambda *arguments: None, lambda segment: None)


@pytest.mark.parametrize("second_shard, expected_blocks", [(0, 0), (1, 2 * (HEADER_COUNT - 5))])
def test_only_the_trace_of_a_third_command_agrees_and_only_up_to_its_shard(second_shard, expected_blocks):
    library, position = create_library(), Position("a", 0, 5)
    for run_id, shard_index in ("a", 0), ("b", second_shard):
        assert library.count_agreed_blocks(position) == 0
        library.add_summaries(
            [TraceSummary(run_id, TraceQuery(b"%d" % shard_index, b"program"), 1, 1, 0, True)]
        )
        library.add_segment(run_id, 0, create_segment(shard_index))
    assert library.count_agreed_blocks(position) == expected_blocks
    assert library.count_agreed_blocks(Position("a", 0, HEADER_COUNT)) == 0


def test_follower_of_a_live_trace_tells_later_runs_how_far_it_agrees():
    store, segment = LiveTraceStore(), create_segment(0)
    upload = LiveUpload(b"first", b"program", [LiveSegment(0, len(segment), segment.encode())])
    store.merge_change(LiveChange("dataset", "first", upload))

    def follow_live_trace(run_id, library):
        upload = LiveUpload(run_id.encode(), b"program", [])
        request = LiveRequest(upload, {0: 0}, False, [], library.count_live_agreement())
        reply = store.create_reply("dataset", run_id, request, False)
        library.live_agreed_count = reply.agreed_count
        library.add_segment(LIVE_RUN_ID, 0, Segment.decode(reply.segments[0].data))
        return library.count_agreed_blocks(Position(LIVE_RUN_ID, 0, 0))

    second = create_library()
    assert follow_live_trace("second", second) == 0
    second.open_segment = create_segment(1)
    follow_live_trace("second", second)
    assert follow_live_trace("third", create_library()) == 2 * HEADER_COUNT


def add_trace(library, run_id, command_key, segment, program_key=b"program"):
    library.add_summaries([TraceSummary(run_id, TraceQuery(command_key, program_key), 1, 1, 0, True)])
    if segment is not None:
        library.add_segment(run_id, 0, segment)


def test_shared_start_has_the_remaining_reads_that_all_other_commands_agree_on():
    library = create_library()
    add_trace(library, "a", b"a", create_segment(0))
    add_trace(library, "rerun", b"a", create_segment(0))
    add_trace(library, "other program", b"c", create_segment(1), b"other")
    assert library.find_shared_start(b"program") is None
    add_trace(library, "b", b"b", create_segment(1))
    library.open_segment = create_segment(2).copy_accesses(range(5))
    segment = library.find_shared_start(b"program")
    assert list(segment.offsets) == [index * CHUNK_BYTES for index in range(5, HEADER_COUNT)]
    assert list(segment.find_accesses(FILE.path, 7 * CHUNK_BYTES)) == [2]
    add_trace(library, "loading", b"d", None)
    assert library.find_shared_start(b"program") is None
    library.add_segment("loading", 0, create_segment(3).copy_accesses(range(10)))
    assert len(library.find_shared_start(b"program")) == 5


def test_shared_start_ends_at_a_large_read_and_needs_this_run_to_agree():
    library, live_segment = create_library(), create_segment(0)
    live_segment.lengths[12] = CHUNK_BYTES
    library.add_segment(LIVE_RUN_ID, 0, live_segment)
    assert library.find_shared_start(b"program") is None
    library.live_agreed_count = HEADER_COUNT
    assert len(library.find_shared_start(b"program")) == 12
    library.open_segment = create_segment(1).copy_accesses(range(HEADER_COUNT, HEADER_COUNT + 2))
    assert library.find_shared_start(b"program") is None
