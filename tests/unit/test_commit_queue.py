"""Publishers get the lease on a dataset's next commit in order, and one that dies blocks nobody."""

import asyncio

from pinch.server.metadata.commit_queue import CommitQueue


def acquire_lease(queue, publish_id, lease_seconds=60, timeout_seconds=0, is_connected=True):
    return queue.acquire_lease(publish_id, lease_seconds, timeout_seconds, lambda: is_connected)


async def test_waiters_keep_their_order_between_polls_and_a_paused_one_is_passed():
    queue = CommitQueue()
    names = ["holder", "paused", "first", "second"]
    assert [await acquire_lease(queue, name) for name in names] == [True, False, False, False]
    second, first = (
        asyncio.create_task(acquire_lease(queue, name, timeout_seconds=30)) for name in names[:1:-1]
    )
    await asyncio.sleep(0)
    queue.release_lease("holder")
    assert await first and not second.done()
    resumed = asyncio.create_task(acquire_lease(queue, "paused", timeout_seconds=30))
    await asyncio.sleep(0)
    queue.release_lease("first")
    assert await resumed and not second.done()
    queue.release_lease("paused")
    assert await second


async def test_release_wakes_the_next_waiter_that_is_connected_and_has_not_ended():
    queue = CommitQueue()
    assert await acquire_lease(queue, "holder")
    killed = asyncio.create_task(acquire_lease(queue, "killed", timeout_seconds=30, is_connected=False))
    assert not await acquire_lease(queue, "refused")
    waiter = asyncio.create_task(acquire_lease(queue, "next", timeout_seconds=30))
    queue.release_lease("refused")
    await asyncio.sleep(0)
    assert not waiter.done()
    queue.release_lease("holder")
    assert await waiter and not killed.done()
    killed.cancel()


async def test_lease_of_a_silent_holder_expires_and_its_release_then_changes_nothing():
    queue = CommitQueue()
    assert await acquire_lease(queue, "paused", lease_seconds=0.01)
    assert await acquire_lease(queue, "next", timeout_seconds=30)
    queue.release_lease("paused")
    assert not await acquire_lease(queue, "last")
