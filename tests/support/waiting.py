"""Polling for a condition. The timeout only detects a hang: tests assert no speeds."""

import time

TIMEOUT_SECONDS = 120


def wait_until(condition, description="the condition", timeout_seconds=TIMEOUT_SECONDS):
    """Return the first true value of condition()."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout_seconds} s waiting for {description}")
        time.sleep(0.05)
    return result
