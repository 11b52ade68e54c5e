"""Sends a request to whichever metadata replica answers. Workers import this: no aiohttp.

Several replicas may execute it, so one that changes the catalog needs a `request_id` (server/metadata/
deduplication.py).
"""

import asyncio
import os
import random
import time
from collections.abc import Callable, Coroutine
from typing import Any

from pinch.common.errors import AdmissionError, ProtocolMismatchError, UnavailableError
from pinch.common.transport.retries import draw_backoff_seconds
from pinch.common.transport.status import StaleEpochError

MIN_BACKOFF_SECONDS = 0.05
MAX_BACKOFF_SECONDS = 0.5
BUSY_HEDGE_DELAY_SECONDS = 3
MAX_BUSY_SECONDS = 120
# Added if the replica has answered anything meanwhile. It is then probably busy, as are the others, and each
# hedge would cost them a handshake and a duplicate (journal/many-machines.md).
RESPONSIVE_HEDGE_DELAY_SECONDS = 2


class ConnectionFailedError(UnavailableError):
    """Nothing accepts connections at the address."""


class NoResponseError(UnavailableError):
    """A request timed out and no replica reported an error, as when they are behind with their handshakes."""


class BusyError(UnavailableError):
    """The replica's admission queue is full."""

    def __init__(self, message: str, retry_after_seconds: float) -> None:
        super().__init__(message)
        self.retry_after_seconds = retry_after_seconds


def create_request_id() -> str:
    return os.urandom(16).hex()


async def send_with_failover(
    addresses: list[str],
    send_request: Callable[[str], Coroutine[Any, Any, bytes]],
    timeout_seconds: float,
    hedge_delay_seconds: float,
    unreachable_timeout_seconds: float,
    min_backoff_seconds: float = 0,
    get_progress: Callable[[str], int] = lambda address: 0,
    min_busy_seconds: float = 0,
) -> bytes:
    """Return the first response, or raise the first error that another replica would repeat.

    The replica that answers moves to the front of `addresses`. A slow attempt stays open while the next
    replica is tried. If every replica refuses connections, this fails after unreachable_timeout_seconds. A
    busy replica is asked again when it says, for MAX_BUSY_SECONDS or min_busy_seconds if longer; then this
    raises AdmissionError. If a majority uses another protocol, no quorum can use this one, and this raises
    ProtocolMismatchError at once.
    get_progress returns a number that grows whenever the replica at an address sends something.
    """
    busy_seconds = max(MAX_BUSY_SECONDS, min_busy_seconds)
    busy_deadline = time.monotonic() + busy_seconds
    while True:
        try:
            return await _send_hedged(
                addresses,
                send_request,
                timeout_seconds,
                hedge_delay_seconds,
                unreachable_timeout_seconds,
                min_backoff_seconds,
                get_progress,
            )
        except BusyError as error:
            if time.monotonic() > busy_deadline:
                raise AdmissionError(
                    f"the cluster is overloaded and has not admitted the run in {busy_seconds:.0f} s "
                    f"({error}): submit it again later"
                ) from None
            await asyncio.sleep(min(error.retry_after_seconds, MAX_BUSY_SECONDS) * random.uniform(0.5, 1))
            # The other replicas are as busy, and a new connection costs them more than the request.
            hedge_delay_seconds = max(hedge_delay_seconds, BUSY_HEDGE_DELAY_SECONDS)


async def _send_hedged(
    addresses: list[str],
    send_request: Callable[[str], Coroutine[Any, Any, bytes]],
    timeout_seconds: float,
    hedge_delay_seconds: float,
    unreachable_timeout_seconds: float,
    min_backoff_seconds: float,
    get_progress: Callable[[str], int],
) -> bytes:
    started_at = time.monotonic()
    deadline = started_at + timeout_seconds
    untried = list(addresses)
    attempts: dict[asyncio.Task[bytes], str] = {}
    errors = {address: f"the request to {address} timed out" for address in addresses}
    round_count = 0
    has_contact = False
    mismatched_addresses: set[str] = set()

    async def wait_for_attempts(seconds: float) -> set[asyncio.Task[bytes]]:
        timeout = min(seconds, deadline - time.monotonic())
        return (await asyncio.wait(attempts, timeout=timeout, return_when=asyncio.FIRST_COMPLETED))[0]

    try:
        while time.monotonic() < deadline:
            if untried:
                address = untried.pop(0)
                attempts[asyncio.create_task(send_request(address))] = address
            initial_progress = {item: get_progress(item) for item in attempts.values()}
            done = await wait_for_attempts(hedge_delay_seconds)
            if not done and any(get_progress(item) > value for item, value in initial_progress.items()):
                done = await wait_for_attempts(min(RESPONSIVE_HEDGE_DELAY_SECONDS, timeout_seconds / 2))
            for task in sorted(done, key=lambda task: task.exception() is not None):
                address, error = attempts.pop(task), task.exception()
                if not isinstance(error, UnavailableError) or isinstance(error, StaleEpochError | BusyError):
                    addresses.sort(key=address.__ne__)
                    return task.result()
                if isinstance(error, ProtocolMismatchError):
                    mismatched_addresses.add(address)
                    if 2 * len(mismatched_addresses) > len(addresses):
                        raise error
                errors[address] = str(error)
                has_contact |= not isinstance(error, ConnectionFailedError)
            if untried:
                continue
            if not (has_contact or attempts) and time.monotonic() - started_at >= unreachable_timeout_seconds:
                break
            if untried := [address for address in addresses if address not in attempts.values()]:
                backoff_seconds = draw_backoff_seconds(MIN_BACKOFF_SECONDS, round_count, MAX_BACKOFF_SECONDS)
                backoff_seconds = max(backoff_seconds, min_backoff_seconds)
                await asyncio.sleep(min(backoff_seconds, deadline - time.monotonic()))
                round_count += 1
    finally:
        for task in attempts:
            if not task.cancel() and not task.cancelled():
                task.exception()
    error_type = NoResponseError if attempts and not has_contact else UnavailableError
    raise error_type(f"no metadata replica is available: {'; '.join(dict.fromkeys(errors.values()))}")
