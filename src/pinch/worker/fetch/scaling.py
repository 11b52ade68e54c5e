"""How many fetch processes a run may have, and how many its load needs."""

import os

from pinch.common.errors import UsageError
from pinch.common.system.memory_headroom import get_memory_headroom
from pinch.common.system.resources import count_usable_cpus, get_memory_limit

COUNT_VARIABLE = "PINCH_FETCH_PROCESSES"
MAX_PROCESS_COUNT = 32
MIN_CPU_COUNT = 3  # With fewer, the analysis and the agent use them all.
MEMORY_LIMIT_BYTES_PER_PROCESS = 512 << 20
HEADROOM_BYTES_PER_PROCESS = 128 << 20
SAMPLE_SECONDS = 0.25
BUSY_AGENT_CPU_SHARE = 0.6
# A lightly loaded process wakes up for every packet, so its share overstates its load.
BUSY_PROCESS_CPU_SHARE = 0.85
# Below it, receiving is not the agent's main work, and a process only adds CPU time (journal/byte-path.md).
MIN_BYTES_PER_SECOND = 200e6
# Small transfers cost more for each byte. If they saturate the agent, the readers wait for its CPU time.
SATURATED_AGENT_CPU_SHARE, MIN_SATURATED_BYTES_PER_SECOND = 0.8, 50e6
# The first window of any plan keeps the agent busy for a few samples, and then the readers compute.
MIN_STALL_SHARE, MIN_STALLED_SAMPLE_COUNT = 0.4, 4
IDLE_SECONDS = 3  # Processes end after this long in which the agent could have done their work.


def read_fixed_count() -> int | None:
    """Return None if the count follows the load."""
    if not (text := os.environ.get(COUNT_VARIABLE)):
        return None
    if not (text.isdecimal() and len(text) < 3 and int(text) <= MAX_PROCESS_COUNT):
        raise UsageError(f"{COUNT_VARIABLE} is {text!r}: expected 0 to {MAX_PROCESS_COUNT}")
    return int(text)


def get_max_count(process_count: int) -> int:
    """Return how many fetch processes the CPUs and the memory allow, while `process_count` are running."""
    cpu_count = count_usable_cpus()
    return min(
        int(cpu_count // 2) if cpu_count >= MIN_CPU_COUNT else 0,
        get_memory_limit() // MEMORY_LIMIT_BYTES_PER_PROCESS,
        process_count + max(get_memory_headroom(), 0) // HEADROOM_BYTES_PER_PROCESS,
        MAX_PROCESS_COUNT,
    )


def needs_process(cpu_share: float, bytes_per_second: float) -> bool:
    """`cpu_share` is that of the agent and all its fetch processes together."""
    if bytes_per_second >= MIN_BYTES_PER_SECOND:
        return cpu_share >= BUSY_AGENT_CPU_SHARE
    return cpu_share >= SATURATED_AGENT_CPU_SHARE and bytes_per_second >= MIN_SATURATED_BYTES_PER_SECOND


def choose_count(process_count: int, cpu_share: float, bytes_per_second: float) -> int:
    """`cpu_share` is the mean of the fetch processes or, without any, the agent's."""
    if process_count:
        is_busy = cpu_share >= BUSY_PROCESS_CPU_SHARE and bytes_per_second >= MIN_BYTES_PER_SECOND
    else:
        is_busy = needs_process(cpu_share, bytes_per_second)
    if not is_busy:
        return process_count
    if bytes_per_second < MIN_BYTES_PER_SECOND:
        return min(get_max_count(process_count), 1)
    # Each change moves connections, which then start slowly, so there are few and large changes.
    return max(process_count, min(max(2 * process_count, 2), get_max_count(process_count)))
