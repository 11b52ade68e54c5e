from hypothesis import given
from hypothesis import strategies as st

from pinch.model.chunk_request import RangeRequest
from pinch.server.storage.request_queue import LOOKAHEAD_BLOCKS, RequestQueue

OTHER_REQUEST = b"GET /v1/map HTTP/1.1\r\nAuthorization: Pinch-2 token\r\n\r\n"
REQUESTS = st.builds(
    RangeRequest,
    st.just("0" * 32),
    st.just("f" * 64),
    st.integers(0, 63),
    st.integers(1, 64),
    st.integers(0, 1000),
    st.booleans(),
    sharing=st.just(0),
    hold_milliseconds=st.just(0),
    replica_index=st.none() | st.integers(0, 3),
    chunk_size=st.integers(0, 4 << 20),
)


def format_request(request):
    return f"GET {request.format_target()} HTTP/1.1\r\nAuthorization: Pinch-2 token\r\n\r\n".encode()


@given(st.lists(REQUESTS, max_size=30), st.randoms(use_true_random=True))
def test_previews_neither_reorder_requests_nor_consume_the_fallback_s_input(requests, generator):
    tail = OTHER_REQUEST + b"".join(map(format_request, requests[:2]))
    data = b"".join(map(format_request, requests)) + tail
    queue, popped, previewed = RequestQueue(), [], []
    while data or len(popped) < len(requests):
        size = generator.randint(1, 600)
        queue.unparsed += data[:size]
        data = data[size:]
        previewed += queue.preview_requests()
        waiting = previewed[len(popped) :]
        assert sum(entry.request.block_count for entry in waiting[:-1]) < LOOKAHEAD_BLOCKS
        if entry := queue.pop_request():
            popped.append(entry.request)
        assert entry or data or len(popped) == len(requests)
    assert popped == [entry.request for entry in previewed] == requests
    assert (queue.pop_request(), queue.needs_fallback, queue.unparsed) == (None, True, tail)
