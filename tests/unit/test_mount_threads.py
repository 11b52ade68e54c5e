import queue
import threading

from pinch.worker.mount.fuse.threads import LeaderPool
from tests.support.waiting import TIMEOUT_SECONDS


def test_a_watched_call_that_blocks_passes_the_lead():
    has_second_leader, results = threading.Event(), queue.SimpleQueue()

    def serve_requests():
        pool.wait_for_lead(is_new_thread=True)
        if len(pool.thread_ids) == 1:
            pool.run_watched(lambda: results.put(has_second_leader.wait(TIMEOUT_SECONDS)))
            results.put(pool.state.is_leader)
        else:
            has_second_leader.set()

    pool = LeaderPool(serve_requests)
    pool.start_thread()
    assert [results.get(timeout=2 * TIMEOUT_SECONDS) for _ in range(2)] == [True, False]
