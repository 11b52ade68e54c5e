import queue
import threading

from pinch.worker.mount.fuse.threads import LeaderPool
from tests.support.waiting import TIMEOUT_SECONDS, wait_until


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


def test_threads_follow_the_memory_limit_and_end_when_idle(monkeypatch):
    monkeypatch.setenv("SLURM_MEM_PER_NODE", "64")
    requests, is_answered = queue.SimpleQueue(), threading.Event()

    def serve_requests():
        is_new_thread = True
        while pool.wait_for_lead(is_new_thread) is not False:
            is_new_thread = False
            requests.get()
            pool.pass_lead()
            is_answered.wait()

    pool = LeaderPool(serve_requests)
    for _ in range(40):
        requests.put(None)
    pool.start_thread()
    wait_until(lambda: requests.qsize() <= 24)
    assert pool.thread_count == 16
    is_answered.set()
    wait_until(lambda: requests.empty() and pool.thread_count == len(pool.thread_ids) == 4)
