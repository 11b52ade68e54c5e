"""The retry policy of chunk fetches, for the agent and for commands that read whole versions."""

import random

# Nodes that all answer "absent" or send corrupt bytes get this long to repair, or to publish a newer map.
FINAL_ERROR_GRACE_SECONDS = 3
MAX_BACKOFF_SECONDS = 2


def draw_backoff_seconds(
    initial_seconds: float, retry_count: int, max_seconds: float = MAX_BACKOFF_SECONDS
) -> float:
    """Return an exponential backoff with jitter: between half and all of the nominal delay."""
    return random.uniform(0.5, 1) * min(initial_seconds * 2.0 ** min(retry_count, 32), max_seconds)
