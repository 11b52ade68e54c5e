"""Sends an idempotent request to whichever metadata replica answers. Workers import this: no aiohttp."""

import asyncio
import random
import time
from collections.abc import Callable, Coroutine
from typing import Any

from pinch.errors import AdmissionError, UnavailableError
from pinch.transport.status import StaleEpochError

MIN_BACKOFF_SECONDS = 0.05
MAX_BACKOFF_SECONDS = 1.0
MAX_BUSY_SECONDS = 120


class ConnectionFailedError(UnavailableError):
    """Nothing accepts connections at the address."""


class BusyError(UnavailableError):
    """The replica's admission queue is full."""

    def __init__(self, message: str, retry_after_seconds: float) -> None:
        super().__init__(message)
        self.retry_after_seconds = retry_after_seconds


async def send_with_failover(
    addresses: list[str],
    send_request: Callable[[str], Coroutine[Any, Any, bytes]],
    timeout_seconds: float,
    hedge_delay_seconds: float,
    unreachable_timeout_seconds: float,
) -> bytes:
    """Return the first response, or raise the first error that another replica would repeat.

    The replica that answers moves to the front of `addresses`. A slow attempt stays open while the next
    replica is tried. If every replica refuses connections, this fails after unreachable_timeout_seconds. A
    busy replica is asked again when it says, for MAX_BUSY_SECONDS; then this raises AdmissionError.
    """
    started_at = time.monotonic()
    deadline = started_at + timeout_seconds
    untried = list(addresses)
    attempts: dict[asyncio.Task[bytes], str] = {}
    errors: dict[str, UnavailableError] = {}
    backoff_seconds = MIN_BACKOFF_SECONDS
    has_contact = False
    try:
        while time.monotonic() < deadline:
            if untried and not any(task.done() for task in attempts):
                attempts[asyncio.create_task(send_request(untried[0]))] = untried[0]
                del untried[0]
            done, _ = await asyncio.wait(
                attempts,
                timeout=min(hedge_delay_seconds, deadline - time.monotonic()),
                return_when=asyncio.FIRST_COMPLETED,
            )
            pause_seconds = 0.0
            for task in done:
                address, error = attempts.pop(task), task.exception()
                if not isinstance(error, UnavailableError) or isinstance(error, StaleEpochError):
                    addresses.sort(key=address.__ne__)
                    return task.result()
                errors[address] = error
                has_contact |= not isinstance(error, ConnectionFailedError)
                if isinstance(error, BusyError):
                    if time.monotonic() - started_at > MAX_BUSY_SECONDS:
                        raise AdmissionError(
                            f"the cluster is overloaded and has not admitted the run in {MAX_BUSY_SECONDS} s "
                            f"({error}): submit it again later"
                        )
                    # The other replicas are as busy, and a new connection costs more than the request.
                    pause_seconds = min(error.retry_after_seconds, MAX_BUSY_SECONDS) + random.uniform(
                        -0.5, 0.5
                    )
                    deadline = time.monotonic() + pause_seconds + timeout_seconds
                    untried.insert(0, address)
            if not untried:
                is_unreachable = not (has_contact or attempts)
                if is_unreachable and time.monotonic() - started_at >= unreachable_timeout_seconds:
                    break
                if untried := [address for address in addresses if address not in attempts.values()]:
                    pause_seconds = min(random.uniform(0.5, 1) * backoff_seconds, deadline - time.monotonic())
                    backoff_seconds = min(1.5 * backoff_seconds, MAX_BACKOFF_SECONDS)
            await _pause_attempts(list(attempts), pause_seconds)
    finally:
        for task in attempts:
            if not task.cancel() and not task.cancelled():
                task.exception()
    details = "; ".join(
        dict.fromkeys(
            str(errors.get(address, f"the request to {address} timed out")) for address in addresses
        )
    )
    raise UnavailableError(f"no metadata replica is available: {details}")


async def _pause_attempts(attempts: list[asyncio.Task[bytes]], seconds: float) -> None:
    """Sleep, unless an attempt that is still open ends first."""
    if attempts:
        await asyncio.wait(attempts, timeout=seconds, return_when=asyncio.FIRST_COMPLETED)
    else:
        await asyncio.sleep(seconds)
