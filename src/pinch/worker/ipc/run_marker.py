"""Marks the descendants of an analysis with a resource limit, which survives a change of environment."""

import contextlib
import os
import resource
import zlib

RLIMIT_LOCKS = 10  # Linux has not enforced it since 2.4.25.


def compute_run_marker(agent_address: str) -> int:
    address = os.fsencode(agent_address)
    return 1 << 62 | zlib.crc32(address[::-1]) >> 2 << 32 | zlib.crc32(address)


def set_run_marker(agent_address: str) -> None:
    if resource.getrlimit(RLIMIT_LOCKS)[1] == resource.RLIM_INFINITY:
        with contextlib.suppress(ValueError, OSError):  # A sandbox may refuse it.
            resource.setrlimit(RLIMIT_LOCKS, (compute_run_marker(agent_address), resource.RLIM_INFINITY))


def has_run_marker(pid: int, agent_address: str) -> bool:
    with contextlib.suppress(OSError):  # It has exited, or belongs to another user.
        return resource.prlimit(pid, RLIMIT_LOCKS)[0] == compute_run_marker(agent_address)
    return False
