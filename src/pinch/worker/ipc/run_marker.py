"""Marks the descendants of an analysis with a resource limit, which survives a change of environment."""

import contextlib
import os
import resource
import zlib

RLIMIT_LOCKS = 10  # Linux has not enforced it since 2.4.25.
RLIMIT_RTTIME = 15  # A build of Python may lack the constant.
MIN_MARKER = 1 << 62  # As a limit in microseconds or bytes, it is never reached.
MARKER_LIMITS = (RLIMIT_LOCKS, RLIMIT_RTTIME, resource.RLIMIT_RSS)


def compute_run_marker(agent_address: str) -> int:
    address = os.fsencode(agent_address)
    return MIN_MARKER | zlib.crc32(address[::-1]) >> 2 << 32 | zlib.crc32(address)


def set_run_marker(agent_address: str) -> None:
    """Use the first of MARKER_LIMITS without a hard limit. Only the soft RLIMIT_LOCKS may be raised."""
    for kind in MARKER_LIMITS:
        soft_limit, hard_limit = resource.getrlimit(kind)
        if hard_limit == resource.RLIM_INFINITY and (
            kind == RLIMIT_LOCKS or not 0 <= soft_limit < MIN_MARKER
        ):
            with contextlib.suppress(ValueError, OSError):  # A sandbox may refuse it.
                resource.setrlimit(kind, (compute_run_marker(agent_address), hard_limit))
            return


def has_run_marker(pid: int, agent_address: str) -> bool:
    marker = compute_run_marker(agent_address)
    with contextlib.suppress(OSError):  # It has exited, or belongs to another user.
        return any(resource.prlimit(pid, kind)[0] == marker for kind in MARKER_LIMITS)
    return False
