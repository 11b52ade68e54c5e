from hypothesis import given
from hypothesis import strategies as st

from pinch.model.chunk_request import ACCEPTS_CACHES, ACCEPTS_PEERS, IS_REDIRECTED, RangeRequest
from pinch.server.storage.request_queue import LOOKAHEAD_BLOCKS, MAX_OVERTAKE_COUNT, RequestQueue

OTHER_REQUEST = b"GET /v1/map HTTP/1.1\r\nAuthorization: Pinch-3 token\r\n\r\n"
REQUESTS = st.builds(
    RangeRequest,
    st.just("0" * 32),
    st.just("f" * 64),
    st.integers(0, 63),
    st.integers(1, 64),
    st.integers(0, 1000),
    st.booleans(),
    sharing=st.sampled_from(
        [0, ACCEPTS_PEERS, ACCEPTS_CACHES, ACCEPTS_PEERS | ACCEPTS_CACHES, IS_REDIRECTED]
    ),
    hold_milliseconds=st.integers(0, 60_000),
    replica_index=st.none() | st.integers(0, 3),
    chunk_size=st.integers(0, 4 << 20),
).map(lambda request: request if request.sharing else request._replace(hold_milliseconds=0))


def format_request(request):
    return f"GET {request.format_target()} HTTP/1.1\r\nAuthorization: Pinch-3 token\r\n\r\n".encode()


def answer_request(queue):
    """Return the request that the node answers next, and its skip count."""
    queue.parse_requests()
    if (entry := queue.select_request()) is None:
        return None
    skip_count = queue.count_skipped(entry)
    queue.remove_request(entry)
    return entry.request, skip_count


@given(st.lists(REQUESTS, max_size=30), st.randoms(use_true_random=True))
def test_only_demand_overtakes_only_prefetch_and_the_fallback_s_input_stays(requests, generator):
    requests = [request._replace(epoch=index) for index, request in enumerate(requests)]
    tail = OTHER_REQUEST + b"".join(map(format_request, requests[:2]))
    data = b"".join(map(format_request, requests)) + tail
    queue, unanswered, previewed = RequestQueue(), list(requests), []
    while data or unanswered:
        size = generator.randint(1, 600)
        queue.unparsed += data[:size]
        data = data[size:]
        queue.parse_requests()
        previewed += (entry.request for entry in queue.preview_requests())
        for is_prefetch in False, True:
            waiting = [item for item in previewed if item in unanswered and item.is_prefetch == is_prefetch]
            assert sum(request.block_count for request in waiting[:-1]) < LOOKAHEAD_BLOCKS
        has_demand = bool(queue.demand_entries)
        if answer := answer_request(queue):
            request, skip_count = answer
            assert request.is_prefetch != has_demand
            assert all(skipped.is_prefetch and has_demand for skipped in unanswered[:skip_count])
            assert unanswered.pop(skip_count) == request
        assert answer or data or not unanswered
    assert sorted(previewed, key=lambda request: request.epoch) == requests
    assert (answer_request(queue), queue.needs_fallback, queue.unparsed) == (None, True, tail)


def test_endless_demand_does_not_starve_the_prefetch_of_its_connection():
    demand = RangeRequest("0" * 32, "f" * 64, 0, 1, 1, False)
    prefetch, queue = demand._replace(is_prefetch=True), RequestQueue()
    queue.unparsed += format_request(prefetch) + format_request(demand) * (MAX_OVERTAKE_COUNT + 1)
    answers = [answer_request(queue) for _ in range(MAX_OVERTAKE_COUNT + 2)]
    assert answers == [(demand, 1)] * MAX_OVERTAKE_COUNT + [(prefetch, 0), (demand, 0)]
